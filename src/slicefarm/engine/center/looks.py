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


class Looks:
    def __init__(self, typical: list[int]) -> None:
        self.typical = typical
        """Projections from all over the scan, which the others are compared with."""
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
        return tuple(sorted((dark | plain).difference(self.typical)))
