"""Reading only the frames that a scan's settings pick and do not skip."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings
from slicefarm.model.selection import runs_of

ReadBand = Callable[[FrameKind, Any, range], np.ndarray]
"""Gives (frame, row, column), for ascending numbers of frames and some rows."""


def reading_chosen(settings: ScanSettings, read_band: ReadBand) -> ReadBand:
    """A `read_band` for `settings.chosen`, from one for `settings`. Asked for a range, it asks only for ranges."""
    used = {kind: settings.used(kind) for kind in FRAME_KINDS}

    def read(kind: FrameKind, frames: Sequence[int], rows: range) -> np.ndarray:
        numbers = [used[kind][index] for index in frames]
        if not isinstance(frames, range):
            return read_band(kind, numbers, rows)
        return np.concatenate([read_band(kind, range(first, last + 1), rows) for first, last in runs_of(numbers)])

    return read_band if settings.chosen is settings else read
