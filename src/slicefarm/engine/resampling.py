"""Bins the frames and straightens a tilted axis. Both act on raw counts, alike for darks, flats and projections.

A tilt is undone without resampling along a row. Each slice's line keeps the detector's columns, and climbs through its
rows at right angles to the axis. The axis then crosses each line at its own centre, which the filter takes exactly.
"""

import functools
import operator

import numpy as np
from msgspec.structs import replace

from slicefarm.engine.angles import cos_sin
from slicefarm.engine.saturation import declared_ceiling
from slicefarm.model.scan import ScanSettings

_PASS_PIXELS = 1 << 18
_MOST_COUNTS = 2**32 - 256
"""The greatest uint32 that a float32 holds."""


class Resampler:
    """Makes the lines of `rows`, which are numbered as slices are, from frames that hold the detector's rows `band`."""

    def __init__(self, settings: ScanSettings, rows: range, band: range) -> None:
        size, columns = settings.bin, settings.columns // settings.bin
        self._raw, self._rows = settings, rows
        cos, sin = (float(some[0]) for some in cos_sin(np.array([float(settings.tilt_deg)])))
        self._slope, self._middle = sin / cos, (columns - 1) / 2
        self.scale = cos / size
        """Turns attenuation per pixel of the lines into that per pixel of the detector."""
        self.settings = settings
        """Those of the frames that it makes. A bin holds the sum of its counts."""
        if size == 1 and not settings.tilt_deg:
            return
        is_float, area = settings.dtype == "float32", size * size
        ceiling = min(float(declared_ceiling(settings)) * area, 1e30 if is_float else _MOST_COUNTS)
        self.settings = replace(
            settings,
            columns=columns,
            dtype="float32" if is_float else "uint32",
            flat_value=settings.flat_value and min(settings.flat_value * area, 1e30),
            saturation_value=ceiling,
            slice_width=settings.slice_columns,
            center=None,
            center_guess=None,
            bin=1,
            tilt_deg=0,
        )
        steps, shares = np.divmod((self._middle - np.arange(columns)) * self._slope, 1)
        sources = (np.arange(rows.start, rows.stop + 1)[:, None] + steps.astype(int)).clip(0, settings.slices - 1)
        self._places = (sources - band.start // size) * columns + np.arange(columns)
        self._shares = shares.astype(np.float32)

    def centers(self, halfway: np.ndarray) -> np.ndarray:
        """(centre, line): where the axis crosses each line, if it is at these columns of the detector halfway up."""
        size, slope = self._raw.bin, self._slope
        middle_row = (self._raw.rows / size - 1) / 2
        shifts = (np.array(self._rows) - middle_row + self._middle * slope) * slope
        return np.asarray(((halfway[:, None] - (size - 1) / 2) / size + shifts) / (1 + slope * slope))

    def shift(self, columns: float) -> float:
        """How far those centres move if the axis does by so many columns of the detector."""
        return columns / self._raw.bin / (1 + self._slope * self._slope)

    def __call__(self, frames: np.ndarray) -> np.ndarray:
        if self.settings is self._raw:
            return frames
        lines = np.empty((len(frames), len(self._rows), self.settings.columns), self.settings.dtype)
        step = max(1, _PASS_PIXELS // (frames.shape[1] * frames.shape[2]))
        for start in range(0, len(frames), step):
            lines[start : start + step] = self._resampled(frames[start : start + step])
        return lines

    @np.errstate(all="ignore")
    def _resampled(self, frames: np.ndarray) -> np.ndarray:
        """Whatever takes in a clipped or masked pixel is clipped too, so that it is mended like that pixel."""
        size, ceiling, counts = self._raw.bin, declared_ceiling(self._raw), frames.astype(np.float32)
        if is_clipped := not counts.max() < ceiling:
            counts[counts >= ceiling] = np.nan
        counts = functools.reduce(operator.add, (counts[:, k::size] for k in range(size)))
        counts = functools.reduce(operator.add, (counts[..., k::size][..., : len(self._shares)] for k in range(size)))
        if self._slope:
            counts = counts.reshape(len(counts), -1).take(self._places, axis=1)
            counts = counts[:, :-1] + self._shares * np.diff(counts, axis=1)
            counts = counts if self.settings.dtype == "float32" else np.rint(counts, out=counts)
        most = declared_ceiling(self.settings)
        return np.asarray(np.fmin(counts, most) if is_clipped or self._raw.dtype == "uint32" else counts)
