"""Reading from the archive. Its file system may hang, so only a few threads of its own ever touch it."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from slicefarm.blobs.format import ReadAt
from slicefarm.store.shelf import NoCopyError, Shelf

T = TypeVar("T")

_THREADS = 4
_PATIENCE_S = 10.0


class ArchiveShelf(Shelf):
    """Entering `reading` touches nothing. All else must go through `run`."""

    def __init__(self, folder: Path, on_bad_copy: Callable[[str], None]) -> None:
        super().__init__(folder, on_bad_copy)
        self._pool = ThreadPoolExecutor(_THREADS)

    async def run(self, work: Callable[[], T]) -> T:
        try:
            async with asyncio.timeout(_PATIENCE_S):
                return await asyncio.get_running_loop().run_in_executor(self._pool, work)
        except TimeoutError as error:
            raise NoCopyError("The archive does not answer") from error

    @contextlib.contextmanager
    def _opened(self, scan_id: str, name: str) -> Iterator[ReadAt]:
        def read_at(size: int, offset: int) -> bytes:
            with (self._blobs / scan_id / name).open("rb") as file:
                file.seek(offset)
                return file.read(size)

        yield read_at
