"""A scan that stopped early gets its own angles or is refused, whatever its list covers and wherever that ends."""

import itertools

import h5py
import numpy as np
import pytest

from slicefarm.model.errors import Problem
from slicefarm.sources.files.fills import unlikely_fills
from tests.sources.scan_files import (
    ANGLES,
    KEYS,
    PROJECTIONS,
    STACK,
    Read,
    dxchange,
    nxtomo,
    tiff_folder,
    tiffs,
    write_hdf5,
)
from tests.sources.test_growing import add_series, with_filled_angles

PICKED = {"darks": "0:2", "flats": "2:4"}
LISTS = {
    "projections": ANGLES,
    "a stage that waits": np.r_[0, 0, 0, 0, ANGLES],
    "a stage that is parked": np.r_[-20, -20, 90, 90, ANGLES],
    "a stage that runs up": np.arange(-4, 12) * 15.0,
}


def picked_from_a_stack(path, room, written, angles):
    data = {"shape": (room or written, 5, 7), "dtype": "u2", "chunks": (1, 5, 7)}
    with h5py.File(dxchange(path, data=data, data_white=None, data_dark=None, theta=(angles, "degrees")), "a") as file:
        file["exchange/data"][:written] = STACK[:written]
    return PICKED


def text_list(path, angles):
    np.savetxt(name := path.with_name("list.txt"), angles, header="degrees")
    return {"angles": str(name)}


def picked_with_a_text_list(path, room, written, angles):
    return picked_from_a_stack(path, room, written, [1, 2]) | text_list(path, angles)


def keyed_with_a_text_list(path, room, written, angles):
    data = {"shape": (room or written, 5, 7), "dtype": "u2", "chunks": (1, 5, 7)}
    with h5py.File(nxtomo(path, data=data, image_key=KEYS[: room or written], angles=None), "a") as file:
        file["entry0000/instrument/detector/data"][:written] = STACK[:written]
    return text_list(path, angles)


def as_advised(path, covered, **choices):
    """Adds each flag that a refusal names, if it is true of the scan."""
    true = {f"--angles-of {covered}": {"angles_of": covered}, "--stopped-early": {"stopped_early": True}}
    try:
        return Read(path, **choices)
    except Problem as problem:
        more = {name: value for flag, one in true.items() if flag in str(problem) for name, value in one.items()}
        if more.items() <= choices.items():
            raise
    return as_advised(path, covered, **choices | more)


@pytest.mark.parametrize("listed", LISTS)
@pytest.mark.parametrize("layout", [picked_from_a_stack, picked_with_a_text_list, keyed_with_a_text_list])
def test_the_advice_for_a_stopped_stack_shifts_no_angle(h5, layout, listed):
    covered = "projections" if listed == "projections" else "frames"
    for room, written, cut in itertools.product([None, 16, 20], [11, 12, 15, 16], [0, 1, 4]):
        choices = layout(h5, room, written, LISTS[listed][: len(LISTS[listed]) - cut])
        if written + cut <= 16:
            assert as_advised(h5, covered, **choices).is_the_scan(slice(written - 4))
        elif (listed, written + cut) != ("a stage that runs up", 20):  # That is a sound list of other angles.
            with pytest.raises(Problem, match="--angles"):
                as_advised(h5, covered, **choices)


@pytest.mark.parametrize("listed", ["projections", "a stage that waits", "a stage that is parked"])
@pytest.mark.parametrize("layout", [picked_from_a_stack, picked_with_a_text_list, keyed_with_a_text_list])
@pytest.mark.parametrize("room", [None, 20])
def test_a_whole_scan_needs_no_word_on_what_its_list_covers(h5, layout, listed, room):
    assert Read(h5, **layout(h5, room, 16, LISTS[listed])).is_the_scan()


@pytest.mark.parametrize("listed", ["projections", "a stage that waits", "a stage that is parked"])
def test_the_advice_for_a_stopped_folder_shifts_no_angle(tmp_path, listed):
    for file in tiff_folder(tmp_path, angles=LISTS[listed]).glob("proj_1?.tif"):
        file.unlink()
    read = as_advised(tmp_path, "projections" if listed == "projections" else "frames")
    assert read.is_the_scan(slice(10)) and read.settings.lost_frames == 2


def test_half_a_scan_of_repeated_exposures_is_no_log_of_the_stage(tmp_path):
    read = as_advised(tiff_folder(tmp_path, angles=np.repeat(ANGLES, 2)), "projections")
    assert read.settings.angles_deg == tuple(np.repeat(ANGLES[:6], 2))


def test_a_lost_file_before_picked_flats_shifts_no_angle(tmp_path):
    tiffs(tmp_path, "img_{}.tif", np.concatenate([PROJECTIONS[:6], STACK[:4], PROJECTIONS[6:]]))
    np.savetxt(tmp_path / "angles.txt", np.r_[ANGLES[:6], [0] * 4, ANGLES[6:]])
    (tmp_path / "img_2.tif").unlink()
    assert Read(tmp_path, darks="5:7", flats="7:9").is_the_scan(np.arange(12) != 2)


