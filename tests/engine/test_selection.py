"""Frames that users pick or skip give the bytes of a scan that never had the others."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.scenes import Scene
from slicefarm.engine import check_geometry, find_center
from slicefarm.model.errors import Problem
from slicefarm.model.selection import numbers_in, runs, turns
from tests.engine.scans import frames_of, noisy_scan, reader, slices_of


@pytest.mark.parametrize("chunk", [1, 7, 100])
@pytest.mark.parametrize("remove_rings", [False, True])
def test_skipped_frames_are_as_if_never_taken(chunk, remove_rings):
    settings, frames = noisy_scan(remove_rings=remove_rings)
    kept = {"darks": [0, 2], "flats": [1, 2], "projections": [*range(2, 9), *range(12, 30)]}
    fewer = replace(settings, darks=2, flats=2, angles_deg=tuple(settings.angles_deg[k] for k in kept["projections"]))
    skipping = replace(
        settings, skip_darks=(1,), skip_flats=(3, 0), skip_projections=(9, 10, 11), pick_projections=(*range(2, 30),)
    )
    expected = slices_of(fewer, {kind: frames[kind][kept[kind]] for kind in kept})
    assert slices_of(skipping, frames, chunk=chunk).tobytes() == expected.tobytes()


def test_the_centre_is_found_from_the_chosen_turn_alone():
    scene = Scene(rows=2)
    frames, settings = frames_of(scene), scene.settings
    series = replace(settings, angles_deg=settings.angles_deg * 2, turn=1)
    both = frames | {"projections": np.concatenate([np.roll(frames["projections"], 9, 2), frames["projections"]])}
    assert find_center(series, reader(both)) == find_center(settings, reader(frames))


@pytest.mark.parametrize(
    ("angles", "lengths"),
    [
        pytest.param(np.arange(720) * 2.0, [180] * 4, id="counting on"),
        pytest.param(np.arange(450) * 2.0 % 360, [180, 180, 90], id="wrapped"),
        pytest.param(-np.arange(720) + np.random.default_rng(0).normal(0, 0.05, 720), [360] * 2, id="backwards"),
        pytest.param(np.tile(np.arange(180), 3), [180] * 3, id="half turns"),
        pytest.param(np.tile(np.arange(181), 2), [181] * 2, id="half turns with both ends"),
        pytest.param(np.r_[0:180, 179:-1:-1, 0:180], [180] * 3, id="to and fro"),
        pytest.param(np.arange(361), [361], id="both ends"),
        pytest.param([17], [1], id="one"),
        pytest.param(np.r_[0:180, 540:720, 1080:1260], [180] * 3, id="pauses of a turn"),
        pytest.param(-np.r_[0:181, 900:1081, 1800:1981], [181] * 3, id="longer pauses, backwards"),
        pytest.param(np.r_[0:720, 1170:1530], [360] * 3, id="two turns and a pause"),
        pytest.param(np.r_[0, 359.99, 1:360, 0:360], [361, 360], id="jitter where they wrap"),
    ],
)
def test_a_time_series_splits_into_turns(angles, lengths):
    assert [len(turn) for turn in turns(list(angles))] == lengths


@pytest.mark.parametrize(
    ("changes", "complaint"),
    [
        ({"skip_flats": (4,)}, "has 4 flats"),
        ({"skip_projections": (-1,)}, "has 37 projections"),
        ({"skip_flats": (0, 1, 2, 3)}, "All the scan's flats"),
        ({"pick_projections": (3,), "skip_projections": (3,)}, "All the scan's projections"),
        ({"turn": 99}, "numbered from 0"),
        ({"turn": -1}, "numbered from 0"),
        ({"turn": 0, "pick_projections": (1,)}, "only one of"),
    ],
)
def test_a_choice_that_the_scan_cannot_meet_is_refused(changes, complaint):
    with pytest.raises(Problem, match=complaint):
        noisy_scan(**changes)


@pytest.mark.parametrize("turn", range(3))
def test_a_turn_after_a_pause_is_its_time_step(turn):
    series = replace(Scene().settings, angles_deg=tuple(np.r_[0.0:180, 540:720, 1080:1260].tolist()))
    chosen = series.changed({"turn": turn})
    assert list(chosen.used("projections")) == list(range(180 * turn, 180 * turn + 180))
    check_geometry(chosen)
    with pytest.raises(Problem, match=f"pick_projections {180 * turn} to {180 * turn + 179}"):
        check_geometry(replace(series, turn=turn))
    with pytest.raises(Problem, match="numbered from 0 to 2"):
        series.changed({"turn": 3})


def test_a_stored_turn_keeps_its_projections():
    stored = replace(Scene().settings, angles_deg=tuple(np.r_[0.0:180, 540:720, 1080:1260].tolist()), turn=1)
    again = stored.changed({"center": 9.0})
    assert list(stored.used("projections")) == list(again.used("projections")) == list(range(360, 540))
    check_geometry(again)
    with pytest.raises(Problem, match="Give the turn or the pick"):
        stored.changed({"angles_deg": stored.angles_deg})
    assert list(stored.changed({"angles_deg": stored.angles_deg, "turn": 1}).used("projections")) == [*range(180, 360)]


def test_a_warnings_numbers_can_be_given_to_a_flag():
    assert runs([74, 3, 70, 71, 72, 73]) == "3, 70 to 74"
    assert numbers_in("3, 70 to 74", "--skip") == numbers_in("70-74,3", "--skip") == (3, 70, 71, 72, 73, 74)


@pytest.mark.parametrize("text", ["", "7-3", "3,", "-3", "70:75", "1e3", "0-9999999"])
def test_other_text_is_refused(text):
    with pytest.raises(Problem, match="such as 3,70-74"):
        numbers_in(text, "--skip")
