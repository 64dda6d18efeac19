"""The lowest frequencies of every ray, which are spread only when a slice is closed.

So near the grid's origin, rays lie far closer than a slice needs them. So they are first merged into fewer.
"""

import math
from typing import NamedTuple

import numpy as np

from slicefarm.engine import _native
from slicefarm.engine.angles import cos_sin
from slicefarm.engine.plan import Plan, plan_for, rays_of
from slicefarm.engine.tables import shared

_TAPS = 8
"""As in native/sectors.h."""
_RADIANS = 1.15
"""From one merged ray to the next, the phase of the last sample turns by so much at the slice's rim."""
_WORTH_MERGING = 1.5
_CORE_SHARE, _LEAST_CORE_SAMPLES = 10, 128


def core_samples(samples: int) -> int:
    return max(_LEAST_CORE_SAMPLES, samples // _CORE_SHARE // 2 * 2)


def in_core(plan: Plan, numbers: np.ndarray) -> np.ndarray:
    """The share of each of these samples that belongs to the core."""
    cos, _ = cos_sin(90 * (2 * numbers / core_samples(plan.samples) - 1).clip(0, 1))
    return np.asarray(cos * cos)


class Merger(NamedTuple):
    """Shares out each ray of a scan among its neighbours in an even half turn, by Lagrange's weights."""

    outline: Plan
    """It reaches the same cells."""
    native: "_native.Plan"
    rays: int
    firsts: np.ndarray
    shares: np.ndarray


@shared
def merger_for(plan: Plan, samples: int) -> Merger | None:
    """For so many samples of each ray. None if it has too few rays to gain by that."""
    steps = math.ceil(math.pi * math.pi * samples * plan.step_cells / plan.cells * plan.slice_columns / _RADIANS)
    if len(plan.sides) < _WORTH_MERGING * steps:
        return None
    directions_deg = (plan.degrees + 180 * (plan.sides < 0) + 90) % 360 - 90
    fractions, firsts = np.modf((directions_deg * (steps / 180)).clip(0, steps))
    nodes, shares = range(1 - _TAPS // 2, 1 + _TAPS // 2), np.ones((_TAPS, len(firsts)))
    for share, node in zip(shares, nodes, strict=True):
        for other in (other for other in nodes if other != node):
            share *= (fractions - other) / (node - other)
    degrees = np.arange(nodes.start, steps + nodes.stop) * (180 / steps)
    rays = rays_of(degrees, np.ones(len(degrees)), 1, plan.step_cells)
    for field in ("across", "down", "im_weight"):  # Those just beyond the half turn are not mirrored.
        rays[field] *= np.where(rays["im_weight"] < 0, -1, 1)
    outline = plan_for(plan.columns, plan.slice_columns, tuple(degrees.clip(0, 180).tolist()), False, 1.0)
    return Merger(outline, plan.native_with(rays), len(rays), firsts.astype(np.int32), shares.T.astype("f", "C"))
