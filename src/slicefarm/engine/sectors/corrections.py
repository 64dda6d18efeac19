"""Adds the centre, the closing flats and the rings to finished sums, and tells for which that is not good enough."""

import functools
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from slicefarm.engine.flat_field import FlatField
from slicefarm.engine.full_turn import View
from slicefarm.engine.lines import Lines
from slicefarm.engine.paganin import Retrieval
from slicefarm.engine.plan import Plan, plan_for
from slicefarm.engine.rings import exp
from slicefarm.engine.sectors import bounds
from slicefarm.engine.sectors.bundle import Bundle, Tables, bundles_of, core_samples, tables_about
from slicefarm.engine.sectors.codec import Rings
from slicefarm.engine.sectors.course import Course
from slicefarm.engine.sectors.rings import arcs_of, rings_of, seams_of, streaks_from
from slicefarm.engine.sectors.schedule import Schedule, schedule_beyond, schedule_near
from slicefarm.engine.sectors.sheet import Mix
from slicefarm.engine.sectors.streaks import Comb, comb_of
from slicefarm.engine.sectors.wobble import Wobble
from slicefarm.engine.summing import LateLines
from slicefarm.engine.threads import Threads
from slicefarm.model.engines import AsIn10
from slicefarm.model.noise import follows_noise
from slicefarm.model.scan import ScanSettings

_GROUPS_AT_ONCE = 16
_SEAMS_CODED, _STREAKS_CODED, _ALL_CODED = range(3)
"""How much of a row's late lines is coded, and not left to the decoder. The first is usual, and by far the quickest."""


