"""Sending a row's partial sum in real space, and what the last projections add to it. This module does no I/O.

The remainder comes from a narrow wedge of angles, so it is all streaks in one direction, which the codec's fitted
predictor learns. As with tiles, the finisher gets the ordinary route's bytes.
"""

import math

import numpy as np

from experiments.early.tiles import Batch, Ending, MismatchError, checked_slice, digest, in_steps, invert
from slicefarm.blobs.slices import Packed, pack_slice, unpack_slice
from slicefarm.engine import RunningSum
from slicefarm.engine.rounding import rounded
from slicefarm.model.scan import ScanSettings

FIRST_CUT, LAST_CUT = 0.6, 0.93
"""Shares of the scan. The Kestrel scan's partial sums take 0.3 of it to cross, so a task's rows are cut one by one."""
_MOST_STEPS = 1 << 21


class Sender:
    def __init__(self, settings: ScanSettings, running: RunningSum, row: int, rows: int) -> None:
        self._settings, self._running, self._row = settings, running, row
        self._cut = settings.angles * (FIRST_CUT + (LAST_CUT - FIRST_CUT) * (row + 0.5) / rows)
        self._early: np.ndarray | None = None

    def has_a_batch(self, projections: int) -> bool:
        return self._early is None and projections >= self._cut

    def next_batches(self, projections: int) -> list[Batch]:
        """The step is what the final slice's is expected to be."""
        with self._running._changing:
            partial = invert(self._settings.columns, self._running._sums[self._row], 1)
        self._early, step = rounded(partial, self._settings.tolerance * math.sqrt(self._settings.angles / projections))
        return [_batch(self._early, step)]

    def ending(self) -> Ending | None:
        """Once every projection is in. None if the row must go the ordinary way."""
        if self._early is None:
            return None
        (image, step), early, self._early = self._running.final(self._row), self._early, None
        if not step:
            return None
        wanted = digest(image)
        remainder = np.subtract(in_steps(image, step), in_steps(early, step), out=image)
        if not max(remainder.max(), -remainder.min()) < _MOST_STEPS:
            return None
        remainder += 0  # The codec has no negative zero.
        return Ending([_batch(remainder, 1)], 1, step, b"", wanted)


class Receiver:
    def __init__(self, columns: int) -> None:
        self._early: np.ndarray | None = None

    def take(self, batches: list[Batch]) -> None:
        self._early = unpack_slice(batches[0].name, batches[0].blob)

    def finish(self, row: int, ending: Ending) -> Packed:
        if self._early is None:
            raise MismatchError(f"There is no partial sum of row {row}.")
        steps = unpack_slice(ending.batches[0].name, ending.batches[0].blob)
        steps += in_steps(self._early, ending.step)
        return checked_slice(row, steps, ending)


def _batch(image: np.ndarray, step: float) -> Batch:
    packed = pack_slice("sums", image, step)
    return Batch([], packed.name, packed.blob)
