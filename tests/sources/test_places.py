"""A frame keeps its planned place, or the file is refused."""

import datetime
import json

import h5py
import numpy as np
import pytest
import tifffile

from slicefarm.model.errors import Problem
from slicefarm.model.flips import FLIPPED_BACK
from slicefarm.sources.dxchange import RECORDED
from tests.sources.scan_files import (
    ANGLES,
    DARKS,
    FLATS,
    KEYS,
    PROJECTIONS,
    STACK,
    STACK_ANGLES,
    Read,
    dxchange,
    nxtomo,
    tiffs,
)

RANGE = {"angle_range": (0, 165)}
LEVEL = {"flat_value": 5000}


def paged(folder, files):
    """`files` has the projections of each file, by its number."""
    for number, some in files.items():
        tifffile.imwrite(folder / f"rock_{number:04}.tif", PROJECTIONS[list(some)], photometric="minisblack")
    return folder


@pytest.mark.parametrize("numbers", [(0, 1, 3), (1, 2, 4), (0, 3, 9)])
@pytest.mark.parametrize("last", [(9, 10, 11), (9, 10)])
def test_a_missing_file_of_many_pages_is_so_many_lost_frames(tmp_path, numbers, last):
    folder = paged(tmp_path, dict(zip(numbers, [range(3), range(3, 6), last], strict=True)))
    np.savetxt(listed := tmp_path / "planned.txt", ANGLES[: last[-1] + 1], header="degrees")
    for choices in ({"angle_range": (0, ANGLES[last[-1]])}, {"angles": str(listed)}):
        settings = Read(folder, projections="rock_*", **LEVEL, **choices).settings
        np.testing.assert_allclose(settings.angles_deg, ANGLES[[*range(6), *last]])
        assert settings.lost_frames == 3


@pytest.mark.parametrize("numbers", [(0, 1, 2), (0, 2, 7)])
def test_files_of_unlike_lengths_need_no_flag_if_none_is_missing(tmp_path, numbers):
    folder = paged(tmp_path, dict(zip(numbers, [range(2), range(2, 7), range(7, 12)], strict=True)))
    np.testing.assert_allclose(Read(folder, **LEVEL, **RANGE).settings.angles_deg, ANGLES)


def test_a_gap_among_files_of_unlike_lengths_is_refused(tmp_path):
    folder = paged(tmp_path, {0: [0], 1: [1, 2], 2: [3], 4: [9, 10, 11]})
    np.savetxt(listed := tmp_path / "planned.txt", ANGLES, header="degrees")
    for choices in (RANGE, {"angles": str(listed), "stopped_early": True}):
        with pytest.raises(Problem, match=r"after rock_0002\.tif"):
            Read(folder, **LEVEL, **choices)


def clocked(folder, seconds, counter=True, start="13:59:51"):
    began = datetime.datetime.fromisoformat(f"2024-03-05 {start}")
    for index, second in seconds.items():
        clock = f"{began + datetime.timedelta(seconds=second):%H%M%S}"
        tifffile.imwrite(folder / f"rock_{clock}{f'_{index:04}' * counter}.tif", PROJECTIONS[index])
    return folder


@pytest.mark.parametrize("start", ["13:59:51", "13:20:01", "23:59:55"])
@pytest.mark.parametrize(("step_s", "counter"), [(1, True), (1.3, True), (20, True), (1, False), (2.5, False)])
def test_a_clock_in_the_names_loses_no_frame(tmp_path, step_s, counter, start):
    read = Read(clocked(tmp_path, {k: k * step_s for k in range(12)}, counter, start), **LEVEL, **RANGE)
    np.testing.assert_array_equal(read.projections, PROJECTIONS)
    np.testing.assert_allclose(read.settings.angles_deg, ANGLES)
    assert not read.settings.lost_frames


def test_the_counter_beside_a_clock_shows_what_was_lost(tmp_path):
    kept = [0, 1, 2, 5, 6, 7, 8, 9, 10, 11]
    settings = Read(clocked(tmp_path, {k: 2.5 * k for k in kept}), **LEVEL, **RANGE).settings
    np.testing.assert_allclose(settings.angles_deg, ANGLES[kept])


