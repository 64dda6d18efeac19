"""Reading compressed frames a band of rows at a time, without unpacking each frame once for every band."""

import contextlib
import logging
import os
import shutil
import tempfile
import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from pathlib import Path

import numpy as np

from slicefarm.model.errors import invalid
from slicefarm.model.scan import FrameKind
from slicefarm.sources.files.file_scan import FileScan
from slicefarm.sources.source import Pixels

log = logging.getLogger(__name__)


@contextlib.contextmanager
def unpacked_once(
    source: FileScan, rows: range, folder: Path, readers: int, spare_bytes: int = 0
) -> Iterator["Unpacked"]:
    """A source of these rows. It keeps them in a file without a name, if `folder` has room beyond `spare_bytes`."""
    needed = source.settings.frames * len(rows) * source.settings.row_bytes
    with contextlib.ExitStack() as stack:
        scratch = None
        with contextlib.suppress(OSError):
            if shutil.disk_usage(folder).free >= needed + spare_bytes:
                scratch = stack.enter_context(tempfile.TemporaryFile(dir=folder)).fileno()
        if scratch is None:
            log.warning("%s has no room for %.1f GB of unpacked frames, so this will be slower.", folder, needed / 1e9)
        pool = ThreadPoolExecutor(readers)
        stack.callback(pool.shutdown, cancel_futures=True)
        yield Unpacked(source, rows, scratch, pool)


class Unpacked:
    def __init__(self, source: FileScan, rows: range, scratch: int | None, pool: Executor) -> None:
        self.settings = source.settings
        self._source, self._rows, self._scratch, self._pool = source, rows, scratch, pool
        self._unpacking = [threading.Lock() for _ in range(self.settings.frames)]
        self._kept = set[int]()

    def read_band(self, kind: FrameKind, frames: Sequence[int], rows: range) -> Pixels:
        if not self._rows.start <= rows.start <= rows.stop <= self._rows.stop:
            raise IndexError(f"{rows} is outside {self._rows}")
        band = np.empty((len(frames), len(rows), self.settings.columns), self.settings.dtype)
        fresh = []
        for index, out in zip(frames, band, strict=True):
            if self.settings.position(kind, index) in self._kept:
                self._read(kind, index, rows, out)
            else:
                fresh.append(self._pool.submit(self._read, kind, index, rows, out))
        for reading in fresh:
            reading.result()
        return band

    def _read(self, kind: FrameKind, index: int, rows: range, out: Pixels) -> None:
        if self._scratch is None:
            out[:] = self._source.read_band(kind, [index], rows)[0]
            return
        position, row_bytes = self.settings.position(kind, index), self.settings.row_bytes
        start = position * len(self._rows) * row_bytes
        try:
            with self._unpacking[position]:
                if position not in self._kept:
                    frame = self._source.read_band(kind, [index], self._rows)
                    if os.pwrite(self._scratch, frame.data, start) < frame.nbytes:
                        raise OSError("the disk is full")
                    self._kept.add(position)
            os.preadv(self._scratch, [out.data], start + (rows.start - self._rows.start) * row_bytes)
        except OSError as error:
            raise invalid(f"Cannot keep unpacked frames beside the result: {error}.") from error
