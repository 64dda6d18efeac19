"""Where on the detector a slice's line is, in each projection: by the axis's tilt, the sample's shift and the lens.

A line keeps the detector's columns, and climbs at right angles to the axis. The shift moves it, and the lens bends it.
Everything here is in binned pixels. engine/steps/native/move.h has the same map, pixel by pixel.
"""

import math
from typing import NamedTuple

from slicefarm.model.lens import Lens
from slicefarm.model.processing import Processing

_PLACES = 32
"""Along a line, at which its bow is looked for."""
_TAPS = 2
"""A cubic takes so many rows on each side."""


class Geometry(NamedTuple):
    rows: int
    columns: int
    climb: float
    """From a line's middle to its ends."""
    sideways: tuple[float, float]
    along: tuple[float, float]
    """The least and the most shift, across the axis and along it."""
    lens: Lens | None
    is_mapped: bool
    """A tilt alone is the same in all frames, and keeps the columns. So it is more cheaply undone in the counts."""

    @classmethod
    def of(cls, recipe: Processing, rows: int, columns: int) -> "Geometry":
        """For a detector of that size, before binning."""
        size, shifts = recipe.bin, zip(*(recipe.shifts_px or [(0, 0)]), strict=True)
        sideways, along = ((min(some) / size, max(some) / size) for some in shifts)
        climb = columns / size / 2 * math.tan(math.radians(abs(recipe.tilt_deg)))
        lens = recipe.lens and recipe.lens.binned(size)
        return cls(rows // size, columns // size, climb, sideways, along, lens, recipe.is_mapped)

    def rows_for(self, lines: range) -> range:
        """Those that these lines pass through in any projection. An edge's row stands in for all beyond it."""
        top, bottom = self._reach(lines.start, lines.stop - 1)
        top, bottom = (min(top, self.rows - 1 - _TAPS), max(bottom, _TAPS)) if self.is_mapped else (top, bottom)
        return range(max(0, top), min(self.rows, bottom + 1))

    @property
    def margin_rows(self) -> int:
        """Half of the most rows that one line needs besides its own. A re-run has only some of the lens's rows."""
        lines = (0, self.rows - 1, round(2 * self.lens.ycenter)) if self.lens else (0,)
        most = max(bottom - top for top, bottom in (self._reach(line, line) for line in lines))
        return math.ceil(most / 2)

    def require_unfolded(self) -> None:
        if lens := self.lens:
            across = max(abs(self.sideways[0] - lens.xcenter), abs(self.columns + self.sideways[1] - lens.xcenter))
            down = max(abs(self.along[0] - lens.ycenter), abs(self.rows + self.along[1] - lens.ycenter)) + self.climb
            lens.require_unfolded(math.hypot(across, down))

    def _reach(self, first: int, last: int) -> tuple[int, int]:
        if not self.is_mapped:
            margin = math.ceil(self.climb) + 1 if self.climb else 0
            return first - margin, last + margin
        top, bottom = first - self.climb + self.along[0], last + self.climb + self.along[1]
        if lens := self.lens:
            left, width = self.sideways[0], self.columns - 1 + self.sideways[1] - self.sideways[0]
            places = [left + width * step / _PLACES for step in range(_PLACES + 1)]
            top = min(lens.row_seen(top, column) for column in places) - 0.5
            bottom = max(lens.row_seen(bottom, column) for column in places) + 0.5
        return math.floor(top) - _TAPS, math.ceil(bottom) + _TAPS
