"""Whether the projections of a fly scan keep pace with its triggers. Pure.

A camera that is busy ignores a trigger. Its ids and its counter then have no gap, but every later frame lags by a
period. Time stamps also lag while the IOC is busy, but those catch up. So a frame that lags waits for the next ones.
A stage that speeds up or brakes changes the beat too, but only a little from one frame to the next.
"""

import bisect
import math
import statistics
from collections import deque
from collections.abc import Sequence
from itertools import accumulate, pairwise, takewhile

from slicefarm.bridges.pva.numbering import Tick

_LAG = 0.8
"""In periods. tomoscan's class for 32-ID-C found frames up to 0.76 late, and ignored triggers from 0.94 on."""
_CAUGHT_UP = 0.4
_UNEVEN, _JITTER, _BLIND = 0.15, 0.2, 0.3
ROUNDED_S = 0.001
"""Stamps may be rounded to this, and then show no jitter although their period is a little off."""
_WINDOWS_TICK_S = 1 / 64
_MOVING_S, _SETTLING_S = 0.25, 0.02
_GAIN = 0.02
"""Frames that catch up do so by at least this much each."""
_SPURT = 0.5
"""In periods. No drift of the stage makes eight frames gain so much on the eight before them."""
_INTERVALS, _MOST_INTERVALS = 8, 64
"""How many show the period."""
_SETTLED = 16
STEEPEST = 1.6
"""Next to its standstill, a stage makes one interval 1.45 times as long as its neighbour."""
_SLOW, _CRAWLING = 1.1, 1.4
"""In periods. At the second, the camera has too much time to ignore a trigger."""


