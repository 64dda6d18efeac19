"""When a running sum is a good estimate of its slice: once the rest is streaks in few directions, which pack well."""

import functools

import numpy as np

from slicefarm.engine.rings import PARTS
from slicefarm.model.scan import ScanSettings

FIRST_LAYER, LAST_PART = 0.68, 0.27
"""What they usually take of `packed_slice_bytes`."""
_DIRECTIONS = 32


@functools.lru_cache(16)
def first_cut(settings: ScanSettings) -> int | None:
    """After how many projections an estimate begins to pay. None if slices are not rounded, and so have no layers.

    The projections to come must leave half of the directions alone, and any rings must have been taken out.
    """
    if settings.has_late_steps:
        return None
    directions = (np.array(settings.angles_deg[::-1]) % 180 * _DIRECTIONS / 180).astype(int)
    to_come = np.sort(np.unique(directions, return_index=True)[1])[: _DIRECTIONS // 2][-1]
    most_to_come = settings.angles // (PARTS + 1) if settings.remove_rings else settings.angles // 2
    return settings.angles - min(int(to_come), most_to_come) if settings.rms_tolerance else None
