"""Frames are judged once, in front of the corrections. What those make of them is summed as it is."""

import numpy as np
import pytest
import xxhash
from msgspec.structs import replace

from slicefarm import engine
from slicefarm.engine.steps.trial import with_tried_steps
from slicefarm.model.engines import for_engine
from slicefarm.model.exposures import exposure_note
from slicefarm.model.lens import Lens
from slicefarm.model.scan import ScanSettings
from tests.engine.steps.scans import SMALL, Held, error

PHASE = {"paganin": 500, "energy_kev": 20, "distance_mm": 160, "pixel_size_um": 2}


def idle(scan):
    """Corrections that change nothing."""
    made = scan.made
    return {
        "shifts": {"shifts_px": np.zeros((len(made.angles), 2))},
        "lens": {"distortion": Lens(made.columns / 2, made.rows / 2, (1, 0))},
        "hardening": {"beam_hardening": (1,)},
        "step": {"steps": ["scale_projection:factor=1"]},
    }


@pytest.mark.parametrize("correction", ["shifts", "lens", "hardening", "step"])
@pytest.mark.parametrize(
    "scene",
    [
        {"rows": 96, "columns": 256, "counts": 3000, "lit": lambda across, up: 0.02 ** (across * across)},
        {"rows": 6, "columns": 256, "counts": 5},
    ],
    ids=["a fading beam", "few counts"],
)
def test_noisy_flats_are_not_judged_again(threads, scene, correction):
    scan = Held(SMALL.but(**scene))
    plain, same = scan.volume(threads), scan.volume(threads, **idle(scan)[correction])
    assert max(map(error, same, plain)) < 1e-4


def test_a_lens_with_closing_flats_gives_every_slice_in_a_fading_beam(threads):
    made = SMALL.but(rows=96, columns=512, counts=3000, lit=lambda across, up: 0.02 ** (across * across))
    scan, flaws, of_plain = Held(made), [], []
    plain = scan.volume(threads, None, of_plain, closing_flats=5)
    assert max(map(error, scan.volume(threads, None, flaws, closing_flats=5, **idle(scan)["lens"]), plain)) < 1e-3
    assert [one.left_out for one in flaws] == [one.left_out for one in of_plain]


@pytest.mark.parametrize("factor", [1e-4, 20, 1000])
@pytest.mark.parametrize(
    ("scene", "recipe"),
    [
        ({}, {}),
        ({"columns": 512, "angles": np.arange(160) * 1.125}, {"tolerance": 1e-4}),
        ({"angles": np.arange(200) * 1.6, "center_px": 20, "size": 1.2}, {}),
        ({"spoil": lambda light: light * np.where(np.arange(64) == 20, 0.7, 1)}, {"remove_rings": True}),
    ],
    ids=["plain", "sectors", "part of an off-centre turn", "rings"],
)
def test_beam_hardening_may_have_any_scale(threads, scene, recipe, factor):
    scan = Held(SMALL.but(rows=4, **scene))
    scaled = scan.volume(threads, beam_hardening=(factor, factor / 10), **recipe)
    assert error(scaled / factor, scan.volume(threads, beam_hardening=(1, 0.1), **recipe)) < 1e-3


def test_a_steep_curve_and_a_step_are_not_clipped(threads):
    scan = Held(SMALL.but(rows=4, attenuation=5))
    hardened = scan.lines + 0.1 * scan.lines**4
    assert hardened.max() > 30
    truth = 100 * scan.volume_of(hardened / 100, threads)
    assert error(scan.volume(threads, beam_hardening=(1, 0, 0, 0.1)), truth) < 0.01
    assert error(scan.volume(threads, steps=["scale_projection:factor=50"]), 50 * scan.volume(threads)) < 1e-4


@pytest.mark.parametrize("share", [1 / 3, 5])
def test_beam_hardening_allows_for_flats_of_another_exposure(threads, share):
    scan, curve = Held(SMALL.but(rows=4)), {"beam_hardening": (1, 0.3)}
    right, dark = scan.volume(threads, **curve), scan.frames["darks"].mean(axis=0)
    scan.frames["flats"] = np.rint(dark + (scan.frames["flats"] - dark) / share).astype("u2")
    assert error(scan.volume(threads, **curve), right) > 0.2
    assert error(scan.volume(threads, **curve, notes=("Another.", exposure_note(2e-5, 2e-5 * share))), right) < 0.005


