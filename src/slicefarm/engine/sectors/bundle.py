"""Up to 16 sums that lie side by side in each cell, and the sectors that they have given.

A late centre is a phase that grows with the distance from the grid's origin. Near the origin that is not smooth, so
it cannot be applied to cells. There each ray's samples are kept instead, and spread at the end as the *core*.
"""

import functools
import itertools
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

import numpy as np

from slicefarm.engine import _native
from slicefarm.engine.angles import cos_sin
from slicefarm.engine.fourier import product
from slicefarm.engine.lines import NONE
from slicefarm.engine.plan import Plan
from slicefarm.engine.ramp import moving, response
from slicefarm.engine.sectors.budget import CHANGE_OF_A_SQUARE, Budget
from slicefarm.engine.sectors.codec import PATCH_FLOATS, Rings, encoded
from slicefarm.engine.sectors.flattening import flattening_for
from slicefarm.engine.sectors.schedule import Schedule, schedule_for
from slicefarm.engine.sectors.sheet import Cells, Mix, Sheet
from slicefarm.engine.threads import Threads
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import BUNDLE as BUNDLE

Tables = tuple[np.ndarray, np.ndarray]
"""The filter's responses, and the columns' shares."""
INNER_SAMPLES = 32
"""No cell within these is finished early."""
_CORE_SHARE, _LEAST_CORE_SAMPLES = 10, 128


def bundles_of(count: int) -> Iterator[slice]:
    """Each has a power of two of the sums."""
    start = 0
    while start < count:
        yield slice(start, start := start + min(BUNDLE, 1 << (count - start).bit_length() - 1))


