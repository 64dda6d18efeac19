"""Tokens that can only read, that reach only the metrics, or that expire."""

import subprocess

from tests.system.farm import problem_code, scan_path
from tests.system.scans import random_scan
from tests.viewing.reading import answer
from tests.waiting import eventually


def issued(farm, *flags):
    token = subprocess.check_output(["slicefarm", "token", *flags, "--cluster", farm.file], text=True).strip()
    return {"headers": {"Authorization": f"Bearer {token}"}}


def test_a_read_only_token_reads_and_makes_links_but_changes_nothing(farm):
    farm.run(scan := random_scan())
    token, path = issued(farm, "tests", "--read-only"), scan_path(scan.name)
    for end in ("", "/slices/0", "/flats/0", "/region?z=0:1"):
        assert farm.ask("GET", path + end, **token).status_code == 200
    assert answer(farm.ask("POST", f"{path}/links", **token).json()["zarr"] + "/0/0/0/0").status_code == 200
    changes = [("DELETE", ""), ("PUT", "-new"), ("POST", "/cancel"), ("POST", "/archive"), ("PUT", "/reruns/links")]
    for method, end in [*changes, ("POST", "/handover")]:
        assert problem_code(farm.ask(method, path + end, json={}, **token), 403) == "forbidden"
    assert problem_code(farm.ask("PUT", f"{path}/darks/0", farm.ingest, data=b"0", **token), 403) == "forbidden"
    assert problem_code(farm.ask("GET", "/v1/scans/other", **token), 403) == "forbidden"
    farm.check(scan)


def test_a_token_for_the_metrics_reaches_nothing_else(farm):
    farm.run(random_scan())
    token = issued(farm, "--metrics")
    assert all(farm.ask("GET", "/metrics", [url], **token).ok for url in farm.endpoints + farm.ingest)
    for path in ("/v1/scans", "/v1/scans/metrics", "/v1/cluster", "/v1/tokens"):
        assert problem_code(farm.ask("GET", path, **token), 403) == "forbidden"


def test_a_token_expires_at_coordinators_and_stores(farm):
    farm.run(scan := random_scan())
    token, frame = issued(farm, "tests", "--expires", "1s"), f"{scan_path(scan.name)}/darks/0"
    assert farm.ask("GET", "/v1/scans", **issued(farm, "tests", "--expires", "2h")).ok
    eventually(lambda: "has expired" in farm.ask("GET", "/v1/scans", **token).text)
    assert problem_code(farm.ask("PUT", frame, farm.ingest, data=b"0", **token), 401) == "unauthorized"
