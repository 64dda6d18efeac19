"""What the time stamps of a fly scan say about ignored triggers. They never give or change a frame's place. Pure.

A camera that is busy ignores a trigger. Its ids and its counter then have no gap, but every later frame is a period
late. So at each long interval, a smooth curve with one step is fitted to the stamps on both sides of it. A busy IOC
makes stamps late too, but they catch up. A stage that speeds up or brakes changes the beat smoothly.
"""

import itertools
import statistics
from collections import deque

import numpy as np
from numpy.typing import NDArray

_Values = NDArray[np.float64]

_SIDES = 8, 16, 32
"""The frames on each side of a step. Few follow a quick ripple of the speed, and many average scatter out."""
_AROUND = 64
"""An interval is judged once so many frames have followed, which gives late stamps the time to catch up."""
_LONG = 1.25
"""In periods: the least that scatter leaves of an ignored trigger's interval."""
_EXACT, _EVEN = 0.04, 0.15
"""In periods: the scatter about a beat that is kept exactly, or at all."""
_MOST_UNTRIGGERED = 3
"""In periods. A longer jump is taken for a pause, if nothing says that the scan flies."""
_NEARLY_TWICE = 1.8
_STEEPEST = 1.6
"""Next to its standstill, a stage makes one interval 1.45 times as long as its neighbour."""
_LONGEST_TICK_S = 1 / 59
"""No computer's clock is coarser."""
_MOVING_S, _SETTLING_S = 0.25, 0.02


class Beat:
    def __init__(self, is_triggered: bool) -> None:
        """Unless the camera is known to be triggered by the stage, a jump could as well be a pause."""
        self._is_triggered = is_triggered
        self._stamps = deque[tuple[int, float]](maxlen=2 * _AROUND)
        self._count, self._period_s = 0, 0.0
        self.doubted: int | None = None
        """The position after the first interval that may hide an ignored trigger."""
        self.found: tuple[int, int] | None = None
        """That after the first which nothing ordinary explains, and by how many periods the stamps then fall behind."""

    def add(self, position: int, stamp_s: float) -> None:
        self._stamps.append((position, stamp_s))
        self._judge(len(self._stamps) - _AROUND)

    def finish(self) -> None:
        for at in range(len(self._stamps))[1 - _AROUND :]:
            self._judge(at)

    def _judge(self, at: int) -> None:
        """The interval before that frame."""
        if at < 1 or self.found or len(self._stamps) <= _SIDES[0]:
            return
        if self._count % _SIDES[0] == 0:
            self._period_s = _period_s(list(itertools.islice(self._stamps, max(at, _SIDES[1])))[-_SIDES[2] :])
        self._count += 1
        (before, before_s), (position, stamp_s) = self._stamps[at - 1], self._stamps[at]
        if stamp_s - before_s <= (position - before - 1 + _LONG) * self._period_s:
            return
        positions, stamps_s = (np.array(self._stamps) - (position, stamp_s)).T
        intervals_s = np.diff(stamps_s) / np.diff(positions)
        if _stops_for_each(intervals_s) or _is_a_ramp(intervals_s[max(at - 3, 0) : at + 2]):
            return
        if self._period_s <= 0 or (tick := _tick(np.diff(stamps_s) / self._period_s, self._period_s)) > 0.5:
            self.doubted = self.doubted or (position if self._is_triggered else None)
            return
        usual_s = np.quantile(intervals_s, 0.3)
        if self._is_triggered and intervals_s[at - 1] > _NEARLY_TWICE * usual_s and intervals_s.min() > 0.8 * usual_s:
            self.doubted = self.doubted or position  # None makes up for it. A fit would smooth many such over.
        lags = stamps_s / self._period_s - positions
        if (left := _lags_that_are_left(positions, lags)) and all(abs(lag) < _EVEN for lag in left):
            return
        error, step = min(fits := [_fit(positions, lags, at, side) for side in _SIDES])
        whole = max(round(step), 1)
        if not self._is_triggered:  # Only an exact beat suggests that the stage flies.
            is_exact = at >= _SIDES[1] and np.diff(lags[:at]).std() < _EXACT and abs(step - whole) < _EXACT
            self.doubted = self.doubted or (position if is_exact and whole <= _MOST_UNTRIGGERED else None)
            return
        is_amid = _SIDES[0] <= at <= len(positions) - _SIDES[0]
        has_lasted = all(lag > whole - 2 * _EVEN for lag in left)
        is_sudden = fits[0][1] > max(whole - 0.5, 3 * fits[0][0])
        if is_amid and has_lasted and is_sudden and error < _EVEN and abs(step - whole) < 3 * error + 0.1:
            # Scatter can stretch an interval just before the true one.
            _, best = min((_fit(positions - positions[i], lags, i, _SIDES[0]), i) for i in range(at, at + 3))
            self.found = self._stamps[best][0], whole
        errors = 3 if step < 0.5 else 10  # A quick ripple biases the fit.
        if self.found or abs(step - whole) < errors * error + tick + 0.1:
            self.doubted = self.doubted or position


