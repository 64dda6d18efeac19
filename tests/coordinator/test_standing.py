"""How a series' volumes get their workers."""

import pytest

from slicefarm.coordinator.core.costs import task_bytes
from slicefarm.model.messages.stores import SavedFrames
from slicefarm.model.messages.workers import Usage
from slicefarm.model.records import Record
from slicefarm.model.segments import frame_home
from tests.coordinator.stage import HOLDERS, Stage, settings
from tests.coordinator.test_series_admission import save, series


def with_a_backlog():
    stage = Stage(workers=3)
    scan = stage.accept("g/a", series(10, 512, 16, fps=32, window=16))
    save(stage, scan, 320)
    return stage, scan


def test_volumes_that_wait_on_a_silent_worker_may_all_go_to_others():
    stage, _ = with_a_backlog()
    held = {(task.scan_id, row) for task in stage.tasks("w0") for row in task.rows}
    assert len({scan_id for scan_id, _ in held}) > 8
    del stage.workers["w0"]
    stage.wait(1.5)
    assert all(lease.late for lease in stage.farm.fleet.workers["w0"].leases.values())


def test_a_new_leader_deals_volumes_as_soon_as_every_node_has_reported():
    stage = Stage(workers=3)
    scan_id = stage.accept("g/a", series(10, 8, 16, fps=32, window=16)).id
    stage.wait(1)
    stage.settle()
    stage.fail_over()
    last = stage.workers.pop("w2")
    stage.wait(0.2)
    save(stage, stage.farm.catalog.open[scan_id], 160)
    assert not stage.farm.fleet.leases_by_scan()
    stage.workers["w2"] = last
    stage.wait(0.1)
    assert len(stage.farm.fleet.leases_by_scan()) == 10 and not stage.farm.staffing.admitting


def test_a_volumes_last_frame_reaches_its_workers_without_waiting_for_a_tick():
    stage = Stage(workers=3)
    scan = stage.accept("g/a", series(10, 8, 16, window=1000))
    save(stage, scan, 999)
    stage.wait(0.2)
    save(stage, scan, 1000)
    holders = stage.farm.fleet.leases_by_scan()[scan.open[0].id]
    assert holders and all(worker.has_news for worker, _ in holders) and not scan.open[0].unsaved


def test_a_volume_that_gets_a_late_frame_takes_the_memory_of_one_that_waits():
    stage = Stage(workers=1)
    scan = stage.accept("g/a", series(10, 8, 256, fps=40, window=100))
    stage.workers["w0"] = {"memory_gb": task_bytes(scan, 8) * 1.01 / 1e9}
    stage.wait(0.1)
    stage.save(scan, ["flats/0"])
    records = {f"projections/{index}": Record(f"{index:x}", HOLDERS) for index in range(150) if index != 5}
    stage.farm.frames.reported(SavedFrames(frame_home(scan.id, "projections/0"), records, {"store": 1.0}))
    stage.wait(3)
    assert {task.scan_id for task in stage.tasks("w0")} == {scan.open[1].id}
    save(stage, scan, 150)
    stage.wait(1)
    assert scan.open[0].id in {task.scan_id for task in stage.tasks("w0")}


def test_volumes_that_are_ahead_of_their_time_wait_for_a_later_scan():
    stage = Stage(workers=3)
    stage.workers = {name: {"gups": 0.01} for name in stage.workers}
    stage.wait(0.1)
    fast = stage.accept("g/fast", series(540, 12, 256, fps=10, window=90))
    small = stage.accept("h/small", settings(6, 256, 100, fps=10, deadline_s=10))
    save(stage, fast, 1000)
    stage.wait(1)
    for row in range(12):
        stage.result("w0", fast.volumes[0], row)
    stage.wait(1)
    shared = [tasks for tasks in map(stage.tasks, stage.workers) if small.id in {task.scan_id for task in tasks}]
    assert shared and all(tasks[0].scan_id == small.id != tasks[-1].scan_id for tasks in shared)


def test_a_new_leader_adopts_the_sums_of_volumes_from_the_very_first_reports():
    stage = Stage(workers=3)
    save(stage, stage.accept("g/a", series(100, 64, 256, fps=10, window=200)), 150)
    stage.wait(1)
    held = {name: stage.tasks(name) for name in stage.workers}
    stage.settle()
    stage.fail_over()
    assert any(held.values())
    assert {name: stage.report(name, [(task, 150) for task in tasks]).tasks for name, tasks in held.items()} == held


def test_a_worker_takes_volumes_in_their_order_however_far_it_is_with_each():
    stage, scan = with_a_backlog()
    tasks, numbers = stage.tasks("w0"), {volume.id: number for number, volume in scan.open.items()}
    told = [numbers[task.scan_id] for task in stage.report("w0", [(tasks[-1], 16)]).tasks]
    assert told == sorted(told)


def test_no_volume_is_repeated_when_most_reports_are_overdue_together():
    stage, _ = with_a_backlog()
    del stage.workers["w0"], stage.workers["w1"]
    stage.wait(1.5)
    assert not stage.farm.counters["backup_leases"]


def test_a_worker_that_returns_other_volumes_is_not_late_with_those_that_wait():
    stage, scan = with_a_backlog()
    stage.progress = dict.fromkeys(stage.workers, 16)
    for step in range(40):
        stage.workers["w0"] = {"usage": Usage(returned_bytes=10**6 * step)}
        for name in "w1", "w2":
            for task in stage.tasks(name)[:1]:
                for volume, row in [(stage.farm.catalog.volumes[task.scan_id], row) for row in task.rows]:
                    stage.result(name, volume, row)
        stage.wait(0.1)
    assert scan.final_slices and not stage.farm.counters["backup_leases"]


@pytest.mark.parametrize(("others", "calm_s", "is_late"), [(2, 0, False), (2, 60, True), (1, 0, True)])
def test_a_pause_repeats_no_volume_where_most_workers_have_lately_paused_too(others, calm_s, is_late):
    stage = Stage(workers=3)
    for name in ["w1", "w2"][:others]:
        del stage.workers[name]
        stage.wait(2)
        stage.workers[name] = {}
    stage.wait(0.2 + calm_s)
    save(stage, stage.accept("g/a", series(10, 512, 16, fps=32, window=16)), 320)
    stage.wait(0.2)
    del stage.workers["w0"]
    stage.wait(1.8)
    assert {lease.late for lease in stage.farm.fleet.workers["w0"].leases.values()} == {is_late}
