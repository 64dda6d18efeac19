"""The settings that make a scan a series. `ScanSettings` checks them, and makes each volume's from them."""

from bisect import bisect_left
from collections.abc import Sequence

MAX_PROJECTIONS = 100_000_000
SERIES_NEEDS = ("angle_start_deg", "angle_step_deg", "max_projections", "window")
SERIES_FIELDS = (
    *SERIES_NEEDS,
    "stride",
    "first_projection",
    "volumes",
    "earlier_projections",
    "absent_projections",
)
NOT_FOR_SERIES = ("skip_projections", "pick_projections", "closing_flats")


def counted_within(ascending: Sequence[int], span: range) -> tuple[int, ...]:
    """Those in the span, counted from its start."""
    within = ascending[bisect_left(ascending, span.start) : bisect_left(ascending, span.stop)]
    return tuple(number - span.start for number in within)
