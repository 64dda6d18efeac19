"""Reading from the archive. It may hang, so only a few threads of its own ever touch it."""

import asyncio
import contextlib
import functools
import math
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from slicefarm.archive.folder import FolderArchive
from slicefarm.archive.objects import Archive, UnreadableError
from slicefarm.archive.scans import prefixes_of
from slicefarm.blobs.bands import Band
from slicefarm.blobs.format import Bytes, ReadAt, RowShape
from slicefarm.blobs.protocol import BandRequest
from slicefarm.store.keeping.blob_source import BlobSource, NoCopyError

T = TypeVar("T")

_TIMEOUT_S = 10.0
"""For so long, a job may get nothing from the archive."""
_PROBE_S = 0.25


@dataclass
class _Job:
    moved_at: float | None = None
    """When it began, or last got some bytes."""


class ArchiveSource(BlobSource):
    """Entering `opened` touches nothing. All else must go through `run`."""

    def __init__(self, archive: Archive, on_bad_copy: Callable[[str], None]) -> None:
        super().__init__(Path(archive.location), on_bad_copy)  # Native code reads bands straight from its files.
        self._archive = archive
        self._pool, self._thread = ThreadPoolExecutor(archive.reads_at_once), threading.local()
        self._moved_at = -math.inf

    async def run(self, work: Callable[[], T]) -> T:
        """It may take any time while its reads are answered. Until it has a thread, those of the others count."""

        def begin() -> T:
            self._thread.job, job.moved_at = job, time.monotonic()
            return work()

        job, asked_at = _Job(), time.monotonic()
        outcome = asyncio.get_running_loop().run_in_executor(self._pool, begin)
        try:
            while (left_s := (job.moved_at or max(asked_at, self._moved_at)) + _TIMEOUT_S - time.monotonic()) > 0:
                await asyncio.wait([outcome], timeout=left_s)
                if outcome.done():
                    return outcome.result()
        finally:
            outcome.cancel()
        self.complaints.add("The archive does not answer", f"a read took over {_TIMEOUT_S:g} s")
        raise NoCopyError("The archive does not answer") from TimeoutError()

    async def bands_per_s(self, asked: BandRequest) -> float:
        """Reads some of them, on all its threads."""
        names, began = iter(asked.blobs), time.monotonic()

        def keep_reading() -> float:
            count = 0
            for name in names:
                count += self.has(asked.scan_id, name) and all(
                    self.read_bands(asked.scan_id, [name], asked.shape, asked.rows)
                )
                if time.monotonic() - began > _PROBE_S:
                    break
            return count

        readers = (self.run(keep_reading) for _ in range(self._archive.reads_at_once))
        counts = await asyncio.gather(*readers, return_exceptions=True)
        return sum(count for count in counts if isinstance(count, int)) / (time.monotonic() - began)

    def has(self, scan_id: str, name: str) -> bool:
        for prefix in prefixes_of(scan_id):
            with contextlib.suppress(OSError):
                if self._archive.modified_ns(prefix + name) is not None:
                    return True
        return False

    def _note_damaged(self, scan_id: str, name: str) -> None:
        """The next read begins with the other copy."""
        self._damaged ^= {(scan_id, name)}
        self._on_bad_copy(scan_id)

    def _note_sound(self, scan_id: str, name: str) -> None:
        """The copy that worked stays the first choice."""

    @contextlib.contextmanager
    def opened(self, scan_id: str, name: str) -> Iterator[ReadAt]:
        keys = [prefix + name for prefix in prefixes_of(scan_id)]
        first, other = reversed(keys) if (scan_id, name) in self._damaged else keys
        reader = functools.cache(self._archive.reader)

        def read_at(size: int, offset: int) -> Bytes:
            try:
                found = reader(first)(size, offset)
            except (FileNotFoundError, PermissionError, UnreadableError):
                self._on_bad_copy(scan_id)
                found = reader(other)(size, offset)
            except BlockingIOError:  # A server may be busy with just one object.
                found = reader(other)(size, offset)
            self._moved_at = getattr(self._thread, "job", _Job()).moved_at = time.monotonic()
            return found

        yield read_at


class _RemoteSource(ArchiveSource):
    """Each band takes a round trip, so they are fetched side by side."""

    def __init__(self, archive: Archive, on_bad_copy: Callable[[str], None]) -> None:
        super().__init__(archive, on_bad_copy)
        self._fetchers = ThreadPoolExecutor(archive.reads_at_once)

    def read_bands(self, scan_id: str, names: list[str], shape: RowShape, rows: range) -> list[Band | None]:
        return list(self._fetchers.map(lambda it: self._read_band(scan_id, it, shape, rows), names, timeout=_TIMEOUT_S))


def source_for(archive: Archive, on_bad_copy: Callable[[str], None]) -> ArchiveSource:
    return (ArchiveSource if isinstance(archive, FolderArchive) else _RemoteSource)(archive, on_bad_copy)
