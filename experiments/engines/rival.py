"""The back-projections that lost, behind the interface of `RunningSum`. They use one core, and count no flaws."""

import os

import numpy as np

from experiments.engines.image_space import LARGEST_FILTERED, ImageSum
from slicefarm.engine import Threads
from slicefarm.engine.flat_field import flat_field, no_references
from slicefarm.engine.rounding import Rounded, rounded
from slicefarm.model.recipe import Flaws
from slicefarm.model.scan import FrameKind, ScanSettings

_LARGEST = {"float": None, "integer": LARGEST_FILTERED}


class RivalSum:
    def __init__(self, settings: ScanSettings, rows: int, threads: Threads, first: int = 0) -> None:
        self.band = range(first, first + rows)
        self._settings, self.projections = settings, 0
        self._exposures = no_references(rows, settings.columns)
        self._sum = ImageSum(settings, rows, threads.instruction_set, _LARGEST[os.environ["RIVAL_ENGINE"]])

    def add(self, kind: FrameKind, frames: np.ndarray) -> None:
        if kind != "projections":
            self._exposures[kind].append(frames.copy())
            return
        if not self.projections:
            self._sum.field = flat_field(self._settings, *map(np.concatenate, self._exposures.values()))[0]
        self._sum.add(frames)
        self.projections += len(frames)

    def final(self, row: int) -> Rounded:
        return rounded(self._sum.slice(row), self._settings.rms_tolerance)

    def slice(self, row: int) -> np.ndarray:
        return self.final(row).image

    def flaws(self, row: int) -> Flaws:
        return Flaws()
