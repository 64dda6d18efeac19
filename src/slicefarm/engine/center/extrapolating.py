"""Measures how far a centre was moved by fitting its views through neighbouring projections.

At the ends of half a turn, those all lie on one side. A detail that moves faster than the rim, because it is far
outside the view's circle, then leaves a lopsided trace. A wider fit draws the match further.
"""

import math

from slicefarm.engine.center.matching import ROW_EVIDENCE, Facing, least_blur
from slicefarm.engine.center.mirror import Mirroring

_LEAST_GROWTH = 1.3
_HARMLESS = 0.6
"""In columns."""


def without_reach(facing: Facing, center: float) -> float | None:
    """Where views with no reach would match, if that is plainly elsewhere."""
    matches = []
    for choice, views in facing.views.items():
        lines, blur = views[..., facing.lit.start : facing.lit.stop], least_blur(choice, views.shape[-1])
        match = 10 * blur <= len(facing.lit) and Mirroring(lines, blur, facing.lit.start).match(center)
        if match and match.evidence >= ROW_EVIDENCE:  # It is drawn by about this power of the reach.
            matches.append((choice.reach_deg * math.sqrt(math.sqrt(choice.reach_deg)), match))
    if len(matches) < 2 or matches[-1][0] <= _LEAST_GROWTH * matches[0][0]:
        return None
    (least, nearest), *_, (most, widest) = matches
    share = least / (most - least)
    true = nearest.center + share * (nearest.center - widest.center)
    is_plain = abs(true - center) > max(_HARMLESS, 2 * ((1 + share) * nearest.error + share * widest.error))
    # Noise moves a sharp match too, but the widest fit is then not drawn on the same way.
    return true if is_plain and (widest.center - center) / (center - true) * (1 + share) > 1 else None
