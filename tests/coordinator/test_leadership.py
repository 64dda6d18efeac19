import asyncio
import types

import pytest

from slicefarm.coordinator.core.catalog import Write
from slicefarm.coordinator.leadership import DeposedError, Standby
from slicefarm.ledger.client import Outcome
from slicefarm.model.errors import unavailable


class MemoryLedger:
    def __init__(self):
        self.values, self.lose_next_answer, self.history = {}, False, []

    async def transact(self, *, expect=None, put=None, delete_prefixes=(), read=()):
        self.history.append({"expect": expect, "put": put})
        if succeeded := all(self.values.get(key) == value for key, value in (expect or {}).items()):
            self.values |= put or {}
        if self.lose_next_answer:
            self.lose_next_answer = False
            raise unavailable("timed out")
        return Outcome(succeeded, {key: self.values[key] for key in read if key in self.values})


async def test_a_deposed_leader_writes_nothing():
    ledger = MemoryLedger()
    old = await Standby(ledger, "a").win()
    await Standby(ledger, "b").win()
    with pytest.raises(DeposedError):
        await old.commit(Write({"key": b"old"}))
    assert "key" not in ledger.values


async def test_a_write_whose_answer_was_lost_counts_as_landed_and_cannot_land_again_later():
    ledger = MemoryLedger()
    fence = await Standby(ledger, "a").win()
    ledger.lose_next_answer = True
    await fence.commit(Write({"key": b"first"}))
    delayed = ledger.history[-1]
    await fence.commit(Write({"key": b"second"}))
    await ledger.transact(**delayed)
    assert ledger.values["key"] == b"second"


async def test_a_standby_leaves_a_beating_leader_alone():
    ledger = MemoryLedger()
    fence, standby = await Standby(ledger, "a").win(), Standby(ledger, "b")
    challenge = asyncio.create_task(standby.win())
    for _ in range(40):
        await fence.commit(Write({}))
        await asyncio.sleep(0.05)
    assert (standby.leader, challenge.done()) == ("a", False)
    await challenge


async def test_a_stalled_ledger_and_a_silent_leader_are_waited_for_together_not_in_turn(monkeypatch):
    ledger, now_s, polls = MemoryLedger(), 0, 0
    await Standby(ledger, "a").win()
    answer = ledger.transact

    async def transact(**request):
        nonlocal now_s, polls
        polls += 1
        now_s += 1.5 if polls == 2 else 0.1
        return await answer(**request)

    ledger.transact = transact
    monkeypatch.setattr("slicefarm.coordinator.leadership.time", types.SimpleNamespace(monotonic=lambda: now_s))
    await Standby(ledger, "b").win()
    assert 2 < now_s < 2.4
