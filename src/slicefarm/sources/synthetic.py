"""A synthetic scan: the phantom, seen through an uneven beam and sensor, with photon noise.

Every count is a function of the seed, the frame and the pixel, with the same value on every machine. So any band of
any frame can be made alone, and a machine that never saw the frames can compute the slices that they must give.
That rules out `numpy.exp` and numpy's distributions, whose bits vary with the CPU or the release.
"""

import functools
from statistics import NormalDist

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from slicefarm.model.errors import invalid
from slicefarm.model.scan import MAX_ANGLES, FrameKind, ScanSettings
from slicefarm.sources.phantom import Floats, line_integrals, seed_pod
from slicefarm.sources.source import Pixels

BEAM_COUNTS = 12_000
DARK_COUNTS = 100
_PHOTONS_A_STEP_OF_8_BITS = 64
_GAIN_SPREAD = 0.01
_PIECE_PIXELS = 1 << 17  # Small enough for the cache.
_GAIN_STREAM = 0


def synthetic_settings(
    rows: int, columns: int, angles: int, flats: int = 20, darks: int = 10, fps: float = 100.0, deadline_s: float = 60.0
) -> ScanSettings:
    """Half a turn in even steps, about an axis that is off the detector's middle by a fraction of a pixel and more."""
    if not 1 <= angles <= MAX_ANGLES:
        raise invalid(f"The number of angles is {angles}, but must be from 1 to {MAX_ANGLES}.")
    return ScanSettings(
        rows=rows,
        columns=columns,
        angles_deg=tuple(180 * index / angles for index in range(angles)),
        center=(columns - 1) / 2 + columns // 128 + 0.25,
        flats=flats,
        flat_value=None if flats else BEAM_COUNTS + DARK_COUNTS,
        darks=darks,
        fps=fps,
        deadline_s=deadline_s,
    )


def as_half_acquisition(settings: ScanSettings) -> ScanSettings:
    """A whole turn about an axis an eighth of the width from the left edge. The sample grows to fill the wider view."""
    angles_deg = tuple(2 * angle for angle in settings.angles_deg)
    return replace(settings, angles_deg=angles_deg, center=settings.columns / 8 + 0.25)


def as_series(settings: ScanSettings, projections: int, window: int | None, stride: int | None) -> ScanSettings:
    """The stage goes on turning for so many projections. The window defaults to the scan's own angles."""
    step_deg = settings.angles_deg[-1] / (settings.angles - 1) if settings.angles > 1 else 180
    window = settings.angles if window is None else window
    turning = {"angle_start_deg": 0.0, "angle_step_deg": step_deg, "max_projections": projections}
    return replace(settings, angles_deg=(), window=window, stride=window if stride is None else stride, **turning)


class SyntheticScan:
    def __init__(self, settings: ScanSettings, seed: int = 0, stage_px: complex = 0) -> None:
        """`stage_px` moves the sample, as x + iy in its slices."""
        if seed < 0:
            raise invalid(f"The seed is {seed}, but must be 0 or more.")
        self.settings, self.seed = settings, seed
        self._pixel_type = np.dtype(settings.dtype).newbyteorder("<")
        self._heights = (np.arange(settings.rows, dtype=np.float32) + 0.5) / (settings.rows / 2) - 1
        reach = settings.view_columns_about(settings.center) / 2
        self._parts = seed_pod(stage_px / reach)
        self._offsets = (np.arange(settings.columns, dtype=np.float32) - settings.known_center) / reach
        profile = (1 - 0.25 * np.square(self._heights))[:, None] * (1 - 0.1 * np.square(self._offsets))
        gains = 1 + _GAIN_SPREAD * self._deviates(_GAIN_STREAM, range(settings.rows))
        self._beam: Floats = BEAM_COUNTS * profile * gains

    def read_band(self, kind: FrameKind, frames: range, rows: range) -> Pixels:
        band = np.empty((len(frames), len(rows), self.settings.columns), self._pixel_type)
        step = _PIECE_PIXELS // self.settings.columns
        for frame, index in zip(band, frames, strict=True):
            for start in range(0, len(rows), step):
                frame[start : start + step] = self._expose(kind, index, rows[start : start + step])
        return band

    def _expose(self, kind: FrameKind, index: int, rows: range) -> Floats:
        """At a hundred counts and more, Poisson noise is close to normal noise whose variance is the mean."""
        mean = self._photons(kind, index, slice(rows.start, rows.stop))
        mean += DARK_COUNTS
        counts = self._deviates(_GAIN_STREAM + 1 + self.settings.position(kind, index), rows)
        counts *= np.sqrt(mean)
        counts += mean
        if self.settings.dtype == "uint8":
            counts /= _PHOTONS_A_STEP_OF_8_BITS
        return np.rint(counts, out=counts)

    def _photons(self, kind: FrameKind, index: int, rows: slice) -> Floats:
        if kind == "darks":
            return np.zeros_like(self._beam[rows])
        if kind == "flats":
            return self._beam[rows].copy()
        angle_deg = self.settings.angle_deg(index)
        rise = (self.settings.helical_rows_per_turn or 0) * (angle_deg - self.settings.angle_deg(0)) / 360
        heights = self._heights[rows] - np.float32(2 * rise / self.settings.rows)
        photons = transmission(line_integrals(self._parts, angle_deg, heights, self._offsets))
        photons *= self._beam[rows]
        return photons

    def _deviates(self, stream: int, rows: range) -> Floats:
        """Independent standard normal values, (row, column). Each takes 16 bits from its own place in the stream."""
        words_per_row = -(-self.settings.columns // 4)
        generator = np.random.PCG64([stream, self.seed]).advance(rows.start * words_per_row)
        words: NDArray[np.uint64] = generator.random_raw((len(rows), words_per_row))
        draws = words.astype("<u8", copy=False).view("<u2")[:, : self.settings.columns]
        # Every draw is in range, and this mode does not check.
        return np.asarray(_normal_quantiles().take(draws, mode="wrap"))


def transmission(integrals: Floats) -> Floats:
    """exp(-integrals), as a Taylor series at an eighth of the argument, squared three times."""
    result = integrals * (-1 / (6 * 8**3))
    for coefficient in (1 / (2 * 8**2), -1 / 8):
        result += coefficient
        result *= integrals
    result += 1
    for _ in range(3):
        np.square(result, out=result)
    return result


@functools.cache
def _normal_quantiles() -> Floats:
    """Rounded, so that the last bits of the platform's logarithm cannot matter."""
    quantile = NormalDist().inv_cdf
    return np.array([round(quantile((draw + 0.5) / 65536), 4) for draw in range(65536)], np.float32)
