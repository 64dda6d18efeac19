"""Consecutive projections of some sums, on their way through the native code."""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from slicefarm.engine import _native
from slicefarm.engine.flat_field import FlatField, readable
from slicefarm.engine.plan import Plan
from slicefarm.engine.threads import Threads
from slicefarm.engine.verdicts import READING

NONE = np.empty((0, 0))


class Lines(NamedTuple):
    frames: np.ndarray
    """(frame, sum, column). One row may stand for all."""
    first_angle: int
    field: FlatField
    weights: np.ndarray = NONE
    """(frame, sum)"""
    histories: np.ndarray = NONE
    """With these, bad lines are left out."""
    measured: np.ndarray = NONE
    """Readings to judge the lines by, in place of their own."""

    @classmethod
    def of_gain(cls, gain: np.ndarray, weights: np.ndarray) -> "Lines":
        """The first projections, if all had these transmissions."""
        ones = np.broadcast_to(np.ones(gain.shape[1], np.uint8), (len(weights), *gain.shape))
        return cls(ones, 0, FlatField.of_gain(gain), weights)

    @property
    def shape(self) -> tuple[int, int]:
        return len(self.frames), len(self.field.gain)

    def part(self, angles: slice, sums: slice) -> "Lines":
        def cut(some: np.ndarray) -> np.ndarray:
            is_whole = not some.size or some.shape[:2] == self.shape
            return (some if is_whole else np.broadcast_to(some, self.shape + some.shape[2:]))[angles, sums]

        others = cut(self.weights), self.histories[sums], cut(self.measured)
        return Lines(cut(self.frames), self.first_angle + angles.start, self.field.part(sums), *others)

    def add_to(
        self, grids: np.ndarray, threads: Threads, rays: "_native.Plan", tables: Sequence[np.ndarray], *bundled: Any
    ) -> np.ndarray:
        """Returns their readings. The `tables` are the filter's response and the columns' shares.

        `bundled` are the last arguments of `_native.add`.
        """
        readings = self.measured.copy() if self.measured.size else np.empty(self.shape, READING)
        weights, how = np.ascontiguousarray(self.weights, np.float32), (self.measured.size > 0, *bundled)
        given: Any = readable(self.frames), *self.field, *tables, weights, self.histories, readings, grids, *how
        _native.add(threads.team, threads.instruction_set, rays, self.first_angle, *given)
        return readings

    def spectra(self, threads: Threads, plan: Plan, tables: Sequence[np.ndarray]) -> tuple[np.ndarray, np.ndarray]:
        """Of a bundle, as (frame, sample, 2, sum), and their readings."""
        shape = len(self.frames), plan.samples, 2, len(self.field.gain)
        spectra = threads.memory.empty(math.prod(shape)).reshape(shape)
        return spectra, self.add_to(spectra, threads, plan.native, tables, True)
