"""What `keeps_bytes` vouches for has the bytes that release 0.7.0 gave it."""

import numpy as np
import pytest
import xxhash

from slicefarm import engine
from slicefarm.engine.probe import OLDER, PREVIOUS, keeps_bytes
from slicefarm.model.engines import for_engine
from slicefarm.model.recipe import Sweep
from slicefarm.model.scan import ScanSettings
from tests.engine import test_sectors
from tests.engine.scans import half_turn, slices_of

JITTER = np.arange(120) ** 2 * 7919 % 101 / 5e4
TURN = tuple(k * 2.25 for k in range(160))
RECIPES = [
    ({}, "4c4de2d4e8e4191f"),
    ({"bin": 2, "filter": "hann", "tolerance": 0}, "15e9c11e0fcf852a"),
    ({"tilt_deg": 2, "remove_zingers": True, "closing_flats": 2}, "05190817e1ecb732"),
    ({"paganin": 20, "energy_kev": 20, "distance_mm": 160, "pixel_size_um": 2}, "a5f4b04c7db79669"),
    ({"angles_deg": tuple((np.arange(120) * 3 + JITTER).tolist()), "center": 12}, "86e59bf633d6e0e9"),
    ({"angles_deg": tuple(k * 9.0 for k in range(120)), "skip_projections": (3, 4)}, "3e976bf14c580136"),
    ({"angles_deg": tuple(k * 111.246 for k in range(120))}, "2a927cf779e0458d"),
]


def scan(**changes):
    fields = {"rows": 6, "columns": 64, "angles_deg": half_turn(120), "center": 31.2, "darks": 2, "flats": 4}
    noise = (np.arange(120 * 6 * 64) ** 2 * 7919 % 1009).reshape(120, 6, 64).astype(np.uint16)
    frames = {"darks": noise[:2] // 16, "flats": np.minimum(noise[2:6] + 3300, 4095), "projections": noise + 1500}
    return ScanSettings(**fields | {"tolerance": 1e-4} | changes), frames


@pytest.mark.parametrize(("changes", "digest"), RECIPES)
def test_a_recipe_that_no_fix_touches_keeps_its_bytes(changes, digest):
    settings, frames = scan(**changes)
    assert keeps_bytes(OLDER, settings)
    for each in [for_engine(OLDER, settings), *[settings] * (not settings.paganin)]:  # `fourier-10` has other margins.
        assert xxhash.xxh3_64_hexdigest(slices_of(each, frames).tobytes()) == digest


def test_it_vouches_for_no_ring_removal_no_jittering_repeats_and_no_older_engine():
    plain = scan()[0]
    assert not keeps_bytes("fourier-5:34a151313a687b79", plain)
    assert not keeps_bytes(OLDER, scan(remove_rings=True)[0])
    assert not keeps_bytes(OLDER, scan(ring_strength=3)[0])
    assert not keeps_bytes(OLDER, scan(angles_deg=tuple((np.arange(120) // 4 * 6 + JITTER).tolist()))[0])
    assert not keeps_bytes(OLDER, plain, Sweep(row=1, setting="ring_strength", values=(1, 3)))
    assert keeps_bytes(OLDER, plain, Sweep(row=1, centers=(30, 31)))


def test_every_earlier_engine_has_the_fingerprint_of_its_release():
    released = [OLDER, PREVIOUS, "fourier-8:0136f608dbdcb70e", "fourier-9:0136f608dbdcb70e"]
    assert list(engine.fingerprints().values())[:-1] == [*released, "fourier-10:29514d537fa915de"]


@pytest.mark.parametrize(
    ("version", "changes", "digest"),
    [
        (PREVIOUS, {}, "282cafa5eae0bb2c"),
        (PREVIOUS, {"remove_rings": True, "closing_flats": 2}, "47932472473874d3"),
        (PREVIOUS, {"angles_deg": TURN}, "66e06e6c8368d3f3"),
        ("fourier-9", {"angles_deg": TURN, "center": 100.2}, "3ea342ecf644ddb5"),
        ("fourier-9", {"angles_deg": TURN, "center_guess": 253}, "7a1c75764057312a"),
        ("fourier-9", {"angles_deg": tuple(k * 111.246 for k in range(160))}, "2dae4b9b578b5909"),
        ("fourier-9", {"center_guess": 200}, "282cafa5eae0bb2c"),
    ],
)
def test_a_wide_scan_of_an_earlier_engine_has_the_bytes_of_its_release(version, changes, digest):
    fields = {
        "rows": 2,
        "columns": 512,
        "angles_deg": tuple(k * 1.125 for k in range(160)),
        "center": 255.2,
        "flats": 4,
    }
    noise = (np.arange(160 * 2 * 512) ** 2 * 7919 % 1009).reshape(160, 2, 512).astype(np.uint16)
    frames = {"darks": noise[:0], "flats": noise[:4] + 3300, "projections": noise + 1500}

    def read_band(kind, indices, rows):
        return np.ascontiguousarray(frames[kind][list(indices), rows.start : rows.stop])

    with engine.Threads(1) as threads:
        settings = for_engine(version, ScanSettings(**fields | changes))
        slices = np.stack([*engine.reconstruct(settings, read_band, threads)])
    assert xxhash.xxh3_64_hexdigest(slices.tobytes()) == digest


def test_a_scan_of_release_0_9_keeps_its_bytes_where_a_pixel_sticks_late():
    phantom, frames = test_sectors.small(photons=20_000)
    settings, frames = phantom.settings(remove_rings=True), {kind: some.copy() for kind, some in frames.items()}
    frames["projections"][..., 100] = frames["projections"][..., 100] * 1.3
    frames["projections"][-20:, :, 100] = 65535
    (old,), (new,) = (test_sectors.slices_of(each, frames) for each in (for_engine("fourier-8", settings), settings))
    assert (old != new).any() and xxhash.xxh3_64_hexdigest(old.tobytes()) == "1596d06a3dfcb3f1"
