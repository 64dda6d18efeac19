import numpy as np
import pytest
from msgspec.structs import replace

from slicefarm.blobs.slices import pack_slice
from slicefarm.blobs.strips import Estimate
from slicefarm.engine import RunningSum, Threads
from slicefarm.engine.estimates import first_cut
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings

SETTINGS, COUNT = synthetic_settings(1, 512, 800, flats=0, darks=0), np.arange(800)


@pytest.mark.parametrize(
    ("changes", "share"),
    [
        ({}, 0.53),
        ({"angles_deg": tuple(37 - COUNT * 0.225)}, 0.55),
        ({"angles_deg": tuple(COUNT * 0.45)}, 0.77),
        ({"angles_deg": tuple(COUNT * 111.246 % 180)}, 0.98),
        ({"remove_rings": True}, 0.875),
    ],
)
def test_a_cut_waits_until_the_rest_has_few_directions_and_no_rings(changes, share):
    assert first_cut(replace(SETTINGS, **changes)) / 800 == pytest.approx(share, abs=0.02)


def test_slices_that_are_not_rounded_are_never_cut():
    assert first_cut(replace(SETTINGS, tolerance=0)) is None


def test_what_the_last_tenth_adds_packs_to_under_two_fifths():
    frames = SyntheticScan(SETTINGS).read_band("projections", range(800), range(1))
    with Threads(1) as threads:
        running = RunningSum(SETTINGS, 1, threads)
        running.add("projections", frames[:720])
        base = Estimate("ab" * 16, running.estimate(0).image)
        running.add("projections", frames[720:])
        last, whole = (len(pack_slice("layers/0", *running.final(0), below).blob) for below in (base, None))
    assert last < 0.4 * whole
