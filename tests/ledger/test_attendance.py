"""Seeded lives of a cluster and of trials on its copies, through the real vetter. No processes, and virtual time."""

import contextlib
import copy
import random
from types import SimpleNamespace

import pytest
from msgspec.structs import asdict

from slicefarm.ledger.lineage import Lineage
from slicefarm.ledger.marks import Mark
from slicefarm.ledger.protocol import EXCUSED, Admitted, Applied, Request, Txn
from slicefarm.ledger.vetting import Vetter
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem
from slicefarm.model.nodes import LedgerNode, Node, StoreNode
from slicefarm.model.records import HEADERS_PREFIX, LEADER_KEY

SEEDS = range(150)
EXCUSED_AFTER_S = 7


class LedgerDisk:
    def __init__(self):
        self.history, self.last_calls = Lineage("first"), {}

    def lineage(self):
        return self.history

    async def stamps(self):
        return dict(self.last_calls)

    async def apply(self, request):
        assert request.floor <= self.last_calls.get(request.caller, 0), "A false alarm"
        self.last_calls[request.caller] = stamp = max(self.last_calls.values(), default=0) + 1
        return Applied(stamp, self.history.token, True, {})


class Cluster:
    def __init__(self, rng, stores=None):
        self.rng, self.disk, self.now = rng, LedgerDisk(), 0
        names = [f"coordinator-{n}" for n in range(rng.randint(1, 2))]
        self.marks = {name: Mark() for name in names + [f"store-{n}" for n in range(stores or rng.randint(2, 4))]}
        self.restart_ledger()

    def restart_ledger(self):
        def nodes(kind, role):
            listed = enumerate(self.marks, start=10)
            return [kind(name=name, port=port, data_dir=f"/{name}") for port, name in listed if name.startswith(role)]

        config = ClusterConfig(
            secret="s" * 32,
            ledgers=[LedgerNode(name="ledger", port=1, data_dir="/ledger")],
            coordinators=nodes(Node, "coordinator"),
            stores=nodes(lambda **node: StoreNode(machine=node["name"], **node), "store"),
        )
        last_stamp = max(self.disk.last_calls.values(), default=0)
        self.disk.history = self.disk.history.continued(self.rng.randbytes(8).hex(), last_stamp)
        self.vetter = Vetter(config, self.disk, lambda: self.now)

    def some(self):
        return self.rng.sample(list(self.marks), self.rng.randint(1, len(self.marks)))

    async def run(self, names, seconds=20, saves_stamps=True, changes=True, fresh=()):
        """Starts these nodes, and stops them again. Returns those that were served."""
        served, process = set(), self.rng.getrandbits(32)
        for _ in range(seconds):
            self.now += 1
            for name in self.rng.sample(list(names), len(names)):
                mark = self.marks[name]
                said = {"floor": mark.stamp, "token": mark.token, "admitted": mark.admitted, "machine": name}
                said |= {"process": process, "is_store": name.startswith("store"), "is_fresh": name in fresh}
                put = {} if said["is_store"] else {HEADERS_PREFIX + "g/scan" if changes else LEADER_KEY: b""}
                with contextlib.suppress(Problem):
                    reply = await self.vetter.apply(
                        Request(caller=name, round=0, is_node=True, txn=Txn(put=put), **said)
                    )
                    if isinstance(reply, Admitted):
                        mark.admitted = reply.token
                        continue
                    served.add(name)
                    if saves_stamps:
                        mark.stamp, mark.token = reply.stamp, reply.token
        return served

    async def serve_only(self, names):
        """The operator's word on all others."""
        for name in self.marks.keys() - {*names}:
            await self.vetter.apply(Request(caller=EXCUSED + name, floor=0, round=0, txn=Txn()))
        return names

    async def live(self):
        """Runs that any nodes miss, some of them cut short or ended by a power cut before a stamp is saved."""
        for _ in range(self.rng.randint(0, 5)):
            self.restart_ledger()
            for _ in range(self.rng.randint(0, 2)):
                await self.run(
                    self.some(), self.rng.choice([1, 2, 4, 15]), self.rng.random() < 0.7, self.rng.random() < 0.5
                )

    async def settle(self):
        assert await self.run(self.marks) == {*self.marks}


