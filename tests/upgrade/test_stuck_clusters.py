"""A cluster that release 0.7.0 left stuck serves again. `write_stuck.py` made the fixtures."""

import shutil
from pathlib import Path

import numpy as np

from slicefarm.model.selection import runs_of
from tests.system.farm import problem_code, scan_path
from tests.system.scans import Scan, random_scan
from tests.system.test_reruns import as_if_sent, rerun
from tests.upgrade.test_released_data import reopened, scans_with_values_in_the_ledger
from tests.upgrade.write_kinds import idle
from tests.upgrade.write_stuck import BYSTANDER, flicker, pin


def unpacked(name, tmp_path):
    shutil.unpack_archive(Path(__file__).with_name(f"stuck-{name}-0.7.0.zip"), tmp_path / "cluster")
    return tmp_path / "cluster"


def assert_serves(farm):
    np.testing.assert_allclose(farm.slice(BYSTANDER.name, 1), BYSTANDER.reference[1], atol=1e-3)
    farm.run(random_scan())


def assert_deletes(farm, name):
    assert farm.ask("DELETE", scan_path(name)).ok
    assert problem_code(farm.ask("GET", scan_path(name)), 410) == "deleted"


def test_a_scan_whose_centre_was_found_beside_the_detector_fails_and_can_be_run_again(tmp_path):
    with reopened(unpacked("center", tmp_path)) as farm:
        farm.wait(stuck := Scan("g/pin-tilted", {}, {}), "failed")
        assert "center is -" in farm.status(stuck)["warnings"][0]
        assert farm.get(f"{scan_path(stuck.name)}/recipe").json()["settings"]["tilt_deg"] == 9
        assert_serves(farm)
        assert rerun(farm, stuck, center=31.5, tilt_deg=0).ok
        farm.check(as_if_sent(pin(), "tilted-again", center=31.5))
        assert rerun(farm, pin(), "anew", tilt_deg=9, row_range=[500, 502]).ok  # The search goes the same way.
        farm.wait(Scan("g/pin-anew", {}, {}), "failed")
        assert_deletes(farm, stuck.name)
        assert_serves(farm)


def test_a_scan_whose_records_were_too_large_to_compact_keeps_its_recipe_and_leaves_the_ledger(tmp_path):
    """The fixture has its ledger, but not its blobs."""
    scan, folder = flicker(), unpacked("flicker", tmp_path)
    dark = np.flatnonzero(scan.frames["projections"][:, 0, 0] == 1).tolist()
    runs = [list(run) for run in runs_of(dark)]
    for is_last in (False, True):
        with reopened(folder) as farm:
            assert_serves(farm)
            recipe = farm.get(f"{scan_path(scan.name)}/recipe").json()
            assert recipe["left_out"] == [{"kind": "projections", "reason": "fill", "runs": runs, "rows": scan.rows}]
            assert (farm.status(scan)["state"], len(farm.publications(scan))) == ("complete", scan.rows)
            if is_last:
                assert_deletes(farm, scan.name)
            idle(farm)
        assert recipe["id"].encode() not in scans_with_values_in_the_ledger(folder)
