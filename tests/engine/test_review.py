"""A centre that the boldest views suggest is held against what turns, all through the scan."""

import numpy as np
import pytest

from experiments.centers import drifting, hidden
from experiments.centers.periodic import Rods
from experiments.checks.scans import TROUBLED, random_scan
from slicefarm.engine import find_center


def error_of(scan):
    return abs(find_center(scan.settings, scan.read_band).center - scan.center)


def test_a_half_acquisition_of_two_sheets_is_not_centred_on_one_of_them():
    sheets = [(place, 6, 130, 0.004) for place in (-93, 91)]
    assert error_of(Rods(sheets, np.arange(720) * 0.5, columns=400, center=78.0)) < 0.2


@pytest.mark.parametrize("seed", [4141, 4150])
def test_a_faint_sample_in_a_furnace_gets_its_own_centre(seed):
    assert error_of(TROUBLED["a furnace: faint"](random_scan(seed).but(rows=4))) < 0.3


@pytest.mark.parametrize(
    ("name", "seed"),
    [
        ("sheets, half acquisition", 7),  # It is wide, and so first searched in a part of its turn.
        ("sheets, half acquisition", 2010),  # It was refused.
        ("sheets, wide full turn", 12),
        ("sheets, half turn in view", 23),
        ("an inclusion, wide half turn", 2),
        ("an inclusion, wide half turn", 17),
        ("five stripes: faint", 16),
    ],
)
def test_something_bold_does_not_hide_the_axis(name, seed):
    assert hidden.trial(name, seed).startswith("right")


@pytest.mark.parametrize("seed", [2107, 2167, 2230])
def test_a_beam_that_drifts_overrules_no_right_centre(seed):
    assert drifting.trial(seed)[0].startswith("right")


def test_the_noise_behind_something_opaque_refutes_no_right_centre():
    assert hidden.trial("an inclusion, half acquisition", 2034) == "right"
