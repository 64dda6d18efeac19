"""The verdict on the cluster, and what a new leader recalls for it."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from slicefarm.coordinator.api import public
from slicefarm.coordinator.core.health.logbook import KEPT_S
from slicefarm.coordinator.core.health.overview import cluster_status
from slicefarm.coordinator.core.health.roll import RollCall
from slicefarm.coordinator.core.health.verdict import judge
from slicefarm.coordinator.core.upkeep.audits import Outcome
from slicefarm.coordinator.upkeep.callbacks import keep_asking_for_archive, keep_calling_back
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.messages.stores import StoreReport
from slicefarm.model.nodes import LedgerNode
from slicefarm.model.records import INCIDENTS_KEY, ROSTER_KEY
from tests.coordinator.stage import Stage, config, settings, worker_report


class Watched(Stage):
    """Its roll call finds everyone, and its surveys find nothing."""

    def tick(self, seconds):
        self.farm.roll_call = RollCall("coordinator", ["coordinator"], ["ledger"], 1)
        super().tick(seconds)
        self.farm.audits.survey_due = False

    def codes(self, after_s=3):
        self.wait(after_s)
        return [alarm.code for alarm in judge(self.farm, "coordinator").alarms]

    def margins(self):
        return {role.role: role.can_lose for role in judge(self.farm, "coordinator").roles}

    def workers_listed(self):
        return [(worker.name, worker.healthy) for worker in cluster_status(self.farm, "coordinator").workers]

    def fail_over(self):
        self.settle()
        super().fail_over()


def test_nothing_is_well_until_a_new_leader_could_have_missed_a_node():
    stage = Watched()
    assert stage.codes(0) == ["taking_over"]
    assert stage.codes() == []
    assert judge(stage.farm, "c").summary == "All is well. It has no coordinator or ledger to spare."
    assert stage.margins() == {"coordinator": 0, "ledger": 0, "store": 1, "worker": 1}


def test_a_worker_is_missed_once_through_restarts_and_takeovers_until_it_is_retired():
    stage = Watched()
    del stage.workers["w1"]
    stage.farm.worker_reported(replace(worker_report("w1"), boot="again"))
    assert stage.codes() == stage.codes(130) == ["worker_down"]
    stage.fail_over()
    assert stage.codes() == ["worker_down"]
    assert stage.workers_listed() == [("w0", True), ("w1", False)]
    with pytest.raises(Problem, match="'w0' is running"):
        stage.farm.upkeep.retirement_requested(["w1", "w0"])
    stage.farm.upkeep.retirement_requested(["w1", "unknown"])
    stage.fail_over()
    assert (stage.codes(), stage.workers_listed(), stage.margins()["worker"]) == ([], [("w0", True)], 0)


def test_health_stays_well_while_a_hundred_ephemeral_workers_come_and_go():
    stage = Watched()
    stage.wait(3)
    for number in range(100):
        stage.farm.worker_reported(worker_report(f"job{number}", is_ephemeral=True))
        assert (f"job{number}", True) in stage.workers_listed()
        if number % 25 == 24:
            stage.wait(1.1)
            stage.fail_over()
            assert f"job{number}" in stage.farm.logbook.workers
            stage.wait(3)
        assert stage.codes(0.3) == []
    stage.wait(4)
    stage.fail_over()
    assert (stage.codes(), stage.workers_listed()) == ([], [("w0", True), ("w1", True)])


def test_a_worker_is_missed_as_its_latest_start_asks_and_too_few_are_a_warning():
    stage = Watched()
    stage.farm.config = replace(stage.farm.config, least_workers=2)
    assert stage.codes() == []
    del stage.workers["w1"]
    stage.farm.worker_reported(worker_report("w1", is_ephemeral=True))
    assert stage.codes(4) == ["few_workers"]
    stage.farm.worker_reported(worker_report("w1"))
    assert stage.codes(4) == ["worker_down", "few_workers"]


def test_a_drained_worker_is_not_missed_but_cannot_be_counted_on():
    stage = Watched()
    stage.farm.upkeep.draining_requested("w1", True)
    del stage.workers["w1"]
    assert stage.codes() == []
    scan = stage.accept("g/a", settings())
    stage.farm.upkeep.draining_requested("w0", True)
    assert not stage.farm.statuses.of(scan).waiting_for_workers
    stage.farm.fleet.workers["w0"].leases.clear()
    assert stage.codes() == ["no_workers"] and stage.farm.statuses.of(scan).waiting_for_workers


@pytest.mark.parametrize(
    ("stores", "workers", "codes"),
    [
        ({"free_bytes": 9, "total_bytes": 100}, {}, ["store_full"]),
        ({"free_bytes": 0, "total_bytes": 100}, {}, ["cannot_save", "store_full"]),
        ({"trouble": "The disk refused a write: Input/output error"}, {}, ["store_trouble"]),
        ({"trouble": "The disk hangs", "takes_writes": False}, {}, ["cannot_save", "store_trouble"]),
        ({}, {"w0": {"engine": "older"}}, ["other_version"]),
        ({}, {"w0": {"engine": "older"}, "w1": {"engine": "older"}}, ["no_workers", "other_version"]),
    ],
)
def test_nodes_that_report_may_still_be_of_no_use(stores, workers, codes):
    stage = Watched()
    stage.stores, stage.workers = stores, stage.workers | workers
    assert stage.codes() == codes


def test_a_store_that_the_others_cannot_reach_is_no_spare_and_nor_is_a_worker_that_cannot():
    stage = Watched()
    stage.stores, stage.workers["w0"] = ({"reaches": frozenset(["s0", "s1", "s2"])} for _ in range(2))
    assert not stage.codes() and (stage.margins()["store"], stage.margins()["worker"]) == (1, 1)
    stage.workers["w0"] = {"reaches": frozenset(["s0", "s1"])}
    assert stage.codes() == ["out_of_reach"] and (stage.margins()["store"], stage.margins()["worker"]) == (0, 0)
    stage.stores, stage.workers["w0"] = stage.workers["w0"], {}
    assert stage.codes() == ["out_of_reach"] and (stage.margins()["store"], stage.margins()["worker"]) == (0, 1)
    stage.farm.upkeep.draining_requested("s2", True)
    assert not stage.codes()


def test_a_store_is_no_spare_until_the_others_have_reached_it():
    stage = Watched()
    for answering, unproven, can_lose in (["s0", "s1"], ["s2"], 0), (["s0", "s1", "s2"], [], 1):
        stage.stores = {"answering": frozenset(answering)}
        assert not stage.codes() and stage.margins()["store"] == can_lose
        assert judge(stage.farm, "coordinator").unproven == unproven


@pytest.mark.parametrize(("blind", "codes"), [([], []), (["s0"], ["store_trouble"]), (["s0", "s1", "s2"], [])])
async def test_a_store_that_cannot_read_the_archive_while_others_can_is_in_trouble(blind, codes):
    stage = Watched(archive_dir="/archive")
    stage.finish(scan := stage.accept("g/a", settings()))
    stage.farm.catalog.archive_claimed("identity-1")
    stage.farm.upkeep.scan_archived(scan)
    stage.farm.audits.finished(stage.farm.audits.begin_next(0), Outcome(), 0)

    async def list_archived_blobs(store, _):
        if store in blind:
            raise unavailable("It is not mounted.")

    stores = AsyncMock(list_archived_blobs=list_archived_blobs)
    asking = [asyncio.create_task(keep_asking_for_archive(stage.farm, stores, it)) for it in stage.farm.fleet.stores]
    await asyncio.sleep(0)
    for task in asking:
        task.cancel()
    assert stage.codes() == codes and stage.margins()["store"] == (not codes)


async def test_a_store_that_may_open_the_archive_but_not_its_scans_is_in_trouble(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.upkeep.callbacks._EVERY_S", 0)
    stage, listed = Watched(archive_dir="/archive"), []
    stage.finish(scan := stage.accept("g/a", settings()))
    stage.farm.catalog.archive_claimed("identity-1")
    stage.farm.upkeep.scan_archived(scan)

    async def list_archived_blobs(_, scan_id):
        listed.append(scan_id)
        if scan_id == scan.id and stage.farm.fleet.stores["s0"].report.boot == "as another user":
            raise unavailable("Permission denied.")

    stores = AsyncMock(list_archived_blobs=list_archived_blobs)
    asking = asyncio.create_task(keep_asking_for_archive(stage.farm, stores, "s0"))
    for boot, is_troubled, listings in ("1", False, 1), ("as another user", True, 3), ("2", False, 1):
        stage.farm.store_reported(StoreReport(name="s0", boot=boot, free_bytes=10**12))
        listed.clear()
        while max(listed.count("0"), listed.count(scan.id)) < 3 and not asking.done():
            await asyncio.sleep(0)
        assert ("store_trouble" in stage.codes(0), listed.count(scan.id)) == (is_troubled, listings)
    asking.cancel()


@pytest.mark.parametrize("unmounted", [[], ["s2"]])
async def test_a_folder_that_no_store_can_list_blames_no_sound_store_and_hides_no_other(monkeypatch, unmounted):
    monkeypatch.setattr("slicefarm.coordinator.upkeep.callbacks._EVERY_S", 0)
    stage, bad_folders = Watched(archive_dir="/archive"), []
    stage.finish(scan := stage.accept("g/a", settings()))
    stage.farm.catalog.archive_claimed("identity-1")
    stage.farm.upkeep.scan_archived(scan)

    async def list_archived_blobs(store, scan_id):
        if store in unmounted or scan_id in bad_folders:
            raise unavailable("Input/output error.")

    async def blamed():
        for _ in range(3):
            await asyncio.sleep(0)
        told = "".join(it.detail for it in judge(stage.farm, "coordinator").alarms if it.code == "store_trouble")
        return [name for name in stage.farm.fleet.stores if name in told]

    stores = AsyncMock(list_archived_blobs=list_archived_blobs)
    asking = [asyncio.create_task(keep_asking_for_archive(stage.farm, stores, it)) for it in stage.farm.fleet.stores]
    assert await blamed() == unmounted
    bad_folders.append(scan.id)
    stage.farm.store_reported(StoreReport(name="s1", boot="restarted", free_bytes=10**12))
    assert await blamed() == unmounted
    bad_folders.clear()
    assert await blamed() == unmounted
    for task in asking:
        task.cancel()


def test_a_restarted_store_is_unproven_until_the_workers_have_reached_it():
    stage = Watched()
    for answering, unproven in (["s0", "s1"], ["s2"]), (["s0", "s1", "s2"], []), ([], []):
        stage.workers["w0"] = {"reaches": frozenset(["s0", "s1", "s2"]), "answering": frozenset(answering)}
        assert not stage.codes() and stage.margins()["store"] == (not unproven)
        assert judge(stage.farm, "coordinator").unproven == unproven


def test_a_store_that_has_just_come_back_is_not_called_out_of_reach():
    stage = Watched()
    stage.wait(5)
    stage.workers["w0"] = {"reaches": frozenset(["s0", "s1"])}
    stage.farm.fleet.stores["s2"].heard_s -= 2
    assert "out_of_reach" not in stage.codes(after_s=2)
    assert stage.codes(after_s=1) == ["out_of_reach"]


@pytest.mark.parametrize(("up", "voters", "can_lose"), [(5, 5, 2), (4, 5, 1), (3, 5, 0), (3, 3, 1), (2, 2, 0)])
def test_the_ledgers_margin_follows_its_voters(up, voters, can_lose):
    members = [LedgerNode(name=f"l{n}", port=20 + n, peer_port=30 + n, data_dir="") for n in range(5)]
    cluster, called = replace(config(), ledgers=members), RollCall("c", [], [f"l{n}" for n in range(up)], voters)
    assert (called.roles(cluster)[1].can_lose, called.obstacle(cluster)) == (can_lose, None)


@pytest.mark.parametrize(("voters", "slow", "can_lose"), [(3, 0, 1), (3, 1, 0), (3, 3, 0), (5, 1, 1), (5, 2, 0)])
def test_a_ledger_member_with_a_slow_disk_is_up_but_stands_in_for_no_other(voters, slow, can_lose):
    stage, names = Watched(), [f"l{n}" for n in range(voters)]
    members = [LedgerNode(name=it, rack=it, port=20 + n, peer_port=30 + n, data_dir="") for n, it in enumerate(names)]
    stage.codes()
    stage.farm.config = cluster = replace(config(), ledgers=members)
    stage.farm.fleet.members = cluster.membership
    stage.farm.roll_call = called = RollCall("coordinator", ["coordinator"], names, voters, slow=names[:slow])
    role = judge(stage.farm, "coordinator").roles[1]
    assert (role.can_lose, role.can_lose_racks, role.down, called.obstacle(cluster)) == (can_lose, can_lose, [], None)


@pytest.mark.parametrize(
    ("answering", "advice"),
    [
        ([], "Start l0, l1, l2 again, or ask another coordinator."),
        (["l1"], "Start l0, l2 again, or ask another coordinator. Running, but not serving: l1. Each logs why."),
        (
            ["l0", "l1"],
            "Start l2 again, or ask another coordinator. Running, but not serving: l0, l1. Each logs why. "
            "After a power cut, `slicefarm serve-without l2 --config FILE` goes on at once.",
        ),
        (["l0", "l1", "l2"], "Running, but not serving: l0, l1, l2. Each logs why."),
    ],
)
def test_nobody_is_told_to_start_a_ledger_member_that_runs(answering, advice):
    members = [LedgerNode(name=f"l{n}", port=20 + n, peer_port=30 + n, data_dir="") for n in range(3)]
    obstacle = RollCall("c", voters=3, answering=answering).obstacle(replace(config(), ledgers=members))
    assert obstacle.endswith(f"cut off from them. {advice}")


def test_missed_deadlines_wrong_results_and_scheduling_errors_outlast_a_takeover_but_not_an_hour():
    stage = Watched()
    stage.save(scan := stage.accept("g/late", settings(deadline_s=5)))
    assert stage.codes(4) == []
    assert stage.codes(2) == ["missed_deadline"]
    stage.finish(scan)
    stage.settle()
    stage.result("w1", scan, 0, digest="other")
    stage.wait(1)
    with stage.farm.notes.surviving("scheduling"):
        raise ZeroDivisionError
    stage.farm.unix_s += 1
    stage.farm.time_passed(0.1)
    stage.fail_over()
    assert stage.codes() == ["wrong_result", "missed_deadline", "scheduling_errors"]
    assert judge(stage.farm, "c").level == "alarm"
    stage.farm.unix_s += KEPT_S
    assert stage.codes() == ["wrong_result"]  # That process is still set aside.
    stage.workers["w1"] = {"boot": "restarted"}
    assert stage.codes() == []


def test_a_scan_that_fits_no_worker_any_more_raises_an_alarm():
    stage = Watched()
    stage.save(stage.accept("g/a", settings(deadline_s=600)))
    stage.workers = {name: {"boot": f"{name} again", "memory_gb": 0.01} for name in stage.workers}
    for name in stage.workers:
        stage.report(name, [])
    assert stage.codes() == ["scan_too_large"]


def test_a_storm_of_refusals_costs_a_small_write_a_second_and_hides_no_other_group():
    stage = Watched()
    stage.wait(1)
    stage.settle()
    stage.farm.logbook.add("refused", "quiet/one", "Bad angles.", "invalid")
    assert [list(write.put) for write in stage.farm.catalog.writes] == [[INCIDENTS_KEY]]
    for number in range(5000):
        stage.farm.logbook.add("refused", f"loud/{number}\udcff", "The link is full. " * 1000, "overloaded")
        if number % 100 == 0:
            stage.wait(0.1)
    assert stage.codes(1.1) == ["overloaded"]
    writes = stage.farm.catalog.writes
    assert len(writes) <= 7 and max(len(write.put[INCIDENTS_KEY]) for write in writes) < 5000
    stage.fail_over()
    stage.wait(0.1)
    names = [refusal.name for refusal in stage.farm.logbook.recent("refused")]
    assert (len(names), names[0], names[-1]) == (200, "loud/4999?", "quiet/one")
    stage.farm.unix_s += KEPT_S
    assert (stage.codes(), stage.farm.logbook.recent("refused")) == ([], [])


def test_a_crowd_joins_in_two_writes_and_its_loss_fits_a_line():
    stage = Watched(workers=1000)
    stage.wait(0.2)
    assert sum(ROSTER_KEY in write.put for write in stage.farm.catalog.writes) == 2
    stage.workers = {"w0": {}}
    assert stage.codes() == ["worker_down"]
    assert judge(stage.farm, "c").summary.startswith(
        "Nothing is heard from 999 workers (w1, w10, w100, w101, w102, ...)."
    )


async def test_only_real_refusals_are_listed_and_those_of_a_burst_are_answered_together(monkeypatch):
    term, sleep = Mock(farm=Watched().farm), AsyncMock()
    monkeypatch.setattr(public, "asyncio", Mock(sleep=sleep))
    for name, query, now_s in (("dry", "?dry_run=true", 0), ("a", "", 7.01), ("b", "", 7.03), ("c", "", 7.08)):
        monkeypatch.setattr(public, "time", Mock(monotonic=Mock(return_value=now_s)))
        with pytest.raises(Problem, match="not valid"):
            await public.put_scan(
                term, make_mocked_request("PUT", f"/{query}", match_info={"group": "g", "name": name})
            )
    assert [refusal.name for refusal in term.farm.logbook.recent("refused")] == ["g/c", "g/b", "g/a"]
    assert [call.args[0] for call in sleep.await_args_list] == pytest.approx([0.07, 0.02])


def test_no_store_can_be_lost_just_after_a_draining_one_has_fallen_silent():
    stage = Watched(stores=4)
    stage.farm.upkeep.draining_requested("s0", True)
    assert (stage.codes(), stage.margins()["store"]) == ([], 1)
    stage.farm.fleet.stores["s0"].heard_s -= 2
    assert stage.margins()["store"] == 0


def test_a_new_leader_calls_no_node_down_before_it_could_have_reported():
    stage = Stage()
    stage.settle()
    stage.fail_over()
    health = judge(stage.farm, "coordinator")
    assert [name for role in health.roles if role.role in ("store", "worker") for name in role.down] == []


def test_a_new_leader_misses_no_standby_before_it_has_asked_them():
    stage = Watched()
    stage.wait(3)
    stage.farm.roll_called(RollCall("coordinator", [], ["ledger"], 1, asked_standbys=False))
    health = judge(stage.farm, "coordinator")
    assert ([alarm.code for alarm in health.alarms], health.roles[0].down) == (["taking_over"], [])


def test_a_groups_own_invalid_requests_do_not_push_out_its_refusal_for_overload():
    stage = Watched()
    stage.farm.logbook.add("refused", "g/first", "The link is full.", "overloaded", {"waiting_may_help": True})
    for number in range(300):
        stage.farm.logbook.add("refused", f"g/{number}", "Bad angles.", "invalid")
    assert stage.codes() == ["overloaded"]


def test_a_worker_that_is_away_can_be_drained_after_a_takeover():
    stage = Watched()
    stage.wait(2)
    stage.fail_over()
    stage.farm.upkeep.draining_requested("w1", True)
    assert stage.farm.fleet.draining == {"w1"}


def test_a_drain_that_is_asked_for_anew_does_not_go_by_the_last_ones_count():
    stage = Watched()
    stage.farm.upkeep.draining_requested("s0", True)
    stage.farm.fleet.stores["s0"].scans_to_move = []
    counts = []
    for draining in (True, False, True):
        stage.farm.upkeep.draining_requested("s0", draining)
        counts.append(cluster_status(stage.farm, "coordinator").stores[0].scans_to_move)
    assert counts == [0, None, None]


def test_the_drain_of_a_running_store_that_the_leader_does_not_know_yet_is_not_refused_for_good():
    stage = Watched()
    with pytest.raises(Problem):
        stage.farm.store_reported(StoreReport(name="new", boot="1", free_bytes=1))
    with pytest.raises(Problem) as raised:
        stage.farm.upkeep.draining_requested("new", True)
    assert raised.value.status == 503


async def test_a_store_that_reports_but_cannot_be_called_is_in_trouble_and_no_spare(monkeypatch):
    monkeypatch.setattr("slicefarm.coordinator.upkeep.callbacks._AGAIN_S", 0)
    (stage := Watched()).wait(3)
    stores = Mock(summarise=AsyncMock(side_effect=unavailable("Connection refused.")))
    calling = asyncio.create_task(keep_calling_back(stage.farm, stores, "s0"))
    for codes, can_lose in ((["store_trouble"], 0), ([], 1)):
        for _ in range(3):
            await asyncio.sleep(0)
        health = judge(stage.farm, "coordinator")
        assert ([alarm.code for alarm in health.alarms], health.roles[2].can_lose) == (codes, can_lose)
        stores.summarise.side_effect = None
    calling.cancel()


@pytest.mark.parametrize(("short", "first_advice"), [("stores", False), ("link", True)])
def test_a_scan_that_can_never_fit_is_soon_told_so_and_is_no_sign_of_overload(short, first_advice):
    stage = Watched(store_speed=1) if short == "stores" else Watched(link_mb_s=1)
    hopeless = settings(2, 16, 30_000, fps=100_000, deadline_s=1) if short == "stores" else settings()
    for advice in first_advice, False:
        with pytest.raises(Problem) as refused:
            stage.accept("g/a", hopeless)
        stage.farm.logbook.add("refused", "g/a", refused.value.detail, "overloaded", refused.value.extra)
        (listed,) = stage.farm.logbook.recent("refused")
        assert (refused.value.extra["resource"], listed.waiting_may_help) == (short, advice)
        assert "overloaded" not in stage.codes()
        while due := stage.farm.probes.next():
            stage.farm.probes.begun(due[0])
            stage.farm.probes.ended(*due)


@pytest.mark.parametrize(
    ("code", "fields", "syncs_s"),
    [
        ("slow_store", {"write_s": 0.3}, {}),
        ("slow_link", {"link_bytes_per_s": 1e6}, {}),
        ("slow_ledger_disk", {}, {"s1": 0.2}),
    ],
)
def test_lasting_slowness_is_named_within_20_s_and_a_slow_moment_is_not(code, fields, syncs_s):
    stage = Watched()

    def live(seconds, is_slow):
        for _ in range(10 * seconds):
            for name in stage.config.membership:
                told = {"link_bytes_per_s": 1e8} | (fields if is_slow and name == "s1" else {})
                stage.farm.store_reported(StoreReport(name=name, boot="1", free_bytes=10**12, **told))
            stage.farm.roll_called(RollCall("c", ["coordinator"], ["ledger"], 1, syncs_s=syncs_s if is_slow else {}))
            stage.farm.time_passed(0.1)
        return [alarm.detail for alarm in judge(stage.farm, "c").alarms if alarm.code == code]

    assert not (live(5, True) or live(30, False))
    assert "s1" in live(20, True)[0]
    assert not live(5, False)


def test_a_rack_can_be_lost_only_while_the_others_have_two_machines_and_a_worker():
    stage = Watched(stores=4, racks=3)
    stage.workers |= {"w0": {"rack": "r0"}, "w1": {"rack": "r1"}}

    def racks():
        stage.codes()
        return [role.can_lose_racks for role in judge(stage.farm, "c").roles]

    assert racks() == [None, None, 1, 1]
    assert judge(stage.farm, "c").summary.endswith("Any one rack may fail.")
    stage.farm.upkeep.draining_requested("s1", True)
    stage.workers["w1"] = {"rack": "r0"}
    assert racks() == [None, None, 0, 0]
    assert stage.margins()["store"] == 1
