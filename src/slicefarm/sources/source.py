"""What every source of frames offers."""

from typing import Any, Protocol

from numpy.typing import NDArray

from slicefarm.model.scan import FrameKind, ScanSettings

Pixels = NDArray[Any]
"""Detector counts, of the scan's `dtype`."""


class Source(Protocol):
    """A scan's frames. Several threads may read at once."""

    @property
    def settings(self) -> ScanSettings: ...

    def read_band(self, kind: FrameKind, frames: range, rows: range, /) -> Pixels:
        """Consecutive rows of consecutive frames, as (frame, row, column)."""
        ...


def read_frame(source: Source, kind: FrameKind, index: int) -> Pixels:
    frame: Pixels = source.read_band(kind, range(index, index + 1), range(source.settings.rows))[0]
    return frame
