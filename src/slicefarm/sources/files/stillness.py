"""Whether a file's unlabelled frames were taken while the stage turned, so that they are no flats or darks."""

import numpy as np
from numpy.typing import NDArray

from slicefarm.model.scan import FrameKind
from slicefarm.sources.files.contents import Contents, Frame

_STILL_DEG = 1
_FRAMES, _ROWS, _BLOCKS = 8, 5, 16
_CHANGE, _OVER_NOISE = 0.05, 2
"""A sample that turns changes some block by this share of the mean, and all by this many times what one step does."""


def sign_of_turning(contents: Contents, kind: FrameKind, is_named_so: bool, projections: int) -> str | None:
    """As a clause, for a refusal. `projections` is how many the scan has that is to use these frames.

    The angles go before the settings, which may be left from an earlier scan. The frames are asked last, and not at
    all if the file is named for their kind, since a beam that drifts changes as steadily as a sample.
    """
    frames = list(filter(None, contents.frames("projections")))
    angles = contents.angles()
    values = np.empty(0) if angles is None else angles.values[np.isfinite(angles.values)]
    if angles and values.size:
        if np.ptp(np.degrees(values) if angles.units.lower().startswith("rad") else values) > _STILL_DEG:
            return "its angles change"
    elif (rotation := contents.rotation()) and abs(rotation.step_deg) * (len(frames) - 1) > _STILL_DEG:
        return "its stage was set to turn"
    if is_named_so:
        return None
    if _changes_steadily(frames, kind == "darks"):
        return "they change as a sample does that turns"
    is_as_long = kind == "flats" and not values.size and len(frames) >= max(2 * _FRAMES, projections / 2)
    return "they are enough for a scan, and a round or faint sample would not change" if is_as_long else None


def _changes_steadily(frames: list[Frame], may_fade: bool) -> bool:
    """Noise and a beam that flickers differ as much from one frame to the next as from the first to the last."""
    if len(frames) < 2 * _FRAMES or len({frame.stack.frame_shape for frame in frames}) > 1:
        return False
    firsts = np.linspace(0, len(frames) - 2, _FRAMES).astype(int)
    with np.errstate(all="ignore"):
        pairs = np.array([[_blocks(frames[k]), _blocks(frames[k + 1])] for k in firsts])
        pairs = pairs[:, :, (pairs > 0).all(axis=(0, 1)).mean(axis=1) > 0.5]  # Not gaps, nor darks of stray counts.
        if not pairs.size or (may_fade and _only_fades(pairs.mean(axis=(1, 2)))):
            return False
        pairs /= pairs.mean(axis=3, keepdims=True)  # A row's brightness follows the beam's strength and height.
        steps, changes = pairs[:, 0] - pairs[:, 1], pairs[:, 0] - np.median(pairs[:, 0], axis=0)
        step, change = (np.median(some.std(axis=(1, 2))) for some in (steps, changes))
        return bool(np.median(np.abs(changes).max(axis=(1, 2))) > _CHANGE and change > _OVER_NOISE * step)


def _only_fades(blocks: NDArray[np.float64]) -> bool:
    """As an afterglow does. Where a sample turns away, it gets brighter. `blocks` is (time, block)."""
    rise, fall = blocks - np.minimum.accumulate(blocks), blocks[0] - blocks[-1]
    return bool(rise.max() < fall.max() / 10)


def _blocks(frame: Frame) -> NDArray[np.float64]:
    """The means of a few stretches of a few rows."""
    rows, columns = frame.stack.frame_shape
    lines = np.nan_to_num(frame.read()[np.linspace(0, rows - 1, _ROWS + 2)[1:-1].astype(int)], posinf=0, neginf=0)
    return np.array([part.mean(axis=1, dtype=float) for part in np.array_split(lines, min(_BLOCKS, columns), 1)]).T