def test_phase_retrieval_in_a_helix_does_without_the_rows_behind_slits(threads):
    made = SMALL.but(rows=64, grains=0, off_axis=0, height=1000, attenuation=1.5, lit=lambda across, up: abs(up) < 0.7)
    helix = Held(made.but(angles=np.arange(300) * 1.875)).volume(threads, helical_rows_per_turn=-70, **PHASE)
    assert len(helix) > 90
    truth = Held(made).volume(threads, range(32, 33), **PHASE)[0]
    assert helix[25:-25].sum(axis=(1, 2)) == pytest.approx(truth.sum(), rel=0.005)


@pytest.mark.parametrize(
    ("changes", "share"),
    [
        ({"beam_hardening": (0.25,)}, 20),
        ({"beam_hardening": (1, -0.3)}, 20),
        ({"beam_hardening": (40, 4)}, 20),
        (PHASE | {"beam_hardening": (1,), "tolerance": 0.0001}, 40),
        (PHASE | {"beam_hardening": (0.3,)}, 20),
    ],
    ids=str,
)
@pytest.mark.parametrize("columns", [256, 512])
def test_rounding_keeps_its_bounds_behind_a_curve_and_a_filter(threads, columns, changes, share):
    """The grain is fine, so that only the flats show the noise."""
    angles = np.arange(600) * 0.3
    grain = np.exp(np.random.default_rng(0).normal(0, 0.03, (len(angles), columns)))
    scan = Held(SMALL.but(rows=4, columns=columns, angles=angles, counts=50_000, spoil=lambda light: light * grain))
    scan.settings = replace(scan.settings, tolerance=None)
    rounded, exact = scan.volume(threads, **changes), scan.volume(threads, **changes | {"tolerance": 0})
    scan.frames["projections"] = (np.random.default_rng(3).poisson(scan.frames["projections"] - 100.0) + 100).astype(
        "u2"
    )
    assert 0 < error(rounded, exact) < error(scan.volume(threads, **changes | {"tolerance": 0}), exact) / share


DRIFT = {"shifts_px": tuple((k / 50, k / 90) for k in range(160))}
AS_RELEASED = [
    ({"beam_hardening": (20, 2)}, "010891f5765c5142"),
    ({"distortion": Lens(250, 4, (1, 0, 3e-7)), "closing_flats": 2, "center_guess": 255}, "1b860e98148364aa"),
    (DRIFT | {"remove_rings": True, "center_guess": 255}, "b246a35ec85e3abd"),
    (DRIFT | {"ring_strength": 2, "tilt_deg": 0.3}, "8421fa049d9030a9"),
    (PHASE | {"helical_rows_per_turn": -6, "paganin": 5}, "109df32a27e895a0"),
    (PHASE | {"ring_method": "sorting", "paganin": 5, "bin": 2}, "f1d5f77fba6f5033"),
    ({"ring_strength": 3}, "c5eeb8f138c46da5"),
]


def scrambled(changes):
    fields = {"rows": 8, "columns": 512, "angles_deg": tuple(k * 1.125 for k in range(160)), "center": 255.2}
    noise = (np.arange(160 * 8 * 512) ** 2 * 7919 % 1009).reshape(160, 8, 512).astype(np.uint16)
    frames = {"darks": noise[:0], "flats": noise[:4] // 8 + 3300, "projections": noise // 8 + 3000}
    frames["projections"][:30, :, 2:40] //= 2  # A wall at the edge.
    frames["projections"][..., [100, 410]] -= 900
    return ScanSettings(**fields | {"flats": 4} | changes), lambda kind, some, rows: frames[kind][some][:, rows]


@pytest.mark.parametrize(("changes", "digest"), AS_RELEASED)
def test_a_corrected_scan_of_release_0_11_keeps_its_bytes(threads, changes, digest):
    settings, read_band = scrambled(changes)
    settings = with_tried_steps(for_engine("fourier-10", settings), threads.hosts)
    assert xxhash.xxh3_64_hexdigest(np.stack([*engine.reconstruct(settings, read_band, threads)]).tobytes()) == digest
