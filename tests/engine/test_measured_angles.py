"""Angles that come with their projections are summed at once, and give the bytes of a scan that declares them."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.phantoms import Phantom
from benchmarks.sectors import ORDINARY, PHASE, summed
from slicefarm.engine import Threads
from slicefarm.engine.angles import angle_weights, turn_weights
from slicefarm.engine.sectors.sector_sum import SectorSum
from slicefarm.engine.sweeps import Sums
from slicefarm.model.sectors import late_flats
from tests.engine.bounds import assert_within_default_bound, late_error
from tests.engine.test_sectors import change

COUNT = 300
LATE = ORDINARY | {"center_guess": 255.5}


def as_it_ran(planned, speed, seed=0):
    step, numbers = planned[1] - planned[0], np.arange(len(planned))
    ripple = 2 * np.sin(numbers / 9) + np.random.default_rng(seed).normal(0, 0.05, len(planned))
    return planned[0] + step * (speed * numbers + ripple)


def streamed(settings, planned, frames, ahead):
    """With how many sectors it had before the last tenth. Angles are known for so many projections `ahead`."""
    sums = Sums(replace(settings, angles_deg=tuple(planned.tolist()), measured_angles=True), range(1), Threads(1))
    opening, closing = np.split(frames["flats"], [settings.flats - late_flats(settings)])
    sums.add("darks", frames["darks"])
    sums.add("flats", opening)
    for some in np.split(np.arange(COUNT), [1, 30, 64, 65, 66, 67, 140, 215, 270, 299]):
        if some[0] == 270:
            early = len(sums.sectors(0))
        sums.take_angles(settings.angles_deg[: some[-1] + 1 + ahead])
        sums.add("projections", frames["projections"][some])
        sums.preview(0)
    sums.add("flats", closing)
    return sums, early


@pytest.mark.parametrize(
    ("first_deg", "arc_deg", "speed", "recipe", "bad", "ahead"),
    [
        (0, 180, 1.004, {}, [], 0),
        (0, 180, 0.985, LATE, [0, 150, 299], 0),
        (-90, 180, 1.015, LATE, [2, 298], 40),
        (37, -180, 1.01, LATE | PHASE, [], 3),
        (10, 360, 1.004, {}, [40, 41, 200], 0),
        (720, -360, 0.99, LATE, [], 300),
    ],
)
def test_a_steady_turn_is_summed_as_it_comes(first_deg, arc_deg, speed, recipe, bad, ahead):
    planned = first_deg + np.arange(COUNT) * arc_deg / COUNT
    phantom = Phantom("rock", angles_deg=as_it_ran(planned, speed), photons=3000, drift=0.005)
    settings, frames = phantom.settings(**recipe), phantom.frames()
    frames["projections"][bad] = frames["darks"][0]
    sums, early = streamed(settings, planned, frames, ahead)
    assert early >= 4 and sums.close(0).chunks == summed(SectorSum, settings, frames).close(0).chunks
    assert (late_error(phantom, settings, frames) < 1 / 30 if recipe else change(settings, frames) < [1, 8]).all()
    assert assert_within_default_bound(phantom, settings, frames)


@pytest.mark.parametrize("spoil", [lambda a: 1.1 * a, lambda a: 2 * a, lambda a: -a, lambda a: np.minimum(a, 100)])
def test_angles_of_another_kind_give_no_slice(spoil):
    planned = np.arange(COUNT) * 180 / COUNT
    phantom = Phantom("pin", angles_deg=spoil(planned))
    sums, _ = streamed(phantom.settings(), planned, phantom.frames(), 0)
    assert sums.has_strayed and sums.close(0) is None


@pytest.mark.parametrize("angles", [np.arange(200) * 1.8, np.arange(201) * 360 / 201, np.linspace(5, -355, 201)])
def test_an_even_turn_has_the_weights_that_its_directions_give(angles):
    assert turn_weights(angles) == pytest.approx(angle_weights(angles))
