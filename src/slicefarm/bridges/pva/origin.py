"""Proving which frame is an acquisition's first, its *origin*, which may itself be lost. Pure.

There are two proofs. By its *beginning*: the camera was started just before a frame, and no id is missing there. Or by
*count*: an unbroken burst of frames ends exactly one scan's length from where it began.
"""

import bisect
from statistics import median

from slicefarm.bridges.pva.counter import START_S, Tick
from slicefarm.bridges.pva.rhythm import GAP_FACTOR, SLACK_S, first_break

DUMMY_FRAMES = 3
"""tomoscan's classes for 13-BM take these ahead of a scan. Nothing marks them but the waits between them."""
FRAMES_TO_TELL = DUMMY_FRAMES + 4
_TRIGGER_WAIT_S, _START_WAIT_S, _LONGEST_WAIT_S = 0.09, 0.45, 1.0
"""A little under what tomoscan waits before each dummy frame's trigger, and before it starts the stage."""


def is_first(tick: Tick, first_id: int | None, ids_before: int) -> bool:
    """Whether no frame of an acquisition can be missing before this one. `first_id` is what ids restart at.

    Where they restart, lost frames can hide it. That is possible after an acquisition of `ids_before` frames.
    """
    number = tick.frame.number
    if tick.restarted or 0 <= number <= min(ids_before + 1, tick.plan.angles):
        return number in (0, first_id)
    return not tick.gap and not tick.reconnected


def may_run_on(first: Tick, last: Tick) -> bool:
    """The id of `first` is the next after the frame before it, and none has jumped back since."""
    has_risen = last.frame.number - first.frame.number == last.position - first.position
    return first.relabelled and not (first.restarted or first.gap) and has_risen


def follows_a_stop(ticks: list[Tick]) -> bool:
    """Whether the camera stood still before these. A brief stop must stand out from the steps on both sides."""
    steps_s = [ticks[0].pace_s or START_S, *(tick.step_s for tick in ticks[1:])]
    return ticks[0].step_s > min(START_S, GAP_FACTOR * max(steps_s) + 3 * SLACK_S)


def keeps_pace(tick: Tick) -> bool:
    if tick.restarted or tick.relabelled or tick.pace_s is None:
        return False
    return abs(tick.step_s - tick.pace_s) <= SLACK_S + tick.pace_s / 4


def end_of_live_view(ticks: list[Tick]) -> int | None:
    """The place of the first frame that leaves the pace of those before it."""
    return next((place for place, tick in enumerate(ticks) if not keeps_pace(tick)), None)


def dummy_frames(ticks: list[Tick], first_id: int | None) -> int | None:
    """How many of them lead these frames, which have just been labelled. None if that cannot be told, or not yet."""
    steps_s = [tick.step_s for tick in ticks[1:FRAMES_TO_TELL]]
    if not _may_have_dummies(ticks[0]) or (steps_s and steps_s[0] < _TRIGGER_WAIT_S):
        return 0
    if len(ticks) < FRAMES_TO_TELL:
        is_prompt = all(tick.step_s * (tick.gap + 1) < _START_WAIT_S for tick in ticks[1:])
        return 0 if len(ticks) > DUMMY_FRAMES and is_prompt else None
    if begins_evenly(ticks):
        return 0
    are_all_there = not any(tick.gap for tick in ticks[1:DUMMY_FRAMES])
    is_fly_scan = max(steps_s[DUMMY_FRAMES:]) - min(steps_s[DUMMY_FRAMES:]) < _TRIGGER_WAIT_S
    is_led = _has_dummies_waits(ticks) and are_all_there and is_fly_scan
    return DUMMY_FRAMES if is_led and is_first(ticks[DUMMY_FRAMES], first_id, DUMMY_FRAMES) else None


def begins_evenly(ticks: list[Tick]) -> bool:
    """No wait among the first frames shows that those before it are dummy frames, or the last of live view."""
    later_s = [tick.step_s for tick in ticks[DUMMY_FRAMES + 1 : FRAMES_TO_TELL]]
    if not _may_have_dummies(ticks[0]) or not later_s:
        return True
    usual_s = min(max(later_s), 2 * min(later_s))
    waits_s = ((tick.step_s - usual_s) * (tick.gap + 1) for tick in ticks[1 : DUMMY_FRAMES + 1])
    return max(waits_s) < _START_WAIT_S and not _has_dummies_waits(ticks)


def by_count(ticks: list[Tick], angles: int, following: Tick | None, expected: int | None) -> int | None:
    """The origin, if the camera stopped after `ticks`. `expected` is where the ids say that lost first frames began."""
    origin = ticks[-1].position - angles + 1
    burst_start = bisect.bisect_left(ticks, origin, key=lambda tick: tick.position)
    first = ticks[burst_start]
    if origin != expected and not (first.position == origin and (first.relabelled or first.step_s > START_S)):
        return None
    burst = ticks[burst_start:]
    longest_s = max((tick.step_s for tick in burst[1:]), default=0)
    begins = origin == expected or first.relabelled or first.restarted or first.step_s > longest_s + START_S
    stops = not following or following.relabelled or following.restarted or following.step_s > longest_s + SLACK_S
    is_its_plan = first.plan.angles == angles and not first.plan.refusal
    is_whole = begins and stops and is_its_plan and begins_evenly(burst)
    return origin if is_whole and first_break(burst, 3 * SLACK_S) is None else None


def _has_dummies_waits(ticks: list[Tick]) -> bool:
    step_s = median(tick.step_s for tick in ticks[DUMMY_FRAMES + 1 : FRAMES_TO_TELL])
    *between_s, start_s = (tick.step_s - step_s for tick in ticks[1 : DUMMY_FRAMES + 1])
    return start_s >= _START_WAIT_S and all(_TRIGGER_WAIT_S <= each <= _LONGEST_WAIT_S for each in between_s)


def _may_have_dummies(first: Tick) -> bool:
    return first.plan.running is not None and not first.plan.may_step and first.plan.angles >= FRAMES_TO_TELL
