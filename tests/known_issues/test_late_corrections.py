"""Late corrections and rounding can each change a slice by over a 30th of its photon noise."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.phantoms import SAMPLES, Phantom
from benchmarks.sectors import PHASE, late_error, photon_noise, rms, summed
from slicefarm.engine import RunningSum
from slicefarm.engine.sectors.sector_sum import SectorSum
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_a_late_centre_keeps_its_bound_if_a_wire_far_outside_the_view_flashes_past(monkeypatch):
    monkeypatch.setitem(SAMPLES, "far wire", lambda _: [(0, 0.8, 0.8, 0, 0.5), (2.95 - 0.008j, 0.01, 0.01, 0, 121)])
    phantom = Phantom("far wire", 1, 512, np.arange(600) * 0.3, 3.1, 130_000, drift=0.01, seed=7)
    errors = late_error(phantom, phantom.settings(center_guess=255.5), phantom.frames())
    with the_bug():
        assert errors is None or errors.max() < 1 / 30


@open_bug
@pytest.mark.parametrize("sample", ["rock", "dense grains"])
def test_with_phase_retrieval_rounding_stays_under_a_30th_of_the_noise(sample):
    phantom = Phantom(sample, 3, 512, np.arange(800) * 0.225, photons=1e6)
    scan, frames = phantom.settings(**PHASE | {"paganin": 1000}), phantom.frames()
    closed = summed(SectorSum, scan, frames, 1).close(0)
    final = closed.final if closed else summed(RunningSum, scan, frames, 1).final(0)
    change = final.image - summed(RunningSum, replace(scan, tolerance=0), frames, 1).slice(0)
    assert rms(change) > 0
    with the_bug():
        assert rms(change) < rms(photon_noise(phantom, scan, 1)) / 30
