"""Writing HDF5 to a disk that may fail. The library can lose such an error, or crash on it."""

import contextlib
import io
from collections.abc import Iterator
from typing import Any, BinaryIO, Literal

import h5py


class _Forgiving(io.FileIO):
    """It keeps the first error in writing to itself."""

    failure: OSError | None = None

    def write(self, content: Any) -> int:
        left = memoryview(content).cast("B")
        size_bytes = len(left)
        with self._noting():
            while left:
                left = left[super().write(left) :]
        return size_bytes

    def truncate(self, size: int | None = None) -> int:
        with self._noting():
            super().truncate(size)
        return size or 0

    @contextlib.contextmanager
    def _noting(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            self.failure = self.failure or error


@contextlib.contextmanager
def hdf5_in(stream: BinaryIO, mode: Literal["w", "r+"]) -> Iterator[h5py.File]:
    """Raises the first error in writing, once the library has closed the file."""
    with _Forgiving(stream.fileno(), "r+", closefd=False) as forgiving:
        try:
            with h5py.File(forgiving, mode) as file:
                yield file
        finally:
            if forgiving.failure:
                raise forgiving.failure
