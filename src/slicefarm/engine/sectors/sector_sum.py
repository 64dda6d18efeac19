"""Sums that give their sectors as the projections come, and take the centre, closing flats and rings at the end."""

import math
import threading
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from slicefarm.engine import _native
from slicefarm.engine.bad_projections import verdicts_after
from slicefarm.engine.beam_change import steady_factors
from slicefarm.engine.flat_field import FlatField, readable
from slicefarm.engine.paganin import Retrieval
from slicefarm.engine.plan import Plan, plan_for
from slicefarm.engine.ramp import response
from slicefarm.engine.rings import Stripes
from slicefarm.engine.rounding import Rounded, rounded
from slicefarm.engine.sectors import bounds, codec
from slicefarm.engine.sectors.bundle import BUNDLE, Bundle, bundles_of, core_samples
from slicefarm.engine.sectors.codec import Closing, Rings
from slicefarm.engine.sectors.noise import Noise
from slicefarm.engine.sectors.rings import arcs_of, rings_of, seams_of
from slicefarm.engine.sectors.schedule import schedule_for, schedule_near
from slicefarm.engine.summing import NONE, Summing, View
from slicefarm.engine.threads import Threads
from slicefarm.engine.verdicts import FIRST_LIGHT, READING
from slicefarm.model.errors import invalid
from slicefarm.model.phase import phase_margin
from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.model.sectors import assumed_center, can_shift, in_sectors, late_flats

PASS_SAMPLES = 1 << 19
"""A bundle is transformed and spread in passes of about this many for each thread, which stay in the caches."""
_NEARLY = 0.98, 1.02
"""Of the beam's change. A verdict must hold for both, so that it does not hang on the last bits."""
_PREVIEW_STEP = 1e-5
"""Of the open cells' RMS."""


class Closed(NamedTuple):
    final: Rounded
    chunks: list[bytes]
    """Its stored form: all its sectors, and its closing record."""


class _Late(NamedTuple):
    """Factors on the transmissions, (2, sum, column), and each projection's power of the two, (projection, 2, sum)."""

    factors: np.ndarray
    mix: np.ndarray
    arcs: bytes


