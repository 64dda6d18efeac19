import tracemalloc
import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pytest

from slicefarm.engine import RunningSum, Threads, reconstruct, sum_bytes
from slicefarm.model.errors import Problem
from slicefarm.model.scan import FRAME_KINDS
from tests.engine.scans import grid, half_turn, noisy_scan, scan_of, slices_of


@pytest.fixture
def threads():
    with Threads(2) as pool:
        yield pool


def ready_for_projections(settings, frames, threads):
    running = RunningSum(settings, settings.rows, threads)
    running.add("darks", frames["darks"])
    running.add("flats", frames["flats"])
    return running


def test_a_preview_starts_blank_and_then_shows_true_attenuation(threads):
    chord = 2 * np.sqrt(np.maximum(40**2 - (np.arange(100) - 50) ** 2, 0))
    settings, frames = scan_of(np.tile(0.01 * chord, (120, 1)), half_turn(120), 50.0)
    running = RunningSum(settings, 1, threads)
    assert running.slice(0).tobytes() == bytes(settings.slice_bytes)
    running.add("projections", frames["projections"][:30])
    assert running.projections == 30
    assert running.slice(0)[np.hypot(*grid(100)) < 25] == pytest.approx(0.01, rel=0.01)


def test_previews_taken_during_adds_are_whole_and_do_not_change_the_final_slice(threads):
    settings, frames = noisy_scan(rows=4, columns=200, angles=60)
    alone, watched = (ready_for_projections(settings, frames, threads) for _ in range(2))
    stages = {alone.slice(3).tobytes()}
    for frame in frames["projections"]:
        alone.add("projections", frame[None])
        stages.add(alone.slice(3).tobytes())
    with ThreadPoolExecutor(1) as feeder:
        feeding = [feeder.submit(watched.add, "projections", frame[None]) for frame in frames["projections"]]
        while not feeding[-1].done():
            assert watched.slice(3).tobytes() in stages
    assert watched.slice(3).tobytes() == alone.slice(3).tobytes()


def test_final_slices_are_fresh_arrays_that_many_threads_can_take_at_once(threads):
    settings, frames = noisy_scan(rows=8, columns=200)
    running = ready_for_projections(settings, frames, threads)
    running.add("projections", frames["projections"])
    spoilt = running.slice(0)
    assert (spoilt.shape, spoilt.dtype, spoilt.flags.c_contiguous) == ((200, 200), np.float32, True)
    spoilt[:] = 7
    with ThreadPoolExecutor(8) as readers:
        assert np.stack(list(readers.map(running.slice, range(8)))).tobytes() == slices_of(settings, frames).tobytes()


@pytest.mark.parametrize("columns", [2, 100, 1000])
def test_a_sum_holds_the_memory_that_sum_bytes_states(columns, threads):
    settings, frames = noisy_scan(rows=8, columns=columns)
    slices_of(settings, frames)  # Makes the tables, which all sums of a scan share.
    tracemalloc.start()
    try:
        running = ready_for_projections(settings, frames, threads)
        running.add("projections", frames["projections"])
        running.slice(0)
        held, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert held + threads.memory.mapped_bytes == pytest.approx(sum_bytes(settings, 8), abs=20_000)


def test_no_frames_are_kept(threads):
    settings, frames = noisy_scan()
    running = RunningSum(settings, settings.rows, threads)
    for kind in FRAME_KINDS:
        reference = weakref.ref(frames[kind])
        running.add(kind, frames.pop(kind))
        assert reference() is None


def test_wrong_frames_are_refused_and_spoil_nothing(threads):
    settings, frames = noisy_scan()
    running = RunningSum(settings, settings.rows, threads)
    for index, kind in enumerate(FRAME_KINDS):
        stack = frames[kind]
        running.add(kind, stack[:0])
        running.add(kind, stack[:1])
        refused = [
            (kind, stack, "The scan has"),
            (kind, stack[0], "shaped"),
            (kind, stack[:1, 1:], "shaped"),
            (kind, stack[:1, :, 1:], "shaped"),
            (kind, stack[:1].astype(np.float32), "Expected uint16"),
            (kind, stack[:1].astype(">u2"), "Expected uint16"),
            ("slices", stack[:1], "Frames are"),
            *((earlier, stack[:1], "The scan has") for earlier in FRAME_KINDS[:index]),
            *((later, stack[:1], f"{kind} before") for later in FRAME_KINDS[index + 1 :]),
        ]
        for wrong_kind, wrong_frames, complaint in refused:
            with pytest.raises(Problem, match=complaint):
                running.add(wrong_kind, wrong_frames)
        running.add(kind, stack[1:])
    assert running.slice(2).tobytes() == slices_of(settings, frames)[2].tobytes()


def test_rows_outside_the_scan_are_refused(threads):
    settings, _ = noisy_scan(rows=5)
    for rows in (0, 6):
        with pytest.raises(Problem, match="1 to 5 rows"):
            RunningSum(settings, rows, threads)
    for row in (-1, 2):
        with pytest.raises(Problem, match="rows 0 to 1"):
            RunningSum(settings, 2, threads).slice(row)
    for rows in (range(-1, 2), range(6), range(0, 4, 2)):
        with pytest.raises(Problem, match="consecutive rows"):
            next(reconstruct(settings, None, threads, rows))


def test_the_reference_refuses_a_short_read(threads):
    settings, frames = noisy_scan()
    with pytest.raises(Problem, match="Asked for 37 projections"):
        next(reconstruct(settings, lambda kind, indices, rows: frames[kind][:30], threads))


@pytest.mark.parametrize("arguments", [(0,), (-1,), (10**12,), (1, "neon512")])
def test_impossible_threads_are_refused(arguments):
    with pytest.raises(Problem, match="Use"):
        Threads(*arguments)


def test_closed_threads_are_gone_and_take_no_work():
    settings, frames = noisy_scan()
    before = {thread.id for thread in psutil.Process().threads()}
    with Threads(5) as threads:
        started = {thread.id for thread in psutil.Process().threads()} - before
        running = ready_for_projections(settings, frames, threads)
    assert len(started) == 4
    while started & {thread.id for thread in psutil.Process().threads()}:
        pass  # The system lists a thread for a moment after it has been joined.
    with pytest.raises(RuntimeError, match="closed"):
        running.add("projections", frames["projections"])
    assert running.projections == 0
