"""Matches a row's opposite views at several degrees of blur, and picks among the answers.

Whatever stands still and is not in the flats, such as a stripe or a furnace's tube, is its own mirror image, and may
well outweigh the sample. But it is the same from both sides, so the *difference* of two opposite views holds only what
turns. That difference is its own mirror image about the axis, with the sign changed.
"""

import math
import statistics
from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from slicefarm.engine.center.mirror import Match, mirror_match, mismatch
from slicefarm.engine.center.views import Opposites
from slicefarm.engine.outliers import without_outliers

ROW_EVIDENCE = 14
TURNING_EVIDENCE, TURNING_CORRELATION = 2 * 12, 0.6
"""A difference meets each of its columns twice, which doubles the evidence."""
STILL_MISMATCH = 3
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

    def best_match(self, least_evidence: float) -> Match | None:
        """Few frames and little blur suit a sharp sample, and more of both a noisy one. The most precise match wins."""
        return min(self._matches(least_evidence), key=lambda match: match.error, default=None)

    def clearest_match(self, least_evidence: float) -> Match | None:
        """In a half acquisition, a smooth sample's slope is evidence at any blur, and noise makes sharp peaks anywhere.
        So a precise match counts only if it agrees with the one that leaves the least unexplained."""
        if not (matches := list(self._matches(least_evidence))):
            return None
        clearest = max(matches, key=lambda match: match.correlation)
        agreeing = (match for match in matches if abs(match.center - clearest.center) <= max(0.5, clearest.error))
        return min(agreeing, key=lambda match: match.error)

    def turning_match(self, *rivals: float | None) -> Match | None:
        """Of the differences alone. There is none if the sample looks alike from both sides, or if a rival centre
        stands: one nearby if nothing still has drawn it, or one far away if the differences fit it about as well."""
        differences = Facing({choice: views - views[::-1] for choice, views in self.views.items()}, self.lit)
        best = None
        for match in differences._matches(TURNING_EVIDENCE):
            if match.correlation > TURNING_CORRELATION and match.error < (best.error if best else VAGUE):
                best = match
                if match.error < PRECISE:
                    break
        if not best:
            return None
        for rival in (rival for rival in rivals if rival is not None and abs(rival - best.center) > 1):
            if abs(rival - best.center) <= best.blur:
                stands = not self.has_still_part(best)
            else:
                stands = self._mismatch(-1, rival, best.blur) < 2 * self._mismatch(-1, best.center, best.blur)
            if stands:
                return None
        return replace(best, error=best.error * math.sqrt(2))

    def has_still_part(self, turning: Match) -> bool:
        """Whether the views' sum mirrors much worse than their difference. Noise and motion spoil both alike."""
        of_sum, of_difference = (self._mismatch(sign, turning.center, turning.blur) for sign in (1, -1))
        return of_sum > STILL_MISMATCH * of_difference

    def _mismatch(self, sign: int, center: float, blur: int) -> float:
        views = next(iter(self.views.values()))[..., self.lit.start : self.lit.stop]
        return mismatch(views + sign * views[::-1], center - self.lit.start, blur)

    def _matches(self, least_evidence: float) -> Iterator[Match]:
        widest = max(1, len(self.lit) // 10)
        for choice, lines in self.views.items():
            blur = min(widest, least_blur(choice, lines.shape[-1]))
            while blur <= widest:
                match = mirror_match(lines[..., self.lit.start : self.lit.stop], blur)
                if match and match.evidence >= least_evidence:
                    yield replace(match, center=self.lit.start + match.center)
                blur *= 2


def least_blur(choice: Opposites, columns: int) -> int:
    """How far a detail near the rim moves within the views' reach."""
    return max(1 + (columns >= 64), round(choice.reach_deg * math.pi / 180 * columns * 0.4))
