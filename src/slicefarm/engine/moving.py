"""Tells the sample's own ridges and edges from stripes, by their moving.

The shadow of a tube or a wire near the axis lingers on a few columns for much of a half turn, and stands out like a
stripe. But at some other angle the same shape is found a little to one side. A stripe may fade, or creep by a
column as the optics warm up, but it goes no further.

All of it is done column by column in a fixed order, so its bits are the same on every CPU.
"""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from slicefarm.engine import _native
from slicefarm.engine.medians import scatter
from slicefarm.engine.threads import instruction_sets

SHIFTS = 0.25, 0.5, 1, 1.5, 2, 3, 4
"""In columns, to either side."""
FAR, OFF_AXIS, MIRRORED = 2, 8, 0.3
"""What moves less far is so near the axis that its mirror image is within this, and differs by under this share."""
LAGS = 1 / 14, 1 / 7, 2 / 7, 1 / 2
"""As shares of the parts, both ways."""
REACH, _SPARE = 4, 5
BETTER, LEAST_CHANGE, OVER_NOISE = 3, 0.03, 4
"""A shift must leave so many times less of the change between two parts. That change must be such a share of the
shape's power, and so many times the noise's."""
LEFT_BEHIND, ENOUGH_PARTS = 0.65, 0.15
"""It must also leave under this share of what the stripe would. What so many of the parts show holds for all."""


def moves(means: np.ndarray, stripes: np.ndarray) -> np.ndarray:
    """Which of these would-be stripes move at all, and which move `FAR`. `means` are one row's, (part, column), and
    `stripes` are those of each part, or of all.

    There, a part is so like a shifted other part that no such stripe can have stayed behind.
    """
    parts = len(means)
    shapes, suspects = _curvature(means), _curvature(np.atleast_2d(stripes))
    own, suspect = _shifted(shapes, 0), _shifted(suspects, 0)
    noise = scatter(np.diff(own, axis=0).reshape(-1)) if parts > 1 else 0
    least = np.maximum(LEAST_CHANGE * _power(own), OVER_NOISE * (2 * REACH + 1) * noise * noise)
    lags = sorted({max(1, round(share * parts)) for share in LAGS})
    shifts, matches = [side * shift for shift in SHIFTS for side in (-1, 1)], np.zeros((2, *means.shape), np.uint8)
    left_behind = np.minimum(_power(suspect), _power(suspect - np.stack([_shifted(suspects, by) for by in shifts])))
    lines = [np.ascontiguousarray(some, np.float32) for some in (shapes, least, left_behind * LEFT_BEHIND, shifts)]
    _native.match_parts(
        instruction_sets()[0], means.shape, lines[0], lines[1], lines[2], lines[3], bytes(lags), matches
    )
    always = np.count_nonzero(matches, axis=1) > ENOUGH_PARTS * parts
    twice = matches > 1  # One match of a single part may be chance.
    return np.asarray(always[:, None] | twice if stripes.ndim > 1 else always)


def is_mirrored(means: np.ndarray, center: float) -> np.ndarray:
    """Where a line's shape is also seen on the other side of the axis, or nearly, as a tube's wall or a wire is."""
    own = _shifted(_curvature(means), 0)
    opposite = round(2 * center) + 2 * REACH - np.arange(-OFF_AXIS, own.shape[1] + OFF_AXIS)
    padded = np.pad(own, [(0, 0), (1, 1)])
    mirrored = padded[:, np.clip(opposite, -1, own.shape[1]) + 1]
    others = sliding_window_view(np.ascontiguousarray(mirrored), own.shape[1], axis=1)
    return np.asarray(_power(own[:, None] - others).min(axis=1) < MIRRORED * _power(own))


def _curvature(lines: np.ndarray) -> np.ndarray:
    """Smoothed, so that it can be shifted by part of a column. Both ends have spare columns for that and `_power`."""
    lines = np.pad(lines, [(0, 0), (_SPARE + REACH + 3,) * 2], "edge")
    smooth = lines[:, :-2] + 2 * lines[:, 1:-1] + lines[:, 2:]
    return np.asarray(2 * smooth[:, 2:-2] - smooth[:, :-4] - smooth[:, 4:])


def _shifted(lines: np.ndarray, shift: float) -> np.ndarray:
    whole, share = divmod(_SPARE + shift, 1)
    left, right = (lines[:, int(whole) + step :][:, : lines.shape[1] - 2 * _SPARE] for step in (0, 1))
    return np.asarray(left + np.float32(share) * (right - left))


def _power(lines: np.ndarray) -> np.ndarray:
    """Within `REACH` of each column. Nine are added as three threes."""
    squares = lines * lines
    threes = squares[..., :-2] + squares[..., 1:-1] + squares[..., 2:]
    return np.asarray(threes[..., :-6] + threes[..., 3:-3] + threes[..., 6:])
