"""Decoded slices, in memory that the kernel may take back whenever anything else needs it."""

import contextlib
import mmap
from collections import OrderedDict
from typing import Any, Generic, Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from slicefarm.blobs.strips import Image
from slicefarm.model.looking import Box
from slicefarm.store.viewing import _native

SKETCH_BIN = 8
_MAPPED_BYTES = 1 << 15
"""Smaller planes are on the heap."""
_ENTRY_BYTES, _MOST_ENTRIES = 1024, 40_000
"""A process may have only 65,530 mappings."""


class Plane:
    """A slice's exact pixels, in the form that native/planes.h describes."""

    def __init__(self, image: Image, step: float, lasts: bool = True) -> None:
        """One that does not last takes memory that was used before. New pages can cost as much as decoding."""
        self._values = _memory(2 * image.size, lasts)
        if (base := _native.pack(image, step, self._values)) is None:
            self._values, step = _memory(4 * image.size, lasts), 0
            np.invert(image.view(np.uint32).reshape(-1), out=np.frombuffer(self._values, np.uint32))
        self._form, self.nbytes = (len(image), step, base or 0), len(self._values)

    def loosen(self) -> None:
        """From now on its pages may be lost."""
        if isinstance(self._values, mmap.mmap):
            with contextlib.suppress(OSError):  # It is only advice.
                self._values.madvise(mmap.MADV_FREE)

    def take(self, box: Box, out: NDArray[Any]) -> bool:
        """Copies the box's window to float32, or adds its bins' sums to float64. If it was lost, `out` is spoilt."""
        window = *box.start[1:], *box.shape[1:], box.bins[1] * (out.itemsize == 8)
        return _native.take(self._values, self._form, window, out)


class Sketch:
    """The sums of a slice's blocks of 8 x 8. They serve the coarse levels, which every viewer opens first."""

    def __init__(self, plane: Plane, side: int) -> None:
        self._sums = np.zeros((side // SKETCH_BIN,) * 2)
        plane.take(Box((0, 0, 0), (1, *self._sums.shape), (1, SKETCH_BIN)), self._sums)
        self.nbytes = self._sums.nbytes

    @staticmethod
    def serves(box: Box) -> bool:
        return not any(number % SKETCH_BIN for number in (box.bins[1], *box.start[1:]))

    def take(self, box: Box, out: NDArray[Any]) -> bool:
        (y, x, n), (height, width) = (each // SKETCH_BIN for each in (*box.start[1:], box.bins[1])), out.shape
        window = self._sums[y : y + n * height, x : x + n * width]
        out += window if n == 1 else window.reshape(height, n, -1).sum(1).reshape(height, width, n).sum(2)
        return True


class _Sized(Protocol):
    nbytes: int


T = TypeVar("T", bound=_Sized)


class Cache(Generic[T]):
    """It drops what was used longest ago. A blob's name has its digest, so nothing in it can be out of date."""

    def __init__(self, limit_bytes: float) -> None:
        self.limit_bytes, self.size_bytes = limit_bytes, 0
        self._entries: OrderedDict[str, tuple[T, float]] = OrderedDict()

    def get(self, blob: str, now_s: float) -> T | None:
        if not (entry := self._entries.pop(blob, None)):
            return None
        self._entries[blob] = entry[0], now_s
        return entry[0]

    def keep(self, blob: str, value: T, now_s: float) -> None:
        self.drop(blob)
        self._entries[blob] = value, now_s
        self.size_bytes += self._cost(value)
        while self.size_bytes > self.limit_bytes:
            self.drop(next(iter(self._entries)))

    def drop(self, blob: str) -> None:
        if entry := self._entries.pop(blob, None):
            self.size_bytes -= self._cost(entry[0])

    def has_room(self, unused_since_s: float) -> bool:
        """For one more like the latest, in place of nothing that was used since then."""
        if not self._entries:
            return self.limit_bytes > 0
        (_, used_s), (latest, _) = next(iter(self._entries.values())), next(reversed(self._entries.values()))
        return self.size_bytes + self._cost(latest) <= self.limit_bytes or used_s < unused_since_s

    def _cost(self, value: T) -> int:
        return max(value.nbytes + _ENTRY_BYTES, int(self.limit_bytes / _MOST_ENTRIES))


def _memory(size_bytes: int, lasts: bool) -> mmap.mmap | memoryview:
    if size_bytes < _MAPPED_BYTES or not lasts:
        return np.empty(size_bytes, np.uint8).data
    memory = mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memory
