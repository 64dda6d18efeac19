"""Memory for running sums that stays mapped from one task to the next.

A fresh page costs a fault, and in a virtual machine often the host's fault too. Clearing a used one is much cheaper.
"""

import abc
import contextlib
import math
import mmap
import threading
import weakref
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Protocol

import numpy as np

_CACHE_LINE_FLOATS = 16
MADV_FREE, MADV_HUGEPAGE = 8, 14
"""Linux's numbers. A Python that was built against old headers, as conda-forge's is, lacks names for them."""


class FiledArray(Protocol):
    """Floats on a disk, indexed along their first axis. Reading gives a copy, or an `OSError` if they have changed."""

    size: int

    def __getitem__(self, blocks: slice | np.ndarray) -> np.ndarray: ...

    def __setitem__(self, blocks: slice | np.ndarray, floats: np.ndarray) -> None: ...

    def clear(self, blocks: list[int]) -> None: ...


class FiledSector(abc.ABC):
    """A finished sector on a disk."""

    @abc.abstractmethod
    def __len__(self) -> int: ...

    @abc.abstractmethod
    def read(self) -> bytes:
        """Raises an `OSError` if it has changed."""


KeptSector = bytes | FiledSector


def loaded(sectors: Iterable[KeptSector]) -> list[bytes]:
    return [sector.read() if isinstance(sector, FiledSector) else sector for sector in sectors]


class SumsMemory:
    """Sums go into the reserve if they fit, and else into mappings of their own. Room is free once its array is gone.

    Besides the reserve, it never holds more than the sums needed at one time.
    """

    spills = False
    """Whether it has sums in files, and so no room for each one's whole grid."""

    def __init__(self) -> None:
        self._users: dict[mmap.mmap, weakref.ref[np.ndarray]] = {}
        self._reserve: mmap.mmap | None = None
        self._reserved: list[tuple[int, int, weakref.ref[np.ndarray]]] = []
        """Where each sum in the reserve starts and ends."""
        self._scratch: dict[mmap.mmap, int] = {}
        """Mappings that only grow, each with the thread that had it last."""
        self._lock = threading.Lock()

    def reserve(self, size_bytes: int, threads: int) -> None:
        """Takes the faults now, before any scan needs them. Call it once. No sum goes there until it is ready."""
        reserve = mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE)
        advise(reserve, MADV_HUGEPAGE)
        with ThreadPoolExecutor(threads) as pool:
            for pages in np.array_split(np.frombuffer(reserve, np.uint8)[:: mmap.PAGESIZE], threads):
                pool.submit(pages.fill, 0)
        self._reserve = reserve

    @property
    def mapped_bytes(self) -> int:
        return sum(map(len, self._users))

    def zeros(self, floats: int) -> np.ndarray:
        """Aligned to a page."""
        sums, used_floats = self._taken(floats)
        sums[:used_floats] = 0
        return sums

    def lasting(self, floats: int) -> np.ndarray:
        """Like `zeros`, but not cleared."""
        return self._taken(floats)[0]

    def filed(self, shape: tuple[int, ...]) -> FiledArray | None:
        """Zeros, if it `spills`."""
        return None

    def keep(self, sector: bytes) -> KeptSector:
        """Until its slice is closed."""
        return sector

    def empty(self, floats: int) -> np.ndarray:
        """For a short while. Such arrays differ much in size, and a thread gets what is in its core's cache again."""
        return self._taken(floats, threading.get_ident())[0] if floats else np.empty(0, np.float32)

    def _taken(self, floats: int, thread: int = 0) -> tuple[np.ndarray, int]:
        """With how many of the first may not be zero. With a `thread`, it is scratch."""
        size_bytes = 4 * floats

        def misfit(mapping: mmap.mmap) -> tuple[bool, bool, int]:
            last = self._scratch.get(mapping, 0)
            return bool(last) != bool(thread), last != thread, abs(len(mapping) - size_bytes)

        with self._lock:
            if not thread and (sums := self._from_reserve(floats)) is not None:
                return sums, floats
            free = sorted(self._free(), key=misfit, reverse=True)
            used_bytes = min(size_bytes, len(free[-1])) if free else 0
            mapping = free.pop() if free else mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE)
            growth_bytes = size_bytes - used_bytes
            while free and growth_bytes > 0:
                growth_bytes -= len(other := free.pop())
                del self._users[other]
                self._scratch.pop(other, None)
            if not (self._scratch.pop(mapping, 0) and thread and used_bytes == size_bytes):
                mapping.resize(size_bytes)
                advise(mapping, MADV_HUGEPAGE)
            self._scratch |= {mapping: thread} if thread else {}
            self._users[mapping] = weakref.ref(sums := np.frombuffer(mapping, np.float32, floats))
        # A mapping that shrank and grew again may have old bytes up to the end of its page.
        return sums, (used_bytes + mmap.PAGESIZE) // 4

    def lend(self) -> None:
        """Lets the operating system take the free mappings' pages, should it run short."""
        with self._lock:
            for mapping in self._free():
                advise(mapping, MADV_FREE)
            if self._reserve and all(user() is None for *_, user in self._reserved):
                advise(self._reserve, MADV_FREE)

    def _from_reserve(self, floats: int) -> np.ndarray | None:
        if not self._reserve:
            return None
        self._reserved, start = [each for each in self._reserved if each[2]() is not None], 0
        for place, (taken, end, _) in enumerate([*self._reserved, (len(self._reserve), 0, None)]):
            if start + 4 * floats <= taken:
                sums = np.frombuffer(self._reserve, np.float32, floats, start)
                self._reserved.insert(place, (start, start + 4 * floats, weakref.ref(sums)))
                return sums
            start = end + -end % mmap.PAGESIZE
        return None

    def _free(self) -> list[mmap.mmap]:
        return [mapping for mapping, user in self._users.items() if user() is None]


def aligned(*shape: int) -> np.ndarray:
    """Empty floats. Vectors that straddle two cache lines are slower to load and store."""
    floats = np.empty(math.prod(shape) + _CACHE_LINE_FLOATS, np.float32)
    return floats[-floats.ctypes.data // floats.itemsize % _CACHE_LINE_FLOATS :][: math.prod(shape)].reshape(shape)


def advise(mapping: mmap.mmap, advice: int) -> None:
    """A kernel may refuse any advice. A real-time one has no huge pages, for example."""
    with contextlib.suppress(OSError):
        mapping.madvise(advice)
