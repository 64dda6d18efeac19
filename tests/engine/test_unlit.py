"""Parts of the detector that get no beam are taken neither for air nor for sample."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.ndimage import gaussian_filter
from scipy.special import expit

from benchmarks.scenes import Scene, turn
from slicefarm.engine import find_center
from slicefarm.engine.bad_exposures import judge_exposures
from slicefarm.engine.check import check_scan, report_of
from tests.engine.scans import frames_of, grid, reader, slices_of

OPTICS = {"paganin": 300, "energy_kev": 20, "distance_mm": 100, "pixel_size_um": 2}


def lit_by(frames, beam, glow=0.0):
    """The same frames with this share of the beam at each pixel, and stray light all over."""

    def count(kind):
        light = (frames[kind] - 100.0) * beam
        light += glow * light.mean(axis=(1, 2), keepdims=True)
        return np.random.default_rng(len(kind)).normal(100 + light, 2).round().astype(np.uint16)

    return frames | {kind: count(kind) for kind in ("flats", "projections")}


def error(slices, truth, radius):
    inside = np.hypot(*grid(truth.shape[-1])) < radius
    wrong = gaussian_filter(slices - truth, (0, 1, 1))[:, inside]
    return np.sqrt((wrong**2).mean(axis=1).max() / (truth[:, inside] ** 2).mean())


def scan(recipe=None, **scene):
    scene = Scene(**{"rows": 3, "columns": 160, "angles_deg": turn(180, 120), "beam": 40_000, "grains": 10} | scene)
    return replace(scene.settings, center=scene.center, **recipe or {}), frames_of(scene)


@pytest.mark.parametrize("glow", [0, 0.01, 0.05])
@pytest.mark.parametrize("softness", [0.1, 1, 3])
def test_slits_at_the_sides_leave_the_slices_as_they_are(softness, glow):
    settings, frames = scan(radius=0.2, off_axis=0.03)
    beam = expit((np.arange(160) - 25) / softness) * expit((138 - np.arange(160)) / softness)
    assert error(slices_of(settings, lit_by(frames, beam, glow)), slices_of(settings, frames), 45) < 0.03 + 2 * glow


def test_a_beam_that_only_fades_is_used_to_the_edge():
    settings, frames = scan(radius=0.47, off_axis=0.01, axis=0.5)
    faded = lit_by(frames, np.exp(-3.5 * np.linspace(-1, 1, 160) ** 2))
    assert error(slices_of(settings, faded), slices_of(settings, frames), 78) < 0.02


@pytest.mark.parametrize(("axis", "edge"), [(0.2, 18), (0.5, 55)])
@pytest.mark.parametrize("degrees", [360, 340])
def test_a_turn_beside_a_slit_is_stitched_where_the_beam_ends_in_tasks_of_any_shape(axis, edge, degrees):
    settings, frames = scan(radius=0.4, off_axis=0.02, axis=axis, angles_deg=turn(degrees, 300))
    askew = lit_by(frames, np.arange(160) >= edge + np.array([[0], [0], [3]]), 0.005)
    slices = slices_of(settings, askew)
    narrower = replace(settings, columns=160 - edge, center=settings.center - edge, slice_width=settings.slice_columns)
    cropped = slices_of(narrower, {kind: some[..., edge:] for kind, some in frames.items()})
    assert error(slices[:2], cropped[:2], 70) < 0.02
    assert slices_of(settings, askew, task_rows=1, chunk=7).tobytes() == slices.tobytes()


@pytest.mark.parametrize("glow", [0, 0.01])
@pytest.mark.parametrize("unlit", [range(6), range(9, 13), [4, 5, 20], range(3, 40)])
def test_phase_retrieval_does_without_unlit_rows_in_tasks_of_any_shape(unlit, glow):
    settings, frames = scan(OPTICS, rows=44, columns=64, angles_deg=turn(180, 30))
    lit = ~np.isin(np.arange(44), unlit)
    slices = slices_of(settings, shaded := lit_by(frames, lit[:, None], glow))
    assert error(slices[lit], slices_of(settings, frames)[lit], 30) < 0.02
    assert slices_of(settings, shaded, task_rows=5).tobytes() == slices.tobytes()


def test_rows_that_the_ceiling_marks_as_a_gap_are_neither_air_nor_the_brightest():
    settings, frames = scan(OPTICS, rows=40, columns=64, angles_deg=turn(180, 60), beam=2000)
    lit = ~np.isin(np.arange(40), range(10, 28))
    marked = frames | {kind: np.where(lit[:, None], frames[kind], 65535) for kind in ("flats", "projections")}
    assert error(slices_of(settings, marked)[lit], slices_of(settings, frames)[lit], 30) < 0.03
    assert find_center(settings, reader(marked)).center == pytest.approx(settings.center, abs=0.3)
    assert report_of(check_scan(settings, reader(marked)), settings).center == pytest.approx(settings.center, abs=0.3)


@pytest.mark.parametrize(("shadow", "least", "most"), [(0, 0, 0.03), (1, 0.99, 1)])
def test_flats_are_kept_if_the_stripes_of_the_beam_move_but_not_if_they_show_a_sample(shadow, least, most):
    random, (settings, _) = np.random.default_rng(0), scan()
    stripes = gaussian_filter(random.normal(size=(202, 160)), (2, 12))
    beam = 18_000 * np.exp(0.15 * stripes / stripes.std())
    sample = np.exp(-shadow * np.sqrt(np.maximum(1 - np.linspace(-1.7, 1.7, 160) ** 2, 0)))
    flats = random.poisson([beam[:-2]] * 5 + [beam[2:] * sample] * 5) + 100
    _, verdicts = judge_exposures(settings, random.poisson(100, (5, 200, 160)), flats)
    assert least <= verdicts.any(axis=0).mean() <= most
