"""Whether sums that went by the opening flats alone have decided anything that the closing flats overturn."""

import numpy as np

from slicefarm.engine.bad_projections import verdicts_after
from slicefarm.engine.flat_field import FlatField
from slicefarm.engine.opening import longest_run
from slicefarm.engine.verdicts import READING
from slicefarm.model.scan import ScanSettings

_NEARLY = 0.98, 1.02
"""Of the beam's change. A verdict must hold for both, so that it does not hang on the last bits."""


class Hindsight:
    """The `assumed` field has all lines, of which some are the sums' `own`."""

    def __init__(self, assumed: FlatField, own: slice, settings: ScanSettings, sums: int) -> None:
        self._assumed, self._own, self._longest_run = assumed, own, longest_run(settings)
        self._readings = np.empty((settings.angles, sums), READING)
        self._clipped = np.zeros(assumed.gain.shape, bool)

    def watch(self, first: int, frames: np.ndarray, readings: np.ndarray) -> None:
        self._readings[first:][: len(frames)] = readings
        may_clip = readings["mended"].any() or frames.shape[1] > self._own.stop - self._own.start
        if may_clip and not frames.max() < self._assumed.ceiling.min():
            self._clipped |= np.fmax.reduce(frames) >= self._assumed.ceiling

    def has_other_pixels(self, field: FlatField, margin: int) -> np.ndarray:
        """For each sum. Other bad pixels, darks or ceilings change lines in ways that are not linear."""
        assumed = self._assumed
        differs = (np.isnan(field.gain) != np.isnan(assumed.gain)) | (field.ceiling != assumed.ceiling)
        differs |= (field.dark != assumed.dark) & ~np.isnan(field.gain)
        differs |= (field.overflows() != assumed.overflows()) & self._clipped
        lines, rows = differs.any(axis=1), range(self._own.start, self._own.stop)
        return np.resize([lines[max(0, row - margin) : row + margin + 1].any() for row in rows], len(self._readings[0]))

    def has_other_verdicts(self, steady: np.ndarray, verdicts: np.ndarray) -> np.ndarray:
        """For each sum, had all transmissions been multiplied by `steady`."""
        line = FlatField.of_gain(self._assumed.gain[self._own] * 0 + 1).logarithms(steady[None, self._own])[0]
        others = [verdicts_after(self._readings, -share * line, self._longest_run) != verdicts for share in _NEARLY]
        return np.asarray(np.concatenate(others).any(axis=0))