def core_samples(samples: int) -> int:
    return max(_LEAST_CORE_SAMPLES, samples // _CORE_SHARE // 2 * 2)


def in_core(plan: Plan, numbers: np.ndarray) -> np.ndarray:
    """The share of each of these samples that belongs to the core."""
    cos, _ = cos_sin(90 * (2 * numbers / core_samples(plan.samples) - 1).clip(0, 1))
    return np.asarray(cos * cos)


def tables_about(settings: ScanSettings, centers: Sequence[float], movable: bool = False) -> Tables:
    centers, name = centers if len(set(centers)) > 1 else centers[:1], settings.filter
    responses = [response(name, settings.sharp, settings.slice_columns, center, movable) for center in centers]
    return np.stack(responses), np.ones((len(centers), settings.columns), np.float32)


class Bundle:
    """If it `shifts`, its `centers` are only assumed. Unless the axis `is_upright`, each row has another."""

    def __init__(
        self,
        plan: Plan,
        sums: slice,
        settings: ScanSettings,
        centers: list[float],
        shifts: bool,
        is_upright: bool,
        threads: Threads,
    ) -> None:
        self.sums, self._rows = sums, sums.stop - sums.start
        self._plan, self._shifts, self._threads = plan, shifts, threads
        self.movable_from = centers[0] if shifts and is_upright else None
        self.tables = tables_about(settings, centers, self.movable_from is not None)
        self.flattening = flattening_for(
            plan.slice_columns, shifts or settings.remove_rings or bool(settings.closing_flats)
        )
        self._sides = sorted(set(plan.sides.tolist())) if shifts else [0]
        self._sheets = [self._sheet(schedule_for(plan, self.flattening.reach, side), side) for side in self._sides]
        self.budget = Budget(
            plan, self._rows, sum(sheet.schedule.patches for sheet in self._sheets), settings.tolerance
        )
        shape = len(plan.sides), core_samples(plan.samples) if shifts else INNER_SAMPLES, 2, self._rows
        self._kept = threads.memory.empty(int(np.prod(shape))).reshape(shape)
        self._added = 0
        self._steps = np.zeros(self._rows)
        self.sectors: list[list[bytes]] = [[] for _ in range(self._rows)]
        self.closing = threading.Lock()

    @property
    def next_cut(self) -> int:
        return self._sheets[0].stages[0].end

    def add(self, first_angle: int, spectra: np.ndarray) -> None:
        kept, lowest = self._kept[first_angle:][: len(spectra)], spectra[:, : self._kept.shape[1]]
        kept[:] = lowest if first_angle == self._added else kept + lowest
        self._added = max(self._added, first_angle + len(spectra))
        for sheet in self._sheets:
            sheet.spread(Mix(first_angle), spectra, _outside_core(self._plan) if self._shifts else NONE)

    def cut(self, roughness: np.ndarray) -> None:
        """Codes what the projections up to `next_cut` have finished."""
        end = self.next_cut
        self.budget.forecast(self._kept[:end, : self._kept.shape[1] * 3 // 4])
        finished = [cells for sheet in self._sheets if (cells := sheet.cut()).runs]
        for cells in finished if end < len(self._kept) or self._shifts else ():
            self.budget.count(cells.squares, cells.floats.shape[1] // PATCH_FLOATS)
        self._steps = self.budget.steps(roughness)
        for cells in finished:
            self.budget.spent += self._code(cells, self._steps)

    def reopen(self, angles: Sequence[int]) -> None:
        """After the last cut, makes room to add these projections again. One more cut must follow."""
        plan, rays, self._sheets = self._plan, np.array(angles), []
        for side in self._sides:
            if len(own := rays[plan.sides[rays] != -side]):
                schedule = Schedule(plan, own, plan.samples, self.flattening.reach, [len(plan.sides)])
                self._sheets.append(self._sheet(schedule, side))

    def close_core(self, shift: float, mixes: Iterable[Mix] = ()) -> None:
        """Codes the low frequencies of the rays and of any late lines, moved to their true centre."""
        if self._shifts or mixes:
            core, factors = self._sheet(self.core_schedule), self._inside_core(shift)
            for mix in mixes:
                kept = self._kept[mix.first_angle :][: len(mix.amounts)] if self._shifts else NONE
                core.spread(mix._replace(lines=mix.lines[:, : len(factors)].copy()), kept, factors)
            if not mixes:
                core.spread(Mix(), self._kept, factors)
            self.budget.spent += self._code(core.cut(), self._steps)
        self._kept = NONE

    def code_residual(
        self,
        schedule: Schedule,
        mixes: Callable[[int, int], Iterable[Mix]],
        rings: Mapping[int, Rings],
        change: np.ndarray,
    ) -> None:
        """Spreads the late lines exactly, and codes what these rows' `rings` miss of them, to within this RMS."""
        sheet, name = self._sheet(schedule), self._threads.instruction_set
        tables = {row: (each.table(self._plan.cells, name), each.arcs) for row, each in rings.items()}
        factors = _outside_core(self._plan).copy()
        factors[: schedule.first_sample] = 0
        steps = self.budget.steps_for(change, 0 if schedule.lengths.size else schedule.patches)
        for start, end in itertools.pairwise([0, *schedule.ends]):
            for mix in mixes(start, end):
                sheet.spread(mix, NONE, factors)
            if (cells := sheet.cut()).runs:
                self._code(cells, steps, tables)

    def open_cells(self, row: int, shift: float, summed: int) -> list[Cells]:
        """What a preview needs besides the sectors."""
        sheets = [sheet for sheet in self._sheets if sheet.stages]
        if self._shifts and self._kept.size:
            sheets.append(self._sheet(self.core_schedule))
            sheets[-1].spread(Mix(), self._kept[:summed], self._inside_core(shift))
        return [cells for sheet in sheets if (cells := sheet.peek(row)).runs]

    def _inside_core(self, shift: float) -> np.ndarray:
        plan, numbers = self._plan, np.arange(core_samples(self._plan.samples))
        factors = cos_sin(numbers * (360 * shift * plan.step_cells / plan.cells))
        if self.movable_from is not None:
            re, im = moving(plan.slice_columns, self.movable_from, shift)
            factors = product(factors, (re[numbers], im[numbers]))
        return np.asarray(in_core(plan, numbers)[:, None] * np.column_stack(factors), np.float32)

    @property
    def core_schedule(self) -> Schedule:
        return schedule_for(self._plan, self.flattening.reach, 0, core_samples(self._plan.samples))

    def _sheet(self, schedule: Schedule, side: int = 0) -> Sheet:
        return Sheet(schedule, self._rows, self.flattening.taps, self._threads, side)

    def _code(
        self, cells: Cells, steps: np.ndarray, less: Mapping[int, tuple[np.ndarray, bytes]] | None = None
    ) -> np.ndarray:
        """Returns each slice's squared change. With `less`, it codes only those rows, less their rings."""
        name = self._threads.instruction_set

        def code(row: int) -> float:
            if less:
                _native.subtract_rings(name, self._plan.cells, *less[row], cells.runs, cells.floats[row])
            sector, squares = encoded(cells.floats[row], cells.runs, steps[row], cells.side, name)
            self.sectors[row].append(sector)
            return CHANGE_OF_A_SQUARE * squares

        return np.array(self._threads.map(code, list(less or range(self._rows))))


@functools.lru_cache(16)
def _outside_core(plan: Plan) -> np.ndarray:
    share = 1 - in_core(plan, np.arange(plan.samples))
    return np.column_stack([share, 0 * share]).astype(np.float32)