def test_a_clock_alone_cannot_tell_a_loss_from_a_pause(tmp_path):
    with pytest.raises(Problem, match="unevenly"):
        Read(clocked(tmp_path, {k: 2 * k + 6 * (k > 7) for k in range(12)}, counter=False), **LEVEL, **RANGE)


def test_two_counters_that_disagree_are_refused(tmp_path):
    tiffs(tmp_path, "rock_{}.tif", PROJECTIONS, [f"{5 * (k + (k > 7)):03}_{k:02}" for k in range(12)])
    with pytest.raises(Problem, match="disagree"):
        Read(tmp_path, **LEVEL, **RANGE)


def with_ids(path, ids, after=()):
    """Two darks and two flats come first, with the ids 1 to 4."""
    places = [b"/exchange/data_dark"] * 2 + [b"/exchange/data_white"] * 2 + [b"/exchange/data"] * len(ids)
    more = {
        "defaults/NDArrayUniqueId": [1, 2, 3, 4, *ids, *after],
        "defaults/HDF5FrameLocation": places + [b"/exchange/data_white"] * len(after),
    }
    return lambda kept, **changes: dxchange(path, more, data=PROJECTIONS[kept], **changes)


@pytest.mark.parametrize("kept", [range(3, 12), range(2, 11), range(9)])
@pytest.mark.parametrize("from_the_stage", [False, True])
def test_ids_beside_the_flats_show_which_end_was_lost(h5, kept, from_the_stage):
    with_ids(h5, [5 + k for k in kept], after=[17])(kept, **{"theta": None} if from_the_stage else {})
    with h5py.File(h5, "a") as file:
        for name, value in {"rotation_start": 0, "rotation_step": 15, "num_angles": 12}.items():
            file[f"process/acquisition/rotation/{name}"] = [value]
    read = Read(h5)
    assert read.is_the_scan(kept)
    assert read.settings.lost_frames == 3


def test_a_jump_before_the_first_projection_that_fits_nothing_is_refused(h5):
    with_ids(h5, range(50, 59))(range(9))
    with pytest.raises(Problem, match="first or the last"):
        Read(h5)
    assert Read(h5, stopped_early=True).is_the_scan(range(9))


def test_a_series_that_starts_late_is_not_just_told_that_it_stopped_early(tmp_path):
    tiffs(tmp_path, "rock_{:04}.tif", PROJECTIONS[3:], range(3, 12))
    np.savetxt(tmp_path / "angles.txt", ANGLES, header="degrees")
    with pytest.raises(Problem, match="begin at 3"):
        Read(tmp_path, **LEVEL)


def test_a_range_is_not_stretched_over_invalid_frames(h5):
    keys = KEYS.copy()
    keys[[7, 8]] = 3
    with pytest.raises(Problem, match="7 to 8"):
        Read(nxtomo(h5, image_key=keys), **RANGE)
    assert Read(h5).is_the_scan(np.delete(range(12), [3, 4]))


def test_a_range_leaves_the_gaps_in_nxtomos_sequence_numbers(h5):
    kept = np.delete(range(16), [7, 8])
    nxtomo(h5, data=STACK[kept], image_key=KEYS[kept], angles=(STACK_ANGLES[kept], "degree"), sequence_number=kept)
    read = Read(h5, **RANGE)
    assert read.is_the_scan(kept[4:] - 4)
    assert read.settings.lost_frames == 2


@pytest.mark.parametrize(
    "words", [("Flat_Before", "Flat_After"), ("preflat", "postflat"), ("ref_start", "ref_end"), ("flat", "final_flat")]
)
@pytest.mark.parametrize("flats", [None, "*/rock_9*.tif"])
def test_opening_flats_come_before_closing_ones_whatever_the_alphabet(tmp_path, words, flats):
    tiffs(tmp_path, "Tomo/rock_{}.tif", PROJECTIONS, [f"0{k:02}" for k in range(12)])
    for word, flat in zip(words, FLATS, strict=True):
        tiffs(tmp_path, f"{word}/rock_{{}}.tif", [flat], [900])
    np.testing.assert_array_equal(Read(tmp_path, **RANGE, flats=flats, closing_flats=1).flats, FLATS)


