"""A frame that is bad, lost or out of reach costs a series only the volumes that need it."""

import pytest

from slicefarm.coordinator.core.series.probing import farthest_from
from slicefarm.coordinator.core.statuses import BLOCKED
from slicefarm.model.messages.work import Failure, Task
from slicefarm.model.segments import Kind, inner_id
from tests.coordinator.stage import Stage
from tests.coordinator.test_series_admission import series as series_settings
from tests.coordinator.test_series_endings import send

WINDOW, COUNT = 60, 240


def overlapping():
    stage = Stage()
    series = stage.accept("g/a", series_settings(10, rows=2, columns=16, fps=100, window=WINDOW, stride=1))
    stage.save(series, ["flats/0"])
    send(stage, series, range(COUNT))
    stage.farm.segments.end_at(series, COUNT)
    return stage, series


def work(stage, series, seconds, bad=(), harm=None):
    for _ in range(2 * seconds):
        stage.settle()
        stage.wait(0.5)
        for volume in list(series.open.values()):
            if any(each in volume.projections for each in bad):
                harm(volume)
            else:
                for row in sorted(volume.unpublished):
                    stage.result("w0", volume, row)


def without(*bad):
    return sum(not any(k <= each < k + WINDOW for each in bad) for k in range(COUNT - WINDOW + 1))


def refuse(volume):
    failure = Failure(Task(volume.id, 0, 2), "Too dark.", "id", is_final=True)
    volume.failures.add("w0", failure, volume.unpublished, {"w0"}, 0)


def kill(volume):
    volume.failures.verdict = "Workers died."


@pytest.mark.parametrize("bad", [[0], [70], [70, 133], [COUNT - 2]])
def test_a_projection_that_a_step_refuses_neither_fails_nor_delays_other_volumes(bad):
    stage, series = overlapping()
    work(stage, series, 12, bad, refuse)
    assert (series.state, series.status().final_volumes) == ("failed", without(*bad))


@pytest.mark.parametrize("bad", [[0], [70], [COUNT - WINDOW - 2]])
def test_the_volumes_after_a_projection_that_kills_workers_are_made(bad):
    stage, series = overlapping()
    work(stage, series, 200, bad, kill)
    assert (series.state, series.status().final_volumes) == ("failed", without(*bad))


def test_a_series_of_overlapping_windows_that_all_kill_workers_soon_ends():
    stage, series = overlapping()
    work(stage, series, 60, range(COUNT), kill)
    assert series.state == "failed" and len(series.failed) < 50


def test_the_volume_to_try_is_the_farthest_from_those_that_failed():
    assert farthest_from([0, 1], [range(10)]) == 9
    assert farthest_from([0, 1, 9], [range(4), range(4, 10)]) == 5
    assert farthest_from([8], [range(2, 4), range(7, 10)]) == 2
    assert farthest_from([0, 1], [range(2)]) is None


@pytest.mark.parametrize("is_lost", [True, False])
def test_volumes_with_an_unreadable_frame_let_the_others_pass_and_are_made_when_it_is_back(is_lost):
    def block(volume):
        volume.pacing.blocked_at = None if is_lost else 0

    stage, series = overlapping()
    segment = stage.farm.catalog.in_memory(inner_id(series.id, Kind.FRAMES, 0))
    stage.farm.losses.found(segment, ["projections/70", "projections/110"] * is_lost, [])
    work(stage, series, 60, [70, 110], block)
    assert (series.state, series.status().final_volumes) == ("reconstructing", without(70, 110))
    assert BLOCKED in stage.farm.statuses.of(series).warnings
    stage.farm.losses.found(segment, [], [])
    work(stage, series, 15)
    assert series.state == "complete"
