"""Finds the centre of half a turn of a regular array, which mirrors about many columns equally well.

Only the first and the last views mirror, and they cannot tell one period from the next. But about a wrong centre, all
the others draw each detail as an arc. So the right one gives the slice whose edges are the most concentrated.
"""

import functools
import math
from collections.abc import Sequence

import numpy as np

from slicefarm.engine.running_sum import RunningSum
from slicefarm.engine.threads import Threads
from slicefarm.model.scan import ScanSettings

MOST_PROJECTIONS, _MOST_COLUMNS = 720, 512
_STEP, _VALLEY = 2, 8
"""In bins: between the centres that are tried, and how far from the right one a slice is still nearly as sharp."""
_PLAINLY = 0.92
_MARGIN, _RADIUS = 0.3, 0.25
"""Of the width. Centres nearer to an edge are not tried, since the disc that is compared must be in view."""


def sharpest(angles_deg: Sequence[float], lines: np.ndarray, center: float) -> float | None:
    """Another centre, if one is plainly the best. `lines` are one row's transmissions, (projection, column)."""
    size = math.ceil(lines.shape[1] / _MOST_COLUMNS)
    bins, start = lines.shape[1] // size, (center - (size - 1) / 2) / size
    frames = np.asarray(sum(lines[:, None, k : bins * size : size] for k in range(size)) / np.float32(size))
    # A stripe would be the sharpest of all, as a point on the axis.
    frames = frames / (functools.reduce(np.add, frames) / np.float32(len(frames)))
    steps = [
        step for step in range(-bins // _STEP * _STEP, bins, _STEP) if _MARGIN <= (start + step) / bins <= 1 - _MARGIN
    ]
    if 0 not in steps:
        return None
    spread = functools.cache(lambda step: _spread(angles_deg, frames, start + step))
    if spread(0) < _PLAINLY * min(spread(-_VALLEY // 2), spread(_VALLEY // 2)):  # The slices bear it out.
        return None
    best: float = min(steps, key=spread)
    for finer in (1, 0.5, 0.25):
        best = min((best, best - finer, best + finer), key=spread)
    others = sorted(spread(step) for step in steps if abs(step - best) > _VALLEY)
    blurred = others[len(others) // 4 :]  # An array is nearly as sharp about a few other centres.
    is_plain = abs(best) > _STEP and spread(best) < _PLAINLY * min([*blurred, spread(0)])
    return center + best * size if is_plain else None


def _spread(angles_deg: Sequence[float], frames: np.ndarray, center: float) -> float:
    """The mean slope of the slice's middle, over its RMS slope. It is the same on any CPU."""
    columns = frames.shape[2]
    settings = ScanSettings(
        rows=1,
        columns=columns,
        angles_deg=tuple(angles_deg),
        center=center,
        slice_width=columns,
        flats=0,
        darks=0,
        flat_value=1,
        dtype="float32",
        filter="parzen",
    )
    with Threads(1) as threads:
        running = RunningSum(settings, 1, threads)
        running.add("projections", frames)
        image = running.slice(0).astype(np.float64)
    down, across = image[2:, 1:-1] - image[:-2, 1:-1], image[1:-1, 2:] - image[1:-1, :-2]
    squares = (np.arange(1, columns - 1) - columns // 2) ** 2
    slopes = (down * down + across * across)[squares + squares[:, None] < (_RADIUS * columns) ** 2]
    return math.fsum(np.sqrt(slopes)) / math.sqrt(len(slopes) * math.fsum(slopes) or 1)
