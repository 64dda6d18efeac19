import numpy as np
import pytest
from msgspec.structs import replace
from scipy.ndimage import gaussian_filter

from benchmarks.scenes import Scene, turn
from experiments import tubes
from experiments.centers.periodic import Rods
from slicefarm.engine import RunningSum, Threads, _native
from slicefarm.engine.rings import Stripes
from tests.engine.scans import frames_of, grid, slices_of, true_slice


def scene_with(**changes):
    return Scene(**{"seed": 7, "rows": 1, "beam": 50_000, "angles_deg": turn(180, 600)} | changes)


def slice_of(scene, frames=None, remove_rings=True):
    settings = replace(scene.settings, center=scene.center, remove_rings=remove_rings)
    return slices_of(settings, frames or frames_of(scene))[0]


@pytest.mark.parametrize("angles_deg", [turn(180, 600), turn(360, 900), np.arange(600) * 111.246 % 180], ids=len)
def test_most_of_the_error_that_stripes_cause_is_removed(angles_deg):
    scene = scene_with(stripes=0.01, angles_deg=angles_deg)
    clean = slice_of(scene_with(angles_deg=angles_deg), remove_rings=False)
    truth = true_slice(scene)
    noise, before, after = ((image - truth).var() for image in (clean, slice_of(scene, None, False), slice_of(scene)))
    assert after - noise < (before - noise) / 8


def test_a_cylinder_a_tube_and_a_wire_on_the_axis_keep_their_edges():
    scene = scene_with(grains=0, off_axis=0, stripes=0.002)
    scene.rods += [(0j, 100, 100, 0, 0.01), (0j, 97, 97, 0, -0.01), (0j, 3, 3, 0, 0.01)]
    image, truth, radius = slice_of(scene), true_slice(scene), np.hypot(*grid(400))
    for inner, outer in [(0, 2), (97.5, 99.5), (128, 131)]:
        ring = (inner <= radius) & (radius < outer)
        assert image[ring].mean() == pytest.approx(truth[ring].mean(), rel=0.03)
    assert abs(image[(radius > 133.5) & (radius < 136)].mean()) < 0.03 * scene.rods[0][-1]


def test_no_pixel_beside_a_centred_cylinders_edge_moves_by_a_twentieth_of_its_contrast():
    scene = scene_with(grains=0, off_axis=0)
    beside_edge = abs(np.hypot(*grid(400)) - 132) < 12
    assert np.abs(slice_of(scene) - slice_of(scene, remove_rings=False))[beside_edge].max() < 0.05 * scene.rods[0][-1]


def test_a_scan_without_stripes_is_hardly_changed():
    scene = scene_with()
    plain = slice_of(scene, remove_rings=False)
    assert np.linalg.norm(slice_of(scene) - plain) < 0.02 * np.linalg.norm(plain)


def test_the_result_is_that_of_a_scan_whose_flats_were_right_all_along(monkeypatch):
    scene, found = scene_with(stripes=0.01), []
    factors = Stripes.factors
    monkeypatch.setattr(Stripes, "factors", lambda *arguments: found.append(factors(*arguments)) or found[0])
    frames = {kind: stack.astype(np.float32) for kind, stack in frames_of(scene).items()}
    frames["flats"][..., 77] = np.nan
    scene.settings = replace(scene.settings, dtype="float32")
    image, dark = slice_of(scene, frames), frames["darks"].mean(axis=0)
    frames["flats"] = dark + (frames["flats"] - dark) / found[0]
    assert np.abs(image - slice_of(scene, frames, False)).max() < 1e-3 * image.max()


def test_the_last_eighth_of_the_projections_costs_no_more_than_without_ring_removal(monkeypatch):
    scene = scene_with()
    frames, added = frames_of(scene), []
    with Threads(1) as threads:
        running = RunningSum(replace(scene.settings, center=scene.center, remove_rings=True), 1, threads)
        for kind, stack in frames.items():
            running.add(kind, stack[:525])
        add = _native.add
        monkeypatch.setattr(_native, "add", lambda *arguments: added.append(len(arguments[4])) or add(*arguments))
        running.add("projections", frames["projections"][525:])
        assert running.slice(0).tobytes() == slice_of(scene, frames).tobytes()
    assert added[0] == 75
    assert sum(added) == 75 + 600 + 525


