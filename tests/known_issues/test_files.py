"""The file readers take some frames for a scan's flats that are not, and get some angles wrong."""

import h5py

from experiments.checks.scans import Made
from slicefarm.model.errors import Problem
from tests.known_issues.expecting import open_bug, the_bug
from tests.sources.scan_files import ANGLES, Read, dxchange, tiffs


def flats_of(path, **choices):
    """How many are used, which is none if the scan is refused for them."""
    try:
        return len(Read(path, angle_range=(0, 165), **choices).flats)
    except Problem as problem:
        assert "flats" in str(problem)
        return 0


@open_bug
def test_a_few_projections_of_a_round_sample_without_angles_do_not_pass_for_flats(tmp_path):
    for name, grains, count in ("scan", 12, 360), ("other", 0, 36):
        made = Made(rows=8, columns=64, off_axis=0, flatness=1, grains=grains)
        tiffs(tmp_path / name, "img_{}.tif", made.read_band("projections", range(count), range(8)))
    used = flats_of(tmp_path / "scan", flats=str(tmp_path / "other"))
    with the_bug():
        assert used == 0


@open_bug
def test_unwritten_angles_that_read_as_zero_are_not_used(tmp_path):
    path = dxchange(tmp_path / "scan.h5", theta={"shape": ANGLES.shape, "dtype": float})
    with h5py.File(path, "a") as file:
        file["exchange/theta"][:10], file["exchange/theta"].attrs["units"] = ANGLES[:10], "degrees"
    try:
        angles = Read(path).settings.angles_deg
    except Problem:
        angles = ()
    with the_bug():
        assert 0 not in angles[1:]
