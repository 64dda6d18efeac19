"""Makes views of the sample from exactly opposite sides.

Half a turn seldom holds such a pair, and in the one step that is missing the sample moves by pixels. So a view is a
straight line fitted through the nearest projections, pixel by pixel, and read off at the direction that is wanted.
"""

import math
from collections.abc import Mapping, Sequence

import numpy as np

from slicefarm.engine.angles import SAME_DIRECTION_DEG


def meeting_directions(angles_deg: Sequence[float], most: int = 4) -> tuple[list[float], float]:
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
    return directions[:: math.ceil(len(directions) / most)].tolist(), least


class Opposites:
    """For each direction, the view from it and the view from behind, each fitted through `frames` projections."""

    def __init__(self, angles_deg: Sequence[float], directions_deg: Sequence[float], frames: int) -> None:
        angles = np.array(angles_deg)
        fits = [_fit(angles - at - side, frames) for side in (0, 180) for at in directions_deg]
        self._weights = [weights for weights, _ in fits]
        self.frames = {frame for weights in self._weights for frame in weights}
        self.reach_deg = max(reach_deg for _, reach_deg in fits)
        """Details that move by their own size over this angle are not shown truly."""

    def views(self, lines: Mapping[int, np.ndarray]) -> np.ndarray:
        """(side, direction, column), from one line of each of the frames."""
        views = np.array([sum(lines[frame] * weight for frame, weight in each.items()) for each in self._weights])
        return views.reshape(2, len(views) // 2, -1)


def _fit(offsets_deg: np.ndarray, frames: int) -> tuple[dict[int, float], float]:
    """The weights that give a least-squares line's value at offset 0, by frame, and their reach."""
    offsets = np.mod(offsets_deg + 180, 360) - 180
    order = np.argsort(np.abs(offsets), kind="stable")
    # To reach across a gap, the line needs a base as long as the way that it has to go.
    base = int((np.abs(offsets) <= 2 * abs(offsets[order[0]])).sum())
    nearest = order[:: max(1, (base - 1) // (frames - 1))][:frames]
    near = offsets[nearest]
    mean = math.fsum(near) / len(near)
    variation = math.fsum((near - mean) * (near - mean))
    weights = np.full(len(near), 1 / len(near))
    if variation > mean * mean / 16:  # Bunched far away, they would give a slope that is mostly noise.
        weights -= mean * (near - mean) / variation
    reach_deg = math.sqrt(math.fsum(np.abs(weights) * near * near))
    return dict(zip(nearest.tolist(), weights.tolist(), strict=True)), reach_deg
