"""Reading large uncompressed frames outside HDF5, which reads in one thread at a time."""

import functools
import os
import weakref
from collections.abc import Sequence

import h5py
import numpy as np

from slicefarm.sources.source import Pixels

LEAST_BYTES = 1 << 20
"""Of a read. HDF5 is quicker for many small ones, since it makes them in one call."""
_LEAST_FRAMES = 16
"""It takes a descriptor for each dataset, and a scan may have a file for each frame."""


class PlainFrames:
    """It has a descriptor of its own, since HDF5's number may be another file's once that is closed."""

    def __init__(self, dataset: h5py.Dataset) -> None:
        self._id, self._dtype, (self._count, self._rows, self._columns) = dataset.id, dataset.dtype, dataset.shape
        self._is_chunked, self._file = bool(dataset.chunks), os.dup(dataset.file.id.get_vfd_handle())
        weakref.finalize(self, os.close, self._file)

    @classmethod
    def of(cls, dataset: h5py.Dataset, filters: list[int]) -> "PlainFrames | None":
        """None unless each step along the first axis is plain numbers in one piece of the file."""
        if filters or dataset.ndim != 3 or len(dataset) < _LEAST_FRAMES or dataset.nbytes < len(dataset) * LEAST_BYTES:
            return None
        is_plain = dataset.id.get_type() == h5py.h5t.py_create(dataset.dtype) and not dataset.file.userblock_size
        is_in_pieces = dataset.chunks[1:] == dataset.shape[1:] if dataset.chunks else dataset.id.get_offset()
        return cls(dataset) if is_plain and is_in_pieces and (dataset.chunks or [1])[0] == 1 else None

    def read(self, box: Sequence[range]) -> Pixels | None:
        """None for a small part, or one that is not all there. HDF5 knows what to do then."""
        frames, rows, columns = box
        row_bytes = self._columns * self._dtype.itemsize
        if len(columns) < self._columns or len(rows) * row_bytes < LEAST_BYTES or frames.stop > self._count:
            return None
        out = np.empty((len(frames), len(rows), self._columns), self._dtype)
        for frame, pixels in zip(frames, out, strict=True):
            if not (start := self._starts[frame]):
                return None
            if os.preadv(self._file, [pixels.view(np.uint8)], start + rows.start * row_bytes) < pixels.nbytes:
                return None
        return out

    @functools.cached_property
    def _starts(self) -> Sequence[int]:
        """Of each frame in the file, or 0 if it has no storage. HDF5 would search all chunks for each one."""
        if not self._is_chunked:
            first, frame_bytes = self._id.get_offset(), self._rows * self._columns * self._dtype.itemsize
            return range(first, first + self._count * frame_bytes, frame_bytes)
        found = dict[int, int]()
        self._id.chunk_iter(lambda chunk: found.update({chunk.chunk_offset[0]: chunk.byte_offset}))
        return [found.get(frame, 0) for frame in range(self._count)]
