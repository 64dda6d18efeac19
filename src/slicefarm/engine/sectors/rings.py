"""What the decoder needs to add two late lines by itself: one that is steady, and one that changes with the scan."""

import functools
import math

import numpy as np

from slicefarm.engine.angles import cos_sin
from slicefarm.engine.plan import Plan
from slicefarm.engine.ramp import passed
from slicefarm.engine.sectors.bundle import in_core
from slicefarm.engine.sectors.codec import KNOT_CELLS, Rings
from slicefarm.model.processing import FilterName
from slicefarm.model.scan import ScanSettings

_JUMP_DEG, _MOST_ARCS = 5, 16
_DENSE, _EVEN = 1.0, 0.002
"""With so many angles to a column, streaks are outside the circle, if the steps differ by no more than this share."""


def rings_of(lines: np.ndarray, center: float, plan: Plan, settings: ScanSettings, arcs: bytes) -> Rings:
    """`lines` are (2, column), in p. Whatever this misses of them is coded in sectors, so it need not be exact."""
    differences = np.diff(lines).astype("<f2").tobytes()
    return Rings(center - 0.5, differences, _gains(plan, settings.filter, settings.sharp), arcs)


@functools.lru_cache(16)
def seams_of(plan: Plan) -> tuple[int, ...]:
    """If the angles are one dense and even pass, the rays beside which `Rings` are not near the truth. Else none."""
    steps, count = (np.diff(plan.directions_deg) + 90) % 180 - 90, len(plan.sides)
    if (
        count < _DENSE * plan.slice_columns
        or np.ptp(steps) > _EVEN * abs(steps[0])
        or abs(steps[0]) * (count - 2) > 180
    ):
        return ()
    return (0, *np.flatnonzero(np.diff(plan.sides)).tolist(), count - 1)


def arcs_of(plan: Plan, shares: np.ndarray) -> bytes:
    """One for each smooth stretch of the angles. `shares` are the projections' amounts of the changing line."""
    degrees = plan.directions_deg + 180 * ((plan.directions_deg < 45) & (plan.headings[1] > 0))  # 180 is not mirrored.
    breaks = (np.abs(np.diff(degrees)) > _JUMP_DEG) | (np.diff(plan.sides) != 0)
    stretches, arcs = np.split(np.arange(len(shares)), np.flatnonzero(breaks) + 1), []
    for rays in sorted(stretches, key=len)[-_MOST_ARCS:]:
        directions = degrees[rays] / 180
        if not (span := float(np.ptp(directions))):
            continue
        half_step, middle = span / (len(rays) - 1) / 2, math.fsum(directions) / len(rays)
        start, stop, offsets = directions.min() - half_step, directions.max() + half_step, directions - middle
        density = math.fsum(plan.weights[rays]) / math.pi / (stop - start)
        slope = math.fsum(offsets * shares[rays]) / math.fsum(offsets * offsets)
        changing = math.fsum(shares[rays]) / len(rays) + slope * (start - middle)
        arcs.append((start, stop, plan.sides[rays[0]], density, density * changing, density * slope))
    return np.array(arcs, "<f4").tobytes()


@functools.lru_cache(16)
def _gains(plan: Plan, name: FilterName, sharp: bool) -> bytes:
    """Dense rays cancel the ramp. What is left is the filter's window, and undoing the differences."""
    cells = np.maximum(np.arange(plan.cells // 2 // KNOT_CELLS + 2) * KNOT_CELLS, 1)
    frequency = np.minimum(cells / plan.cells, 0.5)
    gains = passed(name, sharp, frequency) * (1 - in_core(plan, cells / plan.step_cells))
    gains[-2:] = 0
    return np.asarray(gains / (2 * cos_sin(180 * frequency)[1] * plan.cells * plan.cells), "<f4").tobytes()
