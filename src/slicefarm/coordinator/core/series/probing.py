"""Which volume to try after many have failed. Neighbours share frames, and so often the cause."""

import math
from bisect import bisect_left
from collections.abc import Iterable


def farthest_from(failed: Iterable[int], lacking: Iterable[range]) -> int | None:
    """The lacking volume with the longest way to any that has failed, or None if all have."""
    marks, best, best_way = [-math.inf, *sorted(failed), math.inf], None, 0.0
    for run in lacking:
        for at in range(bisect_left(marks, run.start), bisect_left(marks, run.stop) + 1):
            before, after = marks[at - 1], marks[at]
            number = int(min(run[-1], max(run.start, (before + after) / 2)))
            if (way := min(number - before, after - number)) > best_way:
                best, best_way = number, way
    return best
