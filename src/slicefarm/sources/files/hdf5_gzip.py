"""Unpacking gzip chunks outside HDF5, which does so in one thread at a time. Other usual filters are fast enough."""

import itertools
import math
from collections.abc import Sequence
from concurrent.futures import Executor

import h5py
import imagecodecs
import numpy as np

from slicefarm.sources.source import Pixels

_GZIP, _SHUFFLE = h5py.h5z.FILTER_DEFLATE, h5py.h5z.FILTER_SHUFFLE


class GzipChunks:
    def __init__(self, dataset: h5py.Dataset, shuffled: bool) -> None:
        self._id, self._chunk, self._dtype, self._shuffled = dataset.id, dataset.chunks, dataset.dtype, shuffled

    @classmethod
    def of(cls, dataset: h5py.Dataset, filters: list[int]) -> "GzipChunks | None":
        """None unless a chunk is plain numbers under gzip, perhaps shuffled."""
        is_plain = dataset.id.get_type() == h5py.h5t.py_create(dataset.dtype)
        return cls(dataset, _SHUFFLE in filters) if is_plain and filters in ([_GZIP], [_SHUFFLE, _GZIP]) else None

    def read(self, box: Sequence[range], pool: Executor) -> Pixels | None:
        """None if a chunk is absent, damaged or not filtered. HDF5 knows what to do then."""
        out = np.empty([len(side) for side in box], self._dtype)
        starts = (range(s.start - s.start % size, s.stop, size) for s, size in zip(box, self._chunk, strict=True))
        corners = list(itertools.product(*starts))
        done = (pool.map if len(corners) > 1 else map)(lambda corner: self._copy(corner, box, out), corners)
        return out if all(list(done)) else None

    def _copy(self, corner: tuple[int, ...], box: Sequence[range], out: Pixels) -> bool:
        try:
            skipped, packed = self._id.read_direct_chunk(corner)
        except (OSError, RuntimeError):
            return False
        if skipped:
            return False
        size = math.prod(self._chunk) * self._dtype.itemsize
        try:
            plain = np.frombuffer(imagecodecs.deflate_decode(packed, out=size), np.uint8)
        except imagecodecs.DeflateError:  # A writer may leave chunks at the edge unfiltered, and no mask says so.
            return False
        if self._shuffled:
            plain = np.stack(list(plain.reshape(self._dtype.itemsize, -1)), axis=1)
        inside, there = [], []
        for start, side, wanted in zip(corner, self._chunk, box, strict=True):
            first, stop = max(start, wanted.start), min(start + side, wanted.stop)
            inside.append(slice(first - start, stop - start))
            there.append(slice(first - wanted.start, stop - wanted.start))
        out[tuple(there)] = plain.view(self._dtype).reshape(self._chunk)[tuple(inside)]
        return True
