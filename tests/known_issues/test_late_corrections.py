"""A row may misjudge the error of its late corrections, and so keep them where it should take the exact pass."""

import numpy as np

from benchmarks.phantoms import SAMPLES, Phantom
from benchmarks.sectors import late_error
from tests.known_issues.expecting import open_bug, the_bug


@open_bug
def test_a_late_centre_keeps_its_bound_if_a_wire_far_outside_the_view_flashes_past(monkeypatch):
    monkeypatch.setitem(SAMPLES, "far wire", lambda _: [(0, 0.8, 0.8, 0, 0.5), (2.95 - 0.008j, 0.01, 0.01, 0, 121)])
    phantom = Phantom("far wire", 1, 512, np.arange(600) * 0.3, 3.1, 130_000, drift=0.01, seed=7)
    errors = late_error(phantom, phantom.settings(center_guess=255.5), phantom.frames())
    with the_bug():
        assert errors is None or errors.max() < 1 / 30
