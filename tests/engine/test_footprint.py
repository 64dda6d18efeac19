import tracemalloc

import numpy as np
import pytest

from slicefarm.engine import Threads
from slicefarm.engine.footprint import Footprint
from slicefarm.engine.sweeps import Sums
from slicefarm.model.recipe import Origin, Rerun, Sweep
from tests.coordinator.stage import settings
from tests.coordinator.test_heights import PHASE

SCRATCH_BYTES = 4e6


@pytest.mark.parametrize(
    ("fields", "sweep"),
    [
        ({"flats": 400}, None),
        (PHASE, None),
        (PHASE | {"remove_rings": True, "remove_zingers": True}, None),
        ({"tilt_deg": 8}, None),
        (PHASE, Sweep(row=64, setting="paganin", values=tuple(np.linspace(400, 500, 24).tolist()))),
        (PHASE | {"remove_rings": True}, Sweep(row=64, centers=tuple(np.linspace(120, 130, 24).tolist()))),
    ],
)
def test_a_task_takes_no_more_memory_than_is_planned_for_it(fields, sweep):
    scan = settings(128, 256, 16, **{"flats": 50, "darks": 20, "center": 127.5} | fields)
    origin = sweep and Origin(scan="g/a", scan_id="a", rows=scan.rows, asked=Rerun(sweep=sweep))
    rng, levels = np.random.default_rng(1), {"darks": 100, "flats": 30_000, "projections": 20_000}
    with Threads(1) as threads:
        tracemalloc.start()
        try:
            sums = Sums(scan, range(24) if sweep else range(50, 74), threads, sweep)
            for kind, level in levels.items():
                for _ in range(scan.count(kind) // 2):
                    sums.add(kind, rng.integers(level, level + 200, (2, len(sums.band), scan.columns), "u2"))
            peak_bytes = tracemalloc.get_traced_memory()[1] + threads.memory.mapped_bytes
        finally:
            tracemalloc.stop()
    footprint = Footprint.of(scan, origin)
    planned_bytes = footprint.margins_bytes + 24 * footprint.row_bytes
    assert peak_bytes < planned_bytes + SCRATCH_BYTES