def test_closing_flats_are_refused_if_the_names_do_not_say_which_they_are(tmp_path):
    tiffs(tmp_path, "rock_{}.tif", PROJECTIONS)
    tiffs(tmp_path, "flat_{}_0.tif", FLATS, ["vorher", "nachher"])
    assert Read(tmp_path, **RANGE, flats="flat_*").settings.flats == 2
    with pytest.raises(Problem, match="which came last"):
        Read(tmp_path, **RANGE, flats="flat_*", closing_flats=1)


@pytest.mark.parametrize(("opening", "closing"), [(400, 400), (100, 450), (700, 30)])
def test_closing_flats_are_counted_before_they_are_thinned(h5, opening, closing):
    read = Read(dxchange(h5, data_white=np.repeat(FLATS, [opening, closing], axis=0)), closing_flats=closing)
    count = read.settings.closing_flats
    np.testing.assert_array_equal(read.flats, np.repeat(FLATS, [500 - count, count], axis=0))
    np.testing.assert_array_equal(read.darks, DARKS)


def mounted(path, system, **flips):
    with h5py.File(path, "a") as file:
        group = file.create_group("entry0000/instrument/detector/transformations")
        group.create_dataset("gravity", data=np.nan).attrs.update(transformation_type="translation", vector=[0, 0, -1])
        for name, degrees in flips.items():
            vector = [int(name[1] == axis) for axis in "xyz"]
            group.create_dataset(name, data=degrees).attrs.update(transformation_type="rotation", vector=vector)
        if system:
            file["entry0000"].attrs["NeXus_Coordinate_System"] = system
    return path


@pytest.mark.parametrize(
    ("system", "flips", "axes"),
    [
        ("", {"ry": 0, "rz": 180}, (2,)),
        ("", {"ry": 180}, (1,)),
        ("", {"ry": 180, "rz": 180}, (1, 2)),
        ("ESRF", {"rz": 180}, (2,)),
        ("McStas", {"rx": 0, "ry": 180}, (2,)),
        ("McStas", {"rx": 180, "ry": 0}, (1,)),
        ("Other", {"rx": 0}, ()),
    ],
)
def test_flips_are_undone_in_the_files_own_axes(h5, system, flips, axes):
    assert Read(mounted(nxtomo(h5, data=np.flip(STACK, axes)), system, **flips)).is_the_scan()


@pytest.mark.parametrize(("system", "flips"), [("", {"rx": 0, "ry": 180}), ("Other", {"rz": 180})])
def test_a_flip_in_unknown_axes_is_refused(h5, system, flips):
    with pytest.raises(Problem, match="NeXus_Coordinate_System"):
        Read(mounted(nxtomo(h5), system, **flips))


@pytest.mark.parametrize("kept", [np.arange(12), np.delete(range(12), [3, 4])])
def test_exported_frames_that_also_lack_their_last_take_a_range(h5, kept):
    dxchange(h5, {RECORDED: '{"lost_frames": 7}'}, data=PROJECTIONS[kept], theta=(ANGLES[kept] * 1.1, "degrees"))
    assert Read(h5, **RANGE).is_the_scan(kept)


@pytest.mark.parametrize(("blanks", "is_wide"), [("", True), (', "blank_projections": []', False)])
def test_frames_that_0_7_exported_keep_their_width_despite_skips(h5, blanks, is_wide):
    recorded = f'{{"center": 1, "skip_projections": [7, 8, 9, 10, 11]{blanks}}}'
    settings = Read(dxchange(h5, {RECORDED: recorded}, theta=(ANGLES * 2, "degrees"))).settings
    assert (settings.slice_columns > settings.columns) == is_wide


def test_a_counter_beside_the_angles_gives_the_order_taken(tmp_path):
    tiffs(tmp_path, "rock_{}deg.tif", PROJECTIONS[::-1], [f"{k:02}_{a:.1f}" for k, a in enumerate(ANGLES[::-1])])
    read = Read(tmp_path, **LEVEL, **RANGE)
    assert angles_by_frame(read) == ANGLES.tolist() == list(read.settings.angles_deg[::-1])


