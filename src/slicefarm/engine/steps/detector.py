"""From a band's counts to its line integrals, with all that belongs to the detector's pixels."""

import functools
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.lib.stride_tricks import sliding_window_view

from slicefarm.engine.beam_change import halfway, steady_factors
from slicefarm.engine.flat_field import FlatField, flat_field, least_beam, no_references
from slicefarm.engine.medians import middle
from slicefarm.engine.resampling import Resampler
from slicefarm.engine.saturation import EVERY, clipped_pixels
from slicefarm.engine.steps import _native
from slicefarm.engine.storeys import within_scan
from slicefarm.engine.summing import equal_runs
from slicefarm.engine.verdicts import FILL, GOOD, READING, listed
from slicefarm.engine.zingers import Zingers
from slicefarm.model.engines import AsIn11
from slicefarm.model.recipe import Flaws
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings
from slicefarm.model.sectors import late_flats

_FEW, ROWS_AT_ONCE = 10, 64
_TAPS = 2
_UNLIT = np.zeros((), READING)
_UNLIT["blank"] = FILL


def transmissions(lines: np.ndarray, out: np.ndarray | None = None) -> np.ndarray:
    out = np.empty(lines.shape, np.float32) if out is None else out
    _native.transmit(np.ascontiguousarray(lines), out)
    return out


def line_integrals(transmitted: np.ndarray) -> np.ndarray:
    lines = FlatField.of_gain(np.ones(transmitted.shape[1:], np.float32)).logarithms(transmitted)
    return np.asarray(np.negative(lines, out=lines))


def few_exposures(settings: ScanSettings) -> dict[FrameKind, list[int]]:
    """The numbers of enough darks and flats for a field that no slice is made with."""
    counts = {"darks": settings.darks, "flats": settings.flats - late_flats(settings)}
    used = {kind: [number for number in settings.used(kind) if number < counts[kind]] for kind in FRAME_KINDS[:2]}
    return {kind: list(some[:: math.ceil(len(some) / _FEW)]) for kind, some in used.items() if some}


def resampler_of(settings: ScanSettings, lines: range, band: range) -> Resampler:
    """A map has the tilt."""
    return Resampler(
        replace(settings, tilt_deg=0) if settings.is_mapped and settings.tilt_deg else settings, lines, band
    )


class _Pixels(NamedTuple):
    """Each begins with the axis of the rows."""

    dark: np.ndarray
    gain: np.ndarray
    ceiling: np.ndarray
    change: np.ndarray
    """The logarithm of the opening beam over the closing one."""
    noise: np.ndarray
    saturated: np.ndarray
    on_darks: np.ndarray
    on_flats: np.ndarray


