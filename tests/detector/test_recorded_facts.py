"""What files record, and the range that they are given, through the real commands."""

import uuid

import numpy as np
import pytest
import tifffile

from tests.engine.test_bad_frames import scan
from tests.sources.scan_files import nxtomo, write_hdf5
from tests.system.commands import refusal, slicefarm, succeeds


@pytest.fixture
def rock(tmp_path):
    """Its flats have darks of their own, three projections were lost, and three pixels are weak."""
    settings, frames = scan(rows=2)
    darks, flats, projections = frames["darks"], frames["flats"], frames["projections"]
    projections[:, 1, 70:73] //= 2
    mask = np.zeros(projections.shape[1:], "u4")
    mask[1, 70:73] = 1
    parts = [(darks, 2, 1), (darks - 40, 2, 0.5), (flats - 40, 1, 0.5), (projections, 0, 1)]
    stacks, keys, times_s = zip(*parts, strict=True)
    counts = list(map(len, stacks))
    came = np.delete(np.arange(sum(counts)), [-30, -29, -7])
    path = nxtomo(
        tmp_path / "rock.nx",
        angles=(np.array(settings.angles_deg), "deg"),
        data=np.concatenate(stacks)[came, ::-1],
        image_key=np.repeat(keys, counts)[came],
        count_time=np.repeat(times_s, counts)[came],
        pixel_mask=mask[::-1],
        y_flipped=True,
    )
    write_hdf5(path, {"entry0000/instrument/NDAttributes/NDArrayUniqueId": came + 1}, "a")
    return path, "--center", settings.center


def test_it_gives_the_same_bytes_on_a_cluster_and_so_do_its_exported_frames(cluster_file, farm, rock, tmp_path):
    ran = slicefarm("reconstruct", *rock, "--out", out := tmp_path / "rock.npy")
    for words in "Incomplete: 3 of", "darks of their own", "3 bad pixels", "flipped back":
        assert words in ran.stderr
    name, cluster = f"facts/{uuid.uuid4().hex}", ("--cluster", cluster_file)
    succeeds("submit", *rock, "--scan", name, *cluster)
    succeeds("export", name, frames := tmp_path / "frames.h5", "--frames", *cluster)
    succeeds("submit", frames, "--scan", f"{name}-again", *cluster)
    for one in name, f"{name}-again":
        assert [farm.slice(one, row).tobytes() for row in range(2)] == [row.tobytes() for row in np.load(out)]


def test_a_range_of_angles_is_not_stretched_over_a_scan_that_stopped_early(tmp_path):
    settings, frames = scan(rows=4, radius=1.2)
    tifffile.imwrite(stack := tmp_path / "rock.tif", frames["projections"][:190], photometric="minisblack")
    flags = "--angle-range", 0, settings.angles_deg[-1], "--flat-value", 20_000, "--center", settings.center
    assert "--planned" in refusal("reconstruct", stack, "--out", tmp_path / "rock.npy", *flags)
