"""Takes out what shows in one projection only, such as a white spot or the shadow of a grain that diffracts.

The centre search and the check use this. Slices do not.

A detail of the sample is in the neighbouring projections too, no further away than the rim moves. Details that are out
of place for another reason, such as wrong angles, leave a line's sum alone. So a row is changed only if that steadies
its sums.
"""

import math

import numpy as np

from slicefarm.engine.drift import total
from slicefarm.engine.medians import median_of_three, middle, scatter

_SIGMAS, _MOST_CHANGED, _STEADIER = 3, 0.2, 0.7
_WIDEST_STEP_DEG = 4.5
_SAMPLED = 32


def without_outliers(angles_deg: np.ndarray, lines: np.ndarray, passes: int = 2) -> np.ndarray:
    """`lines` is ln T or its negative, as (projection, column). They may be in any order, and far apart."""
    if len(lines) < 4 or not passes:
        return lines
    near, apart_deg = _nearest_three(angles_deg)
    if (step_deg := middle(apart_deg[0]).item()) > _WIDEST_STEP_DEG:
        return lines
    some = lines[:, :: lines.shape[1] // _SAMPLED + 1]
    changes = some - some[near]
    beams = middle(changes)  # How much the beam has changed since each neighbour.
    noise = middle(scatter(np.diff(changes[0]))[:, 0]).item() / 2
    reach = 1 + math.ceil(lines.shape[1] * math.radians(step_deg))

    def mended(some: np.ndarray | slice) -> np.ndarray:
        own, others = lines[some], lines[near[:, some]] + beams[:, some]
        least, most = (median_of_three(*_widened(others, reach, pick)) for pick in (np.minimum, np.maximum))
        # Details also merge, or come into view, and a picture that moves passes for a change of the beam.
        slack = _SIGMAS * noise + (most - least) / 2 + np.abs(beams[:, some]).min(axis=0)
        odd = (own < least - slack) | (own > most + slack)
        odd &= ((odd.mean(axis=1) < _MOST_CHANGED) & (apart_deg[2, some] <= 4 * step_deg))[:, None]
        return np.where(_widened(odd, reach, np.maximum), median_of_three(*others), own)

    sums, by_beam = total(lines), beams[0, :, 0] * lines.shape[1]
    steps = sums - sums[near[0]]
    by_beam *= np.abs(steps - by_beam) < np.abs(steps)  # A picture that differs all over passes for another beam too.
    suspects = np.argsort(np.abs(steps := steps - by_beam), kind="stable")[-_SAMPLED:]
    before, after = steps[suspects], total(mended(suspects)) - total(mended(near[0, suspects])) - by_beam[suspects]
    mostly_better = (np.abs(after) < np.abs(before) / 2).sum() > 2 + 2 * (np.abs(after) > 2 * np.abs(before)).sum()
    if not (mostly_better or math.fsum(after * after) < _STEADIER * math.fsum(before * before)):
        return lines
    return without_outliers(angles_deg, mended(slice(None)), passes - 1)  # Some hid behind those of their neighbours.


def _nearest_three(angles_deg: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Their indexes and their distances, each as (neighbour, projection)."""
    order = np.argsort(np.mod(angles_deg, 360), kind="stable")
    steps = np.array([1, -1, 2, -2, 3, -3])[: len(order) - 1, None]
    others = order[(np.argsort(order) + steps) % len(order)]
    apart = np.abs(np.mod(angles_deg[others] - angles_deg + 180, 360) - 180)
    nearest = np.argsort(apart, axis=0, kind="stable")[:3]
    return np.take_along_axis(others, nearest, 0), np.take_along_axis(apart, nearest, 0)


def _widened(lines: np.ndarray, reach: int, pick: np.ufunc) -> np.ndarray:
    """The least or the most within `reach` columns."""
    lines, width = np.pad(lines, [(0, 0)] * (lines.ndim - 1) + [(reach, reach)], "edge"), 1
    while step := min(width, 2 * reach + 1 - width):
        lines, width = pick(lines[..., step:], lines[..., :-step]), width + step
    return lines
