"""Bad input gets a problem document and spoils nothing."""

import http.client
import json
import math
from contextlib import closing
from urllib.parse import urlsplit

import pytest

from tests.system.farm import problem_code, scan_path
from tests.system.scans import random_scan


@pytest.fixture
def scan(farm):
    """A scan that lacks one projection, the last. Whatever the test does, it must still come out right."""
    scan = random_scan()
    farm.open(scan)
    farm.send(scan, scan.slots[:-1])
    yield scan
    assert farm.put(scan, *scan.slots[-1]).status_code == 201
    farm.check(scan)


def raw_request(farm, url, path, body, length):
    """A PUT whose path is not tidied, and whose body may be shorter than it claims."""
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=20)
    headers = {"Authorization": farm.http.headers["Authorization"], "Content-Length": str(length)}
    connection.request("PUT", path, body, headers)
    return closing(connection)


def raw_problem(connection):
    with connection.getresponse() as reply:
        assert reply.headers.get_content_type() == "application/problem+json"
        return json.load(reply)


@pytest.mark.parametrize(
    ("change", "mentions"),
    [
        ({"angles_deg": [0, math.nan]}, "finite"),
        ({"angles_deg": [0, None]}, "angles_deg"),
        ({"angles_deg": []}, "angles"),
        ({"angles_deg": list(range(100_001))}, "100000"),
        ({"center": math.inf}, "finite"),
        ({"center": 24}, "center"),
        ({"rows": 0}, "rows"),
        ({"rows": 1.5}, "rows"),
        ({"rows": 10**30}, "rows"),
        ({"columns": 16_385}, "16384"),
        ({"dtype": "float64"}, "dtype"),
        ({"flats": 0}, "flat_value"),
        ({"darks": -1}, "darks"),
        ({"fps": 0}, "fps"),
        ({"centre": 3}, "centre"),
    ],
    ids=lambda value: str(value)[:30],
)
def test_bad_settings_are_named_and_leave_the_name_free(farm, change, mentions):
    scan = random_scan()
    reply = farm.ask("PUT", scan_path(scan.name), data=json.dumps(scan.settings | change))
    assert problem_code(reply, 422) == "invalid"
    assert mentions in reply.json()["detail"]
    farm.run(scan)


@pytest.mark.parametrize("body", [b"", b"{", b"[]", b"{}", b"\xff\xfe", b'{"filter": "\xff"}', b"[" * 100_000], ids=len)
def test_settings_that_are_not_json_settings_are_refused(farm, body):
    assert problem_code(farm.ask("PUT", scan_path(random_scan().name), data=body), 422) == "invalid"


@pytest.mark.parametrize(
    "name", ["g/../x", "../x", "g/..", "g/..%2Fx", "..%2F..%2Fg/x", "g/%2E%2E", "g/a%5Cb", "g/a%00b", "g/" + "n" * 101]
)
def test_a_name_cannot_be_a_path(farm, scan, name):
    settings, pixels = json.dumps(scan.settings).encode(), scan.frames["darks"][0].tobytes()
    for url, rest, body in ((farm.endpoints[0], "", settings), (farm.ingest[0], "/darks/0", pixels)):
        with raw_request(farm, url, f"/v1/scans/{name}{rest}", body, len(body)) as connection:
            assert raw_problem(connection)["status"] in (404, 405, 422)


@pytest.mark.parametrize("name", ["a b/ c ", "g/100%", "g/%41%2F", "g/why?x=1", "g/#1", "试样/Zähne é", "g/a+b&{c}..d"])
def test_odd_but_legal_names_work(farm, name):
    scan = random_scan(name)
    farm.run(scan)
    assert farm.ask("DELETE", scan_path(name)).ok
    assert repr(name) in farm.ask("GET", scan_path(name)).json()["detail"]