@pytest.mark.parametrize("fill", [0, -1, -9999])
@pytest.mark.parametrize(
    "angles", [ANGLES, ANGLES - 90, ANGLES - 82, ANGLES - 85, ANGLES + 15, ANGLES[::-1], ANGLES * 7 % 180]
)
def test_an_angle_that_was_never_written_is_not_used(h5, angles, fill):
    for gap in np.s_[:0], np.s_[:1], np.s_[:3], np.s_[3:4], np.s_[5:8], np.s_[7:], np.s_[11:]:
        (stored := angles.copy())[gap] = fill
        dxchange(h5, theta={"data": stored, "fillvalue": fill})
        try:
            found = Read(h5, angle_units="degrees").settings.angles_deg
        except Problem as problem:
            assert "never written" in str(problem) and not np.array_equal(stored, angles)
            found = Read(h5, **text_list(h5, angles)).settings.angles_deg
        assert np.abs(found - angles).max() <= (16 if gap == np.s_[:1] else 1)


@pytest.mark.parametrize(
    "angles",
    [
        np.r_[0, 0, 0, 1, 5, ANGLES[1:8]],
        np.repeat(ANGLES[:6] * 2 - 60, 2),
        np.tile(ANGLES[:6] * 2, 2),
        (ANGLES + 195) % 360,
        np.r_[ANGLES[:9], 180, 90, 0],
        np.r_[ANGLES[5::-1], ANGLES[:6]] * 2,
        ANGLES[[0, 6, 3, 9, 1, 7, 4, 10, 2, 8, 5, 11]] - 90,
    ],
    ids=[
        "a stage at rest",
        "repeated exposures",
        "two passes",
        "an encoder that wraps",
        "the way back",
        "there and back",
        "shuffled",
    ],
)
def test_zeros_that_the_other_angles_lead_to_are_believed(h5, angles):
    assert Read(dxchange(h5, theta=(angles, "degrees"))).settings.angles_deg == tuple(angles)


@pytest.mark.parametrize("count", [1500, 2000, 2500, 3001, 4000, 7000])
@pytest.mark.parametrize("jitter", [0, 0.003])
def test_rounded_or_measured_angles_may_pass_through_zero(count, jitter):
    angles = np.arange(count) * 180 / count - 90
    angles = angles + np.random.default_rng(count).normal(0, jitter, count) if jitter else angles.round(1)
    angles -= angles[count // 2]
    assert unlikely_fills(angles, np.arange(count), [0.0]) == []


@pytest.mark.parametrize("lacking", [1, 2, 3])
@pytest.mark.parametrize("way", [1, -1])
def test_a_scan_from_zero_may_lack_its_next_projections(h5, lacking, way):
    came = np.delete(np.arange(12), np.s_[1 : 1 + lacking])
    read = Read(dxchange(h5, data=PROJECTIONS[came], theta=(angles := way * ANGLES[came], "degrees")))
    assert read.settings.angles_deg == tuple(angles)
    assert f"leave 0 by {lacking + 1} steps" in read.notes


@pytest.mark.parametrize("steps", [0.6, 1.5, 4, 5, -3, -4])
def test_a_first_zero_that_the_next_angles_do_not_lead_from_is_used_only_if_the_user_says_so(h5, steps):
    with pytest.raises(Problem, match=r"angle 0 to projections 0,.*--trust-angles"):
        Read(dxchange(h5, theta=(angles := np.r_[0, ANGLES[1:] + 15 * steps], "degrees")))
    assert Read(h5, trust_angles=True).settings.angles_deg == tuple(angles)


def test_a_theta_that_is_too_long_needs_a_flag_if_no_flats_or_darks_show_the_end(h5):
    ids = {"defaults/NDArrayUniqueId": np.arange(1, 11), "defaults/HDF5FrameLocation": [b"/exchange/data"] * 10}
    dxchange(h5, ids, data=PROJECTIONS[:10], data_white=None, data_dark=None)
    with pytest.raises(Problem, match=r"12 angles for 10 projections.*--stopped-early"):
        Read(h5, flat_value=3000)
    assert Read(h5, flat_value=3000, stopped_early=True).settings.angles_deg == tuple(ANGLES[:10])


def test_a_long_first_step_needs_no_flag_if_the_ids_explain_it(h5):
    came = np.delete(np.arange(12), 1)
    dxchange(h5, {"defaults/NDArrayUniqueId": came + 1}, data=PROJECTIONS[came], theta=(ANGLES[came], "degrees"))
    assert Read(h5).is_the_scan(came)


def test_a_last_view_at_zero_is_used_if_the_user_says_so(h5):
    with pytest.raises(Problem, match=r"angle 0 to projections 11,.*--trust-angles"):
        Read(dxchange(h5, theta=(angles := np.r_[ANGLES[:11], 0], "degrees")))
    assert Read(h5, trust_angles=True).settings.angles_deg == tuple(angles)


def test_the_fill_value_of_a_source_with_one_written_angle_is_not_used(h5):
    with pytest.raises(Problem, match="-9999 to projections 7 to 11"):
        Read(with_filled_angles(h5, 1), angle_units="degrees")


def test_a_source_of_angles_with_no_storage_is_not_read_as_zeros(h5):
    add_series(dxchange(h5, theta=None), "theta", ANGLES, 6)
    write_hdf5(h5.with_name("part_1.h5"), {"theta": {"shape": (6,), "dtype": "f8"}})
    with pytest.raises(Problem, match="projection 6 the angle nan"):
        Read(h5, angle_units="degrees", trust_angles=True)
