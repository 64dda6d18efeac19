"""The OpenAPI description, against the routes and the answers of a running cluster."""

import json
import re
import signal
import socket
from unittest.mock import Mock
from urllib.parse import parse_qsl, urlsplit

import jsonschema
import msgspec
import openapi_spec_validator
import pytest

from slicefarm.access.routes import token_routes
from slicefarm.coordinator.api import public
from slicefarm.coordinator.api.looking import Looking
from slicefarm.coordinator.api.openapi.operations import ERRORS
from slicefarm.model.acquisitions import PREFIX
from slicefarm.model.errors import Problem
from slicefarm.model.scan import ScanSettings
from slicefarm.store.receiving.ingest import Ingest
from slicefarm.store.serving.readers import ReaderService
from slicefarm.store.viewing.service import ViewService
from tests.system.farm import ACQUISITION, scan_path
from tests.system.scans import random_scan
from tests.system.test_series import random_series
from tests.waiting import eventually

NEED_A_BAD_DISK = {"newer_format", "unloadable", "ledger_rolled_back", "ledger_damaged", "manifest_missing"}


@pytest.fixture
def document(farm):
    return farm.get("/v1/openapi.json").json()


def operations(document):
    return {(method.upper(), path): each for path, item in document["paths"].items() for method, each in item.items()}


class Witness:
    """Checks every exchange of a session against the description, and notes what it has seen."""

    def __init__(self, document):
        self.document, self.succeeded, self.codes = document, set(), set()

    def __call__(self, reply, **_):
        request, url = reply.request, urlsplit(PREFIX.sub("", reply.request.url))  # An ingest URL stands for its store.
        candidates = [
            (found.groupdict(), operation)
            for (method, path), operation in operations(self.document).items()
            if method == request.method
            and (found := re.fullmatch(re.sub(r"{(\w+)}", r"(?P<\1>[^/]*)", path), url.path))
        ]
        in_path, operation = min(candidates, key=lambda candidate: len(candidate[0]))
        answer = operation["responses"][str(reply.status_code)]
        assert all(name in reply.headers for name in answer.get("headers", {}))
        if reply.status_code != 307:
            self._check(reply.content, reply.headers["Content-Type"].partition(";")[0], answer["content"])
        if not reply.ok:
            self.codes.add(reply.json()["code"])
            return
        self.succeeded.add(operation["operationId"])
        servers = [server["url"] for server in operation.get("servers", self.document["servers"])]
        assert f"{url.scheme}://{url.netloc}" in servers
        parameters = {each["name"]: each["schema"] for each in operation["parameters"]}
        own_headers = [(name, text) for name, text in request.headers.items() if name.startswith("Slicefarm-")]
        for name, text in [*in_path.items(), *parse_qsl(url.query), *own_headers]:
            is_number = parameters[name].get("type") in ("integer", "number", "boolean")
            self._validate(json.loads(text) if is_number else text, parameters[name])
        assert bool(request.body) == ("requestBody" in operation)
        if request.body:
            kind = request.headers.get("Content-Type", "application/octet-stream")
            self._check(request.body, kind, operation["requestBody"]["content"])

    def _check(self, body, kind, content):
        schema = content[kind]["schema"]
        if kind.endswith("json"):
            self._validate(json.loads(body), schema)

    def _validate(self, value, schema):
        """More strictly than the description, which leaves room for later fields: no field may be undescribed."""
        closed = {
            n: each | {"additionalProperties": False} for n, each in self.document["components"]["schemas"].items()
        }
        jsonschema.Draft202012Validator(schema | {"components": {"schemas": closed}}).validate(value)


def test_it_is_valid_and_has_exactly_the_public_routes(document):
    openapi_spec_validator.validate(document, cls=openapi_spec_validator.OpenAPIV31SpecValidator)
    routes = [*token_routes(*[Mock()] * 5), *Ingest.routes(Mock()), *ReaderService.routes(Mock())]
    routes += [*Looking.routes(Mock()), ViewService.routes(Mock())[0]]
    served = [(route.method, route.path) for route in routes] + [(method, path) for method, path, _ in public.ROUTES]
    served += [("GET", "/metrics"), ("GET", "/v1/openapi.json")]
    assert set(operations(document)) == {
        (method, re.sub(r":[^}]*", "", path).replace("zarr{", "zarr/{")) for method, path in served
    }


