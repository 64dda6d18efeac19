"""The search gets some centres wrong, although the frames show the right one."""

import numpy as np
import pytest

from experiments.centers.periodic import Rods
from experiments.checks.scans import TROUBLED, random_scan
from slicefarm.engine import find_center
from tests.known_issues.expecting import open_bug, the_bug


def in_a_furnace(seed):
    return TROUBLED["a furnace: faint"](random_scan(seed).but(rows=4))


def two_sheets():
    """A half acquisition. The sheets cross the overlap whenever they face the beam."""
    return Rods([(place, 6, 130, 0.004) for place in (-93, 91)], np.arange(720) * 0.5, columns=400, center=78.0)


@open_bug
@pytest.mark.parametrize("made", [two_sheets, lambda: in_a_furnace(4141)], ids=["sheets", "furnace"])
def test_a_wrong_centre_is_doubted(made):
    scan = made()
    search = find_center(scan.settings, scan.read_band)
    with the_bug():
        assert search.doubt or search.center == pytest.approx(scan.center, abs=1)


@open_bug
def test_the_right_centre_is_used_if_the_search_has_found_it():
    scan = in_a_furnace(4150)
    search = find_center(scan.settings, scan.read_band)
    is_right = search.center == pytest.approx(scan.center, abs=1)
    assert is_right or f"about column {int(scan.center)}." in search.doubt
    with the_bug():
        assert is_right, search.doubt
