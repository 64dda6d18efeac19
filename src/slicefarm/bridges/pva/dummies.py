"""Recognising the dummy frames that tomoscan's classes for 13-BM take ahead of the projections. Pure.

No variable or label marks them, since they are only kept from the file plugin. But the waits that tomoscan puts between
them and the fly scan show in their time stamps.
"""

from collections.abc import Sequence
from itertools import pairwise

from slicefarm.bridges.pva.counter import JITTER

DUMMY_FRAMES = 3

_FLY_STEPS = 3
_TRIGGER_WAIT_S, _START_WAIT_S = 0.09, 0.45
"""A little under what tomoscan waits before each dummy frame's trigger, and before it starts the stage."""
_SLACK_S = 0.03


def begins_with_dummies(times_s: Sequence[float], are_single: bool) -> bool | None:
    """None until enough frames have come. `are_single` says that only the kind taken one at a time can occur here."""
    steps_s = [after - before for before, after in pairwise(times_s[: DUMMY_FRAMES + _FLY_STEPS + 1])]
    if len(steps_s) >= DUMMY_FRAMES and steps_s[DUMMY_FRAMES - 1] < _START_WAIT_S:
        return False
    if len(steps_s) < DUMMY_FRAMES + _FLY_STEPS:
        return None
    (*between_s, start_s), fly_s = steps_s[:DUMMY_FRAMES], steps_s[DUMMY_FRAMES:]
    step_s = max(fly_s)
    is_fly_scan = step_s <= JITTER * min(fly_s) + _SLACK_S
    are_spaced = not are_single or min(between_s) >= step_s + _TRIGGER_WAIT_S
    return is_fly_scan and are_spaced and start_s >= step_s + _START_WAIT_S
