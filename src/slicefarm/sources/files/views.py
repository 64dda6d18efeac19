"""Stacks that show stored frames in another way: flipped, as unsigned counts, or across sinograms."""

from collections.abc import Sequence

import numpy as np

from slicefarm.model.errors import invalid
from slicefarm.sources.files.contents import Flips, Frame, Frames, Stack
from slicefarm.sources.files.hdf5 import Hdf5Files
from slicefarm.sources.source import Pixels


class _View:
    def __init__(self, stack: Stack, flips: Flips, unsigned: bool) -> None:
        self._stack, self._flips = stack, flips
        self.name, self.path, self.frame_shape, self.packed = stack.name, stack.path, stack.frame_shape, stack.packed
        self.dtype = np.dtype(stack.dtype.str.replace("i", "u")) if unsigned else stack.dtype

    def read(self, index: int, rows: range) -> Pixels:
        if self._flips.rows:
            rows = range(self.frame_shape[0] - rows.stop, self.frame_shape[0] - rows.start)
        pixels = self._stack.read(index, rows).astype(self.dtype, copy=False)
        return pixels[:: -1 if self._flips.rows else 1, :: -1 if self._flips.columns else 1]


def viewed(frames: Sequence[Frame], flips: Flips, unsigned: bool = False) -> list[Frame]:
    if not any(flips) and not unsigned:
        return list(frames)
    return [Frame(_View(frame.stack, flips, unsigned), frame.number) for frame in frames]


class _Sinograms:
    def __init__(self, sinograms: Sequence[Frame], files: Hdf5Files) -> None:
        self._sinograms, self._files, first = sinograms, files, sinograms[0].stack
        self.name, self.path, self.dtype, self.packed = first.name, first.path, first.dtype, False
        self.count, columns = first.frame_shape
        self.frame_shape = (len(sinograms), columns)

    def read(self, index: int, rows: range) -> Pixels:
        """Projections are read together, as many as fit, so that each sinogram is opened seldom."""
        row_bytes = self.frame_shape[1] * self.dtype.itemsize
        return self._files.from_slab(self._select, range(self.count), index, rows, row_bytes)

    def _select(self, projections: range, rows: range) -> Pixels:
        return np.stack([self._sinograms[row].read(projections) for row in rows], axis=1)


def across_sinograms(images: Frames, files: Hdf5Files) -> list[Frame]:
    """The projections, of images that each hold one detector row at every angle."""
    sinograms = list(filter(None, images))
    if len(sinograms) < len(images) or len({(one.stack.frame_shape, one.stack.dtype) for one in sinograms}) != 1:
        raise invalid("With --sinograms, every image must be written, and all must have one size and one type.")
    stack = _Sinograms(sinograms, files)
    return [Frame(stack, index) for index in range(stack.count)]
