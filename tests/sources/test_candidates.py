"""Where files offer several candidates for a scan's frames, or several orders, the user chooses."""

import re

import numpy as np
import pytest
import tifffile

from slicefarm.model.errors import Problem
from tests.sources.scan_files import DARKS, FLATS, PROJECTIONS, Read, tiff_folder, tiffs

RANGE = {"angle_range": (0, 165)}
FOLDERS = ("tomo/frame_{}.tif", "flats/frame_{}.tif", "darks/frame_{}.tif")


def advice(path, flag, **choices):
    """The value that the refusal gives as its example for that flag."""
    with pytest.raises(Problem) as refusal:
        Read(path, **choices)
    return re.findall(rf"{flag} ('[^']+'|[\w=,]+)", str(refusal.value))[-1].strip("'")


def split(folder, names, cuts=(5, 10)):
    tiffs(folder, "flat_{}.tif", FLATS), tiffs(folder, "dark_{}.tif", DARKS)
    tiffs(folder, "{}.tif", np.split(PROJECTIONS, cuts), names, photometric="minisblack")
    return folder


@pytest.mark.parametrize(
    "names",
    [
        ("rock", "rock-file002", "rock-file003"),
        ("rock_MMStack.ome", "rock_MMStack_1.ome", "rock_MMStack_2.ome"),
        ("rock_2_MMStack_Pos0.ome", "rock_2_MMStack_Pos0_1.ome", "rock_2_MMStack_Pos0_2.ome"),
        ("rock", "rock@0001", "rock@0002"),
        ("rock7", "rock7_X2", "rock7_X3"),
        ("rock", "rock (2)", "rock (3)"),
    ],
)
def test_the_first_file_of_a_split_stack_needs_no_number(tmp_path, names):
    assert Read(split(tmp_path, names), **RANGE).is_the_scan()
    for patterns in "rock*", advice(tmp_path / f"{names[0]}.tif", "--projections", **RANGE):
        assert Read(tmp_path, projections=patterns, **RANGE).is_the_scan()
    (tmp_path / f"{names[1]}.tif").unlink()
    for choices in {}, {"projections": "rock*"}:
        with pytest.raises(Problem, match="If they are all of its parts"):
            Read(tmp_path, **choices, **RANGE)


def test_a_lost_part_of_a_split_stack_shifts_no_angle(tmp_path):
    (split(tmp_path, ["a", "a_1", "a_2", "a_3"], (3, 6, 9)) / "a_2.tif").unlink()
    with pytest.raises(Problem, match=r"missing after a_1\.tif"):
        Read(tmp_path, projections="a*", **RANGE)
    (split(tmp_path, ["a", *(f"a_{k}" for k in range(1, 6))], 6) / "a_2.tif").unlink()
    assert Read(tmp_path, projections="a*", **RANGE).is_the_scan(np.r_[:4, 6:12])


@pytest.mark.parametrize("names", [("rock", "rock_1"), ("rock_ch1", "rock_ch2"), ("C1-rock", "C2-rock")])
def test_equally_long_stacks_may_be_two_scans_and_are_joined_only_on_the_users_word(tmp_path, names):
    patterns = advice(split(tmp_path, names, 2), "--projections", **RANGE)
    assert Read(tmp_path, projections=patterns, **RANGE).is_the_scan()


@pytest.mark.parametrize("names", [("a_MMStack.ome", "a_MMStack_1.ome"), ("a_part1", "a_part2"), ("a", "a@0001")])
def test_but_not_if_their_names_call_them_parts(tmp_path, names):
    assert Read(split(tmp_path, names, 2), **RANGE).is_the_scan()


def test_a_pattern_that_matches_series_in_no_known_order_is_refused(tmp_path):
    with pytest.raises(Problem, match=r"order .* is not known: rock_z.tif \(1\), rock_rest.tif"):
        Read(split(tmp_path, ("rock_z", "rock_rest"), [7]), projections="rock*", **RANGE)
    assert Read(tmp_path, projections="rock_z*, rock_r*", **RANGE).is_the_scan()
    with pytest.raises(Problem, match="overlap"):
        Read(tmp_path, projections="rock_z*,rock_?.tif", **RANGE)


def test_a_first_image_without_a_number_is_not_left_out(tmp_path):
    split(tmp_path, ["rock", *(f"rock_{k}" for k in range(1, 12))], 12)
    assert Read(tmp_path, projections=advice(tmp_path, "--projections", **RANGE), **RANGE).is_the_scan()


@pytest.mark.parametrize(
    ("kind", "other", "count"),
    [
        ("flats", "flat_corrected/frame_{}.tif", 12),
        ("flats", "ff_out/frame_{}.tif", 12),
        ("flats", "bkg_{}.tif", 2),
        ("darks", "darks_for_flats/frame_{}.tif", 2),
        ("darks", "darks_old/frame_{}.tif", 2),
        ("darks", "dark_subtracted/frame_{}.tif", 5),
    ],
)
def test_two_series_of_one_kind_are_not_averaged(tmp_path, kind, other, count):
    tiffs(tiff_folder(tmp_path, FOLDERS), other, PROJECTIONS[:count])
    with pytest.raises(Problem, match=rf"{kind}/frame_\*.tif \(2\).*--{kind} 'PATTERN'"):
        Read(tmp_path)
    assert Read(tmp_path, **{kind: f"{kind}/frame_*.tif"}).is_the_scan()
    assert Read(tmp_path, **{kind: kind}).is_the_scan()


