"""The directions that a scan never looked from."""

import itertools
import operator
from collections.abc import Sequence

WIDEST_FILLED_DEG = 25
"""The projections beside a wider gap would draw streaks if they took its weight."""
_WEDGE_DEG, _WEDGE_RATIO = 10.0, 4.0
_BY_CHANCE = 1e-4
"""Any gap over `_WEDGE_DEG` is also a wedge if random angles would leave it less often than this."""
FEWEST_ANGLES = 16
PER_DEG = 10
"""Directions are rounded, so that repeats count once and little is left to sort."""
HALF_TURN = 180 * PER_DEG


def arc_deg(angles_deg: Sequence[float]) -> float:
    """The circle without its widest gap."""
    around = sorted(map(operator.mod, angles_deg, itertools.repeat(360)))
    return 360 - float(max(map(operator.sub, [*around[1:], around[0] + 360], around)))


def stands_out(widest_deg: float, next_deg: float) -> bool:
    """Whether the widest gap between directions is a wedge. Slices' bytes depend on this rule."""
    return widest_deg > max(_WEDGE_DEG, _WEDGE_RATIO * next_deg)


def missing_wedges(angles_deg: Sequence[float]) -> list[tuple[float, float]]:
    """Widest first, each as its two edges in degrees. The lower edge comes first, and is below 180."""
    if len(angles_deg) < FEWEST_ANGLES:
        return []
    seen = sorted({round(angle * PER_DEG) % HALF_TURN for angle in angles_deg})
    gaps = sorted(itertools.pairwise([*seen, seen[0] + HALF_TURN]), key=lambda edges: edges[0] - edges[1])
    widths = [end - start for start, end in gaps] + [0]
    wedges = itertools.takewhile(lambda rank: is_wedge(widths, rank, len(seen)), range(len(gaps)))
    return [(gaps[rank][0] / PER_DEG, gaps[rank][1] / PER_DEG) for rank in wedges]


def is_wedge(widths: Sequence[int], rank: int, directions: int) -> bool:
    """Of the gaps between so many rounded directions, widest first."""
    if rank == 0 and stands_out(widths[0] / PER_DEG, widths[1] / PER_DEG):
        return True
    chance = directions * (1 - widths[rank] / HALF_TURN) ** (directions - 1)
    return widths[rank] > _WEDGE_DEG * PER_DEG and chance < _BY_CHANCE


def widens_a_gap(planned_deg: Sequence[float], left_deg: Sequence[float]) -> bool:
    """Whether those that are left miss more of the whole circle than planned, in gaps too wide for their edges."""
    before, after = (missing_wedges([angle / 2 for angle in angles]) for angles in (planned_deg, left_deg))
    return 2 * (_width(after) - _width(before)) > WIDEST_FILLED_DEG


def _width(wedges: list[tuple[float, float]]) -> float:
    return sum(end - start for start, end in wedges if 2 * (end - start) > WIDEST_FILLED_DEG)
