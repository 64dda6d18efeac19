"""The direction and the weight of each projection, from operations that IEEE 754 defines to the last bit."""

import math
from typing import NamedTuple

import numpy as np

from slicefarm.model.wedges import stands_out

SAME_DIRECTION_DEG = 1e-4
_MOST_JITTER_DEG, _JITTER_SHARE = 0.05, 1 / 8
"""An encoder's readings of one direction lie no further apart than this, or than this share of the usual step."""


def cos_sin(degrees: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """As exact as numpy's, whose last bits depend on the CPU and the C library."""
    quarters = np.rint(degrees / 90)
    radians = (degrees - 90 * quarters) * (math.pi / 180)
    square = radians * radians
    cos = sinc = np.ones_like(radians)
    for power in range(18, 0, -2):  # Taylor series, innermost term first.
        cos = 1 - cos * square / (power * (power - 1))
        sinc = 1 - sinc * square / (power * (power + 1))
    sin = sinc * radians
    quadrant = quarters.astype(np.int64) % 4
    return np.choose(quadrant, [cos, -sin, -cos, sin]), np.choose(quadrant, [sin, cos, -sin, -cos])


def without_jitter(degrees: np.ndarray, period_deg: int) -> np.ndarray:
    """If most angles come in tight bunches of three or more, each bunch gets the angle of its first member.

    They are repeats or further turns, as an encoder read them. Its two outermost would get all of a bunch's weight.
    """
    folded = degrees - period_deg * np.floor(degrees / period_deg)
    order = np.argsort(folded, kind="stable")
    gaps = np.diff(folded[order], append=folded[order[0]] + period_deg)
    if len(steps := np.sort(gaps)[:-1]) < 2:  # The widest may be a wedge.
        return degrees
    arcs = np.cumsum(steps)
    reach = min(_MOST_JITTER_DEG, _JITTER_SHARE * steps[np.searchsorted(arcs, arcs[-1] / 2)])
    order, gaps = (np.roll(some, -1 - gaps.argmax()) for some in (order, gaps))
    ends = gaps > reach
    bunch = np.cumsum(ends) - ends
    widths = np.bincount(bunch, gaps * ~ends)
    is_tight = (np.bincount(bunch) >= 3) & (widths <= 4 * reach)
    joined = (is_tight & (widths > SAME_DIRECTION_DEG))[bunch]
    if not joined.any() or 2 * is_tight[bunch].sum() <= len(degrees):
        return degrees
    steady = degrees.copy()
    steady[order[joined]] = degrees[order[np.searchsorted(bunch, bunch[joined])]]
    return steady


def angle_weights(degrees: np.ndarray) -> np.ndarray:
    """Shares pi among the projections. Each direction gets the arc that is nearer to it than to any other.

    Angles half a turn apart see the same rays, and projections from one direction share its arc equally.
    """
    degrees = without_jitter(degrees, 180)
    folded = degrees - 180 * np.floor(degrees / 180)
    order = np.argsort(folded, kind="stable")
    gap_after = np.diff(folded[order], append=folded[order[0]] + 180)
    ends_direction = gap_after > SAME_DIRECTION_DEG
    gaps = _without_missing_wedge(gap_after[ends_direction])
    # The modulo joins angles just below 180 to those at 0.
    direction = (np.cumsum(ends_direction) - ends_direction) % len(gaps)
    arcs = (gaps + np.roll(gaps, 1)) * (math.pi / 2 / math.fsum(gaps))
    weights = np.empty(len(degrees))
    weights[order] = (arcs / np.bincount(direction))[direction]
    return weights


def arc_edges(travels_deg: np.ndarray) -> np.ndarray:
    """Of the arcs that projections stand for along a steady turn."""
    ends = 2 * travels_deg[[0, -1]] - travels_deg[[1, -2]]
    longer = np.concatenate([ends[:1], travels_deg, ends[1:]])
    return np.asarray((longer[:-1] + longer[1:]) / 2)


def shared_arcs(edges_deg: np.ndarray, length_deg: float) -> np.ndarray:
    """The weights of arcs along a turn from 0 to `length_deg`. All passes over a direction share it equally."""
    (passes, more_deg), (halves, within_deg) = divmod(length_deg, 180), np.divmod(edges_deg, 180)
    lost = (halves * more_deg + np.minimum(within_deg, more_deg)) / (passes + 1)
    return np.asarray(np.diff(edges_deg - lost) * (math.pi / 180 / passes))


def turn_weights(degrees: np.ndarray) -> np.ndarray:
    """For one steady, whole turn. Away from its ends, no weight depends on the projections half a turn later."""
    edges = arc_edges(np.abs(degrees - degrees[0]))
    return shared_arcs(edges - edges[0], edges[-1] - edges[0])


class Between(NamedTuple):
    """For each of some directions, the indexes of the known ones on both sides, and the degrees to them."""

    before: np.ndarray
    after: np.ndarray
    behind: np.ndarray
    ahead: np.ndarray

    @property
    def forwards(self) -> np.ndarray:
        """The share of the one after, in a straight line between the two."""
        return np.asarray(self.behind / np.maximum(self.behind + self.ahead, 1e-30))

    def mix(self, known: np.ndarray) -> np.ndarray:
        return np.asarray(known[self.before] + self.forwards * (known[self.after] - known[self.before]))


def between(known_deg: np.ndarray, wanted_deg: np.ndarray, period_deg: int) -> Between:
    known, wanted = np.mod(known_deg, period_deg), np.mod(wanted_deg, period_deg)
    order = np.argsort(known, kind="stable")
    places = np.r_[known[order[-1]] - period_deg, known[order], known[order[0]] + period_deg]
    after, indexes = np.searchsorted(places[1:-1], wanted) + 1, np.r_[order[-1], order, order[0]]
    return Between(indexes[after - 1], indexes[after], wanted - places[after - 1], places[after] - wanted)


def _without_missing_wedge(gaps: np.ndarray) -> np.ndarray:
    """The two projections beside a wedge that was never scanned cannot stand in for it: they would draw streaks."""
    if len(gaps) > 1:
        second, widest = np.sort(gaps)[-2:]
        if stands_out(widest, second):
            return np.where(gaps == widest, second, gaps)
    return gaps
