"""The tables that all the sums of one scan share."""

import functools
import math
from itertools import accumulate

import numpy as np

from slicefarm.engine import _native
from slicefarm.engine.angles import angle_weights, cos_sin
from slicefarm.engine.ramp import filter_tables
from slicefarm.model.scan import ScanSettings


class Plan:
    def __init__(self, settings: ScanSettings) -> None:
        degrees = np.array(settings.angles_deg, np.float64)
        center = float(settings.center)  # A numpy float32 would round differently below.
        weights = angle_weights(degrees)
        # Filtered lines cover the circle's shadow, which overhangs the detector when the axis is off its middle.
        first_column = math.floor(center - settings.columns / 2)
        self.native = _native.new_plan(
            settings.columns,
            center - first_column,
            np.column_stack([*cos_sin(degrees), weights]).tobytes(),
            *filter_tables(settings.filter, settings.columns, first_column),
        )
        self.floats_per_sum = _native.floats_per_sum(self.native)
        self._weight_so_far: list[float] = list(accumulate(weights.tolist()))

    def scale(self, projections: int) -> float:
        """Makes up for the weight of the projections still to come. Exactly 1 when there are none."""
        return self._weight_so_far[-1] / self._weight_so_far[projections - 1] if projections else 0.0


@functools.lru_cache(maxsize=16)
def plan_for(settings: ScanSettings) -> Plan:
    return Plan(settings)
