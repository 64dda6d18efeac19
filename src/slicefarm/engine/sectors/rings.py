"""What the decoder needs to add two late lines by itself: one that is steady, and one that changes with the scan."""

import math

import numpy as np

from slicefarm.engine.angles import cos_sin
from slicefarm.engine.medians import middle
from slicefarm.engine.plan import Plan
from slicefarm.engine.ramp import passed
from slicefarm.engine.sectors.codec import KNOT_CELLS, Rings
from slicefarm.engine.sectors.core import in_core
from slicefarm.engine.sectors.schedule import Schedule
from slicefarm.engine.tables import shared
from slicefarm.model.engines import AsIn10
from slicefarm.model.processing import FilterName
from slicefarm.model.scan import ScanSettings

_JUMP_DEG, _MOST_ARCS = 5, 16
_EVEN = 0.002
"""Steps and weights that differ by no more than this share are even."""
_BEYOND_RIM = 1.1
_SHORT, _CLEAR_OF_STREAKS, _FADING_STEPS = 1.35, 1.6, 16


def rings_of(lines: np.ndarray, center: float, plan: Plan, settings: ScanSettings, arcs: bytes) -> Rings:
    """`lines` are (2, column), in p. Whatever this misses of them is coded in sectors, so it need not be exact."""
    differences = np.diff(lines).astype("<f2")
    if not isinstance(settings, AsIn10):  # Beyond the grid they would wrap round, and draw rings inside the circle.
        differences[:, np.abs(np.arange(differences.shape[1]) + 0.5 - center) > plan.cells / 2] = 0
    return Rings(center - 0.5, differences.tobytes(), gains_of(plan, settings.filter, settings.sharp), arcs)


@shared
def seams_of(plan: Plan) -> tuple[int, ...]:
    """If the angles are a few even stretches, the rays beside which `Rings` are not near the truth. Else none."""
    steps, breaks = _steps_deg(plan), _breaks(plan)
    seams = np.unique(np.r_[0, breaks, breaks + 1, len(steps)])
    if len(breaks) >= _MOST_ARCS:
        return ()
    steps, weights = np.delete(steps, breaks), np.delete(plan.weights, seams)
    return tuple(seams.tolist()) if all(np.ptp(some) < _EVEN * some[0] for some in (steps, weights)) else ()


def streaks_from(plan: Plan) -> float:
    """In cells from the origin. Even steps leave streaks too, but those of lower frequencies are outside the circle."""
    step = math.radians(middle(_steps_deg(plan))[0])
    return plan.cells / (_BEYOND_RIM * plan.slice_columns / 2 * step) if step else 0


@shared
def thinning(schedule: Schedule) -> np.ndarray:
    """A factor for each ray's late lines. Away from the seams only low samples are wanted, and a few stand for all."""
    lengths, numbers = schedule.lengths, np.arange(len(schedule.lengths))
    longest = _SHORT * lengths.min()
    every = int(streaks_from(schedule.plan) / (_CLEAR_OF_STREAKS * longest * schedule.plan.step_cells))
    if every < 2 or lengths.max() < _SHORT * longest:  # Without seams, the rays may be uneven.
        return np.ones(len(lengths), np.float32)
    after = (long := np.flatnonzero(lengths > longest)).searchsorted(numbers)
    apart = np.minimum(*(np.abs(long.take(some, mode="clip") - numbers) for some in (after - 1, after)))
    x = np.minimum(apart / (_FADING_STEPS * every), 1)
    return np.asarray(1 + x * x * x * (10 + x * (6 * x - 15)) * (every * (numbers % every == 0) - 1), np.float32)


def _steps_deg(plan: Plan) -> np.ndarray:
    return np.asarray(np.abs((np.diff(plan.directions_deg) + 90) % 180 - 90))


def _directions_deg(plan: Plan) -> np.ndarray:
    """A ray at 180 degrees is not mirrored."""
    directions = plan.directions_deg - 180 * (plan.directions_deg >= 180) * plan.one_sided
    return np.asarray(directions + 180 * ((directions < 45) & (plan.headings[1] > 0)))


def _breaks(plan: Plan) -> np.ndarray:
    """The rays that end a smooth stretch, but for the last."""
    return np.flatnonzero((np.abs(np.diff(_directions_deg(plan))) > _JUMP_DEG) | (np.diff(plan.sides) != 0))


def stretches_of(plan: Plan) -> list[np.ndarray]:
    """The directions of each smooth one, in degrees."""
    return np.split(_directions_deg(plan), _breaks(plan) + 1)


def arcs_of(plan: Plan, shares: np.ndarray) -> bytes:
    """One for each smooth stretch of the angles. `shares` are the projections' amounts of the changing line."""
    degrees, stretches, arcs = _directions_deg(plan), np.split(np.arange(len(shares)), _breaks(plan) + 1), []
    for rays in sorted(stretches, key=len)[-_MOST_ARCS:]:
        directions = degrees[rays] / 180
        if not (span := float(np.ptp(directions))):
            continue
        half_step, middle = span / (len(rays) - 1) / 2, math.fsum(directions) / len(rays)
        start, stop, offsets = directions.min() - half_step, directions.max() + half_step, directions - middle
        inner = plan.weights[rays[1:-1] if len(rays) > 2 else rays]  # The two seams may stand in for a gap.
        density = math.fsum(inner) / len(inner) * len(rays) / math.pi / (stop - start)
        slope = math.fsum(offsets * shares[rays]) / math.fsum(offsets * offsets)
        changing = math.fsum(shares[rays]) / len(rays) + slope * (start - middle)
        arcs.append((start, stop, plan.sides[rays[0]], density, density * changing, density * slope))
    return np.array(arcs, "<f4").tobytes()


@shared
def gains_of(plan: Plan, name: FilterName, sharp: bool) -> bytes:
    """Dense rays cancel the ramp. What is left is the filter's window, and undoing the differences."""
    cells = np.maximum(np.arange(plan.cells // 2 // KNOT_CELLS + 2) * KNOT_CELLS, 1)
    frequency = np.minimum(cells / plan.cells, 0.5)
    gains = passed(name, sharp, frequency) * (1 - in_core(plan, cells / plan.step_cells))
    gains[-2:] = 0
    return np.asarray(gains / (2 * cos_sin(180 * frequency)[1] * plan.cells * plan.cells), "<f4").tobytes()
