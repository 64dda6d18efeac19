"""What the leader believes of the link, the disks and the stores."""

import asyncio
import contextlib
import time
from types import SimpleNamespace

import pytest

from slicefarm.coordinator.api.reading import in_turn
from slicefarm.coordinator.core.health.overview import cluster_status
from slicefarm.coordinator.core.measuring.packing import Packing
from slicefarm.coordinator.core.measuring.probes import joint_rate
from slicefarm.model.config import Capacities
from slicefarm.model.errors import Problem
from slicefarm.model.messages.probes import Probed
from slicefarm.model.messages.stores import StoreReport
from slicefarm.model.messages.workers import Usage
from tests.coordinator.stage import Stage, kestrel, settings
from tests.coordinator.test_admission import refusal

QUEUEING = {"waiting_bytes": {"a": (0, 1e9)}}


def workers_return(stage, seconds, bytes_at):
    for tick in range(round(10 * seconds)):
        usage = Usage(returned_bytes=bytes_at(tick))
        stage.workers = {name: QUEUEING | {"usage": usage} for name in stage.workers}
        stage.wait(0.1)
    stage.workers = {name: {"usage": usage} for name in stage.workers}


def stores_work(stage, seconds, **each_second):
    for _ in range(round(10 * seconds)):
        stage.stores = stage.stores | {key: stage.stores.get(key, 0) + rate / 10 for key, rate in each_second.items()}
        stage.wait(0.1)


@pytest.mark.parametrize("unmeasured", ["disk", "link"])
def test_what_was_not_measured_is_not_unlimited(unmeasured):
    stage = Stage(workers=64, measured=False)
    meters = stage.farm.fleet.meters
    probes = {"disk": lambda: meters.disks_probed(1e9), "link": lambda: meters.link_probed(1e9, 1e9, 2e9)}
    last = probes.pop(unmeasured)
    probes.popitem()[1]()
    assert refusal(stage, "g/a", kestrel())["resource"] == unmeasured
    last()
    stage.wait(0.2)
    assert stage.accept("g/a", kestrel())


@pytest.mark.parametrize(("both", "shared"), [(1.9e9, False), (1.1e9, True)])
def test_a_probe_of_both_directions_shows_a_half_duplex_link(both, shared):
    meters = Stage(measured=False).farm.fleet.meters
    meters.link_probed(1e9, 1e9, both)
    assert meters.link_is_shared == shared


def test_a_node_that_was_held_up_does_not_spoil_a_probe():
    assert joint_rate([Probed(100, 1), Probed(100, 1), Probed(10, 30)]) == 210


def test_a_slow_link_replaces_the_stated_one_and_outlasts_time_and_a_takeover():
    stage = Stage(workers=8, link_mb_s=1000)
    workers_return(stage, 12, lambda tick: tick * 1_000_000)
    stage.wait(130)
    assert stage.farm.fleet.link_bytes_per_s() == pytest.approx(80e6, rel=0.1)
    stage.rates = stage.farm.fleet.meters.rates
    stage.fail_over()
    stage.wait(1)
    assert stage.farm.fleet.link_bytes_per_s() == pytest.approx(80e6, rel=0.1)
    assert not stage.farm.probes.wanted


def test_a_newly_stated_link_overrules_an_earlier_leaders_measure():
    stage, earlier = Stage(link_mb_s=1000, measured=False), Stage()
    stage.rates = earlier.farm.fleet.meters.rates
    stage.fail_over()
    stage.wait(1)
    assert (stage.farm.fleet.link_bytes_per_s(), stage.farm.fleet.meters.disk.rate) == (1e9, 1e12)


def test_stated_capacities_are_never_probed_and_no_reading_changes_them():
    stated = Capacities(link_mb_s=1000, disk_mb_s=200, core_megapixels_s=100)
    stage, fast = (
        Stage(workers=8, measured=False, capacities=stated),
        settings(rows=256, columns=256, angles=6000, fps=400),
    )
    workers_return(stage, 12, lambda tick: tick * 1000)
    stage.workers = {name: {"gups": 1e-3} for name in stage.workers}
    stores_work(stage, 15, disk_busy_s=1, disk_bytes=5e5, held_back_s=1, frames=10, cpu_s=0.1, runnable_s=1)
    assert stage.accept("g/a", fast)
    assert refusal(stage, "g/b", kestrel())["resource"] in ("disk", "stores")
    assert not stage.farm.probes.wanted


