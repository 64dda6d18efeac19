"""Tells the sample's own ridges and edges from stripes, by their moving.

The shadow of a tube or a wire near the axis lingers on a few columns for much of a half turn, and stands out like a
stripe. But at some other angle the same shape is found a little to one side. A stripe may fade, or creep by a
column as the optics warm up, but it goes no further.

All of it is done column by column in a fixed order, so its bits are the same on every CPU.
"""

import math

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
    """Which of these would-be stripes move at all, and which move `FAR`. `means` are (part, column), for one row or
    for each, and `stripes` are those of each part, or of all.

    There, a part is so like a shifted other part that no such stripe can have stayed behind.
    """
    *rows, parts, columns = means.shape
    by_part, count = stripes.ndim == means.ndim, math.prod(rows)
    shapes, suspects = (_curvature(some.reshape(count, -1, columns)) for some in (means, stripes))
    own, suspect = shapes[..., _SPARE:-_SPARE], suspects[:, None, :, _SPARE:-_SPARE]
    noise = scatter(np.diff(own, axis=1).reshape(count, 1, -1)) if parts > 1 else 0
    least = np.maximum(LEAST_CHANGE * _power(own), OVER_NOISE * (2 * REACH + 1) * noise * noise)
    lags = bytes(sorted({max(1, round(share * parts)) for share in LAGS}))
    shifts = [side * shift for shift in SHIFTS for side in (-1, 1)]
    left_behind = np.minimum(_power(suspect), _power(suspect - np.stack([_shifted(suspects, by) for by in shifts], 1)))
    lines = [np.ascontiguousarray(some, np.float32) for some in (shapes, least, left_behind * LEFT_BEHIND)]
    matches, offsets = np.zeros((count, 2, parts, columns), np.uint8), np.array(shifts, np.float32)
    for shape, lowest, most, found in zip(*lines, matches, strict=True):
        _native.match_parts(instruction_sets()[0], (parts, columns), shape, lowest, most, offsets, lags, found)
    matches = matches.swapaxes(0, 1).reshape(2, *means.shape)
    always = np.count_nonzero(matches, axis=-2) > ENOUGH_PARTS * parts
    return np.asarray(always[..., None, :] | (matches > 1) if by_part else always)  # One match may be chance.


def is_mirrored(means: np.ndarray, centers: np.ndarray | float) -> np.ndarray:
    """Where a line's shape is also seen on the other side of the axis, or nearly, as a tube's wall or a wire is."""
    own = _curvature(means)[:, _SPARE:-_SPARE]
    places = 2 * REACH - np.arange(-OFF_AXIS, own.shape[1] + OFF_AXIS)
    opposite = np.rint(2 * np.reshape(centers, (-1, 1))).astype(int) + places
    mirrored = np.take_along_axis(np.pad(own, [(0, 0), (1, 1)]), np.clip(opposite, -1, own.shape[1]) + 1, 1)
    others = sliding_window_view(mirrored, own.shape[1], axis=1)
    return np.asarray(_power(own[:, None] - others).min(axis=1) < MIRRORED * _power(own))


def _curvature(lines: np.ndarray) -> np.ndarray:
    """Smoothed, so that it can be shifted by part of a column. Both ends have spare columns for that and `_power`."""
    lines = np.pad(lines, [(0, 0)] * (lines.ndim - 1) + [(_SPARE + REACH + 3,) * 2], "edge")
    smooth = lines[..., :-2] + 2 * lines[..., 1:-1] + lines[..., 2:]
    return np.asarray(2 * smooth[..., 2:-2] - smooth[..., :-4] - smooth[..., 4:])


def _shifted(lines: np.ndarray, shift: float) -> np.ndarray:
    whole, share = divmod(_SPARE + shift, 1)
    left, right = (lines[..., int(whole) + step :][..., : lines.shape[-1] - 2 * _SPARE] for step in (0, 1))
    return np.asarray(left + np.float32(share) * (right - left))


def _power(lines: np.ndarray) -> np.ndarray:
    """Within `REACH` of each column. Nine are added as three threes."""
    squares = lines * lines
    threes = squares[..., :-2] + squares[..., 1:-1] + squares[..., 2:]
    return np.asarray(threes[..., :-6] + threes[..., 3:-3] + threes[..., 6:])
