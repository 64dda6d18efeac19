"""What a volume of a re-run says of frames that belong to another scan."""

import numpy as np
import pytest
from msgspec.structs import replace

from slicefarm.coordinator.api.reading import _in_segment
from slicefarm.model.blanks import blank_digest
from slicefarm.model.errors import Problem
from slicefarm.model.messages.stores import SavedFrames
from slicefarm.model.segments import SEGMENT_ANGLES, Kind, inner_id
from tests.coordinator.stage import Stage, record_frames
from tests.coordinator.terms import next_term
from tests.coordinator.test_segments import WINDOW, acquiring, records_of
from tests.coordinator.test_series_admission import series as series_settings
from tests.coordinator.test_series_endings import cancelled, send, work_off


async def recipes_around_a_deletion(rows, is_measured):
    stage, planned = Stage(), series_settings(10, rows=rows, columns=16, fps=1000, window=40)
    stage.save(series := stage.accept("g/a", replace(planned, measured_angles=is_measured)), ["flats/0"])
    record_frames(stage.ledger, series.id, series.records)
    frames = records_of(range(40))
    if is_measured:
        frames = {slot: replace(it, angle_deg=k * 170 / 40) for k, (slot, it) in enumerate(frames.items())}
    frames["projections/0"] = replace(frames["projections/0"], digest=blank_digest(rows, planned.row_bytes))
    record_frames(stage.ledger, home := inner_id(series.id, Kind.FRAMES, 0), frames)
    stage.farm.frames.reported(SavedFrames(home, frames, {"store": 1.0}))
    rerun = stage.rerun("g/b", series, volumes=1)
    assert work_off(stage, rerun).state == "complete"
    before = rerun.volume(0, None).recipe().settings
    assert before.skip_projections == (0,) and (before.angles_deg[1] == 170 / 40) == is_measured
    stage.farm.lifecycle.scan_deleted(series)
    stage.settle()
    async with next_term(stage) as term:
        await term.series.recall_frames(volume := await term.series.volume(await term.scan("g/b"), 0), must_know=True)
        after = volume.recipe()
        assert any("only the planned angles" in each for each in after.warnings) == (after.settings != before)
        return before, after.settings


@pytest.mark.parametrize(("rows", "is_measured"), [(2, False), (2, True), (3, True)])
async def test_it_keeps_its_recipe_when_the_original_is_deleted(rows, is_measured):
    before, after = await recipes_around_a_deletion(rows, is_measured)
    assert after == before


async def test_more_measured_angles_than_one_segment_has_room_for_are_all_kept():
    window, count = 8192, SEGMENT_ANGLES // 8192 + 2
    stage, planned = Stage(), series_settings(9 * count, rows=1, columns=16, fps=1000, window=window)
    stage.save(series := stage.accept("g/a", replace(planned, measured_angles=True)), ["flats/0"])
    record_frames(stage.ledger, series.id, series.records)
    rerun = stage.rerun("g/b", series, volumes=count)
    for number in range(count):
        frames = records_of(numbers := range(number * window, (number + 1) * window))
        angles = [(k + k % 2 / 4) * 180 / window for k in numbers]
        frames = {slot: replace(it, angle_deg=at) for at, (slot, it) in zip(angles, frames.items(), strict=True)}
        record_frames(stage.ledger, home := inner_id(series.id, Kind.FRAMES, number), frames)
        stage.farm.frames.reported(SavedFrames(home, frames, {"store": 1.0}))
        work_off(stage, rerun)
    assert rerun.status().state == "complete"
    stage.farm.lifecycle.scan_deleted(series)
    stage.settle()
    async with next_term(stage) as term:
        last = await term.series.volume(rerun := await term.scan("g/b"), count - 1)
        await term.series.recall_frames(last, must_know=True)
        assert np.diff(last.recipe().settings.angles_deg) == pytest.approx(np.diff(angles))
        compacted = replace(rerun.header, summary=rerun.status())
        assert _in_segment(compacted, {"volume": str(count - 1), "row": "0"}) == last.stored_as("slices/0")


async def test_it_lists_its_missing_frames_once_the_rerun_has_ended():
    series, _ = cancelled(stage := Stage(), set(range(3 * WINDOW)) - {WINDOW + 5})
    assert work_off(stage, stage.rerun("g/b", series)).state == "failed"
    async with next_term(stage) as term:
        volume = await term.series.volume(rerun := await term.scan("g/b"), 1)
        assert await term.series.missing_from(rerun, volume, 0) == {"projections": [WINDOW + 5]}


def test_a_rerun_that_follows_without_a_pause_has_the_tail_of_its_last_volume():
    series = acquiring(stage := Stage(), range(WINDOW))
    rerun = stage.rerun("g/b", series, volumes=5)
    for number in range(1, 5):
        stage.settle()
        stage.wait(1)
        send(stage, series, range(number * WINDOW, (number + 1) * WINDOW))
    stage.wait(0.3)
    assert work_off(stage, rerun).state == "complete" and rerun.header.tail_s < 3


def test_a_volume_whose_series_is_deleted_during_a_request_gets_410():
    series = acquiring(stage := Stage(), range(WINDOW - 1))
    stage.farm.lifecycle.scan_deleted(series)
    with pytest.raises(Problem, match="was deleted"):
        stage.farm.statuses.of(series.volume(0, None))


def test_an_incomplete_rerun_counts_no_unsent_frame_outside_its_windows():
    series, _ = cancelled(stage := Stage(), sent := {*range(WINDOW), 5 * WINDOW - 1} - {4})
    rerun = stage.rerun("g/b", series, incomplete=True, volumes=1)
    assert rerun.status().saved_frames == len(sent) + 1
    assert (work_off(stage, rerun).saved_frames, rerun.state) == (len(sent) + 1, "complete")


async def test_it_lacks_the_frames_beyond_an_end_that_came_after_its_own():
    series = acquiring(stage := Stage(), range(WINDOW))
    stage.farm.lifecycle.scan_cancelled(stage.rerun("g/b", series))
    stage.farm.segments.end_at(series, WINDOW + 3)
    stage.settle()
    async with next_term(stage) as term:
        volume = await term.series.volume(rerun := await term.scan("g/b"), 1)
        assert await term.series.missing_from(rerun, volume, 0) == {"projections": list(volume.projections)}
