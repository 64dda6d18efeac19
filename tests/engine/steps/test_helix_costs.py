"""A helix costs by the projections in view, and stays within what is reckoned for it. Work is counted in calls."""

import cProfile
import pstats
import tracemalloc

import numpy as np
import pytest

from slicefarm import engine
from slicefarm.engine.footprint import Footprint
from slicefarm.engine.sweeps import Sums
from slicefarm.model.bands import Bands
from slicefarm.model.lens import Lens
from slicefarm.model.recipe import Flaws, Sweep, warnings_about
from slicefarm.model.scan import MAX_ANGLES, MAX_SIDE, ScanSettings
from slicefarm.model.sectors import in_sectors
from slicefarm.model.speed import Speed

CHUNK = 32
SPARE_BYTES = 12e6
"""For the chunk and the scratch space of its pass, which a worker has apart from its sums."""


def helical(rows, columns, angles, turns, rise, **more):
    acquired = {"rows": rows, "columns": columns, "flats": 2, "angles_deg": np.arange(angles) * 360 * turns / angles}
    return ScanSettings(**acquired, center=(columns - 1) / 2, helical_rows_per_turn=rise, **more)


def calls(work):
    with cProfile.Profile() as profile:
        work()
    return pstats.Stats(profile).total_calls


def summed(settings, slices):
    rng = np.random.default_rng(0)
    with engine.Threads(1) as threads:
        sums = Sums(settings, slices, threads)
        sums.add("flats", rng.integers(4900, 5100, (2, len(sums.band), settings.columns), "u2"))
        chunk = rng.integers(3900, 4100, (CHUNK, sums.bands.height, settings.columns), "u2")
        for first in range(0, settings.angles, CHUNK):
            sums.add("projections", chunk[: settings.angles - first])
        assert sums.shown == settings.angles and all(sums.close(index) for index in range(len(slices)))


@pytest.mark.parametrize("seed", range(8))
def test_no_step_of_the_leader_goes_through_the_projections_or_the_slices(seed):
    rng = np.random.default_rng(seed)
    rows, turns = int(2 ** rng.uniform(3, 12)), 2 ** rng.uniform(1, 11)
    rise = min(rows, (MAX_SIDE - rows) / turns / 1.1)
    more = {"shifts_px": rng.normal(0, 0.4, (MAX_ANGLES, 2))} if seed % 2 else {}
    more |= {"skip_projections": tuple(range(500, MAX_ANGLES, 1000))} if seed % 4 > 1 else {}
    settings = helical(rows, 2048, MAX_ANGLES, turns, rise, **more)
    sweep = Sweep(row=4, setting="helical_rows_per_turn", values=tuple(rise * (1 + k / 1000) for k in range(50)))

    def admit():
        engine.check_geometry(settings)
        in_sectors(settings), Footprint.of(settings), Speed(1e8).whole_scan_s(settings)
        warnings_about(settings, None, Flaws(), 1), Bands.of(settings, range(settings.slices))
        Bands.of(sweep.applied_to(settings), range(4, 5), sweep)

    assert calls(admit) < MAX_ANGLES / 2


def test_a_storey_costs_the_same_in_a_longer_scan():
    def of_storeys(turns):
        settings = helical(8, 16, 200 * turns, turns, 8.0)
        return calls(lambda: summed(settings, range(10, 30))) - calls(lambda: summed(settings, range(10, 11)))

    assert of_storeys(40) < 1.6 * of_storeys(5)


def test_the_forecast_counts_each_storey():
    low, tall = (Speed(1e8).adding_s(helical(rows, 32, 40_000, 20, float(rows)), 64, 40_000) for rows in (8, 512))
    assert low > 5 * tall


@pytest.mark.parametrize("seed", range(12))
def test_a_task_stays_within_its_footprint(seed):
    rng = np.random.default_rng(seed)
    rows, angles, turns = int(2 ** rng.uniform(3, 8)), int(2 ** rng.uniform(11, 14.3)), 2 ** rng.uniform(1, 6)
    more = [
        {},
        {"shifts_px": rng.uniform(-30, 30, (angles, 2))},
        {"distortion": Lens(8.0, -100.0, (1.1,)), "ring_method": "sorting"},
        {"paganin": 100.0, "energy_kev": 20.0, "distance_mm": 50.0, "pixel_size_um": 4.0, "remove_rings": True},
    ][seed % 4]
    settings = helical(rows, 32, angles, turns, rows * 2 ** rng.uniform(-6, 0), **more)
    engine.check_geometry(settings)
    slices, footprint = range(settings.slices)[settings.slices // 2 :][:12], Footprint.of(settings)
    tracemalloc.start()
    try:
        summed(settings, slices)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < footprint.margins_bytes + len(slices) * footprint.row_bytes + SPARE_BYTES
