"""A time step, a volume or a series gets the angles and the flats of its own frames."""

import h5py
import numpy as np
import pytest
import tifffile

from slicefarm.model.errors import Problem
from slicefarm.model.selection import numbers_in
from tests.sources.scan_files import Read, dxchange
from tests.sources.test_series import STEPS, assert_windows, numbered, volumes

FRAMES = numbered(60).reshape(5, 12, 5, 7)
GOING_ON, AGAIN = STEPS * 15.0, STEPS % 12 * 15.0


def rotating(path, frames, count):
    rotation = {"start": 0.0, "step": 15.0, "num_angles": count}
    return dxchange(
        path, {f"process/acquisition/rotation/{k}": v for k, v in rotation.items()}, data=frames, theta=None
    )


@pytest.mark.parametrize(("count", "angles"), [(12, AGAIN), (60, GOING_ON), (96, GOING_ON)])
def test_a_rotation_is_for_one_time_step_or_for_all(h5, count, angles):
    path = rotating(h5, FRAMES, count)
    assert_windows(volumes(path, window=12), STEPS.reshape(5, 12), angles)
    assert_windows(volumes(path, select="axis0=3"), [range(36, 48)], angles)
    assert Read(path, select="axis0=3").settings.lost_frames == 0


def test_a_rotation_that_leaves_the_later_steps_open_is_refused(h5):
    with pytest.raises(Problem, match="turned on or begun again"):
        Read(rotating(h5, numbered(60), 12), window=12)
    with pytest.raises(Problem, match="no number of angles"):
        Read(rotating(h5, FRAMES, None), select="axis0=3")
    assert_windows(volumes(h5, select="axis0=2"), [range(24, 36)], GOING_ON)  # A whole turn on, both ways agree.


@pytest.mark.parametrize("listed", [60, 96])
def test_a_flat_list_is_cut_like_the_frames(h5, tmp_path, listed):
    dxchange(h5, data=FRAMES, theta=(np.arange(listed) * 15.0, "deg"))
    assert_windows(volumes(h5, select="axis0=1"), [range(12, 24)], GOING_ON)
    tifffile.imwrite(stack := tmp_path / "a.tif", FRAMES, imagej=True, metadata={"axes": "TZYX"})
    assert_windows(volumes(stack, select="time=1", angles=str(h5), flat_value=99), [range(12, 24)], GOING_ON)


def test_a_flat_list_is_cut_along_an_inner_axis_too(h5):
    dxchange(h5, data=numbered(60).reshape(20, 3, 5, 7), theta=(STEPS * 3.0, "deg"))
    assert_windows(volumes(h5, select="axis1=2"), [range(2, 60, 3)], STEPS * 3.0)


def lacking(path, lost, angles):
    dxchange(path, data=None, theta=(angles, "deg"))
    with h5py.File(path, "a") as file:
        stack = file.create_dataset("exchange/data", FRAMES.shape, "u2", chunks=(1, 1, 5, 7))
        for number in np.delete(STEPS, lost):
            stack[divmod(number, 12)] = FRAMES[divmod(number, 12)]
    return path


@pytest.mark.parametrize("angles", [GOING_ON, AGAIN], ids=["going on", "again"])
@pytest.mark.parametrize("lost", [[59], [23], [24], [23, 24], [0, 11, 12, 47]], ids=str)
def test_frames_that_are_lost_between_time_steps_cost_no_volume(h5, lost, angles):
    wanted = [np.setdiff1d(step, lost) for step in STEPS.reshape(5, 12)]
    assert_windows(volumes(lacking(h5, lost, angles), window=12), wanted, angles)


def test_a_series_that_was_stopped_says_how_many_volumes_it_has(h5):
    assert_windows(volumes(lacking(h5, range(40, 60), AGAIN), window=12), STEPS.reshape(5, 12)[:3], AGAIN)
    assert "3 of the 5 volumes" in Read(h5, window=12).notes


@pytest.mark.parametrize("picked", ["0-299", "20000-20299", "9000-9099,9400-9599"])
def test_a_volume_of_a_long_file_has_the_flats_of_its_own_time(h5, picked):
    count, picks = 30_300, numbers_in(picked, "")
    flats = 100 + np.array([4000, 4000, 8000, 8000], "u2")[:, None, None] * np.ones((5, 7), "u2")
    data = {"data": numbered(count), "data_white": flats, "data_dark": np.full((1, 5, 7), 100, "u2")}
    scan = Read(dxchange(h5, **data, theta=(np.arange(count) * 0.6, "deg")), pick_projections=picks, closing_flats=2)
    used = np.array(scan.settings.used("projections"))
    assert (scan.projections[used, 0, 0] - 1).tolist() == list(picks)
    opening, closing = scan.flats[[0, -1], 0, 0] - 100.0
    beam = opening * (closing / opening) ** ((used + 0.5) / scan.settings.angles)
    np.testing.assert_allclose(beam, 4000 * 2 ** ((np.array(picks) + 0.5) / count), atol=1)


def test_the_last_projections_of_the_longest_file_can_be_named():
    assert numbers_in("199998-199999", "") == (199_998, 199_999)
