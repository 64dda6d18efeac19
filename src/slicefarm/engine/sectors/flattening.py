"""The filters that undo the kernel's window before cells are rounded.

The grid holds the spectrum of the slice times a window, which falls 120-fold towards the rim. Undoing that in the
pixels would magnify the cells' rounding as much. The taps are by distance, and were fitted by least squares.
"""

from typing import NamedTuple

import numpy as np

from slicefarm.engine import grid
from slicefarm.engine.angles import cos_sin
from slicefarm.engine.tables import shared

_ROUGH = (
    26.23506, -22.35531, 16.5406, -11.18883, 6.975188, -3.945418, 1.94255, -0.7587048, 0.1815674,
)  # fmt: skip
"""Flat to 3%, as an RMS over the slice. That is enough for rounding."""
_FINE = (
    43.45509, -39.39979, 33.06631, -26.87543, 21.53874, -17.14952, 13.60758, -10.77054, 8.50369, -6.693362,
    5.247736, -4.09386, 3.174022, -2.442471, 1.862756, -1.40565, 1.047559, -0.7693258, 0.5553072, -0.3926858,
    0.2709346, -0.1814052, 0.1170041, -0.07193525, 0.04149113, -0.02187969, 0.01007535, -0.003686344, 0.0008277579,
)  # fmt: skip
"""Flat to 0.02%, and a little beyond the rim. A late centre moves the picture beneath the window, and the
decoder adds late lines as if there were no window. So both need this."""


class Flattening(NamedTuple):
    taps: np.ndarray
    unblur: bytes
    """Undoes what is left of the window."""

    @property
    def reach(self) -> int:
        return len(self.taps) - 1


@shared
def flattening_for(columns: int, finely: bool) -> Flattening:
    unblur = grid.unblur(columns)
    taps = (np.array(_FINE if finely else _ROUGH) * unblur[0]).astype(np.float32)
    degrees = np.arange(len(unblur)) * (360 / grid.cells_for(columns))
    gain = sum((1 + (k > 0)) * tap * cos_sin(k * degrees)[0] for k, tap in enumerate(taps.tolist()))
    return Flattening(taps, (unblur / gain).astype("<f4").tobytes())
