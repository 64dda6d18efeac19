import msgspec
import numpy as np
import pytest

from slicefarm.model.recipe import Flaws, warnings_about
from slicefarm.model.scan import ScanSettings


def scan(angles):
    return ScanSettings(rows=1, columns=8, flats=1, angles_deg=tuple(map(float, angles)))


def warnings(angles):
    return warnings_about(scan(angles), None, Flaws(), 1)


@pytest.mark.parametrize(
    ("angles", "wedge"),
    [
        (np.r_[0:60:0.5, 120:180.1:0.5], "60.5 degrees from 59.5 to 120."),
        (np.r_[0:90:0.5], "90.5 degrees from 89.5 to 180."),
        (np.r_[-60:61:6], "60 degrees from 60 to 120."),
        (np.r_[160:0:-1, 340:180:-1], "21 degrees from 160 to 181."),
        (np.r_[0:31, 60:91, 130:180], "40 degrees from 90 to 130 and 30 degrees from 30 to 60."),
        ([0, 180] * 10, "180 degrees from 0 to 180."),
    ],
)
def test_a_missing_wedge_is_named(angles, wedge):
    (warning,) = warnings(angles)
    assert f"a wedge of {wedge}" in warning


@pytest.mark.parametrize(
    "angles",
    [
        np.r_[0:180:0.06],
        np.r_[0:176],
        np.r_[0:180:11.25],
        np.r_[0:361:20],
        np.r_[0:100, 280:360],
        np.r_[0:180:12, 186:360:12, 3:90:12],
        np.repeat(np.r_[0:180:15], 100) + np.random.default_rng(0).normal(0, 0.01, 1200),
        [0],
        range(8),
    ],
)
def test_angles_that_go_round_get_no_warning_and_nor_do_a_few(angles):
    assert warnings(angles) == []


def test_golden_and_random_angles_get_no_warning():
    for count in range(1, 400):
        assert warnings(np.arange(count) * 111.246) == warnings(np.arange(count) * 137.508) == []
        assert warnings(np.random.default_rng(count).uniform(0, 180, count)) == []


def test_wedges_are_found_once_and_are_no_part_of_the_settings():
    asked, fresh = scan(range(90)), scan(range(90))
    assert asked.wedges is asked.wedges
    assert asked == fresh
    assert msgspec.json.encode(asked) == msgspec.json.encode(fresh)
    assert msgspec.structs.replace(asked, angles_deg=tuple(range(180))).wedges == []
