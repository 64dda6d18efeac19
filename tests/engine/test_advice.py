"""Following the report never makes slices worse."""

import numpy as np
import pytest

from experiments.centers.periodic import Rods
from experiments.checks.scans import random_scan
from tests.engine.test_check import codes, report

GRAINS = [(x + 1j * y, 3, 3, 0.004) for x, y in ((-40, 2), (-12, -4), (25, 3), (52, -2))]
LONG = Rods([(0, 330, 84, 0.003), *GRAINS], np.arange(900) * 0.4, 400, 45.3)
PLATE = Rods([(0, 500, 10, 0.004), *GRAINS], np.arange(360) / 2 - 20, 160, 81.3)


@pytest.mark.parametrize("scan", [LONG, PLATE], ids=["half acquisition", "plate"])
def test_a_long_sample_that_is_seen_end_on_blocks_no_view(scan):
    assert "blocked_views" not in codes(report(scan, center=scan.center))


def test_a_pillar_that_slides_into_the_view_still_does():
    def spoil(transmission):
        count, columns = transmission.shape
        edge = columns * (0.6 - np.abs(np.arange(count) - count / 2) / (count / 10))
        return transmission * np.where(np.arange(columns) < edge[:, None], 0.05, 1)

    assert "blocked_views" in codes(report(random_scan(2).but(spoil=spoil)))


@pytest.mark.parametrize(("step_deg", "flag"), [(111.246, "--pick-projections"), (1.2, "--turn")])
def test_one_turn_is_advised_only_if_it_has_the_projections_for_a_slice(step_deg, flag):
    scan = random_scan(0).but(angles=np.arange(600) * step_deg % 360, shift_px=lambda time: 3.0 * (time > 0.5))
    [finding] = report(scan).findings
    assert (finding.code, f"with {flag}" in finding.detail) == ("blended_turns", True)
