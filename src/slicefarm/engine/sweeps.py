"""The sums of a sweep's slices."""

import numpy as np

from slicefarm.engine.rounding import Rounded
from slicefarm.engine.running_sum import Margins, RunningSum, SweepSum
from slicefarm.engine.threads import Threads
from slicefarm.model.recipe import Flaws, Sweep
from slicefarm.model.scan import FrameKind, ScanSettings


class SettingSums:
    """One detector row under several settings. They share the frames, and each takes the margins that it needs."""

    def __init__(self, each: list[ScanSettings], threads: Threads, margins: Margins) -> None:
        own = [(min(margins[0], one.margin_rows), min(margins[1], one.margin_rows)) for one in each]
        self._sums = [RunningSum(one, 1, threads, pair) for one, pair in zip(each, own, strict=True)]
        self._bands = [slice(margins[0] - above, margins[0] + 1 + below) for above, below in own]

    def add(self, kind: FrameKind, frames: np.ndarray) -> None:
        for running, band in zip(self._sums, self._bands, strict=True):
            running.add(kind, np.ascontiguousarray(frames[:, band]))

    def slice(self, index: int) -> np.ndarray:
        return self._sums[index].slice(0)

    def final(self, index: int) -> Rounded:
        return self._sums[index].final(0)

    def estimate(self, index: int) -> Rounded:
        return self._sums[index].estimate(0)

    def preview(self, index: int) -> tuple[np.ndarray, int]:
        return self._sums[index].preview(0)

    def flaws(self, index: int) -> Flaws:
        return self._sums[index].flaws(0)


Sums = RunningSum | SweepSum | SettingSums


def sweep_sums(settings: ScanSettings, sweep: Sweep, slices: range, threads: Threads, margins: Margins) -> Sums:
    """`settings` and `margins` are those of `Sweep.applied_to`."""
    numbers = sweep.numbers[slices.start : slices.stop]
    if not sweep.setting:
        return SweepSum(settings, numbers, threads, margins)
    return SettingSums([settings.changed({sweep.setting: number}) for number in numbers], threads, margins)
