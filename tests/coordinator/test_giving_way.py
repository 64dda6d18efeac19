"""A leader gives way to a standby that reaches more of the cluster, and to no other."""

import asyncio
import contextlib
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from slicefarm.coordinator.appeals import Appellant
from slicefarm.coordinator.core.health.reach import Appeal, Callers, Promptness, reaches_more
from slicefarm.coordinator.core.writes import Write
from slicefarm.coordinator.leadership import READ_LEASE_S, SILENCE_S, Standby
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.messages.stores import StoreReport
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import Stage


def test_only_a_node_that_keeps_repeating_one_call_is_waiting():
    callers = Callers()
    for step in range(17):
        now_s = step / 10
        assert not callers.waiting(now_s) or step == 16
        for call in ("report", "results"):
            callers.refused("worker", "cut off", call, now_s)
        callers.refused("worker", "answered late", step // 5, now_s)
    assert callers.waiting(1.7) == {"worker": 1}
    assert not callers.waiting(2.5)


def cluster(workers, lacking_standby=()):
    """A leader that hears three stores and these workers."""
    stage = Stage(workers=workers)
    stage.wait(4)
    fleet = stage.farm.fleet
    for node in (*fleet.stores.values(), *fleet.workers.values()):
        node.report = replace(
            node.report, answering=frozenset({"b"} if node.report.name not in lacking_standby else ())
        )
    return fleet


def prompt_leader():
    clock = Mock(return_value=0)
    promptness = Promptness(clock)
    clock.return_value = 10
    return promptness, clock


@pytest.mark.parametrize(
    ("heard_workers", "waiting", "lacking_standby", "gives_way"),
    [
        (0, {"worker": 4}, (), True),
        (4, {"worker": 4}, (), True),  # It hears them, but its answers are lost.
        (4, {"store": 1}, (), True),
        (20, {"worker": 1}, (), False),
        (2, {"worker": 2}, ("w0", "w1"), False),
        (1, {"worker": 3}, ("w0",), True),
        (3, {"worker": 1}, ("w0", "w1", "w2"), False),
        (0, {"worker": 4}, ("s0", "s1", "s2"), False),
    ],
)
def test_the_standby_must_gain_more_than_it_loses(heard_workers, waiting, lacking_standby, gives_way):
    fleet = cluster(heard_workers, lacking_standby)
    assert reaches_more(Appeal("b", waiting, 0), prompt_leader()[0], fleet) == gives_way


@pytest.mark.parametrize(("heard", "waiting", "is_heeded"), [(8, 1, False), (3, 1, False), (2, 2, False), (1, 3, True)])
def test_a_resting_standby_must_gain_over_half(heard, waiting, is_heeded):
    fleet, (promptness, _), appeal = cluster(heard), prompt_leader(), Appeal("b", {"worker": waiting}, 0)
    assert reaches_more(appeal, promptness, fleet)
    assert reaches_more(replace(appeal, is_resting=True), promptness, fleet) == is_heeded


@pytest.mark.parametrize("cause", ["stall", "slow answer", "open call", "refusal"])
def test_a_leader_keeps_the_lead_while_the_wait_may_be_of_its_own_making(cause):
    fleet, appeal, (promptness, clock) = cluster(4), Appeal("b", {"worker": 4}, 0), prompt_leader()
    with contextlib.ExitStack() as open_calls:
        if cause == "stall":
            promptness.stalled()
        elif cause == "open call":
            open_calls.enter_context(promptness.answering("worker"))
        else:
            with contextlib.suppress(Problem), promptness.answering("worker"):
                if cause == "refusal":
                    raise unavailable("The ledger is slow.")
                clock.return_value += 2
        clock.return_value += 2.5
        assert not reaches_more(appeal, promptness, fleet)
    clock.return_value += 3.5
    assert reaches_more(appeal, promptness, fleet)


def test_a_busy_leader_that_hears_no_worker_at_all_gives_way():
    promptness, _ = prompt_leader()
    promptness.stalled()
    assert reaches_more(Appeal("b", {"worker": 4}, 0), promptness, cluster(0))


def test_writers_are_steered_away_from_a_store_for_as_long_as_it_says_that_it_takes_no_writes():
    farm = Stage().farm
    for takes_writes in (False, True):
        farm.store_reported(StoreReport(name="s1", boot="1", free_bytes=10**9, takes_writes=takes_writes))
        farm.time_passed(0.1)
        assert farm.store_orders().stores_down == ["s1"] * (not takes_writes)


async def test_appeals_reach_the_leader_once_each_and_ever_later_after_giving_way(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.appeals._FIRST_REST_S", 1)
    fence, appellant = await Standby(ledger := MemoryLedger(), "a", Mock()).win(), Appellant("b", ledger)

    async def next_appeal_s():
        began_s = time.monotonic()
        while True:
            appellant.callers.refused("worker", "w0", "report", time.monotonic())
            await asyncio.sleep(0.1)
            await fence.commit(Write({}))
            if (appeal := fence.take_appeal()) and not appeal.is_resting:
                assert (appeal.standby, appeal.waiting) == ("b", {"worker": 1}) and not fence.take_appeal()
                return time.monotonic() - began_s

    appealing = asyncio.create_task(appellant.keep_appealing(lambda: True))
    for least_s in (1.5, 1, 2, 4):
        assert least_s - 0.1 <= await next_appeal_s() < least_s + 0.9
        appellant.gave_way()
    appealing.cancel()


async def test_the_successor_takes_over_before_other_standbys_but_only_after_the_read_lease():
    fence = await Standby(ledger := MemoryLedger(), "a", Mock()).win()
    standbys = {asyncio.create_task(Standby(ledger, name, Mock()).win()): name for name in "bcd"}
    await asyncio.sleep(0.3)
    began_s = time.monotonic()
    await fence.hand_over("c")
    (won,), others = await asyncio.wait(standbys, return_when=asyncio.FIRST_COMPLETED)
    assert standbys[won] == "c" and READ_LEASE_S < time.monotonic() - began_s < SILENCE_S
    assert not fence.holds_read_lease
    for other in others:
        other.cancel()


async def test_a_standby_that_has_outrun_the_leader_waits_only_for_its_read_lease():
    fence = await Standby(ledger := MemoryLedger(), "a", Mock()).win()
    winning = asyncio.create_task((standby := Standby(ledger, "b", Mock())).win())
    await asyncio.sleep(0.3)
    standby.relieve("a")
    await fence.commit(Write({}))
    began_s = time.monotonic()
    await winning
    assert not fence.holds_read_lease and time.monotonic() - began_s < SILENCE_S
