"""Which of the detector's rows are read of each frame, for some slices. They differ only in a helical scan."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from slicefarm.model.helix import NAME
from slicefarm.model.recipe import Sweep
from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.model.steps import rows_for


class Bands(NamedTuple):
    rows: range
    """Of the darks and the flats. They include those of every projection."""
    height: int
    """Of the projections' bands."""
    starts: Sequence[int] | None = None
    """If those move: the first row of each projection's band, or -1 if it is not needed."""

    @classmethod
    def of(cls, settings: ScanSettings, slices: range, sweep: Sweep | None = None) -> "Bands":
        """`slices` are those of the whole volume. A sweep's bands serve all its values."""
        if not (helix := settings.helix):
            return cls(rows := settings.with_margins(slices), len(rows))
        size, rows = settings.bin, settings.with_margins(slices)
        rises = dict.fromkeys(sweep.values) if sweep and sweep.setting == NAME else ()
        starts, stops = np.full(settings.angles, helix.rows), np.zeros(settings.angles, int)
        for one in [helix.with_rise(rise / size) for rise in rises] or [helix]:
            own = settings.geometry.rows_for(rows_for(settings.own_steps, slices, one.slices), settings.phase_rows)
            for first, stop in one.windows_of(slices).runs():
                offsets = np.floor(one.row_of_first_slice_at(one.turning.angles_deg[first:stop])).astype(int)
                # An edge's row stands in for all beyond it.
                np.minimum(starts[first:stop], (offsets + own.start).clip(0, helix.rows - 1), out=starts[first:stop])
                np.maximum(stops[first:stop], (offsets + own.stop).clip(1, helix.rows), out=stops[first:stop])
        height = size * int((stops - starts).max())
        return cls(rows, height, np.where(stops, np.minimum(size * starts, rows.stop - height), -1).astype("i2").data)

    def of_frame(self, kind: FrameKind, number: int) -> range:
        """Empty if that frame is not needed."""
        if self.starts is None or kind != "projections":
            return self.rows
        return range(0) if (start := self.starts[number]) < 0 else range(start, start + self.height)

    def within(self, projections: range) -> "Bands":
        """For a scan of only these."""
        return self._replace(starts=self.starts and self.starts[projections.start : projections.stop])

    def at(self, settings: ScanSettings, position: int) -> range:
        number = position - settings.position("projections", 0)
        return self.rows if number < 0 else self.of_frame("projections", number)

    def height_of(self, kind: FrameKind) -> int:
        return self.height if kind == "projections" else len(self.rows)
