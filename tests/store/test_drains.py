"""What a store knows of the drains, and the commits that they refuse."""

import asyncio
import contextlib
import functools
import math
import time
from itertools import permutations, product
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from slicefarm.blobs.protocol import Listing
from slicefarm.coordinator.core.upkeep.repair import plan_repairs
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.messages.stores import DRAINS_VALID_S
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import DRAINING_KEY, OPEN, SEALED_KEY, Record, ScanKeys, blob_name
from slicefarm.store.measuring.heartbeat import Outbox
from slicefarm.store.saving.commits import Commit, Committer, Saved
from slicefarm.store.saving.copies import CopyWriter
from slicefarm.store.saving.drains import Drains, Marks
from tests.coordinator.memory_ledger import MemoryLedger
from tests.coordinator.stage import config
from tests.coordinator.test_repair import ample
from tests.store.test_copies import WillingPeers


def ledger_with(key, *names):
    return MemoryLedger({key: msgspec.msgpack.encode(names), ScanKeys("5c").open: OPEN})


async def test_a_store_that_has_no_orders_reads_the_drains_once_for_all_its_first_writes():
    drains = Drains((ledger := ledger_with(DRAINING_KEY, "s0")).transact)
    assert await asyncio.gather(*(drains.current() for _ in range(20))) == [({"s0"}, set())] * 20
    assert len(ledger.history) == 1


async def test_fresh_orders_spare_the_read_and_those_that_waited_through_a_pause_do_not():
    drains = Drains(ledger_with(DRAINING_KEY, "s0").transact)
    drains.hear(Marks(), asked_s := time.monotonic() - 2 * DRAINS_VALID_S)
    assert await drains.current() == ({"s0"}, set())
    drains.hear(Marks({"s1"}), time.monotonic() + 60)
    drains.hear(Marks(), asked_s)
    assert await drains.current() == ({"s1"}, set())


async def test_only_the_first_write_waits_for_a_slow_ledger(monkeypatch):
    monkeypatch.setattr("slicefarm.store.saving.drains.time", Mock(monotonic=(clock := Mock(return_value=0))))
    ledger, answers = ledger_with(DRAINING_KEY, "s0"), asyncio.Queue()

    async def transact(read):
        clock.return_value += await answers.get()
        return await ledger.transact(read=read)

    drains = Drains(transact)
    answers.put_nowait(1.5)
    assert await drains.current() == ({"s0"}, set())
    clock.return_value += 1.4
    ledger.values.clear()
    assert await asyncio.wait_for(drains.current(), 5) == ({"s0"}, set())
    answers.put_nowait(0)
    await asyncio.sleep(0)
    assert await drains.current() == Marks()


async def test_a_store_that_can_ask_nobody_does_not_guess():
    (ledger := ledger_with(DRAINING_KEY, "s0")).lose_next_answer = True
    drains = Drains(ledger.transact)
    with pytest.raises(Problem, match="timed out"):
        await drains.current()
    assert await drains.current() == ({"s0"}, set())


async def test_no_copy_goes_to_a_sealed_store_while_the_others_restart():
    cluster, asked = config(stores=4), set()
    drains = Drains(ledger_with(SEALED_KEY, "s0", "s1").transact)

    async def write(store):
        asked.add(store)
        if store not in ("s0", "s1"):
            raise unavailable("It is restarting.")

    writer = CopyWriter(cluster.stores[0], None, WillingPeers(None, cluster, "tier"), drains, Mock())
    with pytest.raises(Problem, match="restarting"):
        await writer.on_two(write, 1)
    assert asked == {"s2", "s3"}


@pytest.mark.parametrize(("failing", "holders"), [("", {"s1", "s2"}), ("s1", {"s0", "s2"})])
async def test_a_draining_store_keeps_a_copy_only_if_two_others_do_not_take_one(failing, holders):
    cluster, drains = config(stores=3), Drains(ledger_with(DRAINING_KEY, "s0").transact)

    async def write(store):
        if store == failing:
            raise unavailable("It is restarting.")

    writer = CopyWriter(cluster.stores[0], None, WillingPeers(None, cluster, "tier"), drains, Mock())
    assert set(await writer.on_two(write, 1)) == holders


async def test_a_draining_store_gets_no_copy_for_a_store_that_let_a_write_down_just_before():
    cluster, drains, failures = config(stores=3), Drains(ledger_with(DRAINING_KEY, "s0").transact), ["s1"]

    async def write(store):
        if store in failures:
            raise unavailable(f"{failures.pop()} is busy.")

    writer = CopyWriter(cluster.stores[0], None, WillingPeers(None, cluster, "tier"), drains, Mock())
    assert [set(await writer.on_two(write, 1)) for _ in range(2)] == [{"s0", "s2"}, {"s1", "s2"}]


async def outcomes(committer, *frames):
    commits = [Commit("5c", {f"flats/{index}": Record("aa", holders)}) for index, holders in frames]
    return [each.created if isinstance(each, Saved) else each.status for each in await committer._commit_all(commits)]


async def test_no_record_names_a_sealed_store_until_its_drain_is_undone():
    committer = Committer(ledger := ledger_with(SEALED_KEY), Outbox(), config(stores=4).membership)
    on_it, elsewhere = ("s0", "s1"), ("s1", "s2")
    assert await outcomes(committer, (0, on_it)) == [{"flats/0"}]
    ledger.values[SEALED_KEY] = msgspec.msgpack.encode(["s0"])
    assert await outcomes(committer, (1, on_it), (1, elsewhere), (2, on_it)) == [503, {"flats/1"}, 503]
    assert await outcomes(committer, (3, elsewhere), (3, on_it)) == [{"flats/3"}, 503]
    assert await outcomes(committer, (1, on_it)) == [503]  # A resend may stand in for copies that are lost.
    holders = {slot: record.holders for slot, record in RecordSet("5c").records_in(ledger.values).items()}
    assert holders == {"flats/0": on_it, "flats/1": elsewhere, "flats/3": elsewhere}
    ledger.values[SEALED_KEY] = msgspec.msgpack.encode([])
    assert await outcomes(committer, (2, on_it)) == [{"flats/2"}]


