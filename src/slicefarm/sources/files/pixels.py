"""The one pixel type of a scan whose frames come in any types."""

from collections.abc import Mapping, Sequence

import numpy as np

from slicefarm.model.scan import PIXEL_BYTES, FrameKind, PixelType
from slicefarm.sources.files.contents import Frame
from slicefarm.sources.source import Pixels


def pixel_type(frames: Mapping[FrameKind, Sequence[Frame]], notes: list[str]) -> PixelType:
    """The projections' own type if the cluster takes it and it holds every flat and dark. Otherwise float32."""
    types = {kind: sorted({dtype.name for dtype in {f.stack.dtype for f in some}}) for kind, some in frames.items()}
    own = types["projections"][0]
    references = (*frames["flats"], *frames["darks"])
    if own in PIXEL_BYTES and all(_fits(frame, own) for frame in references):
        return own
    found = [(name, kind) for kind, names in types.items() for name in names]
    if rounded := [f"{name} {kind}" for name, kind in found if not np.can_cast(name, np.float32)]:
        notes.append(f"The {' and '.join(rounded)} are read as float32, which rounds beyond the seventh digit.")
    return "float32"


def are_unsigned(frames: Mapping[FrameKind, Sequence[Frame]], notes: list[str]) -> bool:
    """Whether counts in a signed type have wrapped, as those above 32,767 do in int16.

    Noise leaves a true count a little below the dark level. A wrapped one lies far below, and is about a flat's.
    """
    some = {kind: all_[:: len(all_) // 3 + 1] for kind, all_ in frames.items()}
    signed = [frame.read() for frame in (*some["flats"], *some["projections"]) if frame.stack.dtype.kind == "i"]
    if not signed:
        return False
    pixels = np.concatenate(signed, axis=None)
    limits = np.iinfo(pixels.dtype)
    dark = min(0.0, float(np.median(some["darks"][0].read()))) if some["darks"] else 0.0
    below = pixels[(pixels < dark - 1) & (pixels > limits.min)].astype(np.float64)  # -1 and the minimum mark gaps.
    deep, period = below[below < dark + limits.min / 32], -2.0 * limits.min
    if not deep.size:
        return False
    brightest = max(
        (float((frame.read().astype(np.float64) % period).max()) for frame in some["flats"]), default=period
    )
    wrapped = 2 * deep.size > below.size and bool(np.median(deep) + period < 1.5 * brightest)
    if wrapped:
        notes.append(
            f"The counts are stored as {pixels.dtype.name}, but wrap below zero, so they are read as unsigned."
        )
    elif deep.size > pixels.size / 1000:
        notes.append(f"Many counts are negative, down to {deep.min():g}. They are read as signed, as they are stored.")
    return wrapped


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
