"""A time step, a volume or a series gets the angles and the flats of its own frames."""

import h5py
import numpy as np
import pytest
import tifffile

from slicefarm.model.errors import Problem
from slicefarm.model.selection import numbers_in
from slicefarm.sources.files import Choices, open_scan
from tests.sources.scan_files import Read, dxchange, nxtomo, write_hdf5
from tests.sources.test_readings import views
from tests.sources.test_series import STEPS, assert_windows, numbered, volumes

FRAMES = numbered(60).reshape(5, 12, 5, 7)
GOING_ON, AGAIN = STEPS * 15.0, STEPS % 12 * 15.0


def rotating(path, frames, count, step=15.0, **changes):
    rotation = {"start": 0.0, "step": step, "num_angles": count}
    return dxchange(
        path, {f"process/acquisition/rotation/{k}": v for k, v in rotation.items()}, data=frames, theta=None, **changes
    )


@pytest.mark.parametrize(("count", "angles"), [(60, GOING_ON), (96, GOING_ON)])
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


def pictured(path, degrees, plan, as_a_list):
    """A file whose frames were taken at these angles. Its plan has so many in steps of 1.5."""
    frames, bare = views(degrees.ravel()).reshape(*degrees.shape, 4, 96), {"data_white": None, "data_dark": None}
    if as_a_list:
        return dxchange(path, data=frames, theta=(np.arange(plan) * 1.5, "deg"), **bare)
    return rotating(path, frames, plan, 1.5, **bare)


@pytest.mark.parametrize("as_a_list", [True, False])
@pytest.mark.parametrize("turns_on", [True, False])
def test_the_plan_of_one_time_step_is_repeated_only_if_the_frames_agree(h5, as_a_list, turns_on):
    degrees = np.arange(120) * 1.5 + 180 * turns_on * np.arange(4)[:, None]
    pictured(h5, degrees, 120, as_a_list)
    if as_a_list and turns_on:
        with pytest.raises(Problem, match="the stage turned on"):
            Read(h5, window=120, flat_value=9000)
    else:
        settings = Read(h5, window=120, flat_value=9000).settings
        np.testing.assert_allclose(np.mod([settings.volume(k).angles_deg for k in range(4)], 360), degrees % 360)


