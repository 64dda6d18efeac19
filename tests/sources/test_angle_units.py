import numpy as np
import pytest

from slicefarm.model.errors import Problem
from tests.sources.scan_files import Read, dxchange


def unitless(path, angles):
    return dxchange(path, data=np.ones((len(angles), 5, 7), "u2"), theta=angles)


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize(
    "degrees",
    [np.r_[0:720:1.1], np.linspace(-540, 540, 500), np.r_[0:5760:7.5], np.arange(400) * 111.246],
    ids=["two turns", "three turns", "sixteen turns", "golden"],
)
def test_radians_over_several_turns_are_not_taken_as_degrees(h5, degrees, dtype):
    path = unitless(h5, np.radians(degrees).astype(dtype))
    with pytest.raises(Problem, match="looks like radians"):
        Read(path)
    np.testing.assert_allclose(Read(path, angle_units="radians").settings.angles_deg, degrees, atol=0.01)


@pytest.mark.parametrize(
    "degrees",
    [
        np.linspace(0, 180, 700),
        np.linspace(-30, 30, 98),
        np.r_[0:360:2.4],
        np.r_[0:12.6:0.1],
        np.arange(12.0),
        np.arange(400) * 111.246,
    ],
)
def test_degrees_need_no_units(h5, degrees):
    assert Read(unitless(h5, degrees)).settings.angles_deg == tuple(degrees)


@pytest.mark.parametrize("dtype", ["f4", "f8"])
@pytest.mark.parametrize("lost", [[0], [-1], [5], [3, 4, 9, -2, -1]], ids=str)
@pytest.mark.parametrize(("planned", "arc_deg"), [(13, 180), (39, 180), (77, -360), (1501, 180)])
def test_degrees_need_no_units_when_projections_were_lost(h5, planned, arc_deg, lost, dtype):
    degrees = np.delete(np.arange(planned) * arc_deg / planned, lost).astype(dtype)
    np.testing.assert_allclose(Read(unitless(h5, degrees)).settings.angles_deg, degrees, atol=1e-4)


@pytest.mark.parametrize("step_deg", [67.123, 23.456, 101.77])
def test_radians_in_odd_steps_are_not_taken_for_degrees_when_the_frames_cannot_tell(h5, step_deg):
    with pytest.raises(Problem, match="--angle-units"):
        Read(unitless(h5, np.radians(np.arange(300) * step_deg)))