async def lived(seed, **sizes):
    cluster = Cluster(random.Random(seed), **sizes)
    await cluster.settle()
    await cluster.live()
    return cluster


async def test_no_absences_and_power_cuts_keep_a_node_out_once_all_run():
    for seed in SEEDS:
        await (await lived(seed)).settle()


@pytest.mark.parametrize("fault", ["old", "empty", "down"])
async def test_one_node_that_is_down_or_on_an_old_or_empty_disk_keeps_nobody_out(fault):
    for seed in SEEDS:
        cluster = await lived(seed)
        old = copy.copy(cluster.marks[victim := cluster.some()[0]])
        await cluster.live()
        await cluster.settle()
        running = [name for name in cluster.marks if name != victim or fault != "down"]
        if fault == "down":
            assert await cluster.run(running, EXCUSED_AFTER_S) == {*running}, seed
        if cluster.rng.random() < 0.5:
            cluster.restart_ledger()
        cluster.marks[victim] = old if fault == "old" else Mark()
        assert await cluster.run(running) == {*running}, seed


@pytest.mark.parametrize("is_restarted", [True, False], ids=["restarted", "left running"])
@pytest.mark.parametrize("nodes", ["copied", "empty", "renamed"])
async def test_the_ledger_of_a_trial_that_changed_a_scan_serves_no_real_one(nodes, is_restarted):
    for seed in SEEDS:
        cluster = await lived(seed)
        await cluster.settle()
        real_marks, real_disk = copy.deepcopy((cluster.marks, cluster.disk))
        if nodes != "copied":
            cluster.marks = {name + "-trial" * (nodes == "renamed"): Mark() for name in real_marks}
        cluster.restart_ledger()
        coordinator = next(iter(cluster.marks))
        assert coordinator in await cluster.run(await cluster.serve_only(sorted({coordinator, *cluster.some()})))
        await cluster.live()

        cluster.marks = real_marks
        if is_restarted:
            await cluster.live()
            cluster.restart_ledger()
        assert not await cluster.run(cluster.some()) | await cluster.run(real_marks), seed

        cluster.disk = real_disk
        cluster.restart_ledger()
        await cluster.settle()


@pytest.mark.parametrize("beside", ["coordinators", "coordinators and a store", "empty folders"])
async def test_the_nodes_that_share_a_trial_s_disk_with_the_ledger_bring_no_real_store_in(beside):
    for seed in SEEDS:
        cluster = await lived(seed, stores=None if beside == "coordinators" else 3)
        real = copy.deepcopy(cluster.marks)
        cluster.restart_ledger()
        await cluster.settle()
        await cluster.live()

        stores = [name for name in real if name.startswith("store")][beside != "coordinators" :]
        if beside == "empty folders":
            cluster.marks = {name: Mark() for name in real}
        cluster.marks |= {name: real[name] for name in stores}
        for _ in range(3):
            cluster.restart_ledger()
            assert not {*stores} & (await cluster.run(cluster.some()) | await cluster.run(real)), seed


@pytest.mark.parametrize("is_restarted", [True, False], ids=["restarted", "left running"])
@pytest.mark.parametrize("scratch", [["store-x", "store-y"], ["store-0", "store-1"]], ids=["other names", "fewer"])
async def test_a_trial_s_ledger_and_coordinators_that_ran_with_scratch_stores_bring_no_real_one_in(
    scratch, is_restarted
):
    for seed in SEEDS:
        cluster = await lived(seed)
        await cluster.settle()
        real = {name: mark for name, mark in cluster.marks.items() if name.startswith("store")}
        coordinators = {name: mark for name, mark in cluster.marks.items() if name not in real}
        cluster.marks = coordinators | {name: Mark() for name in scratch}
        cluster.restart_ledger()
        await cluster.settle()
        await cluster.live()

        cluster.marks = coordinators | real
        for _ in range(3):
            if is_restarted:
                cluster.restart_ledger()
            assert not real.keys() & (await cluster.run(cluster.some()) | await cluster.run(cluster.marks)), seed


