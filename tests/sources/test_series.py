"""A long or four-dimensional file gives a volume for each window."""

import numpy as np
import pytest
import tifffile
import zarr
from ome_zarr_models.v04.image import Image as OmeImage

from slicefarm.model.errors import Problem
from slicefarm.sources.files import Choices, open_scan
from slicefarm.sources.phantom import line_integrals, seed_pod
from tests.export.readers import read_export, read_tiff
from tests.sources.scan_files import Read, dxchange
from tests.system.commands import succeeds


def numbered(count):
    return np.broadcast_to(np.arange(1, count + 1, dtype="u2")[:, None, None], (count, 5, 7))


def volumes(path, **choices):
    """Each one's frames, by their numbers in the file, and their angles."""
    with open_scan(path, Choices(**choices)) as series:
        for scan in map(series.volume, range(series.settings.windowing.count)):
            used = list(scan.settings.used("projections"))
            numbers = scan.read_band("projections", used, range(1))[:, 0, 0] - 1
            yield numbers, np.array(scan.settings.angles_deg)[used]


def assert_windows(found, wanted, angles):
    for (numbers, degrees), own in zip(found, wanted, strict=True):
        assert numbers.tolist() == list(own)
        np.testing.assert_allclose((degrees - angles[numbers] + 1) % 360, 1, atol=1e-3)


STEPS = np.arange(60)
ANGLES = {
    "on and on": 7 + STEPS * 15.0,
    "backwards": -STEPS * 15.0,
    "wrapping": (100 + STEPS * 15.0) % 360,
    "each from 0": STEPS % 12 * 15.0,
}


@pytest.mark.parametrize("angles", ANGLES.values(), ids=ANGLES)
@pytest.mark.parametrize("layout", ["long", "4-D", "4-D, packed, with a table of angles"])
def test_each_window_has_its_own_frames_and_angles(tmp_path, layout, angles):
    frames = numbered(60) if layout == "long" else numbered(60).reshape(5, 12, 5, 7)
    data = {"data": frames, "chunks": (2, 5, 5, 7), "compression": "gzip"} if "packed" in layout else frames
    path = dxchange(tmp_path / "a.h5", data=data, theta=(angles.reshape(5, 12) if "table" in layout else angles, "deg"))
    assert_windows(volumes(path, window=12), STEPS.reshape(5, 12), angles)
    assert_windows(volumes(path, window=12, stride=24, first_projection=12), STEPS.reshape(5, 12)[1::2], angles)
    assert_windows(volumes(path, window=12, volumes=2), STEPS.reshape(5, 12)[:2], angles)


def test_one_list_serves_every_time_step_and_channels_are_no_time_steps(tmp_path):
    frames, angles = numbered(60).reshape(5, 12, 5, 7), ANGLES["each from 0"]
    assert_windows(volumes(dxchange(tmp_path / "a.h5", data=frames), window=12), STEPS.reshape(5, 12), angles)
    choices = {"window": 12, "angles": str(tmp_path / "a.h5"), "flat_value": 99}
    tifffile.imwrite(stack := tmp_path / "a.tif", frames, imagej=True, metadata={"axes": "TZYX"})
    assert_windows(volumes(stack, **choices), STEPS.reshape(5, 12), angles)
    tifffile.imwrite(stack, frames, ome=True, metadata={"axes": "CZYX"})
    with pytest.raises(Problem, match="--select channel=0"):
        Read(stack, **choices)


def test_one_time_step_gets_its_own_row_of_a_table_of_angles(tmp_path):
    angles = ANGLES["on and on"]
    path = dxchange(tmp_path / "a.h5", data=numbered(60).reshape(5, 12, 5, 7), theta=(angles.reshape(5, 12), "deg"))
    assert_windows(volumes(path, select="axis0=3"), [range(36, 48)], angles)


def test_lost_frames_shift_no_window(tmp_path):
    kept, angles = np.r_[:20, 22:60], ANGLES["on and on"]
    path = dxchange(tmp_path / "a.h5", data=numbered(60)[kept], theta=(angles[kept], "deg"))
    with pytest.raises(Problem, match="jump at projection 20"):
        Read(path, window=12)
    frames = numbered(60) * np.isin(STEPS, kept)[:, None, None]
    path = dxchange(tmp_path / "a.h5", data=frames, theta=(angles, "deg"))
    wanted = [np.intersect1d(range(first, first + 12), kept) for first in range(0, 49, 8)]
    assert_windows(volumes(path, window=12, stride=8), wanted, angles)


@pytest.mark.parametrize("angles", [np.abs(STEPS - 30) * 15.0, STEPS**1.2 * 9, STEPS // 2 * 15.0])
def test_angles_in_no_even_steps_make_no_series(tmp_path, angles):
    with pytest.raises(Problem, match=r"even steps|jump"):
        Read(dxchange(tmp_path / "a.h5", data=numbered(60), theta=(angles, "deg")), window=12)


def test_a_file_of_39000_projections_gives_a_series_or_any_one_volume(tmp_path):
    angles = np.arange(39_000) * 0.6
    path = dxchange(tmp_path / "a.h5", data=numbered(39_000), theta=(angles.astype("f4"), "deg"))
    with pytest.raises(Problem, match=r"--window.*--pick-projections"):
        Read(dxchange(tmp_path / "b.h5", data=np.ones((100_001, 1, 2), "u2")))
    assert_windows(volumes(path, window=300), np.arange(39_000).reshape(130, 300), angles)
    picked = range(38_100, 38_400)
    assert_windows(volumes(path, pick_projections=tuple(picked)), [picked], angles)
    assert_windows(volumes(path, turn=60), [range(36_000, 36_600)], angles)


def test_each_volume_has_the_slices_of_a_scan_of_its_frames_in_every_format(tmp_path):
    angles, across = np.arange(150) * 3.0, np.linspace(-1, 1, 32, dtype="f4")
    counts = np.array([3e4 * np.exp(-line_integrals(seed_pod(), a, across[::8], across)) for a in angles], "u2")
    parts = {"data_white": np.full((2, 4, 32), 3e4, "u2"), "data_dark": None}
    series = dxchange(tmp_path / "series.h5", data=counts, theta=(angles, "deg"), **parts)
    third = dxchange(tmp_path / "third.h5", data=counts[90:], theta=(angles[90:], "deg"), **parts)
    for name in "all.npy", "all.npy", "all.h5", "all.zarr", "all":
        succeeds("reconstruct", series, "--out", tmp_path / name, "--window", 60, "--stride", 45)
    whole, record = read_export(tmp_path / "all.h5")
    succeeds("reconstruct", third, "--out", tmp_path / "third.npy", "--center", record["recipe"]["settings"]["center"])
    assert whole.shape == (3, 4, 32, 32) and np.array_equal(whole[2], np.load(tmp_path / "third.npy"))
    tiffs = [list(map(read_tiff, sorted(tmp_path.glob(f"all/volume_0000{k}/*")))) for k in range(3)]
    for other in np.load(tmp_path / "all.npy"), read_export(tmp_path / "all.zarr")[0], tiffs:
        assert np.array_equal(other, whole)
    OmeImage.from_zarr(zarr.open_group(tmp_path / "all.zarr", mode="r"))
