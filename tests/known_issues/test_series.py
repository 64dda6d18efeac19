"""Open bugs of series."""

from slicefarm.model.blanks import blank_digest
from slicefarm.model.messages.stores import SavedFrames
from slicefarm.model.records import Record
from slicefarm.model.segments import Kind, inner_id
from tests.coordinator.stage import HOLDERS, Stage, record_frames
from tests.coordinator.terms import next_term
from tests.coordinator.test_segments import WINDOW, acquiring
from tests.coordinator.test_series_endings import work_off
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
async def test_a_reruns_volume_keeps_its_recipe_when_the_original_is_deleted():
    series = acquiring(stage := Stage(), range(1, WINDOW))
    zeros = {"projections/0": Record(blank_digest(series.declared.rows, series.declared.row_bytes), HOLDERS)}
    record_frames(stage.ledger, home := inner_id(series.id, Kind.FRAMES, 0), zeros)
    stage.farm.frames.reported(SavedFrames(home, zeros, {"store": 1.0}))
    assert work_off(stage, rerun := stage.rerun("g/b", series, volumes=1)).state == "complete"
    assert rerun.volume(0, None).settings.skip_projections == (0,)
    stage.farm.lifecycle.scan_deleted(series)
    stage.settle()
    async with next_term(stage) as term:
        await term.series.recall_frames(volume := await term.series.volume(await term.scan("g/b"), 0), must_know=True)
        with the_bug():
            assert volume.recipe().settings.skip_projections == (0,)
