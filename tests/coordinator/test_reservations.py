"""The stores' room is promised to one scan at a time, also while that scan gets nowhere."""

import pytest

from slicefarm.model.errors import Problem
from slicefarm.store.keeping.lines import PAGE_BYTES
from tests.coordinator.stage import Stage, settings
from tests.coordinator.terms import next_term
from tests.coordinator.test_series_forecasts import narrow


def with_room_for_one():
    stage = Stage(stores=2, stall_after_s=1)
    scan = stage.accept("g/a", settings())
    stage.free_gb = 1.2 * scan.unwritten_bytes / 1e9
    stage.stores_report()
    return stage, scan


def stalled():
    stage, scan = with_room_for_one()
    stage.wait(2)
    assert scan.state == "stalled"
    return stage, scan


def wait_long(stage, seconds):
    stage.tick(seconds)
    stage.wait(1)


def refusal(stage, name="g/b"):
    with pytest.raises(Problem) as refused:
        stage.accept(name, settings())
    assert (refused.value.status, refused.value.extra["resource"], refused.value.extra["unit"]) == (429, "disk", "GB")
    return refused.value


def test_a_later_scan_cannot_take_the_room_of_sectors_that_workers_were_allowed_to_send():
    stage = Stage(workers=8, link_mb_s=100)
    scan = stage.accept("g/a", settings(rows=256, angles=300, center=1024))
    assert stage.farm.fleet.windows_of(scan).early
    later_bytes = Stage().accept("g/b", settings()).unwritten_bytes
    stage.free_gb *= 1.05 * (scan.unwritten_bytes + later_bytes) / stage.farm.fleet.room_bytes(spare=True)
    stage.stores_report()
    assert refusal(stage)


@pytest.mark.parametrize("takeovers", [0, 2])
@pytest.mark.parametrize("name", ["g/b", "h/b"])
def test_a_stalled_scan_keeps_its_room_and_can_finish(name, takeovers):
    stage, scan = stalled()
    for _ in range(takeovers):
        stage.settle()
        stage.fail_over()
    for _ in range(24):
        wait_long(stage, 3600)
    scan = stage.farm.catalog.in_memory(scan.id)
    problem = refusal(stage, name)
    assert "stalled scans" in problem.detail
    assert "g/a" not in problem.detail
    assert problem.extra["waiting_may_help"]
    stage.finish(scan)
    assert scan.state == "complete"
    stage.accept(name, settings())


@pytest.mark.parametrize("end", ["cancelled", "deleted", "deleted while not in memory"])
def test_a_stalled_scan_gives_up_its_room_when_it_ends(end):
    stage, scan = stalled()
    refusal(stage)
    if end == "cancelled":
        stage.farm.lifecycle.scan_cancelled(scan)
    else:
        stage.farm.lifecycle.scan_deleted(scan if end == "deleted" else stage.farm.catalog.entry("g/a"))
    stage.accept("g/b", settings())


def test_only_what_a_scan_has_still_to_write_is_kept_and_only_once():
    stage, scan = stalled()
    whole_bytes = scan.unwritten_bytes
    stage.save(scan, list(scan.unsaved)[:50])
    for state in "acquiring", "stalled":
        assert (scan.state == "stalled") == (state == "stalled")
        needed_gb = (whole_bytes + scan.unwritten_bytes) / 1e9
        assert refusal(stage).extra["needed"] == pytest.approx(needed_gb, rel=1e-3)
        stage.wait(2)


def test_a_running_scan_that_no_worker_can_take_keeps_its_room():
    stage, scan = with_room_for_one()
    stage.save(scan)
    for worker in stage.farm.fleet.workers.values():
        worker.leases.clear()
    stage.workers = {name: {"memory_gb": 0.001} for name in stage.workers}
    for name in stage.workers:
        stage.report(name, [])
    stage.free_gb = scan.unwritten_bytes / 1e9
    stage.stores_report()
    assert stage.farm.staffing.too_large([scan])
    with pytest.raises(Problem, match="The stores have room for"):
        stage.accept("g/b", settings(2, 16, 10))


async def test_a_new_leader_keeps_the_room_of_a_stalled_scan_without_loading_it():
    stage, scan = stalled()
    stage.settle()
    async with next_term(stage):
        stage.wait(1)
        refusal(stage)
        assert not stage.farm.catalog.in_memory(scan.id)


@pytest.mark.parametrize("lines", [narrow(10_000, 200, 400, rows=1), settings(1, 256, 10_000)], ids=["series", "scan"])
@pytest.mark.parametrize("pages_a_frame", [1, 1.1])
def test_small_frames_need_room_for_a_page_each_since_they_may_come_singly(lines, pages_a_frame):
    stage = Stage(stores=2)
    stage.free_gb = pages_a_frame * lines.frames * PAGE_BYTES / 1e9
    stage.stores_report()
    if pages_a_frame > 1:
        stage.accept("g/lines", lines)
    else:
        with pytest.raises(Problem, match="The stores have room for"):
            stage.accept("g/lines", lines)


@pytest.mark.parametrize("lines", [narrow(10_000, 200, 400, rows=1), settings(1, 256, 10_000)], ids=["series", "scan"])
@pytest.mark.parametrize("waited_s", [0, 2], ids=["running", "stalled"])
def test_the_pages_that_are_kept_for_small_frames_count_towards_their_group_s_share(lines, waited_s):
    stage = Stage(stores=2, stall_after_s=1, group_share=0.5)
    stage.free_gb = 3.5 * lines.frames * PAGE_BYTES / 1e9
    stage.stores_report()
    stage.accept("h/other", settings(1, 8, 2))
    stage.accept("g/first", lines)
    stage.wait(waited_s)
    with pytest.raises(Problem, match="its share is"):
        stage.accept("g/second", lines)


def test_waiting_does_not_help_if_other_files_fill_the_stores_disks():
    stage = Stage(stores=2)
    stage.stores |= {"total_bytes": 10**15}
    stage.free_gb = 0.5 * Stage().accept("g/b", settings()).unwritten_bytes / 1e9
    stage.stores_report()
    assert refusal(stage).extra["waiting_may_help"] is False
