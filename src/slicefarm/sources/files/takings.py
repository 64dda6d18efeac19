"""Whether flats or darks that are numbered straight through were taken in one go. Names cannot show that."""

import itertools
import math

import numpy as np
from numpy.typing import NDArray

from slicefarm.sources.files.contents import Frame, Frames

_FRAMES, _ROWS, _BLOCKS = 32, 64, 16
_HARMLESS = 0.005
"""A share of the counts. The mean of two takings that differ by less serves either scan."""
_SIGMAS = 5


def are_one_taking(frames: Frames, projection: Frame | None) -> bool:
    """Whether neither their level nor their pattern changes from one to the next."""
    some = list(filter(None, frames))
    some = [some[k] for k in np.linspace(0, len(some) - 1, min(len(some), _FRAMES)).astype(int)]
    if len(shapes := {frame.stack.frame_shape for frame in some}) > 1 or len(some) < 2:
        return len(shapes) < 2
    counts = max(np.median(_pixels(frame)) for frame in (some[0], projection) if frame)  # Darks have next to none.
    pairs = itertools.pairwise(map(_pixels, some))
    return all(_square_of_change(after - before) <= (_HARMLESS * counts) ** 2 for before, after in pairs)


def _pixels(frame: Frame) -> NDArray[np.float64]:
    pixels = frame.read()
    return np.asarray(np.nan_to_num(pixels[:: math.ceil(len(pixels) / _ROWS)].astype(float), posinf=0, neginf=0))


def _square_of_change(difference: NDArray[np.float64]) -> float:
    """Of the level or of the pattern, without all that noise may have made."""
    rows, columns = difference.shape
    width = max(1, columns // _BLOCKS)
    blocks = difference[:, : columns // width * width].reshape(rows, -1, width).mean(axis=2)
    noise = float((np.diff(difference) ** 2).sum()) / max(1, 2 * rows * (columns - 1)) / width
    level = blocks.mean() ** 2 - _SIGMAS**2 * noise / blocks.size
    return float(max(level, blocks.var() - (1 + _SIGMAS * math.sqrt(2 / blocks.size)) * noise))
