"""Angles and heights are guessed, where the input should be followed or refused."""

import numpy as np
import tifffile

from tests.bridges.test_order import fly
from tests.engine.test_bad_frames import scan
from tests.known_issues.expecting import open_bug, the_bug
from tests.system.commands import slicefarm


@open_bug
def test_a_range_with_both_its_ends_is_not_stretched_over_a_scan_that_stopped_early(tmp_path):
    settings, frames = scan(rows=4, radius=1.2)
    tifffile.imwrite(stack := tmp_path / "rock.tif", frames["projections"][:190], photometric="minisblack")
    flags = "--angle-range", 0, 180, "--flat-value", 20_000, "--center", settings.center
    ran = slicefarm("reconstruct", stack, "--out", tmp_path / "rock.npy", *flags)
    assert ran.returncode == 0 or "--planned" in ran.stderr or "--trust-angles" in ran.stderr
    with the_bug():
        assert ran.returncode == 1


@open_bug
def test_no_frame_takes_the_angle_of_a_trigger_that_the_camera_ignored():
    (beamline := fly(np.random.default_rng(0).uniform(0, 0.9, 100), ignored=[50])).stop()
    slots = {index for scan in beamline.assembly.scans for kind, index, _ in scan.unsaved() if kind == "projections"}
    assert slots >= set(range(50))
    with the_bug():
        assert 50 not in slots
