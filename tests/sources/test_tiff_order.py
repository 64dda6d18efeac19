"""Each TIFF file gets its own angle, whatever the order of the names."""

import numpy as np
import pytest

from slicefarm.model.errors import Problem
from tests.sources.scan_files import Read, tiffs

UP = np.arange(36.0)
DOWN = UP[::-1]
INTERLACED = np.r_[UP[::2], UP[1::2]]


def read(folder, pattern, numbers, angles=None, **choices):
    """The scan, and the angle that each file got, in the order that they were taken."""
    tiffs(folder, pattern, [np.full((2, 4), k + 1, "u2") for k in range(len(numbers))], numbers)
    if angles is not None:
        np.savetxt(folder / "angles.txt", angles, header=choices.pop("units", "degrees"))
    if choices.pop("confirmed", False):
        choices["angles"] = str(folder / "angles.txt")
    scan = Read(folder, flat_value=5000, **choices)
    return scan, np.array(scan.settings.angles_deg)[np.argsort(scan.projections[:, 0, 0])]


@pytest.mark.parametrize(
    ("pattern", "angles"),
    [
        ("s_{:06.2f}deg.tif", DOWN),
        ("s_{:03.0f}deg.tif", DOWN),
        ("s7_{:.1f}.tif", INTERLACED),
        ("s_{:g}.tif", DOWN - 18),
        ("s_{:.2f}.tif", UP - 40),
        ("s_{:.1f}.tif", DOWN / 3),
        ("s_{:.2f}.tif", UP * 111.246 % 180),
    ],
)
def test_files_that_are_named_by_the_listed_angles_get_those(tmp_path, pattern, angles):
    scan, got = read(tmp_path, pattern, angles, angles)
    np.testing.assert_allclose(got, angles)
    assert "named by their angles" in scan.notes
    assert scan.settings.lost_frames == 0


@pytest.mark.parametrize("mark", "p,")
def test_a_name_may_have_another_decimal_mark(tmp_path, mark):
    names = [f"{angle:.2f}".replace(".", mark) for angle in DOWN * 5]
    np.testing.assert_allclose(read(tmp_path, "s_{}deg.tif", names, DOWN * 5)[1], DOWN * 5)


@pytest.mark.parametrize(
    ("angles", "units"),
    [(np.radians(DOWN), "radians"), (DOWN + 0.01 * np.cos(UP), "degrees"), (np.r_[90, 90, DOWN, 0, 0], "degrees")],
    ids=["radians", "read back", "a log of the stage"],
)
def test_the_list_need_not_spell_the_angles_as_the_names_do(tmp_path, angles, units):
    scan, got = read(tmp_path, "s_{:.2f}deg.tif", DOWN, angles, units=units)
    np.testing.assert_allclose(got, DOWN, atol=0.011)
    assert scan.settings.lost_frames == 0


def test_an_angle_without_its_file_is_a_lost_frame(tmp_path):
    kept = np.delete(DOWN, [0, 7, 35]) / 2
    scan, got = read(tmp_path, "s_{:.1f}.tif", kept, DOWN / 2)
    np.testing.assert_allclose(got, kept)
    assert "3 of 36 projections were lost or never taken (counting from 0: 0, 7, 35)" in scan.notes


def test_a_range_is_matched_to_the_names_too(tmp_path):
    kept = np.delete(DOWN, 7)
    np.testing.assert_allclose(read(tmp_path, "s_{:.2f}deg.tif", kept, angle_range=(35, 0))[1], kept)


@pytest.mark.parametrize("angles", [DOWN, INTERLACED])
def test_a_plain_counter_is_not_taken_for_the_angles(tmp_path, angles):
    scan, got = read(tmp_path, "s_{:03}.tif", range(36), angles)
    np.testing.assert_allclose(got, angles)
    assert "taken as a counter" in scan.notes
    np.testing.assert_allclose(read(tmp_path, "s_{:03}.tif", range(36), angle_range=(35, 0))[1], DOWN)


@pytest.mark.parametrize("angles", [DOWN * 2, INTERLACED * 2])
def test_bare_numbers_that_may_count_or_be_the_angles_are_asked_about(tmp_path, angles):
    with pytest.raises(Problem, match="or a counter"):
        read(tmp_path, "s_{:03}.tif", range(0, 72, 2), angles)
    np.testing.assert_allclose(read(tmp_path, "s_{:03}.tif", range(0, 72, 2), angles, confirmed=True)[1], angles)
    np.testing.assert_allclose(read(tmp_path, "s_{:03}.tif", range(0, 72, 2), angle_range=(70, 0))[1], DOWN * 2)


def test_names_with_other_angles_than_a_descending_list_are_refused(tmp_path):
    with pytest.raises(Problem, match="their order is unknown"):
        read(tmp_path, "s_{:.2f}deg.tif", UP, -UP)
    np.testing.assert_allclose(read(tmp_path, "s_{:.2f}deg.tif", UP, -UP, confirmed=True)[1], -UP)


@pytest.mark.parametrize(
    "numbers",
    [
        np.r_[9990:10000, 0:26],
        np.r_[9999, 0:35],
        np.r_[965:1000, 0],
        np.r_[65530:65536, 0:30],
        np.r_[235950:235960, 0:26],
    ],
)
def test_a_counter_that_wraps_is_followed(tmp_path, numbers):
    scan, got = read(tmp_path, "s_{:04}.tif", numbers, UP)
    np.testing.assert_allclose(got, UP)
    assert "The counter wraps" in scan.notes
    assert scan.settings.lost_frames == 0


def test_frames_may_be_lost_where_the_counter_wraps(tmp_path):
    kept = np.delete(np.arange(36), [9, 10, 20])
    for choices in ({"angles": UP}, {"angle_range": (0, 35)}):
        scan, got = read(tmp_path, "s_{:04}.tif", (kept + 9990) % 10000, **choices)
        np.testing.assert_allclose(got, kept)
        assert scan.settings.lost_frames == 3


@pytest.mark.parametrize(
    ("numbers", "reason"), [(np.r_[4990:5000, 0:26], "jump from 25 to 4990"), (np.r_[9999, 1:36], "have gaps")]
)
def test_a_counter_that_starts_again_in_another_way_is_refused(tmp_path, numbers, reason):
    with pytest.raises(Problem, match=reason):
        read(tmp_path, "s_{:04}.tif", numbers, UP)


def test_numbers_that_jump_to_a_round_one_stay_in_order(tmp_path):
    np.testing.assert_allclose(read(tmp_path, "s_{:05}.tif", np.r_[0:18, 10000:10018], UP)[1], UP)


def test_a_gap_that_may_be_a_wrap_is_refused_unless_the_list_covers_it(tmp_path):
    numbers, planned = np.r_[0:200, 800:1000], np.arange(1000) * 0.18
    for choices in ({"angle_range": (0, 180)}, {"angles": planned[:400], "confirmed": True}):
        with pytest.raises(Problem, match=r"jump from 199 to 800.*wrapped"):
            read(tmp_path, "s_{:03}.tif", numbers, **choices)
    np.testing.assert_allclose(read(tmp_path, "s_{:03}.tif", numbers, planned)[1], planned[numbers])
