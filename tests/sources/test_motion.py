"""What files record of the sample's motion, beside flags and flips."""

import h5py
import numpy as np
import pytest

from slicefarm.model.errors import Problem
from slicefarm.model.flips import StoredLens, StoredShifts, upright_for
from slicefarm.model.lens import Lens
from slicefarm.sources.dxchange import write_dxchange
from slicefarm.sources.files import Choices, open_scan
from tests.sources.scan_files import ANGLES, PROJECTIONS, STACK, Read, dxchange, nxtomo, write_hdf5

ROWS, COLUMNS = PROJECTIONS.shape[1:]
SIDEWAYS, RISE = np.arange(12) % 3 * 1.0, ANGLES * -3.6 / 360
GIVEN = tuple((0.5 * k, 0.25) for k in range(12))


def recording(path, system="McStas", high_um=2, **pixels):
    """The picture moves by so many pixels, by the axes of the stage."""
    nxtomo(path, x_pixel_size=(2, "um"), y_pixel_size=(high_um, "um"))
    sizes = {"x": 2, "y": high_um, "z": 2}
    fields = {f"entry0000/sample/{axis}_translation": (-sizes[axis] * some, "um") for axis, some in pixels.items()}
    with h5py.File(write_hdf5(path, fields, "a"), "a") as file:
        file["entry0000"].attrs["NeXus_Coordinate_System"] = system
    return path


@pytest.mark.parametrize("rise", [None, 0, -3.5])
@pytest.mark.parametrize("shifts", [None, (), GIVEN])
def test_a_flag_replaces_only_its_own_part_of_the_record(h5, rise, shifts):
    read = Read(recording(h5, x=SIDEWAYS, y=RISE), helical_rows_per_turn=rise, shifts_px=shifts)
    assert (read.settings.helical_rows_per_turn or 0) == (-3.6 if rise is None else rise)
    assert (read.settings.shifts_px or ()) == (tuple((x, 0) for x in SIDEWAYS) if shifts is None else shifts)
    assert ("are not used" in read.notes) == (shifts is not None)


def test_a_given_helix_replaces_a_small_recorded_rise_too(h5):
    read = Read(recording(h5, x=SIDEWAYS, y=RISE / 4), helical_rows_per_turn=-0.9)
    assert read.settings.shifts_px == tuple((x, 0) for x in SIDEWAYS)


def test_picked_projections_of_a_given_helix_keep_their_moves(h5):
    read = Read(recording(h5, x=SIDEWAYS, y=RISE), helical_rows_per_turn=-3.6, pick_projections=tuple(range(9)))
    assert read.settings.shifts_px == tuple((x, 0) for x in SIDEWAYS)


def test_given_shifts_do_not_hide_a_helix_from_a_pick(h5):
    with pytest.raises(Problem, match="y_translation"):
        Read(recording(h5, y=4 * RISE), shifts_px=GIVEN, pick_projections=tuple(range(9)))


def test_a_move_that_cannot_be_used_beside_a_flag_is_named(h5):
    read = Read(recording(h5, "", x=SIDEWAYS, z=RISE), helical_rows_per_turn=-3.6)
    assert "x_translation moves the sample by 2 pixels, which is not used" in read.notes


@pytest.mark.parametrize("pixel_size_um", [None, 4])
def test_a_rise_is_counted_in_the_pixels_height(h5, pixel_size_um):
    read = Read(recording(h5, high_um=4, y=2 * RISE), pixel_size_um=pixel_size_um)
    assert read.settings.helical_rows_per_turn == (-3.6 if pixel_size_um else -7.2)


def test_the_height_of_a_helix_is_that_at_its_first_projection(h5):
    assert Read(recording(h5, y=np.r_[[0] * 4, RISE - 500])).settings.metadata["stage_y_mm"] == 1


def test_a_centring_stage_is_not_taken_for_moves(h5):
    at = np.radians(ANGLES // 60 * 60)
    with pytest.raises(Problem, match=r"x_translation .*z_translation changes too.*--shifts none"):
        Read(recording(h5, x=6 * np.cos(at), z=6 * np.sin(at)))
    assert not Read(h5, shifts_px=()).settings.shifts_px


def test_steps_in_height_get_advice_that_works(h5):
    with pytest.raises(Problem, match="--pick-projections") as refusal:
        Read(recording(h5, y=ANGLES // 60 * 20))
    assert "NeXus_Coordinate_System" not in str(refusal.value)
    assert Read(h5, pick_projections=(4, 5, 6, 7)).settings.angles == 4


@pytest.mark.parametrize("way", [1, -1])
@pytest.mark.parametrize("gap_deg", [170, 200, 400, 900])
def test_a_helix_keeps_its_own_angles_across_a_gap(h5, way, gap_deg):
    angles = way * (5 + np.arange(12) * 50.0 + gap_deg * (np.arange(12) > 8))
    assert Read(dxchange(h5, theta=(angles, "degrees")), helical_rows_per_turn=1).settings.angles_deg == tuple(angles)


def test_lost_frames_show_how_often_an_encoder_began_again(h5):
    came = np.r_[0:6, 14:20]
    dxchange(h5, {"defaults/NDArrayUniqueId": came + 1}, theta=((5 + np.arange(20) * 50.0) % 360, "degrees"))
    assert Read(h5, helical_rows_per_turn=1).settings.angles_deg == tuple(5 + came * 50.0)


def test_lost_frames_may_have_shifts_too(h5):
    came = np.delete(np.arange(12), [3, 4])
    dxchange(h5, {"defaults/NDArrayUniqueId": came + 1}, data=PROJECTIONS[came])
    assert Read(h5, shifts_px=GIVEN).settings.shifts_px == tuple(GIVEN[k] for k in came)


@pytest.mark.parametrize(("across", "down"), [(False, False), (True, False), (False, True), (True, True)])
def test_files_of_shifts_and_lenses_count_in_the_stored_frames(h5, tmp_path, across, down):
    stored = {"shifts_px": StoredShifts(GIVEN), "distortion": StoredLens(1, 0.5, (1.01,))}
    upright = {
        "shifts_px": tuple((-x if across else x, -y if down else y) for x, y in GIVEN),
        "distortion": Lens(COLUMNS - 2 if across else 1, ROWS - 1.5 if down else 0.5, (1.01,)),
    }

    def taken(path, **choices):
        return {name: getattr(Read(path, **choices).settings, name) for name in stored}

    assert taken(nxtomo(h5, data=STACK, x_flipped=across, y_flipped=down), **stored) == upright
    assert taken(h5, **upright) == upright, "A recipe that is passed on is not flipped again."
    assert upright_for(stored, Read(h5).settings) == upright
    with open_scan(h5, Choices(**stored)) as scan:
        write_dxchange(scan, export := tmp_path / "export.h5")
    assert taken(export) == upright
    assert taken(export, **stored) == upright_for(stored, Read(export).settings) == taken(h5, **stored, as_stored=True)


def test_a_lens_on_a_region_of_the_sensor_is_named(h5):
    dxchange(h5, {"measurement/instrument/detector/roi/min_y": [32]})
    assert "row 32 of the sensor" in Read(h5, distortion=Lens(1, 1, (1,))).notes
    assert Read(h5).notes == ""


def test_a_mask_may_be_named_after_its_field(h5):
    (mask := np.zeros((ROWS, COLUMNS), "i4"))[1, 2] = 8
    assert "has 1 bad pixels" in Read(nxtomo(h5, data_mask=mask)).notes
