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
_NARROW = (
    12.32879, -10.00508, 7.60234, -5.710156, 4.292328, -3.2364, 2.445853, -1.849506, 1.39659, -1.050914, 0.7863831,
    -0.5838922, 0.4292203, -0.3116115, 0.2228121, -0.1564101, 0.1073744, -0.07173076, 0.04632676, -0.02866126,
    0.01675478, -0.009051781, 0.004342193, -0.001699523, 0.0004261011,
)  # fmt: skip
"""Likewise for the narrow kernel."""


class Flattening(NamedTuple):
    taps: np.ndarray
    unblur: bytes
    """Undoes what is left of the window."""
    kernel: tuple[int, float, bytes]
    """The window, the origin and the table with which the cells are spread."""

    @property
    def reach(self) -> int:
        return len(self.taps) - 1


def flattening_for(columns: int, finely: bool) -> Flattening:
    return _flattening(columns, grid.WIDE, _FINE if finely else _ROUGH)


def narrow_flattening(columns: int) -> Flattening:
    """For cells that hold little but noise, and need only be right to a small share of that."""
    return _flattening(columns, grid.NARROW, _NARROW)


@shared
def _flattening(columns: int, kernel: grid.Kernel, shape: tuple[float, ...]) -> Flattening:
    unblur, table = grid.unblur(columns, kernel), grid.kernel(kernel).astype(np.float32).tobytes()
    taps = (np.array(shape) * unblur[0]).astype(np.float32)
    degrees = np.arange(len(unblur)) * (360 / grid.cells_for(columns))
    gain = sum((1 + (k > 0)) * tap * cos_sin(k * degrees)[0] for k, tap in enumerate(taps.tolist()))
    return Flattening(taps, (unblur / gain).astype("<f4").tobytes(), (kernel.window, kernel.origin, table))