@pytest.mark.parametrize(("other", "count"), [("flat_corrected", 5), ("ff_out", 12), ("darks_for_flats", 2)])
def test_nor_is_such_a_series_used_if_it_is_the_only_one(tmp_path, other, count):
    tiffs(tmp_path, FOLDERS[0], PROJECTIONS), tiffs(tmp_path, f"{other}/frame_{{}}.tif", PROJECTIONS[:count])
    with pytest.raises(Problem, match=rf"{other}/frame_\*"):
        Read(tmp_path, **RANGE)


def test_darks_of_two_exposures_are_not_averaged(tmp_path):
    tiffs(tiff_folder(tmp_path, ("p_{}.tif", "flat_{}.tif", "dark_50ms_{}.tif")), "dark_10ms_{}.tif", DARKS // 2)
    with pytest.raises(Problem, match=r"dark_10ms_\*.tif \(2\), dark_50ms_\*.tif"):
        Read(tmp_path)
    assert Read(tmp_path, darks="dark_50ms_*.tif").is_the_scan()


def test_flats_with_darks_of_their_own_are_moved_to_the_projections_dark_level(tmp_path):
    own = np.tile(DARKS[:1] // 3, (3, 1, 1))
    tiffs(tiff_folder(tmp_path, FOLDERS), "darks_for_flats/frame_{}.tif", own)
    read = Read(tmp_path, darks_of_flats="darks_for_flats/*")
    np.testing.assert_array_equal(read.darks, DARKS)
    np.testing.assert_allclose(read.flats - read.darks.mean(axis=0), FLATS - own[0], atol=0.5)


@pytest.mark.parametrize(
    ("options", "axis", "name"),
    [
        ({"imagej": True, "metadata": {"axes": "TCYX"}}, 1, "channel"),
        ({"imagej": True, "metadata": {"axes": "TZYX"}}, 0, "time"),
        ({"imagej": True, "truncate": True, "metadata": {"axes": "ZCYX"}}, 1, "channel"),
        ({"ome": True, "metadata": {"axes": "TCYX"}}, 1, "channel"),
        ({"ome": True, "metadata": {"axes": "CZYX"}, "compression": "zlib"}, 0, "channel"),
        ({}, 1, "axis1"),
    ],
)
def test_one_channel_of_a_stack_must_be_selected(tmp_path, options, axis, name):
    tifffile.imwrite(path := tmp_path / "scan.tif", np.stack([PROJECTIONS, PROJECTIONS + 1], axis), **options)
    choices = {"flat_value": 1, **RANGE}
    assert advice(path, "--select", **choices) == f"{name}=0"
    for k in 0, 1:
        assert np.array_equal(Read(path, select=f"{name}={k}", **choices).projections, PROJECTIONS + k)
    for select, words in (f"{name}=2", "from 0 to 1"), (f"{name}=0,colour=0", "names colour"), ("1", "as in channel=1"):
        with pytest.raises(Problem, match=words):
            Read(path, select=select, **choices)


@pytest.mark.parametrize("options", [{"imagej": True}, {}, {"metadata": None}])
def test_so_must_one_of_files_that_each_hold_one_angle(tmp_path, options):
    for pattern, frames in zip(FOLDERS, (PROJECTIONS, FLATS, DARKS), strict=True):
        tiffs(tmp_path, pattern, np.stack([frames, frames + 1], 1), **options)
    assert Read(tmp_path, select=advice(tmp_path, "--select", **RANGE), **RANGE).is_the_scan()


@pytest.mark.parametrize(
    ("own", "other"),
    [
        ("dark_{}", "dark_old_{}"),
        ("dark_{}", "dark_{}_old"),
        ("dark_exp100_{}", "dark_exp20_{}"),
        ("darks1/{}", "darks2/{}"),
    ],
)
def test_the_patterns_that_a_refusal_lists_each_match_one_set(tmp_path, own, other):
    tiffs(tiff_folder(tmp_path, ("p_{}.tif", "open_beam_{}.tif", f"{own}.tif")), f"{other}.tif", DARKS // 2)
    with pytest.raises(Problem) as refusal:
        Read(tmp_path)
    patterns = re.findall(r"(\S+) \(2\)", str(refusal.value))
    assert {Read(tmp_path, darks=one).darks.tobytes() for one in patterns} == {DARKS.tobytes(), (DARKS // 2).tobytes()}


def test_flats_that_are_numbered_by_the_projection_that_they_follow_are_read_as_they_were_taken(tmp_path):
    flats = np.concatenate([FLATS, FLATS + 1])
    tiffs(tmp_path, "rock{}.tif", PROJECTIONS), tiffs(tmp_path, "ref{}.tif", flats, ["0_00", "1_00", "0_12", "1_12"])
    assert np.array_equal(Read(tmp_path, closing_flats=2, **RANGE).flats, flats)


def test_a_range_is_not_spread_over_the_first_of_equally_long_parts(tmp_path):
    first = split(tmp_path, ["r", "r_1", "r_2"], 3) / "r.tif"
    assert Read(tmp_path, projections=advice(first, "--projections", **RANGE), **RANGE).is_the_scan()
    assert Read(tmp_path, projections="r.tif", flat_value=1, darks="dark_*", **RANGE).settings.angles == 4
    np.savetxt(angles := tmp_path / "own.txt", [0, 45, 90, 135])
    assert Read(first, angles=str(angles), flat_value=1).settings.angles == 4
