"""Exposures from one direction share its weight, also if an encoder read their angles."""

import numpy as np
import pytest

from slicefarm.engine.angles import angle_weights, without_jitter
from slicefarm.engine.full_turn import redundancy_weights


@pytest.mark.parametrize("jitter_deg", [0.0003, 0.001, 0.005])
@pytest.mark.parametrize(
    ("weigh", "planned"),
    [
        (angle_weights, np.repeat(np.arange(180.0), 10)),
        (angle_weights, np.arange(1800.0)),
        (angle_weights, np.repeat(np.arange(600) * 0.2, 3)),
        (lambda degrees: redundancy_weights(degrees)[0], np.arange(1800.0)),
        (lambda degrees: redundancy_weights(degrees)[0], np.repeat(np.arange(300.0), 4)),
    ],
)
def test_repeats_have_the_weights_of_their_planned_angles(weigh, planned, jitter_deg):
    read = planned + np.random.default_rng(0).normal(0, jitter_deg, len(planned))
    misses = np.abs(weigh(read) / weigh(planned) - 1)
    assert np.quantile(misses, 0.98) < 0.1


@pytest.mark.parametrize(
    "angles",
    [
        np.arange(30_000) * 0.006,
        np.arange(3000) * 111.246,
        np.random.default_rng(0).uniform(0, 180, 3000),
        np.r_[np.arange(2000) * 0.01, np.arange(20, 180.0)],
        np.arange(3000) * 0.02,
        np.arange(2.0),
    ],
)
def test_angles_that_are_only_dense_or_uneven_are_left_alone(angles):
    assert np.array_equal(without_jitter(angles, 180), angles)
