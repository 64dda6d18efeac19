"""Levels the beam between opposite projections, when the axis is off the middle.

A beam that has dimmed adds a constant to a line, which the ramp filter ignores. The columns' shares bend that constant
into a step, and the steps of two opposite projections cancel only if the beam was the same for both. But the two see
the same rays around the axis, so whatever they differ by there is the beam's.
"""

import math

import numpy as np

from slicefarm.engine.angles import between
from slicefarm.engine.plan import Plan

HARMLESS = 0.005
"""In p, as an RMS. Less is not worth a second pass over the angles."""
_UNIT = 1 << 16


class Drift:
    """For some rows about one centre. Its arrays are (projection, row)."""

    def __init__(self, plan: Plan, shares: np.ndarray, rows: int) -> None:
        self._plan, self._overlap = plan, shares * (2 - shares)
        self._levels = np.zeros((len(plan.weights), rows))

    def watch(self, angles: slice, lines: np.ndarray) -> None:
        self._levels[angles] = self._level_of(lines)

    def add(self, lines: np.ndarray, shares: np.ndarray) -> None:
        """As if each watched projection had had the first of two lines, and its share of the second."""
        steady, changing = self._level_of(lines)
        self._levels += steady + shares[:, None] * changing

    def _level_of(self, lines: np.ndarray) -> np.ndarray:
        return np.asarray(total(lines * self._overlap) / max(total(self._overlap), 1))

    def excesses(self, good: np.ndarray) -> np.ndarray:
        """Once all are watched: how far each projection's p is above the mean of its own and its opposite's."""
        excesses, directions = np.zeros_like(self._levels), self._plan.directions_deg
        for row in range(good.shape[1]):
            known = np.flatnonzero(good[:, row])
            if len(paired := known[self._plan.unpaired[known] < 1]):
                opposites = between(directions[known], directions[paired] + 180, 360).mix(self._levels[known, row])
                own = (self._levels[paired, row] - opposites) / 2
                excesses[paired, row] = own * (math.fsum(own * own) > HARMLESS * HARMLESS * len(own))
        return excesses


def total(lines: np.ndarray) -> np.ndarray:
    """Along the last axis. Integers add up to the same in any order."""
    return np.asarray((lines * _UNIT).astype(np.int32).sum(axis=-1, dtype=np.int64) / _UNIT)