class Pace:
    def __init__(self) -> None:
        self.unproved: list[Tick] = []
        """The latest frames, which lag or are too few to judge."""
        self.is_broken = self._is_coarse = False
        self._proved = deque[Tick](maxlen=3)
        self._intervals_s = deque[float](maxlen=_MOST_INTERVALS)

    @property
    def is_uneven(self) -> bool:
        """So much that an ignored trigger may have gone unnoticed."""
        period_s = self._period_s()
        return period_s > 0 and self._jitter(period_s) >= _UNEVEN

    @property
    def is_blind(self) -> bool:
        """The stamps scatter so much, or tick so seldom, that they cannot rule out an ignored trigger."""
        period_s = self._period_s()
        if len(self._intervals_s) < _SETTLED or stops_for_each(self._intervals_s):
            return False
        return period_s <= 0 or self._jitter(period_s) >= _BLIND

    def add(self, tick: Tick) -> None:
        if not self._proved:
            self.unproved.append(tick)
            if len(self.unproved) > _INTERVALS:
                self._begin()
        elif not self.is_broken:
            self._judge(tick)

    def finish(self) -> None:
        if self.unproved and not self._proved:
            self._begin()
        if self.unproved and not self.is_broken:
            self._excuse()
        self.is_broken = bool(self.unproved)

    def would_prove(self, stamp_s: float, steps: int) -> bool:
        """Whether a frame so many after the last one would be well in pace."""
        if self.unproved or not self._proved:
            return False
        period_s, since_s = self._period_s(), self._proved[-1].stamp_s
        return stamp_s - since_s < (steps + _CAUGHT_UP) * period_s

    def add_late(self, late: Tick) -> None:
        """A frame that was overtaken is in pace if a later one is. Otherwise it shares the fate of the later ones."""
        if not self._proved or late.position > self._proved[-1].position:
            bisect.insort(self.unproved, late, key=lambda tick: tick.position)

    def _period_s(self) -> float:
        """A coarse clock gives intervals of two lengths, a tick apart. The period then lies between them."""
        each_s = sorted(self._intervals_s or [0])
        short_s, long_s = each_s[len(each_s) // 5], each_s[-1 - len(each_s) // 5]
        if _SLOW * short_s < long_s < STEEPEST * short_s:
            both_s = [it for it in each_s if min(abs(it - short_s), abs(it - long_s)) < _GAIN * short_s]
            if len(both_s) > 0.8 * len(each_s):
                return statistics.fmean(both_s)
        return each_s[(len(each_s) - 1) // 2]

    def _begin(self) -> None:
        """The first frames are judged by their own period."""
        ticks, self.unproved = self.unproved, []
        self._intervals_s.extend(_intervals_s(ticks))
        shortenings = (_SLOW * after <= before < STEEPEST * after for before, after in pairwise(self._intervals_s))
        run_up = sum(takewhile(bool, shortenings))
        self._proved.append(ticks[run_up])
        for tick in ticks[run_up + 1 :]:
            self._judge(tick, is_counted=True)

    def _judge(self, tick: Tick, is_counted: bool = False) -> None:
        self.unproved.append(tick)
        period_s = self._period_s()
        if len(self._intervals_s) < _MOST_INTERVALS and is_one_tick(period_s):  # A coarse clock soon skips a tick.
            each_s = *self._intervals_s, *_intervals_s([self._proved[-1], self.unproved[0]])
            self._is_coarse |= any(min(abs(it / period_s - ticks) for ticks in (0, 2)) < _GAIN for it in each_s)
        self._is_coarse |= len(self._intervals_s) >= _SETTLED and is_one_tick(period_s) and self.is_uneven
        has_settled = (off := self._off_the_old_beat()) is not None and off < 1
        if period_s <= 0 or has_settled or not (self._lags(period_s) or self._has_only_drifted(period_s)):
            if len(self.unproved) == 1 and not is_counted:  # Frames that catch up say nothing of the period.
                self._intervals_s.extend(_intervals_s([self._proved[-1], tick]))
            self._proved.extend(self.unproved)
            self.unproved = []
        elif len(self.unproved) > _INTERVALS:
            latest_s = _intervals_s(self.unproved[-1 - _INTERVALS :])
            pace = statistics.median_low(latest_s) / period_s
            is_another_beat = pace > 1 and min(abs(pace - whole) for whole in (1, 2, 3)) > _JITTER
            off_s = statistics.median(abs(each - period_s) for each in _intervals_s(self.unproved[:_INTERVALS]))
            may_brake = off_s < _JITTER / 4 * period_s and pace < 3  # They had gone on in the old beat.
            if is_another_beat and not may_brake and len(self._intervals_s) < _MOST_INTERVALS:
                # The first frames came in a burst.
                self._intervals_s = deque(latest_s, _MOST_INTERVALS)
                self._judge(self.unproved.pop())
            elif len(self.unproved) > _MOST_INTERVALS:
                (mean_s,) = _intervals_s([self.unproved[-1 - _MOST_INTERVALS], tick])
                may_settle = off is not None and len(self.unproved) <= _MOST_INTERVALS + 2 * _SETTLED
                is_catching_up = mean_s <= (1 - _GAIN) * period_s and not self._has_only_drifted(period_s)
                self.is_broken = not (is_catching_up or may_settle or self._excuse())

    def _has_only_drifted(self, period_s: float) -> bool:
        """Whether the beat went smoothly on after a jump, so that whatever the frames have gained is the stage's.

        An IOC that begins to catch up shortens the intervals all at once.
        """
        last, ticks = self._proved[-1], self.unproved[: _MOST_INTERVALS + 1]
        if _lag(last, ticks[0], period_s) < _CAUGHT_UP or ticks[0].position - last.position > _INTERVALS:
            return False
        before = [each / period_s for each in self._intervals_s if abs(each / period_s - 1) < STEEPEST - 1]
        beat_s = statistics.fmean(before[-_INTERVALS:]) * period_s
        if _lag(last, ticks[0], beat_s) < _LAG or self._jitter(period_s) >= _JITTER:
            return False
        beats = before + [each / period_s for each in _intervals_s(ticks) if each < STEEPEST * period_s]
        windows = ((beats[:at][-_INTERVALS:], beats[at:][:_INTERVALS]) for at in range(len(before), len(beats)))
        return all(len(new) * statistics.fmean(old) - sum(new) < _SPURT for old, new in windows)

    def _off_the_old_beat(self) -> float | None:
        """Below 1, the latest frames are back on it and stay there, as after no drift. None if it was not even."""
        if len(self.unproved) < _SETTLED or len(self._intervals_s) < 2 * _SETTLED:
            return None
        stamps_s = list(accumulate(self._intervals_s))
        period_s, last_s = statistics.linear_regression(positions := range(1 - len(stamps_s), 1), stamps_s)
        off_s = statistics.pstdev(it - at * period_s for at, it in zip(positions, stamps_s, strict=True))
        if period_s <= 0 or off_s > min(max(statistics.pstdev(self._intervals_s), 1e-6), _UNEVEN * period_s):
            return None
        ahead, off = (stamps_s[-1] - last_s) / period_s, off_s / period_s
        lags = [_lag(self._proved[-1], tick, period_s) + ahead for tick in self.unproved[-_SETTLED:]]
        earlier, later = statistics.fmean(lags[:_INTERVALS]), statistics.fmean(lags[_INTERVALS:])
        return max(abs(later) / (3 * _GAIN + 2 * off), abs(later - earlier) / (_GAIN + off))

    def _excuse(self) -> bool:
        """Proves the frames that lag, if no ignored trigger explains how they do."""
        if self._is_braking():
            self._intervals_s = deque(_intervals_s([*self._proved, *self.unproved])[-_INTERVALS:], _MOST_INTERVALS)
        elif not self._is_off_the_beat():
            return False
        self._proved = deque(self.unproved, self._proved.maxlen)
        self.unproved = []
        return True

    def _is_off_the_beat(self) -> bool:
        """Whether they all lag alike, and clearly by no whole number of periods, as after a step of the clock."""
        usual_s = sorted(self._intervals_s)[(tenth := len(self._intervals_s) // 10) : len(self._intervals_s) - tenth]
        period_s = statistics.fmean(usual_s)
        slack = 3 * _GAIN + max(usual_s[-1] - usual_s[0], self._rounding_s()) / period_s
        lags = [[_lag(before, tick, period_s) for tick in self.unproved[:_INTERVALS]] for before in self._proved]
        is_steady = max(lags[0]) - min(lags[0]) < 2 * slack
        return is_steady and all(abs(lag - round(lag)) > slack for some in lags for lag in some)

    def _rounding_s(self) -> float:
        return ROUNDED_S * (statistics.median(abs(math.remainder(it, ROUNDED_S)) for it in self._intervals_s) < 1e-6)

    def _is_braking(self) -> bool:
        """Whether they have slowed down with no jump, and stay slow."""
        period_s, intervals_s = self._period_s(), _intervals_s([*self._proved, *self.unproved])
        pairs = ((max(before, period_s), after) for before, after in pairwise([period_s, *intervals_s]))
        has_jumped = any(before < _CRAWLING * period_s and after > STEEPEST * before for before, after in pairs)
        return not has_jumped and min(intervals_s[-2:]) > _SLOW * period_s

    def _lags(self, period_s: float) -> bool:
        """Of the latest frame. Never if the stamps keep no steady beat, as in a scan that stops for each angle."""
        if self._lag(period_s) < _LAG / 4 and len(self.unproved) == 1:
            return False
        beats = [each / period_s for each in self._intervals_s]
        jitter = self._jitter(period_s)
        # Over many frames, a small error in the period would hide the lag. So those that wait refine it.
        every = [*beats, *(each / period_s for each in _intervals_s(self.unproved[-_MOST_INTERVALS:]))]
        rounding = min(self._rounding_s() / period_s, _JITTER)
        width = min(max(4 * jitter, rounding) + 3 * _GAIN, 0.5)
        period_s *= statistics.fmean(each for each in every if abs(each - 1) <= width)
        lost = self.unproved[-1].position - self._proved[0].position + 1 - len(self.unproved) - len(self._proved)
        least = _LAG if len(self.unproved) == 1 else _CAUGHT_UP
        drift = max(jitter / math.sqrt(len(beats)), rounding / len(beats))
        return jitter < _JITTER and self._lag(period_s) >= least + lost * drift

    def _jitter(self, period_s: float) -> float:
        if self._is_coarse:
            return 1
        beats = [each / period_s for each in self._intervals_s]
        return sorted(abs(each - max(round(each), 1)) for each in beats)[len(beats) * 2 // 3]

    def _lag(self, period_s: float) -> float:
        return max(_lag(tick, self.unproved[-1], period_s) for tick in self._proved)


def stops_for_each(intervals_s: Sequence[float]) -> bool:
    """Whether they are so long, and differ by so much, that it is the stage's doing and not an IOC's."""
    usual_s = statistics.median(intervals_s)
    return usual_s > _MOVING_S and statistics.median(abs(each - usual_s) for each in intervals_s) > _SETTLING_S


def is_one_tick(span_s: float) -> bool:
    """Of a coarse clock. If frames come that quickly, an interval of two ticks is no sign of an ignored trigger."""
    return abs(span_s - ROUNDED_S) < 1e-6 or abs(span_s / _WINDOWS_TICK_S - 1) < 0.003


def _lag(before: Tick, after: Tick, period_s: float) -> float:
    return (after.stamp_s - before.stamp_s) / period_s - (after.position - before.position)


def _intervals_s(ticks: Sequence[Tick]) -> list[float]:
    return [(after.stamp_s - before.stamp_s) / (after.position - before.position) for before, after in pairwise(ticks)]
