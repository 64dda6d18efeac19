"""When each patch of the grid is finished, and for how long each tile needs memory. The angles alone decide."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from slicefarm.engine import _native, grid
from slicefarm.engine.grid import TILE, WINDOW
from slicefarm.engine.plan import Plan
from slicefarm.engine.sectors.codec import FIRST_ACROSS, MAX_RUN, PATCH
from slicefarm.engine.tables import shared

CUT_AT = (*(twelfths / 12 for twelfths in range(1, 10)), 0.81, 0.86, 0.9, 0.93, 0.955, 0.975, 0.992)
"""Shares of the last pass over the directions. They shrink early, so little is unsent if the last frames are late."""
_KERNEL_REACH = grid.KERNEL_CELLS / 2 + 0.05
_TILE_BEHIND = 1, 4
"""A window's first cell is between so many cells behind its samples."""
_NO_SQUARES = np.empty(0, bool)


class Stage(NamedTuple):
    """The projections that finish one sector."""

    end: int
    slots: np.ndarray
    """(across, down): where each open tile is in the pool, or -1."""
    reused: list[int]
    """The slots that another tile had before."""
    runs: bytes
    patches: int
    open_runs: bytes
    """With those of later sectors that these projections may reach."""


class Schedule:
    """For the first `samples` of some of a plan's rays, which are flattened by taps of this reach.

    It may be for `only` some of the patches. With a `gap`, the rays end so many cells apart, and stand for any between.
    """

    def __init__(
        self,
        plan: Plan,
        rays: np.ndarray,
        samples: int,
        reach: int,
        ends: Sequence[int],
        only: np.ndarray | None = None,
        gap: int = 0,
    ) -> None:
        self.plan, self.ends, self.first_sample = plan, ends, 0
        self.lengths = np.empty(0, np.int32)
        """How many samples of each ray are needed, unless all are."""
        samples += math.ceil(gap / plan.step_cells)
        patches, tiles = _patches(plan, rays, samples, reach), _tiles(plan, rays, samples, plan.headings)
        for visits in (patches, tiles) if gap else ():
            visits.first[(visits.last >= 0) & (visits.first > 0)] -= 1
        if only is not None:
            patches.last[~only] = -1
        needed = np.full_like(tiles.last, -1)
        for across, down in np.argwhere(tiles.last >= 0).tolist():
            left = tiles.across + across * TILE - reach - patches.across
            top = tiles.down + down * TILE - reach - patches.down
            spans = (
                slice(max(0, at // PATCH), (at + TILE + WINDOW + 2 * reach - 1) // PATCH + 1) for at in (left, top)
            )
            needed[across, down] = patches.last[tuple(spans)].max(initial=-1)
        self.stages: list[Stage] = []
        self.pool_tiles, free, slots = 0, list[int](), np.full(needed.shape, -1, np.int32)
        for start, end in zip([0, *ends], ends, strict=False):
            opened = (tiles.first >= start) & (tiles.first < end) & (needed >= start)
            reused, free = free[: (count := int(opened.sum()))], free[count:]
            slots[opened] = [*reused, *range(self.pool_tiles, self.pool_tiles + count - len(reused))]
            self.pool_tiles += count - len(reused)
            begun = (patches.last >= start) & (patches.first < end)
            due = begun & (patches.last < end)
            runs, open_runs = (_runs(some, patches.down // PATCH) for some in (due, begun))
            self.stages.append(Stage(end, slots.copy(), reused, runs, int(due.sum()), open_runs))
            free += slots[closed := (slots >= 0) & (needed < end)].tolist()
            slots[closed] = -1
        self.patches = sum(stage.patches for stage in self.stages)


@shared
def schedule_for(plan: Plan, reach: int, side: int, least_end: int, gap: int) -> Schedule:
    """For the rays of one side, or all."""
    ends = sorted({max(least_end, end) for end in _ends(plan, reach, bool(side))})
    return Schedule(plan, np.flatnonzero(plan.sides != -side), plan.samples, reach, ends, gap=gap)


@shared
def schedule_within(plan: Plan, reach: int, samples: int) -> Schedule:
    """For one sector of so many samples of every ray."""
    return Schedule(plan, np.arange(len(plan.sides)), samples, reach, [len(plan.sides)])


@shared
def schedule_near(plan: Plan, reach: int, rays: tuple[int, ...], disc: float, radius: float) -> Schedule:
    """For only the patches in a disc about the origin, and those within this radius that these rays reach."""
    every, patches = np.arange(len(plan.sides)), _patches(plan, np.array(rays, int), plan.samples, reach)
    only = ((patches.last >= 0) & ~patches.beyond(radius)) | ~patches.beyond(disc)
    schedule = Schedule(plan, every, plan.samples, reach, [len(every)], only)
    lengths = _patches(plan, every, plan.samples, reach, only).lengths
    schedule.lengths = np.asarray(lengths / plan.step_cells + 2 * grid.BUNCH, np.int32)
    return schedule


@shared
def schedule_beyond(plan: Plan, reach: int, radius: float) -> Schedule:
    every = np.arange(len(plan.sides))
    only = _patches(plan, every[:1], plan.samples, reach).beyond(radius)
    schedule = Schedule(plan, every, plan.samples, reach, [*_ends(plan, reach, False)[1:-1:2][:6], len(every)], only)
    schedule.first_sample = max(0, int((radius - 1.5 * (PATCH / 2 + reach + _KERNEL_REACH)) / plan.step_cells))
    return schedule


def tiles_reached(plan: Plan, rays: np.ndarray) -> np.ndarray:
    """Marks them as in `Stage.slots`. The rays are like `Plan.rays`, but may have other angles."""
    return _tiles(plan, np.arange(len(rays)), plan.samples, plan.headings_of(rays)).last >= 0


def count_patches(runs: bytes) -> int:
    return int(np.frombuffer(runs, "<i2")[2::3].sum())


@shared
def _ends(plan: Plan, reach: int, by_side: bool) -> list[int]:
    angles = len(plan.sides)
    if not plan.is_in_order:
        return [angles]
    sheets = (np.flatnonzero(plan.sides != -side) for side in ((-1, 1) if by_side else (0,)))
    last = np.stack([_patches(plan, rays, plan.samples, reach).last for rays in sheets])
    due = np.sort(last[last >= 0])
    start = max(0, 2 * int(due[len(due) // 2]) - angles)
    return sorted({angles, *(start + int(share * (angles - start)) for share in CUT_AT)})


class _Visits(NamedTuple):
    """The first and the last ray that reach each square, (across, down), and the first square's cell."""

    first: np.ndarray
    last: np.ndarray
    across: int
    down: int
    lengths: np.ndarray
    """Where each ray leaves the last wanted square."""

    def beyond(self, radius: float) -> np.ndarray:
        """If the squares are patches."""
        middles = PATCH * (np.moveaxis(np.indices(self.last.shape), 0, 2) + 0.5) - 0.5 + (self.across, self.down)
        return np.asarray(np.square(middles).sum(axis=2) > radius * radius)


def _patches(plan: Plan, rays: np.ndarray, samples: int, reach: int, wanted: np.ndarray = _NO_SQUARES) -> _Visits:
    count = (plan.cells // 2 - FIRST_ACROSS) // PATCH + 1
    margins, shape = (-reach - _KERNEL_REACH, reach + _KERNEL_REACH - 1), (count - FIRST_ACROSS // PATCH, 2 * count)
    return _visits(plan, plan.headings, rays, samples, PATCH, margins, shape, (FIRST_ACROSS, -count * PATCH), wanted)


def _tiles(plan: Plan, rays: np.ndarray, samples: int, headings: np.ndarray) -> _Visits:
    radius = plan.cells // 2 + 1
    shape = math.ceil((radius + WINDOW) / TILE), math.ceil((2 * radius + WINDOW) / TILE)
    return _visits(plan, headings, rays, samples, TILE, _TILE_BEHIND, shape, (-WINDOW, -radius - WINDOW))


def _visits(
    plan: Plan,
    headings: np.ndarray,
    rays: np.ndarray,
    samples: int,
    side: int,
    margins: tuple[float, float],
    shape: tuple[int, int],
    origin: tuple[int, int],
    wanted: np.ndarray = _NO_SQUARES,
) -> _Visits:
    """A ray reaches a square if it has a sample between its two edges, once `margins` are added to those."""
    first, last = np.full(shape, len(plan.sides), np.int32), np.full(shape, -1, np.int32)
    lengths, headings = np.empty(len(rays), np.float32), np.ascontiguousarray(headings[:, rays])
    squares = side, margins, shape, origin, first, last, wanted
    _native.visit_squares(rays.astype(np.int32), headings, samples * plan.step_cells, *squares, lengths)
    return _Visits(first, last, *origin, lengths)


def _runs(marked: np.ndarray, first_patch: int) -> bytes:
    strips, edges = (some.tolist() for some in np.nonzero(np.diff(marked, prepend=False, append=False)))
    runs = [
        (strip, first_patch + first, min(MAX_RUN, stop - first))
        for strip, start, stop in zip(strips[::2], edges[::2], edges[1::2], strict=True)
        for first in range(start, stop, MAX_RUN)
    ]
    return np.array(runs, "<i2").tobytes()
