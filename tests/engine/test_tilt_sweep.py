"""The centres of a sweep of the tilt, in a half acquisition whose sample is only in the lower rows."""

import numpy as np

from slicefarm import engine
from slicefarm.model.recipe import Sweep
from slicefarm.model.scan import ScanSettings

ANGLES, ROWS = np.arange(240) * 1.5, np.arange(256)[:, None]


def search(center, tilts):
    axis = center + (ROWS - 127.5) * np.tan(np.radians(1))
    offsets = np.arange(128) - axis - 20 * np.cos(np.radians(ANGLES))[:, None, None]
    pin = np.exp(-0.03 * (ROWS >= 170) * np.sqrt(np.clip(150 - offsets**2, 0, None)))
    expose = np.random.default_rng(1).poisson
    frames = {"darks": np.ones((1, 256, 128)), "flats": expose(2e4, (4, 256, 128)), "projections": expose(2e4 * pin)}
    sweep = Sweep(row=200, setting="tilt_deg", values=tilts)
    settings = sweep.applied_to(ScanSettings(rows=256, columns=128, angles_deg=ANGLES, flats=4, darks=1))

    def read_band(kind, numbers, rows):
        return frames[kind][list(numbers), rows.start : rows.stop].astype("<u2")

    return engine.find_centers(settings, read_band, sweep)


def test_a_tilt_that_gives_no_centre_takes_its_neighbours_and_says_so():
    found = search(14, (-5, 0, 1, 5))
    assert abs(found.by_value[2] - 14) < 0.5
    assert len(set(found.by_value)) < 4
    assert "No centre was found with the tilts" in found.doubt


def test_no_slice_is_cropped_to_the_width_of_another_tilt():
    found = search(22, (-2, 0, 1))
    assert found.center == min(found.by_value) < max(found.by_value) - 2
