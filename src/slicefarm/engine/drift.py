"""Levels the beam between opposite projections, when the axis is off the middle.

A beam that has dimmed adds a constant to a line, which the ramp filter ignores. The columns' shares bend that constant
into a step, and the steps of two opposite projections cancel only if the beam was the same for both. But the two see
the same rays around the axis, so whatever they differ by there is the beam's.
"""

import math

import numpy as np

from slicefarm.engine.angles import between
from slicefarm.engine.flat_field import FlatField
from slicefarm.engine.plan import Plan

HARMLESS = 0.005
"""In p, as an RMS. Less is not worth a second pass over the angles."""
STEP_PIXELS = 1 << 18
_UNIT = 1 << 16


class Drift:
    """For some rows about one centre. Its arrays are (projection, row)."""

    def __init__(self, shares: np.ndarray, angles: int, rows: int) -> None:
        self._overlap = shares * (2 - shares)
        self._levels = np.zeros((angles, rows))

    def watch(self, angles: slice, lines: np.ndarray) -> None:
        self._levels[angles] = self._level_of(lines)

    def add(self, lines: np.ndarray, shares: np.ndarray) -> None:
        """As if each watched projection had had the first of two lines, and its share of the second."""
        steady, changing = self._level_of(lines)
        self._levels += steady + shares[:, None] * changing

    def _level_of(self, lines: np.ndarray) -> np.ndarray:
        return np.asarray(total(lines * self._overlap) / max(total(self._overlap), 1))

    def excesses(self, plan: Plan, good: np.ndarray) -> np.ndarray:
        """Once all are watched: how far each projection's p is above the mean of its own and its opposite's."""
        excesses, directions = np.zeros_like(self._levels), plan.directions_deg
        for row in range(good.shape[1]):
            known = np.flatnonzero(good[:, row])
            if len(paired := known[plan.unpaired[known] < 1]):
                opposites = between(directions[known], directions[paired] + 180, 360).mix(self._levels[known, row])
                own = (self._levels[paired, row] - opposites) / 2
                excesses[paired, row] = own * (math.fsum(own * own) > HARMLESS * HARMLESS * len(own))
        return excesses


class OverlapDrift(Drift):
    """It corrects the frames itself, but only in the columns that both sides see."""

    def __init__(self, shares: np.ndarray, angles: int, rows: int) -> None:
        seen = np.flatnonzero((shares > 0) & (shares < 2))
        self.columns = slice(seen[0], seen[-1] + 1) if len(seen) else slice(1)
        super().__init__(shares[self.columns], angles, rows)

    def watch_frames(self, first: int, frames: np.ndarray, field: FlatField) -> None:
        dark, gain = (np.ascontiguousarray(table[:, self.columns]) for table in field[:2])
        field, step = FlatField(dark, gain, field.ceiling), max(1, STEP_PIXELS // gain.size)
        for start in range(0, len(frames), step):
            lines = -field.logarithms(frames[start : start + step, :, self.columns])
            self.watch(slice(first + start, first + start + len(lines)), lines)


def total(lines: np.ndarray) -> np.ndarray:
    """Along the last axis. Integers add up to the same in any order."""
    return np.asarray((lines * _UNIT).astype(np.int32).sum(axis=-1, dtype=np.int64) / _UNIT)
