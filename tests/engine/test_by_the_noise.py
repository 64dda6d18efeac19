"""Without a tolerance, rounding follows the noise: it keeps its bound, and is never much finer than it may be."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.ndimage import gaussian_filter

from benchmarks.phantoms import SAMPLES, Phantom
from benchmarks.rounding import shares_of_bound, trial
from benchmarks.sectors import ORDINARY, PHASE, photon_noise, summed
from slicefarm.engine import RunningSum
from slicefarm.engine.sectors.sector_sum import SectorSum
from slicefarm.model.engines import for_engine
from tests.engine.test_sectors import GOLDEN, HALF, slices_of

SCANS = {
    "ordinary": ({}, ORDINARY | {"center_guess": 255.5}),
    "dim": ({"photons": 60}, {}),
    "bright": ({"photons": 1e6}, {}),
    "binned": ({"rows": 2, "columns": 1024}, {"bin": 2}),
    "binned and narrow": ({"rows": 4}, {"bin": 4}),
    "narrow": ({"columns": 100}, ORDINARY),
    "phase": ({"rows": 41}, PHASE),
    "phase in the exact pass": ({"rows": 41, "columns": 300}, PHASE),
    "golden angles": ({"angles_deg": GOLDEN}, {}),
    "a half acquisition": ({"angles_deg": 2 * HALF, "off_middle": 200}, ORDINARY),
    "a slice that is wider than the view": ({"sample": "air"}, {"slice_width": 1024}),
    "a sharp filter": ({}, {"filter": "ramlak", "sharp": True}),
    "a blurred detector": ({"blur": 1}, {"sharp": True}),
    "strong ring removal": ({}, {"ring_strength": 4}),
    "a dense grain beside faint detail": ({"sample": "grain", "angles_deg": np.arange(800) * 0.225}, {}),
}


def shares(phantom, settings):
    row = settings.slices // 2
    return shares_of_bound(settings, phantom.frames(), photon_noise(phantom, settings, row), row)[0]


@pytest.mark.parametrize("scan", SCANS)
def test_rounding_uses_much_of_its_bound_and_no_more(scan, monkeypatch):
    faint = [(0, 0.9, 0.9, 0, 0.02), (0.25, 0.05, 0.05, 0, 0.002)]
    monkeypatch.setitem(SAMPLES, "grain", lambda _: [*faint, (0.15, 0.01, 0.01, 0, 100)])
    phantom = Phantom(**{"angles_deg": HALF} | SCANS[scan][0])
    plain, binned = shares(phantom, phantom.settings(**SCANS[scan][1]))
    assert 0.35 < plain < 0.8 and binned < 0.8


@pytest.mark.parametrize("sample", SAMPLES)
@pytest.mark.parametrize("photons", [3e3, 1e7])
def test_any_sample_keeps_the_bound(sample, photons):
    phantom = Phantom(sample, angles_deg=HALF, photons=photons, drift=0)
    assert (shares(phantom, phantom.settings()) < 1).all()


@pytest.mark.parametrize("sample", sorted(SAMPLES.keys() - {"air"}))
def test_with_next_to_no_noise_the_bound_is_that_of_the_rms(sample):
    phantom = Phantom(sample, angles_deg=HALF, photons=1e9, drift=0)
    assert (shares_of_bound(phantom.settings(), phantom.frames(), np.zeros((512, 512)))[0] < 1).all()


@pytest.mark.parametrize("seed", range(18))
def test_any_recipe_keeps_the_bound(seed):
    assert (trial(seed)[1] < 1).all()


@pytest.mark.parametrize("columns", [200, 512])
@pytest.mark.parametrize(("blur", "dimmer"), [(1.5, 1), (0, 20)])
def test_noise_that_is_blurred_or_falls_after_the_opening_keeps_the_bound_and_the_sectors(columns, blur, dimmer):
    rng, light = np.random.default_rng(0), np.where(np.arange(910) < 75, 5e4 / dimmer, 5e4)[:, None, None]
    noise = gaussian_filter(rng.normal(size=(910, 1, columns)), (0, 0, blur))
    noisy, quiet = (np.float32(light + np.sqrt(light) * each) for each in (noise, 0 * noise))
    phantom = Phantom(columns=columns, angles_deg=np.arange(900) * 0.2)
    settings = phantom.settings(darks=0, filter="ramlak", keep_bad_frames=True, dtype="float32")
    frames = [{"flats": noisy[:10], "projections": each[10:]} for each in (noisy, quiet)]
    photon = np.subtract(*(summed(RunningSum, replace(settings, tolerance=0), each).slice(0) for each in frames))
    used, is_in_sectors = shares_of_bound(settings, frames[0], photon)
    assert (used < 1).all() and is_in_sectors == (columns == 512)


def without_noise(frames):
    return frames | {"flats": frames["flats"][[0] * 10]}


def with_one_good_flat(frames):
    return frames | {"flats": np.concatenate([frames["flats"][:1], 0 * frames["flats"][1:]])}


@pytest.mark.parametrize("columns", [200, 512])
@pytest.mark.parametrize(
    ("recipe", "spoil"),
    [({}, without_noise), ({}, with_one_good_flat), ({"skip_flats": tuple(range(9))}, dict)],
    ids=["equal flats", "one good flat", "one flat"],
)
def test_where_the_flats_cannot_show_the_noise_it_is_rounded_as_by_the_usual_tolerance(columns, recipe, spoil):
    phantom = Phantom(columns=columns, angles_deg=HALF)
    settings, frames = phantom.settings(**recipe), spoil(phantom.frames())
    assert np.array_equal(slices_of(settings, frames), slices_of(replace(settings, tolerance=1e-4), frames))


@pytest.mark.parametrize("columns", [200, 512])
def test_an_earlier_engine_never_follows_the_noise(columns):
    phantom = Phantom(columns=columns, angles_deg=HALF)
    both = (for_engine("fourier-9", phantom.settings(tolerance=tolerance)) for tolerance in (None, 1e-4))
    assert np.array_equal(*(slices_of(settings, phantom.frames()) for settings in both))


def test_the_sectors_take_under_half_the_room():
    phantom = Phantom(angles_deg=np.arange(750) * 0.24, photons=4000)
    both = (summed(SectorSum, phantom.settings(tolerance=tolerance), phantom.frames()) for tolerance in (None, 1e-4))
    default, usual = (sum(map(len, each.close(0).chunks)) for each in both)
    assert default < 0.55 * usual
