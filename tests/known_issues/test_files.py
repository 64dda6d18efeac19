"""The file readers take some frames for a scan's flats that are not, and refuse some that are."""

from experiments.checks.scans import Made
from slicefarm.model.errors import Problem
from tests.known_issues.expecting import open_bug, the_bug
from tests.sources.scan_files import FLATS, PROJECTIONS, Read, tiffs


def flats_of(path, **choices):
    """How many are used, which is none if the scan is refused for them."""
    try:
        return len(Read(path, angle_range=(0, 165), **choices).flats)
    except Problem as problem:
        assert "flats" in str(problem)
        return 0


@open_bug
def test_a_round_samples_projections_without_angles_do_not_pass_for_flats(tmp_path):
    for name, grains in ("scan", 12), ("other", 0):
        made = Made(rows=8, columns=64, off_axis=0, flatness=1, grains=grains)
        tiffs(tmp_path / name, "img_{}.tif", made.read_band("projections", range(0, 360, 10), range(8)))
    used = flats_of(tmp_path / "scan", flats=str(tmp_path / "other"))
    with the_bug():
        assert used == 0


@open_bug
def test_two_scans_flats_that_are_numbered_straight_through_are_not_averaged(tmp_path):
    for name in "oak", "elm":
        tiffs(tmp_path, f"{name}_{{}}.tif", PROJECTIONS)
    tiffs(tmp_path, "flat_{}.tif", [*FLATS, *FLATS // 2])
    used = flats_of(tmp_path, projections="oak_*")
    with the_bug():
        assert used <= len(FLATS)


@open_bug
def test_a_scans_number_that_reads_as_the_hour_of_a_clock_keeps_its_flats_apart(tmp_path):
    tiffs(tmp_path, "scan_05-{}.tif", PROJECTIONS, [f"11-{30 + k}_{k:04}" for k in range(12)])
    for start in "05-11-29", "04-11-15":
        tiffs(tmp_path, f"flat_scan_{start}_{{:04}}.tif", FLATS)
    used = flats_of(tmp_path)
    with the_bug():
        assert used <= len(FLATS)


@open_bug
def test_a_clock_with_underscores_and_no_date_numbers_no_scans(tmp_path):
    tiffs(tmp_path, "{}.tif", PROJECTIONS, [f"proj_{k:04}_t10_21_{10 + k}" for k in range(12)])
    times = "20_58", "20_59", "21_00", "21_01"
    tiffs(tmp_path, "{}.tif", [*FLATS, *FLATS], [f"flat_{k:04}_t10_{time}" for k, time in enumerate(times)])
    used = flats_of(tmp_path)
    with the_bug():
        assert used == 4


@open_bug
def test_flats_that_are_named_for_rod_serve_it_beside_rod2(tmp_path):
    for name in "rod", "rod2":
        tiffs(tmp_path, f"{name}_{{}}.tif", PROJECTIONS)
    tiffs(tmp_path, "flat_rod_{}.tif", [*FLATS, *FLATS])
    used = flats_of(tmp_path, projections="rod_*")
    with the_bug():
        assert used == 4
