"""How the leader treats a scan that is summed, and returned, in sectors."""

import math

import pytest
from msgspec.structs import replace

from slicefarm.coordinator.core.costs import fewest_shares
from slicefarm.coordinator.core.leases.windows import Slack, grant_windows
from slicefarm.model.messages.workers import WINDOW_S, Part
from tests.coordinator.stage import HOLDERS, Stage, kestrel, settings, worker_report

ORDINARY = {"center": None, "flats": 20, "closing_flats": 10, "flats_last": True, "remove_rings": True}
CLOSING = {f"flats/{index}" for index in range(10, 20)}


def begun(lacking=CLOSING):
    scan = (stage := Stage(workers=64, link_mb_s=1000)).accept("g/a", kestrel(**ORDINARY))
    stage.save(scan, [slot for slot in scan.unsaved if slot not in lacking][:500])
    stage.wait(0.2)
    return stage, scan


def test_it_computes_and_has_an_early_window_without_its_centre_and_closing_flats():
    stage, scan = begun()
    assert not scan.is_cold and scan.ready_angles == scan.saved_projections > 0
    assert stage.farm.fleet.windows_of(scan).early > 0


def test_it_does_neither_without_an_opening_flat():
    stage, scan = begun(lacking={"flats/9"})
    assert scan.is_cold and scan.ready_angles == stage.farm.fleet.windows_of(scan).early == 0


def test_early_parts_keep_out_of_the_room_that_is_reserved():
    stage, scan = begun()
    stage.free_gb *= scan.unwritten_bytes / stage.farm.fleet.room_bytes(spare=False)
    stage.wait(0.5)
    assert stage.farm.fleet.windows_of(scan).early == 0


