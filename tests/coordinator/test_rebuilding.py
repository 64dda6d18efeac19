"""A backup has caught a series on its way, and the leader changes at any point of the rebuild."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from slicefarm.coordinator.core.scan_values import build_scan, compacted_values
from slicefarm.coordinator.core.upkeep.archiving import how_far
from slicefarm.coordinator.upkeep import rebuilder
from slicefarm.coordinator.upkeep.adopter import Adopter, Found
from slicefarm.model.errors import Problem
from slicefarm.model.labels import Label, Rebuilt
from slicefarm.model.messages.stores import SavedFrames
from slicefarm.model.records import Record
from slicefarm.model.segments import Kind, inner_id
from tests.coordinator.stage import HOLDERS, Stage, record_frames, settings
from tests.coordinator.terms import next_term
from tests.coordinator.test_segments import WINDOW, acquiring, publish_open_volumes, records_of


class Restore:
    def __init__(self, ending):
        scan = acquiring(stage := Stage(), range(WINDOW + 3))
        publish_open_volumes(stage, scan)
        stage.settle()
        backup, segments = dict(stage.ledger), list(scan.segments.values())
        self.frames_id = inner_id(scan.id, Kind.FRAMES, 0)
        stage.farm.frames.reported(SavedFrames(self.frames_id, records_of(range(3 * WINDOW)), {"store": 1.0}))
        publish_open_volumes(stage, scan)
        if ending == "complete":
            stage.farm.segments.end_at(scan, 3 * WINDOW)
            stage.wait(0.1)
        stage.farm.lifecycle.scan_cancelled(scan)
        for segment in segments:
            stage.farm.segments.end(scan, segment)
        self.stage, stage.ledger, self.truth, self.progress = stage, backup, counts(scan), Rebuilt()
        self.values = {each.id: compacted_values(each) for each in (scan, *segments)}
        self.found = {
            each.id: Found(Label(each.name, each.header, ""), Record("ab", HOLDERS), how_far(each))
            for each in (scan, *segments)
        }

    def adopter(self, term):
        async def read(scan_id, *_):
            return self.values[scan_id]

        async def labelled(scan_id, _):
            label = self.found[scan_id].label
            return label, build_scan(label.name, label.header, self.values[scan_id])

        term._reader, term.salvage.labelled = SimpleNamespace(read=read), labelled
        return Adopter(term, self.progress, self.found)


def counts(series):
    status = series.status()
    return status.state, status.projections, status.saved_frames, status.final_volumes, status.final_slices


@pytest.mark.parametrize(("ending", "steps"), list(itertools.product(["complete", "cancelled"], range(3))))
async def test_a_series_has_its_true_length_wherever_the_leader_changes(ending, steps):
    own, *segments = (restore := Restore(ending)).found.values()
    assert restore.truth[0] == ending
    for some in (segments[:steps], segments):
        async with next_term(restore.stage) as term:
            await (adopter := restore.adopter(term)).adopt(own)
            series = await term.scan("g/a")
            for segment in some:
                await adopter.adopt(segment, series)
            loaded = [await term.scan(segment.label.name) for segment in segments]
            restore.stage.wait(1)
            assert counts(series) == restore.truth
            if some != segments:
                with pytest.raises(Problem, match=f"lacks the manifests of {2 - steps} of its folders"):
                    await adopter.wind_up(series)
    assert [len(each.records) for each in loaded] == [3 * WINDOW, 6]
    assert restore.progress == Rebuilt(returned=1)


@pytest.mark.parametrize("index", [2 * WINDOW, 4 * WINDOW], ids=["other bytes", "beyond its end"])
async def test_a_series_that_was_sent_another_frame_since_the_restore_keeps_it_and_goes_on(index):
    own, *_ = (restore := Restore("complete")).found.values()
    record_frames(restore.stage.ledger, restore.frames_id, {f"projections/{index}": Record("f" * 32, HOLDERS)})
    async with next_term(restore.stage) as term:
        with (adopter := restore.adopter(term)).halting([series := await term.scan("g/a")]):
            await adopter.adopt(own)
        assert "has gone on" in restore.progress.left[series.id]
        assert (series.state, series.saved_projections) == ("acquiring", WINDOW + 4)


async def test_a_cancelled_series_knows_its_gaps_as_soon_as_it_is_back():
    own, *segments = (restore := Restore("cancelled")).found.values()
    async with next_term(restore.stage) as term:
        await (adopter := restore.adopter(term)).adopt(own)
        series = await term.scan("g/a")
        for segment in segments:
            await adopter.adopt(segment, series)
        assert list(series.course.projections.gaps(range(4 * WINDOW))) == [range(3 * WINDOW, 4 * WINDOW)]


def test_a_failure_is_further_than_the_cancellation_that_a_rebuild_makes_of_a_rerun():
    scan, far = Stage().accept("g/a", settings()), []
    for phase in ("cancelled", "failed", "complete"):
        scan.header = replace(scan.header, phase=phase)
        far.append(how_far(scan))
    assert far[0] < far[1] < far[2]


async def test_the_outcome_of_an_interrupted_rebuild_is_not_given_to_the_next(monkeypatch):
    durations = [5, 0]

    async def run(self):
        await asyncio.sleep(durations.pop(0))
        self._progress.done = True

    monkeypatch.setattr(rebuilder._Rebuilder, "run", run)
    assert not (await rebuilder.rebuild(term := Mock())).done
    await asyncio.sleep(20)
    assert (await rebuilder.rebuild(term)).done and not durations


async def test_a_scan_that_a_rebuild_had_halted_goes_on_under_the_next_leader():
    stage = Stage()
    stage.save(scan := stage.accept("g/a", settings()))
    record_frames(stage.ledger, scan.id, scan.records)
    stage.farm.upkeep.scan_halted(scan)
    stage.settle()
    async with next_term(stage) as term:
        loops = asyncio.gather(term.keep_looking_at_stalled_scans(), term.keep_waking_stalled_scans())
        await asyncio.sleep(2)
        loops.cancel()
        await asyncio.gather(loops, return_exceptions=True)
        assert [each.name for each in term.farm.catalog.active()] == ["g/a"]


async def test_a_manifest_that_says_nothing_new_may_be_replaced_during_a_rebuild():
    own, *_ = (restore := Restore("cancelled")).found.values()
    async with next_term(restore.stage) as term:
        await (adopter := restore.adopter(term)).adopt(own)
        term.salvage.labelled = AsyncMock(return_value=None)
        await adopter.adopt(own)
    assert restore.progress == Rebuilt(returned=1)
