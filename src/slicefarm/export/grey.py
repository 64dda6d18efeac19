"""8-bit and 16-bit output: one linear grey range for a whole volume."""

import math

from slicefarm.blobs.pictures import step as step
from slicefarm.blobs.pictures import to_levels as to_levels
from slicefarm.export.metadata import GreyRange
from slicefarm.model.looking import checked_range

_SAMPLED_ROWS = 16
_HEADROOM = {8: 0.05, 16: 0.5}
"""By the bits. With few levels, writing a volume twice is the lesser cost."""


def checked(grey: GreyRange) -> GreyRange:
    return checked_range(*map(float, grey))


def sampled_rows(rows: int) -> list[int]:
    """Spread over the volume, with both ends, where the sample's holder and the detector's flaws tend to be."""
    return sorted({round(step * (rows - 1) / (_SAMPLED_ROWS - 1)) for step in range(_SAMPLED_ROWS)})


def with_headroom(low: float, high: float, bits: int) -> GreyRange:
    """A range that the rows which were not sampled probably fit in too."""
    room = _HEADROOM[bits] * (high - low if not math.isclose(low, high, abs_tol=1e-20) else 1.0)
    return low - room, high + room
