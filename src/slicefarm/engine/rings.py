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
LEAST_REACH, MOST_REACH = 3, 10
"""Stripes up to a hundredth of the detector wide are found, within these limits in columns."""
REAL_SIGMAS = 3
PASS_PIXELS = 1 << 18


class Stripes:
    def __init__(self, settings: ScanSettings, rows: int) -> None:
        self._seen, self._needed = 0, settings.angles - settings.angles // (PARTS + 1)
        self._totals = np.zeros((min(PARTS, self._needed), rows, settings.columns))
        self._counts = np.zeros((*self._totals.shape[:2], 1), int)
        rank = np.argsort(np.argsort(settings.angles_deg[: self._needed], kind="stable"))
        self._part_of = rank * len(self._totals) // self._needed

    @property
    def wanted(self) -> int:
        """The projections that are still to be watched."""
        return self._needed - self._seen

    def watch(self, frames: np.ndarray, field: FlatField, good: np.ndarray) -> None:
        """`good` is (projection, row), for every projection so far. A row starts afresh if its earlier ones are not."""
        afresh = ~good[: self._seen].any(axis=0)
        self._totals[:, afresh], self._counts[:, afresh] = 0, 0
        step = max(1, PASS_PIXELS // field.gain.size)
        for start in range(0, len(frames), step):
            for lines in field.logarithms(frames[start : start + step]):  # One by one, for a fixed order.
                lines[~good[self._seen]] = 0
                self._totals[self._part_of[self._seen]] += lines
                self._counts[self._part_of[self._seen], :, 0] += good[self._seen]
                self._seen += 1

    def factors(self, centers: Sequence[float]) -> np.ndarray:
        """What to multiply the transmission by, as (row or centre, column)."""
        means = (self._totals / np.maximum(self._counts, 1)).astype(np.float32)
        by_part = np.moveaxis(_standing_out(means), 0, -1)
        stripes, trust = middle(by_part)[..., 0], _agreement(by_part)
        return exp(np.concatenate([np.where(_is_real(stripes, center), 0, -stripes * trust) for center in centers]))


def _standing_out(profiles: np.ndarray) -> np.ndarray:
    """A median keeps edges, but on a slope it keeps stripes too. So the slope is taken out first."""
    reach = min(max(profiles.shape[-1] // 100, LEAST_REACH), MOST_REACH)
    slopes = running_median(np.diff(profiles), 2 * reach)
    level = profiles - np.cumsum(np.insert(slopes, 0, 0, axis=-1), axis=-1)
    return np.asarray(level - running_median(level, reach))


def _agreement(by_part: np.ndarray) -> np.ndarray:
    """Up to 1. Near the axis the sample moves slowly and leaves traces, but they differ from part to part."""
    median = middle(by_part)
    doubt = middle(np.abs(by_part - median))
    return np.asarray(median * median / (median * median + doubt * doubt + 1e-30))[..., 0]


def _is_real(stripes: np.ndarray, center: float) -> np.ndarray:
    """A round part of the sample on the axis stands out too, but on both sides of the axis. A faulty pixel does not."""
    columns = stripes.shape[1]
    opposite = round(2 * center) - np.arange(columns)
    padded = np.pad(stripes, [(0, 0), (1, 1)])
    near = np.stack([padded[:, np.clip(opposite + step, -1, columns) + 1] for step in (-1, 0, 1)])
    shared = np.minimum(np.abs(stripes), (near * np.sign(stripes)).max(axis=0))
    return np.asarray(shared > np.maximum(REAL_SIGMAS * scatter(stripes), np.abs(stripes) / 2))


def exp(x: np.ndarray) -> np.ndarray:
    """(1 + x / n)^n, in the symmetric form that is far closer. numpy's last bits depend on the CPU."""
    small = x.astype(np.float64) / 512
    power = (1 + small) / (1 - small)
    for _ in range(8):
        power *= power
    return power.astype(np.float32)
