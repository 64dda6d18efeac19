"""Angles and heights are guessed, where the input should be followed or refused."""

import tifffile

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
