"""Tests a centre by the sample's details alone, which a beam that has changed since the flats cannot move.

The shadow of a wide, even sample is a parabola. Add the slope of a beam that tilts, and it is the same parabola about
another column. So however well such views mirror, they do not show the axis. Here they are matched by their third
differences, in which a parabola is nothing, and any other broad shape next to nothing.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from slicefarm.engine.center.extrapolating import without_reach
from slicefarm.engine.center.matching import LEAST_LIKENESS, PRECISE, Facing, least_blur
from slicefarm.engine.center.mirror import Match, Mirroring, logarithm
from slicefarm.engine.center.rivals import LEAST_EVIDENCE, WORTH_A_LOOK
from slicefarm.engine.center.verdict import SURE_WITHIN, found
from slicefarm.model.recipe import CenterSearch

_BROADEST = 1 / 24
"""Of the width: the most blur. A beam's pattern is taken to be much broader."""
_MOST_PEAKS, _REACH = 24, 0.3
"""Of the way to the nearer edge. No beam moves a broad shadow further, so no centre beyond is tried."""
_FAR_MORE, _FAR_CLOSER, _CLEAR = 4, 1 / 8, 0.6
"""Times the evidence, a share of the mismatch, and a correlation."""
_TWICE = 0.693
"""A fit is better by this if it leaves half as much unexplained."""


class Detail(NamedTuple):
    own: Match | None = None
    """Where the details mirror, if that is beside the given centre."""
    rival: float | None = None
    """Another centre about which they mirror about as well, or better."""
    lead: float = 0
    """How much better. It is infinite if far more of them mirror there."""
    others: Sequence[float] = ()
    """Wherever else some of them mirror."""

    def bears_out(self, center: float) -> bool:
        return bool(self.own and abs(self.own.center - center) + 2 * self.own.error <= SURE_WITHIN)


def tested(search: CenterSearch, facing: Facing, shift: float, is_open: bool) -> tuple[CenterSearch, float | None]:
    """The search as the details of some rows leave it, and any rival that they show.

    A tilt puts those rows' axis `shift` columns from the centre. A search that `is_open` has a rival already.
    """
    detail = _detail_about(facing, center := search.center + shift)
    moved = f"the sample's details give it, and its views also match about {search.center:.1f}"
    if detail.rival is not None and (detail.lead == math.inf or (is_open and detail.lead > _TWICE)):
        return found(detail.rival - shift, moved), search.center
    if is_open:
        return search, None
    if (true := without_reach(facing, center)) is not None:
        center, reason = true, f"details move too fast where the half turn ends, and match about {search.center:.1f}"
    elif facing.is_many and (closer := _closer(facing, center, detail.others)):
        share, other = closer[0], closer[1] - shift
        return (found(other, moved), search.center) if share < _FAR_CLOSER else (search, other)
    elif detail.bears_out(center) or detail.lead > 0:
        return search, None if detail.rival is None or (facing.is_many and detail.lead < 0) else detail.rival - shift
    elif detail.own and detail.own.error <= PRECISE:
        center, reason = detail.own.center, moved
    else:
        reason = "the sample shows too little detail, so a beam that has tilted since the flats would have moved it"
    return found(center - shift, reason, search.spread, search.by_row), None


def _detail_about(facing: Facing, center: float) -> Detail:
    """A stripe or a furnace has details too, and may hide the sample's. So what turns is asked first."""
    turning = _detail(facing.differences, center, 2 * LEAST_EVIDENCE)  # It meets each column twice.
    if turning.bears_out(center) or turning.lead > 0:
        return turning
    detail = _detail(facing, center, LEAST_EVIDENCE)
    return detail._replace(lead=0) if detail.lead == math.inf else detail


def _detail(facing: Facing, center: float, least_evidence: float) -> Detail:
    scales, lit = list(_scales(facing)), facing.lit
    beside = (match for scale in scales if (match := scale.match(center)) and _is_at(match, center))
    own = min((match for match in beside if match.evidence >= least_evidence), key=lambda m: m.error, default=None)
    if (wider := _wider(scales, center)) and _to_edge(lit, wider.center) > 2 * _to_edge(lit, center):
        return Detail(own, wider.center, math.inf)
    centers, reach = [own.center if own else center], _REACH * _to_edge(lit, center)
    peaks = (peak for scale in scales for peak in scale.peaks(least_evidence, _MOST_PEAKS))
    for peak in sorted(peaks, key=lambda peak: peak.error):
        if not any(_is_at(peak, other) for other in centers):
            centers.append(peak.center)
    fit, others = _fit(scales, centers[0]), centers[1:]
    best, rival = max(((_fit(scales, one), one) for one in others if abs(one - center) <= reach), default=(0, None))
    return Detail(own, rival if best > max(fit - _TWICE, WORTH_A_LOOK * fit) else None, best - fit, others)


def _wider(scales: Sequence[Mirroring], center: float) -> Match | None:
    """A centre about which far more details mirror, and no worse. One plate near an edge is its own mirror image."""
    scale = max(scales, key=lambda scale: scale.fit(center)[1], default=None)
    most = max((match for each in scales if (match := each.match())), key=lambda match: match.evidence, default=None)
    if not (scale and most and LEAST_EVIDENCE <= scale.fit(center)[1] <= most.evidence / _FAR_MORE):
        return None
    is_clear = max(each.height(most.center) for each in scales) > _CLEAR and not _is_at(most, center)
    return most if is_clear and scale.mismatch(most.center) <= scale.mismatch(center) else None


def _closer(facing: Facing, center: float, others: Sequence[float]) -> tuple[float, float] | None:
    """The least share of the views' mismatch that another centre leaves, and that centre, if it is under a half.

    Bold plates correlate well about a centre that they fit only roughly. What turns must agree, or it is a stripe.
    """
    shares = (
        (scale.mismatch(other) / scale.mismatch(center), other)
        for scale, turning in (zip(facing.scales(), facing.differences.scales(), strict=True) if others else ())
        for other in (others if scale.fit(center)[1] else ())
        if scale.fit(other)[0] > _CLEAR
        and turning.fit(other)[0] > LEAST_LIKENESS
        and turning.mismatch(other) < turning.mismatch(center)
    )
    return min((each for each in shares if each[0] < 1 / 2), default=None)


def _to_edge(lit: range, center: float) -> float:
    return min(center - lit[0], lit[-1] - center)


def _is_at(peak: Match, center: float) -> bool:
    return abs(peak.center - center) <= max(2, peak.blur / 4)


def _fit(scales: Sequence[Mirroring], center: float) -> float:
    """Minus the logarithm of the share that is left unexplained. Each blur counts by its number of samples."""
    fits = (-float(logarithm(1 - scale.height(center))) / scale.blur for scale in scales)
    return math.fsum(fits) / (math.fsum(1 / scale.blur for scale in scales) or 1)


def _scales(facing: Facing) -> Iterator[Mirroring]:
    widest = max(min(2, len(facing.lit) // 8), int(_BROADEST * len(facing.lit)))
    for choice, views in facing.views.items():
        lines, blur = views[..., facing.lit.start : facing.lit.stop], min(widest, least_blur(choice, views.shape[-1]))
        while 0 < blur <= widest:
            bends = lines[..., 2 * blur :] + lines[..., : -2 * blur] - 2 * lines[..., blur:-blur]
            yield Mirroring(bends, blur, facing.lit.start + blur)
            blur *= 2
