"""Rays that are spread in fans give the slice that they give one by one, with the same bytes however they come."""

import functools

import numpy as np
import pytest

from benchmarks.phantoms import Phantom
from benchmarks.sectors import photon_noise, rms
from slicefarm.engine import Threads, instruction_sets
from slicefarm.engine.sectors import bundle
from slicefarm.engine.sectors.sector_sum import SectorSum
from tests.engine.bounds import late_error

HALF = np.arange(600) * 0.3
ORDERS = {
    "half a turn": HALF,
    "backwards, across the mirror": 37 - HALF,
    "a full turn": 2 * HALF,
    "passes, of which a fan takes only some rays": HALF.reshape(-1, 4).T.ravel(),
}


@functools.cache
def scan(order, rows=1):
    phantom = Phantom("dense grains", rows, angles_deg=ORDERS[order], off_middle=5.3, photons=5000)
    return phantom, phantom.settings(center_guess=255.5, tolerance=1e-4), phantom.frames()


def fed(settings, frames, threads, rows=1, step=600, count=600, previews=False):
    summing = SectorSum(settings, rows, threads)
    for kind in ("darks", "flats"):
        summing.add(kind, frames[kind][:, :rows])
    for start in range(0, count, step):
        summing.add("projections", frames["projections"][start : min(count, start + step), :rows])
        if previews:
            summing.preview(0)
    return summing


@pytest.mark.parametrize(("order", "count"), [*((order, 600) for order in ORDERS), ("half a turn", 330)])
def test_fans_change_a_slice_or_a_preview_by_far_less_than_its_noise(order, count, monkeypatch):
    phantom, settings, frames = scan(order)
    with Threads(1) as threads:
        in_fans = fed(settings, frames, threads, count=count).preview(0)[0]
        monkeypatch.setattr(bundle, "suit_fans", lambda *_: False)
        one_by_one = fed(settings, frames, threads, count=count).preview(0)[0]
    assert 0 < rms(in_fans - one_by_one) < rms(photon_noise(phantom, settings)) / 200


@pytest.mark.parametrize("order", ORDERS)
def test_their_bytes_do_not_depend_on_chunks_previews_threads_the_bundle_or_the_cpu(order):
    _, settings, frames = scan(order, rows=16)
    ways = [(1, 1, 600, False), (2, 1, 7, False), (4, 3, 600, False), (8, 1, 101, True), (16, 2, 37, False)]
    chunks = set()
    for (rows, count, step, previews), name in zip(ways, instruction_sets()[::-1] * len(ways), strict=False):
        with Threads(count, name) as threads:
            chunks.add(b"".join(fed(settings, frames, threads, rows, step, previews=previews).sectors(0)))
    assert len(chunks) == 1 and len(chunks.pop()) > 100_000


def test_a_bright_tube_at_the_rim_keeps_the_bound_although_its_centre_needs_no_shift():
    phantom = Phantom("tube at the rim", 1, 640, HALF, -0.1, 170_000, drift=0.01, seed=7)
    error = late_error(phantom, phantom.settings(center_guess=319.5), phantom.frames())
    assert error is None or error.max() < 1 / 30
