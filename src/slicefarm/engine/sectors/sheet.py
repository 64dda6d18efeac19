"""The open cells of some rays, for a bundle of rows."""

import contextlib
import copy
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from slicefarm.engine import _native
from slicefarm.engine.grid import TILE, WINDOW
from slicefarm.engine.lines import NONE
from slicefarm.engine.sectors.codec import PATCH_FLOATS, Streams, sectors_of
from slicefarm.engine.sectors.fans import Fan
from slicefarm.engine.sectors.flattening import Flattening
from slicefarm.engine.sectors.schedule import Schedule, count_patches, tiles_reached
from slicefarm.engine.sums_memory import FiledArray
from slicefarm.engine.threads import Threads


class Cells(NamedTuple):
    """One row's flattened patches."""

    floats: np.ndarray
    runs: bytes
    side: int
    squares: float


class Cut(NamedTuple):
    sectors: dict[int, bytes]
    """By row."""
    patches: int
    changes: np.ndarray
    squares: np.ndarray
    """For each row: the sum of the squares of what rounding did to its cells, and of the cells themselves."""


class Mix(NamedTuple):
    """Late lines for some rays, from `first_angle` on."""

    first_angle: int = 0
    lines: np.ndarray = NONE
    """(line, sample, 2, row): a steady one for each group that has some of the rays, and then the changing one."""
    amounts: np.ndarray = NONE
    """(ray, 2, row)"""
    group: int = 1


class Sheet:
    """With a `side`, it takes only the rays of that side, since a late centre turns their phases opposite ways.

    One that `lasts` from chunk to chunk may be in a file. Tiles are then in memory only while they are in use.
    """

    def __init__(
        self,
        schedule: Schedule,
        rows: int,
        flattening: Flattening,
        threads: Threads,
        side: int = 0,
        lasts: bool = False,
    ) -> None:
        self.schedule, self._rows, self._threads, self._side = schedule, rows, threads, side
        self._taps, self._kernel = flattening.taps, flattening.kernel
        self.stages = list(schedule.stages)
        """Those that are left."""
        floats = 2 * (TILE + WINDOW) ** 2 * rows
        self._filed = threads.memory.filed((schedule.pool_tiles, floats)) if lasts else None
        self._pool = NONE if self._filed else threads.memory.zeros(schedule.pool_tiles * floats).reshape(-1, floats)

    @contextlib.contextmanager
    def taking(self, rays: np.ndarray, plan: "_native.Plan") -> Iterator["_native.Sheet"]:
        """For adding these of the plan's rays."""
        if not self._filed:
            yield self._fields(plan)
            return
        tiles, slots, pool = self._read(self._filed, tiles_reached(self.schedule.plan, rays))
        yield self._fields(plan, slots, pool)
        self._filed[tiles] = pool

    def spread(
        self,
        mix: Mix,
        spectra: np.ndarray,
        factors: np.ndarray,
        rays: "_native.Plan | None" = None,
        thinned: np.ndarray = NONE,
        into: tuple[np.ndarray, ...] = (),
    ) -> None:
        """Adds (spectra + mix) * factors. They are (angle, sample, 2, row) and (sample, 2), and any may be empty.

        The mix may be `thinned` by a factor for each ray, or all may go `into` a `Merger`'s rays in place of the sheet.
        """
        assert not self._filed
        angles, samples = len(spectra) or len(mix.amounts), spectra.shape[1] or mix.lines.shape[1]
        first_angle, lines, amounts, group = mix
        lengths = self.schedule.lengths
        if thinned.size:
            lengths, amounts = lengths * (thinned != 0), amounts * thinned[first_angle:][:angles, None, None]
        given = lengths, spectra, factors, lines, amounts, group, False
        _native.spread_sheet(self._fields(rays), first_angle, angles, samples, *given, *into)

    def spread_fan(self, fan: Fan, rays: np.ndarray, plan: "_native.Plan") -> None:
        """`rays` are those of the plan."""
        if angles := fan.angles:
            with self.taking(rays[angles.start : angles.stop], plan) as fields:
                given = NONE, fan.spectra, fan.factors, NONE, NONE, 1, True
                _native.spread_sheet(fields, angles.start, len(angles), len(fan.factors), *given)

    def cut(self, steps: np.ndarray, less: tuple[np.ndarray, bytes] = (NONE, b"")) -> Cut:
        """Codes what this stage's rays have finished, and goes on to the next. A row with a step of 0 is left out.

        `less` has each row's table of rings, and their arcs.
        """
        stage = self.stages[0]
        room, widths, results = self._flattened(stage.runs, range(self._rows), steps, less)
        rows = np.flatnonzero(steps).tolist() if stage.runs else []
        streams = [Streams(float(steps[row]), widths[row], room[row], *results[row][:2]) for row in rows]
        sectors = dict(zip(rows, sectors_of(streams, stage.runs, self._side, self._threads.count), strict=True))
        del self.stages[0]
        if not self.stages:
            self._pool, self._filed = NONE, None
        elif self._filed:
            self._filed.clear(self.stages[0].reused)
        else:
            self._pool.view(np.uint8)[self.stages[0].reused] = 0
        changes, squares = np.array(results).T[2:]
        return Cut(sectors, stage.patches, changes * steps * steps, squares)

    def alone(self, row: int) -> "Sheet":
        """A copy of one row, in memory."""
        one, stage = copy.copy(self), self.stages[0]
        slots, pool = self._read(self._filed)[1:] if self._filed else (stage.slots, self._pool)
        one.stages, one._rows, one._filed = [stage._replace(slots=slots)], 1, None
        one._pool = pool[:, row :: self._rows].copy()
        return one

    def peek(self) -> Cells:
        """All that is open, once it is `alone`."""
        floats, _, results = self._flattened(runs := self.stages[0].open_runs, range(1), NONE, (NONE, b""))
        return Cells(floats, runs, self._side, results[0][3])

    def _read(self, filed: FiledArray, wanted: np.ndarray | bool = True) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Where the wanted open tiles are in the file, and the slots and the pool of a sheet of only those."""
        slots = self.stages[0].slots
        tiles = np.sort(slots[marked := (slots >= 0) & wanted])
        return tiles, np.where(marked, tiles.searchsorted(slots), -1).astype(np.int32), filed[tiles]

    def _fields(self, rays: "_native.Plan | None", *tiles: np.ndarray) -> "_native.Sheet":
        threads, plan = self._threads, rays or self.schedule.plan.native
        slots, pool = tiles or (self.stages[0].slots, self._pool)
        return threads.team, threads.instruction_set, plan, self._kernel, self._rows, self._side, slots, pool

    def _flattened(
        self, runs: bytes, rows: range, steps: np.ndarray, less: tuple[np.ndarray, bytes]
    ) -> tuple[np.ndarray, np.ndarray, list[tuple[int, int, float, float]]]:
        widths = np.empty((len(rows), count_patches(runs)), np.uint8)
        cells = self._threads.memory.empty(widths.size * PATCH_FLOATS).reshape(
            len(rows), widths.shape[1] * PATCH_FLOATS
        )
        given = self._taps, runs, rows.start, len(rows), cells, widths, steps
        tiles = self._read(self._filed)[1:] if self._filed else ()
        return cells, widths, _native.flatten_sheet(self._fields(None, *tiles), *given, *less)
