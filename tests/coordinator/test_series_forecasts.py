"""A series counts for the work that it will bring, at the times when it will."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from slicefarm.coordinator.core.admitting.timetable import Timetable
from slicefarm.coordinator.core.leases.standing import MOST_GROWING
from slicefarm.coordinator.core.measuring.archive import reading_bytes
from slicefarm.model.errors import Problem
from slicefarm.model.messages.stores import SavedFrames
from slicefarm.model.records import Record
from slicefarm.model.scan import MAX_DEADLINE_S, ScanSettings
from slicefarm.model.segments import frame_home
from tests.coordinator.stage import HOLDERS, Stage, settings
from tests.coordinator.test_admission import refusal


@pytest.fixture
def stage():
    """Its workers together add 38 projections of 12 x 256 pixels in a second."""
    stage = Stage(workers=0)
    stage.workers = {f"w{n}": {"gups": 0.01} for n in range(3)}
    stage.wait(0.2)
    return stage


def narrow(projections, fps, window, rows=12, columns=256, **fields):
    shape = {"rows": rows, "columns": columns, "center": columns / 2, "flats": 1, "fps": fps, "window": window}
    return ScanSettings(angle_start_deg=0, angle_step_deg=180 / window, max_projections=projections, **shape | fields)


def send(stage, scan, projections, flats=("flats/0",)):
    stage.save(scan, flats)
    for place in (f"projections/{index}" for index in projections):
        records = {place: Record(place.encode().hex(), HOLDERS)}
        stage.farm.frames.reported(SavedFrames(frame_home(scan.id, place), records, {"store": 1.0}))


def queue(stage):
    return [scan.name for scan in stage.farm.catalog.active()]


def follower_of(stage, projections, **asked):
    source = stage.accept("g/series", narrow(20_000, 20, 90, stride=1800))
    send(stage, source, projections[:10])
    follower = stage.rerun("g/fine", source, stride=90, **asked)
    stage.settle()
    send(stage, source, projections[10:])
    return source, follower


@pytest.mark.parametrize("sent", [range(50), [k for k in range(3000) if k % 80]], ids=["no_volume", "gaps"])
def test_a_rerun_of_a_stalled_series_keeps_nobody_out_and_delays_nobody_when_it_resumes(stage, sent):
    source, follower = follower_of(stage, sent)
    stage.wait(70)
    assert source.state == "stalled"
    stage.accept("h/live", settings(12, 256, 600, fps=100, deadline_s=30))
    send(stage, source, [3000])
    stage.wait(1)
    assert queue(stage)[0] == "h/live" and not follower.has_stopped


def test_a_live_scan_passes_a_rerun_that_follows_a_series_only_if_that_has_no_deadline(stage):
    source, follower = follower_of(stage, range(50))
    live = settings(12, 256, 600, fps=100)
    assert refusal(stage, "h/live", live)
    stage.farm.admission.waiting.clear()
    stage.farm.lifecycle.scan_cancelled(follower)
    stage.rerun("g/patient", source, stride=90, deadline_s=MAX_DEADLINE_S)
    stage.accept("h/live", live)
    assert queue(stage) == ["g/series", "h/live", "g/patient"]


@pytest.mark.parametrize(("lacking", "listed"), [(999, {}), (500, {"projections": [500]})])
def test_a_series_with_a_backlog_that_waits_for_one_frame_lets_other_groups_pass(stage, lacking, listed):
    long = stage.accept("g/series", narrow(1000, 200, 90, stride=5, deadline_s=MAX_DEADLINE_S))
    send(stage, long, (k for k in range(1000) if k != lacking))
    stage.wait(1)
    small = settings(6, 256, 100, fps=50)
    stage.accept("h/small", small)
    stage.wait(15)
    assert queue(stage) == ["h/small", "g/series"] and long.status().missing_frames == listed


@pytest.mark.parametrize(("ends_s", "fits"), [(4, False), (15, False), (70, True), (110, False), (170, True)])
def test_a_scan_fits_in_the_gaps_of_a_series_and_not_beside_its_volumes(stage, ends_s, fits):
    stage.accept_first("g/series", narrow(40_000, 100, 400, rows=30, stride=10_000))
    small = settings(6, 256, 100, fps=100 / ends_s, deadline_s=8)
    assert stage.accept("h/small", small) if fits else refusal(stage, "h/small", small)["resource"] == "compute"


def test_a_volume_that_is_shorter_than_a_step_of_the_forecast_still_counts(stage):
    stage.accept_first("g/series", narrow(1_000_000, 100, 400, rows=30, stride=10_000))
    assert refusal(stage, "h/slow", settings(1, 64, 700, fps=701 / 7010, deadline_s=8))
    assert stage.accept("h/slow", settings(1, 64, 700, fps=701 / 7010))


def test_a_lone_volume_counts_when_its_frames_come_and_not_at_the_end_of_the_series(stage):
    stage.accept_first("g/series", narrow(40_000, 100, 400, rows=30, volumes=1))
    assert refusal(stage, "h/small", settings(6, 256, 100, fps=25, deadline_s=8))


def test_only_a_few_overlapping_volumes_are_summed_while_their_frames_come(stage):
    told = refusal(stage, "g/a", narrow(687, 15, 600, 3, 128, stride=3, deadline_s=8))
    assert told["resource"] == "compute" and 20 < told["needed"] < 40  # It takes 20 s on all three workers.
    assert stage.accept("g/a", narrow(687, 15, 600, 3, 128, stride=told["stride"], deadline_s=8))


def test_a_few_overlapping_volumes_need_no_longer_deadline_than_one(stage):
    assert stage.accept("g/a", narrow(687, 15, 600, 21, 128, stride=29, deadline_s=14))


def test_a_series_whose_flats_come_last_has_all_its_computing_in_its_tail(stage):
    with pytest.raises(Problem, match="Send the flats first"):
        stage.accept("g/a", narrow(900, 22, 90, deadline_s=8, flats_last=True))
    assert stage.farm.accepting.dry_run_requested("g/a", narrow(900, 22, 90, deadline_s=8)) < 4
    assert 24 < stage.farm.accepting.dry_run_requested("g/a", narrow(900, 22, 90, flats_last=True)) < 40


def test_flats_that_turn_out_to_come_last_count_against_later_scans(stage):
    send(stage, cold := stage.accept("g/a", narrow(900, 10, 90)), range(50), flats=())
    stage.wait(0.2)
    cold.delayed_s = math.inf
    assert refusal(stage, "h/small", settings(6, 256, 100, fps=100 / 90, deadline_s=8))


def test_a_rerun_of_an_archived_series_must_read_all_the_volumes_that_it_has(stage):
    send(stage, source := stage.accept("g/a", narrow(90_000, 100, 90, 1, 16)), range(900))
    stage.farm.lifecycle.scan_cancelled(source)
    source.header = replace(source.header, archive="done")
    stage.farm.fleet.meters.archive.probed(reading_bytes(9.1, 32))  # Ten seconds for each of ten volumes.
    with pytest.raises(Problem, match="archive is too slow"):
        stage.rerun("g/again", source)
    assert stage.rerun("g/again", source, deadline_s=130)


@pytest.mark.parametrize("seed", range(20))
def test_a_timetable_adds_up_its_volumes(seed):
    window_s, stride_s, end_s = np.random.default_rng(seed).uniform([0.1, 0.1, 0], [20, 5, 30])
    table = Timetable(due=2, coming=seed, next_end_s=end_s, window_s=window_s, stride_s=stride_s, acquiring_s=150)
    times_s, ends_s = np.linspace(0, 150, 500), end_s + stride_s * np.arange(seed)
    opened_s = ends_s - window_s
    opened_s[MOST_GROWING:] = np.maximum(opened_s[MOST_GROWING:], ends_s[:-MOST_GROWING])
    shares = np.clip((times_s[:, None] - opened_s) / (ends_s - opened_s), 0, 1)
    assert table.addable(times_s) == pytest.approx(2 + shares.sum(axis=1))
    assert (table.whole(times_s) == 2 + (shares == 1).sum(axis=1)).all()


@pytest.mark.parametrize("sent", [range(50), [k for k in range(3000) if k % 80]], ids=["no_volume", "gaps"])
def test_a_rerun_of_a_stalled_series_says_what_it_waits_for(stage, sent):
    _, follower = follower_of(stage, sent)
    stage.wait(70)
    status = stage.farm.statuses.of(follower)
    assert status.time_left_s is None and "waits for frames of 'g/series'" in status.warnings[0]
