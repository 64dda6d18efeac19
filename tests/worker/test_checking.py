"""A worker's answers are those of one machine, however the rows are dealt and the frames arrive."""

from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from experiments.checks.scans import Made
from slicefarm.blobs.bands import pack_frame, row_shape
from slicefarm.coordinator.core.checks import Checks
from slicefarm.engine.check import check_scan, report_of
from slicefarm.model.messages.work import Task
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.worker.checking import Checker, _with_angles
from slicefarm.worker.job import Job
from slicefarm.worker.known_scan import KnownScan
from tests.bands import cut_band
from tests.engine.test_mixups import shaded

MADE = Made(rows=8, columns=64, angles=np.arange(90) * 2.0)
SETTINGS = replace(MADE.settings, skip_flats=(0,), skip_projections=(3, 40))
FRAMES = np.concatenate([MADE.read_band(kind, range(SETTINGS.count(kind)), range(8)) for kind in FRAME_KINDS])
BLOBS = [pack_frame("a", frame.tobytes(), row_shape(SETTINGS)) for frame in FRAMES]


@pytest.fixture
def checker():
    with ThreadPoolExecutor(1) as thread:
        yield Checker(thread)


@pytest.mark.parametrize("task_rows", [1, 3, 8])
async def test_last_answers_do_not_depend_on_tasks_or_on_the_order_of_frames(checker, task_rows):
    scan, answers = KnownScan("id", SETTINGS), []
    for start in range(0, 8, task_rows):
        job = Job(Task("id", start, min(8, start + task_rows)), scan, 64)
        for chunk in np.array_split(np.random.default_rng(start).permutation(len(FRAMES)), 7):
            checker.staged(job, {p: cut_band(BLOBS[p], job.task.rows) for p in chunk.tolist()}, now_s=0)
        answers += [await checker.last_answer(job, row) for row in job.task.rows]
    assert list(filter(None, answers)) == check_scan(SETTINGS, MADE.read_band)


async def test_a_task_that_begins_after_the_search_answers_as_one_that_began_before(checker):
    made = MADE.but(size=0.2, off_axis=0.95, center_px=6, given_px=None)
    frames = np.concatenate([made.read_band(kind, range(made.settings.count(kind)), range(8)) for kind in FRAME_KINDS])
    blobs = [pack_frame("a", frame.tobytes(), row_shape(SETTINGS)) for frame in frames]
    job = Job(Task("id", 0, 8), scan := KnownScan("id", made.settings), 64)
    scan.settings = replace(scan.settings, center=made.center + 3)
    checker.staged(job, {position: cut_band(blob, range(8)) for position, blob in enumerate(blobs)}, now_s=0)
    answers = [await checker.last_answer(job, row) for row in range(8)]
    assert list(filter(None, answers)) == check_scan(made.settings, made.read_band)


async def test_closing_flats_hold_up_no_early_answer_and_the_last_is_that_of_a_file(checker):
    made = Made(rows=2, columns=512, angles=np.arange(90) * 2.0)
    settings = replace(made.settings, closing_flats=2, flats_last=True)
    frames = np.concatenate([made.read_band(kind, range(settings.count(kind)), range(2)) for kind in FRAME_KINDS])
    bands = {p: cut_band(pack_frame("a", f.tobytes(), row_shape(settings)), range(2)) for p, f in enumerate(frames)}
    closing = {p: bands.pop(p) for p in range(settings.position("projections", 0))[-2:]}
    job = Job(Task("id", 0, 2), KnownScan("id", settings), 64)
    checker.staged(job, bands, now_s=0)
    assert [check.projections for _, check in await checker.early_answers([job], now_s=0)] == [89, 89]
    checker.staged(job, closing, now_s=1)
    answers = [await checker.last_answer(job, row) for row in range(2)]
    assert answers == check_scan(settings, made.read_band)


@pytest.mark.parametrize("seen", [59, 60, 89])
def test_an_answer_from_before_frames_of_zeros_were_skipped_gives_way(seen):
    skipping = replace(MADE.settings, skip_projections=tuple(range(60, 90)))
    early, last = (check_scan(settings, MADE.read_band)[0] for settings in (MADE.settings, skipping))
    checks, early = Checks(), replace(early, projections=seen)
    assert [checks.take(check, skipping) for check in (early, last, early)] == [True, True, False]
    assert checks.stored == [last]


