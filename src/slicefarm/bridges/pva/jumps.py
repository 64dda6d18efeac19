"""Finding a lasting jump of whole periods among time stamps that keep no exact beat. Pure.

`Pace` measures each frame against the last few. Scattered stamps and a stage's ripple can hide an ignored trigger from
that. So at each long interval, a smooth curve with one step is fitted to the frames on both sides of it.
Where that neither shows a jump nor rules one out, the scan is in doubt.
"""

import itertools
import statistics
from collections import deque

import numpy as np
from numpy.typing import NDArray

from slicefarm.bridges.pva.numbering import Tick
from slicefarm.bridges.pva.pace import STEEPEST, is_one_tick, stops_for_each

_Times = NDArray[np.float64]
"""Two rows: positions, and by how many periods each frame is behind an even beat."""

_SIDES = 8, 16, 32
"""The frames on each side of a step. Few follow a quick ripple, and many average the scatter out."""
_HISTORY = 64
_LEAST_AFTER = 4
"""Fewer frames do not tell a step from a stage that brakes."""
_LONG, _SHORT = 1.4, 0.3
"""In periods. No stage makes an interval as short as the second, but an IOC that catches up does."""
_EXACT, _LOCKED, _SMOOTH = 0.03, 0.2, 0.15
"""In periods, RMS: of stamps about an even beat that they keep exactly, or at all, and of intervals that swing."""
_MOST_ERROR = 0.2
_STRETCH = 0.3
"""In periods. If scatter leaves less than this of an ignored trigger's, it adds the rest to the next interval."""
_MOST_UNTRIGGERED = 3
"""In periods. A longer jump is taken for a pause, if nothing says that the scan flies."""


class Jumps:
    def __init__(self, is_triggered: bool) -> None:
        self._is_triggered = is_triggered
        self._ticks = deque[tuple[int, float]](maxlen=_HISTORY + _SIDES[-1])
        self._period_s, self._count = 0.0, 0
        self.suspects = deque[int]()
        """The positions after long intervals, until enough frames have followed."""
        self.found: int | None = None
        """The position after the first jump."""
        self.doubted: int | None = None
        """That after the first interval which may hide one."""

    def add(self, tick: Tick) -> None:
        if self.found is not None:
            return
        self._ticks.append((tick.position, tick.stamp_s))
        self._count += 1
        if self._period_s > 0:
            before, before_s = self._ticks[-2]
            late = (tick.stamp_s - before_s) / self._period_s - (tick.position - before)
            is_rounding = is_one_tick(late * self._period_s)
            if late > _LONG - 1 and not is_rounding and self._is_telling(self._times()[:, :-1]):
                self.suspects.append(tick.position)
            elif late < _SHORT - 1:
                self.suspects.clear()
        if self._count % _SIDES[1] == 0:
            self._period_s = statistics.median(self._intervals_s(1, len(self._ticks)))
        while self.suspects and len(self._ticks) > _SIDES[-1] and self.suspects[0] <= self._ticks[-_SIDES[-1]][0]:
            self._judge()
        self._doubt(len(self._ticks) - _SIDES[-1])

    def finish(self) -> None:
        while self.suspects:
            self._judge()
        if len(self._ticks) > _SIDES[0]:
            self._period_s = self._period_s or statistics.median(self._intervals_s(1, len(self._ticks)))
            for at in range(len(self._ticks))[1 - _SIDES[-1] :]:
                self._doubt(at)

    def _intervals_s(self, start: int, stop: int) -> list[float]:
        """Those before these ticks, for each position."""
        pairs = itertools.pairwise(itertools.islice(self._ticks, max(start - 1, 0), stop))
        return [(b_s - a_s) / (b - a) for (a, a_s), (b, b_s) in pairs]

    def _doubt(self, at: int) -> None:
        """Judges the interval before that tick, however uneven the stamps are."""
        if at < 1 or self._period_s <= 0 or not self._is_triggered or self.doubted is not None:
            return
        (before, before_s), (position, stamp_s) = self._ticks[at - 1], self._ticks[at]
        if stamp_s - before_s < (position - before + _STRETCH) * self._period_s:
            return
        around = self._intervals_s(at - 2, at + 3)
        if _is_a_ramp(around) or _is_a_ramp(around[::-1]):
            return
        if _may_step(self._times(), position) and not stops_for_each(self._intervals_s(1, len(self._ticks))):
            self.doubted = position

    def _times(self) -> _Times:
        positions, stamps_s = np.array(self._ticks).T
        return np.array([positions, (stamps_s - stamps_s[0]) / self._period_s - (positions - positions[0])])

    def _is_telling(self, earlier: _Times) -> bool:
        """A scan that stops for each angle wanders off any beat. An exact beat of triggers is left to `Pace`."""
        positions, lags = earlier[:, -_HISTORY:]
        positions = positions - positions[-1]
        off = np.std(lags - np.polyval(np.polyfit(positions, lags, 1), positions))
        if not self._is_triggered:
            return bool(off < _EXACT)
        return bool(off > _EXACT and (off < _LOCKED or np.std(np.diff(lags)) < _SMOOTH))

    def _judge(self) -> None:
        position, times = self.suspects.popleft(), self._times()
        if (times[0] >= position).sum() < _LEAST_AFTER:
            return
        error, step = min(_fit(times, position, side) for side in _SIDES)
        if _is_catching_up(times, position, round(step)):
            return
        slack, most = (3 * error + 0.1, np.inf) if self._is_triggered else (2 * _EXACT, _MOST_UNTRIGGERED)
        if error < _MOST_ERROR and 1 <= round(step) <= most and abs(step - round(step)) < slack and step > 5 * error:
            self.found = position
            self.suspects.clear()


