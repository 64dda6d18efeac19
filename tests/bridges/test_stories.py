"""Seeded random days: every frame is accounted for, and none is in a wrong slot."""

import pytest

from tests.bridges.stories import FAULTS, check

any_camera = pytest.mark.parametrize("attributes", [0, 1, 2, 3])


@any_camera
@pytest.mark.parametrize("fault", FAULTS)
def test_no_fault_drops_or_misplaces_a_frame(fault, attributes):
    for seed in range(60):
        check(seed, attributes, [fault])


@any_camera
@pytest.mark.parametrize("first_seed", range(0, 400, 50))
def test_no_mix_of_faults_drops_or_misplaces_a_frame(first_seed, attributes):
    for seed in range(first_seed, first_seed + 50):
        check(seed, attributes)


@pytest.mark.parametrize("attributes", [1, 2, 3])
@pytest.mark.parametrize("first_seed", range(0, 200, 50))
def test_sound_scans_complete(first_seed, attributes):
    outcomes = [check(seed, attributes, ()) for seed in range(first_seed, first_seed + 50)]
    assert all(complete == taken and not has_loss for taken, complete, has_loss in outcomes)
