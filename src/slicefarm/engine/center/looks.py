"""Tells the search which projections have no beam or no sample. A scan's first and last often do."""

import math
import statistics

import numpy as np

from slicefarm.engine.bad_projections import part_means
from slicefarm.engine.center.mirror import FIXED_ONE
from slicefarm.engine.verdicts import LINE_PARTS

_DIMMER, _PLAINER, _MOST_PROBES = round(FIXED_ONE * math.log(5)), 5, 48
_TYPICAL_SHARES = 0.146, 0.309, 0.472, 0.691, 0.882
"""Of the scan. They are uneven, so that bad frames at regular intervals cannot hit them all."""
_OPAQUE, _DEEPEST, _LEAST_OPAQUE_SHARE = 6, 2, 0.002
_END_PARTS, _SHADE, _ENOUGH_COLUMNS = 3, 0.5, 256


def probes(count: int, widely: bool = False) -> set[int]:
    """Projections from all over the scan, which the others are compared with. Long bad runs are looked for `widely`."""
    return {*(int(share * count) for share in _TYPICAL_SHARES), *range(0, count * widely, count // _MOST_PROBES + 1)}


def looks_of(lines: np.ndarray) -> np.ndarray:
    """From one row's ln T, (frame, column): each line's brightness and its contrast, as integers."""
    values = np.rint(lines * FIXED_ONE).astype(np.int64)
    contrast = np.abs(values - values.sum(axis=1, keepdims=True) // values.shape[1]).sum(axis=1)
    return np.stack([np.sort(values)[:, values.shape[1] * 9 // 10], contrast])


def bad_frames(count: int, read: list[int], rows: list[np.ndarray], widely: bool) -> tuple[int, ...]:
    """By the rows' looks of the frames that were `read`. `widely`, all between a bad one and a good one count too."""
    clearest, contrast = looks = np.sum(rows, axis=0)
    usual = [statistics.median_low(some) for some in looks[:, np.isin(read, list(probes(count)))]]
    bad = (clearest < usual[0] - _DIMMER * len(rows)) | (contrast * _PLAINER < usual[1])
    around = np.array([[-1, *read[:-1]], read, [*read[1:], count]]).T[bad].tolist()
    return tuple(sorted({k for before, own, after in around for k in (range(before + 1, after) if widely else [own])}))


def may_be_blocked(lines: np.ndarray) -> bool:
    """Whether a deep shadow comes or goes at an end of the rows. They are ln T, (frame, row, column).

    The further apart the frames are, the more sound samples cast one too.
    """
    if lines.shape[2] < LINE_PARTS:
        return False
    some = lines[..., :: max(1, lines.shape[2] // _ENOUGH_COLUMNS)]
    steps = np.stack([rises := np.diff(part_means(some), axis=0), -rises])
    ends = np.maximum(steps[..., :_END_PARTS].min(axis=-1), steps[..., -_END_PARTS:].min(axis=-1))
    return bool((ends > _SHADE + steps.min(axis=-1).clip(0)).any())  # A beam that drops dims every part.


def has_opaque_part(lines: np.ndarray) -> bool:
    """The logarithm of next to no counts is wild noise, which outweighs everything else."""
    return bool((lines < _bright(lines) - _OPAQUE).mean() > _LEAST_OPAQUE_SHARE)


def tamed(lines: np.ndarray) -> np.ndarray:
    """Of ln T. Only the outline of what is opaque is left."""
    return np.asarray(np.maximum(lines, _bright(lines) - _DEEPEST))


def _bright(lines: np.ndarray) -> np.float32:
    some = np.sort(lines[..., :: lines.shape[-1] // 32 + 1], axis=None)
    return np.float32(some[len(some) * 3 // 4])
