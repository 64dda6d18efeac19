"""Every correction with every other feature.

Each is set up so that the slices must be those of the scan without it, or a multiple. The cluster's part of this is in
tests/system/test_steps.py.
"""

import functools
import itertools
import random

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.ndimage import uniform_filter

from slicefarm import engine
from slicefarm.engine.steps.trial import with_tried_steps
from slicefarm.engine.sweeps import Sums
from slicefarm.model.errors import Problem
from slicefarm.model.lens import Lens
from slicefarm.model.recipe import Sweep
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.model.sectors import with_found_center
from tests.engine.steps.scans import SMALL, Held, error

USUAL = SMALL.but(rows=20, columns=128, angles=np.arange(160) * 1.125, counts=40_000)
SERIES = {"angles_deg": (), "angle_start_deg": 0, "angle_step_deg": 1.125, "max_projections": 999, "window": 160}


def striped(light):
    return light * np.where(np.isin(np.arange(light.shape[1]), [40, 85]), 0.9, 1)


FEATURES = {
    "plain": ({}, {}),
    "series": ({}, SERIES),
    "half acquisition": ({"angles": np.arange(240) * 1.5, "center_px": 40, "size": 1.2}, {}),
    "binning": ({}, {"bin": 2}),
    "tilt": ({"tilt_deg": 2}, {"tilt_deg": 2}),
    "phase retrieval": ({}, {"paganin": 30, "energy_kev": 20, "distance_mm": 100, "pixel_size_um": 2}),
    "closing flats": ({"rise_of_stripes": 0.5}, {"closing_flats": 5}),
    "rings": ({"spoil": striped}, {"remove_rings": True}),
    "strong rings": ({"spoil": striped}, {"ring_strength": 2}),
    "zingers": ({}, {"remove_zingers": True}),
    "skips": ({}, {"skip_projections": (0, 50, 159), "skip_flats": (1,), "skip_darks": (4,)}),
    "search": ({"given_px": None}, {}),
    "sectors": ({"columns": 512, "rows": 10}, {"tolerance": 1e-4}),
    "slits": ({"lit": lambda across, up: np.abs(across) < 0.85}, {}),
}
CORRECTIONS = {
    "hardening": ({"beam_hardening": (1.25,)}, 1.25, 0.01),
    "projection step": ({"steps": ["scale_projection:factor=1.25"]}, 1.25, 0.01),
    "sinogram step": ({"steps": ["scale_sinogram:factor=1.25"]}, 1.25, 0.01),
    "slice step": ({"steps": ["scale_slice:factor=-3"]}, -3, 0.01),
    "shifts": ({"shifts_px": "made to suit the scan"}, 1, 0.05),
    "lens": ({"distortion": Lens(60, 4, (1, 0, 1e-9))}, 1, 0.1),
    "sorting": ({"ring_method": "sorting"}, 1, 0.1),
}
"""Each with its factor on the slices, and the error that it may add."""


def cases():
    """All pairs. Each also meets a second feature, so that all pairs of features are met by some correction."""
    pairs = list(itertools.combinations(FEATURES, 2))
    random.Random(0).shuffle(pairs)
    chosen = [(correction, *pair) for pair, correction in zip(pairs, itertools.cycle(CORRECTIONS))]
    met = {(correction, feature) for correction, *pair in chosen for feature in pair}
    return chosen + [(*pair, "plain") for pair in itertools.product(CORRECTIONS, FEATURES) if pair not in met]


@functools.cache
def scan_with(*features):
    made, changes = ({key: value for one in features for key, value in FEATURES[one][k].items()} for k in (0, 1))
    if "half acquisition" in features:
        made["center_px"] = 0.31 * made.get("columns", 128)
        changes |= {"angle_step_deg": 1.5, "window": 240} if "series" in features else {}
    if "series" in features:  # It takes neither.
        changes = {key: value for key, value in changes.items() if key not in ("skip_projections", "closing_flats")}
    scan = Held(USUAL.but(**made))
    scan.settings = replace(scan.settings, **changes)
    return scan


def corrected(scan, correction, threads):
    """Shifts get a scan whose sample is shifted so."""
    changes = CORRECTIONS[correction][0]
    if correction == "shifts":
        shifted = Held(scan.made.but(shift_px=jitter))
        shifted.settings, scan = scan.settings, shifted
        changes = {"shifts_px": [(shift, 0) for (shift,) in jitter(scan.made.angles)]}
    return scan, with_tried_steps(scan.settings.changed(changes), threads.hosts)


def jitter(times):
    """In whole pixels, since the sample has edges that are too sharp to resample."""
    return np.random.default_rng(0).integers(-3, 4, (len(times), 1))


def volume(scan, settings, threads, rows=None):
    settings = settings.volume(0)
    if settings.center is None:
        settings = with_found_center(settings, engine.find_center(settings, scan.read_band).center)
    return np.array(list(engine.reconstruct(settings, scan.read_band, threads, rows)))


