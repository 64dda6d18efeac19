"""A group's token, against running clusters."""

import contextlib
import json
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

import pytest
import requests

from slicefarm import Client, Problem
from slicefarm.access.tokens import TRUST_S
from slicefarm.coordinator.api.public import ROUTES
from slicefarm.local.cluster import local_cluster
from slicefarm.model.config import load_config
from tests.plans import steady_plan
from tests.system.commands import refusal, slicefarm, succeeds
from tests.system.farm import Farm, problem_code, scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually


@contextlib.contextmanager
def member(farm, group=None):
    """The cluster as one holder of a new token sees it."""
    group = group or uuid.uuid4().hex
    issued = farm.ask("PUT", f"/v1/tokens/{quote(group)}/{uuid.uuid4().hex}").json()
    with contextlib.closing(Farm(farm.file)) as seen:
        seen.http.headers["Authorization"] = f"Bearer {issued['token']}"
        seen.group, seen.token, seen.token_path = group, issued["token"], f"/v1/tokens/{quote(group)}/{issued['id']}"
        yield seen


@pytest.mark.parametrize("group", ["g01", "Müller & {co} 100%2F?#.x"])
def test_a_group_runs_its_own_scan_and_lists_no_other(farm, group):
    farm.run(random_scan())
    with member(farm, group) as own:
        own.run(scan := random_scan(f"{group}/{uuid.uuid4().hex}"))
        listed = [each["name"] for each in own.get("/v1/scans").json()["scans"]]
        assert scan.name in listed
        assert {name.partition("/")[0] for name in listed} == {group}
        assert own.get("/v1/whoami").json() == {"group": group}
    assert farm.get("/v1/whoami").json() == {"group": None}


def test_every_route_refuses_another_group_alike_whether_or_not_the_scan_exists(farm):
    farm.run(scan := random_scan("g10/secret"))
    of_its_own = "/v1/scans", "/v1/events", "/v1/usage", "/v1/expiring"
    with member(farm, "g1") as other:
        assert "g10" not in other.get("/v1/usage").text + other.get("/v1/expiring?after_s=1e-9").text
        attempts = [(method, path, farm.endpoints) for method, path, _ in ROUTES if path not in of_its_own]
        attempts += [("PUT", "/v1/scans/{group}/{name}/darks/0", [url]) for url in farm.ingest]
        attempts += [("GET", "/metrics", [url]) for url in farm.endpoints + farm.ingest]
        attempts += [("GET", "/v1/tokens/g1", None), ("PUT", "/v1/tokens/g1/more", None), ("GET", "/v1/x", None)]
        attempts += [("DELETE", other.token_path, None)]
        for method, pattern, urls in attempts:
            if "openapi" in pattern:
                continue
            paths = [_filled(pattern, name) for name in ("secret", "absent")]
            existing, absent = (other.ask(method, path, urls) for path in paths)
            assert problem_code(existing, 403) == "forbidden", paths
            assert existing.content == absent.content
        problem_code(other.ask("POST", "/scans", farm.ingest), 401)
    farm.check(scan)


def _filled(pattern, name):
    parts = {"{group": "g10", "{name}": name, "{name:": name, "{kind": "darks", "{": "0", "": None}
    pieces = pattern.replace("[^/]", "").split("/")
    return "/".join(next(value for start, value in parts.items() if p.startswith(start)) or p for p in pieces)


def test_a_token_works_only_as_it_was_issued(farm):
    with member(farm, "g01") as one, member(farm, "g02") as two:
        ours, theirs = one.token.split("."), two.token.split(".")
        mixed = [".".join([*ours[:n], theirs[n], *ours[n + 1 :]]) for n in (1, 2, 3)]
        for token in [*mixed, one.token[:-1], one.token + ".", "sf....", "sf.é.a.b", "sf._w.a.b"]:
            reply = farm.ask("GET", "/v1/scans", headers={"Authorization": f"Bearer {token}"})
            assert problem_code(reply, 401) == "unauthorized"


def test_once_a_revocation_is_answered_no_node_takes_the_token_or_its_links(start_farm):
    farm = start_farm(coordinators=2)
    with member(farm, "g01") as leaving, member(farm, "g01") as staying, ThreadPoolExecutor() as pool:
        leaving.run(scan := random_scan("g01/done"))
        leaving.open(waiting := random_scan("g01/waiting"))
        path = scan_path(scan.name)
        link = leaving.ask("GET", f"{path}/slices/0", allow_redirects=False).headers["Location"]
        assert requests.get(link).status_code == 200
        held = pool.submit(leaving.ask, "GET", f"{scan_path(waiting.name)}?wait={2 * TRUST_S}")

        farm.signal("store-0", signal.SIGSTOP)  # It has just accepted the token, and hears of nothing.
        assert farm.ask("DELETE", leaving.token_path).json()["revoked_at"]
        farm.signal("store-0", signal.SIGCONT)

        pixels = scan.frames["darks"][0].tobytes()
        for url in leaving.ingest:
            problem_code(leaving.ask("PUT", f"{path}/darks/0", [url], data=pixels), 401)
        for url in farm.endpoints:
            problem_code(leaving.ask("GET", path, [url]), 401)
        problem_code(requests.get(link), 401)
        problem_code(held.result(), 401)
        assert problem_code(farm.ask("PUT", leaving.token_path), 410) == "revoked"

        restarted = [name for name in farm.nodes if not name.startswith("worker")]
        for name in restarted:
            farm.kill(name)
        for name in restarted:
            farm.restart(name)
        problem_code(leaving.ask("GET", path), 401)
        staying.check(scan)


