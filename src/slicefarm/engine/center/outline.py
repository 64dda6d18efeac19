"""Tells the axis from the other columns about which the two ends of a half turn mirror, by the sample's outline.

A laminate's plates mirror about every half period, and matching goes by slopes, which such edges dominate. Blurred
beyond a period, the views show the whole sample's thickness instead, and about a wrong centre they differ by a ramp.
"""

import numpy as np

from slicefarm.engine.center.matching import Facing
from slicefarm.engine.center.mirror import misfits

_LEAST_COLUMNS, _MARGIN = 100, 0.3
"""Centres nearer to an edge than this share of the width leave too little to compare."""
_FINE, _COARSE, _NEAR = 1 / 100, 1 / 16, 1 / 100
"""Of the width: the two blurs, and how far the best centres of the two may be apart."""
_PLAINLY = 1 / 4


def by_outline(facing: Facing, center: float) -> float | None:
    """Another centre, if it fits plainly better. A beam that drifts leaves a ramp too, so the details must agree."""
    first, width = facing.lit.start, len(facing.lit)
    pairings, own = np.arange(int(2 * _MARGIN * width), int(2 * (1 - _MARGIN) * width)), round(2 * (center - first))
    if width < _LEAST_COLUMNS or own not in pairings:
        return None
    views = [some[..., first : facing.lit.stop] for some in facing.views.values()][:2]
    fine, coarse = misfits(views[0], int(_FINE * width), pairings), misfits(views[-1], int(_COARSE * width), pairings)
    near = np.flatnonzero(np.abs(pairings - pairings[coarse.argmin()]) <= 2 * _NEAR * width + 1)
    best, own = near[fine[near].argmin()], own - pairings[0]
    if not (near[0] < best < near[-1] and abs(best - own) > 2):
        return None
    before, least, after = fine[best - 1 : best + 2]
    is_plain = least < fine[own] and coarse[best] < _PLAINLY * coarse[own]
    return (
        float(first + (pairings[best] + (before - after) / (before - 2 * least + after) / 2) / 2) if is_plain else None
    )
