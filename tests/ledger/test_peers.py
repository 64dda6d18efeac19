"""How members ask each other for their statuses."""

import asyncio
import contextlib
import time
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from slicefarm.ledger.etcd import launcher, peers
from slicefarm.ledger.lineage import Lineage, Rank
from slicefarm.ledger.protocol import DiskReport, Status
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.nodes import LedgerNode


async def test_a_paused_member_holds_up_only_two_rounds_and_is_heard_again_even_if_it_is_slow(monkeypatch):
    async def call(_, url, __, ___, timeout_s):
        delay_s = paused_s * (":2/" in url)
        await asyncio.sleep(min(delay_s, timeout_s))
        if delay_s > timeout_s:
            raise unavailable("No answer.")
        return Status()

    monkeypatch.setattr(peers, "call", call)
    others = peers.Peers(Mock(), "own", [LedgerNode(name=f"m{port}", port=port, data_dir="d") for port in (1, 2)])
    paused_s, began = 100.0, time.monotonic()
    for _ in range(10):
        assert [*await others.statuses()] == ["m1"]
    assert time.monotonic() - began < 3
    paused_s = 0.5
    heard = [await asyncio.sleep(0.1, len(await others.statuses())) for _ in range(30)]
    assert heard[-10:] == [2] * 10


@pytest.mark.parametrize(("waiting", "founding", "is_taken"), [(2, 0, True), (2, 1, False), (3, 0, False)])
async def test_the_operator_must_repeat_a_word_that_comes_while_a_cluster_is_founded(
    monkeypatch, waiting, founding, is_taken
):
    members = [LedgerNode(name=f"m{number}", port=1 + number, data_dir="d") for number in range(5)]
    disk = DiskReport(Rank(1, 9), 9, [member.name for member in members], Lineage("first"), majority=3)
    others = enumerate([Status(disk=disk)] * waiting + [Status(cluster="second")] * founding, start=1)
    monkeypatch.setattr(peers.Peers, "statuses", AsyncMock(return_value={f"m{number}": it for number, it in others}))
    monkeypatch.setattr(launcher, "read_message", AsyncMock(return_value=["m4"]))
    monkeypatch.setattr(launcher, "node_session", MagicMock())
    own = MagicMock(_members=members, _node=members[0], _report=disk, _excused=set())
    with contextlib.nullcontext() if is_taken else pytest.raises(Problem, match="starting etcd"):
        await launcher.Launcher._excuse(own, Mock())
    assert bool(own._excused) == is_taken
