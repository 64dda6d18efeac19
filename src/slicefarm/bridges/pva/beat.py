"""What the time stamps of a fly scan say about ignored triggers. They can only deny a frame its place. Pure.

A camera that is busy ignores a trigger. Its ids and its counter then have no gap, but every later frame is a period
late. So at each long interval, a smooth curve with one step is fitted to the stamps on both sides of it. A busy IOC
makes stamps late too, but they catch up. A stage that speeds up or brakes changes the beat smoothly.
"""

import itertools
import statistics
from collections import Counter, deque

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
_SCATTERED = 0.2
"""In periods: intervals that scatter so much need a fit."""
_MOST_UNTRIGGERED = 3
"""In periods. A longer jump is taken for a pause, if nothing says that the scan flies."""
_NEARLY_TWICE = 1.8
_STEEPEST = 1.6
"""Next to its standstill, a stage makes one interval 1.45 times as long as its neighbour."""
_LONGEST_TICK_S = 1 / 59
"""No computer's clock is coarser."""
_USUAL_TICKS_S = 1 / 64, 0.001
_STRAYS, _PATIENCE = 2, 256
"""At one tick a frame, a skipped tick looks just like an ignored trigger. It is taken for one unless, within so many
frames, the scan has had more than two intervals of no tick or two."""
_MOVING_S, _SETTLING_S = 0.25, 0.02


class Beat:
    def __init__(self, is_triggered: bool) -> None:
        """Unless the camera is known to be triggered by the stage, a jump could as well be a pause."""
        self._is_triggered = is_triggered
        self._stamps = deque[tuple[int, float]](maxlen=2 * _AROUND)
        self._count, self._period_s = 0, 0.0
        self._latest_period_s, self._added = 0.0, 0
        self._suspects = deque[int]()
        """The positions after the long intervals that have yet to be judged."""
        self._strays = Counter[float]()
        """For each usual tick, the intervals so far that were just one more or less than a tick a frame."""
        self._skip: int | None = None
        """What will be found, unless the clock turns out to be coarse."""
        self.doubted: int | None = None
        """The position after the first interval that may hide an ignored trigger."""
        self.found: int | None = None
        """That after the first which nothing ordinary explains."""

    def add(self, position: int, stamp_s: float) -> None:
        if self._stamps:
            self._count_stray(position - self._stamps[-1][0], stamp_s - self._stamps[-1][1])
        self._stamps.append((position, stamp_s))
        if self._added and self._added % _SIDES[0] == 0:
            self._latest_period_s = _period_s(list(self._stamps)[-_SIDES[2] :])
        self._added += 1
        if self._added > 1:
            self._suspects.append(self._after(-2))
        if self._added > _SIDES[0]:
            for at in range(-_SIDES[0] if self._added == _SIDES[0] + 1 else -1, 0):
                if not _is_long(self._stamps[at - 1], self._stamps[at], self._latest_period_s):
                    self._suspects.remove(self._after(at - 1))
        self._judge(len(self._stamps) - _AROUND)
        if self._skip and position >= self._skip + _PATIENCE:
            self.found, self._skip = self._skip, None

    def finish(self) -> None:
        for at in range(len(self._stamps))[1 - _AROUND :]:
            self._judge(at)
        self._suspects.clear()
        self.found, self._skip = self._skip or self.found, None

    @property
    def unproved_from(self) -> int | None:
        """The first position that follows an ignored trigger, or may yet be found to."""
        return self._skip or self.found or next(iter(self._suspects), None)

    def would_be_long(self, position: int, stamp_s: float) -> bool:
        return _is_long(self._stamps[-1], (position, stamp_s), self._latest_period_s)

    def _after(self, at: int) -> int:
        """The next position. Its frame may have been overtaken, and is then no surer than the later ones."""
        return self._stamps[at][0] + 1

    def _count_stray(self, frames: int, interval_s: float) -> None:
        self._strays.update(it for it in _USUAL_TICKS_S if abs(abs(interval_s / it - frames) - 1) < 0.05)
        if self._strays[_usual_tick_s(self._period_s)] > _STRAYS:
            self._skip = None

    def _judge(self, at: int) -> None:
        """The interval before that frame."""
        if at >= 1 and self._suspects and self._suspects[0] <= self._stamps[at][0]:
            self._suspects.popleft()
        if at < 1 or self.found or self._skip or len(self._stamps) <= _SIDES[0]:
            return
        if self._count % _SIDES[0] == 0:
            self._period_s = _period_s(list(itertools.islice(self._stamps, max(at, _SIDES[1])))[-_SIDES[2] :])
        self._count += 1
        if not _is_long(self._stamps[at - 1], self._stamps[at], self._period_s):
            return
        position, stamp_s = self._stamps[at]
        positions, stamps_s = (np.array(self._stamps) - (position, stamp_s)).T
        intervals_s = np.diff(stamps_s) / np.diff(positions)
        if _stops_for_each(intervals_s) or _is_a_ramp(intervals_s[max(at - 3, 0) : at + 2]):
            return
        tick_s = _usual_tick_s(self._period_s)
        may_skip = tick_s > 0 and _tick(np.diff(stamps_s) / tick_s, tick_s, strays=0) > 0
        is_blind = self._period_s <= 0 or (may_skip and (self._strays[tick_s] > _STRAYS or not self._is_triggered))
        if is_blind or (tick := _tick(np.diff(stamps_s) / self._period_s, self._period_s)) > 0.5:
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
        is_amid = _SIDES[0] <= at <= len(positions) - _SIDES[0] // 2
        has_lasted = all(lag > whole - 2 * _EVEN for lag in left)
        is_sudden = fits[0][1] > max(whole - 0.5, 3 * fits[0][0])
        if is_amid and has_lasted and is_sudden and error < _EVEN and abs(step - whole) < 3 * error + 0.1:
            # Scatter can stretch an interval just before the true one.
            _, best = min((_fit(positions - positions[i], lags, i, _SIDES[0]), i) for i in range(at, at + 3))
            self.found = self._after(best - 1)
        elif tick < 0.4 and (plain := max(_plain_step(positions, stamps_s, at, side) for side in (3, _SIDES[0]))):
            # Few frames show the old beat too roughly for a gain to count, unless it leads right back there.
            is_made_up = any(lag < plain - 0.5 if at >= _SIDES[2] else abs(lag) < 2 * _EVEN for lag in left)
            has_settled = len(left) > 1 and all(abs(lag - max(round(left[0]), 1)) < _EXACT for lag in left)
            self.found = None if is_made_up and not has_settled else self._after(at - 1)
        errors = 3 if step < 0.5 else 10  # A quick ripple biases the fit.
        if self.found or abs(step - whole) < errors * error + tick + 0.1:
            self.doubted = self.doubted or position
        if may_skip:
            self._skip, self.found = self.found, None


