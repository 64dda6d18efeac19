"""How a series' volumes get their workers."""

from tests.coordinator.stage import Stage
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
