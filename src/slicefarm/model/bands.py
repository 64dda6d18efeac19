"""Which of the detector's rows are read of each frame, for some slices. They differ only in a helical scan."""

from collections.abc import Mapping
from typing import NamedTuple

from slicefarm.model.helix import NAME
from slicefarm.model.recipe import Sweep
from slicefarm.model.scan import FrameKind, ScanSettings


class Bands(NamedTuple):
    rows: range
    """Of the darks and the flats. They include those of every projection."""
    height: int
    """Of the projections' bands."""
    starts: Mapping[int, int] | None = None
    """If those move: by the number of each projection that is needed at all, the first row of its band."""

    @classmethod
    def of(cls, settings: ScanSettings, slices: range, sweep: Sweep | None = None) -> "Bands":
        """`slices` are those of the whole volume. A sweep's bands serve all its values."""
        if not settings.helix:
            return cls(rows := settings.with_margins(slices), len(rows))
        every = [sweep.at(settings, value) for value in sweep.values] if sweep and sweep.setting == NAME else [settings]
        needed = dict[int, tuple[int, int]]()
        for one, helix in ((one, one.helix) for one in every if one.helix):
            lines = one.lines_for(slices)
            for number in set[int]().union(*(projections for _, projections in helix.storeys(slices))):
                rows = helix.on_detector(lines.start + helix.offset(number), lines.stop + helix.offset(number))
                start, stop = needed.get(number, (rows.start, rows.stop))
                needed[number] = min(start, rows.start), max(stop, rows.stop)
        size, rows = settings.bin, settings.with_margins(slices)
        height = size * max(stop - start for start, stop in needed.values())
        return cls(rows, height, {k: min(size * start, rows.stop - height) for k, (start, _) in needed.items()})

    def of_frame(self, kind: FrameKind, number: int) -> range:
        """Empty if that frame is not needed."""
        if self.starts is None or kind != "projections":
            return self.rows
        return range(0) if (start := self.starts.get(number)) is None else range(start, start + self.height)

    def at(self, settings: ScanSettings, position: int) -> range:
        number = position - settings.position("projections", 0)
        return self.rows if number < 0 else self.of_frame("projections", number)

    def height_of(self, kind: FrameKind) -> int:
        return self.height if kind == "projections" else len(self.rows)
