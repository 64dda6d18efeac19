"""A full turn about an axis near one edge gives the slice of a detector that is up to twice as wide."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from scipy.ndimage import gaussian_filter

from benchmarks.scenes import HALF_ACQUISITIONS, Scene, turn
from slicefarm.engine import (
    Threads,
    check_geometry,
    find_center,
    instruction_sets,
    reconstruct,
    reconstruct_sweep,
    sum_bytes,
)
from slicefarm.engine.check import check_scan, report_of
from slicefarm.model.errors import Problem
from slicefarm.model.recipe import SOFTWARE, Flaws, Recipe, Sweep, warnings_about
from slicefarm.model.scan import ScanSettings
from tests.engine.scans import frames_of, noisy_scan, outside_circle, reader, scan_of, slices_of, true_slice


def settings_of(degrees, center, columns=100, **changes):
    angles_deg = tuple(turn(degrees, 72).tolist())
    return ScanSettings(rows=1, columns=columns, angles_deg=angles_deg, flats=1, center=center, **changes)


def noise_free_slice(scene, center):
    sinogram = scene.line_integrals(range(scene.settings.angles), scene.center)
    return slices_of(*scan_of(sinogram, scene.angles_deg, center))[0]


def error(image, truth):
    inside = ~outside_circle(len(image))
    return np.linalg.norm((image - truth)[inside]) / np.linalg.norm(truth[inside])


@pytest.mark.parametrize(
    ("degrees", "center", "changes", "side"),
    [
        (180, 5, {}, 100),
        (180, None, {}, 100),
        (265, 20, {}, 100),
        (360, 49.5, {}, 100),
        (360, 39.5, {}, 100),
        (360, 39, {}, 122),
        (360, 10, {}, 180),
        (-360, 89, {}, 180),
        (360, 10, {"slice_width": 100}, 100),
        (360, None, {"slice_width": 150}, 150),
        (360, 10, {"pick_projections": tuple(range(36))}, 100),
        (360, 10, {"skip_projections": tuple(range(36))}, 100),
        (360, 100, {"columns": 9000}, 16384),
    ],
)
def test_the_width_follows_from_the_settings(degrees, center, changes, side):
    settings = settings_of(degrees, center, **changes)
    assert (settings.slice_columns, settings.knows_slice_columns) == (side, True)
    assert settings.chosen.slice_columns == side
    assert any("only the inner" in warning for warning in warnings_about(settings, None, Flaws(), 1)) == (side == 16384)


def test_until_the_centre_is_found_all_sizes_are_the_most_that_they_can_be():
    unknown = settings_of(360, None)
    assert not unknown.knows_slice_columns
    for known in (replace(unknown, center=center) for center in range(100)):
        assert known.packed_slice_bytes <= unknown.packed_slice_bytes
        assert sum_bytes(known, 1) <= sum_bytes(unknown, 1)


@pytest.mark.parametrize(("software", "side"), [("slicefarm 0.4.0", 100), (SOFTWARE, 140)])
def test_a_recipe_that_was_kept_with_a_result_has_that_results_width(software, side):
    recipe = {"id": "a", "settings": settings_of(360, 30), "engine": "", "software": software}
    assert msgspec.json.decode(msgspec.json.encode(recipe), type=Recipe).settings.slice_columns == side


@pytest.mark.parametrize("width", [99, 201])
def test_a_slice_is_one_to_two_detectors_wide(width):
    with pytest.raises(Problem, match="from 100 to 200"):
        settings_of(360, 10, slice_width=width)


@pytest.mark.parametrize("center", [0, 1.9, 97.1, 99])
def test_an_axis_at_the_very_edge_is_refused(center):
    settings = settings_of(360, center)
    for attempt in (lambda: check_geometry(settings), lambda: next(reconstruct(settings, None, Threads(1)))):
        with pytest.raises(Problem, match="no overlap") as refusal:
            attempt()
        assert (refusal.value.status, refusal.value.code) == (422, "offset_axis")


@pytest.mark.parametrize("name", HALF_ACQUISITIONS)
def test_the_centre_is_found_even_if_the_sample_reaches_the_far_edge(name):
    scene = Scene(seed=101, **HALF_ACQUISITIONS[name])
    assert find_center(scene.settings, scene.read_band).center == pytest.approx(scene.center, abs=0.5)


@pytest.mark.parametrize("name", HALF_ACQUISITIONS)
def test_the_centre_is_found_and_the_slice_is_that_of_a_wider_detector(name):
    scene = Scene(seed=101, rows=8, **HALF_ACQUISITIONS[name] | {"radius": 0.75})
    read_band = reader(frames_of(scene))
    search = find_center(scene.settings, read_band)
    assert (search.center, search.doubt) == (pytest.approx(scene.center, abs=0.15), None)
    image = noise_free_slice(scene, search.center)
    assert len(image) > 1.3 * scene.columns
    assert error(image, true_slice(scene, len(image))) < 0.03
    checks = check_scan(replace(scene.settings, center=search.center), read_band, range(8), False)
    assert report_of(checks, replace(scene.settings, center=search.center)).findings == []


@pytest.mark.parametrize(("axis", "grains"), [(0.015, 150), (0.97, 10), (0.3, 0)])
def test_a_narrow_overlap_or_a_smooth_sample_is_enough_to_find_the_centre(axis, grains):
    scene = Scene(4, 16, angles_deg=turn(360, 600), axis=axis, radius=0.88 * max(axis, 1 - axis), grains=grains)
    read_band = reader(frames_of(scene))
    assert find_center(scene.settings, read_band).center == pytest.approx(scene.center, abs=0.3)
    checks = check_scan(replace(scene.settings, center=scene.center), read_band, range(16), False)
    assert report_of(checks, replace(scene.settings, center=scene.center)).findings == []


@pytest.mark.parametrize("instruction_set", instruction_sets())
def test_the_bytes_do_not_depend_on_how_the_work_is_cut(instruction_set):
    settings, frames = noisy_scan(5, 71, 300, center=9.3, remove_rings=True)
    cut = slices_of(settings, frames, task_rows=2, chunk=7, threads=3, instruction_set=instruction_set)
    assert cut.shape == (5, 124, 124)
    assert cut.tobytes() == slices_of(settings, frames).tobytes()


def test_every_slice_of_a_sweep_is_as_wide_as_that_of_its_middle_centre():
    (settings, frames), centers = noisy_scan(1, 70, 300), (5.0, 12.0, 34.5)
    with Threads(1) as threads:
        images = list(reconstruct_sweep(settings, reader(frames), threads, Sweep(row=0, centers=centers)))
    for image, center in zip(images, centers, strict=True):
        assert image.tobytes() == slices_of(replace(settings, center=center, slice_width=116), frames).tobytes()


@pytest.mark.parametrize("axis", [0.1, 0.85])
@pytest.mark.slow
def test_algotom_finds_the_same_centre_and_stitches_the_same_slice(axis):
    """Its stitched sinogram of half a turn is reconstructed as an ordinary scan."""
    calculation, conversion = (pytest.importorskip(f"algotom.prep.{name}") for name in ("calculation", "conversion"))
    scene = Scene(7, 8, angles_deg=turn(360, 1001, end_point=True), axis=axis, radius=0.75, off_axis=0.03, grains=150)
    sinogram = scene.line_integrals(range(1001), scene.center)
    counts = scene.read_band("projections", range(1001), range(1))[:, 0] - 100.0
    theirs = float(
        calculation.find_center_360(counts / scene.read_band("flats", range(10), range(1)).mean(axis=0), 30, ncore=1)[0]
    )
    assert find_center(scene.settings, scene.read_band).center == pytest.approx(theirs, abs=0.6)

    stitched, middle = conversion.convert_sinogram_360_to_180(sinogram, scene.center, norm=False)
    image = noise_free_slice(scene, scene.center)
    settings, frames = scan_of(stitched, scene.angles_deg[:501], float(middle))
    expected = slices_of(replace(settings, slice_width=max(len(image), settings.columns)), frames)[0]
    inner = slice(first := len(expected) // 2 - len(image) // 2, first + len(image))
    ours, joined, truth = (
        gaussian_filter(one, 1) for one in (image, expected[inner, inner], true_slice(scene, len(image)))
    )
    assert error(ours, joined) < 0.03
    assert error(ours, truth) < 0.01
