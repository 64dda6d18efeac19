"""The rays that a turn with a gap never measures, when its axis is off the middle.

A projection whose opposite is in the gap does not see what lies beyond the edge nearer to the axis. But every
projection of a sample holds the same total attenuation, and the paired ones show how much that is. So the sample is
continued beyond that edge, as a round one would end, for as far as it takes to make up the total.

The continuation is on the detector as seen from the opposite side, and is added as a projection from there.
"""

from collections.abc import Iterator

import numpy as np

from slicefarm.engine.angles import between
from slicefarm.engine.drift import STEP_PIXELS, total
from slicefarm.engine.medians import middle, scatter
from slicefarm.engine.plan import Plan, plan_for
from slicefarm.model.scan import ScanSettings
from slicefarm.model.selection import runs_of

MOST_AIR, LEVEL_AIR = 0.1, 0.003
"""In p. What the far edge reads is taken for a change of the beam: all of it if the edge is level, or else so much."""
LEAST_SHADOW, SHADOW_SIGMAS, EDGE_COLUMNS = 0.02, 4, 6
"""The sample crosses the near edge if each of so many columns there is this far above the far edge."""


class UnseenRays:
    """For some rows about one centre. Its arrays are (projection, row)."""

    def __init__(
        self, settings: ScanSettings, center: float, lit: range, plan: Plan, shares: np.ndarray, rows: int
    ) -> None:
        self._plan, self._lit, columns = plan, slice(lit.start, lit.stop), settings.columns
        self._shares, self._ends_near = shares[self._lit], 2 * center >= lit[0] + lit[-1]
        near, outwards = (lit[-1], -1) if self._ends_near else (lit[0], 1)
        self._beyond = np.maximum((np.arange(columns) - 2 * center + near) * outwards, 0)
        """How far each column, seen from the opposite side, is beyond the near edge."""
        self._alone = np.flatnonzero(plan.unpaired)
        opposites_deg = tuple((plan.directions_deg[self._alone] + 180).tolist())
        self.opposite = plan_for(columns, settings.slice_columns, opposites_deg)
        """The plan of the projections that are added."""
        self._edges, self._shadows, self._totals, self._shared = np.zeros((4, settings.angles, rows))
        self._far_edges, self._far_slopes = np.zeros((2, settings.angles, rows))
        self.continued = np.zeros(rows, int)
        """How many projections of each row were continued."""

    def watch(self, angles: slice, lines: np.ndarray) -> None:
        lines = lines[..., self._lit]
        from_far, strip = lines if self._ends_near else lines[..., ::-1], max(1, len(self._shares) // 32)
        self._far_edges[angles] = far_edge = total(from_far[..., :strip]) / strip
        self._far_slopes[angles] = total(from_far[..., strip : 2 * strip]) / strip - far_edge
        self._shadows[angles] = from_far[..., -EDGE_COLUMNS:].min(axis=2) - far_edge
        self._edges[angles], self._totals[angles] = from_far[..., -1], total(lines)
        self._shared[angles] = total(lines * self._shares)

    def projections(self, good: np.ndarray) -> Iterator[tuple[int, np.ndarray, np.ndarray]]:
        """Once all are watched, runs of what to add: the first's place in `opposite`, ln T, and factors."""
        is_level = middle(self._far_slopes.T).T < LEVEL_AIR
        air = np.where(is_level, self._far_edges, np.minimum(self._far_edges, MOST_AIR))
        self._edges -= air
        self._totals -= air * len(self._shares)
        self._shared -= air * total(self._shares)
        edges, alone, plan = self._edges[self._alone], self._alone, self._plan
        noise = scatter(np.diff(self._edges[plan.by_direction].T)).T
        crossing = good[alone] & (self._shadows[alone] > np.maximum(LEAST_SHADOW, SHADOW_SIGMAS * noise))
        crossing &= good[plan.unpaired == 0].any(axis=0)
        self.continued, lengths = crossing.sum(axis=0), np.zeros_like(edges)
        for row in np.flatnonzero(self.continued).tolist():
            lacking = self._whole_totals(row, good[:, row]) - self._totals[alone, row]
            lengths[:, row] = np.maximum(lacking, 0) / np.maximum(edges[:, row], LEAST_SHADOW)
        factors = crossing * ((plan.weights * plan.unpaired)[alone] / self.opposite.weights)[:, None]
        step = max(1, STEP_PIXELS // (good.shape[1] * len(self._beyond)))
        for first, last in runs_of(np.flatnonzero(crossing.any(axis=1)).tolist()):
            for start in range(first, last + 1, step):
                part = slice(start, min(start + step, last + 1))
                # The sum already has the edge's value for ever, so this takes away what is too much.
                yield start, np.maximum(edges[part, :, None], 0) * (1 - self._shape(lengths[part])), factors[part]

    def _whole_totals(self, row: int, good: np.ndarray) -> np.ndarray:
        """For each projection that is alone. They come from the nearest pairs, since a wide sample's changes."""
        paired, directions = np.flatnonzero(good & (self._plan.unpaired == 0)), self._plan.directions_deg
        halves = self._shared[paired, row] / 2
        wholes = halves + between(directions[paired], directions[paired] + 180, 360).mix(halves)
        return between(directions[paired], directions[self._alone], 180).mix(wholes)

    def _shape(self, areas: np.ndarray) -> np.ndarray:
        """Falls from 1 as a square root, with this area. Where the view ends before that, it stands on a level part."""
        room = self._beyond.max()
        level = np.clip(3 * areas / room - 2, 0, 1)[..., None]
        ends = np.clip(1.5 * areas, 1, room)[..., None]
        return np.asarray(level + (1 - level) * np.sqrt(np.maximum(1 - self._beyond / ends, 0)))
