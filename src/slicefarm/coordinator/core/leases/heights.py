"""How tall the tasks of a scan with phase retrieval are.

Every task fetches its margins anew. Fewer and taller tasks spare the link, but leave workers idle and take more memory.
"""

import math
from collections.abc import Iterable

from slicefarm.coordinator.core.leases.costs import KEEPING_UP, Costs, link_share
from slicefarm.engine import sum_bytes
from slicefarm.engine.paganin import margins_bytes
from slicefarm.model.scan import ScanSettings
from slicefarm.model.speed import Speed

_WORTH_A_TASK = 0.97
"""More tasks must end this much sooner, since their margins take the link from other scans."""


def fitting_rows(settings: ScanSettings, memory_bytes: float) -> int:
    """In one task."""
    return max(1, int((memory_bytes - margins_bytes(settings)) / sum_bytes(settings, 1)))


def task_height(
    settings: ScanSettings, rows: int, most: int, speed: Speed, workers: int, link_bytes_per_s: float, left_s: float
) -> int:
    """The one with which these rows would be final soonest, if the last frame comes in `left_s`."""
    best_s, best, tasks = math.inf, 1, math.ceil(rows / most)
    for count in sorted({tasks, *(math.ceil(tasks * 1.2**step) for step in range(30)), max(tasks, workers)}):
        height, turns = math.ceil(rows / count), math.ceil(count / workers)
        costs = Costs(settings, speed, link_share(link_bytes_per_s, min(count, workers)))
        after_last_frame_s = max(0, turns * costs.summing_s(height, settings.angles) - KEEPING_UP * left_s)
        if (end_s := after_last_frame_s + turns * height * costs.returning_s) < _WORTH_A_TASK * best_s:
            best_s, best = end_s, height
    return best


def cut(rows: Iterable[int], height: int, widest_gap: int) -> list[range]:
    """Ascending rows, in pieces that start wherever the rows do. Fixed borders would leave thin pieces."""
    pieces = list[range]()
    for row in rows:
        if pieces and row - pieces[-1].start < height and row - pieces[-1].stop <= widest_gap:
            pieces[-1] = range(pieces[-1].start, row + 1)
        else:
            pieces.append(range(row, row + 1))
    return pieces
