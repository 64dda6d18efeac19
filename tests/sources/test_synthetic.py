import os
import subprocess
import sys

import msgspec
import numcodecs
import numpy as np
import pytest
import xxhash

from slicefarm import engine
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.sources.phantom import seed_pod
from slicefarm.sources.source import read_frame
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings, transmission

KNOWN_DIGEST = "26ebd010587c9c1d"


def whole(source, kind):
    return source.read_band(kind, range(source.settings.count(kind)), range(source.settings.rows))


def digest():
    source = SyntheticScan(synthetic_settings(rows=37, columns=301, angles=50, flats=2, darks=2), seed=7)
    return xxhash.xxh3_64_hexdigest(b"".join(whole(source, kind).tobytes() for kind in FRAME_KINDS))


def test_a_seed_gives_the_same_counts_on_every_machine():
    assert digest() == KNOWN_DIGEST


def test_the_counts_do_not_depend_on_the_cpus_vector_instructions(pytestconfig):
    optional = np.show_config("dicts")["SIMD Extensions"].get("found", [])
    code = "from tests.sources.test_synthetic import digest; print(digest())"
    environment = os.environ | {"NPY_DISABLE_CPU_FEATURES": " ".join(optional)}
    printed = subprocess.check_output([sys.executable, "-c", code], env=environment, cwd=pytestconfig.rootpath)
    assert printed.decode().strip() == KNOWN_DIGEST


@pytest.mark.parametrize(("rows", "columns"), [(1, 2), (9, 33), (70, 4099)])
@pytest.mark.parametrize("kind", FRAME_KINDS)
def test_any_band_made_alone_is_that_part_of_the_frames(rows, columns, kind):
    settings = synthetic_settings(rows, columns, angles=3, flats=3, darks=3)
    frames = whole(SyntheticScan(settings), kind)
    for first, stop in [(0, 1), (rows // 3, rows), (rows - 1, rows)]:
        band = SyntheticScan(settings).read_band(kind, range(1, 3), range(first, stop))
        assert band.tobytes() == frames[1:3, first:stop].tobytes()


def test_no_two_frames_are_alike_within_a_scan_or_between_seeds():
    settings = synthetic_settings(rows=2, columns=16, angles=20)
    sources = [SyntheticScan(settings, seed) for seed in range(3)]
    frames = {frame.tobytes() for source in sources for kind in FRAME_KINDS for frame in whole(source, kind)}
    assert len(frames) == 3 * settings.frames


def test_noise_has_the_variance_of_photon_counts_and_is_independent_along_every_axis():
    flats = whole(SyntheticScan(synthetic_settings(rows=32, columns=64, angles=1, flats=400)), "flats").astype(float)
    noise = (flats - flats.mean(0)) / np.sqrt(flats.mean(0))
    assert noise.var() == pytest.approx(1, abs=0.01)
    for axis in range(3):
        assert abs((noise * np.roll(noise, 1, axis)).mean()) < 0.01
    assert np.diff(flats.mean(0)).std() > 50, "neighbouring pixels differ in gain"


def test_frames_pack_no_better_than_real_ones():
    frame = read_frame(SyntheticScan(synthetic_settings(2048, 2048, 3000)), "projections", 1000)
    packed = numcodecs.Blosc("lz4", shuffle=numcodecs.Blosc.BITSHUFFLE).encode(frame)
    assert 1.4 < frame.nbytes / len(packed) < 1.6


def test_transmission_follows_beers_law():
    integrals = np.linspace(0, 2, 100, dtype=np.float32)
    assert transmission(integrals) == pytest.approx(np.exp(-integrals), rel=2e-3)


@pytest.mark.parametrize("flats", [20, 0])
def test_the_scan_reconstructs_to_its_phantom(flats):
    source = SyntheticScan(synthetic_settings(rows=5, columns=256, angles=400, flats=flats))
    with engine.Threads(2) as threads:
        volume = np.stack(list(engine.reconstruct(source.settings, source.read_band, threads))) * 128
    z, y, x = np.meshgrid(
        np.linspace(-0.8, 0.8, 5), (127 - np.arange(256)) / 128, np.arange(-128, 128) / 128, indexing="ij"
    )
    truth = sum(
        part.attenuation
        * (((x - part.x) ** 2 + (y - part.y) ** 2) / part.radius**2 + ((z - part.z) / part.half_height) ** 2 < 1)
        for part in seed_pod()
    )
    assert np.median(abs(volume - truth)[truth > 0]) < (0.05 if flats else 0.15)
    assert np.corrcoef(volume.ravel(), truth.ravel())[0, 1] > (0.97 if flats else 0.8)


@pytest.mark.parametrize("dtype", ["uint8", "uint32", "float32"])
def test_every_pixel_type_shows_the_same_sample(dtype):
    def middle_slice(settings):
        with engine.Threads(1) as threads:
            return list(engine.reconstruct(settings, SyntheticScan(settings).read_band, threads))[1]

    usual = synthetic_settings(rows=3, columns=64, angles=100)
    other = msgspec.structs.replace(usual, dtype=dtype)
    assert read_frame(SyntheticScan(other), "flats", 0).dtype == dtype
    assert middle_slice(other) == pytest.approx(middle_slice(usual), abs=0.05 * float(middle_slice(usual).max()))
