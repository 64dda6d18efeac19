"""A request has the same answer and the same effect at a standby as at the leader, and none outlives its token."""

import contextlib
import http.client
import json
import re
import uuid
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote, urlsplit

import pytest
import requests

from slicefarm.coordinator.api.public import ROUTES
from slicefarm.local.cluster import local_cluster
from slicefarm.model.config import load_config
from slicefarm.model.credentials import Credentials
from tests.access.test_groups import member
from tests.plans import steady_plan
from tests.system.farm import Farm, problem_code, scan_path
from tests.system.scans import random_scan
from tests.waiting import eventually


@pytest.fixture(scope="module")
def pair(tmp_path_factory):
    plan = steady_plan(coordinators=2)
    with local_cluster(tmp_path_factory.mktemp("pair"), plan) as file, contextlib.closing(Farm(file)) as farm:
        yield farm


def opened(url):
    return contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc, timeout=60))


def as_typed(url, method, target, token):
    """Other clients would cut the target at a `#`."""

    def answer():
        connection.request(method, target, headers={"Authorization": f"Bearer {token}"})
        status, body = (reply := connection.getresponse()).status, reply.read()
        return status != 503 and (status, body)

    with opened(url) as connection:
        return eventually(answer)  # A standby takes over from a leader that is held up for a second.


@pytest.mark.parametrize("odd", ["#2", "%232", "%3F2", ";2", "%2F..", "+%202", "%FF"])
def test_every_route_takes_awkward_names_alike_at_both_coordinators(pair, odd):
    group = uuid.uuid4().hex
    pair.run(scan := random_scan(f"{group}/run"))
    with member(pair, group) as own, member(pair, f"{group}#2") as neighbour:
        for method, pattern, _ in ROUTES:
            for holder, names in ((own, [group, f"run{odd}"]), (neighbour, [f"{group}{odd}", "run"])):
                of_volume = ["0", "slices" if "{content" in pattern else "0"]
                parts = iter([*names, *(of_volume if "{volume}" in pattern else ["flats"]), "0"])
                target = re.sub(r"{[^}]*}", lambda _, parts=parts: next(parts), pattern) + "?limit=50"
                if "{group" in pattern and (holder is neighbour or "{name" in pattern):
                    answers = [as_typed(url, method, target, holder.token) for url in pair.endpoints]
                    assert answers[0] == answers[1], (method, target)
                    assert f'"{scan.name}"'.encode() not in answers[0][1]
    pair.check(scan)


def test_links_in_any_coordinators_answers_end_with_their_token(pair):
    with member(pair) as own:
        own.run(scan := random_scan(f"{own.group}/done"))
        answers = [own.ask("GET", f"{scan_path(scan.name)}/overview", [url]).text for url in pair.endpoints]
        links = [re.search(r'"(http[^"]*/links/[^"]*)"', answer)[1] for answer in answers]
        assert [requests.get(link).status_code for link in links] == [200, 200]
        pair.ask("DELETE", own.token_path)
        assert [requests.get(link).status_code for link in links] == [401, 401]


def test_links_that_a_standby_of_0_7_gave_out_have_ended(pair):
    pair.run(scan := random_scan())
    link = pair.ask("GET", f"{scan_path(scan.name)}/slices/0", allow_redirects=False).headers["Location"]
    start, text = re.match(r"(.*/links/([^/]+))/", link).groups()
    old = Credentials(load_config(pair.file.with_name("config.toml")).secret).links.derive(f"link {text}").hex()
    assert [requests.get(url).status_code for url in (link, f"{start}/{old}")] == [200, 401]


def test_a_held_request_ends_in_401_whichever_way_it_would_have_ended(pair):
    with member(pair) as own, ThreadPoolExecutor(8) as pool:
        own.open(scan := random_scan(f"{own.group}/waiting", fps=0.01))
        path = quote(f"/v1/scans/{scan.name}")
        asked = [("GET", f"{path}/slices/0"), ("GET", f"{path}/packed/slices/0"), ("HEAD", path)]
        held = [
            pool.submit(as_typed, url, method, f"{target}?wait=30", own.token)
            for url in pair.endpoints
            for method, target in asked
        ]
        pair.ask("DELETE", own.token_path)
        pair.ask("POST", f"{path}/cancel")
        assert [each.result()[0] for each in held] == [401] * 6


def test_a_body_that_comes_after_the_revocation_changes_nothing(pair):
    with member(pair) as own, contextlib.ExitStack() as stack:
        own.open(scan := random_scan(f"{own.group}/open", fps=0.01))
        settings, pixels = json.dumps(scan.settings).encode(), scan.frames["darks"][0].tobytes()
        asked = [(url, f"/v1/scans/{own.group}/late", settings) for url in pair.endpoints]
        asked.append((own.ingest[0], f"/v1/scans/{scan.name}/darks/0", pixels))
        connections = [stack.enter_context(opened(url)) for url, _, _ in asked]
        for connection, (_, path, body) in zip(connections, asked, strict=True):
            headers = {"Authorization": f"Bearer {own.token}", "Content-Length": len(body)}
            connection.request("PUT", path, body[:-1], headers)
        pair.ask("DELETE", own.token_path)
        for connection, (_, _, body) in zip(connections, asked, strict=True):
            connection.send(body[-1:])
            assert connection.getresponse().status == 401
        assert problem_code(pair.ask("GET", f"/v1/scans/{own.group}/late"), 404) == "unknown_scan"
        assert problem_code(pair.ask("GET", f"{scan_path(scan.name)}/darks/0"), 409) == "not_saved"
