"""Decoded slices, in memory that the kernel may take back whenever anything else needs it."""

import mmap
from collections import OrderedDict
from collections.abc import Sequence
from typing import Any, Generic, Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from slicefarm.blobs.strips import Image
from slicefarm.engine.sectors.codec import SUMMED_SIDE
from slicefarm.engine.sums_memory import MADV_FREE, MADV_HUGEPAGE, advise
from slicefarm.model.looking import Box
from slicefarm.store.viewing import _native

SKETCH_BIN = SUMMED_SIDE
_MAPPED_BYTES = 1 << 15
"""Smaller planes are on the heap."""
_ENTRY_BYTES, _MOST_ENTRIES = 1024, 40_000
"""A process may have only 65,530 mappings."""


class Plane:
    """A slice's exact pixels, in one of the forms that native/planes.h describes."""

    def __init__(self, image: Image, step: float, lasts: bool = True) -> None:
        """One that does not last is just the image. New pages can cost as much as decoding."""
        self._values: mmap.mmap | memoryview = _memory(2 * image.size) if lasts else image.data.cast("B")
        if (base := _native.pack(image, step, self._values) if lasts else 0) is None:
            self._values, step, base = _memory(4 * image.size), 0, -1
            np.invert(image.view(np.uint32).reshape(-1), out=np.frombuffer(self._values, np.uint32))
        self._form, self.nbytes = (self._values, len(image), step * lasts, base), len(self._values)

    def loosen(self) -> None:
        """From now on its pages may be lost."""
        if isinstance(self._values, mmap.mmap):
            advise(self._values, MADV_FREE)

    @staticmethod
    def take(planes: Sequence[tuple["Plane", int]], box: Box, out: NDArray[Any]) -> list[bool]:
        """Copies the box's window of each to its place in float32, or adds its bins' sums there in float64.

        One that was lost gives False, and has spoilt its place.
        """
        window = *box.start[1:], *box.shape[1:], box.bins[1] * (out.itemsize == 8)
        return _native.take([(plane._form, at) for plane, at in planes], window, out)


class Sketch:
    """The sums of a slice's blocks of 8 x 8. They serve the coarse levels, which every viewer opens first."""

    def __init__(self, sums: NDArray[np.float64]) -> None:
        self._sums, self.nbytes = sums, sums.nbytes

    @classmethod
    def of(cls, image: Image) -> "Sketch":
        sums = np.zeros((len(image) // SKETCH_BIN,) * 2)
        Plane.take([(Plane(image, 0, lasts=False), 0)], Box((0, 0, 0), (1, *sums.shape), (1, SKETCH_BIN)), sums)
        return cls(sums)

    @staticmethod
    def serves(box: Box) -> bool:
        return not (box.bins[1] | box.start[1] | box.start[2]) % SKETCH_BIN

    @staticmethod
    def take(sketches: Sequence[tuple["Sketch", int]], box: Box, out: NDArray[Any]) -> list[bool]:
        y, x, n = (each // SKETCH_BIN for each in (*box.start[1:], box.bins[1]))
        forms = [((sketch._sums, len(sketch._sums), 0.0, 1), at) for sketch, at in sketches]
        return _native.take(forms, (y, x, *box.shape[1:], n), out)


class _Sized(Protocol):
    nbytes: int


T = TypeVar("T", bound=_Sized)


class Cache(Generic[T]):
    """It drops what was used longest ago. A blob's name has its digest, so nothing in it can be out of date."""

    def __init__(self, limit_bytes: float) -> None:
        self.limit_bytes, self.size_bytes = limit_bytes, 0
        self._entries: OrderedDict[str, tuple[T, float]] = OrderedDict()

    def __contains__(self, blob: str) -> bool:
        return blob in self._entries

    def get(self, blob: str, now_s: float) -> T | None:
        if not (entry := self._entries.pop(blob, None)):
            return None
        self._entries[blob] = entry[0], now_s
        return entry[0]

    def keep(self, blob: str, value: T, now_s: float) -> None:
        self.drop(blob)
        if self._cost(value.nbytes) > self.limit_bytes:  # It would only push out all the others.
            return
        self._entries[blob] = value, now_s
        self.size_bytes += self._cost(value.nbytes)
        while self.size_bytes > self.limit_bytes:
            self.drop(next(iter(self._entries)))

    def drop(self, blob: str) -> None:
        if entry := self._entries.pop(blob, None):
            self.size_bytes -= self._cost(entry[0].nbytes)

    def has_room(self, size_bytes: int, unused_since_s: float) -> bool:
        """For one more, in place of nothing that was used since then."""
        if (cost := self._cost(size_bytes)) > self.limit_bytes:
            return False
        return self.size_bytes + cost <= self.limit_bytes or next(iter(self._entries.values()))[1] < unused_since_s

    def _cost(self, size_bytes: int) -> int:
        return max(size_bytes + _ENTRY_BYTES, int(self.limit_bytes / _MOST_ENTRIES))


def _memory(size_bytes: int) -> mmap.mmap | memoryview:
    if size_bytes < _MAPPED_BYTES:
        return np.empty(size_bytes, np.uint8).data
    memory = mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE)
    advise(memory, MADV_HUGEPAGE)
    return memory
