"""The closing spreads fewer rays near the origin than a scan has. That changes next to nothing."""

import functools

import numpy as np
import pytest

from benchmarks.phantoms import Phantom
from benchmarks.sectors import ORDINARY, photon_noise, reduced, rms
from slicefarm.engine import Threads, instruction_sets
from slicefarm.engine.lines import NONE
from slicefarm.engine.sectors import bundle
from slicefarm.engine.sectors.sector_sum import SectorSum

COUNT = 2400
HALF = np.arange(COUNT) * (180 / COUNT)
ORDERS = {
    "half a turn": HALF,
    "backwards, across the mirror": 37 - HALF,
    "a full turn": 2 * HALF,
    "a wedge": HALF / 2 + 20,
    "golden": np.arange(COUNT) * 111.246,
}


@functools.cache
def scan(order, rows=1):
    phantom = Phantom("dense grains", rows, angles_deg=ORDERS[order], off_middle=5.3, photons=3000, drift=0.02)
    return phantom, phantom.settings(**ORDINARY, center_guess=255.5, tolerance=1e-4), phantom.frames()


def closed(settings, frames, rows=1, count=1, instruction_set=None):
    with Threads(count, instruction_set) as threads:
        summing = SectorSum(settings, rows, threads)
        for kind, some in frames.items():
            summing.add(kind, some[:, :rows])
        return summing.close(0)


@pytest.mark.parametrize(
    ("order", "way", "off"),
    [*((order, "merger_for", None) for order in ORDERS), *((order, "thinning", NONE) for order in list(ORDERS)[:2])],
)
def test_fewer_rays_change_a_slice_by_far_less_than_its_noise_also_when_binned(order, way, off, monkeypatch):
    phantom, settings, frames = scan(order)
    fewer = closed(settings, frames).final.image
    monkeypatch.setattr(bundle, way, lambda *_: off)
    change, noise = fewer - closed(settings, frames).final.image, photon_noise(phantom, settings)
    for side in (512, 32):
        assert 0 < rms(reduced(change, side)) < rms(reduced(noise, side)) / (100 if order == "a wedge" else 150)


def test_their_bytes_do_not_depend_on_the_threads_the_bundle_or_the_cpu():
    _, settings, frames = scan("backwards, across the mirror", rows=16)
    ways = zip([1, 2, 4, 8, 16], [1, 3, 1, 2, 1], instruction_sets()[::-1] * 5, strict=False)
    assert len({b"".join(closed(settings, frames, *way).chunks) for way in ways}) == 1
