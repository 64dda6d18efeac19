"""What sums in sectors need to know of the angles while they are still being added to.

For a steady turn, none of that depends on angles that lie far ahead. So measured angles can be summed as they come,
and give the very bytes of a scan that declares them. See journal/measured-angles.md.

- Sectors are cut where the turn passes fixed angles, which an *outline* of evenly spaced rays decides.
- A projection is first weighed as if the turn were to end exactly. Once the true end is known, the few whose weight
  it changes are added again, and so are those beyond the outline.
"""

import bisect
import math

import numpy as np

from slicefarm.engine import grid
from slicefarm.engine.angles import arc_edges, shared_arcs
from slicefarm.engine.bad_projections import OPENING
from slicefarm.engine.plan import Plan, plan_for, rays_of
from slicefarm.engine.sectors.schedule import Schedule, schedule_for
from slicefarm.engine.tables import shared
from slicefarm.model.sectors import MOST_OVERRUN, half_turns

_OUTLINE_CELLS = 4
"""Between the ends of its rays."""
_HAIR_DEG = 1e-6
_HARMLESS = 1e-5
"""Of the noise. A projection whose first weight is off by less is not added again."""
_NEAR_STEPS, _MOST_BAD = 4, 64


class Course:
    """Of the angles in `plan`. If they are only `planned`, the true ones must be taken before their projections."""

    def __init__(self, plan: Plan, planned: bool = False) -> None:
        self.plan, self._count = plan, len(plan.degrees)
        """It is the true one once all angles are known."""
        self._half_turns = half_turns(tuple(plan.degrees.tolist()))
        self.native, self.weights = plan.native, plan.weights.copy()
        """With the first weights."""
        self._outline, self._opening_rays = plan, OPENING
        self.square_weight = math.pi**2 / self._count if self._half_turns else math.fsum(plan.weights * plan.weights)
        self.ready = 0 if self._half_turns else self._count
        """So many projections can be added."""
        self.has_strayed = planned and not self._half_turns
        self.missing = np.zeros(self._count)
        """The share of each projection's weight that must be added at the end."""
        self.rays, self._travels_deg = plan.rays.copy(), np.full(self._count, math.inf)
        self._is_held = np.zeros(self._count, bool)
        if self._half_turns and not planned:
            self.take(plan.degrees)

    def take(self, degrees: np.ndarray) -> None:
        """All the true angles so far."""
        is_whole, one_sided = len(degrees) == self._count, self.plan.one_sided
        new = slice(self.ready, len(degrees) - (not is_whole))
        if self.has_strayed or len(degrees) <= OPENING or new.stop <= new.start:
            return
        if not self.ready:
            self._begin(degrees)
        travels = (degrees[max(0, new.start - 1) :] - degrees[0]) * np.sign(self._half_turns)
        if (np.diff(travels) <= 0).any() or (is_whole and half_turns(tuple(degrees.tolist())) != self._half_turns):
            self.has_strayed = True
            return
        own = slice(min(1, new.start), min(1, new.start) + new.stop - new.start)
        self._travels_deg[max(0, new.start - 1) : len(degrees)] = travels
        self.weights[new] = shared_arcs(arc_edges(travels) + self._lead_deg, self._length_deg)[own]
        if is_whole:
            self.plan = plan_for(self.plan.columns, self.plan.slice_columns, tuple(degrees.tolist()), one_sided)
            self.weights[-1] = self.plan.weights[-1]
        self.weights[new] *= travels[own] <= self._outline_deg[-1]
        self.rays[new] = rays_of(degrees[new], self.weights[new], not one_sided, self.plan.step_cells)
        self.native, self.ready = self.plan.native_with(self.rays), new.stop
        reach_deg = 180 * abs(self._half_turns) * (MOST_OVERRUN + _NEAR_STEPS / self._count)
        self._is_held[new] = np.abs((travels[own] + 90) % 180 - 90) <= reach_deg
        if is_whole:
            missing = 1 - self.weights / self.plan.weights
            self.missing = missing * (np.abs(missing) > _HARMLESS * math.sqrt(self._count))
            self._is_held = (self.missing != 0) | (self._is_held & (new.start > 0))

    def schedules(self, reach: int, by_side: bool) -> dict[int, Schedule]:
        """By side. No sector ends within the opening, which may have to be summed again."""
        sides, gap = sorted(set(self._outline.sides.tolist())), _OUTLINE_CELLS * bool(self._half_turns)
        return {
            side: schedule_for(self._outline, reach, side, self._opening_rays, gap)
            for side in (sides if by_side else [0])
        }

    def cut_at(self, end: int) -> int:
        """How many projections come before this ray of the outline."""
        if end == len(self._outline.degrees):
            return self._count
        return bisect.bisect_left(self._travels_deg, self._outline_deg[end]) if self._half_turns else end

    def held(self, some: slice, bad: np.ndarray) -> np.ndarray:
        """Marks those of these projections that may be added again: for the turn's end, or opposite `bad` ones."""
        if not (self._half_turns and 0 < len(bad) <= _MOST_BAD):
            return self._is_held[some]
        apart_deg = np.abs(self._travels_deg[some, None] - self._travels_deg[bad] - 180).min(axis=1)
        return np.asarray(self._is_held[some] | (apart_deg <= _NEAR_STEPS * 360 / self._count))

    def _begin(self, degrees: np.ndarray) -> None:
        """The opening shows whether the last projection will repeat the first one's direction."""
        whole_deg, steps = 180 * abs(self._half_turns), self._count - 1
        is_closed = abs(abs(degrees[OPENING] - degrees[0]) / OPENING * steps / whole_deg - 1) * steps < 0.25
        self._lead_deg, self._length_deg = abs(degrees[1] - degrees[0]) / 2, whole_deg * (1 + is_closed / steps)
        turn = float(degrees[0]), self._half_turns, bool(is_closed)
        self._outline, self._outline_deg = _outline(self.plan.columns, self.plan.slice_columns, *turn)
        self._opening_rays = int(self._outline_deg.searchsorted(abs(degrees[OPENING - 1] - degrees[0]), "right"))


course_for = shared(Course)


@shared
def _outline(columns: int, side: int, first_deg: float, halves: int, is_closed: bool) -> tuple[Plan, np.ndarray]:
    """With how far it has turned at each ray. It has a ray on either side of each angle where they are mirrored."""
    whole_deg, sign = 180 * abs(halves), np.sign(halves)
    steps = abs(halves) * math.ceil(math.pi / 2 * grid.cells_for(side) / _OUTLINE_CELLS)
    mirrors = np.add.outer(-sign * first_deg % 180 + 180 * np.arange(3), [-_HAIR_DEG, 0, _HAIR_DEG]).ravel()
    travels = np.r_[np.arange(steps + 1) / steps * whole_deg, mirrors]
    travels = np.unique(travels.clip(0, whole_deg - (not is_closed) * _HAIR_DEG))
    return Plan(columns, side, tuple((first_deg + sign * travels).tolist()), False, 1.0), travels