def _period_s(stamps: list[tuple[int, float]]) -> float:
    """Spans of a few frames even out scatter and a coarse clock, and their median leaves out a stall."""
    spans = zip(stamps, stamps[4:], strict=False)
    return statistics.median((b_s - a_s) / (b - a) for (a, a_s), (b, b_s) in spans)


def _stops_for_each(intervals_s: _Values) -> bool:
    """Whether they are so long, and differ by so much, that the stage does not fly."""
    usual_s = np.median(intervals_s)
    return bool(usual_s > _MOVING_S and np.median(abs(intervals_s - usual_s)) > _SETTLING_S)


def _is_a_ramp(intervals_s: _Values) -> bool:
    both_ways = intervals_s, intervals_s[::-1]
    return any(all(0.95 * a < b < _STEEPEST * a for a, b in itertools.pairwise(some)) for some in both_ways)


def _tick(gaps: _Values, period_s: float) -> float:
    """That of a coarse clock, in periods as the gaps are. It is 0 for a fine one."""
    steps = np.diff(np.sort([0, *gaps]))
    tick = steps[steps > 0.01].min(initial=_LONGEST_TICK_S / period_s)
    is_coarse = tick < _LONGEST_TICK_S / period_s and np.all(abs(gaps / tick - (gaps / tick).round()) < 0.05)
    return float(tick) if is_coarse else 0


def _lags_that_are_left(positions: _Values, lags: _Values) -> list[float]:
    """How far the promptest of the last stretches are behind the beat before position 0, if that was steady."""
    if (is_before := positions < 0).sum() < _SIDES[0]:
        return []
    off = lags - np.polyval(np.polyfit(positions[is_before], lags[is_before], 1), positions)
    before, latest = off[is_before], off[~is_before][-_SIDES[2] :]
    if before.std() > max(np.diff(before).std(), 1e-3):  # The speed drifts, which can make up for a lag.
        return []
    stretches = np.array_split(latest, max(len(latest) // _SIDES[1], 1))
    return [np.quantile(some, 0.25) - np.quantile(before, 0.25) for some in stretches]


def _fit(positions: _Values, lags: _Values, at: int, side: int) -> tuple[float, float]:
    """The standard error of a step at position 0, and the step, in the periods of its time."""
    positions, lags = (values[max(at - side, 0) : at + side] for values in (positions, lags))
    terms = np.array([positions >= 0, positions, positions**0, positions**2]).T
    fitted = (inverse := np.linalg.pinv(terms)) @ lags
    scatter = np.sqrt(np.sum((lags - terms @ fitted) ** 2) / (len(lags) - len(fitted)))
    return float(scatter * np.linalg.norm(inverse[0])), float(fitted[0] / max(1 + fitted[1], 2 * _EVEN))
