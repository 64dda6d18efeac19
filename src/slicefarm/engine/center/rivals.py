"""Tells the axis from other columns about which a sample that repeats itself mirrors too, such as layers or fibres.

Evidence cannot, since it grows with the overlap. But about the axis everything mirrors, at every degree of blur. So
peaks are compared by what they leave unexplained, and one that does plainly worse than another at any blur is out.
"""

from collections.abc import Sequence

import numpy as np

from slicefarm.engine.center.mirror import Match, Mirroring

LEAST_EVIDENCE, MOST_PEAKS = 10, 6
WORTH_A_LOOK = 0.8
"""Of a match's correlation. If no other peak has as much, it stands."""
WORSE = 2
"""So many times as much is left unexplained by a peak that is out."""
FEW_VIEWS_MARGIN, MANY_VIEWS_MARGIN = 0.08, 0.02
"""And its correlation is lower by this. The error of a view that is extrapolated can make the axis the lesser peak."""


def contenders(scales: Sequence[Mirroring], match: Match, margin: float) -> list[float]:
    """The centres that nothing beats, or all if each is beaten. One of the `scales` gave `match`."""
    peaks = [peak for scale in scales for peak in scale.peaks(LEAST_EVIDENCE, MOST_PEAKS)]
    others = [peak for peak in peaks if not is_near(peak, match.center, match.blur)]
    if not any(peak.blur == match.blur and peak.correlation > WORTH_A_LOOK * match.correlation for peak in others):
        return [match.center]
    centers = [match.center]
    for peak in sorted(others, key=lambda peak: peak.error):
        centers += [peak.center] * (not any(is_near(peak, center) for center in centers))
    correlation, evidence = np.array([[scale.fit(center) for scale in scales] for center in centers]).transpose(2, 0, 1)
    winner, loser = correlation[:, None], correlation[None]
    beats = (evidence[:, None] >= LEAST_EVIDENCE) & (winner - loser > margin) & (1 - loser > WORSE * (1 - winner))
    unbeaten = ~beats.any(axis=(0, 2))
    return np.array(centers)[unbeaten].tolist() or centers


def is_near(peak: Match, center: float, blur: int = 0) -> bool:
    return abs(peak.center - center) <= max(2, peak.blur, blur)
