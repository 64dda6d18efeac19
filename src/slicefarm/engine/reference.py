"""A whole scan on one machine, in bounded memory."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from slicefarm.engine.running_sum import RunningSum, sum_bytes
from slicefarm.engine.threads import Threads
from slicefarm.model.errors import invalid
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings

SUM_BYTES = 1 << 29
READ_BYTES = 1 << 26


def reconstruct(
    settings: ScanSettings,
    read_band: Callable[[FrameKind, range, range], np.ndarray],
    threads: Threads,
    rows: range | None = None,
) -> Iterator[np.ndarray]:
    """Yields the slices of `rows` in order. `read_band(kind, frame_indices, rows)` gives (frame, row, column)."""
    rows = range(settings.rows) if rows is None else rows
    if rows.step != 1 or not 0 <= rows.start <= rows.stop <= settings.rows:
        raise invalid(f"Cannot reconstruct {rows}. Choose consecutive rows from 0 to {settings.rows - 1}.")
    for band in _pieces(rows, max(4, SUM_BYTES // sum_bytes(settings, 1) // 4 * 4)):
        running = RunningSum(settings, len(band), threads)
        for kind in FRAME_KINDS:
            for indices in _pieces(range(settings.count(kind)), max(1, READ_BYTES // (len(band) * settings.row_bytes))):
                frames = read_band(kind, indices, band)
                if len(frames) != len(indices):
                    raise invalid(f"Asked for {len(indices)} {kind} from {indices.start} on, but got {len(frames)}.")
                running.add(kind, frames)
        with ThreadPoolExecutor(threads.count) as inverters:
            for some_rows in _pieces(range(len(band)), threads.count):
                yield from inverters.map(running.slice, some_rows)
        del running  # Before the next one is allocated.


def _pieces(whole: range, size: int) -> Iterator[range]:
    return (whole[start : start + size] for start in range(0, len(whole), size))
