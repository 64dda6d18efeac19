import pytest

from experiments.scaled.series import Point


@pytest.mark.parametrize("shrink", [1, 2, 4])
def test_a_scaled_run_keeps_the_kestrel_scans_times_in_proportion(shrink):
    command = Point(case="", varied="", compute_s=40, placement="tier").command(8, shrink)
    flags = dict(flag.removeprefix("--").split("=") for flag in command[1:])
    rows, columns, angles, workers = (int(flags[name]) for name in ("rows", "columns", "angles", "workers"))
    link_bytes_per_s, updates_per_s = float(flags["link-mb-s"]) * 1e6, workers * float(flags["gups"]) * 1e9
    scan_s, compute_s = angles / 100, rows * angles * columns**2 / updates_per_s
    fetch_s, return_s = rows * columns * angles * 2 / link_bytes_per_s, rows * columns**2 * 4 / link_bytes_per_s
    assert [shrink * s for s in (scan_s, compute_s, fetch_s, return_s)] == pytest.approx([30, 40, 25.2, 34.4], abs=0.1)
