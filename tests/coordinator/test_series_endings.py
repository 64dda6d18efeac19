"""A series goes on while it can, then comes to rest, and tells the truth about it."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import asdict

from slicefarm.blobs.manifests import MANIFEST_MISSING
from slicefarm.coordinator.api.public import put_rerun, put_scan
from slicefarm.model.acquisitions import Opening
from slicefarm.model.api import Absent
from slicefarm.model.errors import Problem
from slicefarm.model.events import EVENTS_PREFIX, events_in
from slicefarm.model.messages.stores import SavedFrames
from slicefarm.model.recipe import Rerun
from slicefarm.model.records import MANIFEST_SLOT
from slicefarm.model.segments import Kind, inner_id, segment_name
from slicefarm.model.versions import PARTS_OF_SERIES
from slicefarm.net.calls import handshake_of, node_session
from tests.coordinator.stage import Stage, record_frames, under
from tests.coordinator.terms import next_term
from tests.coordinator.test_segments import WINDOW, acquiring, publish_open_volumes, records_of
from tests.coordinator.test_series_admission import series as series_settings


def send(stage, series, projections):
    home, at = inner_id(series.id, Kind.FRAMES, 0), stage.farm.clocks.at(stage.farm.unix_s)
    record_frames(stage.ledger, home, records_of(projections), at)
    stage.farm.frames.reported(SavedFrames(home, records_of(projections), at))


def cancelled(stage, projections):
    series = acquiring(stage, projections)
    stage.farm.lifecycle.scan_cancelled(series)
    for segment in list(series.segments.values()):
        stage.farm.segments.end(series, segment)
    stage.farm.segments.wound_up(series)
    return series, stage.farm.catalog.in_memory(inner_id(series.id, Kind.FRAMES, 0))


def work_off(stage, series, but=None):
    for _ in range(50):
        stage.settle()
        stage.wait(0.1)
        for volume in [each for each in series.open.values() if but not in each.projections]:
            for row in sorted(volume.unpublished) if not (volume.unsaved or volume.failures.verdict) else ():
                stage.result("w0", volume, row)
    return series.status()


def fail_open_volumes(stage, series):
    for volume in series.open.values():
        volume.failures.verdict = "It lacked memory."
    stage.wait(0.1)


def test_a_series_tries_again_after_many_failed_volumes():
    series = acquiring(stage := Stage(), range(8 * WINDOW))
    fail_open_volumes(stage, series)
    assert len(series.failed) == 8
    send(stage, series, range(8 * WINDOW, 11 * WINDOW))
    stage.farm.segments.end_at(series, 11 * WINDOW)
    stage.wait(1)
    assert not series.open
    stage.wait(20)
    assert list(series.open) == [10]
    assert (work_off(stage, series).final_volumes, series.state) == (3, "failed")


def test_a_series_whose_every_volume_fails_ends_without_trying_them_all():
    series = acquiring(stage := Stage(), range(100 * WINDOW))
    stage.farm.segments.end_at(series, 100 * WINDOW)
    for _ in range(1000):
        fail_open_volumes(stage, series)
    assert series.state == "failed" and len(series.failed) < 50


def test_a_preview_does_not_keep_a_series_from_stalling():
    stage = Stage(stall_after_s=2)
    series = stage.accept("g/a", series_settings(10, rows=2, columns=16, window=WINDOW, center=None))
    stage.save(series, ["flats/0"])
    send(stage, series, range(1, 3 * WINDOW))
    stage.farm.volumes.preview_requested(series, series.volume(2, None))
    stage.wait(3)
    assert series.state == "stalled"


def test_a_rerun_counts_only_frames_that_were_saved():
    rerun = (stage := Stage()).rerun("g/b", acquiring(stage, range(3 * WINDOW)), volumes=2)
    assert (work_off(stage, rerun).saved_frames, rerun.state) == (3 * WINDOW + 1, "complete")
    stage.fail_over()
    assert stage.farm.catalog.in_memory(rerun.id).saved_frames == 3 * WINDOW + 1


def test_a_late_finish_is_no_part_of_the_tail():
    series = acquiring(stage := Stage(), range(WINDOW))
    send(stage, series, range(WINDOW, 2 * WINDOW))
    stage.wait(1)
    publish_open_volumes(stage, series)
    stage.wait(20)
    stage.farm.segments.end_at(series, 2 * WINDOW)
    assert work_off(stage, series).tail_s == pytest.approx(1, abs=0.11)


async def test_the_next_leader_knows_when_the_last_projection_came():
    series = acquiring(stage := Stage(), range(WINDOW))
    stage.farm.segments.end_at(series, 2 * WINDOW)
    stage.wait(10)
    send(stage, series, range(WINDOW, 2 * WINDOW))
    stage.settle()
    clocks, now_s = stage.farm.clocks, stage.farm.unix_s
    async with next_term(stage) as term:
        assert (await term.scan("g/a")).last_frame.ago_s(clocks, now_s + 3)[1] == pytest.approx(3)


async def test_a_series_that_is_deleted_while_it_is_finished_gets_410():
    acquiring(stage := Stage(), range(WINDOW))
    stage.settle()
    async with next_term(stage) as term:
        finishing = asyncio.create_task(term.series.finish(series := await term.scan("g/a"), WINDOW))
        await asyncio.sleep(0)
        stage.farm.lifecycle.scan_deleted(series)
        with pytest.raises(Problem, match="deleted"):
            await finishing


def test_the_event_archived_waits_for_the_segments():
    series, _ = cancelled(stage := Stage(archive_dir="/archive"), range(WINDOW))

    def events():
        stage.settle()
        return [each.event.event for each in events_in(under(stage.ledger, EVENTS_PREFIX))]

    stage.farm.upkeep.archiving_requested(series)
    stage.farm.upkeep.scan_archived(series)
    assert events() == ["accepted", "cancelled"]
    stage.farm.segments.errand_done(series.header)
    assert events() == ["accepted", "cancelled", "archived"]


def test_a_lost_frame_costs_a_rerun_only_the_volumes_that_need_it():
    series, segment = cancelled(stage := Stage(), range(240))
    stage.farm.losses.found(segment, ["projections/70"], [])
    status = work_off(stage, stage.rerun("g/b", series, window=60, stride=1), but=70)
    assert (status.state, status.final_volumes) == ("failed", 121)
    assert "projections/70, which is lost" in status.warnings[0]


def test_an_incomplete_rerun_makes_each_volume_that_has_projections():
    series, _ = cancelled(stage := Stage(), set(range(3 * WINDOW)) - {5, *range(WINDOW, 2 * WINDOW)})
    status = work_off(stage, rerun := stage.rerun("g/b", series, incomplete=True))
    assert (status.state, status.final_volumes, list(rerun.failed)) == ("failed", 2, [1])
    assert [rerun.volume(number, None).settings.lost_frames for number in (0, 2)] == [1, 0]


def test_a_lost_flat_does_not_matter_to_a_rerun_with_other_flats():
    series, _ = cancelled(stage := Stage(), range(WINDOW))
    stage.save(lender := stage.accept("g/c", series.volume_settings))
    stage.farm.losses.found(series, ["flats/0"], [])
    stage.farm.accepting.rerun_requested("g/b", series, Rerun(flats_from="g/c"), "b" * 16, lender=lender)
    assert work_off(stage, stage.farm.catalog.open["b" * 16]).state == "complete"


async def test_a_reruns_volume_gives_no_recipe_while_the_original_is_out_of_reach():
    series = acquiring(stage := Stage(), range(WINDOW))
    work_off(stage, stage.rerun("g/b", series, volumes=1))

    async def out_of_reach(name):
        raise Problem(503, MANIFEST_MISSING, "The archive is away.")

    async with next_term(stage) as term:
        volume, term.scan = await term.series.volume(await term.scan("g/b"), 0), out_of_reach
        await term.series.recall_frames(volume)
        with pytest.raises(Problem, match="is away"):
            await term.series.recall_frames(volume, must_know=True)


def test_a_rerun_does_not_wait_for_a_segment_whose_manifest_is_lost():
    series, segment = cancelled(stage := Stage(), range(WINDOW))
    series.course.projections.note_whole(1)  # It is not in memory.
    name = segment_name(series.name, inner_id(series.id, Kind.FRAMES, 1))
    stage.farm.losses.lost[name] = Absent(1, 0, [MANIFEST_SLOT])
    status = work_off(stage, stage.rerun("g/b", series, stride=segment.extent.stop))
    assert (status.state, status.final_volumes) == ("failed", 1) and "manifest is lost" in status.warnings[0]


@pytest.mark.parametrize("what", ["scan", "rerun"])
async def test_what_older_nodes_would_get_wrong_waits_until_the_upgrade_is_finalised(what):
    acquiring(stage := Stage(), range(WINDOW))
    stage.settle()
    handler, names, body = {
        "scan": (
            put_scan,
            {"name": "b"},
            Opening(**asdict(series_settings(10, rows=2, columns=16, earlier_projections=5))),
        ),
        "rerun": (put_rerun, {"name": "a", "rerun": "b"}, Rerun(incomplete=True)),
    }[what]
    request = make_mocked_request("PUT", "/", match_info={"group": "g", **names})
    async with next_term(stage) as term, node_session(stage.config) as session:
        term.stores, term.manifests.write_sidecar = SimpleNamespace(session=session), AsyncMock()
        with patch("slicefarm.coordinator.api.public.read_json", return_value=body):
            with pytest.raises(Problem, match="slicefarm finalize"):
                await handler(term, request)
            handshake_of(session).learn(PARTS_OF_SERIES)
            stage.wait(1)
            assert (await handler(term, request)).status == 201


async def test_the_tail_counts_from_a_last_frame_that_comes_in_with_its_segment():
    series = acquiring(stage := Stage(), range(WINDOW - 1))
    stage.farm.segments.end_at(series, WINDOW)
    stage.wait(stage.farm.config.stall_after_s + 1)
    stage.settle()
    async with next_term(stage) as term:
        series, home = await term.scan("g/a"), inner_id(series.id, Kind.FRAMES, 0)
        stage.wait(10)
        record_frames(stage.ledger, home, records_of([WINDOW - 1]), stage.farm.clocks.at(stage.farm.unix_s))
        await term.series.segment(series, Kind.FRAMES, 0)
        assert not series.unsaved and stage.farm.tails.so_far_s(series) < 1


async def test_a_segment_with_known_gaps_is_loaded_again_only_if_a_frame_has_filled_one():
    stage, count = Stage(), 600
    series = stage.accept("g/a", series_settings(9 * count, rows=1, columns=16, fps=1000, window=WINDOW, stride=8192))
    for number in range(count):
        record_frames(stage.ledger, home := inner_id(series.id, Kind.FRAMES, number), records_of([8192 * number + 1]))
        stage.farm.frames.reported(SavedFrames(home, records_of([8192 * number + 1]), {"store": 1.0}))
    stage.farm.segments.rest(series, 0)
    stage.settle()
    async with next_term(stage) as term:
        await term.series.learn_all_gaps(series := await term.scan("g/a"))
        await term.settle()
        record_frames(stage.ledger, filled := inner_id(series.id, Kind.FRAMES, 3), records_of([3 * 8192]))
        with patch.object(term, "_build", wraps=term._build) as build:
            await term.series.learn_all_gaps(series)
        assert [call.args[0].header.id for call in build.call_args_list] == [filled]
        assert series.saved_projections == count + 1


def test_an_incomplete_rerun_of_a_finished_series_stops_at_the_last_window_with_a_frame():
    series = acquiring(stage := Stage(), range(2 * WINDOW + 5))
    stage.farm.segments.end_at(series, 6 * WINDOW)
    status = work_off(stage, stage.rerun("g/b", series, incomplete=True, at_once=True))
    assert (status.state, status.volumes, status.final_volumes) == ("complete", 3, 3)


def test_it_is_refused_while_the_rest_of_those_frames_may_be_on_their_way():
    series = acquiring(stage := Stage(), range(2 * WINDOW))
    stage.farm.segments.end_at(series, 6 * WINDOW)
    with pytest.raises(Problem, match="still acquiring"):
        stage.rerun("g/b", series, incomplete=True)