def test_an_encoders_angles_beside_a_counter_take_a_range(tmp_path):
    read = ANGLES + np.random.default_rng(0).uniform(-2.5, 2.5, 12) + 3
    tiffs(tmp_path, "rock_{}deg.tif", PROJECTIONS, [f"{k:02}_{angle:.2f}" for k, angle in enumerate(read)])
    assert angles_by_frame(Read(tmp_path, **LEVEL, **RANGE)) == ANGLES.tolist()


def test_a_clock_shows_where_a_short_counter_wraps(tmp_path):
    stamps = [f"{1400 + k // 20}_{(70 + k) % 100:02}" for k in range(72)]
    tiffs(tmp_path, "rock_{}.tif", frames := PROJECTIONS[np.arange(72) % 12], stamps)
    read = Read(tmp_path, **LEVEL, **RANGE)
    assert not read.settings.lost_frames
    np.testing.assert_array_equal(read.projections, frames)


def test_exported_frames_keep_their_gaps_under_another_range(h5):
    kept = np.delete(range(12), [3, 4])
    dxchange(h5, {RECORDED: '{"lost_frames": 2}'}, data=PROJECTIONS[kept], theta=(ANGLES[kept] * 1.1, "degrees"))
    read = Read(h5, **RANGE)
    assert read.is_the_scan(kept)
    assert read.settings.lost_frames == 2


@pytest.mark.parametrize(("title", "cell"), [("frame", "{}"), ("file", "rock_{}.tif"), ("", "data/rock_{}.tif")])
@pytest.mark.parametrize("lines", [range(11, -1, -1), sorted(range(12), key=str)])
def test_a_table_that_names_its_frames_may_be_in_any_order(tmp_path, title, cell, lines):
    tiffs(tmp_path, "rock_{}.tif", PROJECTIONS)
    text = "".join(f"{cell.format(k)},{ANGLES[::-1][k]}\n" for k in lines)
    (tmp_path / "angles.csv").write_text(f"{title},angle (deg)\n" * bool(title) + text)
    assert angles_by_frame(Read(tmp_path, **LEVEL)) == ANGLES[::-1].tolist()


def angles_by_frame(read):
    angles = {frame.tobytes(): angle for frame, angle in zip(read.projections, read.settings.angles_deg, strict=True)}
    return [round(angles[frame.tobytes()], 6) for frame in PROJECTIONS if frame.tobytes() in angles]


@pytest.mark.parametrize("pattern", ["rock_{:06.2f}deg.tif", "rock_{:.1f}.tif"])
@pytest.mark.parametrize("ends", [(0, 165), (165, 0)])
def test_files_that_are_named_by_their_angles_keep_their_gaps_in_a_range(tmp_path, pattern, ends):
    kept = np.delete(range(12), [3, 4])
    tiffs(tmp_path, pattern, PROJECTIONS[kept], ANGLES[kept])
    read = Read(tmp_path, **LEVEL, angle_range=ends)
    assert (angles_by_frame(read), read.settings.lost_frames) == (ANGLES[kept].tolist(), 2)


@pytest.mark.parametrize("pattern", ["rock_{0:03}_{1:06.2f}deg.tif", "rock_{1:06.2f}deg.tif"])
@pytest.mark.parametrize("step", [15, 30, -15])
def test_angles_in_names_may_be_modulo_360(tmp_path, pattern, step):
    angles = (100 if step < 0 else 300) + step * np.arange(12.0)
    tiffs(tmp_path, "{}", PROJECTIONS, [pattern.format(k, angle % 360) for k, angle in enumerate(angles)])
    assert angles_by_frame(Read(tmp_path, **LEVEL, angle_range=(angles[0], angles[-1]))) == angles.tolist()


def test_names_with_a_wide_gap_refuse_a_range_that_has_no_room_for_it(tmp_path):
    tiffs(tmp_path, "rock_{:06.2f}deg.tif", PROJECTIONS, (ANGLES * 1.01 + 270) % 360)
    with pytest.raises(Problem, match="do not fit --angle-range 0 165"):
        Read(tmp_path, **LEVEL, **RANGE)


