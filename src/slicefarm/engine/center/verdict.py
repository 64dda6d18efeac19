"""One centre from many rows' answers, and whether to trust it."""

import math
import statistics
from bisect import bisect_left
from collections.abc import Collection
from itertools import accumulate

from slicefarm.engine.center.mirror import Match
from slicefarm.model.recipe import CHECK_THE_CENTER, CenterSearch

SURE_EVIDENCE = 20
SURE_GAP_DEG, SURE_GAP_COLUMNS = 5, 5
"""Between the most nearly opposite projections, as an angle and as the rim's movement. Within either is enough."""
SURE_WITHIN = 1.0
"""In columns."""


def verdict(matches: list[Match], rows: dict[int, Match], gap_deg: float = 0, columns: int = 0) -> CenterSearch:
    """`matches` are those of `rows`, or if no row shows enough by itself, the one match of all rows together."""
    median = _weighted_median(matches, [match.center for match in matches])
    usual = _weighted_median(matches, [abs(match.center - median) for match in matches])
    believed = [match for match in matches if abs(match.center - median) <= max(SURE_WITHIN, 4 * usual)]
    centers = [match.center for match in believed]
    center, spread = statistics.median(centers), max(centers) - min(centers)
    error = statistics.median(match.error for match in believed) / math.sqrt(len(believed))
    reason = None
    if gap_deg > SURE_GAP_DEG and gap_deg * math.pi / 180 * columns / 2 > SURE_GAP_COLUMNS:
        reason = f"the nearest projections are {gap_deg:.0f} degrees from being opposite"
    elif 3 * math.fsum(map(_weight, believed)) < 2 * math.fsum(map(_weight, matches)):
        reason = f"only {len(believed)} of {len(matches)} rows agree on it"
    elif spread > 2 * SURE_WITHIN:
        reason = f"rows disagree by {spread:.1f} columns, so the scan is noisy, the axis is tilted or the sample moved"
    elif 2 * error > SURE_WITHIN or not rows or math.fsum(match.evidence for match in believed) < SURE_EVIDENCE:
        reason = "the sample shows little sharp detail above the noise"
    by_row = {row: round(match.center, 2) for row, match in sorted(rows.items())}
    return found(center, reason, round(spread, 2), by_row)


def rival_of(matches: Collection[Match]) -> float | None:
    """A centre that fits about as well as their own, if a third of the matches have one."""
    rivals = [match.rivals[0] for match in matches if match.rivals]
    return statistics.median_low(rivals) if rivals and 3 * len(rivals) >= len(matches) else None


def found(center: float, reason: str | None, spread: float = 0, by_row: dict[int, float] | None = None) -> CenterSearch:
    doubt = reason and f"The centre that was found, {center:.2f}, is doubtful: {reason}. {CHECK_THE_CENTER}"
    return CenterSearch(center=round(center, 2), spread=spread, by_row=by_row or {}, doubt=doubt)


def uncontradicted(rows: dict[int, Match], turning: dict[int, Match], slack: float) -> dict[int, Match]:
    """The rows, unless their verdict is further from that of what turns than `slack` columns and the errors allow."""
    if not turning or not rows:
        return rows
    usual, own = (verdict(list(some.values()), some) for some in (rows, turning))
    error = statistics.median(match.error for match in turning.values()) / math.sqrt(len(turning))
    return rows if abs(usual.center - own.center) <= SURE_WITHIN / 2 + slack + 3 * error + own.spread / 2 else {}


def no_verdict(columns: int, reason: str) -> CenterSearch:
    center = (columns - 1) / 2
    doubt = f"No centre was found, because {reason}. The detector's middle, {center:g}, is used."
    return CenterSearch(center=center, spread=0, doubt=f"{doubt} {CHECK_THE_CENTER}")


def _weight(match: Match) -> float:
    """An empty row in a drifting beam matches too, but vaguely. No row outweighs many, however sharp its match."""
    return 1 / (match.error * match.error + 0.01)


def _weighted_median(matches: list[Match], values: list[float]) -> float:
    ranked = sorted(zip(values, map(_weight, matches), strict=True))
    totals = list(accumulate(weight for _, weight in ranked))
    return ranked[bisect_left(totals, totals[-1] / 2)][0]