def _is_long(before: tuple[int, float], after: tuple[int, float], period_s: float) -> bool:
    return after[1] - before[1] > (after[0] - before[0] - 1 + _LONG) * period_s


def _plain_step(positions: _Values, stamps_s: _Values, at: int, side: int) -> int:
    """The whole periods by which the promptest frames fall behind at position 0, if most intervals are even.

    This needs no fit, so it works at either end of a scan, among stalls, and among other ignored triggers.
    """
    intervals_s = np.diff(stamps_s) / np.diff(positions)
    near_s = np.delete(intervals_s, at - 1)[max(at - 1 - side, 0) : at - 1 + side]
    if (usual_s := np.quantile(near_s, 0.5, method="lower")) <= max(0.4 * np.median(intervals_s), 0):  # A burst.
        return 0
    period_s = near_s[abs(near_s / usual_s - 1) < 2 * _EVEN].mean()
    beats = intervals_s / period_s
    scatter = np.quantile(abs(beats - beats.round().clip(1)), 2 / 3)
    lags = stamps_s / period_s - positions
    step = (after := lags[at : at + side]).min() - lags[max(at - 3, 0) : at].min()
    slack = min(2 * _EXACT + 3 * scatter, 2 * _EVEN)
    is_gaining = len(after) < side and after[-2:].max() - after[-1] > slack
    is_whole = abs(step - round(step)) < slack and 1 <= round(step) <= _SIDES[2]  # A longer one may not be made up yet.
    return round(step) if is_whole and scatter < _SCATTERED and not is_gaining else 0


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


def _usual_tick_s(period_s: float) -> float:
    """That which lasts just one period, or 0."""
    return next((tick_s for tick_s in _USUAL_TICKS_S if abs(period_s / tick_s - 1) < 1e-3), 0)


def _tick(gaps: _Values, period_s: float, strays: int = 3) -> float:
    """That of a coarse clock, in periods as the gaps are. It is 0 for a fine one, or with too few `strays`."""
    steps = np.diff(np.sort([0, *gaps]))
    tick = steps[steps > 0.01].min(initial=_LONGEST_TICK_S / period_s)
    is_coarse = tick < _LONGEST_TICK_S / period_s and np.all(abs(gaps / tick - (gaps / tick).round()) < 0.05)
    is_steady = np.sum((gaps / tick).round() != 1) <= strays  # One tick is then far likelier the triggers' own period.
    return float(tick) if is_coarse and not is_steady else 0


def _lags_that_are_left(positions: _Values, lags: _Values) -> list[float]:
    """How far the promptest of the last stretches are behind the beat before position 0, if that was steady."""
    if (is_before := positions < 0).sum() < _SIDES[0]:
        return []
    off = lags - np.polyval(np.polyfit(positions[is_before], lags[is_before], 1), positions)
    is_before &= off < np.median(off[is_before]) + 0.5  # A stall would tilt the line.
    off = lags - np.polyval(np.polyfit(positions[is_before], lags[is_before], 1), positions)
    before, latest = off[is_before], off[positions >= 0][-_SIDES[2] :]
    if before.std() > max(np.diff(before).std(), 1e-3):  # The speed drifts, which can make up for a lag.
        return []
    stretches = np.array_split(latest, max(len(latest) // _SIDES[1], 1))
    left = [np.quantile(some, 0.25) - np.quantile(before, 0.25) for some in stretches]
    return left if left[-1] > -0.5 else []  # Only a drift gains more than was lost.


def _fit(positions: _Values, lags: _Values, at: int, side: int) -> tuple[float, float]:
    """The standard error of a step at position 0, and the step, in the periods of its time."""
    positions, lags = (values[max(at - side, 0) : at + side] for values in (positions, lags))
    terms = np.array([positions >= 0, positions, positions**0, positions**2]).T
    fitted = (inverse := np.linalg.pinv(terms)) @ lags
    scatter = np.sqrt(np.sum((lags - terms @ fitted) ** 2) / (len(lags) - len(fitted)))
    return float(scatter * np.linalg.norm(inverse[0])), float(fitted[0] / max(1 + fitted[1], 2 * _EVEN))
