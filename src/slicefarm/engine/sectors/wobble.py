"""What closing flats change under phase retrieval, besides two fixed lines.

The filter does not commute with a gain, so a late gain leaves a faint *wobble* that moves with the sample's edges.
It is as blurred as they are. So it is enough to keep the mean of every few projections, and filter those again.
"""

import math

import numpy as np

from slicefarm.engine.paganin import Retrieval
from slicefarm.model.phase import decay_pixels
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import passes

_MOVES, _MOST = 2.4, 32
"""Within a group, the slice's rim moves by at most so many widths of the filter, in at most so many projections."""
_GROUPS_AT_ONCE = 16
_MOST_UNITS = np.float32(32_000)


def group_size(settings: ScanSettings) -> int:
    rim_pixels = math.pi / 2 * settings.columns * max(1, passes(settings)) / settings.chosen.angles
    return max(1, min(_MOST, int(_MOVES * decay_pixels(settings) / rim_pixels)))


class Wobble:
    def __init__(self, settings: ScanSettings) -> None:
        self.group, self._left = group_size(settings), settings.chosen.angles
        self._total, self._count = np.zeros(0, np.float32), 0
        self._groups: list[np.ndarray] = []
        """Each one's mean counts, until `find` puts its wobble in their place."""
        self._units: list[np.ndarray] = []

    @np.errstate(all="ignore")
    def watch(self, frames: np.ndarray) -> None:
        for frame in frames:
            self._total = np.add(self._total, frame, self._total) if self._count else frame.astype(np.float32)
            self._count, self._left = self._count + 1, self._left - 1
            if self._count == self.group or not self._left:
                mean, self._count = np.divide(self._total, self._count, self._total), 0
                self._groups.append(np.rint(mean, mean).astype(frame.dtype) if frame.itemsize < 4 else mean)

    @np.errstate(all="ignore")
    def find(self, exact: Retrieval, assumed: Retrieval, steady: np.ndarray) -> None:
        """Once all are watched. `steady` is the part of the two filters' ratio that is added anyway."""
        for first in range(0, len(self._groups), _GROUPS_AT_ONCE):
            means = np.stack(self._groups[(some := slice(first, first + _GROUPS_AT_ONCE))])
            wobble = exact.filtered(means)[0] / (assumed.filtered(means)[0] * steady) - 1
            np.copyto(wobble, 0, where=np.isnan(wobble))  # `steady` marks the bad pixels anyway.
            units = np.maximum(np.abs(wobble).max(axis=2, keepdims=True), 1e-20) / _MOST_UNITS
            self._groups[some] = list(np.rint(wobble / units).astype(np.int16))
            self._units += list(units)

    def factors(self, groups: np.ndarray, rows: np.ndarray) -> np.ndarray:
        """On the transmissions, as (group, row, column)."""
        wobble, units = (np.stack([each[group][rows] for group in groups]) for each in (self._groups, self._units))
        return np.asarray(wobble * units + 1)