@pytest.mark.parametrize(("unsaved_mb", "early", "returning"), [(0, 1, 1), (350, 0, 0.94), (2000, 0, 0.67)])
def test_later_scans_get_only_what_its_sectors_leave_of_the_way_back(unsaved_mb, early, returning):
    stage, scan = begun()
    later = stage.accept("g/b", kestrel(deadline_s=600))
    stage.save(later, list(later.unsaved)[:100])
    stage.workers = {name: {"early_bytes": {scan.id: unsaved_mb * 10**6 // 64}} for name in stage.workers}
    stage.wait(0.2)
    first, second = map(stage.farm.fleet.windows_of, (scan, later))
    shares = [size / WINDOW_S / 1e9 for size in (first.early, second.early, second.returning)]
    assert shares == pytest.approx([1, early, returning], abs=0.03)


def test_later_scans_that_have_nothing_to_send_yet_share_one_early_window():
    stage, _ = begun()
    for scan in (later := [stage.accept(f"g/{n}", kestrel(fps=10, deadline_s=600)) for n in range(3)]):
        stage.save(scan, list(scan.unsaved)[:100])
    stage.wait(0.2)
    shares = [stage.farm.fleet.windows_of(scan).early / WINDOW_S / 1e9 for scan in later]
    assert shares == pytest.approx([1 / 3] * 3)


@pytest.mark.parametrize("has_begun", [True, False])
def test_busy_stores_take_only_what_is_due_of_sectors_that_have_begun(has_begun):
    stage, scan = begun()
    parts = [Part(scan.id, 0, "d", "", HOLDERS, 1)] * has_begun
    stage.workers = {name: {"early_bytes": {scan.id: 10**7}, "parts": parts} for name in stage.workers}
    stage.wait(0.2)
    stage.farm.fleet.meters.stores_are_busy = True
    share = grant_windows([scan], stage.farm.fleet, Slack())[scan.id].early / WINDOW_S / 1e9
    assert share == pytest.approx(0.1 * has_begun, rel=0.1)


def test_a_worker_hears_of_the_last_saved_part_of_each_new_row():
    stage, scan = begun()
    worker, lease = stage.farm.fleet.leases_by_scan()[scan.id][0]
    first, last = (Part(scan.id, lease.task.start, f"d{n}", "", HOLDERS, n) for n in (1, 2))
    worker = stage.farm.worker_reported(worker_report(worker.report.name, parts=[first, last, last]))
    assert stage.farm.orders_for(worker).scans[0].parts == [last]
    assert scan.parts.in_order == [first, last]


def test_spare_cores_are_not_bought_with_margins_that_the_link_cannot_carry():
    optics = {"paganin": 80, "energy_kev": 22, "distance_mm": 70, "pixel_size_um": 2.5}
    scan = Stage().accept("g/a", settings(160, 640, 900, fps=30, **optics))
    assert fewest_shares(scan, 160, 160, worker_report("w", gups=0.512), [0] * 6, 7.3e6) == 4


def nearly_ended():
    stage, scan = begun()
    *most, last = (slot for slot in scan.unsaved if slot not in CLOSING)
    stage.save(scan, most)
    stage.wait(0.2)
    assert list(scan.searchers.values()) == [math.inf] * 2
    return stage, scan, last


def test_searchers_are_told_early_but_timed_only_from_the_last_projection():
    stage, scan, last = nearly_ended()
    boots = list(scan.searchers)
    stage.save(scan, [last])
    assert scan.searchers == dict.fromkeys(boots, stage.farm.fleet.now_s)
    assert all(stage.farm.fleet.workers[boot].has_news for boot in boots)


@pytest.mark.parametrize(("queued_mb", "searches"), [(1, True), (20, False), (200, True)])
def test_on_a_slow_link_the_search_lets_the_last_frames_go_first(queued_mb, searches):
    stage = Stage(workers=1, link_mb_s=8)
    scan = stage.accept("g/a", settings(40, 640, 200, center=None, flats=2))
    stage.workers = {name: {"waiting_bytes": {scan.id: (queued_mb * 1e6, 0)}} for name in stage.workers}
    stage.wait(0.2)
    stage.save(scan)
    assert bool(scan.searchers) == searches
    stage.workers = {name: {} for name in stage.workers}
    stage.wait(0.2)
    assert scan.searchers


def test_early_searchers_are_let_go_if_the_frames_stop():
    stage, scan, _ = nearly_ended()
    stage.wait(3)
    assert not scan.searchers


def test_it_is_searched_before_its_closing_flats_and_takes_those_even_if_it_has_no_centre():
    stage, scan = begun()
    *most, last = (slot for slot in scan.unsaved if slot not in CLOSING)
    stage.save(scan, [*most, "flats/19"])
    assert not scan.searchers
    stage.save(scan, [last])
    assert scan.searchers
    stage.farm.lifecycle.search_ended(scan, "No overlap.")
    stage.wait(0.2)
    assert scan.header.phase == "active"
    stage.save(scan, list(scan.unsaved))
    stage.wait(0.2)
    assert (scan.header.phase, scan.reason) == ("failed", "No overlap.")


def test_a_worker_that_lags_far_behind_its_team_may_fetch_more():
    stage, scan = begun()
    backlogs = {"w0": 1e9, "w1": 2e6}
    stage.workers = {name: {"waiting_bytes": {scan.id: (backlogs.get(name, 1e6), 0)}} for name in stage.workers}
    stage.wait(0.2)
    fleet, usual = stage.farm.fleet, stage.farm.fleet.windows_of(scan).fetching
    shares = {worker.report.name: fleet.windows_of(scan, worker).fetching / usual for worker in fleet.workers.values()}
    assert (round(shares["w0"]), shares["w1"], shares["w2"]) == (3, 1, 1)


def test_a_long_way_back_is_shared_by_what_each_worker_has_left():
    stage, scan = begun()
    backlogs = {"w0": 2e8, "w1": 5e7}
    stage.workers = {name: {"waiting_bytes": {scan.id: (0, backlogs.get(name, 1e8))}} for name in stage.workers}
    stage.wait(0.2)
    fleet, usual = stage.farm.fleet, stage.farm.fleet.windows_of(scan).returning
    shares = {worker.report.name: fleet.windows_of(scan, worker).returning / usual for worker in fleet.workers.values()}
    assert [shares["w0"], shares["w1"], shares["w2"]] == pytest.approx([2, 0.5, 1], rel=0.05)


@pytest.mark.parametrize(("memory_gb", "scratch_gb", "spills"), [(0.6, 50, True), (0.6, 0, False), (8, 50, False)])
def test_sums_go_to_disks_only_if_the_memory_cannot_hold_them(memory_gb, scratch_gb, spills):
    stage = Stage(workers=8, link_mb_s=1000)
    each = {"gups": 1000, "cores": 16, "memory_gb": memory_gb, "scratch_bytes": scratch_gb * 1e9}
    stage.workers = dict.fromkeys(stage.workers, each)
    stage.wait(0.2)
    scan = stage.accept("g/a", kestrel(deadline_s=600))
    stage.wait(0.2)
    rows = sum(len(task.rows) for name in stage.workers for task in stage.tasks(name))
    assert scan.spills == spills and (rows == 2048) == (spills or memory_gb == 8)


def test_no_worker_is_sent_to_a_store_that_has_left_for_its_parts():
    stage, scan = begun()
    worker, lease = stage.farm.fleet.leases_by_scan()[scan.id][0]
    holders = ("gone", HOLDERS[0]), ("gone",)
    for row, each in enumerate(holders, lease.task.start):
        scan.parts.add(Part(scan.id, row, "d1", "", each, 1))
    worker = stage.farm.worker_reported(worker_report(worker.report.name))
    assert [part.holders for part in stage.farm.orders_for(worker).scans[0].parts] == [HOLDERS[:1]]


def test_only_a_large_scan_in_sectors_gets_an_early_window_and_only_of_an_idle_link():
    def early(scan_settings, others_wait_bytes=0):
        stage = Stage(workers=64, link_mb_s=1000)
        other, scan = stage.accept("g/other", settings()), stage.accept("g/a", scan_settings)
        stage.save(scan, list(scan.unsaved)[:2200])
        stage.workers = {name: {"waiting_bytes": {other.id: (0, others_wait_bytes)}} for name in stage.workers}
        stage.wait(0.2)
        return stage.farm.fleet.windows_of(scan).early

    assert early(kestrel()) > 0
    assert early(kestrel(), others_wait_bytes=1e8) == 0
    assert early(kestrel(tolerance=0)) == early(kestrel(ring_strength=3)) == early(replace(kestrel(), rows=16)) == 0


def test_no_parts_are_sent_where_only_the_disks_are_short():
    stage = Stage(workers=64, link_mb_s=100_000)
    scan = stage.accept("g/a", kestrel())
    stage.farm.fleet.meters.disks_probed(600e6)
    stage.save(scan, list(scan.unsaved)[:2200])
    stage.wait(0.2)
    assert stage.farm.fleet.windows_of(scan).early == 0