async def test_early_answers_come_when_a_row_has_grown_enough_or_frames_stop(checker):
    job = Job(Task("id", 1, 2), KnownScan("id", SETTINGS), 64)

    async def examined_after(positions, now_s):
        if positions:
            checker.staged(job, {position: cut_band(BLOBS[position], range(1, 2)) for position in positions}, now_s)
        return [check.projections for _, check in await checker.early_answers([job], now_s)]

    assert await examined_after(range(25), now_s=0) == []
    assert await examined_after(range(25, 50), now_s=1) == [34]
    assert await examined_after(range(50, 52), now_s=2) == []
    assert await examined_after([], now_s=10) == [36]
    assert await examined_after([], now_s=20) == []


@pytest.mark.parametrize("is_measured", [False, True])
@pytest.mark.parametrize("missing", [[3], [0, 50, 51], [119]], ids=str)
async def test_early_answers_go_by_all_projections_that_have_come(checker, is_measured, missing):
    made = MADE.but(rows=2, angles=(angles := np.arange(120) * 3.0 + np.sin(np.arange(120))))
    settings = replace(made.settings, angles_deg=tuple(range(0, 360, 3)), measured_angles=True)
    settings, first = settings if is_measured else made.settings, settings.position("projections", 0)
    frames = np.concatenate([made.read_band(kind, range(settings.count(kind)), range(2)) for kind in FRAME_KINDS])
    bands = {p: cut_band(pack_frame("a", f.tobytes(), row_shape(settings)), range(2)) for p, f in enumerate(frames)}
    late, job = {first + k: bands.pop(first + k) for k in missing}, Job(Task("id", 0, 2), KnownScan("id", settings), 64)
    job.scan.frames = {p: SimpleNamespace(angle_deg=float(angles[p - first])) for p in bands}
    checker.staged(job, bands, now_s=0)
    (_, early), _ = await checker.early_answers([job], now_s=0)
    assert early.projections == 120 - len({*missing, 119})
    assert not early.symptoms and not early.blocked and early.by_mass.center == pytest.approx(made.center, abs=0.2)
    job.scan.settings = made.settings
    checker.staged(job, late, now_s=1)
    assert [await checker.last_answer(job, row) for row in range(2)] == check_scan(made.settings, made.read_band)


def test_the_angles_to_come_go_the_way_of_the_measured_ones():
    settings = replace(MADE.settings, measured_angles=True)
    assert _with_angles(settings, {k: 7 - 2.0 * k for k in range(30)}).angles_deg == tuple(7 - MADE.angles)


@pytest.mark.parametrize("missing", [[0], [7], [1, 2, 6, 14]], ids=str)
async def test_a_scan_that_stalls_without_some_darks_or_flats_is_checked_with_the_others(checker, missing):
    job = Job(Task("id", 0, 8), KnownScan("id", SETTINGS), 64)
    bands = {position: cut_band(blob, range(8)) for position, blob in enumerate(BLOBS)}
    late = {position: bands.pop(position) for position in missing}
    checker.staged(job, bands, now_s=0)
    assert await checker.early_answers([job], now_s=1) == []
    early = report_of([check for _, check in await checker.early_answers([job], now_s=10)], SETTINGS)
    assert (early.projections, early.findings, early.center) == (87, [], pytest.approx(MADE.center, abs=0.2))
    checker.staged(job, late, now_s=11)
    answers = [await checker.last_answer(job, row) for row in range(8)]
    assert list(filter(None, answers)) == check_scan(SETTINGS, MADE.read_band)


async def test_flats_keep_their_numbers_although_earlier_ones_are_missing(checker):
    settings, frames = (case := shaded()).settings, np.concatenate([case.frames[kind] for kind in FRAME_KINDS])
    bands = {p: cut_band(pack_frame("a", f.tobytes(), row_shape(settings)), range(1)) for p, f in enumerate(frames)}
    del bands[settings.position("flats", 0)], bands[settings.position("flats", 1)]
    checker.staged(job := Job(Task("id", 0, 1), KnownScan("id", settings), 64), bands, now_s=0)
    early = report_of([check for _, check in await checker.early_answers([job], now_s=10)], settings)
    assert [finding.flats for finding in early.findings] == [((7, 9),)]
