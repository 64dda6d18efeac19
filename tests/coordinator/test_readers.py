"""What the readers of other scans, and previews, may cost a scan that queues for the link."""

import math

from tests.coordinator.stage import Stage, settings


def queue(deadline_s=60):
    """Each has 30 slices to return, and a slice takes the link about 0.16 s."""
    stage = Stage(workers=1, link_mb_s=10)
    stage.save(first := stage.accept("g/first", settings(30, 1024, 30, deadline_s=deadline_s)))
    stage.save(later := stage.accept("h/later", settings(30, 1024, 30)))
    stage.workers["w0"] = {"waiting_bytes": {first.id: (0, 5e7), later.id: (0, 5e7)}}
    stage.wait(0.2)
    return stage, first, later


def awaited(stage, scan):
    return next(news.awaited for news in stage.report("w0", []).scans if news.scan_id == scan.id)


def test_a_worker_hears_of_no_more_rows_than_the_earlier_scan_can_spare():
    stage, first, later = queue()
    for row in range(10):
        stage.farm.publishing.reader_waits(later, row, 60)
        stage.farm.publishing.reader_waits(first, row, 60)
    assert awaited(stage, later) == []
    stage.wait(0.1)
    assert (awaited(stage, first), awaited(stage, later)) == (list(range(10)), list(range(6)))


def test_a_scan_that_needs_its_time_lends_none():
    stage, _, later = queue(deadline_s=20)
    stage.wait(15)
    later.awaited[3] = math.inf
    stage.wait(0.1)
    assert awaited(stage, later) == []
    assert not stage.farm.previewing.previews_requested(later, [0], 64)


def test_previews_stop_once_the_queue_has_lent_what_it_can_and_go_on_when_it_has_crossed():
    stage, first, later = queue()
    stage.progress["w0"], coming = 1, []
    for row in range(10):
        stage.wait(0.3)
        coming += stage.farm.previewing.previews_requested(first, [row], 1024)
    assert len(coming) == 2
    stage.workers["w0"] = {}
    stage.wait(0.2)
    assert stage.farm.previewing.previews_requested(later, [0], 1024)
