"""A turn about an axis off the middle that stops early, or has a gap."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.ndimage import gaussian_filter

from benchmarks.scenes import Scene, turn
from slicefarm.engine import instruction_sets
from slicefarm.model.flaws import total_flaws
from slicefarm.model.recipe import warnings_about
from tests.engine.scans import frames_of, grid, slices_of, true_slice
from tests.engine.test_bad_pixels import result

COLUMNS = 200
TURNS = {
    "200 degrees": turn(200, 400),
    "265 degrees": turn(265, 530, start=-40),
    "265 degrees backwards": turn(-265, 401),
    "a gap of 18 degrees": np.delete(turn(360, 720), range(100, 136)),
    "two gaps": np.delete(turn(360, 720), [*range(100, 136), *range(600, 660)]),
}


def dimming(frames, fall):
    beam = np.linspace(1, 1 - fall, len(frames["projections"]))[:, None, None]
    return frames | {"projections": np.rint(100 + (frames["projections"] - 100.0) * beam).astype(np.uint16)}


def outcome(angles_deg, fall=0, **changes):
    scene = Scene(rows=1, columns=COLUMNS, angles_deg=angles_deg, beam=40_000, **changes)
    settings = replace(scene.settings, center=scene.center)
    [image], [flaws] = result(settings, dimming(frames_of(scene), fall))
    truth, inside = true_slice(scene, len(image)), np.hypot(*grid(len(image))) < 0.44 * COLUMNS
    error = np.linalg.norm(gaussian_filter(image - truth, 1)[inside]) / np.linalg.norm(truth[inside])
    return error, warnings_about(settings, None, total_flaws([flaws]), 1)


@pytest.mark.parametrize("name", TURNS)
def test_a_sample_that_stays_in_view_is_exact_and_gets_no_warning(name):
    error, warnings = outcome(TURNS[name], axis=0.3, radius=0.2, off_axis=0.05)
    assert (error < 0.02, warnings) == (True, [])


@pytest.mark.parametrize("name", TURNS)
@pytest.mark.parametrize("axis", [0.3, 0.65])
@pytest.mark.parametrize(
    ("sample", "limit"),
    [({"radius": 0.44, "off_axis": 0.03}, 0.05), ({"radius": 0.3, "off_axis": 0.15, "seed": 2}, 0.08)],
    ids=["filling the slice", "half out of view"],
)
def test_a_sample_that_leaves_the_view_is_continued(name, axis, sample, limit):
    error, _ = outcome(TURNS[name], axis=axis, **sample)
    assert error < limit


@pytest.mark.parametrize("changes", [{"air": 0.6}, {"stripes": 0.02}], ids=str)
def test_a_change_of_the_beam_or_the_gains_is_not_taken_for_the_sample(changes):
    assert outcome(TURNS["265 degrees"], axis=0.3, radius=0.2, off_axis=0.05, **changes)[1] == []


@pytest.mark.parametrize("angles_deg", [*TURNS.values(), turn(360, 601)], ids=[*TURNS, "a whole turn"])
@pytest.mark.parametrize("sample", [{"radius": 0.2, "off_axis": 0.05}, {"radius": 0.44, "off_axis": 0.03}], ids=str)
def test_a_beam_that_dims_does_no_harm(angles_deg, sample):
    steady, dimmed = (outcome(angles_deg, fall, axis=0.3, **sample)[0] for fall in (0, 0.4))
    assert dimmed < steady + 0.003


def test_rays_that_were_estimated_are_named():
    [warning] = outcome(TURNS["265 degrees"], axis=0.3, radius=0.44, off_axis=0.03)[1]
    assert "estimated in 35.8% of the projections' rows" in warning  # 95 of 265 degrees have no opposite.


@pytest.mark.parametrize("remove_rings", [False, True])
def test_the_bytes_depend_on_no_task_chunk_thread_or_cpu(remove_rings):
    scene = Scene(rows=5, columns=64, angles_deg=turn(265, 150), axis=0.3, radius=0.4, height=(0.3, 1))
    settings, frames = replace(scene.settings, center=scene.center, remove_rings=remove_rings), frames_of(scene)
    frames["projections"][:, 1:4] = dimming(frames, 0.2)["projections"][:, 1:4]
    frames["projections"][[10, 70, 71], 2] = 0
    other = slices_of(settings, frames, task_rows=2, chunk=7, threads=3, instruction_set=instruction_sets()[-1])
    assert other.tobytes() == slices_of(settings, frames).tobytes()


@pytest.mark.parametrize(
    ("degrees", "bad", "advised"), [(360, np.s_[-80:], True), (360, np.s_[-8:], False), (180, np.s_[::9], False)]
)
def test_a_long_run_of_bad_projections_in_a_turn_gets_advice_that_works(degrees, bad, advised):
    scene = Scene(rows=1, columns=COLUMNS, angles_deg=turn(degrees, 400), beam=40_000)
    settings, frames = replace(scene.settings, center=scene.center), frames_of(scene)
    frames["projections"][bad] = frames["darks"][0]
    warnings = warnings_about(settings, None, total_flaws(result(settings, frames)[1]), 1)
    assert any("--skip-projections" in warning for warning in warnings) == advised
    [image], _ = result(replace(settings, skip_projections=tuple(range(400)[bad])), frames)
    truth = true_slice(scene)
    assert np.linalg.norm(gaussian_filter(image - truth, 1)) < 0.04 * np.linalg.norm(truth)
