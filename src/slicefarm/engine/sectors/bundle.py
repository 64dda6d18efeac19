"""Up to 16 sums that lie side by side in each cell, and the sectors that they have given.

A late centre is a phase that grows with the distance from the grid's origin. Near the origin that is not smooth, so
it cannot be applied to cells. There each ray's samples are kept instead, and spread at the end as the *core*.
Before `fourier-10` the other cells had a narrower kernel, which wraps ghosts of what is outside into the slice.
"""

import contextlib
import copy
import functools
import itertools
import math
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

import numpy as np

from slicefarm.engine.angles import cos_sin
from slicefarm.engine.fourier import product
from slicefarm.engine.full_turn import View, column_shares
from slicefarm.engine.lines import NONE, Lines
from slicefarm.engine.plan import Plan
from slicefarm.engine.ramp import moving, response
from slicefarm.engine.sectors.budget import CHANGE_OF_A_SQUARE, Budget
from slicefarm.engine.sectors.codec import Rings
from slicefarm.engine.sectors.core import Merger, in_core, merger_for
from slicefarm.engine.sectors.core import core_samples as core_samples
from slicefarm.engine.sectors.course import Course
from slicefarm.engine.sectors.fans import LIKE_A_SHIFT, NO_FAN, Fan, fan_taps, suit_fans
from slicefarm.engine.sectors.flattening import Flattening, flattening_for, narrow_flattening
from slicefarm.engine.sectors.rings import thinning
from slicefarm.engine.sectors.schedule import Schedule, schedule_within
from slicefarm.engine.sectors.sheet import Cells, Cut, Mix, Sheet
from slicefarm.engine.sums_memory import KeptSector
from slicefarm.engine.threads import Threads
from slicefarm.model.engines import AsIn10
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import BUNDLE as BUNDLE
from slicefarm.model.sectors import has_dense_angles

Tables = tuple[np.ndarray, np.ndarray]
"""The filter's responses, and the columns' shares."""
INNER_SAMPLES = 32
"""No cell within these is finished early."""
PASS_SAMPLES, _TEAM_PASS_SAMPLES = 1 << 17, 1 << 19
"""Projections are transformed and spread in passes of about so many samples for each thread, which stay cached."""


def bundles_of(count: int) -> Iterator[slice]:
    """Each has a power of two of the sums."""
    start = 0
    while start < count:
        yield slice(start, start := start + min(BUNDLE, 1 << (count - start).bit_length() - 1))


def tables_about(settings: ScanSettings, views: Sequence[View], movable: int = 0) -> Tables:
    views, name, columns = views if len(set(views)) > 1 else views[:1], settings.filter, settings.columns
    responses = [response(name, settings.sharp, settings.slice_columns, center, movable) for center, _ in views]
    return np.stack(responses), np.stack([column_shares(columns, *view) for view in views])


