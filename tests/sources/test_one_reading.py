"""Input that only resembles an ambiguous kind needs no flag. The rest is refused, with advice that works."""

import numpy as np
import pytest

from slicefarm.model.errors import Problem
from tests.sources.scan_files import Read
from tests.sources.test_angle_units import unitless
from tests.sources.test_tiff_order import DOWN, INTERLACED, UP, read

GAPPED = np.r_[0:100, 700:1000]
EVEN = np.arange(400) * 0.45


@pytest.mark.parametrize("confirmed", [False, True])
@pytest.mark.parametrize(
    "angles", [GAPPED * 0.18, 90 - GAPPED * 0.36 + 0.02 * np.cos(GAPPED)], ids=["planned", "read back"]
)
def test_angles_that_jump_with_the_numbers_show_that_frames_were_lost(tmp_path, angles, confirmed):
    scan, got = read(tmp_path, "s_{:04}.tif", GAPPED, angles, confirmed=confirmed)
    np.testing.assert_allclose(got, angles)
    assert scan.settings.lost_frames == 600


@pytest.mark.parametrize(
    "angles",
    [EVEN, np.r_[0:300, 900:1000] * 0.18, np.r_[0:100, 200:500] * 0.36, np.arange(400) * 111.246 % 180],
    ids=["no jump", "a jump elsewhere", "a shorter jump", "golden"],
)
def test_other_angles_leave_a_wrap_possible(tmp_path, angles):
    with pytest.raises(Problem, match=r"jump from 99 to 700.*renumber.*without a gap.*all 1000"):
        read(tmp_path, "s_{:04}.tif", GAPPED, angles, confirmed=True)


def test_renumbering_settles_a_wrap(tmp_path):
    with pytest.raises(Problem, match="renumber"):
        read(tmp_path, "s_{:04}.tif", np.roll(GAPPED, 300), EVEN)
    for place, number in enumerate(np.roll(GAPPED, 300)):
        (tmp_path / f"s_{number:04}.tif").rename(tmp_path / f"t_{place:04}.tif")
    scan = Read(tmp_path, flat_value=5000)
    np.testing.assert_array_equal(scan.projections[:, 0, 0], np.arange(400) + 1)
    np.testing.assert_allclose(scan.settings.angles_deg, EVEN)


@pytest.mark.parametrize("pattern", ["s_{:04}_25deg.tif", "s_{:03}_00deg.tif"])
@pytest.mark.parametrize("angles", [DOWN * 5, DOWN, DOWN + 0.25, -UP, INTERLACED])
def test_a_counter_that_may_be_an_angle_needs_confirming_unless_the_list_ascends(tmp_path, pattern, angles):
    with pytest.raises(Problem, match=r"ascending order.*confirm with --angles angles\.txt"):
        read(tmp_path, pattern, range(36), angles)
    np.testing.assert_allclose(Read(tmp_path, flat_value=5000, angles="angles.txt").settings.angles_deg, angles)
    np.testing.assert_allclose(read(tmp_path, pattern, range(36), np.sort(angles))[1], np.sort(angles))


def test_a_label_does_not_turn_a_range_round(tmp_path):
    np.testing.assert_allclose(read(tmp_path, "s_{:04}_25deg.tif", range(36), angle_range=(35, 0))[1], DOWN)


@pytest.mark.parametrize("angles", [DOWN * 5, INTERLACED * 2.7])
def test_a_counter_may_be_followed_by_its_angle_in_whole_degrees(tmp_path, angles):
    names = [f"{count:04}_{round(angle)}" for count, angle in enumerate(angles)]
    np.testing.assert_allclose(read(tmp_path, "s_{}deg.tif", names, angles)[1], angles)


@pytest.mark.parametrize(("degrees", "listed"), [(DOWN / 7, DOWN / 7), (DOWN * 5, np.radians(DOWN * 5))])
def test_names_in_degrees_give_a_list_its_unit(tmp_path, degrees, listed):
    scan, got = read(tmp_path, "s_{:.2f}deg.tif", degrees, listed, units="")
    np.testing.assert_allclose(got, degrees)
    assert "named by their angles" in scan.notes


def test_names_without_a_unit_give_none(tmp_path):
    with pytest.raises(Problem, match="looks like radians"):
        read(tmp_path, "s_{:.2f}.tif", UP / 7, UP / 7, units="")


@pytest.mark.parametrize(
    ("angles", "covered"),
    [(np.r_[0:5.05:0.1], "286.5"), (88 + np.radians(UP * 5), "175"), (np.radians(UP * 3 - 50), "105")],
)
def test_a_few_degrees_that_may_be_radians_are_asked_about(h5, angles, covered):
    with pytest.raises(Problem, match=f"covers {covered} degrees, give --angle-units radians"):
        Read(unitless(h5, angles))
    np.testing.assert_allclose(Read(h5, angle_units="radians").settings.angles_deg, np.degrees(angles))
    scan = Read(h5, angle_units="degrees")
    assert scan.settings.angles_deg == tuple(angles)
    assert "--angle-units" not in scan.notes


def test_a_narrow_range_is_not_advised_a_flag_that_it_excludes(h5):
    assert "--angle-units" not in Read(unitless(h5, UP), angle_range=(0, 5)).notes