@pytest.mark.parametrize("is_restarted", [True, False], ids=["restarted", "left running"])
@pytest.mark.parametrize("fate", ["empty", "down"])
async def test_nodes_that_start_first_and_change_no_scan_may_be_lost(fate, is_restarted):
    for seed in SEEDS:
        cluster = await lived(seed)
        await cluster.settle()
        cluster.restart_ledger()
        first = await cluster.serve_only(cluster.some())
        assert await cluster.run(first, changes=False)
        cluster.marks |= {name: Mark() for name in first}
        if is_restarted:
            cluster.restart_ledger()
        running = [name for name in cluster.marks if name not in first or fate == "empty"]
        assert await cluster.run(await cluster.serve_only(running)) == {*running}, seed


async def test_a_trial_of_an_earlier_release_is_known_without_notes():
    cluster = await lived(0)
    real = copy.deepcopy(cluster.marks)
    cluster.restart_ledger()
    await cluster.settle()
    cluster.marks, cluster.disk.last_calls = real, {name: cluster.disk.last_calls[name] for name in real}
    cluster.restart_ledger()
    assert not await cluster.run(real)


async def test_if_a_lone_coordinator_changed_scans_and_is_gone_the_others_are_served_once_their_marks_are_deleted():
    cluster = await lived(0)
    await cluster.settle()
    alone, *others = cluster.marks
    cluster.restart_ledger()
    assert await cluster.run(await cluster.serve_only([alone]))
    cluster.restart_ledger()
    await cluster.serve_only(others)
    assert not await cluster.run(others)  # This is the twin of a trial with a coordinator alone.
    cluster.marks |= {name: Mark() for name in others}
    assert await cluster.run(others) == {*others}


async def test_a_cold_start_on_a_snapshot_serves_none_of_the_nodes_that_missed_what_it_lacks():
    for seed in SEEDS:
        cluster = await lived(seed, stores=4)
        await cluster.settle()
        snapshot, later = copy.deepcopy(cluster.disk), ["coordinator-0", "store-0", "store-1"]
        assert await cluster.run(later) == {*later}
        cluster.disk, early = snapshot, [name for name in cluster.marks if name not in later]
        for _ in range(2):
            cluster.restart_ledger()
            assert not await cluster.run(early, fresh=early), seed


@pytest.mark.parametrize(("down", "survivors"), [(1, 0), (2, 1)])
async def test_a_restart_waits_neither_for_one_store_nor_for_two_if_a_node_has_run_through_it(down, survivors):
    for seed in SEEDS:
        cluster = await lived(seed, stores=4)
        await cluster.settle()
        running = list(cluster.marks)[:-down]
        await cluster.run(running, EXCUSED_AFTER_S)
        cluster.restart_ledger()
        assert await cluster.run(running, fresh=running[survivors:]) == {*running}, seed


@pytest.mark.parametrize("was_cut_off", [False, True])
async def test_a_snapshot_serves_nobody_while_the_nodes_that_know_better_are_down(was_cut_off):
    cluster = await lived(0, stores=4)
    await cluster.settle()
    snapshot, later = copy.deepcopy(cluster.disk), ["coordinator-0", "store-0", *["store-1"] * was_cut_off]
    assert await cluster.run(later) == {*later}
    cluster.disk, others = snapshot, [name for name in cluster.marks if name not in later]
    cluster.restart_ledger()
    assert not await cluster.run(others, fresh=others[was_cut_off:])