async def test_a_draining_store_is_asked_if_the_other_on_its_machine_refuses():
    own, refusing, draining = config(stores=3).stores
    cluster = replace(config(), stores=[own, refusing, replace(draining, machine=refusing.machine)])
    drains = Drains(ledger_with(DRAINING_KEY, draining.name).transact)
    writer = CopyWriter(own, None, WillingPeers(None, cluster, "tier"), drains, Mock())

    async def write(store):
        if store == refusing.name:
            raise unavailable("Its disk is full.")

    assert [set(await writer.on_two(write, 1)) for _ in range(2)] == [{own.name, draining.name}] * 2


@functools.cache
def cluster_on(machines):
    """With a letter for each store."""
    stores = zip(config(stores=len(machines)).stores, machines, strict=True)
    return replace(config(), stores=[replace(store, machine=machine) for store, machine in stores])


def writer_that_prefers(order, machines, marks, down=()):
    """That of s0."""
    peers, drains = WillingPeers(None, cluster := cluster_on(machines), "tier"), Drains(None)
    peers.down = {*down, *marks.draining}  # As in the leader's orders.
    drains.hear(marks, math.inf)
    writer = CopyWriter(cluster.stores[0], None, peers, drains, SimpleNamespace(busy=None))
    writer._hedger.rotation.order = lambda names: sorted(names, key=order.index)
    return writer


@pytest.mark.parametrize("order", list(permutations(["s0", "s1", "s2"])))
async def test_a_draining_store_takes_every_frame_for_a_dead_one_on_its_machine(order):
    asked = []

    async def write(store):
        asked.append(store)

    await writer_that_prefers(order, "abb", Marks({"s2"}), down={"s1"}).on_two(write, 1)
    assert asked == ["s0", "s2"]


@pytest.mark.parametrize("machines", ["abbb", "aabb", "aaab", "abbc", "aabc"])
@pytest.mark.parametrize("peers", list(permutations(["s1", "s2", "s3"])))
async def test_one_request_succeeds_whenever_two_unsealed_stores_on_different_machines_take_it(machines, peers):
    machine_of, asked, refusing = dict(zip(names := ["s0", "s1", "s2", "s3"], machines, strict=True)), [], set()

    async def write(store):
        asked.append(store)
        if store in refusing:
            raise unavailable("Its disk is full.")

    for states in product(["sound", "full", "draining", "sealed"], repeat=4):
        sound, refusing, draining, sealed = (
            {name for name, state in zip(names, states, strict=True) if state == wanted}
            for wanted in ("sound", "full", "draining", "sealed")
        )
        asked.clear()
        writer, holders = writer_that_prefers(["s0", *peers], machines, Marks(draining | sealed, sealed)), set()
        writer._hedger.delay_s = lambda *_: math.inf
        with contextlib.suppress(Problem):
            holders = set(await writer.on_two(write, 1))
        staying, willing = ({machine_of[name] for name in some} for some in (sound, sound | draining))
        assert len(holders) == len({machine_of[name] for name in holders}) == (2 if len(willing) > 1 else 0)
        assert holders <= sound | draining
        assert sealed.isdisjoint(asked)
        if holders:
            assert set(asked) - refusing == holders
            assert len(holders & draining) == max(0, 2 - len(staying))


async def test_a_write_ends_although_its_silent_peers_time_out_in_turns(monkeypatch):
    monkeypatch.setattr("slicefarm.store.saving.copies._DISK_SILENCE_S", 0.2)
    writer, waiting = writer_that_prefers(["s0", "s1", "s2"], "abb", Marks()), []
    writer._hedger.delay_s = lambda *_: 1e-6

    async def write(store):
        if store != "s0":
            waiting.append(mine := object())
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(1):
                    while waiting[-1] is mine:
                        await asyncio.sleep(0.01)
            raise unavailable("It timed out.")

    with pytest.raises(Problem, match="timed out"):
        await asyncio.wait_for(writer.on_two(write, 1), 30)


@pytest.mark.parametrize("order", list(permutations(["s0", "s1", "s2", "s3"])))
async def test_a_write_that_is_paused_while_its_stores_are_drained_and_wiped_keeps_two_copies(order):
    stores, blob = {store.name: store for store in config(stores=4).stores}, blob_name("flats/0", "aa")
    having, committer = (
        {"s0", "s1"},
        Committer(ledger := ledger_with(SEALED_KEY), Outbox(), config(stores=4).membership),
    )

    def audit(draining=()):
        listings = {store: Listing({blob} if store in having else set(), set(), "") for store in stores}
        records = RecordSet("5c").records_in(ledger.values)
        repairs = plan_repairs(records, listings, ample(stores, draining), ended=False, draining=draining)
        having.difference_update(repairs.drops)
        having.update(copy.target for copy in repairs.copies)
        return repairs

    for store in order:  # Each drain is undone before the next, so the commit meets no seal.
        for _ in ("copy", "drop"):
            audit({store})
        assert store not in having and len(having) == 2
    assert await outcomes(committer, (0, ("s0", "s1"))) == [{"flats/0"}]
    assert set(audit().holders.get("flats/0", ("s0", "s1"))) == having
    assert len(having) == 2
