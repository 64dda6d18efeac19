"""Sums that give their sectors as the projections come, and take the centre, closing flats and rings at the end."""

import functools
import math
import threading
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from slicefarm.engine.drift import OverlapDrift
from slicefarm.engine.flat_field import FlatField
from slicefarm.engine.full_turn import View, column_shares
from slicefarm.engine.lines import NONE, Lines
from slicefarm.engine.paganin import Retrieval
from slicefarm.engine.plan import Plan, plan_for
from slicefarm.engine.rings import Stripes
from slicefarm.engine.rounding import Coded, Rounded, can_count, rounded, step_in_advance
from slicefarm.engine.sectors import codec
from slicefarm.engine.sectors.bounds import watched_pairs
from slicefarm.engine.sectors.bundle import BUNDLE, Bundle, bundles_of
from slicefarm.engine.sectors.codec import Closing, Rings
from slicefarm.engine.sectors.corrections import Corrections
from slicefarm.engine.sectors.course import Course, course_for
from slicefarm.engine.sectors.noise import Noise, limits_rounding
from slicefarm.engine.sectors.wobble import Wobble
from slicefarm.engine.summing import LateLines, Summing, equal_runs
from slicefarm.engine.sums_memory import KeptSector, aligned, loaded
from slicefarm.engine.threads import Threads
from slicefarm.engine.verdicts import FIRST_LIGHT, GOOD
from slicefarm.model.engines import AsIn09
from slicefarm.model.errors import invalid
from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.model.sectors import as_summed, assumed_center, can_shift, in_sectors, is_off_middle
from slicefarm.model.selection import runs_of

_PREVIEW_STEP = 1e-5
"""Of the open cells' RMS."""


class Closed(NamedTuple):
    final: Rounded
    chunks: list[bytes]
    """Its stored form: all its sectors, and its closing record."""


