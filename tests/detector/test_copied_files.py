"""The order in which a few large files were copied is no sign of a retake."""

import os

import numpy as np

from slicefarm.detector.following import _written_s
from slicefarm.sources.files import Choices, open_scan
from slicefarm.sources.files.settling import overwritten_head
from tests.sources.scan_files import PROJECTIONS, tiffs


def test_the_first_parts_of_a_stack_may_arrive_last(tmp_path):
    tiffs(tmp_path, "part_{}.tif", np.split(PROJECTIONS, [5, 10]), photometric="minisblack")
    os.utime(tmp_path / "part_2.tif", (1e9, 1e9))
    choices = Choices(projections="part_0.tif,part_1.tif,part_2.tif", angle_range=(0, 165), flat_value=9, planned=12)
    with open_scan(tmp_path, choices) as scan:
        assert scan.settings.angles == 12 and not overwritten_head(_written_s(scan))