class SectorSum(Summing):
    """For settings that are `in_sectors`. Their `late_flats` may come after the projections, and so may `center`."""

    def __init__(
        self, settings: ScanSettings, rows: int, threads: Threads, first: int = 0, centers: Sequence[float] = ()
    ) -> None:
        guess = None if len(centers) else assumed_center(settings)
        about = centers if len(centers) else [settings.known_center if guess is None else guess]
        super().__init__(settings, rows, threads, first, about, late_flats(settings))
        self.center, self._shifts = settings.center, guess is not None
        self._is_late = self._shifts or bool(self._late_flats) or settings.remove_rings
        self._missed = NONE
        """Factors by which the watched pairs are off, since phase retrieval does not commute with a gain."""
        self._highest = np.zeros(1, np.uint8)
        """Each pixel's count in any projection."""
        self._noise, self._levels = Noise(), NONE
        self._watched: Stripes | None = None
        self._ring_factors = np.ones(1, np.float32)
        self._pairs, self._paired = bounds.watched_pairs(self._settings.angles), list[np.ndarray]()
        self._readings = np.empty((self._settings.angles if self._late_flats else 0, self._count), READING)
        self._stand_ins: list[tuple[int, np.ndarray]] = []
        self._bundles: list[Bundle] = []
        self._hopeless = np.zeros(self._count, bool)
        """Sums that need the exact pass."""
        if len(centers):
            self._hopeless |= [not in_sectors(settings.changed({"center": center})) for center in centers]
        self._late: list[_Late | None] = []
        self._closings: dict[int, Closing] = {}
        self._settling = threading.Lock()

    @property
    def is_hopeless(self) -> bool:
        """Every sum needs the exact pass, so there is no point in going on."""
        return bool(self._hopeless.all()) or (self._shifts and not can_shift(self._raw, self.center))

    def add(self, kind: FrameKind, frames: np.ndarray) -> None:
        """After the last frame it does what it can without the centre, for which the search then begins."""
        super().add(kind, frames)
        if len(frames) and self._is_whole and self._field:
            if self._is_late:
                pairs = (
                    self._retrieval.filtered(np.concatenate(self._paired))[0]
                    if self._retrieval
                    else np.concatenate(self._paired)
                )
                self._paired_lines = self._field.part(slice(self._rows)).logarithms(pairs)
            self._factors = np.stack([self._field.gain * 0 + 1] * 2)
            self._shares = (
                self._follow_the_beam(self._factors) if self._late_flats else np.zeros(self._summed, np.float32)
            )
            if self._watched:
                self._watched.survey(self._threads)

    @property
    def _is_whole(self) -> bool:
        return all(count == self._raw.count(kind) for kind, count in self._given.items())

    def sectors(self, row: int) -> list[bytes]:
        """So far. Any thread may call this."""
        if not self._bundles or self._hopeless[row]:
            return []
        return (bundle := self._bundle_of(row)).sectors[row - bundle.sums.start].copy()

    def needs_exact_pass(self, row: int) -> bool:
        """Once all frames and the centre are in. It makes the late corrections of the row's bundle."""
        if self.is_hopeless:
            return True
        with (bundle := self._bundle_of(row)).closing:
            if row not in self._closings:
                self._close(bundle)
        return bool(self._hopeless[row])

    def close(self, row: int) -> Closed | None:
        """Any thread may call this. None if the row needs the exact pass, which only its pixels may show."""
        if self.needs_exact_pass(row):
            return None
        bundle, closing, sectors = self._bundle_of(row), self._closings[row], self.sectors(row)
        image = self._decoded(sectors, closing)
        energies = bundle.budget.spent, bundle.budget.coded
        spent, coded_rms = (closing.scale * math.sqrt(each[row - bundle.sums.start]) for each in energies)
        final = rounded(image, self._settings.tolerance, spent, coded_rms)
        if not final.step and (spent or image.any()):
            return None
        return Closed(final, [*sectors, codec.packed(replace(closing, step=final.step))])

    def preview(self, row: int, center: float | None = None) -> tuple[np.ndarray, int]:
        """The slice so far, and the number of projections in it. `center` stands in for a late one."""
        if not self._summed:
            return np.zeros((self._settings.slice_columns,) * 2, np.float32), self.projections
        with (bundle := self._bundle_of(row)).closing, self._changing:
            closing, own = self._closings.get(row) or self._closing(bundle, row, None), row - bundle.sums.start
            sectors, projections = bundle.sectors[own].copy(), self.projections
            closing = (
                closing if center is None or row in self._closings else replace(closing, shift=self._shift_to(center))
            )
            open_cells = bundle.open_cells(own, closing.shift, self._summed)
        for floats, runs, side in open_cells:
            step = _PREVIEW_STEP * math.sqrt(_native.sum_of_squares(floats) / floats.size)
            sectors.append(codec.encoded(floats, runs, step, side, self._threads.instruction_set)[0])
        return self._decoded(sectors, closing), projections

    def _arrange(self, views: list[View], flats: np.ndarray, field: FlatField) -> list[Plan]:
        settings = self._settings
        self._plan = plan_for(settings.columns, settings.slice_columns, settings.angles_deg, False)
        self._hopeless |= [span is not None for _, span in views]
        self._raw_field = field.part(self._own)
        self._noise.watch_flats(flats[:, self._own], self._raw_field)
        self._clear()
        self._tables = [self._tables_about([center for center, _ in views[each.sums]]) for each in self._bundles]
        return [self._plan] * self._count

    def _tables_about(self, centers: list[float]) -> tuple[np.ndarray, np.ndarray]:
        settings, centers = self._settings, centers if len(set(centers)) > 1 else centers[:1]
        responses = [response(settings.filter, settings.sharp, settings.slice_columns, center) for center in centers]
        return np.stack(responses), np.ones((len(centers), settings.columns), np.float32)

    def _clear(self) -> None:
        self._bundles, how = [], (self._settings.tolerance, self._shifts, self._threads)
        self._bundles = [Bundle(self._plan, sums, *how) for sums in bundles_of(self._count)]

    def _until_next_stop(self) -> int:
        return min(super()._until_next_stop(), self._bundles[0].next_cut - self._summed)

    def _spread(
        self,
        frames: np.ndarray,
        first_angle: int,
        field: FlatField,
        weights: np.ndarray = NONE,
        histories: np.ndarray = NONE,
        measured: np.ndarray = NONE,
    ) -> np.ndarray:
        frames = np.broadcast_to(readable(frames), (len(frames), *field.gain.shape))
        readings = np.empty(frames.shape[:2], READING)
        measured = np.broadcast_to(measured, readings.shape) if measured.size else measured
        for bundle, tables in zip(self._bundles, self._tables, strict=True):
            sums, samples = bundle.sums, PASS_SAMPLES * min(self._threads.count, 8)
            step = max(BUNDLE, samples // (self._plan.samples * (sums.stop - sums.start)))
            for start in range(0, len(frames), step):
                some = slice(start, start + step), sums
                given = frames[some], [*field.part(sums), *tables], weights[some], histories[sums], measured[some]
                spectra, readings[some] = self._transformed(self._plan, first_angle + start, *given)
                bundle.add(first_angle + start, spectra)
                del spectra  # The next pass gets the same memory.
        self._hopeless |= (readings["verdict"] == FIRST_LIGHT).any(axis=0)  # It condemns what is coded already.
        if self._late_flats and not weights.size:
            self._readings[first_angle:][: len(frames)] = readings
        return readings

    def _transformed(
        self,
        plan: Plan,
        first_angle: int,
        frames: np.ndarray,
        tables: Sequence[np.ndarray],
        weights: np.ndarray = NONE,
        histories: np.ndarray = NONE,
        measured: np.ndarray = NONE,
    ) -> tuple[np.ndarray, np.ndarray]:
        shape = len(frames), plan.samples, 2, frames.shape[1]
        spectra = self._threads.memory.empty(math.prod(shape)).reshape(shape)
        given: Any = plan, first_angle, frames, tables, weights, histories, spectra, measured, True
        return spectra, self._add_natively(*given)

    def _watch(self, raw: np.ndarray, frames: np.ndarray, field: FlatField) -> None:
        self._noise.watch(self._summed, raw[:, self._own], self._raw_field)
        if self._late_flats:
            self._highest = np.fmax(self._highest, np.fmax.reduce(raw))
        if self._is_late:
            self._paired.append(raw[[k for k in (self._pairs - self._summed).tolist() if 0 <= k < len(raw)]])

    def _cancel(self, stripes: Stripes, field: FlatField) -> FlatField:
        self._watched = stripes
        if not (self._shifts or self._late_flats):
            self._settle()
        return field

    def _stretch_added(self, field: FlatField) -> None:
        if self._summed == self._bundles[0].next_cut:
            self._cut()
        if self._summed == self._settings.angles and (stand_ins := list(self._screen.stand_ins())):
            for bundle in self._bundles:
                bundle.reopen([angle for angle, _, _ in stand_ins])
            for angle, frame, weights in stand_ins:
                self._spread(frame[None], angle, field, weights[None])
                self._stand_ins.append((angle, weights))
            self._cut()

    def _cut(self) -> None:
        if not self._levels.size:
            self._levels = self._noise.levels(self._screen.good, self._settings, self._plan, self._decay)
        for bundle in self._bundles:
            bundle.cut(self._levels[0, bundle.sums])

    @property
    def _true_centers(self) -> np.ndarray:
        is_known = self._shifts and self.center is not None
        return self._resampler.centers(np.array([self.center], float)) if is_known else self._centers

    def _close(self, bundle: Bundle) -> None:
        if self.center is None or not self._is_whole:
            raise invalid("A slice can be closed only with all its frames, and its centre.")
        sums, rings = bundle.sums, list[Rings]()
        with self._settling:
            self._late = self._late or [self._late_lines()]
        shift, spectra, mix = self._shift_to(self.center), NONE, NONE
        if late := self._late[0]:
            centers = self._true_centers[:, self._own].ravel()[sums].tolist()
            spectra, lines = self._late_spectra(late.factors[:, sums], centers)
            rings = [rings_of(lines[:, k], at, self._plan, self._settings, late.arcs) for k, at in enumerate(centers)]
            mix = np.ascontiguousarray(late.mix[..., sums])
        bundle.close_core(shift, spectra, mix)
        noise = np.sqrt(self._levels[1:, sums])
        if self._is_late:
            self._hopeless[sums] |= ~bounds.are_within(self._errors(bundle), noise)
        if late:
            self._code_residual(bundle, spectra, mix, rings, noise)
        for place, row in enumerate(range(sums.start, sums.stop)):
            self._closings[row] = self._closing(bundle, row, rings[place] if rings else None)

    def _code_residual(
        self, bundle: Bundle, spectra: np.ndarray, mix: np.ndarray, rings: list[Rings], noise: np.ndarray
    ) -> None:
        """In most scans the rings are right except along a few rays and near the origin, which saves most work."""
        plan, reach, seams = self._plan, bundle.flattening.reach, seams_of(self._plan)
        is_usual = bool(seams) & self._screen.good[:, bundle.sums].all(axis=0) & bounds.are_faint(plan, spectra, noise)
        for usual in (True, False):
            if rows := np.flatnonzero((is_usual == usual) & ~self._hopeless[bundle.sums]).tolist():
                schedule = (
                    schedule_near(plan, reach, seams, core_samples(plan.samples))
                    if usual
                    else schedule_for(plan, reach)
                )
                bundle.code_residual(
                    schedule, spectra, mix, {row: rings[row] for row in rows}, bounds.residual_change(noise)
                )

    def _errors(self, bundle: Bundle) -> np.ndarray:
        sums, good = bundle.sums, self._screen.good[self._pairs, bundle.sums, None]
        rows = np.arange(sums.start, sums.stop) % self._rows
        lines = self._paired_lines[:, rows]
        errors = bounds.of_shift(self._shift_to(self.center), self._summed, lines * good, bundle.budget)
        if not self._missed.size:
            return errors
        missed = np.where(good, self._missed[:, rows], np.float32(1))
        spectra, _ = self._late_spectra(missed, self._centers[:, self._own].ravel()[sums].tolist())
        return np.asarray(np.sqrt(np.square(errors) + np.square(bounds.of_spectra(self._plan, spectra))))

    def _late_spectra(self, factors: np.ndarray, centers: list[float]) -> tuple[np.ndarray, np.ndarray]:
        """Their spectra at a weight of 1, and their lines of p."""
        field = FlatField.of_gain(factors[0] * 0 + 1)  # Bad pixels are filled, as in the projections.
        plan = plan_for(self._settings.columns, self._settings.slice_columns, (0.0,) * len(factors), False)
        spectra, _ = self._transformed(plan, 0, factors, [*field, *self._tables_about(centers)])
        return spectra / np.float32(plan.weights[0]), -field.logarithms(factors)

    def _late_lines(self) -> _Late | None:
        """What the exact pass would have done otherwise, given the closing flats and the stripes."""
        if not (self._late_flats or self._settings.remove_rings):
            return None
        factors, shares, counted = self._factors, self._shares, self._screen.good.astype(np.float32)
        for angle, weights in self._stand_ins:
            counted[angle] += weights
        factors[0] *= self._settle()
        counted *= self._plan.weights.astype(np.float32)[:, None]
        return _Late(factors, np.stack([counted, counted * shares[:, None]], axis=1), arcs_of(self._plan, shares))

    def _settle(self) -> np.ndarray:
        """The stripes' factors."""
        if self._watched:
            found, self._watched = self._watched.factors(self._true_centers, self._threads), None
            self._ring_factors = self._retrieval.blurred(found) if self._retrieval else found[0]
        return self._ring_factors

    @np.errstate(all="ignore")
    def _follow_the_beam(self, factors: np.ndarray) -> np.ndarray:
        """Multiplies the factors by what the closing flats show, and returns the shares of the changing one."""
        assumed, (field, change, self._verdicts, self._saturated, _) = self._deciding, self._calibration(0)
        assert change
        # Other bad pixels, darks or ceilings change lines in ways that are not linear.
        differs = (np.isnan(field.gain) != np.isnan(assumed.gain)) | (field.ceiling != assumed.ceiling)
        differs |= (field.dark != assumed.dark) & ~np.isnan(field.gain)
        differs |= (field.overflows() != assumed.overflows()) & (self._highest >= field.ceiling)
        margin, rows = phase_margin(self._decay), range(self._own.start, self._own.stop)
        self._hopeless |= [differs[max(0, row - margin) : row + margin + 1].any() for row in rows] * len(self._centers)
        steady = steady_factors(field, assumed)
        if self._watched:
            self._watched.correct(steady, change)
        for own, found in zip(factors, (steady, change.factors), strict=True):
            own *= self._retrieval.blurred(found) if self._retrieval else found
        if not self._settings.keep_bad_frames:
            lines = FlatField.of_gain(self._raw_field.gain * 0 + 1).logarithms(steady[None, self._own])
            for share in _NEARLY:
                verdicts = verdicts_after(self._readings, -share * lines[0])
                self._hopeless |= (verdicts != self._screen.verdicts).any(axis=0)
        if retrieval := self._retrieval:
            frames = np.concatenate(self._paired)
            exact, _ = Retrieval(self._decay, field, self._own, self._threads).filtered(frames)
            missed = exact / (retrieval.filtered(frames)[0] * retrieval.blurred(steady))
            missed = np.where(self._screen.good[self._pairs, : self._rows, None], missed, np.float32(1))
            factors[0] *= (usual := 1 + sum(missed - 1) / len(missed))
            self._missed = missed / usual
        return change.shares

    def _shift_to(self, center: float | None) -> float:
        """In the lines' columns. It is the same for all, even with a tilt."""
        guess = assumed_center(self._raw)
        return 0 if not self._shifts or center is None or guess is None else self._resampler.shift(center - guess)

    def _closing(self, bundle: Bundle, row: int, rings: Rings | None) -> Closing:
        scale = self._plan.scale(self._summed, self._screen.lost_weight(row)) * self._resampler.scale
        plan, unblur = self._plan, bundle.flattening.unblur
        return Closing(plan.slice_columns, plan.cells, unblur, float(scale), float(self._shift_to(self.center)), rings)

    def _decoded(self, sectors: list[bytes], closing: Closing) -> np.ndarray:
        image = np.empty((closing.columns,) * 2, np.float32)
        codec.decode(sectors, closing, image, self._threads.instruction_set)
        return image

    def _bundle_of(self, row: int) -> Bundle:
        self._check_row(row)
        return next(bundle for bundle in self._bundles if row < bundle.sums.stop)
