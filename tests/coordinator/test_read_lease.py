"""A published slice is served without the ledger only if its record has landed, and nobody else can lead yet."""

import asyncio
import types
from unittest.mock import Mock

import msgspec
import pytest
from aiohttp.test_utils import make_mocked_request

from slicefarm.coordinator import leadership
from slicefarm.coordinator.api.reading import get_packed, get_slice
from slicefarm.coordinator.core.writes import Write
from slicefarm.coordinator.leadership import READ_LEASE_S, DeposedError, Standby
from slicefarm.coordinator.node import _Coordinator
from slicefarm.coordinator.term import _SETTLE_S, Term
from slicefarm.model.errors import Problem
from slicefarm.model.records import LEADER_KEY, Record
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import HOLDERS, Stage, settings


@pytest.fixture
def clock(monkeypatch):
    clock = types.SimpleNamespace(now_s=0.0)
    monkeypatch.setattr(leadership, "_lease_clock", lambda: clock.now_s)
    monkeypatch.setattr(leadership, "time", types.SimpleNamespace(monotonic=lambda: clock.now_s))
    monkeypatch.setattr("slicefarm.coordinator.term._SETTLE_S", 0.05)
    return clock


@pytest.fixture
async def leader(clock):
    """Slice 0 has landed, and slice 1 is published only in memory. Nothing writes until a test starts it."""
    stage = Stage()
    scan = stage.accept("g/a", settings(columns=64))
    stage.farm.catalog.publish(scan, {0: Record("d0", HOLDERS)})
    stage.settle()
    stage.farm.catalog.publish(scan, {1: Record("d1", HOLDERS)})
    ledger = MemoryLedger(stage.ledger)
    fence = await Standby(ledger, "old", Mock()).win()
    await fence.commit(Write({}))
    coordinator = _Coordinator(stage.config, "coordinator", None, ledger)
    coordinator._term = term = Term(stage.farm, fence, ledger, None, 0)

    async def status(rows):
        place = {"group": "g", "name": "a", "row": rows, "content": "slices", "numbers": rows}
        handle = coordinator._public(get_packed if "," in rows else get_slice)
        try:
            return (await handle(make_mocked_request("GET", "/", match_info=place))).status
        except Problem as problem:
            return problem.status

    return types.SimpleNamespace(status=status, term=term, ledger=ledger, scan=scan, coordinator=coordinator)


async def test_only_a_publication_that_has_landed_is_served_without_a_write(leader):
    calls = len(leader.ledger.history)
    assert [await leader.status(rows) for rows in ("0", "0,2", "1", "0,1", "2")] == [307, 307, 503, 503, 503]
    assert len(leader.ledger.history) == calls


async def test_nor_is_one_whose_write_is_under_way(leader, monkeypatch):
    may_land, transact = asyncio.Event(), leader.ledger.transact

    async def slowly(**request):
        await may_land.wait()
        return await transact(**request)

    leader.ledger.transact = slowly
    writing = asyncio.create_task(leader.term.keep_writing())
    assert [await leader.status(rows) for rows in ("1", "1", "0")] == [503, 503, 307]
    monkeypatch.setattr("slicefarm.coordinator.term._SETTLE_S", _SETTLE_S)  # The short wait was for the refusals.
    may_land.set()
    assert await leader.status("1") == 307
    writing.cancel()


async def test_polls_and_slices_are_gathered_but_another_change_or_a_lone_caller_is_not(leader, monkeypatch):
    for name in ("_GAP_S_A_POLL", "_LONGEST_POLL_GAP_S", "_SETTLE_S"):
        monkeypatch.setattr(f"slicefarm.coordinator.term.{name}", 60)
    term, writing = leader.term, asyncio.create_task(leader.term.keep_writing())
    for _ in range(3):
        await term.settle()
    await asyncio.gather(term.settle(), term.settle())
    term.farm.catalog.publish(leader.scan, {2: Record("d2", HOLDERS)})
    poll = asyncio.create_task(term.settle())
    assert not (await asyncio.wait([poll], timeout=0.1))[0]
    assert not term.vouches_for(leader.scan.id, [2])
    term.farm.lifecycle.scan_cancelled(leader.scan)
    await asyncio.gather(term.settle(), poll)
    writing.cancel()


async def test_a_deletion_ends_it_at_once(leader):
    leader.term.farm.lifecycle.scan_deleted(leader.scan)
    assert await leader.status("0") == 503


async def test_a_leader_that_was_paused_or_cut_off_serves_nothing(leader, clock):
    clock.now_s += READ_LEASE_S
    leader.ledger.values[LEADER_KEY] = b"another"
    writing = asyncio.create_task(leader.term.keep_writing())
    assert await leader.status("0") == 503
    with pytest.raises(DeposedError):
        await writing


async def test_a_write_that_was_sent_twice_counts_from_the_first_time(leader, clock):
    leader.ledger.lose_next_answer = True
    writing = asyncio.create_task(leader.term.fence.commit(Write({})))
    await asyncio.sleep(0)
    clock.now_s += READ_LEASE_S
    await writing
    assert not leader.term.fence.holds_read_lease


@pytest.mark.parametrize("stall_s", [0.1, 0.5, 5])
@pytest.mark.parametrize("last_beat", [1, 2, 3, 4, 5])
async def test_no_standby_takes_over_during_a_lease(leader, clock, monkeypatch, stall_s, last_beat):
    monkeypatch.setattr(leadership, "_POLL_S", 0)
    fence, polls = leader.term.fence, 0

    async def transact(**request):
        nonlocal polls
        polls += 1
        assert not (request.get("put") and fence.holds_read_lease)
        clock.now_s += stall_s if polls == 2 else 0.01
        if polls <= last_beat:
            await fence.commit(Write({}))
        return await leader.ledger.transact(**request)

    await Standby(types.SimpleNamespace(transact=transact), "new", Mock()).win()
    assert not fence.holds_read_lease


async def test_a_nodes_call_waits_for_a_late_write_and_is_refused_only_if_none_lands(leader, clock):
    def call():
        checks = msgspec.Raw(msgspec.msgpack.encode([]))
        return asyncio.create_task(leader.coordinator._answer_node("worker", None, "/checks", checks))

    clock.now_s += leadership.SILENCE_S
    with pytest.raises(Problem, match="does not lead"):
        await call()
    waiting = call()
    await asyncio.sleep(0)
    writing = asyncio.create_task(leader.term.keep_writing())
    try:
        assert await waiting is None
    finally:
        writing.cancel()
