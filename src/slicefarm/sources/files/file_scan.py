"""A scan whose frames are still in their files."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from slicefarm.model.blanks import skipping_blanks
from slicefarm.model.measured import with_angles
from slicefarm.model.scan import (
    FrameKind,
    ScanSettings,
)
from slicefarm.sources.files.contents import READERS, Frame
from slicefarm.sources.files.hdf5_frames import read_together
from slicefarm.sources.files.hdf5_plain import LEAST_BYTES
from slicefarm.sources.files.pixels import convert
from slicefarm.sources.source import Pixels


class Band(NamedTuple):
    kind: FrameKind
    frames: Sequence[int]
    rows: range
    volume: int | None = None
    """The one whose frames are counted, if not the whole scan."""


class FileScan:
    """A `Source` that reads frames only when they are asked for."""

    def __init__(self, settings: ScanSettings, frames: Mapping[FrameKind, Sequence[Frame]]) -> None:
        self.files = {frame.stack.path for some in frames.values() for frame in some if frame.stack.path}
        """Every file that the scan is read from."""
        self.settings, self._frames = settings, frames
        self.blanks = set[int]()
        """The projections of a series that hold only zeros."""
        self.measured_deg: Sequence[float] = ()
        """The angles of a series whose steps are uneven."""
        self.packed = any(frame.stack.packed for frame in frames["projections"])
        self.readers = READERS if self.packed or settings.frame_bytes >= LEAST_BYTES else 1
        """How many threads it pays to read with."""
        self.jitters: Mapping[str, float] = {}
        """Of the stage's places, by their keys in the metadata."""
        self.on_read: Callable[[Band, Pixels], object] = lambda band, pixels: None

    def frame(self, kind: FrameKind, index: int) -> Frame:
        return self._frames[kind][index]

    def volume(self, number: int) -> "FileScan":
        """The ordinary scan of one window of a series. Any other scan is its own volume 0."""
        if not self.settings.is_series:
            return self
        window, settings = self.settings.windowing.projections_of(number), self.settings.volume(number)
        if self.measured_deg:
            settings = with_angles(settings, self.measured_deg[window.start : window.stop])
        projections = self._frames["projections"][window.start : window.stop]
        blanks = [settings.position("projections", place - window.start) for place in self.blanks.intersection(window)]
        volume = FileScan(skipping_blanks(settings, blanks), {**self._frames, "projections": projections})
        volume.files = self.files
        volume.on_read = lambda band, pixels: self.on_read(band._replace(volume=number), pixels)
        return volume

    def read_band(self, kind: FrameKind, frames: Sequence[int], rows: range) -> Pixels:
        pixels = self._read_band(kind, frames, rows)
        self.on_read(Band(kind, frames if isinstance(frames, range) else tuple(frames), rows), pixels)
        return pixels

    def _read_band(self, kind: FrameKind, frames: Sequence[int], rows: range) -> Pixels:
        some, dtype = [self._frames[kind][index] for index in frames], self.settings.dtype
        if (together := read_together(some, rows)) is not None and together.dtype == dtype:
            return together
        band = np.empty((len(frames), len(rows), self.settings.columns), dtype)
        for out, frame in zip(band, some, strict=True):
            convert(frame.read(rows), out)
        return band


@dataclass
class Level:
    """A `Stack` with the same counts everywhere."""

    counts: float
    frame_shape: tuple[int, int]
    name: str = "dark_field_value"
    dtype: np.dtype[Any] = field(default=np.dtype(np.float32))
    packed: bool = False
    path: Path | None = None

    def read(self, index: int, rows: range) -> Pixels:
        return np.full((len(rows), self.frame_shape[1]), self.counts, self.dtype)
