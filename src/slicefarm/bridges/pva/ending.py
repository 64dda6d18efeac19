"""Keeping live view out of a scan that ended early. Pure.

tomoscan can end a scan without `AbortScan`: after a write error, or when the camera missed a trigger. It then starts
live view, under the projections' label and with the next id, and only afterwards says `Done`. So projections wait once
one is out of step, until tomoscan is seen to go on, and once it has said `Done`, which can overtake the last frames.
Those that wait are the scan's if the camera stops at exactly its last projection. The last one always waits for that.
A slow step can hide the camera's restart, so the frames of a slow scan always wait until tomoscan has gone on.

Without tomoscan, nothing vouches for frames after a break in the rhythm, so the scan is left incomplete.
"""

import bisect
from itertools import pairwise

from slicefarm.bridges.pva.counter import JITTER, Tick
from slicefarm.bridges.pva.dummies import DUMMY_FRAMES
from slicefarm.bridges.pva.rhythm import GAP_FACTOR, first_break, step_s

_SLACK_S = 0.03
_SLACK_OF_A_PAUSE = 0.05
_RECENT_STEPS = 16
_DELIVERY_S = 0.25


class Ending:
    def __init__(self, end: int, pause_s: float, has_tomoscan: bool) -> None:
        """`end` is the position after the last projection. `Done` follows the start of live view within `pause_s`."""
        self._end, self._pause_s, self._has_tomoscan = end, pause_s, has_tomoscan
        self._restart_s = pause_s * _SLACK_OF_A_PAUSE
        self._ticks: list[Tick] = []
        self.waiting: list[Tick] = []
        self._doubt_since_s: float | None = None
        self._sure_before = 0
        self._broke_after_done = False
        self.is_cut_off = False
        """tomoscan said `Done`, and the camera fell silent short of the end."""

    def add(self, tick: Tick, is_done: bool) -> list[Tick]:
        """Returns the frames that need not wait any longer."""
        self._broke_after_done |= is_done and (tick.restarted or self._is_late(tick, self._restart_s))
        is_doubtful = is_done or self.is_cut_off or not self._is_in_step(tick)
        is_slow = self._has_tomoscan and min(self._recent_steps_s(), default=0) > GAP_FACTOR * self._restart_s
        if self._doubt_since_s is None and self._ticks and not (is_slow and self._is_in_step(tick)):
            # A quick step shows that the frame before it is live view.
            self._sure_before = max(self._sure_before, tick.position - self._is_soon(tick))
        self._ticks.append(tick)
        self.waiting.append(tick)
        if is_doubtful:
            self._doubt_since_s = tick.time_s
        elif self._doubt_since_s is not None and self._clears_doubt(abs(tick.time_s - self._doubt_since_s)):
            self._doubt_since_s = None
        if self._doubt_since_s is None:
            recent = (held.position for held in self.waiting if abs(tick.time_s - held.time_s) <= self._pause_s)
            self._sure_before = max(self._sure_before, next(recent) if is_slow else tick.position + 1)
        sure = bisect.bisect_left(self.waiting, min(self._sure_before, self._end - 1), key=lambda held: held.position)
        ready, self.waiting = self.waiting[:sure], self.waiting[sure:]
        return ready

    def holds_surplus(self, following: Tick) -> bool:
        """Live view can follow a slow scan in step. It takes a few frames to tell that from dummy frames."""
        is_surplus = self._end <= following.position < self._end + DUMMY_FRAMES
        if is_held := self._has_tomoscan and is_surplus and self._is_in_step(following):
            self._ticks.append(following)
            self.waiting.append(following)
        return is_held

    @property
    def timeout_s(self) -> float:
        """After this much silence, the camera has stopped. The longest step is left out, since it may be a pause."""
        return JITTER * min(sorted(self._recent_steps_s())[-2:], default=0) + _DELIVERY_S

    def judge(self, following: Tick | None) -> tuple[int, str | None]:
        """Now that no more can come: the position from which frames get no place, and why, if they may be wanted."""
        last, surplus = self._ticks[-1], self._ticks[-1].position + 1 - self._end
        is_hasty = following and self._is_soon(following) and step_s(last, following) < 2 * self._restart_s
        runs_on = following and not following.breaks and (is_hasty or self._is_in_step(following))
        next_kind_at = following.position if following and following.relabelled and not following.restarted else None
        beyond = [tick for tick in self._ticks if tick.position >= self._end - 1]
        steps_s = [step_s(*pair) for pair in pairwise([*beyond, following] if following and runs_on else beyond)]
        # Live view keeps a steady pace, so it began after the last projection if the step from there is a longer one.
        restarts = len(steps_s) > 1 and steps_s[0] > max(steps_s[1:]) + _SLACK_S
        fits = (restarts and surplus > 0) or (not runs_on and (surplus == 0 or next_kind_at == self._end))
        if self._has_tomoscan:
            is_doubtful = self._doubt_since_s is not None or runs_on or 0 < surplus < DUMMY_FRAMES
            restarted = self._broke_after_done and first_break(self._ticks, self._restart_s) is not None
            if self.is_cut_off or restarted or (is_doubtful and not fits):
                begins_with_last = runs_on and is_hasty and surplus <= 0 and self._doubt_since_s is None
                return last.position if begins_with_last else 0, "they may be live view after a scan that ended early"
        elif (position := first_break(self._ticks, self._restart_s)) is not None:
            index = f"{self._end - position} projections before the end"
            return last.position if fits else position, f"the rhythm or the ids break {index}, so live view may follow"
        if (runs_on and not self._has_tomoscan) or (surplus == DUMMY_FRAMES and not runs_on):
            return self._end - 1, "the camera took more projections than the scan has: dummy frames, or live view"
        return self._end, None

    def _clears_doubt(self, in_step_s: float) -> bool:
        if self._has_tomoscan:
            return in_step_s >= self._pause_s
        is_due = len(self.waiting) >= 4 and len(self.waiting).bit_count() == 1  # Seldom, since it reads every frame.
        return is_due and first_break(self._ticks, self._restart_s) is None

    def _is_in_step(self, tick: Tick) -> bool:
        return not self._ticks or not (tick.breaks or self._is_soon(tick) or self._is_late(tick, _SLACK_S))

    def _is_soon(self, tick: Tick) -> bool:
        return step_s(self._ticks[-1], tick) < min(self._recent_steps_s(), default=0) / GAP_FACTOR - _SLACK_S

    def _is_late(self, tick: Tick, slack_s: float) -> bool:
        """By more than the recent steps differ from each other."""
        if not (steps_s := self._recent_steps_s()):
            return False
        return abs(tick.time_s - self._ticks[-1].time_s) > (tick.gap + 2) * max(steps_s) - min(steps_s) + slack_s

    def _recent_steps_s(self) -> list[float]:
        return [step_s(*pair) for pair in pairwise(self._ticks[-_RECENT_STEPS - 1 :])]
