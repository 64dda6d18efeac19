"""A backup has caught a series on its way, and the leader changes at any point of the rebuild."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from slicefarm.blobs.protocol import Listing
from slicefarm.coordinator.core.scan_values import build_scan, compacted_values
from slicefarm.coordinator.core.upkeep.archiving import how_far
from slicefarm.coordinator.core.upkeep.repair import sound_copies
from slicefarm.coordinator.core.upkeep.reviving import frames_among, receipts_to_seek, versions_among
from slicefarm.coordinator.upkeep import rebuilder
from slicefarm.coordinator.upkeep.adopter import Adopter, Found
from slicefarm.coordinator.upkeep.declarer import declare
from slicefarm.model.errors import Problem
from slicefarm.model.labels import Label, Rebuilt
from slicefarm.model.messages.stores import SavedFrames
from slicefarm.model.records import Record
from slicefarm.model.segments import Kind, inner_id
from slicefarm.model.sidecars import receipt_of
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


async def test_a_scan_that_is_deleted_during_a_rebuild_is_not_missed(monkeypatch):
    stage = Stage()
    folders = [stage.accept(name, settings()).id for name in ("g/deleted", "g/unreadable")]
    stage.settle()

    async def find(_, scan_id, __):
        if scan_id == folders[0]:
            term.farm.lifecycle.scan_deleted(await term.scan("g/deleted"), None)
        raise Problem(503, "unavailable", "Its folder cannot be read.")

    monkeypatch.setattr(rebuilder._Rebuilder, "_find", find)
    monkeypatch.setattr(rebuilder._Rebuilder, "_ask_all", AsyncMock(side_effect=[{}, {HOLDERS[0]: folders}]))
    monkeypatch.setattr(rebuilder.Rejoiner, "run", AsyncMock())
    monkeypatch.setattr(rebuilder, "share_revocations", AsyncMock())
    async with next_term(stage) as term:
        term.stores, term.running_tier = Mock(), Mock()
        await rebuilder._Rebuilder(term, progress := Rebuilt()).run()
    assert [*progress.left] == progress.lacking == folders[1:]


@pytest.mark.parametrize("angle_deg", [None, 0.5])
async def test_a_scans_new_frames_are_listed_as_winners_each_time_that_it_stalls(angle_deg):
    stage, listings = Stage(), {HOLDERS[0]: Listing(set(), set(), "")}
    scan = stage.accept("g/a", replace(settings(), measured_angles=bool(angle_deg)))
    term = AsyncMock(farm=stage.farm)
    for version, index, sidecars in (6, 0, 1), (7, 0, 1), (7, 1, 2), (8, 2, 3), (8, 3, 4), (8, 3, 4):
        scan.take_new({f"projections/{index}": Record("f" * 32, HOLDERS, angle_deg=angle_deg)})
        stage.farm.upkeep.scan_halted(scan)
        term.stores.handshake.version = version
        await declare(term, scan, listings)
        assert term.stores.put_copy.await_count - 1 == len(sound_copies(listings, "winners")) == sidecars


@pytest.mark.parametrize("version", [6, 7, 8])
async def test_each_leader_prepares_a_stalled_scan_anew_while_an_earlier_release_may_have_led_in_between(version):
    scan = (stage := Stage()).accept("g/a", settings())
    stage.farm.catalog.change_header(scan, is_labelled=True)  # As 0.10.0 marks it, even before a return to 0.9.0.
    scan.take_new({"projections/0": Record("f" * 32, HOLDERS)})
    stage.farm.upkeep.scan_halted(scan)
    (term := AsyncMock(farm=stage.farm)).stores.handshake.version = version
    assert stage.farm.planner.has_work(scan.name, scan.header)
    await declare(term, scan, {HOLDERS[0]: Listing(set(), set(), "")})
    assert not stage.farm.planner.has_work(scan.name, scan.header)
    stage.settle()
    async with next_term(stage) as term:
        assert term.farm.planner.has_work(scan.name, (await term.entry(scan.name)).header) == (version < 8)


async def test_the_angles_of_a_scan_that_never_stalls_go_to_the_stores_until_the_upgrade_is_final():
    stage, listings = Stage(), {HOLDERS[0]: Listing(set(), set(), "")}
    scan, term = stage.accept("g/a", replace(settings(), measured_angles=True)), AsyncMock(farm=stage.farm)
    for index, (version, sidecars) in enumerate([(7, 1), (8, 2), (8, 2)]):
        scan.take_new({f"projections/{index}": Record("f" * 32, HOLDERS, angle_deg=0.5)})
        term.stores.handshake.version = version
        await declare(term, scan, listings)
        assert len(sound_copies(listings, "winners")) == sidecars


@pytest.mark.parametrize(
    ("sound", "damaged", "winners", "receipts", "chosen"),
    [
        ("b", "", "ab", "ab", "b"),  # It was retaken after a restore, and the first pixels were dropped.
        ("b", "", "a", "ab", "b"),
        ("b", "", "a", "a", None),  # The winner is lost, and a refused frame is left.
        ("b", "", "a", "", None),
        ("b", "a", "ab", "ab", None),
        ("ab", "", "ab", "ab", None),
        ("ab", "", "a", "", "a"),
    ],
)
def test_a_winner_that_is_gone_gives_way_only_to_a_frame_that_was_recorded(sound, damaged, winners, receipts, chosen):
    holders, damaged = {f"flats.0.{it}": ["s0"] for it in sound}, {f"flats.0.{it}" for it in damaged}
    versions = versions_among(holders, damaged, None, [{"flats/0": Record(it, ())} for it in winners])
    found = receipts_to_seek("id", versions) & {receipt_of("id", "flats/0", it, None) for it in receipts}
    expected = ({"flats/0": Record(chosen, ("s0",))}, set()) if chosen else ({}, {"flats/0"})
    assert frames_among("id", holders, damaged, versions, found) == expected