@pytest.mark.parametrize(("kind", "gain"), [("wide", 1.8), ("partial", 1.4), ("dead", 5)])
def test_a_strength_takes_out_wide_partial_and_dead_stripes_and_leaves_less_than_algotom(shared, kind, gain):
    pytest.importorskip("algotom")
    from experiments import rings

    for name, *scan in rings.scans(shared / "data"):
        errors = rings.errors(*scan, kind)
        assert errors["strength 3"] < errors["none"] / gain, name
        assert errors["strength 3"] < min(errors["strength 1"], errors["Algotom"], errors["Algotom, narrower"]), name


def test_a_strength_keeps_a_centred_cylinder_and_tube():
    scene = scene_with(grains=0, off_axis=0)
    scene.rods += [(0j, 100, 100, 0, 0.01), (0j, 97, 97, 0, -0.01)]
    usual, frames = slice_of(scene), frames_of(scene)
    strong = slices_of(replace(scene.settings, center=scene.center, ring_strength=3), frames)[0]
    assert np.linalg.norm(strong - usual) < 0.03 * np.linalg.norm(usual)


def test_a_strength_turns_removal_on_and_keeping_the_rings_drops_it():
    strong = scene_with().settings.changed({"ring_strength": 3})
    kept = strong.changed({"remove_rings": False})
    assert (strong.remove_rings, kept.remove_rings, kept.ring_strength) == (True, False, None)


@pytest.mark.parametrize("recipe", tubes.RECIPES, ids=str)
@pytest.mark.parametrize(("kind", "seed"), [("tube", 2), ("tube", 15), ("wire", 1), ("wire", 4)])
def test_a_tube_or_a_wire_beside_the_axis_is_not_taken_for_stripes(kind, seed, recipe):
    scan, density = tubes.random_scan(kind, seed)
    change = tubes.slice_of(scan, **recipe) - tubes.slice_of(scan, bin=recipe["bin"])
    assert np.abs(change).max() < 0.1 * density


def test_real_stripes_are_still_taken_out_of_such_a_tube():
    assert tubes.trial("tube", 2)[0][1] < 0.4


@pytest.mark.parametrize(
    ("at", "radius", "wall", "center"), [(0.04 + 0.35j, 198.9, 7.4, 255.6), (-0.34j, 114.4, 8, 253.8)]
)
def test_a_tube_that_barely_moves_keeps_both_walls(at, radius, wall, center):
    tube = [(at, radius, radius, 0.01), (at, radius - wall, radius - wall, -0.01)]
    scan = Rods(tube, np.arange(720) / 4, 512, center, exact_flats=True)
    plain, evened = (slices_of(replace(scan.settings, center=center, ring_strength=k), scan.frames) for k in (None, 2))
    assert np.abs(gaussian_filter(evened - plain, (0, 1, 1))).max() < 0.1 * 0.01


@pytest.mark.parametrize("strength", [1, 3])
def test_stripes_that_creep_by_a_column_are_still_removed(strength):
    rng, scene = np.random.default_rng(0), scene_with(grains=4)
    frames, at = frames_of(scene), np.arange(400) - np.linspace(0, 1, 600)[:, None, None]
    stripes = zip(rng.uniform(20, 380, 10), rng.normal(0, 0.03, 10), rng.uniform(0.6, 1.5, 10), strict=True)
    gains = 1 + sum(height * np.exp(-(((at - place) / width) ** 2) / 2) for place, height, width in stripes)
    striped = frames | {"projections": (frames["projections"] * gains).astype(np.uint16)}
    settings, clean = replace(scene.settings, center=scene.center), slice_of(scene, frames, False)
    before, after = ((slices_of(replace(settings, ring_strength=k), striped) - clean).std() for k in (None, strength))
    assert after < before / 2


def test_a_ring_strength_leaves_a_small_tube_of_grains_alone():
    made, density = tubes.random_scan("tube", 23)
    change = tubes.slice_of(made, ring_strength=3, bin=2) - tubes.slice_of(made, bin=2)
    assert np.abs(change).max() < 0.1 * density
