"""Real scans against TomoPy's slices."""

from pathlib import Path

import h5py
import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

from slicefarm.model.scan import ScanSettings
from tests.engine.scans import grid, half_turn, scan_of, slices_of

DATA = Path(__file__).resolve().parents[3] / "shared" / "data"
GRIDREC_GAIN = 1.119
PASS_MARK = 0.04

pytestmark = pytest.mark.skipif(not DATA.is_dir(), reason="The sample scans are not in ../shared/data")


def distance(image, reference_file, center):
    """The relative RMS difference, after a slight blur, over the part that every projection sees."""
    expected = gaussian_filter(np.load(DATA / reference_file) / GRIDREC_GAIN, 1)
    seen = np.hypot(*grid(len(image))) <= 0.9 * min(center, len(image) - 1 - center)
    return np.linalg.norm((gaussian_filter(image, 1) - expected)[seen]) / np.linalg.norm(expected[seen])


def test_the_tooth_matches_tomopy():
    with h5py.File(DATA / "tooth/tooth.h5") as file:
        names = {"darks": "data_dark", "flats": "data_white", "projections": "data"}
        frames = {kind: file["exchange"][name][:] for kind, name in names.items()}
    settings = ScanSettings(
        rows=2, columns=640, angles_deg=half_turn(181), center=295.0, flats=10, darks=10, dtype="float32"
    )
    for row, image in enumerate(slices_of(settings, frames)):
        assert distance(image, f"tooth/ref_row{row}.npy", 295.0) < PASS_MARK


def test_the_pin_matches_tomopy_although_its_edges_are_far_from_zero():
    with h5py.File(DATA / "pin/pin.nx") as file:
        stack = file["entry0000/instrument/detector/data"][:]
    angles = tuple(2 * index - 88.2 for index in range(91))
    settings = ScanSettings(rows=135, columns=160, angles_deg=angles, center=85.5, flats=1, darks=1)
    slices = slices_of(settings, {"darks": stack[:1], "flats": stack[1:2], "projections": stack[2:]})
    assert np.isfinite(slices).all()
    for row in (70, 100):
        assert distance(slices[row], f"pin/ref_row{row}.npy", 85.5) < PASS_MARK


def test_the_disc_matches_tomopy_and_has_its_true_attenuation():
    image = slices_of(*scan_of(np.load(DATA / "disc/sinogram.npy"), half_turn(360), 120.25))[0]
    assert distance(image, "disc/ref.npy", 120.25) < PASS_MARK
    assert image[97:118, 158:179] == pytest.approx(0.01, rel=0.01)