def test_the_limits_that_it_states_are_the_servers(document):
    properties = document["components"]["schemas"]["ScanSettings"]["properties"]
    limits = [(field, schema) for field, schema in properties.items() if "maximum" in schema]
    assert limits
    for field, schema in limits:
        for limit, beyond in ((schema["minimum"], -1), (schema["maximum"], 1)):
            settings = {"rows": 1, "columns": 2, "angles_deg": [0], "flats": 0, "flat_value": 1, field: limit}
            settings |= {"flat_value": None} if settings["flats"] else {}
            msgspec.convert(settings, ScanSettings)
            with pytest.raises(Problem, match=f"{field} is"):
                msgspec.convert(settings | {field: limit + beyond}, ScanSettings)


def test_every_operation_and_refusal_of_a_session_is_as_described(farm, start_farm, tmp_path):
    own = start_farm(archive_dir=tmp_path / "archive", stores=2)
    witness = Witness(own.get("/v1/openapi.json").json())
    own.http.hooks["response"].append(witness)
    _use_scans(own)
    _use_a_series(own)
    _operate(own)
    own.kill("ledger-0")
    own.http.get(f"{own.endpoints[0]}/v1/tokens")

    farm.run(scan := random_scan())
    farm.http.hooks["response"].append(witness)
    farm.ask("POST", f"{scan_path(scan.name)}/archive")

    assert witness.succeeded == {each["operationId"] for each in operations(witness.document).values()}
    assert witness.codes == {code for codes in ERRORS.values() for code in codes.split()} - NEED_A_BAD_DISK


def _use_a_series(farm):
    farm.open(series := random_series(12))
    farm.send(series, series.slots)
    farm.ask("POST", f"{scan_path(series.name)}/finish", json={"projections": 12})
    farm.put(series, "projections", 12, series.frames["flats"][0].tobytes())
    farm.wait(series)
    for path in (
        "",
        "/recipe",
        "/slices/0",
        "/packed/slices/0",
        "/previews/0",
        "/overview",
        "/publications",
        "/layers",
        "/region?z=0:1",
    ):
        farm.get(f"{scan_path(series.name)}/volumes/latest{path}")
    farm.ask("POST", f"{scan_path(series.name)}/volumes/0/links", json={})


