"""Matches a row's opposite views at several degrees of blur, and picks among the answers.

Whatever stands still and is not in the flats, such as a stripe or a furnace's tube, is its own mirror image, and may
well outweigh the sample. But it is the same from both sides, so the *difference* of two opposite views holds only what
turns. That difference is its own mirror image about the axis, with the sign changed.
"""

import math
import statistics
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from slicefarm.engine.center.mirror import Match, Mirroring, Powers, powers_about, twice_totalled
from slicefarm.engine.center.rivals import FEW_VIEWS_MARGIN, MANY_VIEWS_MARGIN, contenders, is_near
from slicefarm.engine.center.views import Opposites
from slicefarm.engine.outliers import without_outliers

ROW_EVIDENCE, MANY_VIEWS = 14, 16
TURNING_EVIDENCE, TURNING_CORRELATION = 2 * 12, 0.6
"""A difference meets each of its columns twice, which doubles the evidence."""
STILL_MISMATCH, RIVAL_SLACK, UNMIRRORED_SHARE, UNEVEN_SHARE = 3, 1.25, 0.05, 0.01
LEAST_LIKENESS, BORNE_OUT = 0.5, 0.85
"""Correlations of the views themselves."""
RIM = 0.03
"""Of the width. So near the edge, too little overlaps to rule a peak out, or to make it a rival."""
WINDOW_DIVISORS = 3, 4, 5, 6
PRECISE, VAGUE = 0.2, 2
"""In columns. A beam that drifts also differs between the two sides, but matches only vaguely."""


