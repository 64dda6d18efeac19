"""Tells the sample's own ridges and edges from stripes, by their moving.

The shadow of a tube or a wire near the axis lingers on a few columns for much of a half turn, and stands out like a
stripe. But at some other angle the same shape is found a little to one side. A stripe may fade, but it never moves.

All of it is done column by column in a fixed order, so its bits are the same on every CPU.
"""

import numpy as np

from slicefarm.engine.medians import scatter

SHIFTS = 0.25, 0.5, 1, 1.5, 2, 3, 4
"""In columns, to either side."""
LAGS = 1 / 14, 1 / 7, 2 / 7, 1 / 2
"""As shares of the parts, both ways."""
REACH, _SPARE = 4, 5
BETTER, LEAST_CHANGE, OVER_NOISE = 3, 0.03, 4
"""A shift must leave so many times less of the change between two parts. That change must be such a share of the
shape's power, and so many times the noise's."""
LEFT_BEHIND, ENOUGH_PARTS = 0.65, 0.15
"""It must also leave under this share of what the stripe would. What so many of the parts show holds for all."""


def is_moving(means: np.ndarray, stripes: np.ndarray) -> np.ndarray:
    """Which of these would-be stripes belong to the sample. `means` are one row's, (part, column), and `stripes` are
    those of each part, or of all.

    There, a part is so like a shifted other part that no such stripe can have stayed behind.
    """
    parts = len(means)
    shapes, suspects = _curvature(means), _curvature(np.atleast_2d(stripes))
    own, suspect = _shifted(shapes, 0), _shifted(suspects, 0)
    noise = scatter(np.diff(own, axis=0).reshape(-1)) if parts > 1 else 0
    least = np.maximum(LEAST_CHANGE * _power(own), OVER_NOISE * (2 * REACH + 1) * noise * noise)
    lags = sorted({max(1, round(share * parts)) for share in LAGS})
    pairs = [pair for lag in lags for pair in ((np.s_[lag:], np.s_[:-lag]), (np.s_[:-lag], np.s_[lag:]))]
    changes = [_power(own[now] - own[then]) for now, then in pairs]
    limits = [change * (change > least[now]) / BETTER for change, (now, _) in zip(changes, pairs, strict=True)]
    shown, whole = np.zeros((len(pairs), *means.shape), bool), _power(suspect)
    for shift in (side * shift for shift in SHIFTS for side in (-1, 1)):
        left_behind = np.minimum(whole, _power(suspect - _shifted(suspects, shift)))
        most, other = np.broadcast_to(left_behind * LEFT_BEHIND, means.shape), _shifted(shapes, shift)
        for (now, then), limit, own_shown in zip(pairs, limits, shown, strict=True):
            own_shown[now] |= _power(own[now] - other[then]) < np.minimum(limit, most[now])
    always = shown.any(axis=0).sum(axis=0) > ENOUGH_PARTS * parts
    twice = shown.sum(axis=0) > 1  # One match of a single part may be chance.
    return np.asarray(always | twice if stripes.ndim > 1 else always)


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
    threes = squares[:, :-2] + squares[:, 1:-1] + squares[:, 2:]
    return np.asarray(threes[:, :-6] + threes[:, 3:-3] + threes[:, 6:])
