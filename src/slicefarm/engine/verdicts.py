"""What the engine says of one row of one frame."""

from collections.abc import Iterator

import numpy as np

from slicefarm.model.recipe import LeftOut, Reason
from slicefarm.model.scan import FrameKind
from slicefarm.model.selection import runs_of

GOOD, FILL, NO_BEAM, NO_SAMPLE, FIRST_LIGHT, LIT, SAMPLE = range(7)
"""The first five are those of native/engine.h."""
_REASONS: dict[int, Reason] = {FILL: "fill", NO_BEAM: "no_beam", NO_SAMPLE: "no_sample", LIT: "lit", SAMPLE: "sample"}

LINE_PARTS = 16
READING = np.dtype(
    [(name, "f4") for name in ("level", "clearest", "contrast", "inner_contrast")]
    + [(name, "i4") for name in ("mended", "blank", "verdict")]
    + [("means", "f4", LINE_PARTS)]
)
HISTORY = np.dtype(
    [(name, "f4") for name in ("level", "clearest", "step", "best_clearest", "least_contrast")]
    + [(name, "i4") for name in ("lit", "anchor")]
    + [("last", "f4", LINE_PARTS), ("pace", "f4"), ("hidden", "f4")]
    + [(name, "i4") for name in ("run", "cause", "longest_run")]
)
"""native/engine.h describes both."""


def listed(kind: FrameKind, verdicts: np.ndarray, numbers: np.ndarray) -> Iterator[LeftOut]:
    """From one row's verdict on each frame, as uint8, and the frames' numbers."""
    for verdict in sorted(set(verdicts.tobytes()) - {GOOD}):
        yield LeftOut(kind, _REASONS[verdict], runs_of(numbers[verdicts == verdict].tolist()))
