"""Keeping freed memory for the next blob.

By default glibc hands large buffers back to the kernel, so each blob is made or received in pages that must be
faulted in again. A virtual machine may have handed those on to its host, and then they cost seconds a gigabyte.
"""

import ctypes

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_KEPT_BYTES = 256 << 20
_LARGEST_KEPT_BUFFER_BYTES = 32 << 20
"""The most that glibc allows."""


def keep_freed_memory() -> None:
    """Call it before threads start: arenas of their own would be unmapped whenever they are empty."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):  # Other C libraries lack it.
        mallopt(_M_TRIM_THRESHOLD, _KEPT_BYTES)
        mallopt(_M_MMAP_THRESHOLD, _LARGEST_KEPT_BUFFER_BYTES)
        mallopt(_M_ARENA_MAX, 1)