@pytest.mark.parametrize("seconds", [3.5, 7])
def test_the_first_seconds_of_returning_are_not_taken_for_a_slow_link(seconds):
    stage = Stage(workers=64, link_mb_s=1000)
    # Each worker's slices arrive three together, after 2.2 s each time.
    workers_return(stage, seconds, lambda tick: 0 if tick < 15 else 3_000_000 if tick < 22 else tick // 22 * 35_000_000)
    assert stage.accept("g/a", kestrel())


@pytest.mark.parametrize("stores", [{"free_bytes": 0}, {"takes_writes": False}], ids=str)
def test_the_link_is_not_blamed_for_stores_that_take_nothing(stores):
    stage = Stage(workers=8, link_mb_s=80)

    def bytes_at(tick):
        stage.stores = stores if tick > 120 else {}
        return min(tick, 120) * 1_000_000

    workers_return(stage, 20, bytes_at)
    assert stage.farm.fleet.link_bytes_per_s() == pytest.approx(80e6, rel=0.1)


def test_the_link_is_not_blamed_for_busy_stores():
    stage = Stage(workers=4, link_mb_s=1000)
    for tick in range(100):
        stage.workers = {name: QUEUEING | {"usage": Usage(returned_bytes=tick * 1000)} for name in stage.workers}
        stores_work(stage, 0.1, held_back_s=1, disk_busy_s=1, disk_bytes=1e4)
    assert stage.farm.fleet.link_bytes_per_s() == 1e9


def test_a_disk_is_judged_only_while_frames_wait_for_it_and_traffic_raises_it_again():
    stage, fast = Stage(workers=8), settings(rows=256, columns=256, angles=6000, fps=400)
    stores_work(stage, 15, disk_busy_s=1, disk_bytes=5e6)
    stage.farm.lifecycle.scan_cancelled(stage.accept("g/a", fast))
    stores_work(stage, 15, disk_busy_s=1, disk_bytes=5e6, held_back_s=1)
    assert refusal(stage, "g/b", fast)["resource"] == "disk"
    status = cluster_status(stage.farm, "leader")
    assert (status.limit, status.resources["disk"].used) == ("disk", pytest.approx(15, rel=0.05))
    stores_work(stage, 10, disk_bytes=100e6)
    assert stage.accept("g/b", fast)


@pytest.mark.parametrize("signs", [{"cpu_s": 1}, {"cpu_s": 0.1, "held_back_s": 1}], ids=["slow", "short of cores"])
def test_stores_take_only_so_many_small_frames_a_second(signs):
    stage, flood = Stage(workers=8, store_speed=1), settings(rows=8, columns=64, angles=30_000, fps=10_000)
    stage.farm.lifecycle.scan_cancelled(stage.accept("g/a", flood))
    stores_work(stage, 15, frames=400, **signs)
    assert cluster_status(stage.farm, "leader").limit == "stores"
    assert refusal(stage, "g/b", flood)["resource"] == "stores"


@pytest.mark.parametrize("held_back_s", [0, 1])
def test_readers_who_keep_the_stores_busy_beside_a_slow_scan_do_not_lock_admission(held_back_s):
    stage = Stage(workers=8, store_speed=1)
    stores_work(stage, 10, frames=2, cpu_s=1, held_back_s=held_back_s)
    assert stage.accept("g/a", settings(rows=8, columns=64, angles=30_000, fps=10_000))


@pytest.mark.parametrize("frames_a_s", [1000, 400], ids=["keeping up", "behind"])
def test_nothing_is_accepted_while_stores_without_cpu_hold_up_an_earlier_scan(frames_a_s):
    stage = Stage(workers=8, store_speed=1)
    scan = stage.accept("g/a", settings(rows=8, columns=64, angles=30_000, fps=1000, deadline_s=20))
    for _ in range(80):
        stage.save(scan, list(scan.unsaved)[: frames_a_s // 10])
        stores_work(stage, 0.1, frames=frames_a_s, cpu_s=frames_a_s / 4000, held_back_s=frames_a_s < 1000)
    small = settings(rows=8, columns=64, deadline_s=20)
    assert stage.accept("g/b", small) if frames_a_s == 1000 else refusal(stage, "g/b", small)["resource"] == "stores"


def test_stores_that_once_got_little_of_their_cores_are_trusted_again_in_time():
    stage, flood = Stage(workers=8, store_speed=1), settings(rows=8, columns=64, angles=30_000, fps=10_000)
    stores_work(stage, 15, frames=40, cpu_s=0.01, held_back_s=1)
    assert refusal(stage, "g/a", flood)["resource"] == "stores"
    stage.wait(240)
    assert stage.accept("g/a", flood)


def test_thirteen_scans_that_open_at_once_are_charged_for_their_frames_and_bands():
    stage, fast = (
        Stage(workers=20, store_speed=1),
        settings(rows=256, columns=256, angles=8000, fps=1000, deadline_s=20),
    )
    for number in range(13):
        try:
            stage.accept(f"g/{number}", fast)
        except Problem as problem:
            assert problem.extra["resource"] == "stores"
    assert 4 <= len(stage.farm.catalog.active()) < 13


def test_a_scan_whose_frames_busy_stores_may_be_holding_back_stalls_later():
    stage = Stage()
    scan = stage.accept("g/a", settings())
    stores_work(stage, 20, held_back_s=1)
    assert scan.state == "acquiring"
    stage.wait(2)
    assert scan.state == "stalled"


def test_an_idle_cluster_has_no_limit():
    status = cluster_status(Stage().farm, "leader")
    assert (status.limit, set(status.resources)) == (None, {"compute", "memory", "link", "disk", "stores", "ledger"})


def test_forecasts_go_by_the_packing_that_stores_have_seen():
    def time_left_s(share):
        stage = Stage(workers=64, link_mb_s=500)
        for scan in (stage.accept("g/a", kestrel(deadline_s=600)), stage.accept("g/b", kestrel(deadline_s=600))):
            stage.save(scan)
            sizes = [(False, scan.settings.frame_bytes), (True, scan.settings.packed_slice_bytes)]
            packed = [(scan.id, are_slices, 8, int(8 * share * most)) for are_slices, most in sizes]
            stage.farm.store_reported(StoreReport(name="s0", boot="1", free_bytes=10**13, packed=packed))
        stage.wait(0.2)
        return stage.farm.statuses.of(scan).time_left_s

    assert time_left_s(0.25) == pytest.approx(time_left_s(1) / 4, rel=0.2)


def test_slices_that_follow_their_noise_are_expected_to_be_smaller_but_get_all_their_room():
    def accepted(tolerance):
        stage = Stage(workers=64, link_mb_s=500)
        stage.save(
            scan := stage.accept("g/a", settings(2048, 2048, 300, deadline_s=600, flats=20, tolerance=tolerance))
        )
        stage.wait(0.2)
        return stage.farm.fleet.meters, scan, stage.farm.statuses.of(scan).time_left_s

    (meters, default, default_s), (_, usual, usual_s) = accepted(None), accepted(1e-4)
    assert default_s < usual_s and default.unwritten_bytes == usual.unwritten_bytes
    for _ in range(20):
        meters.scan_ended(default.settings, Packing(), Packing(blobs=100, share=0.2))
    assert [meters.slice_packing(scan.settings) for scan in (default, usual)] == pytest.approx([0.2, 1], abs=0.01)


def test_probes_wait_for_an_idle_cluster_and_come_again_for_new_nodes_or_a_doubtful_refusal():
    stage = Stage(workers=4, measured=False)
    probes = stage.farm.probes

    def probed():
        done = []
        while stage.farm.staffing.is_idle and (due := probes.next()):
            probes.begun(due[0])
            probes.ended(*due)
            done.append((due[0], due[1].seconds))
        return done

    assert probed() == [("disk", 0.5), ("link", 0.5), ("cores", 0.5)]
    stage.save(scan := stage.accept("g/a", settings()))
    stage.workers |= {"w4": {}, "w5": {}}
    stage.wait(0.5)
    assert probed() == []
    stage.finish(scan)
    assert probed() == [("link", 0.5)]
    stage.farm.fleet.meters.disks_probed(1e9)
    stage.wait(0.2)
    assert refusal(stage, "g/b", settings(2048, 2048, 300))["waiting_may_help"]
    assert probed() == [("link", 1)]
    assert not refusal(stage, "g/b", settings(2048, 2048, 300))["waiting_may_help"]
    assert probed() == []


def test_workers_that_keep_up_with_a_detector_say_nothing_about_the_link():
    stage = Stage(workers=64, link_mb_s=1000)
    for tick in range(200):
        report = {"waiting_bytes": {"a": (8e6, 0)}, "usage": Usage(fetched_bytes=tick * 800_000, starved_s=tick / 20)}
        stage.workers = dict.fromkeys(stage.workers, report)
        stage.wait(0.1)
    assert stage.farm.fleet.link_bytes_per_s() == 1e9


def test_the_stores_are_not_called_the_limit_while_a_scan_waits_for_workers():
    stage = Stage(workers=1)
    stage.save(scan := stage.accept("g/a", settings()))
    stage.workers = {}
    stores_work(stage, 20, cpu_s=0.04)
    assert stage.farm.statuses.of(scan).waiting_for_workers
    assert cluster_status(stage.farm, "leader").limit == "compute"


@pytest.mark.parametrize("reads", [0, 50])
def test_stores_that_were_slow_only_beside_readers_are_trusted_again_once_those_have_gone(reads):
    stage, flood = Stage(workers=8, store_speed=1), settings(rows=8, columns=64, angles=30_000, fps=10_000)
    stores_work(stage, 30, frames=400, cpu_s=1, reads=reads)
    assert refusal(stage, "g/a", flood)["resource"] == "stores"
    stage.wait(3)
    assert stage.accept("g/a", flood) if reads else refusal(stage, "g/a", flood)["resource"] == "stores"


STARVED = {"frames": 10, "cpu_s": 0.05, "runnable_s": 0.8, "disk_busy_s": 0.8, "disk_bytes": 1e5}
TEN_SECONDS_OF_SAVING = settings(rows=8, columns=64, angles=300, fps=1000)


def accepted_of_nine(stage):
    for number in range(9):
        try:
            stage.accept(f"g/{number}", TEN_SECONDS_OF_SAVING)
        except Problem as problem:
            assert problem.extra["resource"] == "stores"
    return len(stage.farm.catalog.active())


@pytest.mark.parametrize("held_back_s", [0, 1])
def test_stores_that_wait_for_a_core_get_only_what_they_can_save_and_no_disk_is_blamed(held_back_s):
    stage = Stage(workers=8, store_speed=1)
    stores_work(stage, 10, **STARVED, held_back_s=held_back_s)
    assert accepted_of_nine(stage) == 1 and stage.farm.fleet.meters.disk.rate > 1e11


@pytest.mark.parametrize(
    ("changes", "is_paced"),
    [({}, True), ({"frames": 0}, False), ({"cpu_s": 0.25}, False), ({"runnable_s": 0.05}, False)],
)
def test_readers_take_turns_only_while_stores_with_hardly_any_cpu_save_frames(changes, is_paced):
    stage, turns = Stage(workers=8, store_speed=1), 0
    meters, tick = stage.farm.fleet.meters, stage.tick

    def tick_beside_readers(seconds):
        nonlocal turns
        tick(seconds)
        turns += sum(meters.take_reading_turn() for _ in range(5)) * (stage.farm.fleet.now_s > 11)

    stage.tick = tick_beside_readers
    stores_work(stage, 20, **STARVED | changes)
    assert 10 <= turns <= 40 if is_paced else turns > 400


@pytest.mark.parametrize(
    ("frames", "pause_s", "runnable_s", "is_paced"),
    [(2, 0, 0.4, True), (3, 0, 0.4, False), (3, 2, 0.4, False), (0, 0, 0.4, False), (2, 0, 0.15, False)],
)
def test_readers_pause_while_a_scan_falls_behind_on_stores_that_wait_for_a_core(frames, pause_s, runnable_s, is_paced):
    stage, pauses_s = Stage(workers=8, store_speed=1), []
    scan = stage.accept("g/a", settings(rows=8, columns=64, angles=600, fps=30))
    for tick in range(120):
        stage.save(scan, list(scan.unsaved)[: frames * (tick >= 10 * pause_s)])
        stores_work(stage, 0.1, frames=7, cpu_s=0.15, runnable_s=runnable_s, reads=40 * (tick > 55))
        pauses_s.append(stage.farm.fleet.meters.readers.pause_s)
    assert all(pauses_s[-50:]) if is_paced else not any(pauses_s)
    stage.save(scan)
    stores_work(stage, 3, cpu_s=0.15, runnable_s=runnable_s, reads=40)
    assert not stage.farm.fleet.meters.readers.pause_s


def test_the_quiet_end_of_a_scan_does_not_undo_what_starved_stores_have_shown():
    stage = Stage(workers=8, store_speed=1)
    stores_work(stage, 20, **STARVED | {"frames": 38})
    stores_work(stage, 2, **STARVED | {"frames": 10, "cpu_s": 0.04})
    for number in range(3):
        assert stage.accept(f"g/{number}", settings(rows=8, columns=64, angles=300, fps=38))


def test_a_new_leader_knows_that_the_stores_are_starved():
    stage = Stage(workers=8, store_speed=1)
    stores_work(stage, 10, **STARVED)
    stage.rates = stage.farm.fleet.meters.rates
    stage.fail_over()
    stage.wait(1)
    assert accepted_of_nine(stage) == 1


def test_a_probe_shows_starved_stores_before_their_first_scan():
    stage = Stage(workers=8, store_speed=1)
    stage.farm.fleet.meters.cores_probed(0.05, 1)
    assert accepted_of_nine(stage) == 1


def test_stores_that_wait_for_a_core_for_a_moment_are_not_taken_for_starved():
    stage = Stage(workers=8, store_speed=1)
    stores_work(stage, 1.5, frames=1, cpu_s=0.001, runnable_s=1)
    stage.wait(3)
    assert accepted_of_nine(stage) == 9


@pytest.mark.parametrize(("finds", "accepted"), [(0.05, 1), (1.0, 9)])
def test_starved_stores_are_probed_again_while_the_cluster_is_idle(finds, accepted):
    stage = Stage(workers=8, store_speed=1)
    stores_work(stage, 10, **STARVED)
    probes, count = stage.farm.probes, 0
    for _ in range(210):
        if due := probes.next():
            probes.begun(due[0])
            stage.farm.fleet.meters.cores_probed(finds, 1)
            probes.ended(*due)
            count += due[0] == "cores"
        stage.wait(1)
    assert accepted_of_nine(stage) == accepted and (count > 5) == (finds < 1)


def test_stores_that_get_their_cores_back_under_traffic_are_soon_trusted():
    stage = Stage(workers=8, store_speed=1)
    stores_work(stage, 10, **STARVED)
    stores_work(stage, 10, frames=1000, cpu_s=0.3, runnable_s=0.3)
    assert accepted_of_nine(stage) >= 6


@pytest.mark.parametrize(
    ("earlier_angles", "is_saved", "accepted"), [(150, False, False), (150, True, True), (30, False, True)]
)
def test_frames_queue_for_the_stores_cpu_beside_a_live_scan_only_if_all_is_soon_done(
    earlier_angles, is_saved, accepted
):
    stage = Stage(workers=8, store_speed=1)
    stage.farm.fleet.meters.cores_probed(0.05, 1)  # About 30 frames a second.
    earlier = stage.accept("g/a", settings(rows=8, columns=64, angles=earlier_angles, fps=30))
    stage.save(earlier, None if is_saved else ["flats/0"])
    stage.wait(0.2)
    burst = settings(rows=8, columns=64, angles=120, fps=1000)
    assert stage.accept("g/b", burst) if accepted else refusal(stage, "g/b", burst)["resource"] == "stores"


def test_starved_stores_that_rest_now_and_then_are_not_credited_with_more_than_they_got():
    stage = Stage(workers=8, store_speed=1)
    stores_work(stage, 10, **STARVED | {"runnable_s": 0.6})
    assert cluster_status(stage.farm, "leader").resources["stores"].capacity == pytest.approx(0.15, abs=0.01)


def test_hundreds_of_tiny_scans_do_not_make_the_stores_look_slow():
    stage, flood = Stage(workers=8, store_speed=1), settings(rows=8, columns=64, angles=30_000, fps=10_000)
    tail_s = stage.farm.accepting.dry_run_requested("g/flood", flood)
    for number in range(400):
        stage.finish(stage.accept(f"g/{number}", settings(8, 16, 16)))
        if number % 3 == 0:
            stores_work(stage, 0.1, frames=170, cpu_s=0.35)
    stage.wait(15)
    assert stage.farm.accepting.dry_run_requested("g/flood", flood) == tail_s


def beamlines_accepted(stage):
    """Each sends 30,000 tiny frames in three seconds."""
    with pytest.raises(Problem) as refused:
        for number in range(150):
            stage.accept(f"g/{stage.farm.fleet.now_s:.0f}-{number}", settings(2, 16, 30_000, fps=10_000))
    assert refused.value.extra["resource"] == "ledger" and refused.value.extra["waiting_may_help"]
    for scan in (accepted := stage.farm.catalog.active()):
        stage.farm.lifecycle.scan_cancelled(scan)
    return len(accepted)


@pytest.mark.parametrize(
    ("write_s", "per_s", "is_limit"), [(0.5, 10_000, True), (0.05, 10_000, False), (2, 100, False)]
)
def test_admission_counts_on_no_more_records_than_a_slow_ledger_has_taken(write_s, per_s, is_limit):
    stage = Stage(workers=8)
    at_first = beamlines_accepted(stage)
    for _ in range(100):
        stage.farm.fleet.meters.records.count(frames=per_s // 10)
        flush = stage.farm.take_writes()
        stage.farm.clock_advanced(write_s)
        stage.farm.writes_landed(flush)
        stage.wait(0.1)
    assert at_first in (59, 60), "That is 30 s of work."
    assert beamlines_accepted(stage) == (10 if is_limit else at_first)
    stage.wait(150)
    assert beamlines_accepted(stage) == at_first


@pytest.mark.parametrize("crowd", [8, 48, 49, 1000])
async def test_no_crowd_gets_over_sixty_reads_a_second_from_stores_that_keep_a_scan_waiting(crowd):
    stage = Stage(workers=8, store_speed=1)
    scan = stage.accept("g/a", settings(rows=8, columns=64, angles=600, fps=30))
    for _ in range(80):
        stage.save(scan, list(scan.unsaved)[:2])
        stores_work(stage, 0.1, frames=7, cpu_s=0.15, runnable_s=0.45, reads=40)
    began_s, served_s, statuses, waits_s = time.monotonic(), [], set(), []

    @in_turn
    async def read(term, request):
        served_s.append(time.monotonic() - began_s)

    async def keep_reading():
        while (asked_s := time.monotonic()) < began_s + 11:
            try:
                await read(SimpleNamespace(farm=stage.farm), None)
            except Problem as problem:
                statuses.add(problem.status)
            waits_s.append(time.monotonic() - asked_s)

    await asyncio.gather(*(keep_reading() for _ in range(crowd)))
    assert 30 <= sum(2 < at_s <= 10 for at_s in served_s) / 8 <= 60 and max(waits_s) < 1
    assert statuses == ({503} if crowd > 48 else set()) and not stage.farm.fleet.meters.readers.pausing


@pytest.mark.parametrize("per_s", [50, 90])
async def test_readers_who_give_up_after_a_second_are_served_although_no_pause_slows_them(per_s):
    """The rest of a read takes 0.3 s, as on crowded cores."""
    stage, served = Stage(workers=8, store_speed=1), []
    scan = stage.accept("g/a", settings(rows=8, columns=64, angles=600, fps=30))

    def fall_behind():
        stage.save(scan, list(scan.unsaved)[:2])
        stores_work(stage, 0.1, frames=7, cpu_s=0.15, runnable_s=0.45, reads=40)

    @in_turn
    async def read(term, tick):
        await asyncio.sleep(0.3)
        served.append(tick)

    async def try_once(tick):
        with contextlib.suppress(Problem, TimeoutError):
            await asyncio.wait_for(read(SimpleNamespace(farm=stage.farm), tick), 1)

    for _ in range(80):
        fall_behind()
    async with asyncio.TaskGroup() as readers:
        for tick in range(80):
            fall_behind()
            assert stage.farm.fleet.meters.readers.pause_s
            for _ in range(per_s // 10):
                readers.create_task(try_once(tick))
                await asyncio.sleep(1 / per_s)
    assert 40 < sum(tick >= 40 for tick in served) / 4 < 70