@pytest.mark.parametrize("as_a_list", [True, False])
@pytest.mark.parametrize(
    "degrees",
    [np.arange(240).reshape(120, 2) * 1.5, np.arange(240).reshape(120, 2) // 2 * 1.5],
    ids=["flown", "stopped"],
)
def test_the_frames_show_whether_the_stage_turned_along_an_inner_axis(h5, degrees, as_a_list):
    scan = Read(pictured(h5, degrees, 240, as_a_list), select="axis1=1", flat_value=9000)
    np.testing.assert_allclose(scan.settings.angles_deg, degrees[:, 1])


def test_an_inner_axis_is_refused_if_the_frames_do_not_show_that(h5):
    with pytest.raises(Problem, match="their angles are not known"):
        Read(dxchange(h5, data=numbered(60).reshape(20, 3, 5, 7), theta=(STEPS * 3.0, "deg")), select="axis1=2")


@pytest.mark.parametrize("as_a_list", [True, False])
def test_flats_in_each_time_step_use_up_no_angles(h5, as_a_list):
    def read(count):
        dxchange(h5, data=FRAMES, theta=(np.arange(count) * 15.0, "deg")) if as_a_list else rotating(h5, FRAMES, count)
        return Read(h5, select="axis0=3", flats="0:2", stopped_early=True).settings.angles_deg

    assert read(50) == tuple(GOING_ON[30:40])
    with pytest.raises(Problem, match="their angles are not known"):
        read(70)


def four_axes(path, layout):
    if layout == "nxtomo":
        frames = np.concatenate([np.full((5, 2, 5, 7), 99, "u2"), FRAMES], axis=1)
        keys, angles = np.tile([1, 1] + [0] * 12, (5, 1)), np.c_[np.zeros((5, 2)), GOING_ON.reshape(5, 12)]
        return nxtomo(path, data=frames, image_key=keys, angles=(angles, "degree"))
    if layout == "nxtomo with flat lists":
        return nxtomo(path, data=FRAMES, image_key=np.zeros(60, int), angles=(GOING_ON, "degree"))
    ids = {"defaults/NDArrayUniqueId": 1 + STEPS.reshape(5, 12)}
    return dxchange(path, ids, data=FRAMES, theta=(GOING_ON, "deg"), data_white=np.full((5, 2, 5, 7), 99, "u2"))


@pytest.mark.parametrize("layout", ["nxtomo", "nxtomo with flat lists", "dxchange"])
def test_time_steps_are_joined_or_selected_in_every_stack_and_list(h5, layout):
    path, beam = four_axes(h5, layout), {"flat_value": 99} if "lists" in layout else {}
    assert_windows(volumes(path, window=12, **beam), STEPS.reshape(5, 12), GOING_ON)
    assert_windows(volumes(path, select="axis0=3", **beam), [range(36, 48)], GOING_ON)


def test_a_selected_time_step_goes_by_its_own_frame_ids(h5):
    ids = np.delete(np.arange(65).reshape(5, 13), 4, axis=1)
    write_hdf5(rotating(h5, FRAMES, 13), {"defaults/NDArrayUniqueId": 1 + ids.ravel()}, "a")
    assert Read(h5, select="axis0=2").settings.angles_deg == tuple(ids[0] * 15.0)


@pytest.mark.parametrize("angles", [STEPS % 12 * 360 / 11, (STEPS - STEPS // 12) * 180 / 11], ids=["turns", "halves"])
def test_each_time_step_may_have_both_its_end_points(h5, angles):
    assert_windows(volumes(dxchange(h5, data=FRAMES, theta=(angles, "deg")), window=12), STEPS.reshape(5, 12), angles)


@pytest.mark.parametrize("choice", [{"turn": 4}, {"pick_projections": tuple(range(48, 60))}])
def test_one_height_of_several_is_a_scan_of_its_own(h5, choice):
    nxtomo(h5, data=numbered(60), image_key=np.zeros(60, int), angles=(AGAIN, "degree"))
    write_hdf5(h5, {"entry0000/sample/z_translation": (STEPS // 12 * 1.0, "mm")}, "a")
    scan = Read(h5, flat_value=99, pixel_size_um=2, **choice)
    assert (scan.projections[:, 0, 0] - 1).tolist() == list(range(48, 60))
    assert scan.settings.metadata["stage_z_mm"] == 4
    with pytest.raises(Problem, match="--helical"):
        Read(h5, flat_value=99, pixel_size_um=2, pick_projections=tuple(range(40, 52)))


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


@pytest.mark.parametrize("planned", [13, 24, 48])
def test_a_plan_that_is_too_short_for_the_written_stack_is_that_of_one_step(h5, planned):
    dxchange(h5, data=FRAMES, theta=(np.arange(planned) * 7.5, "deg"))
    assert Read(h5, select="axis0=1", stopped_early=True).settings.angles_deg == tuple(np.arange(12) * 7.5)
    lacking(h5, range(planned, 60), np.arange(planned) * 7.5)
    if planned >= 24:
        assert Read(h5, select="axis0=1", stopped_early=True).settings.angles_deg == tuple(np.arange(12, 24) * 7.5)


def test_a_table_with_as_many_values_as_the_stack_has_frames_is_not_taken_for_their_list(h5):
    write_hdf5(four_axes(h5, "nxtomo with flat lists"), {"entry0000/sample/y_translation": np.zeros((12, 5))}, "a")
    assert_windows(volumes(h5, select="axis0=3", flat_value=99), [range(36, 48)], GOING_ON)


@pytest.mark.parametrize("as_a_list", [True, False])
@pytest.mark.parametrize("turns_on", [True, False])
@pytest.mark.parametrize("step", [1, 2])
def test_a_selected_time_step_is_not_turned_against_the_others(h5, as_a_list, turns_on, step):
    degrees = np.arange(120) * 1.5 + 180 * turns_on * np.arange(4)[:, None]
    pictured(h5, degrees, 120, as_a_list)
    if turns_on and step == 1:
        with pytest.raises(Problem, match="the stage turned on"):
            Read(h5, select=f"axis0={step}", flat_value=9000)
    else:
        settings = Read(h5, select=f"axis0={step}", flat_value=9000).settings
        np.testing.assert_allclose(np.mod(settings.angles_deg, 360), degrees[step] % 360)


@pytest.mark.parametrize("choices", [{"window": 120}, {"select": "axis0=1"}])
@pytest.mark.parametrize("as_a_list", [True, False])
def test_one_time_steps_plan_is_not_used_for_a_stage_that_goes_back_and_forth(h5, choices, as_a_list):
    there = np.arange(120) * 1.5
    with pytest.raises(Problem, match="went back and forth"):
        Read(pictured(h5, np.array([there, there[::-1]] * 2), 120, as_a_list), flat_value=9000, **choices)


def test_a_series_keeps_angles_that_are_a_little_uneven(h5):
    (true := GOING_ON.copy())[15:20] += 2.5
    with open_scan(dxchange(h5, data=numbered(60), theta=(true, "deg")), Choices(window=12)) as scan:
        np.testing.assert_allclose([scan.volume(k).settings.angles_deg for k in range(5)], true.reshape(5, 12))


@pytest.mark.parametrize("start", [0, 720_000.7])
def test_a_series_takes_rounded_angles_for_even_steps_after_any_number_of_turns(h5, start):
    true = start + STEPS * 0.1234
    settings = Read(
        dxchange(h5, data=numbered(60), theta=(true.round(2), "deg")), window=12, angle_units="degrees"
    ).settings
    assert not settings.measured_angles
    np.testing.assert_allclose(settings.volume(4).angles_deg, true[48:] % 360, atol=0.002)


@pytest.mark.parametrize("labels", ["time:y:theta:x", "y:x:time:theta", "time:theta:x:y"])
def test_the_labels_of_four_axes_are_followed(h5, labels):
    order = ["time", "theta", "y", "x"]
    dxchange(h5, data=FRAMES.transpose([*map(order.index, labels.split(":"))]), theta=(GOING_ON, "deg"))
    with h5py.File(h5, "a") as file:
        file["exchange/data"].attrs["axes"] = labels
    np.testing.assert_array_equal(Read(h5, select=f"axis{labels.split(':').index('time')}=3").projections, FRAMES[3])
    np.testing.assert_array_equal(Read(h5, window=12).projections, numbered(60))


def test_the_order_that_imagej_states_is_followed(tmp_path):
    about = "ImageJ=1.54\nimages=48\nchannels=2\nslices=12\nframes=2\nhyperstack=true\norder=zct\n"
    tifffile.imwrite(stack := tmp_path / "a.tif", numbered(48), description=about, metadata=None)
    found = Read(stack, select="time=0,channel=1", angle_range=(0, 165), flat_value=99)
    np.testing.assert_array_equal(found.projections, numbered(48)[12:24])


@pytest.mark.parametrize("is_retaken", [False, True])
@pytest.mark.parametrize("bad", [0, 16, 35])
def test_an_invalid_frame_keeps_its_place_in_a_series_unless_it_was_taken_again(h5, is_retaken, bad):
    taken = np.r_[0 : bad + 1, bad + 1 - is_retaken : 36]
    nxtomo(h5, data=numbered(36)[taken], image_key=3 * (np.arange(len(taken)) == bad), angles=(taken * 15.0, "deg"))
    found = Read(h5, window=12, flat_value=99).projections
    np.testing.assert_array_equal(found, numbered(36) * ((np.arange(36) != bad) | is_retaken)[:, None, None])


def test_the_motors_of_a_mosaic_are_not_taken_for_its_rows_and_columns(h5):
    with h5py.File(dxchange(h5, data=numbered(48).reshape(2, 2, 12, 5, 7)), "a") as file:
        file["exchange"].attrs["axes"] = ["y_translation", "x_translation", "rotation_angle", ".", "."]
    np.testing.assert_array_equal(Read(h5, select="axis0=0,axis1=1").projections, numbered(48)[12:24])
