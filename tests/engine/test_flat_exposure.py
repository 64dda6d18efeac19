"""Flats of another exposure add a constant to the sinogram, and the ramp filter takes that out."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.scenes import turn
from tests.engine.scans import slices_of
from tests.engine.test_bad_frames import scan

PHASE = {"paganin": 100, "pixel_size_um": 2, "energy_kev": 25, "distance_mm": 20}


@pytest.mark.parametrize("recipe", [{}, {"remove_rings": True}, PHASE], ids=["plain", "rings", "phase"])
@pytest.mark.parametrize(
    ("scene", "most"),
    [
        ({}, 0.001),
        ({"radius": 1.6}, 0.001),
        ({"angles_deg": turn(360, 1600), "columns": 640}, 0.005),
        ({"angles_deg": turn(360, 1600), "columns": 640, "axis": 0.15, "radius": 0.7}, 0.005),
    ],
    ids=["half a turn", "a wide sample", "a full turn", "an offset axis"],
)
def test_the_flats_exposure_does_not_change_the_values(scene, most, recipe):
    settings, frames = scan("float32", **scene)
    right, dark = slices_of(settings := replace(settings, **recipe), frames), frames["darks"].mean(0)
    for ratio in 0.1, 0.5, 4:
        other = slices_of(settings, frames | {"flats": dark + (frames["flats"] - dark) * np.float32(ratio)})
        assert np.abs(other - right).max() < most * np.percentile(right, 90)
