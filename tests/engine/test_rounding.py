"""Rounding keeps both of its bounds on any values, and is the same everywhere."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import array_shapes, arrays
from msgspec.structs import replace

from benchmarks.phantoms import Phantom
from benchmarks.sectors import PHASE, photon_noise, summed
from slicefarm.engine import RunningSum
from slicefarm.engine.paganin import Filter
from slicefarm.engine.rounding import rounded
from slicefarm.engine.sectors.sector_sum import SectorSum
from slicefarm.model.engines import for_engine
from slicefarm.model.errors import Problem
from tests.engine.scans import grid, half_turn, noisy_scan, outside_circle, scan_of, slices_of

TOLERANCES = st.one_of(st.sampled_from([1e-4, 1e-3, 1e-7, 5e-324, 1.0]), st.floats(-9, 0).map(lambda power: 10**power))


def rms(values):
    return np.sqrt(np.mean(np.square(values, dtype=float)))


def assert_within(image, result, tolerance):
    change, allowed = result.astype(float) - image, tolerance * rms(image)
    assert result.dtype == np.float32
    assert rms(change) <= allowed
    assert np.abs(change).max() <= 2 * allowed


@st.composite
def noise_with_grains(draw):
    random = np.random.default_rng(draw(st.integers(0, 1 << 32)))
    image = random.normal(
        draw(st.sampled_from([0, 1, -30])), 1, draw(array_shapes(min_dims=2, max_dims=2, max_side=150))
    )
    image.flat[random.integers(image.size, size=draw(st.integers(0, 3)))] = draw(st.sampled_from([5e3, -1e6, 1e12]))
    return (image * 10.0 ** draw(st.integers(-46, 38))).clip(-3.4e38, 3.4e38).astype(np.float32)


ANY_FLOATS = st.floats(width=32, allow_nan=False, allow_infinity=False)
IMAGES = st.one_of(noise_with_grains(), arrays(np.float32, array_shapes(min_dims=2, max_dims=2), elements=ANY_FLOATS))


@settings(deadline=None, max_examples=1000)
@given(IMAGES, TOLERANCES)
def test_any_values_keep_both_bounds_and_become_multiples_of_the_step(image, tolerance):
    result, step = rounded(image.copy(), tolerance)
    assert_within(image, result, tolerance)
    if step:
        steps = np.rint(result.astype(float) / step).astype(np.int32)
        assert (steps.astype(np.float32) * np.float32(step)).tobytes() == result.tobytes()
    else:
        assert result.tobytes() == image.tobytes()


@pytest.mark.parametrize("tolerance", np.geomspace(1e-5, 1e-1, 41))
def test_a_level_that_lies_between_two_steps_gets_a_finer_step(tolerance):
    image = np.full((9, 9), 0.37, np.float32)
    result, step = rounded(image, tolerance)
    assert step
    assert_within(image, result, tolerance)


@pytest.mark.parametrize("value", [0, np.nan, np.inf])
def test_a_slice_with_no_finite_rms_above_zero_is_left_as_it_is(value):
    image = np.zeros((8, 8), np.float32)
    image[3, 3] = value
    result, step = rounded(image, 1e-4)
    assert (result.tobytes(), step) == (image.tobytes(), 0)


@pytest.mark.parametrize("tolerance", [None, 1e-5, 1e-2])
@pytest.mark.parametrize("grain", [0, 5000])
def test_slices_with_noise_use_nearly_all_of_their_tolerance_and_keep_their_corners(tolerance, grain):
    offsets, noise = np.arange(200) - 99.5, np.random.default_rng(0).normal(0, 1e-2, (300, 200))
    body, dense = (2e-4 * np.sqrt(np.maximum(radius**2 - offsets**2, 0)) for radius in (80, 3))
    scan, frames = scan_of(body + grain * dense + noise, half_turn(300), 99.5)
    exact = slices_of(replace(scan, tolerance=0), frames)[0]
    image = slices_of(replace(scan, tolerance=tolerance) if tolerance else scan, frames)[0]
    assert_within(exact, image, tolerance or 1e-4)
    assert rms(image - exact) > 0.6 * (tolerance or 1e-4) * rms(exact)
    assert not image[outside_circle(200)].view(np.uint32).any()


@pytest.mark.parametrize("noise", [0, 1e-4, 2e-3, 8e-3, 0.3])
def test_rounding_is_lost_in_the_noise_or_else_is_ten_times_finer(noise):
    hill = np.exp(-np.square(np.hypot(*grid(400)) / 150))
    image = (hill / rms(hill) + np.random.default_rng(0).normal(0, noise, hill.shape)).astype(np.float32)
    expected = np.clip(noise / 100, 1e-5, 1e-4 * rms(image))
    assert 0.8 * expected < rms(rounded(image, 1e-4).image - image) < 1.1 * expected


@pytest.mark.parametrize("tolerance", [-1e-9, 1.5, np.nan, np.inf])
def test_a_tolerance_out_of_range_is_refused(tolerance):
    with pytest.raises(Problem, match="tolerance is"):
        noisy_scan(tolerance=tolerance)


@pytest.mark.parametrize("sample", ["rock", "pin"])
def test_with_ordinary_noise_phase_retrieval_keeps_its_sectors_and_the_bytes_of_the_earlier_engine(sample, monkeypatch):
    phantom = Phantom(sample, 3, 512, np.arange(800) * 0.225, photons=20_000)
    scan, frames = phantom.settings(**PHASE | {"paganin": 1000}, tolerance=1e-4), phantom.frames()
    both = scan, for_engine("fourier-8", scan)
    earlier = Filter.of(both[1])
    monkeypatch.setattr(Filter, "of", lambda _: earlier)  # This is about the rounding.
    assert np.array_equal(*(summed(SectorSum, one, frames, 1).close(0).final.image for one in both))
    assert np.array_equal(*(summed(RunningSum, one, frames, 1).slice(0) for one in both))


@pytest.mark.parametrize(
    ("sample", "in_sectors"), [("rock", True), ("dense grains", True), ("rock", False), ("pin", False)]
)
@pytest.mark.parametrize(("tolerance", "times"), [(1e-4, 30), (None, 20)])
def test_with_phase_retrieval_rounding_stays_far_under_the_noise(sample, in_sectors, tolerance, times):
    phantom = Phantom(sample, 3, 512, np.arange(800) * 0.225, photons=1e6)
    scan, frames = phantom.settings(**PHASE | {"paganin": 1000}, tolerance=tolerance), phantom.frames()
    final = (
        summed(SectorSum, scan, frames, 1).close(0).final
        if in_sectors
        else summed(RunningSum, scan, frames, 1).final(0)
    )
    change = final.image - summed(RunningSum, replace(scan, tolerance=0), frames, 1).slice(0)
    assert 0 < rms(change) < rms(photon_noise(phantom, scan, 1)) / times


@pytest.mark.parametrize(("sample", "columns"), [("pin", 512), ("rock", 4096)])
@pytest.mark.parametrize("tolerance", [1e-4, None])
def test_next_to_no_noise_costs_no_row_its_sectors(sample, columns, tolerance):
    phantom = Phantom(sample, 1, columns, np.arange(200) * 0.9, photons=1e9)
    scan = phantom.settings(**PHASE | {"paganin": 3000}, tolerance=tolerance)
    assert summed(SectorSum, scan, phantom.frames()).close(0).final.step
