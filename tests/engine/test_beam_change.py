import numpy as np
import pytest
from scipy.ndimage import gaussian_filter1d

from benchmarks.phantoms import Phantom
from benchmarks.rounding import shares_of_bound
from benchmarks.sectors import ORDERS, summed
from experiments.checks.scans import Made
from slicefarm.engine import Threads, reconstruct_sweep
from slicefarm.engine.sectors.sector_sum import SectorSum
from slicefarm.model.engines import for_engine
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import Sweep
from tests.engine.bounds import assert_default_is_near_unrounded
from tests.engine.scans import frames_of, reader, slices_of

SCAN = Made(rows=2, counts=30_000, rise_of_stripes=0.5)
FULL_TURN = SCAN.but(angles=np.arange(360.0), center_px=70, size=1)
OPTICS = {"paganin": 1, "energy_kev": 20, "distance_mm": 160, "pixel_size_um": 2}


def distance(one, other):
    return np.linalg.norm(one - other) / np.linalg.norm(other)


@pytest.mark.parametrize(
    ("scan", "recipe"),
    [
        (SCAN, {}),
        (SCAN, {"ring_strength": 3}),
        (SCAN, OPTICS),
        (SCAN, {"skip_flats": (0, 1, 9), "skip_projections": tuple(range(0, 200, 2))}),
        (FULL_TURN, {}),
    ],
)
@pytest.mark.parametrize("blank", [[], [100, 101]])
def test_the_slices_are_those_of_frames_that_were_each_divided_by_their_own_flat(scan, recipe, blank):
    settings, frames = scan.settings.changed(recipe | {"tolerance": 1e-4}), frames_of(scan)
    frames["projections"][blank] = 0
    dark, used = frames["darks"].mean(axis=0), np.array(settings.used("flats"))
    first, last = (frames["flats"][some].mean(axis=0) - dark for some in (used[used < 5], used[used >= 5]))
    time = (np.arange(360)[:, None, None] + 0.5) / 360
    divided = np.float32((frames["projections"] - dark) / (first ** (1 - time) * last**time))
    divided[blank] = 0
    bare = settings.changed({"flats": 0, "darks": 0, "skip_flats": (), "flat_value": 1, "dtype": "float32"})
    expected = slices_of(bare, {"projections": divided})
    plain, followed = (distance(slices_of(settings.changed({"closing_flats": n}), frames), expected) for n in (0, 5))
    assert followed < plain / 20
    assert_default_is_near_unrounded(scan.settings.changed(recipe | {"closing_flats": 5}), frames)


def test_a_row_that_lost_one_series_keeps_the_other():
    frames = frames_of(SCAN)
    frames["flats"][7:, 0] = 0
    plain, followed = (slices_of(SCAN.settings.changed({"closing_flats": n}), frames) for n in (0, 3))
    assert np.array_equal(plain[0], followed[0]) and not np.array_equal(plain[1], followed[1])


def test_a_sweep_has_the_bytes_of_ordinary_slices():
    settings = SCAN.settings.changed({"closing_flats": 5, "remove_zingers": True, "ring_strength": 3})
    with Threads(2) as threads:
        swept = list(reconstruct_sweep(settings, reader(frames_of(SCAN)), threads, Sweep(row=1, centers=(128, 130.5))))
    assert swept[1].tobytes() == slices_of(settings.changed({"center": 130.5}), frames_of(SCAN))[1].tobytes()


def test_more_closing_flats_than_flats_are_refused():
    with pytest.raises(Problem, match="closing_flats is 11"):
        SCAN.settings.changed({"closing_flats": 11})


def interlaced_in_a_striped_beam(width, depth, move):
    """Its stripes move steadily by so many columns. Also gives the transmissions, with their noise and without."""
    phantom, rng = Phantom("pin", angles_deg=ORDERS["interlaced"](800)), np.random.default_rng(0)
    places = np.arange(560)
    stripes = gaussian_filter1d(rng.normal(size=560), width) if width else -np.exp(-np.square(places % 150 - 99))
    stripes *= depth / np.abs(stripes).max()

    def beams(times):
        return np.stack([1e4 * np.exp(np.interp(places[20:532] + move * time, places, stripes)) for time in times])

    during, passed = beams((np.arange(800) + 0.5) / 800), np.exp(-phantom._integrals(rng))
    counts = rng.poisson(beams(np.arange(20) // 10)), rng.poisson(during * passed)
    frames = {kind: np.uint16(some[:, None]) for kind, some in zip(("flats", "projections"), counts, strict=True)}
    return (
        phantom.settings(flats=20, darks=0, closing_flats=10),
        frames,
        *np.float32([counts[1] / during, passed])[:, :, None],
    )


@pytest.mark.parametrize("beam", [(6, 0.1, 0), (12, 0.1, 3), (2, 0.1, 0.5), (1.5, 0.03, 0.5), (0, 0.2, 1)], ids=str)
def test_interlaced_passes_are_nearer_the_truth_without_the_noise_of_the_change_and_keep_the_bound(beam):
    settings, frames, transmissions, noiseless = interlaced_in_a_striped_beam(*beam)
    exact = settings.changed({"tolerance": 0})
    bare = exact.changed({"flats": 0, "closing_flats": None, "flat_value": 1, "dtype": "float32"})
    truth = slices_of(bare, {"projections": transmissions})
    now, before = (distance(slices_of(each, frames), truth) for each in (exact, for_engine("fourier-9", exact)))
    assert now < before
    noise = truth[0] - slices_of(bare, {"projections": noiseless})[0]
    shares, is_in_sectors = shares_of_bound(settings, frames, noise)
    assert is_in_sectors and (shares < 1).all()


def test_interlaced_passes_leave_few_bytes_for_the_closing_flats():
    settings, frames, *_ = interlaced_in_a_striped_beam(12, 0.1, 3)
    summing = summed(SectorSum, settings, frames)
    before = sum(map(len, summing.sectors(0)))
    assert sum(map(len, summing.close(0).chunks)) < 1.1 * before
