"""Recognising the dummy frames that tomoscan's classes for 13-BM take ahead of the projections. Pure.

No variable or label marks them, since they are only kept from the file plugin. But the waits that tomoscan puts between
them and the fly scan show in their time stamps.
"""

from collections.abc import Sequence
from itertools import pairwise
from statistics import median

DUMMY_FRAMES = 3

_FLY_STEPS = 3
_TRIGGER_WAIT_S, _START_WAIT_S = 0.09, 0.45
"""A little under what tomoscan waits before each dummy frame's trigger, and before it starts the stage."""
_LONGEST_WAIT_S = 1.0


def begins_with_dummies(times_s: Sequence[float], are_single: bool) -> bool | None:
    """None until enough frames have come. `are_single` says that only the kind taken one at a time can occur here."""
    steps_s = [after - before for before, after in pairwise(times_s[: DUMMY_FRAMES + _FLY_STEPS + 1])]
    if len(steps_s) >= DUMMY_FRAMES and steps_s[DUMMY_FRAMES - 1] < _START_WAIT_S:
        return False
    if len(steps_s) < DUMMY_FRAMES + _FLY_STEPS:
        return None
    (*between_s, start_s), step_s = steps_s[:DUMMY_FRAMES], median(steps_s[DUMMY_FRAMES:])
    are_spaced = not are_single or all(_TRIGGER_WAIT_S <= each - step_s <= _LONGEST_WAIT_S for each in between_s)
    return are_spaced and start_s >= step_s + _START_WAIT_S
