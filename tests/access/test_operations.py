"""What an operator sees: metrics, logs and format stamps."""

import contextlib
import json
import logging
import re
import socket
from urllib.parse import urlsplit

import pytest
from prometheus_client.parser import text_string_to_metric_families

from slicefarm.access.tokens import Holder, seal
from slicefarm.cli.logs import _Discreet
from slicefarm.ledger.files import read_file, write_file
from slicefarm.ledger.formats import STAMP_FILE, stamp_folder
from slicefarm.local.ports import Ports
from slicefarm.model.config import load_config
from slicefarm.model.credentials import Credentials
from slicefarm.model.versions import KNOWN
from tests.system.commands import refusal
from tests.system.scans import random_scan
from tests.waiting import eventually, passes_eventually


def scrape(farm, url):
    families = text_string_to_metric_families(farm.ask("GET", "/metrics", [url]).text)
    return [sample for family in families for sample in family.samples]


def total(samples, name, **labels):
    return sum(s.value for s in samples if s.name == f"slicefarm_{name}" and labels.items() <= s.labels.items())


@contextlib.contextmanager
def statuses_heard(farm):
    statuses = []
    farm.http.hooks["response"].append(lambda reply, **_: statuses.append(reply.status_code))
    yield statuses
    farm.http.hooks["response"].pop()


def test_metrics_count_what_happened_and_only_the_leader_speaks_for_the_cluster(start_farm):
    farm, scan = start_farm(coordinators=2), random_scan("hidden-group/hidden-name")
    farm.open(scan)
    with statuses_heard(farm) as answers:  # A first send gets 200 if the store's call to the ledger had to be repeated.
        farm.send(scan, scan.slots)
    assert 201 in answers
    farm.check(scan)
    for n in range(3):
        farm.ask(("GET", "PATCH", "COPY")[n], f"/v1/hidden-{n}")

    @passes_eventually
    def _():
        standby, leader = sorted((scrape(farm, url) for url in farm.endpoints), key=lambda each: total(each, "leader"))
        assert (total(standby, "leader"), total(standby, "store_healthy")) == (0, 0)
        assert [total(leader, name) for name in ("leader", "store_healthy", "worker_healthy")] == [1, 3, 2]
        assert total(leader, "scans", phase="complete") == total(leader, "scans") == 1
        assert total(standby + leader, "http_requests_total", route="unknown", status="404") == 3
        assert "hidden" not in repr([leader, standby])

    @passes_eventually
    def _():
        stores = [sample for url in farm.ingest for sample in scrape(farm, url)]
        frames, size = "PUT /v1/scans/{group}/{name}/{kind}/{index}", scan.frames["darks"][0].nbytes
        for status in {200, 201, *answers}:
            assert total(stores, "http_requests_total", route=frames, status=str(status)) == answers.count(status)
        assert total(stores, "http_request_seconds_count", route=frames) == len(answers)
        # Only a frame that was answered 503 may have been left unread.
        assert len(scan.slots) <= total(stores, "http_received_bytes_total", route=frames) / size <= len(answers)
        assert total(stores, "http_sent_bytes_total", route="GET /links/{link}/{signature}") > scan.reference.nbytes
        assert total(stores, "disk_free_bytes") > 0
        assert "process_open_fds" in {sample.name for sample in stores}
        assert "hidden" not in repr(stores)


def test_logs_are_json_lines_without_tokens(farm):
    token, endpoint = json.loads(farm.file.read_text())["token"], urlsplit(farm.endpoints[0])
    issued = farm.ask("PUT", "/v1/tokens/logged/one").json()["token"]
    for line in (
        f"/v1/scans HTTP/1.1\r\nAuthorization Bearer {token}",
        f"/{issued.upper()}\xe9 HTTP/1.1",
        f"/v1/scans?{'x' * 20}{issued}{'x' * 9000} HTTP/1.1",
    ):
        with socket.create_connection((endpoint.hostname, endpoint.port)) as connection:
            connection.sendall(f"GET {line}\r\n\r\n".encode())
            assert b"422" in connection.recv(100)
    farm.open(random_scan(f"logged/{token[-64:].upper()}"))
    assert farm.ask("DELETE", f"/v1/scans/logged/{token[-64:].upper()}").ok
    log = farm.file.parent / "logs" / "coordinator-0.log"
    eventually(lambda: "logged/[hidden]" in log.read_text())
    for text in (token, issued):
        assert not [start for start in range(len(text) - 16) if text[start : start + 16] in log.read_text().lower()]
    lines = [json.loads(line) for line in log.read_text().splitlines()]
    assert {(line["node"], line["role"]) for line in lines} == {("coordinator-0", "coordinator")}
    assert all(line["time"] and line["level"] and line["event"] and line["message"] for line in lines)
    assert ("token_issued", "logged", "one") in [(li["event"], li.get("group"), li.get("token_id")) for li in lines]


@pytest.mark.parametrize("quoted", [str, str.upper, lambda token: token[:-20]])
def test_a_token_is_hidden_however_a_message_quotes_it(quoted):
    token = seal(Credentials("s" * 32), Holder("g01", "one", "5a17" * 4))
    record = logging.makeLogRecord({"msg": f"Scan {'ab' * 8}: {quoted(token)}?"})
    assert _Discreet(logging.Formatter(), "").format(record).lower() == f"scan {'ab' * 8}: sf.zzax.one.[hidden]?"


@pytest.mark.parametrize("role", ["ledger", "coordinator", "store"])
def test_a_node_refuses_a_folder_from_a_later_version_and_leaves_it_alone(farm, tmp_path, role):
    text, config = farm.file.with_name("config.toml").read_text(), load_config(farm.file.with_name("config.toml"))
    node = next(node for node in config.nodes if node.name == f"{role}-0")
    eventually(lambda: read_file(farm.file.parent / node.name / STAMP_FILE, int) == KNOWN.newest)  # Once it has heard.
    write_file(tmp_path / node.name / STAMP_FILE, KNOWN.newest + 1)
    with Ports() as ports:
        moved = text.replace(str(farm.file.parent), str(tmp_path))
        (tmp_path / "c.toml").write_text(re.sub(rf"\bport = {node.port}\b", f"port = {ports.claim_any()}", moved))
        assert "Upgrade slicefarm" in refusal(role, "--config", tmp_path / "c.toml", "--name", node.name)
    assert [path.name for path in (tmp_path / node.name).iterdir()] == [STAMP_FILE]


def test_up_refuses_a_folder_from_a_later_version(tmp_path):
    write_file(tmp_path / STAMP_FILE, KNOWN.newest + 1)
    (tmp_path / "config.toml").write_text("a_later_key = 1")
    assert "Upgrade slicefarm" in refusal("up", "--dir", tmp_path)


def test_a_damaged_stamp_is_not_taken_for_a_later_one(tmp_path):
    stamp_folder(tmp_path)
    sound = (tmp_path / STAMP_FILE).read_bytes()
    for place in range(len(sound)):
        (tmp_path / STAMP_FILE).write_bytes(sound[:place] + bytes([sound[place] ^ 2]) + sound[place + 1 :])
        stamp_folder(tmp_path)
        assert (tmp_path / STAMP_FILE).read_bytes() == sound
