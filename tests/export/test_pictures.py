"""A sweep's folder holds only pictures that can be compared."""

import numpy as np
import pytest

from slicefarm import Problem
from slicefarm.export.sweep import Pictures
from slicefarm.model.recipe import Sweep


def test_only_sweeps_with_the_same_other_settings_share_a_folder(tmp_path):
    def sweep(center, **others):
        Pictures(tmp_path, "rock", Sweep(row=1, centers=(center,)), {"center": center} | others).save(0, np.eye(8))

    sweep(3.0, filter="hann")
    sweep(3.5, filter="hann")
    for others in {}, {"filter": "parzen"}, {"filter": "hann", "tilt_deg": 5}:
        with pytest.raises(Problem, match="with these settings"):
            sweep(4.0, **others)
    assert len(list(tmp_path.glob("*.png"))) == 2
