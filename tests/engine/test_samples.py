"""Real scans against TomoPy's slices."""

from pathlib import Path

import h5py
import numpy as np
import pytest
from msgspec.structs import replace
from scipy.ndimage import gaussian_filter

from benchmarks.rounding import shares_of_bound
from benchmarks.sectors import ORDINARY, rms, summed
from experiments.checks.mixups import Case
from slicefarm.blobs.pictures import reduced
from slicefarm.engine import RunningSum, Threads, find_center, reconstruct_sweep
from slicefarm.engine.sectors.sector_sum import SectorSum
from slicefarm.model.recipe import Sweep
from slicefarm.model.scan import ScanSettings
from tests.engine.scans import grid, half_turn, reader, scan_of, slices_of
from tests.engine.test_check import codes, report

DATA = Path(__file__).resolve().parents[3] / "shared" / "data"
GRIDREC_GAIN = 1.119
PASS_MARK = 0.04

pytestmark = pytest.mark.skipif(not DATA.is_dir(), reason="The sample scans are not in ../shared/data")


def distance(image, reference_file, center):
    """The relative RMS difference, after a slight blur, over the part that every projection sees."""
    expected = gaussian_filter(np.load(DATA / reference_file) / GRIDREC_GAIN, 1)
    seen = np.hypot(*grid(len(image))) <= 0.9 * min(center, len(image) - 1 - center)
    return np.linalg.norm((gaussian_filter(image, 1) - expected)[seen]) / np.linalg.norm(expected[seen])


@pytest.fixture(scope="module")
def tooth():
    with h5py.File(DATA / "tooth/tooth.h5") as file:
        names = {"darks": "data_dark", "flats": "data_white", "projections": "data"}
        frames = {kind: file["exchange"][name][:] for kind, name in names.items()}
    settings = ScanSettings(
        rows=2, columns=640, angles_deg=half_turn(181), center=295.0, flats=10, darks=10, dtype="float32"
    )
    return settings, frames


@pytest.fixture(scope="module")
def pin():
    with h5py.File(DATA / "pin/pin.nx") as file:
        stack = file["entry0000/instrument/detector/data"][:]
    angles = tuple(2 * index - 88.2 for index in range(91))
    settings = ScanSettings(rows=135, columns=160, angles_deg=angles, center=85.5, flats=1, darks=1)
    return settings, {"darks": stack[:1], "flats": stack[1:2], "projections": stack[2:]}


def test_the_tooth_matches_tomopy(tooth):
    for row, image in enumerate(slices_of(*tooth)):
        assert distance(image, f"tooth/ref_row{row}.npy", 295.0) < PASS_MARK


def test_the_sharp_tooth_is_gridrecs_without_any_blur(tooth):
    image = slices_of(replace(tooth[0], sharp=True), tooth[1])[0]
    expected, seen = np.load(DATA / "tooth/ref_row0.npy") / GRIDREC_GAIN, np.hypot(*grid(640)) <= 0.9 * 295
    assert np.linalg.norm((image - expected)[seen]) < 0.005 * np.linalg.norm(expected[seen])


def test_the_pin_matches_tomopy_although_its_edges_are_far_from_zero(pin):
    slices = slices_of(*pin)
    assert np.isfinite(slices).all()
    for row in (70, 100):
        assert distance(slices[row], f"pin/ref_row{row}.npy", 85.5) < PASS_MARK


def test_the_pins_centre_is_found_although_some_rows_mislead(pin):
    search = find_center(pin[0], reader(pin[1]))
    assert 85.25 <= search.center <= 86.1
    assert search.doubt is None
    assert search.spread < 0.5 < np.ptp(list(search.by_row.values()))


def test_the_tooths_centre_is_where_its_slice_has_the_least_negative_mass(tooth):
    """That is at 295.8. TomoPy's references were made with 295.0: see journal/center-search.md."""
    settings, frames = tooth
    sweep = Sweep(row=0, centers=tuple(np.arange(294, 298, 0.1)))
    with Threads(2) as threads:
        images = reconstruct_sweep(settings, reader(frames), threads, sweep)
        best = sweep.centers[np.argmax([np.minimum(gaussian_filter(image, 1), 0).sum() for image in images])]
    search = find_center(settings, reader(frames))
    assert search.center == pytest.approx(best, abs=0.25)
    assert search.doubt is None


def test_the_tooths_rings_fade(tooth):
    settings, frames = tooth
    x, y = grid(640)
    radius = np.hypot(x, y).round().astype(int)
    in_air = (radius > 190) & (radius < 290) & (y > 0)

    def rings(remove):
        image = slices_of(replace(settings, remove_rings=remove), frames)[0]
        return (np.bincount(radius[in_air], image[in_air])[191:] / np.bincount(radius[in_air])[191:]).std()

    assert rings(True) < rings(False) / 2


def test_the_disc_matches_tomopy_and_has_its_true_attenuation():
    image = slices_of(*scan_of(np.load(DATA / "disc/sinogram.npy"), half_turn(360), 120.25))[0]
    assert distance(image, "disc/ref.npy", 120.25) < PASS_MARK
    assert image[97:118, 158:179] == pytest.approx(0.01, rel=0.01)


@pytest.mark.parametrize(("row", "guess"), [(0, 289), (1, 309)])
def test_late_corrections_of_the_tooth_are_within_a_30th_of_its_noise(tooth, row, guess):
    settings, frames = replace(tooth[0], center_guess=guess, tolerance=1e-4, **ORDINARY), tooth[1]
    late = summed(SectorSum, settings, frames, row)
    error = late.close(0).final.image - summed(RunningSum, replace(settings, tolerance=0), frames, row).slice(0)
    print(shares := [rms(error), rms(reduced(error, 40))] / np.sqrt(late._levels[1:, 0]))
    assert (shares < 1 / 30).all()


@pytest.mark.parametrize("recipe", [{}, ORDINARY | {"center_guess": 289}, {"bin": 2}, {"ring_strength": 3}], ids=str)
def test_without_a_tolerance_the_tooth_keeps_the_bound(tooth, recipe):
    """Its noise is taken from how its own flats differ, and so is no more than that of the open beam."""
    settings, frames = replace(tooth[0], **recipe), tooth[1]
    flats = frames["flats"] / frames["flats"].mean(axis=2, keepdims=True) * frames["flats"].mean()
    deviations = np.diff(flats, axis=0).std(axis=0).mean() / np.sqrt(2) / flats.mean()
    draw = 1 + deviations * np.random.default_rng(0).standard_normal(frames["projections"].shape)
    plain = replace(settings, tolerance=0, remove_rings=False, ring_strength=None)
    both = frames, frames | {"projections": np.float32(frames["projections"] * draw)}
    noise = np.subtract(*(summed(RunningSum, plain, each).slice(0) for each in both))
    print(shares := shares_of_bound(settings, frames, noise)[0])
    assert 0.3 < shares[0] < 1 and shares[1] < 1


def test_the_pin_has_one_flat_and_so_is_rounded_as_by_the_usual_tolerance(pin):
    settings, frames = replace(pin[0], rows=2), {kind: some[:, 70:72] for kind, some in pin[1].items()}
    assert np.array_equal(slices_of(settings, frames), slices_of(replace(settings, tolerance=1e-4), frames))


def test_the_rim_of_the_cropped_pin_is_no_sign_of_a_tilt(pin):
    settings, frames = pin
    cropped = {kind: some[:, 48:52, 25:145] for kind, some in frames.items()}
    assert codes(report(Case(replace(settings, rows=4, columns=120, center=60.5), cropped))) == []
