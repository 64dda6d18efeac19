"""The sums of some of a result's slices, which are consecutive ones or those of a sweep."""

import numpy as np

from slicefarm.engine.running_sum import RunningSum
from slicefarm.engine.threads import Threads
from slicefarm.model.recipe import Sweep
from slicefarm.model.scan import FrameKind, ScanSettings


class Sums:
    """`slices` are numbered as in the whole volume, or as in the sweep. `settings` have all the detector's rows."""

    def __init__(self, settings: ScanSettings, slices: range, threads: Threads, sweep: Sweep | None = None) -> None:
        own = range(sweep.row // settings.bin, sweep.row // settings.bin + 1) if sweep else slices
        self.band = settings.with_margins(own)
        """The rows that `add` takes. A sweep's are those that its widest value needs, whichever values are here."""
        if not sweep:
            self._parts = [RunningSum(settings, len(slices), threads, slices.start)]
        elif not sweep.setting:
            centers = sweep.centers[slices.start : slices.stop]
            self._parts = [RunningSum(settings, 1, threads, own.start, centers)]
        else:  # Each value needs a sum of its own, with the margins that suit it.
            each = (settings.changed({sweep.setting: sweep.values[index]}) for index in slices)
            self._parts = [RunningSum(one, 1, threads, own.start) for one in each]

    def add(self, kind: FrameKind, frames: np.ndarray) -> None:
        if frames.shape[1] != len(self.band):
            raise ValueError(f"Expected frames of {len(self.band)} rows, not {frames.shape[1]}.")
        for part in self._parts:
            part.add(kind, frames[:, part.band.start - self.band.start :][:, : len(part.band)])

    def at(self, index: int) -> tuple[RunningSum, int]:
        """The sum that has this one of its slices, and the slice's place there."""
        return (self._parts[index], 0) if self._parts[1:] else (self._parts[0], index)
