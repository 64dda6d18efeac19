"""What `ready` waits for."""

import http.server
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import msgspec
import pytest

from slicefarm.client.access import Access
from slicefarm.ledger.protocol import Seat, Status
from slicefarm.local import readiness
from slicefarm.model.api import ClusterStatus
from slicefarm.model.errors import Problem
from slicefarm.model.health import Alarm, Health, RoleHealth
from slicefarm.model.nodes import LedgerNode
from slicefarm.model.versions import KNOWN, Span
from slicefarm.net.handshake import VERSION_HEADER, Handshake
from tests.coordinator.stage import config


@pytest.mark.parametrize("is_listed", [True, False])
def test_it_waits_only_for_standbys_that_its_own_file_lists(monkeypatch, is_listed):
    own = config()
    name = own.coordinators[0].name if is_listed else "being-added"
    alarm = Alarm("standby_down", "warning", f"The leader lacks {name}.", "")
    health = Health(alarms=[alarm], roles=[RoleHealth("coordinator", 1, 2, 0, [name])])
    status = ClusterStatus("leader", True, [], [], 0, 0, {}, health=health)
    monkeypatch.setattr(readiness, "_listens", lambda _: True)
    monkeypatch.setattr(readiness, "_ask", lambda *_: msgspec.json.encode(status))
    assert (name in readiness._lacking(own, None, [], repaired=True)) == is_listed


@pytest.mark.parametrize("slow", ["_forget_those_that_left", "_ledgers_lacking"])
def test_a_slow_answer_does_not_let_ready_pass_while_a_repair_is_pending(monkeypatch, slow):
    answers = ["a repair", "", "a repair", "", ""]
    monkeypatch.setattr(readiness, "_STEADY_S", 0.05)
    monkeypatch.setattr(readiness, "_lacking", lambda *_, **__: answers.pop(0))
    for name in "_forget_those_that_left", "_ledgers_lacking":
        monkeypatch.setattr(readiness, name, lambda *_, wait_s=0.1 * (name == slow): time.sleep(wait_s))
    readiness.wait_until_whole(config(), 60)
    assert not answers


def test_a_loss_is_told_only_after_the_repairs_that_a_restart_brings(monkeypatch):
    lost = Problem(500, "data_lost", "Data is LOST.")
    monkeypatch.setattr(readiness, "_STEADY_S", 0.05)
    monkeypatch.setattr(readiness, "_lacking", answers := Mock(side_effect=[lost, "a repair", lost, lost]))
    for name in "_forget_those_that_left", "_ledgers_lacking":
        monkeypatch.setattr(readiness, name, lambda *_: "")
    with pytest.raises(Problem, match="LOST"):
        readiness.wait_until_whole(config(), 60)
    assert answers.call_count == 4


def test_a_cluster_that_has_gone_on_to_a_later_release_is_not_taken_for_silent(caplog):
    class Refusing(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.send_response(503)
            self.send_header(VERSION_HEADER, Handshake(Span(KNOWN.newest + 1, KNOWN.newest + 1), "next").header)
            self.end_headers()

    with http.server.HTTPServer(("127.0.0.1", 0), Refusing) as server, ThreadPoolExecutor(1) as thread:
        thread.submit(server.handle_request)
        ledger = msgspec.structs.replace(config().ledgers[0], port=server.server_port)
        assert readiness._ask(ledger, Access([ledger.url], "token"), "POST", "/status") is None
    assert "ledger runs next" in caplog.text


@pytest.mark.parametrize(
    ("syncs_s", "lacking"),
    [
        ([0.06, 0.06, 0.06], ""),
        ([0, 0.5, 0], "a quicker disk at l1 (500 ms a sync). A slow member can be stopped to mend it"),
        ([0.2, 0.5, 0], "a quicker disk at l0 (200 ms a sync), and a quicker disk at l1 (500 ms a sync)"),
        ([0, 0.5, None], "l2"),
        ([0, 0.5, 0, 0, 0], ""),
    ],
)
def test_it_waits_while_a_restart_would_leave_the_ledger_to_a_slow_disk(monkeypatch, syncs_s, lacking):
    def ask(member, *_):
        if (sync_s := syncs_s[seat := members.index(member)]) is not None:
            sound = {"serving": True, "commits": True, "reaches": [*seats], "seats": [Seat(seat, "", votes=True)]}
            return msgspec.msgpack.encode(Status(seat_id=seat, usual_sync_s=sync_s, **sound))
        return None

    seats = range(len(syncs_s))
    members = [LedgerNode(name=f"l{n}", port=20 + n, peer_port=30 + n, data_dir="") for n in seats]
    monkeypatch.setattr(readiness, "_ask", ask)
    cluster = msgspec.structs.replace(config(), ledgers=members)
    assert readiness._ledgers_lacking(cluster, Access(["http://127.0.0.1:1"], "token")) == lacking