def _is_a_ramp(intervals_s: list[float]) -> bool:
    return all(0.95 * before < after < STEEPEST * before for before, after in itertools.pairwise(intervals_s))


def _may_step(times: _Times, position: int) -> bool:
    """Whether a lasting step of whole periods fits about as well as none."""
    before, after = times[1, times[0] < position], times[1, times[0] >= position]
    rises = (np.quantile(after[:side], 0.25) - np.quantile(before[-side:], 0.25) for side in _SIDES[1:])
    if all(abs(rise) < _LOCKED for rise in rises):  # The promptest frames keep the old beat.
        return False
    error, step = min(_fit(times, position, side) for side in _SIDES)
    errors = 3 if step < 0.5 else 10  # A quick ripple biases the fit.
    return abs(step - max(round(step), 1)) < errors * error + 0.1


def _is_catching_up(times: _Times, position: int, step: int) -> bool:
    """Whether the latest frames have gained on an even beat. A stage whose speed swings has none."""
    positions, lags = times[:, times[0] < position]
    beat = np.polyfit(positions - position, lags, 1)
    off = np.std(lags - np.polyval(beat, positions - position))
    later, later_lags = times[:, times[0] >= position][:, -_SIDES[0] :]
    gain = step - np.mean(later_lags - np.polyval(beat, later - position))
    return bool(off <= np.std(np.diff(lags)) and gain > _SMOOTH + 2 * off)


def _fit(times: _Times, position: int, side: int) -> tuple[float, float]:
    """The step's standard error, and the step, in the periods of its time."""
    at = int(np.searchsorted(times[0], position))
    positions, lags = times[:, max(at - side, 0) : at + side]
    since = positions - position
    terms = np.array([since >= 0, since, since**0, since**2]).T
    fitted = (inverse := np.linalg.pinv(terms)) @ lags
    scatter = np.sqrt(np.sum((lags - terms @ fitted) ** 2) / (len(lags) - len(fitted)))
    return float(scatter * np.linalg.norm(inverse[0])), float(fitted[0] / max(1 + fitted[1], _SHORT))