class Corrections:
    """For `sums` that go through `rows` in turn. Errors are estimated from a few pairs
    of projections. Noise is as in bounds.py, and `good` is (projection, sum)."""

    def __init__(
        self,
        settings: ScanSettings,
        course: Course,
        threads: Threads,
        sums: int,
        rows: int,
        wobble: Wobble | None,
    ) -> None:
        self._settings, self._course, self._threads, self._wobble = settings, course, threads, wobble
        self._row_of = np.arange(sums) % rows
        self._pairs, self._paired = bounds.watched_pairs(course.plan), dict[int, np.ndarray]()
        self._unfiltered: dict[int, np.ndarray] = {}
        self._wobbles = np.zeros(sums, bool)
        """Sums whose wobble is too large to leave."""
        self._errors = np.zeros((2, sums))
        """From what is left of it."""
        self._filled = np.zeros((rows, settings.columns), np.int32)

    def watch(self, first: int, frames: np.ndarray, filtered: np.ndarray) -> None:
        """Without phase retrieval, those two are the same."""
        wanted = self._pairs[(self._pairs >= first) & (self._pairs < first + len(frames))].tolist()
        self._paired |= {angle: filtered[angle - first].copy() for angle in wanted}
        if self._wobble:
            self._unfiltered |= {angle: frames[angle - first].copy() for angle in wanted}
            self._wobble.watch(frames)

    def count_fills(self, frames: np.ndarray, field: FlatField) -> None:
        """For the projections that the exact pass rids of their stripes before it fills any pixel."""
        self._filled += field.filled(frames)

    def survey(self, field: FlatField, good: np.ndarray, noise: np.ndarray) -> None:
        """Once all are watched. `field` is that of the own rows."""
        self._good, self._noise = good, noise
        self._filtered = np.stack([self._paired[angle] for angle in self._pairs.tolist()])
        self._paired.clear()
        self._lines = field.logarithms(self._filtered)

    @np.errstate(all="ignore")
    def under_retrieval(self, exact: Retrieval, assumed: Retrieval, steady: np.ndarray) -> np.ndarray:
        """Returns the steady factors, (sum, column), with the mean of what they miss. Finds the wobble if need be."""
        good, rows = self._good[self._pairs, :, None], self._row_of
        frames, self._unfiltered = np.stack([self._unfiltered[angle] for angle in self._pairs.tolist()]), {}
        missed = np.where(good, (exact.filtered(frames)[0] / self._filtered)[:, rows] / steady, np.float32(1))
        usual = 1 + sum(missed - 1) / len(missed)
        missed, steady = missed / usual, steady * usual
        self._errors = self._of_missed(missed)
        self._wobbles = ~bounds.are_slight(self._errors, self._noise, follows_noise(self._settings))
        if self._wobble and self._wobbles.any():
            self._wobble.find(exact, assumed, steady[: rows.max() + 1])
            found = self._wobble.factors(self._pairs // self._wobble.group, rows)
            self._errors = self._of_missed(np.where(good & self._wobbles[:, None], missed / found, missed))
            # What is left cancels within each group, so binning takes as much of it as of the noise.
            like_noise = self._errors[0] / self._noise[0] * self._noise[1]
            np.minimum(self._errors[1], like_noise, out=self._errors[1], where=self._wobbles)
        else:
            self._wobble = None
        return np.asarray(steady)

    def close(
        self, bundle: Bundle, shift: float, views: list[View], late: LateLines | None, hopeless: np.ndarray
    ) -> Sequence[Rings | None]:
        """Codes a bundle's last sectors. Its sums' `views` have the true centres, and it adds to the `hopeless`."""
        sums, plan, noise = bundle.sums, self._plan, self._noise[:, bundle.sums]
        centers = [center for center, _ in views]
        lines = self._lines[:, self._row_of[sums]] * self._good[self._pairs, sums, None]
        shifting = bounds.of_shift(shift, len(plan.sides), lines, bundle.budget, bundle.movable_from is not None)
        shifting += bounds.of_wall(plan, abs(shift) + bundle.as_if_shifted, lines, centers)
        narrow = bounds.of_narrow_kernel(bundle.budget, noise) * bundle.is_narrow
        errors = np.sqrt(np.square(shifting) + np.square(narrow) + np.square(self._errors[:, sums]))
        with_fills = np.sqrt(np.square(errors) + np.square(self._of_fills(late, sums)))
        hopeless |= ~bounds.are_within(with_fills, noise, follows_noise(self._settings))
        bundle.budget.late[:] = bounds.squared_in_all(with_fills, noise, has_lines=bool(late))
        if not late or hopeless.all():
            bundle.close_core(shift)
            return [None] * len(centers)
        spectra = self._spectra(factors := late.factors[:, sums], tables := tables_about(self._settings, views))
        mixes = functools.partial(self._mixes, late, sums, tables)
        bundle.close_core(shift, self._mixes(late, sums, bundle.tables, 0, len(plan.sides)))
        lines, arcs = -FlatField.of_gain(factors[0] * 0 + 1).logarithms(factors), arcs_of(plan, late.shares)
        shared = lines * tables[1]
        rings = [rings_of(shared[:, k], center, plan, self._settings, arcs) for k, center in enumerate(centers)]

        is_usual = self._good[:, sums].all(axis=0) & ~self._wobbles[sums]
        ways = np.where(
            is_usual & bounds.are_faint(plan, spectra, noise, streaks_from(plan)), _STREAKS_CODED, _ALL_CODED
        )
        if comb := self._comb:
            is_usual &= bounds.can_go_uncoded(bounds.of_streaks(plan, spectra, comb.missed), errors, noise)
            ways[is_usual & bounds.are_faint(plan, spectra, noise, plan.cells)] = _SEAMS_CODED
            rings = [replace(it, streaks=comb.streaks) if ways[k] == _SEAMS_CODED else it for k, it in enumerate(rings)]
        for way in np.unique(ways[~hopeless]).tolist():
            rows = {row: rings[row] for row in np.flatnonzero((ways == way) & ~hopeless).tolist()}
            for schedule, change in zip(
                self._schedules(bundle, way), bounds.residual_changes(errors, noise), strict=True
            ):
                if schedule.patches:
                    bundle.code_residual(schedule, mixes, rows, change)
        return rings

    def make_tables(self, bundle: Bundle) -> None:
        """They are shared, so the tail then need not wait for them."""
        _ = bundle.core_schedule, self._flat_plan
        if self._settings.remove_rings or self._settings.closing_flats:
            self._schedules(bundle, _SEAMS_CODED if self._comb else _STREAKS_CODED)
        if self._wobble:
            self._schedules(bundle, _ALL_CODED)

    @property
    def _comb(self) -> Comb | None:
        """The rings' formula cannot follow a sharp filter's cut at the grid's rim."""
        has_one = seams_of(self._plan) and not (self._settings.sharp or isinstance(self._settings, AsIn10))
        return comb_of(self._plan, self._settings.filter) if has_one else None

    @property
    def _plan(self) -> Plan:
        return self._course.plan

    @property
    def _flat_plan(self) -> Plan:
        plan = self._plan
        return plan_for(plan.columns, plan.slice_columns, (0.0,) * 2 * bounds.PAIRS, plan.one_sided, 1.0)

    def _schedules(self, bundle: Bundle, way: int) -> tuple[Schedule, Schedule]:
        """For what the decoder misses: near the origin and along a few rays, and beyond some radius."""
        plan, reach = self._plan, bundle.narrow.reach
        seams = () if way == _ALL_CODED or self._settings.sharp else seams_of(plan)
        disc = core_samples(plan.samples) * plan.step_cells + bundle.flattening.reach
        radius = max(disc, plan.cells if way == _SEAMS_CODED else streaks_from(plan)) if seams else disc
        return schedule_near(plan, reach, seams, disc, radius), schedule_beyond(plan, reach, radius)

    def _mixes(self, late: LateLines, sums: slice, tables: Tables, start: int, end: int) -> Iterator[Mix]:
        """The late lines of these projections."""
        weights = late.counted[:, sums] * self._plan.weights.astype(np.float32)[:, None]
        amounts = np.stack([weights, weights * late.shares[:, None]], axis=1)
        if not (self._wobble and self._wobbles[sums].any()):
            yield Mix(start, self._spectra(late.factors[:, sums], tables), amounts[start:end], len(weights))
            return
        group, (steady, changing) = self._wobble.group, late.factors[:, sums]
        for first in range(start, end, group * _GROUPS_AT_ONCE):
            stop = min(end, first + group * _GROUPS_AT_ONCE)
            found = self._wobble.factors(np.arange(first // group, (stop - 1) // group + 1), self._row_of[sums])
            factors = np.concatenate([np.where(self._wobbles[sums, None], steady * found, steady), changing[None]])
            yield Mix(first, self._spectra(factors, tables), amounts[first:stop], group)

    def _of_fills(self, late: LateLines | None, sums: slice) -> np.ndarray | float:
        """A pixel that was filled has no stripe, and yet gets the late line."""
        if not late or not (counts := self._filled[self._row_of[sums]]).any():
            return 0.0
        steady, ones = late.factors[:1, sums], np.ones(counts.shape, np.float32)
        own, beside = (FlatField.of_gain(gain).logarithms(steady) for gain in (ones, np.where(counts, np.nan, ones)))
        return self._of_missed(exp((own - beside) * np.sqrt(counts / self._settings.angles)).repeat(2, axis=0))

    def _of_missed(self, missed: np.ndarray) -> np.ndarray:
        tables = tables_about(self._settings, [(self._settings.columns / 2, None)])
        spectra = (self._spectra(missed[:, sums], tables) for sums in bundles_of(missed.shape[1]))
        return np.concatenate([bounds.of_spectra(self._plan, some) for some in spectra], axis=1)

    def _spectra(self, factors: np.ndarray, tables: Tables) -> np.ndarray:
        """At a weight of 1. Bad pixels are NaN, and are filled as in the projections."""
        lines = Lines(factors, 0, FlatField.of_gain(np.ones(factors.shape[1:], np.float32)))
        return lines.spectra(self._threads, self._flat_plan, tables)[0]