@pytest.mark.parametrize(("correction", "feature", "other"), cases())
def test_a_correction_works_with_other_features(threads, correction, feature, other):
    plain, (_, factor, allowed) = scan_with(feature, other), CORRECTIONS[correction]
    if correction == "shifts" and plain.settings.is_series:
        with pytest.raises(Problem, match="series takes no shifts_px"):
            corrected(plain, correction, threads)
        return
    scan, settings = corrected(plain, correction, threads)
    whole = volume(scan, settings, threads)
    blur = (1, 5, 5) if scan is not plain else 1  # Another scan has other noise.
    assert (
        error(*(uniform_filter(it, blur) for it in (whole, factor * volume(plain, plain.settings, threads)))) < allowed
    )
    with engine.Threads(1) as lone:
        assert volume(scan, settings, lone, range(3, 4)).tobytes() == whole[3].tobytes()


def helical(scan):
    """A turn and a half of the same sample, whose first slices are those of the scan."""
    made, rise = scan.made, -0.8 * scan.made.rows
    angles = np.arange(round(540 / made.angles[1])) * made.angles[1]
    climbing = Held(made.but(angles=angles, rise=lambda time: 0.8 * (2 * time * angles[-1] / 360 - 1)))
    turning = {} if scan.settings.is_series else {"angles_deg": tuple(angles)}
    climbing.settings = replace(scan.settings, **turning, helical_rows_per_turn=rise)
    return climbing


def helical_cases():
    """Each feature alone, with another, and with another correction."""
    chance, others = random.Random(0), [name for name in CORRECTIONS if name != "shifts"]
    features = [name for name in FEATURES if name not in ("series", "tilt")]
    cases = [(None, feature, "plain") for feature in features]
    cases += [(None, *chance.sample(features, 2)) for _ in features]
    return cases + [(other, feature, "plain") for feature, other in zip(features, itertools.cycle(others))]


@pytest.mark.parametrize(("correction", "feature", "other"), helical_cases())
def test_a_helix_works_with_other_features(threads, correction, feature, other):
    changes, factor, _ = CORRECTIONS.get(correction, ({}, 1, 0))
    scan = helical(plain := scan_with(feature, other))
    settings = with_tried_steps(scan.settings.changed(changes), threads.hosts)
    whole, truth = volume(scan, settings, threads), factor * volume(plain, plain.settings, threads)
    seen = slice(len(truth) * 2 // 5 * ("half acquisition" in (feature, other)), len(truth))  # For a whole turn.
    assert error(*(uniform_filter(it[seen], (1, 5, 5)) for it in (whole, truth))) < 0.1
    with engine.Threads(1) as lone:
        assert volume(scan, settings, lone, range(5, 6)).tobytes() == whole[5].tobytes()


@pytest.mark.parametrize("feature", ["series", "tilt"])
def test_a_helix_is_refused_with_both_names(feature):
    with pytest.raises(Problem, match=feature) as refusal:
        helical(scan_with(feature))
    assert "helical_rows_per_turn" in refusal.value.detail


@pytest.mark.parametrize("correction", CORRECTIONS)
@pytest.mark.parametrize("feature", ["plain", "sectors", "skips"])
def test_frames_may_come_in_any_portions_and_previews_between_them(threads, correction, feature):
    scan, settings = corrected(scan_with(feature), correction, threads)
    sums, rng = Sums(settings, range(2, 5), threads), random.Random(1)
    for kind in FRAME_KINDS:
        ends = sorted({0, 1, settings.count(kind), *(rng.randrange(settings.count(kind)) for _ in range(9))})
        for first, stop in itertools.pairwise(ends):
            sums.add(kind, scan.read_band(kind, range(first, stop), sums.band))
            assert sums.preview(0)[1] == sums.shown <= stop
    assert sums.close(1).final.image.tobytes() == volume(scan, settings, threads, range(3, 4)).tobytes()


@pytest.mark.parametrize("features", [("rings", "phase retrieval"), ("sectors", "closing flats")], ids=str)
@pytest.mark.parametrize("correction", ["hardening", "shifts"])
def test_each_centre_of_a_sweep_has_its_own_rings_and_its_closing_flats(threads, correction, features):
    scan, settings = corrected(scan_with(*features), correction, threads)
    sweep = Sweep(row=5, centers=(62.5, settings.center) if "rings" in features else (256, settings.center))
    swept = engine.reconstruct_sweep(settings, scan.read_band, threads, sweep)
    for center, image in zip(sweep.centers, swept, strict=True):
        assert image.tobytes() == volume(scan, settings.changed({"center": center}), threads, range(5, 6)).tobytes()


@pytest.mark.parametrize("correction", CORRECTIONS)
@pytest.mark.parametrize(
    "sweep", [Sweep(row=5, centers=(64, 65.8, 67)), Sweep(row=5, setting="tilt_deg", values=(1, 0))]
)
def test_a_sweep_has_the_slices_of_whole_scans(threads, correction, sweep):
    scan, settings = corrected(scan_with("plain"), correction, threads)
    for number, image in zip(
        sweep.numbers, engine.reconstruct_sweep(settings, scan.read_band, threads, sweep), strict=True
    ):
        assert image.tobytes() == volume(scan, settings.changed({sweep.name: number}), threads, range(5, 6)).tobytes()
