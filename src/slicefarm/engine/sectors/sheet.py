"""The open cells of some rays, for a bundle of rows."""

from typing import NamedTuple

import numpy as np

from slicefarm.engine import _native
from slicefarm.engine.grid import TILE, WINDOW
from slicefarm.engine.lines import NONE
from slicefarm.engine.sectors.codec import PATCH_FLOATS
from slicefarm.engine.sectors.schedule import Schedule, count_patches
from slicefarm.engine.threads import Threads


class Cells(NamedTuple):
    """Flattened patches, as (row, float)."""

    floats: np.ndarray
    runs: bytes
    side: int
    squares: np.ndarray
    """Their sum for each row."""


class Mix(NamedTuple):
    """Late lines for some rays, from `first_angle` on."""

    first_angle: int = 0
    lines: np.ndarray = NONE
    """(line, sample, 2, row): a steady one for each group that has some of the rays, and then the changing one."""
    amounts: np.ndarray = NONE
    """(ray, 2, row)"""
    group: int = 1


class Sheet:
    """With a `side`, it takes only the rays of that side, since a late centre turns their phases opposite ways."""

    def __init__(self, schedule: Schedule, rows: int, taps: np.ndarray, threads: Threads, side: int = 0) -> None:
        self.schedule, self._rows, self._taps, self._threads, self._side = schedule, rows, taps, threads, side
        self.stages = list(schedule.stages)
        """Those that are left."""
        floats = 2 * (TILE + WINDOW) ** 2 * rows
        self._pool = threads.memory.zeros(schedule.pool_tiles * floats).reshape(-1, floats)

    def spread(self, mix: Mix, spectra: np.ndarray, factors: np.ndarray) -> None:
        """Adds (spectra + mix) * factors. They are (angle, sample, 2, row) and (sample, 2), and any may be empty."""
        shape = len(spectra) or len(mix.amounts), spectra.shape[1] or mix.lines.shape[1]
        first_angle, lines, amounts, group = mix
        _native.spread_sheet(
            self._fields,
            first_angle,
            *shape,
            self._side,
            self.schedule.lengths,
            spectra,
            factors,
            lines,
            amounts,
            group,
        )

    def cut(self) -> Cells:
        """Takes out what this stage's rays have finished, and goes on to the next."""
        cells = self._flattened(self.stages[0].runs, 0, self._rows)
        del self.stages[0]
        if self.stages:
            self._threads.map(lambda slot: self._pool[slot].fill(0), self.stages[0].reused)
        else:
            self._pool = NONE
        return cells

    def peek(self, row: int) -> Cells:
        """All that is open of one row."""
        return self._flattened(self.stages[0].open_runs, row, 1)

    def _flattened(self, runs: bytes, first_row: int, rows: int) -> Cells:
        floats = count_patches(runs) * PATCH_FLOATS
        cells = self._threads.memory.empty(rows * floats).reshape(rows, floats)
        squares = np.zeros((1 + floats // PATCH_FLOATS, rows), np.float32)
        _native.flatten_sheet(self._fields, self._taps, runs, first_row, rows, cells, squares[1:])
        return Cells(cells, runs, self._side, squares.cumsum(axis=0, dtype=float)[-1])

    @property
    def _fields(self) -> "_native.Sheet":
        threads, plan = self._threads, self.schedule.plan.native
        return threads.team, threads.instruction_set, plan, self._rows, self.stages[0].slots, self._pool
