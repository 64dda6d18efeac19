"""Tells the search which of the projections that it read have no beam or no sample. A scan's first and last often do.

The sums are of integers, so they do not depend on the order in which threads add their rows.
"""

import math
import statistics
import threading
from collections import Counter

import numpy as np

from slicefarm.engine.center.mirror import FIXED_ONE

_DIMMER = round(FIXED_ONE * math.log(5))
_PLAINER = 5
_MOST_PROBES = 48
_TYPICAL_SHARES = 0.146, 0.309, 0.472, 0.691, 0.882
"""Of the scan. They are uneven, so that bad frames at regular intervals cannot hit them all."""


class Looks:
    def __init__(self, count: int, widely: bool) -> None:
        """Long runs of bad projections are looked for `widely`: all between a bad one and a good one count as bad."""
        self._count, self._widely = count, widely
        self.typical = sorted({int(share * count) for share in _TYPICAL_SHARES})
        """Projections from all over the scan, which the others are compared with."""
        self.wanted = {*self.typical, *range(0, count * widely, count // _MOST_PROBES + 1)}
        self._rows, self._clearest, self._contrast = 0, Counter[int](), Counter[int]()
        self._adding = threading.Lock()

    def add(self, frames: list[int], lines: np.ndarray) -> None:
        """One row's ln T, as (frame, column)."""
        values = np.rint(lines * FIXED_ONE).astype(np.int64)
        clearest = np.sort(values)[:, values.shape[1] * 9 // 10]
        contrast = np.abs(values - values.sum(axis=1, keepdims=True) // values.shape[1]).sum(axis=1)
        with self._adding:
            self._rows += 1
            self._clearest.update(dict(zip(frames, clearest.tolist(), strict=True)))
            self._contrast.update(dict(zip(frames, contrast.tolist(), strict=True)))

    def bad_frames(self) -> tuple[int, ...]:
        clearest = statistics.median_low(self._clearest[frame] for frame in self.typical)
        contrast = statistics.median_low(self._contrast[frame] for frame in self.typical)
        dark = {frame for frame, own in self._clearest.items() if own < clearest - _DIMMER * self._rows}
        plain = {frame for frame, own in self._contrast.items() if own * _PLAINER < contrast}
        read = sorted(self._contrast)
        around = zip([-1, *read[:-1]], read, [*read[1:], self._count], strict=True)
        bad = dark | plain
        runs = (range(before + 1, after) if self._widely else [own] for before, own, after in around if own in bad)
        return tuple(sorted({frame for run in runs for frame in run}))