class Facing(NamedTuple):
    views: dict[Opposites, np.ndarray]
    """Each is (side, pair, column)."""
    lit: range
    """The columns to go by."""

    @classmethod
    def of(
        cls, choices: Sequence[Opposites], angles_deg: Sequence[float], frames: list[int], lines: np.ndarray, lit: range
    ) -> "Facing":
        """From one line of each of these projections."""
        lines = without_outliers(np.array([angles_deg[frame] for frame in frames]), lines).astype(np.float64)
        return cls({choice: choice.views(dict(zip(frames, lines, strict=True))) for choice in choices}, lit)

    @classmethod
    def joined(cls, rows: Sequence["Facing"]) -> "Facing":
        views = {choice: np.concatenate([row.views[choice] for row in rows], axis=1) for choice in rows[0].views}
        ends = zip(*((row.lit.start, row.lit.stop) for row in rows), strict=True)
        return cls(views, range(*map(statistics.median_low, ends)))

    @property
    def directions(self) -> int:
        return int(next(iter(self.views.values())).shape[1])

    @property
    def is_many(self) -> bool:
        return self.directions >= MANY_VIEWS

    @property
    def differences(self) -> "Facing":
        return Facing({choice: views - views[::-1] for choice, views in self.views.items()}, self.lit)

    def best_match(self, least_evidence: float) -> Match | None:
        """Few frames and little blur suit a sharp sample, and more of both a noisy one. The most precise match wins."""
        return self._contested(_most_precise, least_evidence)

    def clearest_match(self, least_evidence: float) -> Match | None:
        """In a half acquisition, a smooth sample's slope is evidence at any blur, and noise makes sharp peaks anywhere.
        So a precise match counts only if it agrees with the one that leaves the least unexplained."""
        return self._contested(_clearest, least_evidence)

    def turning_match(self, *rivals: float | None) -> Match | None:
        """Of the differences alone. There is none if the sample looks alike from both sides, or if a rival centre
        stands: one nearby if nothing still has drawn it, or one far away if the differences fit it about as well."""
        differences = self.differences
        if not (best := differences._contested(_first_precise, TURNING_EVIDENCE)):
            return None
        for rival in (rival for rival in rivals if rival is not None and abs(rival - best.center) > 1):
            if abs(rival - best.center) <= best.blur:
                stands = not self.has_still_part(best)
            else:  # Around a stripe the differences may be empty, which must not pass for a fit.
                theirs, own = (self._powers(-1, center, best.blur) for center in (rival, best.center))
                finer = abs(rival - best.center) / 2
                fits = differences._fits(rival, finer, TURNING_CORRELATION)
                stands = theirs.mismatch * own.paired < 2 * own.mismatch * theirs.paired
                # About the axis of a half acquisition, most columns have no mirror image.
                stands &= fits or theirs.unmirrored < RIVAL_SLACK * own.unmirrored
                # To overrule, it must explain most of what turns, or be borne out by the views themselves.
                if fits or (2 * own.unmirrored > own.whole and not self._fits(best.center, finer, BORNE_OUT)):
                    best = best._replace(rivals=(*best.rivals, rival))
            if stands:
                return None
        return best._replace(evidence=best.evidence / 2, error=best.error * math.sqrt(2))

    def are_alike(self, center: float, closely: bool = False) -> bool:
        """A wide overlap gives much evidence for a centre about which only a little of the picture mirrors."""
        return self._fits(center, math.inf, BORNE_OUT if closely else LEAST_LIKENESS)

    def has_still_part(self, turning: Match) -> bool:
        """Whether the views' sum mirrors much worse than their difference. Noise and motion spoil both alike."""
        of_sum, of_difference = (self._powers(sign, turning.center, turning.blur) for sign in (1, -1))
        return of_sum.mismatch > STILL_MISMATCH * of_difference.mismatch

    def is_still_and_uneven(self, center: float) -> bool:
        """Whether much more fails to mirror about this centre than turns at all. It may then have drawn the match."""
        of_sum, of_difference = (self._powers(sign, center, max(2, len(self.lit) // 64)) for sign in (1, -1))
        return of_sum.mismatch > max(UNEVEN_SHARE * of_sum.paired, STILL_MISMATCH * of_difference.paired)

    def innermost_match(self, center: float) -> Match | None:
        """If nothing turns, and yet much has no mirror image about this centre, then a stripe or a tube may have won.

        The sample is taken to be what is inside. So this is the best match in ever narrower windows about the bulk.
        """
        first, stop, width = self.lit.start, self.lit.stop, len(self.lit)
        of_sum, of_difference = (self._powers(sign, center, max(2, width // 64)) for sign in (1, -1))
        if of_sum.unmirrored <= max(UNMIRRORED_SHARE * of_sum.whole, 2 * STILL_MISMATCH * of_difference.whole):
            return None
        bulk = round(max(self._matches(0), key=lambda match: match.blur, default=Match(center, 0, 0)).center)
        windows = (range(max(first, bulk - width // k), min(stop, bulk + width // k)) for k in WINDOW_DIVISORS)
        matches = (match for window in windows for match in self._replace(lit=window)._matches(ROW_EVIDENCE))
        near = (match for match in matches if abs(match.center - bulk) < width / 10)
        return max(near, key=lambda match: match.evidence * match.correlation * match.correlation, default=None)

    def _powers(self, sign: int, center: float, blur: int) -> Powers:
        views = next(iter(self.views.values()))[..., self.lit.start : self.lit.stop]
        return powers_about(views + sign * views[::-1], center - self.lit.start, blur)

    def _contested(self, choose: Callable[[list[Match]], Match | None], least_evidence: float) -> Match | None:
        """The chosen match, or with many views the one that beats it. Others that nothing beats are its rivals."""
        scales = list(self.scales())
        if not (match := choose(_evident((scale.match() for scale in scales), least_evidence))):
            return None
        centers = contenders(scales, match, MANY_VIEWS_MARGIN if self.is_many else FEW_VIEWS_MARGIN)
        if self.is_many and match.center not in centers:  # A few views may well fit a wrong centre better.
            around = _evident((scale.match(center) for center in centers for scale in scales), least_evidence)
            match = choose([one for one in around if any(is_near(one, center) for center in centers)]) or match
        inner = (center for center in centers if min(center - self.lit[0], self.lit[-1] - center) > RIM * len(self.lit))
        return match._replace(rivals=tuple(center for center in inner if not is_near(match, center)))

    def _fits(self, center: float, most_blur: float, least_correlation: float) -> bool:
        """Whether the views mirror so well about this centre at some blur, and not by chance."""
        fits = (scale.fit(center) for scale in self.scales() if scale.blur <= most_blur)
        return any(correlation > least_correlation and evidence >= ROW_EVIDENCE for correlation, evidence in fits)

    def _matches(self, least_evidence: float) -> list[Match]:
        return _evident((scale.match() for scale in self.scales()), least_evidence)

    def scales(self) -> Iterator[Mirroring]:
        widest = max(1, len(self.lit) // 10)
        for choice, lines in self.views.items():
            blur = min(widest, least_blur(choice, lines.shape[-1]))
            totals = twice_totalled(lit := lines[..., self.lit.start : self.lit.stop])
            while blur <= widest:
                yield Mirroring(lit, blur, self.lit.start, totals)
                blur *= 2


def _evident(matches: Iterable[Match | None], least_evidence: float) -> list[Match]:
    return [match for match in matches if match and match.evidence >= least_evidence]


def _most_precise(matches: list[Match]) -> Match | None:
    return min(matches, key=lambda match: match.error, default=None)


def _clearest(matches: list[Match]) -> Match | None:
    """A beam that drifts draws a blurred match aside. So one that is clear by itself may be further from it."""
    if not (clearest := max(matches, key=lambda match: match.correlation, default=None)):
        return None

    def agrees(match: Match) -> bool:
        return abs(match.center - clearest.center) <= max(
            0.5, clearest.error, (match.correlation > BORNE_OUT) * clearest.blur / 8
        )

    return _most_precise(list(filter(agrees, matches)))


def _first_precise(matches: list[Match]) -> Match | None:
    clear = [match for match in matches if match.correlation > TURNING_CORRELATION and match.error < VAGUE]
    return next((match for match in clear if match.error < PRECISE), _most_precise(clear))


def least_blur(choice: Opposites, columns: int) -> int:
    """How far a detail near the rim moves within the views' reach."""
    return max(1 + (columns >= 64), round(choice.reach_deg * math.pi / 180 * columns * 0.4))
