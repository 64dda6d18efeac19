"""How the link is granted, in the order of the queue."""

import pytest

from slicefarm.model.config import WorkerSettings
from slicefarm.model.messages.workers import WINDOW_S, Usage
from slicefarm.worker.conveyor import Conveyor
from tests.coordinator.stage import Stage, settings

BUDGET_MB = WINDOW_S * 100


def returning_windows_mb(waiting_mb, flow_mb_s=100, disk_mb_s=1e6):
    """Each of two workers has half of what each scan has waiting."""
    stage = Stage(workers=2, link_mb_s=100)
    stage.farm.fleet.meters.disks_probed(disk_mb_s * 1e6)
    scans = [stage.accept(f"g/{n}", settings(columns=256, angles=1000)) for n in range(len(waiting_mb))]
    waiting = {scan.id: (0, mb * 1e6 / 2) for scan, mb in zip(scans, waiting_mb, strict=True)}
    for tick in range(20):
        report = {"waiting_bytes": waiting, "usage": Usage(returned_bytes=int(tick * flow_mb_s * 1e5 / 2))}
        stage.workers = dict.fromkeys(stage.workers, report)
        stage.wait(0.1)
    return [2 * stage.farm.fleet.windows_of(scan).returning / 1e6 for scan in scans]


def test_each_scan_gets_what_the_earlier_ones_leave_of_the_link():
    assert returning_windows_mb([0, 10, 1000, 5]) == pytest.approx([BUDGET_MB, BUDGET_MB, BUDGET_MB - 10, 0])


def test_a_scan_that_does_not_use_its_window_stops_no_later_one():
    assert returning_windows_mb([1000, 5], flow_mb_s=10)[1] > 0


def test_disks_that_are_slower_than_the_link_set_the_window():
    assert returning_windows_mb([1000], disk_mb_s=20) == pytest.approx([WINDOW_S * 3 * 20 / 2])


def test_workers_hear_at_once_when_a_window_opens():
    stage = Stage(workers=1, link_mb_s=100)
    first, second = (stage.accept(f"g/{n}", settings(columns=256, angles=1000)) for n in range(2))
    for tick in range(21):
        waiting = {first.id: (1e9 * (tick < 20), 0), second.id: (1e9, 0)}
        stage.workers["w0"] = {"waiting_bytes": waiting, "usage": Usage(fetched_bytes=tick * 10**7)}
        held = stage.farm.fleet.windows_of(second).fetching == 0
        stage.farm.changed.clear()
        stage.wait(0.1)
    assert held and "w0" in stage.farm.changed


def test_the_first_worker_of_a_team_to_have_slices_gets_only_its_own_part_of_the_window():
    stage = Stage(workers=4, link_mb_s=100)
    scan = stage.accept("g/a", settings(columns=256, angles=1000))
    stage.workers = {name: {"waiting_bytes": {scan.id: (0, 1e9 * (name == "w0"))}} for name in stage.workers}
    stage.wait(0.3)
    assert stage.farm.fleet.windows_of(scan).returning == pytest.approx(BUDGET_MB * 1e6 / 4)


def test_a_link_that_is_full_of_long_transfers_is_not_taken_for_an_empty_one():
    stage = Stage(workers=6, link_mb_s=15)
    first, second = (stage.accept(f"g/{n}", settings(rows=6, deadline_s=600)) for n in range(2))
    waiting = dict.fromkeys([first.id, second.id], (0, size_bytes := first.settings.packed_slice_bytes))
    stage.workers = {name: {"waiting_bytes": waiting} for name in stage.workers}
    crossing_s = sum(bool(stage.rows(name)) for name in stage.workers) * size_bytes / 15e6
    for _ in range(int(crossing_s * 10)):
        stage.wait(0.1)
        assert stage.farm.fleet.windows_of(second).returning == 0
    stage.wait(crossing_s)
    assert stage.farm.fleet.windows_of(second).returning > 0, "By now the first one's are known to be stuck."


def test_a_new_leader_does_not_open_the_link_to_all_scans_at_once():
    stage, conveyor = Stage(workers=1, link_mb_s=100), Conveyor(WorkerSettings())
    first, later = (stage.accept(f"g/{number}", settings(columns=256, angles=1000)) for number in range(2))
    held = [(task, 0) for task in stage.tasks("w0")]

    def windows_after(ticks, waiting):
        for tick in range(ticks):
            stage.workers["w0"] = {"waiting_bytes": waiting, "usage": Usage(returned_bytes=tick * 10**7)}
            stage.report("w0", held)
            stage.stores_report()
            stage.tick(0.1)
        conveyor.orders_received(stage.report("w0", held))
        return [conveyor.scans[scan.id].windows.returning for scan in (first, later)]

    before = windows_after(20, dict.fromkeys([first.id, later.id], (0, 1e9)))
    stage.settle()
    stage.fail_over()
    assert windows_after(0, {}) == before == [pytest.approx(BUDGET_MB * 1e6), 0]
    assert windows_after(10, {later.id: (0, 1e9)})[1] == pytest.approx(BUDGET_MB * 1e6)


def test_a_pause_of_the_link_lets_through_no_more_than_it_could_have_carried():
    stage = Stage(workers=1, link_mb_s=3)
    first, *later = (stage.accept(f"g/{n}", settings(4, 512, 16, deadline_s=600)) for n in range(9))
    batch_bytes = 2 * first.work.slice_bytes  # Slices of this size go in twos.
    stage.workers["w0"] = {"waiting_bytes": {scan.id: (0, 2 * batch_bytes) for scan in (first, *later)}}
    for tick in range(1, 50):
        stage.wait(0.1)
        opened = [stage.farm.fleet.windows_of(scan).returning > 0 for scan in later]
        assert sum(opened) * batch_bytes <= 3e6 * (tick + 1) / 10 and opened == sorted(opened, reverse=True)
    assert all(opened), "By now the first one's are known to be stuck."
