"""A series and its segments, with no audit to make up for anything."""

import asyncio
import json
from types import SimpleNamespace

import pytest
from aiohttp.test_utils import make_mocked_request

from slicefarm.coordinator.api.events import get_events
from slicefarm.coordinator.api.series import get_volume
from slicefarm.coordinator.manifests import ManifestWriter
from slicefarm.model.errors import Problem
from slicefarm.model.messages.stores import SavedFrames
from slicefarm.model.records import Record
from slicefarm.model.segments import SEGMENT_RECORDS, Kind, inner_id
from slicefarm.net.server import GROUP
from tests.coordinator.stage import HOLDERS, Stage, record_frames
from tests.coordinator.terms import next_term
from tests.coordinator.test_series_admission import series

WINDOW = 16


def records_of(projections):
    return {f"projections/{index}": Record(f"{index:032x}", HOLDERS) for index in projections}


def acquiring(stage, projections):
    scan = stage.accept("g/a", series(10, rows=2, columns=16, fps=1000, window=WINDOW))
    stage.save(scan, ["flats/0"])
    record_frames(stage.ledger, scan.id, scan.records)
    record_frames(stage.ledger, home := inner_id(scan.id, Kind.FRAMES, 0), records_of(projections))
    stage.farm.frames.reported(SavedFrames(home, records_of(projections), {"store": 1.0}))
    return scan


def publish_open_volumes(stage, scan):
    for volume in list(scan.open.values()):
        for row in sorted(volume.unpublished):
            stage.result("w0", volume, row)


async def by_status(term):
    return (await term.status("g/a")).state


async def by_event(term):
    request = make_mocked_request("GET", "/")
    request[GROUP] = None
    return json.loads((await get_events(term, request)).body)["events"][-1]["event"]


@pytest.mark.parametrize("ask", [by_status, by_event])
@pytest.mark.parametrize("state", ["complete", "cancelled"])
async def test_nobody_hears_of_a_series_end_before_all_its_folders_have_manifests(state, ask):
    scan_id, written = acquiring(stage := Stage(), range(2 * WINDOW)).id, []
    stage.settle()

    async def put_copy(store, folder, batch):
        written.append(folder)

    async with next_term(stage) as term:
        term.manifests = ManifestWriter(term, SimpleNamespace(put_copy=put_copy, archive_identity=""))
        stage.wait(1)
        publish_open_volumes(stage, scan := await term.scan("g/a"))
        if state == "complete":
            await term.series.finish(scan, 2 * WINDOW)
            stage.wait(0.1)
        stage.farm.lifecycle.scan_cancelled(scan)
        assert await ask(term) == state
        assert set(written[:-2]) == {inner_id(scan_id, kind, 0) for kind in (Kind.FRAMES, Kind.SLICES)}
        assert written[-2:] == [scan_id] * 2


async def test_a_reader_who_waits_for_a_volume_beyond_the_end_is_refused_once_that_is_known():
    acquiring(stage := Stage(), range(2 * WINDOW))
    stage.settle()
    request = make_mocked_request("GET", "/?wait=100", match_info={"group": "g", "name": "a", "volume": "7"})
    async with next_term(stage) as term:
        waiting = asyncio.create_task(get_volume(term, request))
        await asyncio.sleep(1)
        await term.series.finish(await term.scan("g/a"), 2 * WINDOW)
        with pytest.raises(Problem, match="7 is out of range"):
            await asyncio.wait_for(waiting, 5)


def test_a_whole_segment_does_not_go_to_the_archive_by_its_own_age():
    scan = acquiring(stage := Stage(archive_dir="/archive", archive_after_s=1), range(SEGMENT_RECORDS))
    stage.wait(2)
    segment = stage.farm.catalog.in_memory(inner_id(scan.id, Kind.FRAMES, 0))
    assert segment.header.ended and not stage.farm.planner.belongs_in_archive(segment.header)
    stage.farm.lifecycle.scan_cancelled(scan)
    assert stage.farm.planner.belongs_in_archive(scan.header)


def test_a_frame_that_comes_with_its_loaded_segment_opens_its_volumes_also_in_a_rerun():
    scan = acquiring(stage := Stage(), set(range(3 * WINDOW)) - {5})
    rerun = stage.rerun("g/b", scan, filter="hann")
    stage.settle()
    stage.wait(0.2)
    assert set(scan.open) == set(rerun.open) == {1, 2}

    segment = scan.segments[inner_id(scan.id, Kind.FRAMES, 0)]
    segment.take_new(records_of([5]))  # As when it is read from the ledger, and no store has reported the frame.
    stage.farm.scan_loaded(stage.farm.catalog.entry(segment.name), segment)
    stage.wait(0.1)
    assert 0 in scan.open and 0 in rerun.open
