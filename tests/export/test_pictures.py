"""A sweep's folder holds only pictures that can be compared."""

import numpy as np
import pytest

from slicefarm import Problem
from slicefarm.engine.full_turn import check_axis
from slicefarm.export.sweep import Pictures, plan_sweep
from slicefarm.model.recipe import Sweep
from slicefarm.model.scan import ScanSettings


def test_only_sweeps_with_the_same_other_settings_share_a_folder(tmp_path):
    def sweep(center, **others):
        Pictures(tmp_path, "rock", Sweep(row=1, centers=(center,)), {"center": center} | others).save(0, np.eye(8))

    sweep(3.0, filter="hann")
    sweep(3.5, filter="hann")
    for others in {}, {"filter": "parzen"}, {"filter": "hann", "tilt_deg": 5}:
        with pytest.raises(Problem, match="with these settings"):
            sweep(4.0, **others)
    assert len(list(tmp_path.glob("*.png"))) == 2


@pytest.mark.parametrize(
    "swept", [{"centers": (3.001, 3.002, 3)}, {"setting": "tilt_deg", "values": (1, 1.0000001, 2)}]
)
def test_numbers_that_are_close_get_a_picture_each(tmp_path, swept):
    pictures = Pictures(tmp_path, "rock", Sweep(row=1, **swept), {})
    for index in range(3):
        pictures.save(index, np.eye(8))
    assert len(list(tmp_path.glob("*.png"))) == 3


def test_a_sweep_offers_each_centre_once_and_none_that_a_half_acquisition_cannot_have():
    settings = ScanSettings(rows=2, columns=128, flats=1, angles_deg=tuple(range(360)))
    assert len({*plan_sweep(settings, 0, 30.005, 0.1, 0.01).centers}) == 21
    centers = plan_sweep(settings, 0, 10, 10, 0.5).centers
    assert len(centers) > 20
    for center in centers:
        check_axis(settings, center)
