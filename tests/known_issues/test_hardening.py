"""Closing flats behind beam hardening are fitted, and not followed in each projection."""

from unittest.mock import patch

from slicefarm.engine import Threads
from slicefarm.model import sectors
from tests.engine.steps.scans import error
from tests.engine.steps.test_tails import ROWS, in_a_beam
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_unrounded_slices_behind_beam_hardening_are_those_of_each_projections_own_flat():
    scan, changes = in_a_beam(0, False), {"beam_hardening": (1, 0.3), "remove_rings": False, "tolerance": 0}
    with Threads(1) as threads:
        fitted = scan.volume(threads, ROWS, **changes)
        with patch.object(sectors, "has_linear_flats", return_value=False):  # So the sum waits for all flats.
            exact = scan.volume(threads, ROWS, **changes)
    assert error(fitted, exact) < 0.01
    with the_bug():
        assert error(fitted, exact) < 1e-5