def test_a_frame_of_the_wrong_length_is_refused(farm, scan):
    pixels = scan.frames["projections"][-1].tobytes()
    for body in (b"", pixels[:-1], pixels + b"\0", iter([pixels[:-2]]), iter([pixels, pixels])):
        reply = farm.put(scan, *scan.slots[-1], body)
        assert reply.status_code in (411, 413, 422)
        problem_code(reply, reply.status_code)


def test_a_frame_that_breaks_off_is_not_saved(farm, scan):
    length = scan.frames["projections"][-1].nbytes
    with raw_request(farm, farm.ingest[0], f"{scan_path(scan.name)}/projections/11", bytes(length - 1), length):
        assert farm.status(scan)["final_slices"] == 0


def test_a_frame_outside_the_scan_is_refused(farm, scan):
    pixels = scan.frames["darks"][0].tobytes()
    slots = [("projections", 12), ("projections", -1), ("flats", 2), ("darks", "x"), ("darks", 10**30), ("slices", 0)]
    assert {problem_code(farm.put(scan, *slot, pixels), 422) for slot in slots} == {"invalid"}


@pytest.mark.parametrize(
    "rest",
    [
        "slices/10",
        "slices/-1",
        "slices/x",
        "previews/10",
        "slices/0?wait=x",
        "slices/0?wait=nan",
        "publications?after=x",
    ],
)
def test_a_bad_read_is_refused(farm, scan, rest):
    assert problem_code(farm.ask("GET", f"{scan_path(scan.name)}/{rest}"), 422) == "invalid"


def test_an_unknown_scan_is_unknown_to_every_request(farm, scan):
    unknown = random_scan()
    path = scan_path(unknown.name)
    replies = [farm.ask("GET", path + rest) for rest in ("", "/slices/0", "/previews/0", "/publications")]
    replies += [farm.ask("POST", f"{path}/cancel"), farm.ask("DELETE", path), farm.put(unknown, "darks", 0)]
    assert {problem_code(reply, 404) for reply in replies} == {"unknown_scan"}
    farm.run(unknown)


def test_an_oversized_frame_is_refused_before_it_is_sent(farm, scan):
    with raw_request(farm, farm.ingest[0], f"{scan_path(scan.name)}/projections/11", b"x", 10**12) as connection:
        assert raw_problem(connection)["status"] in (413, 422)


def test_oversized_settings_are_refused(farm, scan):
    problem_code(farm.ask("PUT", scan_path(random_scan().name), data=b" " * 100_000_000), 413)


def test_an_unknown_path_or_method_gets_a_problem_document(farm, scan):
    problem_code(farm.ask("GET", "/v1/nothing"), 404)
    problem_code(farm.ask("PATCH", scan_path(scan.name)), 405)


def test_frames_with_no_body_are_refused_however_many_come(farm, scan):
    for _ in range(3):
        with raw_request(farm, farm.ingest[0], f"{scan_path(scan.name)}/darks/0", b"", 0) as connection:
            assert raw_problem(connection)["status"] == 422


def test_a_body_that_is_not_in_its_stated_encoding_is_refused(farm, scan):
    options = {
        "data": scan.frames["darks"][0].tobytes(),
        "headers": {"Content-Encoding": "gzip", "Connection": "close"},
    }
    for urls, rest in ((farm.endpoints, ""), (farm.ingest, "/darks/0")):
        assert problem_code(farm.ask("PUT", scan_path(scan.name) + rest, urls, **options), 422) == "invalid"


def test_a_standby_answers_head_and_absolute_urls_as_the_leader_does(start_farm):
    farm, scan = start_farm(coordinators=2), random_scan()
    farm.open(scan)
    for url in farm.endpoints:
        assert farm.ask("HEAD", scan_path("no/such"), [url]).status_code == 404
        assert farm.ask("HEAD", f"{scan_path(scan.name)}/slices/0", [url]).status_code == 409
        settings = json.dumps(scan.settings).encode()
        with raw_request(farm, url, url + scan_path(scan.name), settings, len(settings)) as connection:
            assert connection.getresponse().status == 200
