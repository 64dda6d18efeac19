"""Synthetic frames made before the scan, since one core makes about 240 MB/s and a detector sends 839."""

import functools
import math
import mmap
import os
import weakref
from collections.abc import Sequence
from pathlib import Path

import numpy as np

from slicefarm.detector.children import run_in_children
from slicefarm.detector.schedule import Exposure
from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.net.memfd import memfd_create
from slicefarm.sources.source import Pixels, read_frame
from slicefarm.sources.synthetic import SyntheticScan

_BYTES_WORTH_A_PROCESS = 64 << 20

_Offsets = dict[tuple[FrameKind, int], int]


class PreparedFrames:
    """One sender's frames, in a nameless file in memory, which is freed however the sender ends."""

    def __init__(self, settings: ScanSettings, exposures: Sequence[Exposure]) -> None:
        self._settings, self._size = settings, len(exposures) * settings.frame_bytes
        self._offsets = {(kind, index): n * settings.frame_bytes for n, (kind, index, _) in enumerate(exposures)}
        self._descriptor = memfd_create("frames")
        weakref.finalize(self, os.close, self._descriptor)
        self._memory: mmap.mmap | bytes = b""

    def fill(self, seed: int, cores: int) -> None:
        """Makes the frames of this seed, in place of any earlier ones.

        Those are being replaced while another scan is sent, so that takes only the processor time left over.
        """
        if not self._size:
            return
        path = Path(f"/proc/{os.getpid()}/fd/{self._descriptor}")
        count, offsets = min(cores, math.ceil(self._size / _BYTES_WORTH_A_PROCESS)), list(self._offsets.items())
        jobs = [functools.partial(_write, path, self._settings, seed, dict(offsets[n::count])) for n in range(count)]
        if self._size > _BYTES_WORTH_A_PROCESS:
            run_in_children(jobs, in_background=bool(self._memory))
        else:
            jobs[0]()
        if not self._memory:  # Populated now, so that sending meets no page faults.
            self._memory = mmap.mmap(self._descriptor, self._size, mmap.MAP_SHARED | mmap.MAP_POPULATE)

    def read(self, kind: FrameKind, index: int) -> Pixels:
        shape = self._settings.rows, self._settings.columns
        pixel_type = np.dtype(self._settings.dtype).newbyteorder("<")
        return np.frombuffer(self._memory, pixel_type, math.prod(shape), self._offsets[kind, index]).reshape(shape)

    def read_once(self, kind: FrameKind, index: int) -> Pixels:
        """The frame's whole pages are freed once these pixels are dropped."""
        pixels, offset = self.read(kind, index), self._offsets[kind, index]
        start = offset + -offset % mmap.PAGESIZE
        size = max(0, offset + pixels.nbytes - start) // mmap.PAGESIZE * mmap.PAGESIZE
        if size and isinstance(self._memory, mmap.mmap):
            weakref.finalize(pixels.base, self._memory.madvise, mmap.MADV_REMOVE, start, size)
        return pixels


def _write(path: Path, settings: ScanSettings, seed: int, offsets: _Offsets) -> None:
    source = SyntheticScan(settings, seed)
    with path.open("r+b") as file:
        for (kind, index), offset in offsets.items():
            file.seek(offset)
            file.write(read_frame(source, kind, index).data)
