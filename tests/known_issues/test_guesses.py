"""Angles and heights are guessed, where the input should be followed or refused."""

import contextlib

import numpy as np
import pytest
import tifffile

from slicefarm.model.errors import Problem
from tests.bridges.test_order import fly
from tests.engine.test_bad_frames import scan
from tests.known_issues.expecting import open_bug, the_bug
from tests.sources.scan_files import Read, dxchange
from tests.system.commands import slicefarm


@open_bug
def test_a_range_of_angles_is_not_stretched_over_a_scan_that_stopped_early(tmp_path):
    settings, frames = scan(rows=4, radius=1.2)
    tifffile.imwrite(stack := tmp_path / "rock.tif", frames["projections"][:190], photometric="minisblack")
    flags = "--angle-range", 0, settings.angles_deg[-1], "--flat-value", 20_000, "--center", settings.center
    ran = slicefarm("reconstruct", stack, "--out", tmp_path / "rock.npy", *flags)
    assert ran.returncode == 0 or "--planned" in ran.stderr or "--trust-angles" in ran.stderr
    with the_bug():
        assert ran.returncode == 1


@open_bug
def test_a_first_angle_that_was_never_written_is_not_used(tmp_path):
    true = np.arange(1, 13) * 15.0
    with contextlib.suppress(Problem):
        angles = Read(dxchange(tmp_path / "a.h5", theta=(np.r_[0, true[1:]], "degrees"))).settings.angles_deg
        with the_bug():
            assert angles == pytest.approx(true, abs=0.1)


@open_bug
def test_no_frame_takes_the_angle_of_a_trigger_that_the_camera_ignored():
    (beamline := fly(np.random.default_rng(0).uniform(0, 0.9, 100), ignored=[50])).stop()
    slots = {index for scan in beamline.assembly.scans for kind, index, _ in scan.unsaved() if kind == "projections"}
    assert slots >= set(range(50))
    with the_bug():
        assert 50 not in slots
