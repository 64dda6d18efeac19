"""Synthetic frames made before the scan, since one core makes about 240 MB/s and a detector sends 839."""

import ctypes
import functools
import math
from collections.abc import Sequence

import numpy as np

from slicefarm.detector.children import SPAWN, run_in_children
from slicefarm.detector.schedule import Exposure
from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.sources.source import Pixels, read_frame
from slicefarm.sources.synthetic import SyntheticScan

_BYTES_WORTH_A_PROCESS = 64 << 20


class PreparedFrames:
    """Room for one sender's frames, in memory that it shares with the processes that make them."""

    def __init__(self, settings: ScanSettings, exposures: Sequence[Exposure]) -> None:
        self._settings = settings
        self._places = {(kind, index): place for place, (kind, index, _) in enumerate(exposures)}
        self._memory = SPAWN.RawArray(ctypes.c_uint8, len(exposures) * settings.frame_bytes)

    def fill(self, seed: int, cores: int) -> None:
        """Replaces the frames with those of another seed."""
        count = min(cores, math.ceil(len(self._memory) / _BYTES_WORTH_A_PROCESS))
        if count > 1:
            run_in_children([functools.partial(self._fill_part, seed, part, count) for part in range(count)])
        else:
            self._fill_part(seed, 0, 1)

    def read(self, kind: FrameKind, index: int) -> Pixels:
        size = self._settings.frame_bytes
        frame = np.frombuffer(memoryview(self._memory), np.uint8, size, self._places[kind, index] * size)
        return frame.view("<u2").reshape(self._settings.rows, self._settings.columns)

    def _fill_part(self, seed: int, part: int, parts: int) -> None:
        source = SyntheticScan(self._settings, seed)
        for kind, index in list(self._places)[part::parts]:
            self.read(kind, index)[:] = read_frame(source, kind, index)