class Bundle:
    """If it `shifts`, its `views` have assumed centres. Unless the axis `is_upright`, each row has another."""

    def __init__(
        self,
        course: Course,
        sums: slice,
        settings: ScanSettings,
        views: list[View],
        shifts: bool,
        is_upright: bool,
        threads: Threads,
    ) -> None:
        self.sums, self._rows = sums, sums.stop - sums.start
        self._course, self._shifts, self._threads, plan = course, shifts, threads, course.plan
        self.movable_from = views[0][0] if shifts and is_upright else None
        in_fans = self.movable_from is not None and suit_fans(plan, settings, self.movable_from)
        self._movable = core_samples(plan.samples) // 2 if in_fans else plan.samples * (self.movable_from is not None)
        self.as_if_shifted = in_fans * LIKE_A_SHIFT * plan.slice_columns
        self.tables = tables_about(settings, views, self._movable)
        self.flattening = flattening_for(
            plan.slice_columns, shifts or settings.remove_rings or bool(settings.closing_flats)
        )
        self.narrow = (
            narrow_flattening(plan.slice_columns) if (is_dense := has_dense_angles(settings)) else self.flattening
        )
        self._takes_fewer = not isinstance(settings, AsIn10)
        self.is_narrow = isinstance(settings, AsIn10) and shifts and is_dense and not settings.paganin
        self._of_rays = self.narrow if self.is_narrow else self.flattening
        schedules = course.schedules(self._of_rays.reach, shifts)
        self._sheets = [self._sheet_of_rays(schedule, side) for side, schedule in schedules.items()]
        patches = sum(sheet.schedule.patches for sheet in self._sheets)
        self.budget = Budget(course, self._rows, patches, settings)
        shape = len(plan.sides), core_samples(plan.samples) if shifts else INNER_SAMPLES, 2, self._rows
        self._kept = threads.memory.filed(shape) or threads.memory.lasting(int(np.prod(shape))).reshape(shape)
        self._is_reopened = False
        self._fan = Fan.before_any(_outside_core(plan), self._rows, threads) if in_fans else NO_FAN
        self._steps = np.zeros(self._rows)
        self.sectors: list[list[KeptSector]] = [[] for _ in range(self._rows)]
        self.closing = threading.Lock()

    @property
    def _plan(self) -> Plan:
        return self._course.plan

    @property
    def next_cut(self) -> int:
        """0 after the last."""
        stages = self._sheets[0].stages
        return self._course.cut_at(stages[0].end) if stages else 0

    def add(self, lines: Lines, parts: np.ndarray = NONE, totals: np.ndarray = NONE) -> np.ndarray:
        """Returns their readings. Good lines are also added to any stripes' `totals`, each projection to its part."""
        threads, samples = self._threads, self._plan.samples * self._rows
        most = PASS_SAMPLES if threads.count == 1 else _TEAM_PASS_SAMPLES * min(threads.count, 8)
        scratch = threads.memory.empty(max(1, most // samples) * (2 * samples + bool(parts.size) * samples * 9 // 8))
        course = self._plan if self._is_reopened else self._course
        kept = self._kept[angles := slice(lines.first_angle, lines.first_angle + len(lines.frames))]
        outside = _outside_core(self._plan) if self._shifts else NONE
        fan, rays = self._fan, course.rays[angles.start - len(self._fan.angles) : angles.stop]
        with contextlib.ExitStack() as stack:
            sheets = tuple(stack.enter_context(sheet.taking(rays, course.native)) for sheet in self._sheets)
            stripes = parts, totals, self.sums.start, totals.shape[1]
            fans = NONE if fan is NO_FAN else fan_taps(), fan.room, fan.angles.start
            bundle = sheets, outside, kept, self._is_reopened, *stripes, *fans
            readings = lines.add_to(scratch, threads, course.native, self.tables, True, bundle)
        self._fan = fan if fan is NO_FAN else fan.up_to(angles.stop)
        self._kept[angles] = kept  # From a file, it is a copy.
        return readings

    def cut(self, levels: np.ndarray) -> None:
        """Codes what the projections up to `next_cut` have finished. `levels` are as `Budget.steps` takes them."""
        if not self._is_reopened:
            self.budget.forecast((kept := self._kept[: self.next_cut])[:, : kept.shape[1] * 3 // 4])
            self._steps = self.budget.steps(*levels)
        for sheet in self._sheets:
            sheet.spread_fan(self._fan, self._course.rays, self._course.native)
            cut = self._cut(sheet)
            if not self._is_reopened and (sheet.stages or self._shifts):
                self.budget.count(cut.squares, cut.patches)
        self._fan = self._fan.spent() if self.next_cut and self._fan is not NO_FAN else NO_FAN

    def reopen(self, angles: Sequence[int]) -> None:
        """After the last cut, makes room to add these projections again. One more cut must follow."""
        plan, rays, self._sheets, self._is_reopened = self._plan, np.array(angles), [], True
        for side in (-1, 1) if self._shifts else (0,):
            if len(own := rays[plan.sides[rays] != -side]):
                schedule = Schedule(plan, own, plan.samples, self._of_rays.reach, [len(plan.sides)])
                self._sheets.append(self._sheet_of_rays(schedule, side))

    def alone(self, row: int) -> "Bundle":
        """After the last cut, a copy of one of its rows. It closes to the same bytes, and far sooner than all would."""
        one, own = copy.copy(self), slice(row, row + 1)
        one.sums, one._rows = slice(self.sums.start + row, self.sums.start + row + 1), 1
        responses, shares = (table[own] if len(table) > 1 else table for table in self.tables)
        one.tables, one.budget, one._steps = (responses, shares), self.budget.part(own), self._steps[own]
        one._kept = self._kept[:][..., own].copy() if self._shifts else NONE
        one.sectors, one.closing = [self.sectors[row].copy()], threading.Lock()
        return one

    def close_core(self, shift: float, mixes: Iterable[Mix] = ()) -> None:
        """Codes the low frequencies of the rays and of any late lines, moved to their true centre."""
        if self._shifts or mixes:
            core, factors = self._sheet(self.core_schedule, self.flattening), self._inside_core(shift)
            into: tuple[np.ndarray, ...] = ()
            if merger := self._merger:
                shape = merger.rays, len(factors), 2, self._rows
                into = merger.firsts, merger.shares, self._threads.memory.zeros(math.prod(shape)).reshape(shape)
            spread = functools.partial(core.spread, factors=factors, rays=self._plan.native, into=into)
            for mix in mixes:
                kept = self._kept[mix.first_angle : mix.first_angle + len(mix.amounts)] if self._shifts else NONE
                spread(mix._replace(lines=mix.lines[:, : len(factors)].copy()), kept)
            if not mixes:
                spread(Mix(), self._kept[:])
            if merger:
                core.spread(Mix(), into[-1], NONE, merger.native)
            self._cut(core)
        self._kept = NONE

    def code_residual(
        self,
        schedule: Schedule,
        mixes: Callable[[int, int], Iterable[Mix]],
        rings: Mapping[int, Rings],
        change: np.ndarray,
    ) -> None:
        """Spreads the late lines exactly, and codes what these rows' `rings` miss of them, to within this RMS."""
        sheet, name = self._sheet(schedule, self.narrow), self._threads.instruction_set
        tables = {row: each.table(self._plan.cells, name) for row, each in rings.items()}
        less = np.stack([tables.get(row, tables[min(rings)]) for row in range(self._rows)]), rings[min(rings)].arcs
        factors = _outside_core(self._plan).copy()
        factors[: schedule.first_sample] = 0
        steps = self.budget.steps_for(change, 0 if schedule.lengths.size else schedule.patches)
        steps[[row not in rings for row in range(self._rows)]] = 0
        thinned = thinning(schedule) if self._takes_fewer and schedule.lengths.size else NONE
        for start, end in itertools.pairwise([0, *schedule.ends]):
            for mix in mixes(start, end):
                sheet.spread(mix, NONE, factors, thinned=thinned)
            self._keep(sheet.cut(steps, less))

    def open_cells(self, row: int, shift: float, summed: int) -> list[Cells]:
        """What a preview needs besides the sectors."""
        sheets, course = [sheet.alone(row) for sheet in self._sheets if sheet.stages], self._course
        for sheet in sheets:
            sheet.spread_fan(self._fan.alone(row), course.rays, course.native)
        if self._shifts and self._kept.size:
            sheets.append(Sheet(self.core_schedule, 1, self.flattening, self._threads))
            sheets[-1].spread(
                Mix(), self._kept[:summed][..., row, None].copy(), self._inside_core(shift), course.native
            )
        return [cells for sheet in sheets if (cells := sheet.peek()).runs]

    def _inside_core(self, shift: float) -> np.ndarray:
        plan, numbers = self._plan, np.arange(core_samples(self._plan.samples))
        factors = cos_sin(numbers * (360 * shift * plan.step_cells / plan.cells))
        if self.movable_from is not None:
            re, im = moving(plan.slice_columns, self.movable_from, shift, self._movable)
            factors = product(factors, (re[numbers], im[numbers]))
        return np.asarray(in_core(plan, numbers)[:, None] * np.column_stack(factors), np.float32)

    @property
    def core_schedule(self) -> Schedule:
        plan = merger.outline if (merger := self._merger) else self._plan
        return schedule_within(plan, self.flattening.reach, core_samples(plan.samples))

    @property
    def _merger(self) -> Merger | None:
        return merger_for(self._plan, core_samples(self._plan.samples)) if self._takes_fewer else None

    def _sheet(self, schedule: Schedule, flattening: Flattening) -> Sheet:
        return Sheet(schedule, self._rows, flattening, self._threads)

    def _sheet_of_rays(self, schedule: Schedule, side: int) -> Sheet:
        return Sheet(schedule, self._rows, self._of_rays, self._threads, side, lasts=True)

    def _cut(self, sheet: Sheet) -> Cut:
        self._keep(cut := sheet.cut(self._steps))
        self.budget.spent += CHANGE_OF_A_SQUARE * cut.changes
        return cut

    def _keep(self, cut: Cut) -> None:
        for row, sector in cut.sectors.items():
            self.sectors[row].append(self._threads.memory.keep(sector))


@functools.lru_cache(16)
def _outside_core(plan: Plan) -> np.ndarray:
    share = 1 - in_core(plan, np.arange(plan.samples))
    return np.column_stack([share, 0 * share]).astype(np.float32)
