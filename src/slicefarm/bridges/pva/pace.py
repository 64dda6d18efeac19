"""Whether the projections of a fly scan keep pace with its triggers. Pure.

A camera that is busy ignores a trigger. Its ids and its counter then have no gap, but every later frame lags by a
period. Time stamps also lag while the IOC is busy, but those catch up. So a frame that lags waits for the next ones.
"""

import math
import statistics
from collections import deque
from collections.abc import Sequence
from itertools import pairwise

from slicefarm.bridges.pva.numbering import Tick

_LAG = 0.8
"""In periods. tomoscan's class for 32-ID-C found frames up to 0.76 late, and ignored triggers from 0.94 on."""
_CAUGHT_UP = 0.4
_JITTER = 0.2
_GAIN = 0.02
"""Frames that catch up do so by at least this much each."""
_INTERVALS, _MOST_INTERVALS = 8, 64
"""How many show the period."""


class Pace:
    def __init__(self) -> None:
        self.unproved: list[Tick] = []
        """The latest frames, which lag or are too few to judge."""
        self.is_broken = False
        self._proved = deque[Tick](maxlen=3)
        self._intervals_s = deque[float](maxlen=_MOST_INTERVALS)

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
        self.is_broken = bool(self.unproved)

    def _begin(self) -> None:
        """The first frames are judged by their own period."""
        ticks, self.unproved = self.unproved, []
        self._intervals_s.extend(_intervals_s(ticks))
        self._proved.append(ticks[0])
        for tick in ticks[1:]:
            self._judge(tick, is_counted=True)

    def _judge(self, tick: Tick, is_counted: bool = False) -> None:
        self.unproved.append(tick)
        period_s = statistics.median_low(self._intervals_s)
        if period_s <= 0 or not self._lags(period_s):
            if len(self.unproved) == 1 and not is_counted:  # Frames that catch up say nothing of the period.
                self._intervals_s.extend(_intervals_s([self._proved[-1], tick]))
            self._proved.extend(self.unproved)
            self.unproved = []
        elif len(self.unproved) > _INTERVALS:
            latest_s = _intervals_s(self.unproved[-1 - _INTERVALS :])
            pace = statistics.median_low(latest_s) / period_s
            is_another_beat = pace > 1 and min(abs(pace - whole) for whole in (1, 2, 3)) > _JITTER
            if is_another_beat and len(self._intervals_s) < _MOST_INTERVALS:  # The first frames came in a burst.
                self._intervals_s = deque(latest_s, _MOST_INTERVALS)
                self._judge(self.unproved.pop())
            elif len(self.unproved) > _MOST_INTERVALS:
                (mean_s,) = _intervals_s([self.unproved[-1 - _MOST_INTERVALS], tick])
                self.is_broken = mean_s > (1 - _GAIN) * period_s

    def _lags(self, period_s: float) -> bool:
        """Of the latest frame. Never if the stamps keep no steady beat, as in a scan that stops for each angle."""
        if self._lag(period_s) < _LAG / 4 and len(self.unproved) == 1:
            return False
        beats = [each / period_s for each in self._intervals_s]
        jitter = sorted(abs(each - max(round(each), 1)) for each in beats)[len(beats) * 2 // 3]
        # Over many frames, a small error in the period would hide the lag. So those that wait refine it.
        every = [*beats, *(each / period_s for each in _intervals_s(self.unproved[-_MOST_INTERVALS:]))]
        period_s *= statistics.fmean(each for each in every if abs(each - 1) <= min(4 * jitter + 3 * _GAIN, 0.5))
        lost = self.unproved[-1].position - self._proved[0].position + 1 - len(self.unproved) - len(self._proved)
        least = _LAG if len(self.unproved) == 1 else _CAUGHT_UP
        return jitter < _JITTER and self._lag(period_s) >= least + lost * jitter / math.sqrt(len(beats))

    def _lag(self, period_s: float) -> float:
        last = self.unproved[-1]
        return max((last.stamp_s - tick.stamp_s) / period_s - (last.position - tick.position) for tick in self._proved)


def _intervals_s(ticks: Sequence[Tick]) -> list[float]:
    return [(after.stamp_s - before.stamp_s) / (after.position - before.position) for before, after in pairwise(ticks)]
