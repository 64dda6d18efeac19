"""A whole scan on one machine, in bounded memory."""

import functools
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from slicefarm.engine.chosen import ReadBand
from slicefarm.engine.full_turn import check_geometry
from slicefarm.engine.running_sum import RunningSum, sum_bytes
from slicefarm.engine.sweeps import Sums, sweep_sums
from slicefarm.engine.threads import Threads
from slicefarm.model.errors import invalid
from slicefarm.model.recipe import Flaws, Sweep
from slicefarm.model.scan import FRAME_KINDS, ScanSettings

SUM_BYTES = 1 << 29
READ_BYTES = 1 << 26

OnFlaws = Callable[[Flaws], object]


def reconstruct(
    settings: ScanSettings,
    read_band: ReadBand,
    threads: Threads,
    rows: range | None = None,
    on_flaws: OnFlaws | None = None,
) -> Iterator[np.ndarray]:
    """Yields the slices numbered `rows` in order. `read_band` is asked for ranges of frames.

    `on_flaws` is told of each row's flaws before its slice is yielded.
    """
    rows = range(settings.slices) if rows is None else rows
    if rows.step != 1 or not 0 <= rows.start <= rows.stop <= settings.slices:
        raise invalid(f"Cannot reconstruct {rows}. Choose consecutive rows from 0 to {settings.slices - 1}.")
    check_geometry(settings)
    for some in _batches(settings, rows):
        _feed(running := RunningSum(settings, len(some), threads, some.start), settings, read_band)
        yield from _slices(running, len(some), threads, on_flaws)
        del running  # Before the next one is allocated.


def reconstruct_sweep(
    settings: ScanSettings, read_band: ReadBand, threads: Threads, sweep: Sweep, on_flaws: OnFlaws | None = None
) -> Iterator[np.ndarray]:
    """Yields one row's slice for each of the sweep's numbers, in order. The settings' own is not used."""
    settings = sweep.applied_to(settings)
    read_once = read_band if settings.margin_rows else functools.cache(read_band)
    for batch in _batches(settings, range(len(sweep.numbers))):
        _feed(running := sweep_sums(settings, sweep, batch, threads), settings, read_once)
        yield from _slices(running, len(batch), threads, on_flaws)
        del running


def _feed(running: Sums, settings: ScanSettings, read_band: ReadBand) -> None:
    band = running.band
    for kind in FRAME_KINDS:
        for indices in _pieces(range(settings.count(kind)), max(1, READ_BYTES // (len(band) * settings.row_bytes))):
            frames = read_band(kind, indices, band)
            if len(frames) != len(indices):
                raise invalid(f"Asked for {len(indices)} {kind} from {indices.start} on, but got {len(frames)}.")
            running.add(kind, frames)


def _slices(running: Sums, count: int, threads: Threads, on_flaws: OnFlaws | None) -> Iterator[np.ndarray]:
    with ThreadPoolExecutor(threads.count) as inverters:
        for rows in _pieces(range(count), threads.count):
            for row, image in zip(rows, inverters.map(running.slice, rows), strict=True):
                if on_flaws:
                    on_flaws(running.flaws(row))
                yield image


def _batches(settings: ScanSettings, slices: range) -> Iterator[range]:
    """Each batch reads its margins anew, which is worth up to four times the memory."""
    rows = max(4, SUM_BYTES // sum_bytes(settings, 1) // settings.bin**2 // 4 * 4)
    return _pieces(slices, max(rows, min(4 * rows, 4 * settings.margin_rows)))


def _pieces(whole: range, size: int) -> Iterator[range]:
    return (whole[start : start + size] for start in range(0, len(whole), size))