class SectorSum(Summing):
    """For settings that are `in_sectors`. Their `late_flats` may come after the projections, and so may `center`.

    With `measured_angles`, give `take_angles` each projection's angle before the projection is added.
    """

    _noise: Noise

    def __init__(
        self, settings: ScanSettings, rows: int, threads: Threads, first: int = 0, centers: Sequence[float] = ()
    ) -> None:
        guess = None if len(centers) else assumed_center(settings)
        about = centers if len(centers) else [settings.known_center if guess is None else guess]
        super().__init__(settings if len(centers) else as_summed(settings), rows, threads, first, about)
        self.center, self._shifts = settings.center, guess is not None
        own = self._settings
        plan = plan_for(own.columns, own.slice_columns, own.angles_deg, is_off_middle(settings, about[0]))
        self._course = Course(plan, planned=True) if settings.measured_angles else course_for(plan)
        self._waiting: np.ndarray = NONE
        self._held: dict[int, np.ndarray] = {}
        """Projections that wait for later angles, and those that may be added again."""
        self._noise, self._levels = Noise(own, watched_pairs(plan)), NONE
        self._bundles: list[Bundle] = []
        self._alone: dict[int, Bundle] = {}
        """Rows that were closed ahead of their bundles."""
        self._corrections: Corrections | None = None
        if self._shifts or self._late_flats or settings.remove_rings:
            wobble = Wobble(settings) if self._filter.decay and self._late_flats else None
            self._corrections = Corrections(own, self._course, threads, self._count, rows, wobble)
        if len(centers):
            self._hopeless |= [not in_sectors(settings.changed({"center": center})) for center in centers]
        self._drifts: list[tuple[slice, OverlapDrift]] = []
        """Each for some sums with the same shares."""
        self._late: LateLines | None = None
        self._closings: dict[int, Closing] = {}
        self._settling = threading.Lock()

    @property
    def is_hopeless(self) -> bool:
        """Every sum needs the exact pass, so there is no point in going on."""
        return bool(self._hopeless.all()) or (self._shifts and not can_shift(self._raw, self.center))

    @property
    def has_strayed(self) -> bool:
        """The measured angles are not of the planned kind. All rows must be summed again, with those declared."""
        return self._course.has_strayed

    @property
    def shown(self) -> int:
        """The projections in a preview. Others may wait for later angles."""
        return self.projections - len(self._waiting) if self._summed else 0

    @property
    def _plan(self) -> Plan:
        return self._course.plan

    def take_angles(self, angles_deg: np.ndarray) -> None:
        """Those of the first projections, used or not."""
        with self._changing:
            used = self._used["projections"]
            self._course.take(angles_deg[used[: used.searchsorted(len(angles_deg))]])
            self._hopeless |= self.has_strayed

    def add(self, kind: FrameKind, frames: np.ndarray) -> None:
        if not self.has_strayed:
            super().add(kind, frames)

    def sectors(self, row: int) -> list[KeptSector]:
        """So far. Any thread may call this."""
        if not self._bundles or self._hopeless[row]:
            return []
        return (bundle := self._bundle_of(row)).sectors[row - bundle.sums.start].copy()

    def hurry(self, row: int) -> None:
        """Once all frames and the centre are in, it makes the late corrections of this row alone."""
        if self._corrections and not self.is_hopeless:
            with (bundle := self._bundle_of(row)).closing:
                if row not in self._closings and len(bundle.sectors) > 1:
                    self._close(alone := bundle.alone(row - bundle.sums.start))
                    self._alone[row] = alone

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
        bundle, closing, sectors = self._bundle_of(row), self._closings[row], loaded(self.sectors(row))
        image, decode = self._decoding(sectors, closing)
        energies = bundle.budget.spent, bundle.budget.coded, bundle.budget.late
        spent, coded_rms, late = (closing.scale * math.sqrt(each[row - bundle.sums.start]) for each in energies)
        levels = self._levels[1] * limits_rounding(self._settings), self._to_follow
        noise, followed = (closing.scale * math.sqrt(each[row]) for each in levels)
        step = step_in_advance(len(image), coded_rms, spent, late, followed)
        name = self._threads.instruction_set
        if step and can_count(codec.decode(sectors, replace(closing, step=step), image, name), step):
            final = Rounded(image, step)
        else:
            coded = Coded(decode(), spent, coded_rms, decode, late)
            final = rounded(image, self._settings.rms_tolerance, coded, noise, followed)
        if not final.step and (spent or image.any()):
            return None
        return Closed(final, [*sectors, codec.packed(replace(closing, step=final.step))])

    def preview(self, row: int, center: float | None = None) -> tuple[np.ndarray, int]:
        """The slice so far, and the number of projections in it. `center` stands in for a late one."""
        if not self._summed:
            return np.zeros((self._settings.slice_columns,) * 2, np.float32), self.projections
        with (bundle := self._bundle_of(row)).closing, self._changing:
            closing, own = self._closings.get(row) or self._closing(bundle, row, None), row - bundle.sums.start
            sectors, projections = loaded(bundle.sectors[own]), self.shown
            closing = (
                closing if center is None or row in self._closings else replace(closing, shift=self._shift_to(center))
            )
            open_cells = bundle.open_cells(own, closing.shift, self._summed)
        for floats, runs, side, squares in open_cells:
            step = _PREVIEW_STEP * math.sqrt(squares / floats.size)
            sectors.append(codec.encoded(floats, runs, step, side, self._threads.instruction_set)[0])
        image, decode = self._decoding(sectors, closing)
        decode()
        return image, projections

    @property
    def _defers_flats(self) -> bool:
        return bool(self._late_flats)

    def _arrange(self, views: list[View], flats: np.ndarray) -> list[Plan]:
        self._summed_views = views
        self._hopeless |= self._do_not_fit(views)
        for sums, view in equal_runs(views if self._plan.one_sided else ()):
            shares = column_shares(self._settings.columns, *view)
            self._drifts.append((sums, OverlapDrift(shares, self._settings.angles, len(views[sums]))))
        self._raw_field = self._deciding.part(self._own)
        self._noise.watch_flats(flats[:, self._own], self._raw_field, self._verdicts["flats"] == GOOD)
        self._noise.watch_views(views, [True] * self._count)
        return [self._plan] * self._count

    def _do_not_fit(self, views: list[View]) -> list[bool]:
        """Beside a slit, a row's lit columns may be centred although the detector is not, or the other way round."""
        return [(span is not None) != self._plan.one_sided for _, span in views]

    def _clear(self) -> None:
        self._bundles, views = [], self._summed_views
        how = self._shifts, not self._raw.tilt_deg, self._threads
        self._bundles = [
            Bundle(self._course, sums, self._settings, views[sums], *how) for sums in bundles_of(self._count)
        ]

    def _add_stretches(self, frames: np.ndarray, field: FlatField) -> None:
        for some in (self._waiting, frames):
            ready, rest = np.split(some, [self._course.ready - self._summed])
            if len(ready) and not self._bundles:
                self._clear()
            super()._add_stretches(ready, field)
            self._waiting = (
                np.concatenate([self._waiting, rest]) if some is frames and len(self._waiting) else rest.copy()
            )

    def _until_next_stop(self) -> int:
        return min(super()._until_next_stop(), self._bundles[0].next_cut - self._summed)

    def _spread_and_total(self, lines: Lines, stripes: Stripes) -> np.ndarray | None:
        if self._plan.one_sided:
            return None  # The totals would have the columns' shares in them.
        return self._spread(lines, *stripes.room(lines.first_angle, len(lines.frames)))

    def _spread(self, lines: Lines, *stripes: np.ndarray) -> np.ndarray:
        some = [bundle.add(lines.part(slice(0, None), bundle.sums), *stripes) for bundle in self._bundles]
        readings = np.concatenate(some, axis=1) if some[1:] else some[0]
        self._hopeless |= (readings["verdict"] == FIRST_LIGHT).any(axis=0)  # It condemns what is coded already.
        return readings

    def _watch(self, raw: np.ndarray, frames: np.ndarray, field: FlatField) -> None:
        self._noise.watch(self._summed, raw[:, self._own], self._raw_field)
        for sums, drift in self._drifts:
            lines = np.broadcast_to(frames, (len(frames), *field.gain.shape))[:, sums]
            drift.watch_frames(self._summed, lines, field.part(sums))
        if self._corrections:
            self._corrections.watch(self._summed, raw, frames)
            if self._watched and not (self._late_flats or self._retrieval or isinstance(self._raw, AsIn09)):
                self._corrections.count_fills(raw[:, self._own], self._raw_field)
        bad = self._screen.bad_angles if self._raw.measured_angles else NONE
        for place in np.flatnonzero(self._course.held(slice(self._summed, self._summed + len(frames)), bad)).tolist():
            self._held[self._summed + place] = frames[place].copy()

    def _cancel(self, stripes: Stripes, field: FlatField) -> FlatField:
        self._watched = stripes
        stripes.survey(self._threads)
        return field

    def _stretch_added(self, field: FlatField) -> None:
        while self._summed == self._bundles[0].next_cut:
            self._cut()
        if self._summed == self._settings.angles:
            self._add_again(field)

    def _add_again(self, field: FlatField) -> None:
        """The stand-ins for bad projections, and those that lack some of their weight."""
        factors, frames = self._screen.stand_ins(self._plan)
        frames, self._held, missing = self._held | frames, {}, self._course.missing
        for angle in np.flatnonzero(missing).tolist():
            factors[angle] = factors.get(angle, 0) + missing[angle] * (self._screen.verdicts[angle] == GOOD)
        if factors.keys() - frames.keys():
            assert self._raw.measured_angles
            self._course.has_strayed = self._hopeless[:] = True
        elif factors:
            for bundle in self._bundles:
                bundle.reopen(sorted(factors))
            for first, last in runs_of(sorted(factors)):
                some, weights = (np.stack([each[k] for k in range(first, last + 1)]) for each in (frames, factors))
                self._spread(Lines(some, first, field, weights))
            self._cut()

    def _level_the_beam(self, field: FlatField) -> None:
        """Takes each projection's excess away again, as so many times a line of p = 1."""
        self._hopeless |= self._plan.unpaired.any()  # Measured angles may have left a gap.
        late, excesses = self._beam_lines(field), np.zeros(self._screen.verdicts.shape)
        lines = -FlatField.of_gain(field.gain * 0 + 1).logarithms(late.factors)
        for sums, drift in self._drifts:
            drift.add(lines[:, sums, drift.columns], late.shares)
            excesses[:, sums] = drift.excesses(self._plan, self._screen.good[:, sums])
        lines_of_one = Lines.of_gain(np.full_like(field.gain, 1 / math.e), -excesses)
        for bundle in (bundle for bundle in self._bundles if excesses[:, bundle.sums].any()):
            bundle.reopen(range(self._summed))
            bundle.add(lines_of_one.part(slice(0, None), bundle.sums))
            bundle.cut(self._levels[:, bundle.sums])

    def _all_added(self, field: FlatField) -> None:
        """Does what it can without the centre, for which the search now begins."""
        self._to_follow = self._noise.to_follow(self._levels, good := self._screen.good)
        if self._drifts:
            self._level_the_beam(field)
        if not (corrections := self._corrections):
            return
        noise = self._noise.sure(self._levels, good)
        corrections.survey(field.part(slice(self._rows)), good, np.sqrt(noise))
        if self._watched:
            self._watched.survey(self._threads)
        if self._watched or self._late_flats:
            self._late = late = self._beam_lines(field)
            if self._retrieval and self._late_flats:
                exact = Retrieval(self._filter, self._true_field, self._own, self._threads)
                late.factors[0] = corrections.under_retrieval(exact, self._retrieval, late.factors[0])

    def _cut(self) -> None:
        if not self._levels.size:
            self._levels = self._noise.levels(self._screen.good, self._course.square_weight, self._filter.decay)
            if self._corrections and not self._raw.measured_angles:
                self._corrections.make_tables(self._bundles[0])
        levels = np.stack([*self._levels[:2], self._noise.to_follow(self._levels, self._screen.good, lately=True)])
        for bundle in self._bundles:
            bundle.cut(levels[:, bundle.sums])

    @property
    def _true_centers(self) -> np.ndarray:
        is_known = self._shifts and self.center is not None
        return self._resampler.centers(np.array([self.center], float)) if is_known else self._centers

    def _close(self, bundle: Bundle) -> None:
        if self.center is None or not self._is_whole:
            raise invalid("A slice can be closed only with all its frames, and its centre.")
        sums, centers, shift = bundle.sums, self._true_centers, self._shift_to(self.center)
        rings: Sequence[Rings | None] = [None] * BUNDLE
        if self._corrections and self._field:
            with self._settling:
                if self._late:
                    self._add_stripes(self._late, centers)
            views = self._views(self._field.part(slice(self._rows)).lit(), centers)[sums]
            self._hopeless[sums] |= self._do_not_fit(views)
            rings = self._corrections.close(bundle, shift, views, self._late, self._hopeless[sums])
        for row, own in zip(range(sums.start, sums.stop), rings, strict=False):
            self._closings[row] = self._closing(bundle, row, own)

    def _shift_to(self, center: float | None) -> float:
        """In the lines' columns. It is the same for all, even with a tilt."""
        guess = assumed_center(self._raw)
        return 0 if not self._shifts or center is None or guess is None else self._resampler.shift(center - guess)

    def _closing(self, bundle: Bundle, row: int, rings: Rings | None) -> Closing:
        scale = self._plan.scale(self._summed, self._screen.lost_weight(row)) * self._resampler.scale
        plan, unblur = self._plan, bundle.flattening.unblur
        return Closing(plan.slice_columns, plan.cells, unblur, float(scale), float(self._shift_to(self.center)), rings)

    def _decoding(self, sectors: list[bytes], closing: Closing) -> tuple[np.ndarray, Callable[[], float]]:
        image = aligned(closing.columns, closing.columns)
        return image, functools.partial(codec.decode, sectors, closing, image, self._threads.instruction_set)

    def _bundle_of(self, row: int) -> Bundle:
        self._check_row(row)
        return self._alone.get(row) or next(bundle for bundle in self._bundles if row < bundle.sums.stop)
