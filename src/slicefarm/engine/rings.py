"""Finds the stripes in a sinogram that draw rings: columns that read too high or too low at every angle.

The projections are split into eighths. A stripe is what stands out from its neighbours in the mean of most eighths,
which a moving part of the sample does not. The last eighth is not waited for, so no work is left when the scan ends.
"""

from collections.abc import Sequence

import numpy as np

from slicefarm.engine.flat_field import FlatField
from slicefarm.engine.medians import middle, running_median, scatter
from slicefarm.model.scan import ScanSettings

PARTS = 7
REACH = 7
"""Stripes up to this many columns wide are found."""
REAL_SIGMAS = 3
PASS_PIXELS = 1 << 18


class Stripes:
    def __init__(self, settings: ScanSettings, rows: int) -> None:
        self._seen, self._needed = 0, settings.angles - settings.angles // (PARTS + 1)
        self._totals = np.zeros((min(PARTS, self._needed), rows, settings.columns))
        self._part_of = np.arange(self._needed) * len(self._totals) // self._needed

    @property
    def wanted(self) -> int:
        """The projections that are still to be watched."""
        return self._needed - self._seen

    def watch(self, frames: np.ndarray, field: FlatField) -> None:
        step = max(1, PASS_PIXELS // field.gain.size)
        for start in range(0, len(frames), step):
            for lines in field.logarithms(frames[start : start + step]):  # One by one, for a fixed order.
                self._totals[self._part_of[self._seen]] += lines
                self._seen += 1

    def factors(self, centers: Sequence[float]) -> np.ndarray:
        """What to multiply the transmission by, as (row or centre, column)."""
        means = (self._totals / np.bincount(self._part_of)[:, None, None]).astype(np.float32)
        stripes = middle(np.moveaxis(_standing_out(means), 0, -1))[..., 0]
        return _exp(np.concatenate([_real_rings(stripes, center) - stripes for center in centers]))


def _standing_out(profiles: np.ndarray) -> np.ndarray:
    """A median keeps edges, but on a slope it keeps stripes too. So the slope is taken out first."""
    slopes = running_median(np.diff(profiles), 2 * REACH)
    level = profiles - np.cumsum(np.insert(slopes, 0, 0, axis=-1), axis=-1)
    return np.asarray(level - running_median(level, REACH))


def _real_rings(stripes: np.ndarray, center: float) -> np.ndarray:
    """A round part of the sample on the axis stands out too, but on both sides of the axis. A faulty pixel does not."""
    columns = stripes.shape[1]
    opposite = round(2 * center) - np.arange(columns)
    padded = np.pad(stripes, [(0, 0), (1, 1)])
    near = np.stack([padded[:, np.clip(opposite + step, -1, columns) + 1] for step in (-1, 0, 1)])
    shared = np.minimum(np.abs(stripes), (near * np.sign(stripes)).max(axis=0))
    return np.where(shared > REAL_SIGMAS * scatter(stripes), stripes, 0)


def _exp(x: np.ndarray) -> np.ndarray:
    """(1 + x / n)^n, in the symmetric form that is far closer. numpy's last bits depend on the CPU."""
    small = x.astype(np.float64) / 512
    power = (1 + small) / (1 - small)
    for _ in range(8):
        power *= power
    return power.astype(np.float32)
