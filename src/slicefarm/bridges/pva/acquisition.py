"""Proving how many of the frames from an origin on are the scan's, and not the live view after it. Pure.

tomoscan can end a scan at any frame, without `AbortScan`. It then starts live view, under the same label and with the
next id, and only afterwards says `Done`. So a frame is the scan's only if

- tomoscan went on for long after it, or to the scan's next label; or
- it follows such a frame in step, too closely for the camera to have been restarted; or
- the camera stopped at exactly the acquisition's last frame. That one always waits for this.

Without tomoscan there should be no live view. But nothing vouches for frames after a break in the rhythm.
"""

import math
from itertools import takewhile

from slicefarm.bridges.pva.counter import JITTER, Tick
from slicefarm.bridges.pva.rhythm import GAP_FACTOR, SLACK_S, first_break

_PAUSES_UNTIL_DONE = 5
"""`Done` follows the start of live view within so many times `pause_s`."""
_SLACK_OF_A_PAUSE = 0.05
_RECENT_STEPS = 16
_DELIVERY_S = 0.25
_FRAMES_OF_A_PACE = 4
_ABOUT_TO_WRAP = range(2**16 - 16, 2**16)


class Acquisition:
    def __init__(self, origin: int, count: int, first: Tick, pause_s: float) -> None:
        self.origin, self.end, self.first, self._pause_s = origin, origin + count, first, pause_s
        self._has_tomoscan, self._restart_s = first.plan.running is not None, pause_s * _SLACK_OF_A_PAUSE
        self._ticks: list[Tick] = []
        self.surplus: list[Tick] = []
        """Those beyond the end. They show whether the camera stopped there."""
        self._linked: list[bool] = []
        """For each frame, whether it is of the same acquisition as the one before it."""
        self._given = self._unbroken = self._idle = self._last_unlinked = 0
        self._went_on_s, self._has_stopped = -math.inf, False
        self.silent_s = 0.0
        """For how long after the last frame none came, before tomoscan started another scan."""
        self._stood_still = False
        """None came for long after the last frame: the camera stopped there, unless live view is that slow."""

    @property
    def waiting(self) -> list[Tick]:
        return self._ticks[self._given :]

    @property
    def is_full(self) -> bool:
        return self._ticks[-1].position == self.end - 1

    def add(self, tick: Tick) -> None:
        self._stood_still |= not self.surplus and self._is_long(self.silent_s) and self.is_full
        self._idle, self.silent_s = self._idle + tick.plan.is_idle, 0.0
        if self._is_running(tick):
            self._went_on_s = tick.time_s
        if tick.position >= self.end:
            self.surplus.append(tick)
            return
        steps_s = self._recent_steps_s() or [tick.step_s]
        is_slow = self._has_tomoscan and min(steps_s) > GAP_FACTOR * self._restart_s  # A step can hide a restart.
        self._has_stopped |= bool(self._ticks) and (tick.restarted or self._is_late(tick))
        self._linked.append(bool(self._ticks) and self._is_in_step(tick) and not is_slow)
        self._last_unlinked = self._last_unlinked if self._linked[-1] else len(self._ticks)
        self._ticks.append(tick)
        waiting = len(self._ticks) - self._given
        is_due = not self._has_tomoscan and waiting >= 4 and waiting.bit_count() == 1  # It reads every frame.
        if is_due and first_break(self._ticks, self._restart_s) is None:
            self._unbroken = len(self._ticks)

    def went_on_for(self, silent_s: float) -> None:
        """tomoscan was still running this long after the last frame."""
        self._went_on_s = max(self._went_on_s, (self.surplus or self._ticks)[-1].time_s + silent_s)

    def proved(self) -> list[Tick]:
        """The frames that need not wait any longer. Each is returned once."""
        count = self._given
        while count < len(self._ticks) and self._is_proved(count):
            count += 1
        return self._give(count)

    def is_over(self, silent_s: float = 0) -> bool:
        """Whether all that can be learnt about its end is known."""
        step_s = self._usual_step_s() if silent_s else 0
        if not self._has_tomoscan:
            return bool(self.surplus) or (self.is_full and silent_s > JITTER * step_s + _DELIVERY_S)
        if self.is_full and self._is_chained and not self.surplus:
            return silent_s > JITTER * step_s + _DELIVERY_S
        if self.surplus or self.is_full:
            # The last frame may be the first of slow live view, whose pace takes two more to show.
            is_lone = self.is_full and not self._linked[-1] and len(self.surplus) < 2
            has_waited = self._is_long(silent_s) and not (is_lone and silent_s <= _PAUSES_UNTIL_DONE * self._pause_s)
            return len(self.surplus) >= _FRAMES_OF_A_PACE or has_waited
        return self._idle >= _FRAMES_OF_A_PACE and not self._is_chained

    def finish(self, following: Tick | None, went_on: bool, is_silent: bool) -> list[Tick]:
        """The last frames that are proved. `went_on` says that the next label of the same scan follows."""
        ticks, last = self._ticks, self._ticks[-1]
        is_counted = self.is_full or bool(
            following and went_on and not following.restarted and following.position == self.end
        )
        restarts = (place for place in range(max(self._given, 1), len(ticks)) if ticks[place].restarted)
        numbered = len(ticks) if is_counted else next(restarts, len(ticks))
        if not self._has_tomoscan:
            return self._give(min(numbered, self._unbroken_count()))
        is_silent |= self.is_full and self._is_long(self.silent_s)
        is_over = not self.surplus and (went_on or (is_silent and self._is_running(last)))
        has_stopped = self.is_full and self._stopped(is_silent or self._fell_silent_before(following))
        return self._give(numbered if is_over or has_stopped else self._given)

    def doubt(self) -> str:
        """Why the frames that still wait get no slot."""
        if not self._has_tomoscan and (position := first_break(self._ticks, self._restart_s)) is not None:
            where = f"{self.end - position} {self.first.kind} before the end"
            return f"the rhythm or the ids break {where}, so live view may follow"
        if self.surplus and self._is_chained:
            return f"the camera took more {self.first.kind} than the scan has: dummy frames, or live view"
        return "they may be live view after a scan that ended early"

    def _give(self, count: int) -> list[Tick]:
        given, self._given = self._ticks[self._given : count], max(count, self._given)
        return given

    def _is_proved(self, place: int) -> bool:
        tick = self._ticks[place]
        if tick.position == self.end - 1 or (place and tick.restarted):  # Only the count shows what a restart hid.
            return False
        if not self._has_tomoscan:
            return not place or self._linked[place] or place < self._unbroken
        went_on_s = self._went_on_s - tick.time_s
        if not place:  # If the scan ended before its first frame, this is live view, which then never stops.
            return self._is_running(tick) and (self._has_stopped or went_on_s >= self._pause_s)
        return self._is_running(tick) and (self._linked[place] or went_on_s >= _PAUSES_UNTIL_DONE * self._pause_s)

    def _stopped(self, is_silent: bool) -> bool:
        """Whether the camera stopped at the last frame, and not because live view of just that length was ended."""
        last, surplus = self._ticks[-1], self.surplus
        if last.plan.is_aborted or (surplus and surplus[0].restarted and last.frame.number in _ABOUT_TO_WRAP):
            return False
        is_elsewhen = last.plan.is_idle or last.plan.run != self.first.plan.run
        is_steady = self._is_chained or not (is_elsewhen or first_break(self._ticks, SLACK_S) is not None)
        if not surplus:
            is_even = not self._has_stopped or len(self._ticks) > _RECENT_STEPS  # Few steps show no rhythm.
            return (is_steady and is_even) or (is_silent and self._is_running(last))
        # Live view keeps its pace, so it began after the last frame if the step from there is a longer one.
        pace_s = [tick.step_s for tick in takewhile(_carries_on, surplus[1:])]
        is_longer = bool(pace_s) and surplus[0].step_s > 2 * max(pace_s) - min(pace_s) + SLACK_S
        restarts = is_longer or (surplus[0].restarted and not last.restarted)
        # A late step shows nothing if it is live view's own pace, and the last frame may be the first of that.
        is_its_pace = bool(pace_s) and surplus[0].step_s >= 2 * min(pace_s) - max(pace_s) - SLACK_S
        pauses = self._is_late(surplus[0]) and (self._is_chained or not is_its_pace)
        if self._stood_still and not is_its_pace and (is_steady or self._is_running(last)):
            return True
        return (restarts and (is_steady or not is_elsewhen)) or (is_steady and pauses)

    def _fell_silent_before(self, following: Tick | None) -> bool:
        """A brief silence is enough once the next frame shows that none was held up or lost in it."""
        step_s = max(self._ticks[-1].step_s, self._usual_step_s())
        is_next = following is not None and not (following.gap or following.reconnected)
        return is_next and self.silent_s > JITTER * step_s + self._restart_s

    def _unbroken_count(self) -> int:
        """Without tomoscan. A scan that may only have paused gets all but its last frame, so that it stalls."""
        ticks, next_one = self._ticks, next(iter(self.surplus), None)
        is_hasty = next_one and self._is_soon(next_one) and next_one.step_s < GAP_FACTOR * self._restart_s
        runs_on = bool(next_one and not next_one.restarted and (is_hasty or self._is_in_step(next_one)))
        if (position := first_break(ticks, self._restart_s)) is None:
            return len(ticks) - (runs_on and self.is_full)
        may_be_next_scan = not self.first.plan.before or any(t.reconnected or (t.paused and t.gap) for t in ticks[1:])
        if self.is_full and not runs_on and not may_be_next_scan:
            return len(ticks) - 1
        return sum(tick.position < position for tick in ticks)

    @property
    def _is_chained(self) -> bool:
        """Every frame that waits is linked to a proved one, or to the first."""
        return self._last_unlinked < max(self._given, 1) and len(self._ticks) > 2

    def _is_running(self, tick: Tick) -> bool:
        return bool(tick.plan.running) and tick.plan.run == self.first.plan.run

    def _is_in_step(self, tick: Tick) -> bool:
        return not (tick.restarted or tick.paused or self._is_soon(tick) or self._is_late(tick))

    def _is_soon(self, tick: Tick) -> bool:
        return tick.step_s < min(self._recent_steps_s(), default=0) / GAP_FACTOR - SLACK_S

    def _is_late(self, tick: Tick) -> bool:
        """By more than the recent steps differ from each other."""
        steps_s, ids = self._recent_steps_s(), tick.gap + 1
        return bool(steps_s) and tick.step_s * ids > (ids + 1) * max(steps_s) - min(steps_s) + SLACK_S

    def _is_long(self, silent_s: float) -> bool:
        return silent_s > self._pause_s and silent_s > self._pause_s + 2 * self._usual_step_s()

    def _usual_step_s(self) -> float:
        """The longest is left out: it may be a pause."""
        return min(sorted(self._recent_steps_s())[-2:], default=0)

    def _recent_steps_s(self) -> list[float]:
        return [tick.step_s for tick in self._ticks[max(len(self._ticks) - _RECENT_STEPS, 1) :]]


def _carries_on(tick: Tick) -> bool:
    """The camera was not started anew. Just after its ids restarted there is no pace yet, but they would show it."""
    return not (tick.restarted if tick.pace_s is None else tick.may_start)
