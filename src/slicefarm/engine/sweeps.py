"""The sums of a sweep's slices."""

import numpy as np

from slicefarm.engine.rounding import Rounded
from slicefarm.engine.running_sum import RunningSum
from slicefarm.engine.threads import Threads
from slicefarm.model.recipe import Flaws, Sweep
from slicefarm.model.scan import FrameKind, ScanSettings


class SettingSums:
    """One detector row under several settings. They share the frames, and each takes the margins that it needs."""

    def __init__(self, each: list[ScanSettings], threads: Threads, first: int) -> None:
        self._sums = [RunningSum(one, 1, threads, first) for one in each]
        self.band = max((running.band for running in self._sums), key=len)

    def add(self, kind: FrameKind, frames: np.ndarray) -> None:
        for running in self._sums:
            running.add(kind, frames[:, running.band.start - self.band.start :][:, : len(running.band)])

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


Sums = RunningSum | SettingSums


def sweep_sums(settings: ScanSettings, sweep: Sweep, slices: range, threads: Threads) -> Sums:
    """`settings` are those of `Sweep.applied_to`, with all the detector's rows."""
    numbers, first = sweep.numbers[slices.start : slices.stop], sweep.row // settings.bin
    if not sweep.setting:
        return RunningSum(settings, 1, threads, first, numbers)
    return SettingSums([settings.changed({sweep.setting: number}) for number in numbers], threads, first)
