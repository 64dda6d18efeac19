import asyncio
import types
from unittest.mock import Mock

import pytest

from slicefarm.coordinator.core.writes import Write
from slicefarm.coordinator.leadership import DeposedError, Standby
from slicefarm.coordinator.node import _Coordinator
from slicefarm.ledger.protocol import rolled_back
from slicefarm.model.errors import Problem
from slicefarm.model.records import LEADER_KEY
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import Stage, settings, under


async def test_a_deposed_leader_writes_nothing():
    ledger = MemoryLedger()
    old = await Standby(ledger, "a", Mock()).win()
    await Standby(ledger, "b", Mock()).win()
    with pytest.raises(DeposedError):
        await old.commit(Write({"key": b"old"}))
    assert "key" not in ledger.values


async def test_a_write_whose_answer_was_lost_counts_as_landed_and_cannot_land_again_later():
    ledger = MemoryLedger()
    fence = await Standby(ledger, "a", Mock()).win()
    ledger.lose_next_answer = True
    await fence.commit(Write({"key": b"first"}))
    delayed = ledger.history[-1]
    await fence.commit(Write({"key": b"second"}))
    await ledger.transact(**delayed)
    assert ledger.values["key"] == b"second"


async def test_a_standby_leaves_a_beating_leader_alone():
    ledger = MemoryLedger()
    fence, standby = await Standby(ledger, "a", Mock()).win(), Standby(ledger, "b", Mock())
    challenge = asyncio.create_task(standby.win())
    for _ in range(40):
        await fence.commit(Write({}))
        await asyncio.sleep(0.05)
    assert (standby.leader, challenge.done()) == ("a", False)
    await challenge


async def test_a_coordinator_waits_for_its_namesake_at_another_address_but_not_for_its_own_earlier_life():
    ledger = MemoryLedger()
    await Standby(ledger, "a", Mock(), "http://old").win()
    calls = len(ledger.history)
    await Standby(ledger, "a", Mock(), "http://old").win()
    assert len(ledger.history) == 2 * calls
    await Standby(ledger, "a", Mock(), "http://new").win()
    assert len(ledger.history) > 3 * calls


async def test_a_restarted_leader_that_has_not_read_ahead_leaves_the_lead_to_the_standby():
    await Standby(ledger := MemoryLedger(), "a", Mock()).win()
    standby = asyncio.create_task(Standby(ledger, "b", Mock()).win())
    await asyncio.sleep(0.6)
    restarted = asyncio.create_task(Standby(ledger, "a", Mock()).win(is_prepared=lambda: False))
    won, (lost,) = await asyncio.wait([standby, restarted], return_when=asyncio.FIRST_COMPLETED)
    lost.cancel()
    await asyncio.wait([lost])
    assert won == {standby}


async def takeover_s(monkeypatch, stalls_s, beats):
    """Both are by the number of the standby's poll. Other polls take 0.1 s."""
    ledger, now_s, polls = MemoryLedger(), 0, 0
    fence = await Standby(ledger, "a", Mock()).win()

    async def transact(**request):
        nonlocal now_s, polls
        polls += 1
        now_s += stalls_s.get(polls, 0.1)
        if polls in beats:
            await fence.commit(Write({}))
        return await ledger.transact(**request)

    monkeypatch.setattr("slicefarm.coordinator.leadership.time", types.SimpleNamespace(monotonic=lambda: now_s))
    await Standby(types.SimpleNamespace(transact=transact), "b", Mock()).win()
    return now_s


@pytest.mark.parametrize("beats", [[], [2]])
async def test_a_stalled_ledger_and_a_silent_leader_are_waited_for_together_not_in_turn(beats, monkeypatch):
    assert 2 < await takeover_s(monkeypatch, {2: 1.5}, beats) < 2.4


@pytest.mark.parametrize(("stalls_s", "beats"), [({}, [5]), ({}, [2, 5]), ({5: 0.5, 8: 0.5}, [])])
async def test_neither_a_deaf_leaders_last_write_nor_more_stalls_start_the_wait_again(stalls_s, beats, monkeypatch):
    assert 2 < await takeover_s(monkeypatch, {2: 1.5} | stalls_s, beats) < 2.8


async def test_a_leader_that_beats_on_after_a_stall_gets_the_whole_wait_again(monkeypatch):
    assert await takeover_s(monkeypatch, {2: 1.5}, [5, 8, 11]) > 2.5 + 1.2


async def test_a_leader_gives_up_on_a_ledger_that_has_gone_backwards():
    ledger = MemoryLedger()
    fence = await Standby(ledger, "a", Mock()).win()

    async def refuse(**_):
        raise rolled_back("a store")

    ledger.transact = refuse
    with pytest.raises(Problem, match="a store"):
        await asyncio.wait_for(fence.commit(Write({})), 5)


async def test_a_leader_that_is_deposed_while_it_loads_a_scan_stands_by():
    stage, ledger = Stage(), MemoryLedger()
    scan = stage.accept("g/a", settings())
    stage.settle()
    fence = await Standby(ledger, "coordinator", Mock()).win()

    async def read_prefix(prefix):
        if prefix.startswith("data/"):  # Another coordinator has taken over by now, and deleted the scan.
            ledger.values[LEADER_KEY] = b"another"
            stage.farm.lifecycle.scan_deleted(scan)
            stage.settle()
        return under(stage.ledger, prefix)

    ledger.read_prefix = read_prefix
    with pytest.raises(DeposedError):
        await _Coordinator(stage.config, "coordinator", None, ledger)._lead(fence)
