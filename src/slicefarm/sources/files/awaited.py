"""Frames that are yet to be written."""

from slicefarm.model.errors import invalid
from slicefarm.model.scan import FrameKind
from slicefarm.sources.files.contents import Frame
from slicefarm.sources.source import Pixels


class Awaited:
    """A `Stack` that gives the frame that it was last shown, whichever is asked for.

    A scan is assembled from these with a stand-in for all. Each real frame is then flipped and converted as it was.
    """

    def __init__(self, kind: FrameKind, stand_in: Frame) -> None:
        self.name: str = kind
        self.kind, self.path, self.packed = kind, None, False
        self.frame_shape, self.dtype = stand_in.stack.frame_shape, stand_in.stack.dtype
        self.show(stand_in)

    def show(self, frame: Frame) -> None:
        if frame.stack.frame_shape != self.frame_shape:
            raise invalid(f"{frame.stack.name} has frames of another size than the first.")
        self._pixels = frame.read()

    def read(self, index: int, rows: range) -> Pixels:
        return self._pixels[rows.start : rows.stop]
