"""Undoing the sample's shifts and the lens, and with them any tilt, in one resampling of the line integrals."""

import functools
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from slicefarm.engine.angles import cos_sin
from slicefarm.engine.chosen import ReadBand
from slicefarm.engine.flat_field import FlatField, flat_field, no_references
from slicefarm.engine.saturation import declared_ceiling
from slicefarm.engine.steps import _native
from slicefarm.engine.steps.detector import few_exposures, transmissions
from slicefarm.model.scan import FrameKind, ScanSettings

_FRAMES_AT_ONCE, _KEPT_FIELDS = 32, 64


class Mover:
    """Makes `lines`, which are numbered as slices are, from the rows `band`. Both are binned."""

    def __init__(self, settings: ScanSettings, lines: range, band: range) -> None:
        self._geometry, self._lines, self._band = settings.geometry, lines, band
        cos, sin = (float(some[0]) for some in cos_sin(np.array([float(settings.tilt_deg)])))
        lens = self._geometry.lens
        self._map = sin / cos, *((lens.xcenter, lens.ycenter) if lens else (0, 0))
        self._factors = np.array(lens.factors if lens else (), np.float32)
        self._shifts = np.array(settings.shifts_px or np.zeros((settings.angles, 2)), np.float32) / settings.bin

    def moved(self, numbers: Sequence[int] | np.ndarray, band: np.ndarray) -> np.ndarray:
        """For the projections with these numbers."""
        out = np.empty((len(band), len(self._lines), band.shape[2]), np.float32)
        sizes = self._band.start, self._geometry.rows, band.shape[2], self._lines.start
        _native.move(np.ascontiguousarray(band), self._shifts[numbers], self._factors, out, *sizes, *self._map)
        return out

    def homes(self, numbers: Sequence[int] | np.ndarray) -> np.ndarray:
        """(projection, line): the row of the band that each line's middle is on."""
        middles, lens = self._lines, self._geometry.lens
        rows = [lens.row_seen(line, (self._geometry.columns - 1) / 2) for line in middles] if lens else list(middles)
        places = np.rint(np.add.outer(self._shifts[numbers, 1].astype(float), rows)).clip(0, self._geometry.rows - 1)
        return np.asarray((places.astype(int) - self._band.start).clip(0, len(self._band) - 1))


def reading_unmoved(settings: ScanSettings, read_band: ReadBand) -> ReadBand:
    """The frames of a sample that stayed in place, behind a perfect lens. The centre's search and the report get these.

    Each row has the darks and the flats of the row that it mostly comes from.
    """
    if not settings.is_mapped:
        return read_band
    # Readers bin and allow for a tilt by themselves. No task has the rows that fill no bin.
    pixels = replace(settings, bin=1, tilt_deg=0, rows=settings.slices * settings.bin)
    ceiling = declared_ceiling(settings)

    @functools.lru_cache(_KEPT_FIELDS)
    def about(rows: range) -> tuple[range, Mover, np.ndarray, FlatField]:
        mover = Mover(pixels, rows, band := pixels.geometry.rows_for(rows))
        stacks = no_references(len(band), settings.columns)
        for kind, numbers in few_exposures(settings).items():
            stacks[kind].append(np.concatenate([read_band(kind, range(k, k + 1), band) for k in numbers]))
        field, _, _ = flat_field(settings.chosen, *map(np.concatenate, stacks.values()))
        return band, mover, mover.homes([settings.angles // 2])[0], field

    @np.errstate(all="ignore")
    def read(kind: FrameKind, frames: Sequence[int], rows: range) -> np.ndarray:
        band, mover, homes, field = about(rows)
        counts = read_band(kind, frames, band)
        if kind != "projections":
            return counts[:, homes]
        out = np.empty((len(counts), len(rows), settings.columns), settings.dtype)
        for first in range(0, len(counts), _FRAMES_AT_ONCE):
            numbers = list(frames[(some := slice(first, first + _FRAMES_AT_ONCE))])
            logarithms, readings = field.corrected(counts[some])
            light = np.nan_to_num(transmissions(-mover.moved(numbers, logarithms)) / field.gain[homes])
            light *= np.take_along_axis(readings["blank"], mover.homes(numbers), 1)[..., None] == 0
            light = np.nan_to_num(light + field.dark[homes]).clip(None, ceiling * np.float32(0.9999))
            out[some] = light if out.dtype.kind == "f" else np.rint(light.clip(0))
        return out

    return read
