"""Seeded random days: every frame is accounted for, and none is in a wrong slot."""

import pytest

from tests.bridges.stories import FAULTS, check


@pytest.mark.parametrize("faults", [None, *([fault] for fault in FAULTS)], ids=["mixed", *FAULTS])
def test_no_frame_is_dropped_or_misplaced(faults):
    for seed in range(400 if faults is None else 60):
        check(seed, faults)


def test_sound_scans_complete():
    outcomes = [check(seed, ()) for seed in range(200)]
    assert all(complete == taken and not has_loss for taken, complete, has_loss in outcomes)