def test_stores_check_tokens_without_a_coordinator_and_answer_503_without_the_ledger(start_farm):
    farm = start_farm()
    with member(farm, "g01") as own, member(farm, "g01") as unseen:
        own.open(scan := random_scan("g01/a"))
        link_scan = random_scan("g01/b")
        own.run(link_scan)
        link = own.ask("GET", f"{scan_path(link_scan.name)}/slices/0", allow_redirects=False).headers["Location"]
        farm.signal("coordinator-0", signal.SIGSTOP)
        unseen.ingest = own.ingest
        unseen.send(scan, scan.slots)
        farm.signal("coordinator-0", signal.SIGCONT)

        farm.kill("ledger-0")
        eventually(lambda: requests.get(link).status_code == 503)
        farm.restart("ledger-0")
        own.check(scan)


def test_a_liveness_probe_with_a_token_that_the_process_has_seen_does_not_need_the_ledger(start_farm):
    farm = start_farm(store_cores=1)  # Each process needs the ledger the first time that it sees a token.
    with member(farm, "g01") as own:
        own.open(random_scan("g01/a"))
        probe = f"{own.ingest[0]}/v1/"
        assert own.http.head(probe).status_code == 403
        farm.kill("ledger-0")
        time.sleep(TRUST_S + 1)  # Then any request with a route would need the ledger.
        assert own.http.head(probe).status_code == 403


def test_the_commands_issue_list_and_revoke(farm, tmp_path):
    group, file, operator = f"[b]{uuid.uuid4().hex}", tmp_path / "own.json", ("--cluster", farm.file)
    (first,) = slicefarm("token", group, *operator, "--out", file, "--label", "Zoë's laptop").stdout.splitlines()
    second = slicefarm("token", group, *operator).stdout.strip()
    assert json.loads(file.read_text()) == {"endpoints": farm.endpoints, "token": first}
    assert file.stat().st_mode & 0o077 == 0
    assert "exists" in refusal("token", group, *operator, "--out", farm.file)
    assert "Only the operator" in refusal("token", group, "--cluster", file)
    assert "slash" in refusal("token", "a/b", *operator)
    assert "none was revoked" in refusal("revoke", group, first, "nothing", *operator)
    with Client.from_file(file) as client, Client(farm.endpoints, second) as other:
        assert client.scans().scans == []
        succeeds("revoke", group, first, *operator)
        with pytest.raises(Problem, match="was revoked"):
            client.scans()
        assert other.scans().scans == []
        _, revoked, kept = slicefarm("tokens", group, *operator).stdout.splitlines()
        assert revoked.split()[:2] == [group, first.split(".")[2]]
        assert revoked.strip().endswith("Zoë's laptop")
        assert (kept.split()[-3:], first in revoked) == (["-", "-", "full"], False)
        succeeds("revoke", group, "--all", *operator)
        with pytest.raises(Problem, match="was revoked"):
            other.scans()


def test_issuing_is_safe_to_repeat(farm):
    path = f"/v1/tokens/{uuid.uuid4().hex}/laptop"
    first, again = (farm.ask("PUT", path, json={"label": "a"}) for _ in range(2))
    assert (first.status_code, again.status_code, first.json()) == (201, 200, again.json())
    problem_code(farm.ask("PUT", path, json={"label": "b"}), 409)
    problem_code(farm.ask("PUT", path + ".x"), 422)
    problem_code(farm.ask("PUT", path, json={"label": "x" * 201}), 422)
    assert problem_code(farm.ask("DELETE", path + "2"), 404) == "unknown_token"


def test_a_new_secret_ends_every_token_and_keeps_the_scans(tmp_path):
    plan, config = steady_plan(coordinators=2), tmp_path / "config.toml"
    with local_cluster(tmp_path, plan) as file, contextlib.closing(Farm(file)) as farm, member(farm, "g01") as own:
        own.run(scan := random_scan("g01/kept"))
        old = [own.http.headers["Authorization"], farm.http.headers["Authorization"]]
    config.write_text(config.read_text().replace(load_config(config).secret, uuid.uuid4().hex))
    with local_cluster(tmp_path, plan) as file, contextlib.closing(Farm(file)) as farm, member(farm, "g01") as own:
        own.check(scan)
        for header in old:
            problem_code(farm.ask("GET", "/v1/scans", headers={"Authorization": header}), 401)
