"""What people are told of a scan's tail: before it is accepted, and once it is complete."""

import pytest

from slicefarm.model.errors import Problem
from tests.coordinator.stage import Stage, kestrel, settings


def events(stage, name):
    return [note.fields for note in stage.farm.notes if note.event == name]


@pytest.mark.parametrize(("tail_s", "missed"), [(2, False), (6, True)])
def test_the_tail_runs_from_the_last_frame_and_is_logged_and_counted(tail_s, missed):
    stage = Stage()
    scan = stage.accept("g/a", settings(rows=2, deadline_s=5))
    stage.wait(3)
    stage.save(scan)
    stage.wait(tail_s)
    stage.finish(scan)
    told = {"scan": "g/a", "tail_s": tail_s}
    assert (events(stage, "scan_complete"), events(stage, "deadline_missed")) == ([told], [told] * missed)
    assert (stage.farm.counters["missed_deadlines"], stage.farm.tails_s) == (missed, tail_s)


def test_a_tail_includes_a_takeover_and_lasts_through_the_next():
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings(rows=2, deadline_s=5)))
    stage.wait(2)
    stage.settle()
    stage.farm.unix_s += 3
    stage.fail_over()
    stage.wait(1)
    stage.finish(stage.farm.catalog.open[scan.id])
    stage.settle()
    stage.fail_over()
    status = stage.farm.status(stage.farm.catalog.in_memory(scan.id))
    assert (status.tail_s, status.missed_deadline) == (6, True)


def test_a_reruns_tail_runs_from_its_acceptance():
    stage = Stage()
    stage.finish(source := stage.accept("g/a", settings(rows=2)))
    stage.wait(5)
    rerun = stage.rerun("g/b", source, center=2)
    stage.settle()
    stage.wait(1)
    stage.finish(rerun)
    assert rerun.header.tail_s == 1


def test_a_dry_run_forecasts_behind_the_accepted_scans_and_leaves_nothing():
    stage = Stage(workers=16)
    alone_s = stage.farm.dry_run_requested("g/b", kestrel(deadline_s=600))
    stage.accept("g/a", kestrel(deadline_s=600))
    stage.settle()
    assert stage.farm.dry_run_requested("g/b", kestrel(deadline_s=600)) > alone_s + 30
    assert (len(stage.farm.catalog.open), list(stage.farm.catalog.writes)) == (1, [])


def test_a_dry_run_gets_the_real_refusal_and_does_not_count_as_one():
    stage = Stage()
    with pytest.raises(Problem) as dry:
        stage.farm.dry_run_requested("g/a", kestrel())
    assert (stage.farm.admission.waiting, stage.farm.counters["refused_scans"]) == ({}, 0)
    with pytest.raises(Problem) as real:
        stage.accept("g/a", kestrel())
    assert (dry.value.status, dry.value.detail, dry.value.extra) == (429, real.value.detail, real.value.extra)