async def test_whoever_was_away_at_a_snapshot_it_serves_nobody_without_a_node_that_was_served_after_it():
    for seed in SEEDS:
        cluster = await lived(seed)
        await cluster.settle()
        for _ in range(cluster.rng.randint(0, 3)):
            await cluster.run(cluster.some(), cluster.rng.choice([1, 3, 15]))
        snapshot, later = copy.deepcopy(cluster.disk), set()
        while not later:
            later = await cluster.run(cluster.some(), cluster.rng.choice([1, 3, 15]))
        cluster.disk = snapshot
        cluster.restart_ledger()
        assert not await cluster.run([name for name in cluster.marks if name not in later]), seed


@pytest.mark.parametrize("is_cold", [False, True])
async def test_a_ledger_of_0_9_0_which_excused_nobody_waits_for_a_long_dead_store_only_at_a_cold_start(is_cold):
    await (cluster := Cluster(random.Random(0), stores=4)).settle()
    running = list(cluster.marks)[:-1]
    await cluster.run(running)
    calls = cluster.disk.last_calls
    cluster.disk.last_calls = {name: calls[name] for name in calls if not name.startswith((EXCUSED, "witnesses"))}
    cluster.restart_ledger()
    assert await cluster.run(running, fresh=running * is_cold) == (set() if is_cold else {*running})


@pytest.mark.parametrize(("later", "earlier_s"), [(["coordinator-0", "store-0", "store-1"], 0), (["coordinator-0"], 2)])
async def test_a_snapshot_of_0_9_0_serves_no_node_that_was_cut_off_since(later, earlier_s):
    await (cluster := Cluster(random.Random(0), stores=4)).settle()
    await cluster.run(later, earlier_s)
    snapshot, calls = copy.deepcopy(cluster.disk), cluster.disk.last_calls
    snapshot.last_calls = {name: calls[name] for name in calls if not name.startswith((EXCUSED, "witnesses"))}
    assert await cluster.run(later) == {*later}
    cluster.disk = snapshot
    cluster.restart_ledger()
    assert not await cluster.run([name for name in cluster.marks if name not in later])


async def test_a_node_whose_disk_hangs_has_shown_its_mark_and_holds_up_no_restart():
    class OnAHungDisk(SimpleNamespace):
        def __setattr__(self, *_):
            pass

    await (cluster := await lived(0, stores=3)).settle()
    cluster.marks["store-0"] = OnAHungDisk(**asdict(cluster.marks["store-0"]))
    cluster.restart_ledger()
    assert await cluster.run(cluster.marks) == cluster.marks.keys() - {"store-0"}


async def test_a_second_upgrade_does_not_wait_for_a_store_that_died_after_going_back_to_0_9_0():
    await (cluster := Cluster(random.Random(0), stores=4)).settle()
    cluster.restart_ledger()
    running = list(cluster.marks)[:-1]
    for name in running:  # 0.9.0 serves them, and takes no note.
        reply = await cluster.disk.apply(Request(caller=name, floor=0, round=0, txn=Txn()))
        cluster.marks[name] = Mark(reply.stamp, reply.token, reply.token)
    cluster.restart_ledger()
    assert await cluster.run(running) == {*running}


@pytest.mark.parametrize("survivors", [0, 1])
@pytest.mark.parametrize("returns", [False, True])
async def test_a_node_that_goes_down_with_the_ledger_is_awaited_until_it_returns_or_is_named(survivors, returns):
    for seed in SEEDS:
        await (cluster := await lived(seed)).settle()
        cluster.restart_ledger()
        running = cluster.rng.sample(list(cluster.marks), len(cluster.marks) - 1)
        assert not await cluster.run(running, fresh=running[survivors:]), seed
        later = cluster.marks if returns else await cluster.serve_only(running)
        assert await cluster.run(later, fresh=running[survivors:]) == {*later}, seed
