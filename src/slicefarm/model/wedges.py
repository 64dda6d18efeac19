"""The directions that a scan never looked from."""

import itertools
from collections.abc import Sequence

WEDGE_DEG, WEDGE_RATIO = 10.0, 4.0
"""The widest gap is a wedge if it exceeds both this angle and this many times the next widest."""
_BY_CHANCE = 1e-4
"""So is any gap over that angle which random angles would leave less often than this."""
_FEWEST_ANGLES = 16
_PER_DEG = 10
"""Directions are rounded, so that repeats count once and little is left to sort."""
_HALF_TURN = 180 * _PER_DEG


def missing_wedges(angles_deg: Sequence[float]) -> list[tuple[float, float]]:
    """Widest first, each as its two edges in degrees. The lower edge comes first, and is below 180."""
    if len(angles_deg) < _FEWEST_ANGLES:
        return []
    seen = sorted({round(angle * _PER_DEG) % _HALF_TURN for angle in angles_deg})
    gaps = sorted(itertools.pairwise([*seen, seen[0] + _HALF_TURN]), key=lambda edges: edges[0] - edges[1])
    widths = [end - start for start, end in gaps] + [0]

    def is_wedge(rank: int) -> bool:
        chance = len(seen) * (1 - widths[rank] / _HALF_TURN) ** (len(seen) - 1)
        stands_out = rank == 0 and widths[0] > WEDGE_RATIO * widths[1]
        return widths[rank] > WEDGE_DEG * _PER_DEG and (stands_out or chance < _BY_CHANCE)

    wedges = itertools.takewhile(is_wedge, range(len(gaps)))
    return [(gaps[rank][0] / _PER_DEG, gaps[rank][1] / _PER_DEG) for rank in wedges]