class Calibration:
    """What the darks and flats say of these `lines`, which are in the detector's rows `band`. Sums may share it.

    Projections are corrected without the `late` flats, whenever those come. Only the exact pass goes by them, in rows
    where they show that some opening flat or some pixel was misjudged.
    """

    def __init__(
        self, settings: ScanSettings, lines: range, band: range, late: int = 0, is_exact: bool = False
    ) -> None:
        self.lines, self.band, self._resampler = lines, band, resampler_of(settings, lines, band)
        self._settings, self.given = self._resampler.settings, dict.fromkeys(FRAME_KINDS, 0)
        self._exposures = no_references(len(lines), self._settings.columns)
        self._late, self.is_exact = late, is_exact

    def add(self, kind: FrameKind, first: int, frames: np.ndarray) -> None:
        """Those that it has already are passed over."""
        if first == self.given[kind]:
            self.given[kind] += len(frames)
            wanted = np.isin(range(first, first + len(frames)), self._settings.used(kind))
            self._exposures[kind].append(self._resampler(frames[wanted]))

    @functools.cached_property
    def whole(self) -> _Pixels:
        """By all the flats."""
        assert self.given["flats"] == self._settings.flats, "Some flats have not come."
        if self._late:
            _ = self._opening
        whole, self._exposures = self._measured(0), {}
        return whole

    @functools.cached_property
    def pixels(self) -> _Pixels:
        """Those that the projections are corrected with."""
        if not self._late:
            return self.whole
        if not self.is_exact:
            return self._opening
        field = [np.where(self._is_overturned, *pair) for pair in zip(self.whole[:3], self._opening, strict=False)]
        return _Pixels._make([*field, *self._opening[3:]])

    @property
    def field(self) -> FlatField:
        return FlatField(*self.pixels[:3])

    @functools.cached_property
    def beams(self) -> np.ndarray:
        return self.field.beams()

    @functools.cached_property
    def unlit(self) -> np.ndarray:
        """Marks the rows that get no beam, and those that a map would blend with them. It needs all the rows."""
        is_dark = np.pad(~(self.beams >= least_beam(self.beams.tolist())), _TAPS)
        return np.asarray(sliding_window_view(is_dark, 2 * _TAPS + 1).any(axis=1))

    @property
    def lit(self) -> range:
        """From the first row that is not `unlit` to the last."""
        rows = np.flatnonzero(~self.unlit).tolist() or range(len(self.lines))
        return range(rows[0], rows[-1] + 1)

    @functools.cached_property
    def late_lines(self) -> np.ndarray:
        """What the late flats add to ln T, steadily and by its share. They are NaN where that takes the exact pass."""
        steady = self._filled(steady_factors(FlatField(*self.whole[:3]), self.field), self.field)
        return np.where(self._is_overturned & (not self.is_exact), np.float32(np.nan), [steady, self.whole.change])

    @functools.cached_property
    def _opening(self) -> _Pixels:
        return self._measured(self._settings.chosen.closing_flats or 0)

    @property
    def _is_overturned(self) -> np.ndarray:
        whole, opening = self.whole, self._opening
        others = np.isnan(whole.gain) != np.isnan(opening.gain), whole.on_darks != opening.on_darks
        on_flats = whole.on_flats[:, : opening.on_flats.shape[1]] != opening.on_flats
        return np.asarray(np.concatenate([*others, on_flats], axis=1).any(axis=1, keepdims=True))

    def _filled(self, factors: np.ndarray, field: FlatField) -> np.ndarray:
        """Their logarithms. A bad pixel takes its neighbours', as it does their counts."""
        gain = np.ones_like(factors) if isinstance(self._settings, AsIn11) else field.gain * 0 + 1
        return np.asarray(FlatField.of_gain(gain).logarithms(factors[None])[0])

    def _measured(self, unused: int) -> _Pixels:
        """Without so many of the last flats. A helix has all rows, whose scratch space would be too much at once."""
        parts = list[_Pixels]()
        for rows in (np.s_[:, row : row + ROWS_AT_ONCE] for row in range(0, len(self.lines), ROWS_AT_ONCE)):
            darks, flats = (np.concatenate([it[rows] for it in some]) for some in self._exposures.values())
            parts.append(self._of(darks, flats[: self._settings.chosen.flats - unused], not unused))
        return _Pixels(*map(np.concatenate, zip(*parts, strict=True)))

    def _of(self, darks: np.ndarray, flats: np.ndarray, are_all: bool) -> _Pixels:
        field, verdicts, saturated = flat_field(self._settings.chosen, darks, flats)
        good = verdicts["flats"] == GOOD
        field, change = halfway(self._settings, field, flats, good) if are_all else (field, None)
        noise = np.zeros_like(field.gain)
        if len(flats) > 1:
            last = flats[np.argsort(good, axis=0, kind="stable")[-2:], np.arange(flats.shape[1])]
            apart = np.subtract(*field.logarithms(last))
            noise = (apart - middle(apart)).clip(-1, 1) * np.float32(0.5) * (good.sum(axis=0) > 1)[:, None]
        logarithms = self._filled(change.factors, field) if change else noise[:, :0]
        return _Pixels(*field, logarithms, noise, saturated, verdicts["darks"].T, verdicts["flats"].T)


