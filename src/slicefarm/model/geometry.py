"""Where on the detector a slice's line is, in each projection: by the axis's tilt, the sample's moves and the lens.

A line keeps the detector's columns, and climbs at right angles to the axis. The shift moves it, and the lens bends it.
Everything here is in binned pixels. engine/steps/native/move.h has the same map, pixel by pixel.

A helix moves each projection's band by whole rows, so that its rows are numbered like the slices, and may be negative.
The rest of a row is one more shift.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from slicefarm.model.errors import invalid
from slicefarm.model.helix import NAME, Helix, helix_for
from slicefarm.model.lens import Lens
from slicefarm.model.processing import Processing
from slicefarm.model.shifts import Shifts
from slicefarm.model.steps import most_margin

_PLACES = 32
"""Along a line, at which its bow is looked for."""
_LEAST_REACH = 64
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
    helix: Helix | None
    beyond: int
    """Steps need lines up to so far from one that is in view."""

    @classmethod
    def of(
        cls, recipe: Processing, rows: int, columns: int, angles_deg: Sequence[float], drifts: bool = True
    ) -> "Geometry":
        """For a detector of that size, before binning. With `drifts`, shifts count in what a helix has in view."""
        size, shifts = recipe.bin, Shifts.of(recipe.shifts_px or [(0, 0)])
        sideways, along = ((least / size, most / size) for least, most in shifts.spans)
        climb = columns / size / 2 * math.tan(math.radians(abs(recipe.tilt_deg)))
        lens = recipe.lens and recipe.lens.binned(size)
        rise = recipe.helical_rows_per_turn
        helix = (
            helix_for(rise / size, angles_deg, rows // size, shifts.drift(size) if drifts else b"") if rise else None
        )
        return cls(
            rows // size,
            columns // size,
            climb,
            sideways,
            along,
            lens,
            recipe.is_mapped,
            helix,
            most_margin(recipe.own_steps),
        )

    def rows_for(self, lines: range, margin: int = 0) -> range:
        """Those that these lines pass through in any projection, and so many more on each side.

        An edge's row stands in for all beyond it.
        """
        top, bottom = self._reach(lines.start, lines.stop - 1)
        if self.helix:
            return range(top - margin, bottom + 1 + margin)
        top, bottom = (min(top, self.rows - 1 - _TAPS), max(bottom, _TAPS)) if self.is_mapped else (top, bottom)
        return range(max(0, top - margin), min(self.rows, bottom + 1 + margin))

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

    def require_within_reach(self, bin: int) -> None:
        """A helix makes a line of each row that a slice may be on, even beyond the detector."""
        top, bottom = self._reach(0, 0)
        if self.helix and (moved := bottom - top - 2 * _TAPS - 1) > max(self.rows, _LEAST_REACH):
            raise invalid(
                f"shifts_px and distortion move the picture by {moved * bin:,} rows, which is more than the detector's "
                f"height. Leave out any stray shift, and count a steady drift in {NAME}."
            )

    def _reach(self, first: int, last: int) -> tuple[int, int]:
        if not self.is_mapped:
            margin = math.ceil(self.climb) + 1 if self.climb else 0
            return first - margin, last + margin
        top, bottom = first - self.climb + self.along[0], last + self.climb + self.along[1]
        bottom += bool(self.helix)
        if (lens := self.lens) and self.helix:  # Each line passes over the whole lens.
            up, down = lens.bows(
                _places(self.along[0] - self.beyond, self.rows + self.along[1] + self.beyond), self._columns
            )
            top, bottom = top + up - 1, bottom + down + 1
        elif lens:
            top = min(lens.row_seen(top, column) for column in self._columns) - 0.5
            bottom = max(lens.row_seen(bottom, column) for column in self._columns) + 0.5
        return math.floor(top) - _TAPS, math.ceil(bottom) + _TAPS

    @property
    def _columns(self) -> tuple[float, ...]:
        return _places(self.sideways[0], self.columns - 1 + self.sideways[1])


def _places(first: float, last: float) -> tuple[float, ...]:
    return tuple(first + (last - first) * step / _PLACES for step in range(_PLACES + 1))