@pytest.mark.parametrize("header", ["angle,I", "projection_angle,time", "angle,projection_intensity"])
@pytest.mark.parametrize("other", [200 - 0.013 * np.arange(12), 9000 - 37 * np.arange(12)])
def test_a_table_is_not_sorted_by_what_was_measured(tmp_path, header, other):
    tiffs(tmp_path, "rock_{}.tif", PROJECTIONS)
    np.savetxt(tmp_path / "angles.csv", np.c_[ANGLES[::-1], other], ["%.1f", "%g"], ",", header=header, comments="")
    assert angles_by_frame(Read(tmp_path, **LEVEL)) == ANGLES[::-1].tolist()


def test_a_counter_that_may_have_gone_once_round_behind_a_clock_is_refused(tmp_path):
    stamps = [f"{1400 + k // 20}_{(70 + k) % 100:02}" for k in range(100)]
    tiffs(tmp_path, "rock_{}.tif", PROJECTIONS[np.arange(100) % 12], stamps)
    with pytest.raises(Problem, match="may have wrapped"):
        Read(tmp_path, **LEVEL, **RANGE)


def test_angles_in_names_that_lie_on_no_grid_refuse_a_range(tmp_path):
    tiffs(tmp_path, "rock_{:.2f}deg.tif", PROJECTIONS, 165 * np.linspace(0, 1, 12) ** 1.7)
    with pytest.raises(Problem, match="not evenly spaced"):
        Read(tmp_path, **LEVEL, **RANGE)


@pytest.mark.parametrize("first", [1_234_000, 20240305135955])
def test_a_gap_in_large_numbers_is_not_passed_over(tmp_path, first):
    numbers = [first + k + 4040 * (first > 1e9 and k > 4) for k in range(12)]
    tiffs(tmp_path, "rock_{}.tif", PROJECTIONS, numbers)
    assert angles_by_frame(Read(tmp_path, **LEVEL, **RANGE)) == ANGLES.tolist()
    (tmp_path / f"rock_{numbers[8]}.tif").unlink()
    with pytest.raises(Problem, match="unevenly"):
        Read(tmp_path, **LEVEL, **RANGE)


@pytest.mark.parametrize("field", [lambda k: f"{400 - k / 2:.1f}K", lambda k: f"{(235957 + k // 2) % 235960:06}"])
def test_the_counter_orders_the_files_and_not_a_number_before_it(tmp_path, field):
    tiffs(tmp_path, "rock_{}.tif", PROJECTIONS, [f"{field(k)}_{k:04}" for k in range(12)])
    assert angles_by_frame(Read(tmp_path, **LEVEL, **RANGE)) == ANGLES.tolist()


def test_two_counters_that_run_against_each_other_are_refused(tmp_path):
    tiffs(tmp_path, "rock_{}.tif", PROJECTIONS, [f"{400 - k}K_{k:04}" for k in range(12)])
    with pytest.raises(Problem, match="disagree"):
        Read(tmp_path, **LEVEL, **RANGE)


def test_frames_are_numbered_as_they_were_taken_so_that_a_rerun_can_take_the_same_list(tmp_path):
    tiffs(tmp_path, "rock_{:06.2f}deg.tif", PROJECTIONS, ANGLES[::-1])
    np.savetxt(tmp_path / "angles.txt", ANGLES[::-1], header="degrees")
    read = Read(tmp_path, **LEVEL)
    assert read.settings.angles_deg == tuple(ANGLES[::-1])
    np.testing.assert_array_equal(read.projections, PROJECTIONS)


def test_flats_of_another_file_are_turned_and_skipped_as_that_file_says(h5, tmp_path):
    raw = nxtomo(h5, data=STACK[:, :, ::-1], x_flipped=True)
    export = dxchange(tmp_path / "export.h5", {RECORDED: json.dumps({"skip_flats": [0], "notes": [FLIPPED_BACK]})})
    as_stored = dxchange(tmp_path / "stored.h5", {RECORDED: "{}"})
    for scan, flats, kept in [
        (export, raw, FLATS),
        (as_stored, raw, FLATS[:, :, ::-1]),
        (raw, f"{export}::/exchange/data_white", FLATS),
        (raw, export, FLATS[1:]),
    ]:
        np.testing.assert_array_equal(Read(scan, flats=str(flats)).flats, kept)