class Detector:
    """The frames are binned already, and are only those that the settings use.

    `places` are (projection, line): where each line is among the calibration's.
    """

    def __init__(self, settings: ScanSettings, calibration: Calibration, places: np.ndarray) -> None:
        self._settings, self._calibration, self._places = settings, calibration, places
        self._pixels = calibration.pixels
        own, angles = within_scan(settings)
        self.shares = ((np.array(settings.used("projections")) + own.start + 0.5) / angles - 0.5).astype(np.float32)
        self._field, self._middle = calibration.field.part, places[len(places) // 2]
        self.field = self._field(self._middle)
        """In the middle of those projections."""
        self._saturated = self._pixels.saturated[self._middle]
        self._zingers = Zingers(self.field) if settings.remove_zingers else None

    def cleaned(self, first: int, frames: np.ndarray) -> np.ndarray:
        """Takes the projections in order."""
        ceilings = self._pixels.ceiling[self._places[first:][: len(frames)]][-first % EVERY :: EVERY]
        self._saturated = np.maximum(self._saturated, clipped_pixels(first, frames, ceilings).max(axis=0))
        if not (zingers := self._zingers):
            return frames
        return np.concatenate(
            [zingers.removed(frames[some], self._field(rows)) for some, rows in self._runs(first, frames)]
        )

    def lines(self, first: int, frames: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """With the readings by which they are judged. Any thread may call this."""
        lines, readings = np.empty(frames.shape, np.float32), np.empty(frames.shape[:2], READING)
        for some, rows in self._runs(first, frames):
            logarithms, readings[some] = self._field(rows).corrected(frames[some])
            if self._settings.helix:  # Such a row would spoil every slice that passes over it.
                readings[some, self._calibration.unlit[rows]] = _UNLIT
            if self._pixels.change.size:
                logarithms += self.shares[first:][some, None, None] * self._pixels.change[rows]
            np.negative(logarithms, out=lines[some])
        return lines, readings

    def late_change(self, number: int) -> np.ndarray:
        """Once the late flats have come: what the line integrals of this projection lack."""
        steady, changing = self._calibration.late_lines[:, self._places[number]]
        return np.asarray(-steady - self.shares[number] * changing)

    def noise(self, rows: np.ndarray) -> np.ndarray:
        """Half the difference of two flats."""
        return np.asarray(self._pixels.noise[self._middle[rows]])

    def rows_of(self, first: int, readings: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """(projection, line): where the lines with these readings are, and which measured nothing there."""
        places, blank = self._places[first:][: len(readings)], readings["blank"] == FILL
        return places, blank & ~self._calibration.unlit[places] if self._settings.helix else blank

    def light(self, places: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The gains in those places, and the beams."""
        return self._pixels.gain[places], self._calibration.beams[places]

    def flaws(self, row: int, has_all_flats: bool) -> Flaws:
        """But for those of single projections."""
        pixels = self._calibration.whole if has_all_flats else self._pixels
        own, saturated = self._middle[row], int(self._saturated[row])
        if self._settings.helix and (lit := np.flatnonzero(~self._calibration.unlit)).size:
            own = lit[np.abs(lit - own).argmin()]  # Its slice only passes over any unlit row, and does without it.
        verdicts = zip(FRAME_KINDS, (pixels.on_darks, pixels.on_flats), strict=False)
        of_kinds = (listed(kind, some[own], np.array(self._settings.used(kind))) for kind, some in verdicts)
        left_out = tuple(some for of_kind in of_kinds for some in of_kind)
        return Flaws(int(np.isnan(self._pixels.gain[own]).sum()), 0, saturated, left_out)

    def _runs(self, first: int, frames: np.ndarray) -> Iterator[tuple[slice, slice | np.ndarray]]:
        """Of projections whose lines are in the same places. Away from the edges, those need no copy."""
        places = self._places[first:][: len(frames)]
        for some, _ in equal_runs(places.sum(axis=1).tolist()):
            top, bottom = places[some.start, [0, -1]].tolist()
            yield some, slice(top, bottom + 1) if bottom + 1 - top == places.shape[1] else places[some.start]
