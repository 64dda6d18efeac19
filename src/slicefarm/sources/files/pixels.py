"""The one pixel type of a scan whose frames come in any types."""

from collections.abc import Mapping, Sequence

import numpy as np

from slicefarm.model.scan import PIXEL_BYTES, FrameKind, PixelType
from slicefarm.sources.files.contents import Frame
from slicefarm.sources.source import Pixels


def pixel_type(frames: Mapping[FrameKind, Sequence[Frame]], notes: list[str]) -> PixelType:
    """The projections' own type if the cluster takes it and it holds every flat and dark. Otherwise float32."""
    types = {kind: sorted({frame.stack.dtype.name for frame in some}) for kind, some in frames.items()}
    own = types["projections"][0]
    references = (*frames["flats"], *frames["darks"])
    if own in PIXEL_BYTES and all(_fits(frame, own) for frame in references):
        return own
    found = [(name, kind) for kind, names in types.items() for name in names]
    if rounded := [f"{name} {kind}" for name, kind in found if not np.can_cast(name, np.float32)]:
        notes.append(f"The {' and '.join(rounded)} are read as float32, which rounds beyond the seventh digit.")
    return "float32"


def convert(pixels: Pixels, out: Pixels) -> None:
    """An integer type's maximum marks a pixel that measured nothing. It must not turn into a count."""
    with np.errstate(over="ignore", invalid="ignore"):
        out[...] = pixels
    if pixels.dtype.kind != "f" and pixels.dtype.name != out.dtype.name:
        out[pixels == np.iinfo(pixels.dtype).max] = np.nan if out.dtype.kind == "f" else np.iinfo(out.dtype).max


def _fits(frame: Frame, dtype: str) -> bool:
    if np.can_cast(frame.stack.dtype, dtype):
        return True
    pixels = frame.read()
    with np.errstate(over="ignore", invalid="ignore"):
        return np.array_equal(pixels.astype(dtype), pixels, equal_nan=True)
