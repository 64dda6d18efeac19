"""Keeping freed memory for the next blob.

By default glibc hands large buffers back to the kernel, so each blob is made or received in pages that must be
faulted in again. A virtual machine may have handed those on to its host, and then they cost seconds a gigabyte.
"""

import ctypes

import numpy as np

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_KEPT_BYTES = 512 << 20
_LARGEST_KEPT_BUFFER_BYTES = 32 << 20
"""The most that glibc allows."""


def keep_freed_memory() -> None:
    """Call it before threads start: arenas of their own would be unmapped whenever they are empty."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):  # Other C libraries lack it.
        mallopt(_M_TRIM_THRESHOLD, _KEPT_BYTES)
        mallopt(_M_MMAP_THRESHOLD, _LARGEST_KEPT_BUFFER_BYTES)
        mallopt(_M_ARENA_MAX, 1)


def warm_heap(size_bytes: int) -> None:
    """Takes the faults for that many bytes of buffers now, before a scan needs them."""
    piece_bytes = _LARGEST_KEPT_BUFFER_BYTES // 2
    _held = [np.ones(piece_bytes, np.uint8) for _ in range(min(size_bytes, _KEPT_BYTES * 7 // 8) // piece_bytes)]
