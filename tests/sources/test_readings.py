"""Where a file can be read in several ways, the frames show which is right, and the notes say so."""

import numpy as np
import pytest

from slicefarm.model.errors import Problem
from tests.sources.scan_files import Read, dxchange, tiffs

HALF_TURN = np.arange(120) * 1.5
SHOWN = "The frames show how the angles are to be read"


def views(degrees, discs=((14, 9, 9), (-10, -16, 5)), columns=96):
    """Noisy projections of discs, each given as x, y and radius."""
    theta, across = np.radians(degrees)[:, None, None], np.arange(columns) - columns / 2
    squares = (r**2 - (across - x * np.cos(theta) - y * np.sin(theta)) ** 2 for x, y, r in discs)
    depth = sum(np.sqrt(square.clip(0)) for square in squares) * np.ones((1, 4, 1))
    return np.random.default_rng(3).poisson(9000 * np.exp(-0.05 * depth)).astype("u2")


def read(h5, degrees, theta, frames=None, **choices):
    frames = views(degrees) if frames is None else frames
    return Read(dxchange(h5, data=frames, data_white=None, data_dark=None, theta=theta), flat_value=9000, **choices)


SCANS = {
    "half a turn": HALF_TURN,
    "narrow, with jitter": np.arange(130) + 0.02 * np.cos(np.arange(130) ** 2),
    "two turns": np.r_[0:720:4.4],
    "golden": np.arange(150) * 111.2461,
    "rounded golden": np.arange(150) * 137.5,
    "uneven steps": np.arange(150) * 67.123,
    "more than are judged": np.arange(1300) * 180 / 1300,
}


@pytest.mark.parametrize("name", SCANS)
def test_the_frames_tell_radians_from_degrees(h5, name):
    degrees = SCANS[name]
    plain, radians = read(h5, degrees, degrees), read(h5, degrees, np.radians(degrees))
    assert (plain.settings.angles_deg, "taken as degrees" in plain.notes) == (tuple(degrees), True)
    np.testing.assert_allclose(radians.settings.angles_deg, degrees)
    assert f"{SHOWN}: in radians." in radians.notes
    assert "taken as degrees" not in radians.notes


@pytest.mark.parametrize("theta", [(np.radians(HALF_TURN), "degrees"), (HALF_TURN, "rad")])
def test_a_stated_unit_that_the_frames_contradict_is_refused_until_the_user_gives_one(h5, theta):
    with pytest.raises(Problem, match=f"says {theta[1]}, but the frames fit only .* --angle-units"):
        read(h5, HALF_TURN, theta)
    np.testing.assert_allclose(read(h5, HALF_TURN, theta, angle_units="degrees").settings.angles_deg, theta[0])


@pytest.mark.parametrize("count", [451, 1801])
@pytest.mark.parametrize(("last", "unit"), [(180, ""), (204.886, "degrees")])
def test_a_thin_wire_that_moves_by_its_width_does_not_make_degrees_radians(h5, count, last, unit):
    degrees = np.linspace(0, last, count)
    theta, across = np.radians(degrees)[:, None, None], np.arange(2048) - 1024
    discs = (0, 0, 720, 1e-4), (410, 205, 3, 0.5)
    depth = sum(
        2 * mu * np.sqrt((r**2 - (across - x * np.cos(theta) - y * np.sin(theta)) ** 2).clip(0))
        for x, y, r, mu in discs
    )
    frames = np.random.default_rng(3).poisson(9000 * np.exp(-depth).repeat(4, 1)).astype("u2")
    assert read(h5, degrees, (degrees, unit), frames).settings.angles_deg == tuple(degrees)


def test_frames_that_look_alike_from_every_side_settle_nothing(h5):
    frames = views(HALF_TURN, [(0, 0, 20)])
    assert read(h5, HALF_TURN, HALF_TURN, frames).settings.angles_deg == tuple(HALF_TURN)
    with pytest.raises(Problem, match="--angle-units"):
        read(h5, HALF_TURN, np.radians(HALF_TURN), frames)


@pytest.mark.parametrize("step", [1, 1.5, 1.8])
def test_a_sample_that_changes_is_not_explained_by_radians(h5, step):
    degrees = np.arange(200) * step
    for discs in ([(14, 9, 9)], [(20, -12, 6), (-3, 8, 12)], [(-5, 22, 15)]):
        frames = views(degrees, discs)
        frames[100:] = frames[100:, :, ::-1]
        assert read(h5, degrees, degrees, frames).settings.angles_deg == tuple(degrees)


def test_a_sample_that_is_wider_than_the_view_keeps_its_degrees(h5):
    frames = views(HALF_TURN, [(9, 5, 45), (14, 9, 6)], columns=48)
    assert read(h5, HALF_TURN, HALF_TURN, frames).settings.angles_deg == tuple(HALF_TURN)


