"""Chooses the projections that give views from exactly opposite sides.

Half a turn seldom holds such a pair, and in the one step that is missing the sample moves by pixels. So a view is a
straight line fitted through the nearest projections, pixel by pixel, and read off at the direction that is wanted.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from slicefarm.engine.angles import SAME_DIRECTION_DEG

MOST_DIRECTIONS = 4


@dataclass(frozen=True)
class View:
    """A weighted sum of projections."""

    weights: dict[int, float]
    reach_deg: float
    """The sample's movement over this angle blurs the view."""


def meeting_directions(angles_deg: Sequence[float]) -> tuple[list[float], float]:
    """Where projections come closest to being opposite, and by how many degrees they miss it."""
    angles = np.array(angles_deg)
    around = np.mod(np.concatenate([angles, angles + 180]), 360)
    order = np.argsort(around, kind="stable")
    mirrored, around = order >= len(angles), around[order]
    gaps = np.diff(around, append=around[0] + 360)
    meets = ~mirrored & np.roll(mirrored, -1)
    least = float(gaps[meets].min())
    close = meets & (gaps <= max(1.5 * least, 90 / len(angles)))
    directions = np.sort(np.mod(around[close] + gaps[close] / 2, 180))
    directions = directions[np.diff(directions, append=directions[0] + 180) > SAME_DIRECTION_DEG]
    return directions[:: math.ceil(len(directions) / MOST_DIRECTIONS)].tolist(), least


def view_from(angles_deg: Sequence[float], direction_deg: float, frames: int) -> View:
    offsets = np.mod(np.array(angles_deg) - direction_deg + 180, 360) - 180
    nearest = np.argsort(np.abs(offsets), kind="stable")[:frames]
    near = offsets[nearest]
    mean = math.fsum(near) / len(near)
    variation = math.fsum((near - mean) * (near - mean))
    weights = np.full(len(near), 1 / len(near))
    if variation > mean * mean / 16:  # Bunched far away, they would give a slope that is mostly noise.
        weights -= mean * (near - mean) / variation
    reach_deg = math.sqrt(math.fsum(np.abs(weights) * near * near))
    return View(dict(zip(nearest.tolist(), weights.tolist(), strict=True)), reach_deg)