def _use_scans(farm):
    scan, unfinished = random_scan("g/done", notes=["A note"], pixel_size_um=1.5), random_scan("g/unfinished")
    done, part = scan_path(scan.name), scan_path(unfinished.name)
    farm.run(scan)
    farm.declare(scan)
    farm.put(scan, "darks", 0)
    farm.put(scan, "darks", 0, scan.frames["darks"][1].tobytes())
    farm.ask("PUT", f"{done}/darks/0", data=b"To a coordinator")
    settings = {"rows": 1, "columns": 2, "angles_deg": [0, 60, 120], "flats": 0, "flat_value": 9}
    ingest = farm.ask("PUT", measured := scan_path("g/measured"), json=settings | {"measured_angles": True}).json()
    several = {"data": b"abcdefghijkl", "headers": {"Slicefarm-Angles": "0.1,60,120"}}
    assert farm.ask("PUT", f"{measured}/projections/0,1,2", ingest["ingest"], **several).ok
    farm.open(passed_on := random_scan("g/passed-on"))
    farm.send(passed_on, passed_on.slots[:3])
    for saved_frames in 2, 3:
        asked = {"bound": ACQUISITION, "acquisition": "another", "saved_frames": saved_frames}
        farm.ask("POST", f"{scan_path(passed_on.name)}/handover", json=asked)
    farm.ask("POST", f"{scan_path(passed_on.name)}/cancel")
    farm.open(unfinished)
    farm.send(unfinished, unfinished.slots[:-1])
    for path in (
        "?wait=0.5",
        "/slices/0?wait=1&size=8",
        "/previews/0?size=8",
        "/packed/slices/0,1?wait=1",
        "/packed/flats/1,0",
        "/flats/1",
        "/recipe",
        "/report",
        "/layers?after=0",
        "/layers?row=1",
        "/previews/0?packed=true",
        "/overview?size=4",
        "/slices/99",
        "/zarr/.zattrs",
        "/region?z=1:5&y=:&x=2:&bin=2&bits=8&grey_range=0:1",
    ):
        farm.ask("GET", done + path)
    farm.http.get(farm.ask("POST", f"{done}/links", json={"expires_s": 600}).json()["zarr"] + "/.zgroup")
    for path in ("/v1/scans?match=o&limit=5&skip=0", "/v1/scans/g", "/v1/scans/g/none", f"{done}/other/0"):
        farm.ask("GET", path)
    farm.ask("POST", f"{part}/archive")
    farm.ask("PUT", f"{part}/reruns/early", json={})
    farm.ask("POST", f"{part}/cancel")
    farm.put(unfinished, *unfinished.slots[-1])
    for path in ("/slices/0", "/previews/0", "/projections/11", "/packed/slices/0", "/packed/projections/11"):
        farm.ask("GET", part + path)
    farm.ask("PUT", f"{part}/reruns/sweep", json={"incomplete": True, "sweep": {"row": 1, "centers": [11, 12]}})
    farm.get("/v1/scans/g/sweep/recipe")

    huge = {"rows": 8192, "columns": 8192, "angles_deg": list(range(30_000)), "flats": 1, "center": 4096}
    farm.ask("PUT", "/v1/scans/g/huge", json=huge | {"fps": 1e6, "deadline_s": 1})
    farm.ask("PUT", "/v1/scans/g/half", json=scan.settings | {"angles_deg": list(range(0, 360, 10)), "center": 1})
    farm.ask("PUT", "/v1/scans/g/long", data=b" " * 4_000_001)
    farm.get("/v1/scans")

    for name in ("worker-0", "worker-1"):
        farm.signal(name, signal.SIGSTOP)
    farm.ask("PUT", f"{done}/reruns/again", json={"center": 12, "filter": "hann", "row_range": [0, 4]})
    farm.ask("DELETE", done)
    farm.cluster()
    for name in ("worker-0", "worker-1"):
        farm.signal(name, signal.SIGCONT)
    farm.ask("POST", f"{done}/archive")
    farm.ask("PUT", f"{done}/keep")
    farm.ask("DELETE", f"{done}/keep")
    eventually(lambda: farm.ask("DELETE", part).ok)
    farm.ask("GET", part)


def _operate(farm):
    farm.ask("PUT", "/v1/cluster/archive")
    farm.ask("POST", "/v1/cluster/confirm-deletions")
    farm.ask("POST", "/v1/cluster/rebuild")
    spare = farm.get("/v1/cluster/members").json()["nodes"]["coordinators"][0] | {"name": "spare", "data_dir": "/spare"}
    with socket.create_server(("127.0.0.1", 0)) as held:
        farm.ask("POST", "/v1/cluster/members", json={"coordinators": [spare | {"port": held.getsockname()[1]}]})
        for node in ("spare", "coordinator-0", "store-1", "nobody"):
            farm.ask("DELETE", f"/v1/cluster/members/{node}")
    for method, node in (("PUT", "worker-0"), ("DELETE", "worker-0"), ("PUT", "store-0"), ("PUT", "nobody")):
        farm.ask(method, f"/v1/cluster/draining/{node}")
    for worker in ("worker-0", "nobody"):
        farm.ask("POST", "/v1/cluster/retire", json={"workers": [worker]})
    farm.get("/v1/cluster/versions")
    farm.ask("POST", "/v1/cluster/finalize")
    token = farm.ask("PUT", "/v1/tokens/g/one", json={"label": "A label"}).json()["token"]
    for path in (
        "/v1/whoami",
        "/v1/events",
        "/v1/events?after=9999",
        "/v1/usage",
        "/v1/expiring?after_s=1",
        "/v1/openapi.json",
        "/v1/cluster",
    ):
        farm.ask("GET", path, headers={"Authorization": f"Bearer {token}"})
    for method, path in (("DELETE", "g/one"), ("PUT", "g/one"), ("DELETE", "g/two"), ("GET", "g")):
        farm.ask(method, f"/v1/tokens/{path}")
    farm.ask("GET", "/v1/whoami", headers={"Authorization": f"Bearer {token}"})
    for path in ("/v1/whoami", "/v1/tokens", "/v1/cluster/health", "/metrics"):
        farm.get(path)
    farm.ask("GET", "/metrics", farm.ingest)
