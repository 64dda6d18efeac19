"""Reading from the archive. Its file system may hang, so only a few threads of its own ever touch it."""

import asyncio
import contextlib
import os
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from slicefarm.blobs.format import ReadAt
from slicefarm.blobs.protocol import ARCHIVE_SECOND_COPIES
from slicefarm.store.keeping.blob_source import BlobSource, NoCopyError

T = TypeVar("T")

_THREADS = 4
_TIMEOUT_S = 10.0


class ArchiveSource(BlobSource):
    """Entering `opened` touches nothing. All else must go through `run`."""

    def __init__(self, folder: Path, on_bad_copy: Callable[[str], None]) -> None:
        super().__init__(folder, on_bad_copy)
        self._second_copies = folder / ARCHIVE_SECOND_COPIES
        self._pool = ThreadPoolExecutor(_THREADS)

    async def run(self, work: Callable[[], T]) -> T:
        try:
            async with asyncio.timeout(_TIMEOUT_S):
                return await asyncio.get_running_loop().run_in_executor(self._pool, work)
        except TimeoutError as error:
            self.complaints.add("The archive does not answer", f"a read took over {_TIMEOUT_S:g} s")
            raise NoCopyError("The archive does not answer") from error

    def has(self, scan_id: str, name: str) -> bool:
        return any(os.access(root / scan_id / name, os.F_OK) for root in (self._blobs, self._second_copies))

    def _note_damaged(self, scan_id: str, name: str) -> None:
        """The next read begins with the other copy."""
        self._damaged ^= {(scan_id, name)}
        self._on_bad_copy(scan_id)

    def _note_sound(self, scan_id: str, name: str) -> None:
        """The copy that worked stays the first choice."""

    @contextlib.contextmanager
    def opened(self, scan_id: str, name: str) -> Iterator[ReadAt]:
        files = [root / scan_id / name for root in (self._blobs, self._second_copies)]
        first, other = reversed(files) if (scan_id, name) in self._damaged else files

        def read_at(size: int, offset: int) -> bytes:
            try:
                return _read(first, size, offset)
            except FileNotFoundError:
                self._on_bad_copy(scan_id)
                return _read(other, size, offset)

        yield read_at


def _read(path: Path, size: int, offset: int) -> bytes:
    with path.open("rb") as file:
        file.seek(offset)
        return file.read(size)
