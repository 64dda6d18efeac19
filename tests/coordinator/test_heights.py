import pytest

from slicefarm.engine import sum_bytes
from slicefarm.model.errors import Problem
from slicefarm.model.speed import Speed
from tests.coordinator.stage import Stage, kestrel

PHASE = {"paganin": 500, "energy_kev": 20, "distance_mm": 160, "pixel_size_um": 2}


def cluster(memory_gb=4, samples_per_s=1.4e8, **fields):
    stage = Stage(workers=64, **fields)
    stage.workers = {
        name: {"speed": Speed(samples_per_s), "memory_gb": memory_gb, "staging_bytes": 6e8} for name in stage.workers
    }
    stage.wait(0.1)
    return stage


def tasks(stage):
    return [task.rows for name in stage.workers for task in stage.tasks(name)]


def test_behind_a_link_tasks_are_so_tall_that_their_margins_cross_it_about_during_the_scan():
    stage = cluster(link_mb_s=1000)
    settings = stage.accept("g/a", kestrel(**PHASE)).settings
    assert sorted(row for rows in tasks(stage) for row in rows) == list(range(2048))
    assert sum(len(settings.with_margins(rows)) for rows in tasks(stage)) < 1.8 * 2048
    assert max(sum_bytes(settings, len(stage.rows(name))) for name in stage.workers) < 4e9


@pytest.mark.parametrize("samples_per_s", [7e7, 1.4e8])
def test_dear_closing_work_is_not_spread_so_thin_that_narrow_margins_overfill_the_link(samples_per_s):
    stage = cluster(link_mb_s=1000, samples_per_s=samples_per_s)
    ordinary = {"center": None, "remove_rings": True, "flats": 20, "closing_flats": 10, "flats_last": True}
    settings = stage.accept("g/a", kestrel().changed(PHASE | ordinary | {"paganin": 55})).settings
    rows = sum(len(settings.with_margins(rows)) for rows in tasks(stage))
    assert 2048 < rows < 1.8 * 2048  # Packed, the frames alone take 54% of the link.


def test_with_an_ample_link_nearly_all_workers_share_the_scan():
    stage = cluster()
    stage.accept("g/a", kestrel(**PHASE))
    assert sum(bool(stage.rows(name)) for name in stage.workers) == len(tasks(stage)) > 50


def test_a_lost_workers_rows_are_leased_again():
    stage = cluster(link_mb_s=1000)
    stage.accept("g/a", kestrel(**PHASE))
    del stage.workers[next(name for name in stage.workers if stage.rows(name))]
    stage.wait(10)
    assert sorted(row for rows in tasks(stage) for row in rows) == list(range(2048))


def test_admission_counts_the_margins():
    cluster(memory_gb=1, link_mb_s=1000).accept("g/plain", kestrel(deadline_s=35))
    with pytest.raises(Problem, match="link"):
        cluster(memory_gb=1, link_mb_s=1000).accept("g/a", kestrel(deadline_s=35, **PHASE))


@pytest.mark.parametrize("added", [1000, 1500])
def test_a_lost_workers_rows_go_to_idle_ones_and_not_to_the_quicker_team(added):
    stage = cluster(link_mb_s=1000)
    for number, fields in enumerate(stage.workers.values()):
        fields["speed"] = Speed(9e7 - 5e5 * number)
    stage.wait(0.1)
    scan = stage.accept("g/a", kestrel(**PHASE | {"paganin": 55}))
    team = {name: stage.rows(name) for name in stage.workers if stage.rows(name)}
    stage.save(scan, list(scan.unsaved)[:1501])
    stage.progress = dict.fromkeys(team, added)
    del stage.workers[lost := next(iter(team))], team[lost]
    stage.wait(10)
    assert {row for rows in tasks(stage) for row in rows} == set(range(2048))
    assert {name: stage.rows(name) for name in team} == team