@pytest.mark.parametrize(
    ("line", "column"),
    [("{k} {time} {angle}", 3), ("{time};{angle};{monitor}", 2), ("p_{k}.tif,{k},{monitor},{radians}", 4)],
)
def test_the_frames_tell_which_column_has_the_angles(h5, tmp_path, line, column):
    rows = [
        line.format(k=k, time=f"{k * 0.31:.2f}", angle=angle, radians=np.radians(angle), monitor=5000 + k**2 % 97)
        for k, angle in enumerate(HALF_TURN)
    ]
    (log := tmp_path / "log.txt").write_text("\n".join(rows))
    scan = read(h5, HALF_TURN, None, angles=str(log))
    np.testing.assert_allclose(scan.settings.angles_deg, HALF_TURN)
    assert f"{SHOWN}: column {column} of log.txt" in scan.notes
    with pytest.raises(Problem, match=r"which column of log\.txt.*header"):
        read(h5, HALF_TURN, None, views(HALF_TURN, [(0, 0, 20)]), angles=str(log))


def test_angles_in_steps_of_one_are_not_lost_for_a_counter(h5, tmp_path):
    np.savetxt(log := tmp_path / "log.txt", np.c_[np.arange(180), 3 + np.arange(180) * 0.4])
    assert read(h5, np.arange(180), None, angles=str(log)).settings.angles_deg == tuple(range(180))


@pytest.mark.parametrize("named_by_angle", [False, True])
def test_the_frames_tell_whether_bare_numbers_count_or_are_the_angles(tmp_path, named_by_angle):
    listed = np.r_[0:180:4, 2:180:4]
    taken = np.sort(listed) if named_by_angle else listed
    tiffs(tmp_path, "s_{:03}.tif", views(taken), range(0, 180, 2))
    np.savetxt(tmp_path / "angles.txt", listed)
    scan = Read(tmp_path, flat_value=9000)
    assert (scan.settings.angles_deg, SHOWN in scan.notes) == (tuple(listed), True)
    np.testing.assert_array_equal(scan.projections, views(taken)[[list(taken).index(angle) for angle in listed]])


@pytest.mark.parametrize("choices", [{"angles": "list.txt"}, {"angle_range": (0, 178.5)}])
def test_the_frames_tell_that_a_counter_began_again(tmp_path, choices):
    tiffs(tmp_path, "s_{:04}.tif", views(HALF_TURN), np.r_[4950:5000, 0:70])
    np.savetxt(tmp_path / "list.txt", HALF_TURN)
    scan = Read(tmp_path, flat_value=9000, **choices)
    np.testing.assert_allclose(scan.settings.angles_deg, HALF_TURN)
    np.testing.assert_array_equal(scan.projections, views(HALF_TURN))
    assert (scan.settings.lost_frames, "from the file after the jump" in scan.notes) == (0, True)


@pytest.mark.parametrize(
    "line", ["10:15:00,Projection,{k},position: {angle},monitor: {monitor}", "angle_index: {k} pos: {angle}"]
)
def test_a_counter_is_not_taken_when_the_angles_have_another_label(h5, tmp_path, line):
    rows = [line.format(k=k, angle=angle, monitor=5000 + k**2 % 97) for k, angle in enumerate(HALF_TURN)]
    (log := tmp_path / "log.txt").write_text("\n".join(rows))
    np.testing.assert_allclose(read(h5, HALF_TURN, None, angles=str(log)).settings.angles_deg, HALF_TURN)


def test_millidegrees_are_refused(h5):
    with pytest.raises(Problem, match="in steps of 1500"):
        read(h5, HALF_TURN, HALF_TURN * 1000)


@pytest.mark.parametrize("columns", [(0, 1), (1, 0)])
def test_two_columns_that_both_count_are_refused(h5, tmp_path, columns):
    np.savetxt(log := tmp_path / "log.txt", np.arange(180)[:, None] + columns, "%d")
    with pytest.raises(Problem, match=r"which column of log\.txt"):
        read(h5, np.arange(180), None, angles=str(log))


@pytest.mark.parametrize(("count", "step_deg"), [(240, 67.123), (300, 57.49), (500, 22.965)])
def test_radians_whose_range_is_nearly_round_are_not_taken_for_degrees(h5, count, step_deg):
    degrees = np.arange(count) * step_deg
    with pytest.raises(Problem, match="--angle-units"):
        read(h5, degrees, np.radians(degrees), views(degrees, [(0, 0, 20)]))


@pytest.mark.parametrize(
    ("header", "line"),
    [
        ("", "pos={angle} tilt={other}"),
        ("pos,tilt\n", "{angle},{other}"),
        ("", "{angle} tilt=0.5"),
        ("", "tilt={angle}"),
        ("", "{k} tilt={angle}"),
        ("tilt,time\n", "{angle},{other}"),
    ],
)
def test_a_tilt_may_be_the_rotation_or_another_motor(h5, tmp_path, header, line):
    rows = [line.format(k=k, angle=angle, other=f"{k / 10:.1f}") for k, angle in enumerate(HALF_TURN)]
    (log := tmp_path / "log.txt").write_text(header + "\n".join(rows))
    np.testing.assert_allclose(read(h5, HALF_TURN, None, angles=str(log)).settings.angles_deg, HALF_TURN)
