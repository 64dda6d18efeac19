"""Undoing the sample's moves and the lens, and with them any tilt, in one resampling of the line integrals."""

import functools
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from numpy.polynomial.polynomial import polyval

from slicefarm.engine.angles import cos_sin
from slicefarm.engine.chosen import ReadBand
from slicefarm.engine.flat_field import FlatField, flat_field, no_references
from slicefarm.engine.saturation import declared_ceiling
from slicefarm.engine.steps import _native
from slicefarm.engine.steps.detector import few_exposures, transmissions
from slicefarm.engine.summing import equal_runs
from slicefarm.model.scan import FrameKind, ScanSettings

_FRAMES_AT_ONCE, _KEPT_FIELDS = 32, 64


class Mover:
    """Makes `lines`, which are numbered as slices are, from the rows `band`. Both are binned."""

    def __init__(self, settings: ScanSettings, lines: range, band: range) -> None:
        self._geometry = geometry = settings.geometry
        self._lines, self._band, lens = lines, band, geometry.lens
        cos, sin = (float(some[0]) for some in cos_sin(np.array([float(settings.tilt_deg)])))
        self._slope, self._center = sin / cos, (lens.xcenter, lens.ycenter) if lens else (0, 0)
        self._middle_row = (settings.rows / settings.bin - 1) / 2
        self._factors = np.array(lens.factors if lens else (), np.float32)
        self._shifts = np.array(settings.shifts_px or np.zeros((settings.angles, 2)), np.float32) / settings.bin
        self._offsets, self._spare, self._rows = np.zeros(settings.angles, int), 0, geometry.rows
        if helix := geometry.helix:
            offsets, rests = np.divmod(helix.row_of_first_slice_at(np.array(settings.angles_deg)), 1)
            self._offsets, self._shifts[:, 1] = offsets.astype(int), self._shifts[:, 1] + rests
            # The loop counts from 0, and must find no edge. The bands repeat the real ones.
            self._spare, self._rows = max(0, -geometry.rows_for(range(1)).start), 1 << 20

    def moved(self, numbers: Sequence[int] | np.ndarray, band: np.ndarray) -> np.ndarray:
        """For the projections with these numbers."""
        out, band = np.empty((len(band), len(self._lines), band.shape[2]), np.float32), np.ascontiguousarray(band)
        sizes = self._band.start + self._spare, self._rows, band.shape[2], self._lines.start + self._spare
        (xcenter, ycenter), shifts = self._center, self._shifts[numbers]
        for some, offset in equal_runs((self._offsets[numbers] * bool(self._geometry.lens)).tolist()):
            lens = xcenter, ycenter + self._spare - offset
            _native.move(band[some], shifts[some], self._factors, out[some], *sizes, self._slope, *lens)
        return out

    def sideways(self, numbers: np.ndarray, row: int, lines: np.ndarray) -> np.ndarray:
        """Undoes only the moves across the axis, in these projections' lines of one binned row of the detector."""
        shifts, out = np.zeros((len(numbers), 2), np.float32), np.empty(lines.shape, np.float32)
        shifts[:, 0], (xcenter, ycenter) = self._across(numbers, row), self._center
        sizes = 0, 1, lines.shape[1], 0
        _native.move(np.ascontiguousarray(lines), shifts, self._factors, out, *sizes, 0, xcenter, ycenter - row)
        return out

    def sources(self, numbers: np.ndarray, row: int, columns: np.ndarray) -> np.ndarray:
        """(projection, column): where on the detector `sideways` takes these columns from."""
        places, (xcenter, ycenter) = self._across(numbers, row)[:, None] + columns.astype(float), self._center
        if not len(self._factors):
            return np.asarray(places)
        radii = np.sqrt(np.square(places - xcenter) + (row - ycenter) * (row - ycenter))
        return np.asarray(xcenter + (places - xcenter) * polyval(radii, self._factors))

    def _across(self, numbers: np.ndarray, row: int) -> np.ndarray:
        heights = np.float32(row - self._middle_row) - self._shifts[numbers, 1]
        return np.asarray(self._shifts[numbers, 0] + heights * np.float32(self._slope))

    def homes(self, numbers: Sequence[int] | np.ndarray) -> np.ndarray:
        """(projection, line): the row of the band that each line's middle is on, or in a helix near."""
        middles, lens = self._lines, not self._geometry.helix and self._geometry.lens
        rows = [lens.row_seen(line, (self._geometry.columns - 1) / 2) for line in middles] if lens else list(middles)
        places = np.rint(np.add.outer(self._shifts[numbers, 1].astype(float), rows))
        places = places if self._geometry.helix else places.clip(0, self._rows - 1)
        return np.asarray((places.astype(int) - self._band.start).clip(0, len(self._band) - 1))

    def places(self, numbers: Sequence[int] | np.ndarray) -> np.ndarray:
        """(projection, row of the band): which row of the detector that is."""
        return np.asarray(np.add.outer(self._offsets[numbers], self._band).clip(0, self._geometry.rows - 1))


def reading_unmoved(settings: ScanSettings, read_band: ReadBand) -> ReadBand:
    """The frames of a sample that stayed in place, behind a perfect lens. The centre's search and the report get these.

    Each row has the darks and the flats of the row that it mostly comes from.
    """
    if not settings.is_mapped:
        return read_band
    # Readers bin and allow for a tilt by themselves. No task has the rows that fill no bin.
    pixels = replace(settings, bin=1, tilt_deg=0, rows=settings.slices * settings.bin)

    @functools.lru_cache(_KEPT_FIELDS)
    def about(rows: range) -> tuple[range, Mover, np.ndarray, FlatField]:
        mover = Mover(pixels, rows, band := pixels.geometry.rows_for(rows))
        stacks = no_references(len(band), settings.columns)
        for kind, numbers in few_exposures(settings).items():
            stacks[kind].append(np.concatenate([read_band(kind, range(k, k + 1), band) for k in numbers]))
        field, _, _ = flat_field(settings.chosen, *map(np.concatenate, stacks.values()))
        return band, mover, mover.homes([settings.angles // 2])[0], field

    def read(kind: FrameKind, frames: Sequence[int], rows: range) -> np.ndarray:
        band, mover, homes, field = about(rows)
        counts = read_band(kind, frames, band)
        if kind != "projections":
            return counts[:, homes]
        out = np.empty((len(counts), len(rows), settings.columns), settings.dtype)
        for first in range(0, len(counts), _FRAMES_AT_ONCE):
            numbers = list(frames[(some := slice(first, first + _FRAMES_AT_ONCE))])
            out[some] = as_counts(settings, mover, numbers, *field.corrected(counts[some]), field.part(homes))
        return out

    return read


@np.errstate(all="ignore")
def as_counts(
    settings: ScanSettings,
    mover: Mover,
    numbers: Sequence[int],
    logarithms: np.ndarray,
    readings: np.ndarray,
    field: FlatField,
) -> np.ndarray:
    """What pixels with this field would count of these projections, once they are moved."""
    light = np.nan_to_num(transmissions(-mover.moved(numbers, logarithms)) / field.gain)
    light *= np.take_along_axis(readings["blank"], mover.homes(numbers), 1)[..., None] == 0
    light = np.nan_to_num(light + field.dark).clip(None, declared_ceiling(settings) * np.float32(0.9999))
    return np.asarray(light if settings.dtype == "float32" else np.rint(light.clip(0))).astype(settings.dtype)
