"""Where frames from events wait until they are saved: in memory, and in a temporary file once that has too many."""

import os
import tempfile
import weakref
from collections.abc import Callable
from typing import IO

import numpy as np

MEMORY_BYTES = 1 << 30


class Shelf:
    """One thread puts frames here, and any may fetch them. A frame's memory is free once its function is dropped."""

    def __init__(self) -> None:
        self._held = weakref.WeakValueDictionary[int, np.ndarray]()
        self._file: IO[bytes] | None = None

    def put(self, pixels: np.ndarray) -> Callable[[], np.ndarray]:
        if len(self._held) * pixels.nbytes >= MEMORY_BYTES:
            try:
                return self._write(pixels)
            except OSError:
                pass  # Memory is all that is left.
        self._held[id(pixels)] = pixels
        return lambda: pixels

    def _write(self, pixels: np.ndarray) -> Callable[[], np.ndarray]:
        if not self._file:
            self._file = tempfile.TemporaryFile(prefix="slicefarm-bluesky-")  # noqa: SIM115
            weakref.finalize(self, self._file.close)
        start, size, dtype, shape = self._file.seek(0, os.SEEK_END), pixels.nbytes, pixels.dtype, pixels.shape
        self._file.write(pixels.tobytes())
        self._file.flush()
        return lambda: np.frombuffer(self._read(start, size), dtype).reshape(shape)

    def _read(self, start: int, size: int) -> bytes:
        assert self._file
        return os.pread(self._file.fileno(), size, start)
