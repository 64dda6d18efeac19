"""The tables that all the sums of one scan share."""

import functools
from itertools import accumulate

import numpy as np

from slicefarm.engine import _native, grid
from slicefarm.engine.angles import angle_weights, cos_sin
from slicefarm.engine.fourier import twiddles

_RAY = np.dtype([("across", np.int64), ("down", np.int64), ("re_weight", np.float32), ("im_weight", np.float32)])
_FIXED_ONE = 1 << 32


class Plan:
    """native/engine.h says how each table is laid out."""

    def __init__(self, columns: int, angles_deg: tuple[float, ...], one_sided: bool = False) -> None:
        degrees = np.array(angles_deg, np.float64)
        weights = angle_weights(degrees / 2 if one_sided else degrees)  # Halved, opposite angles no longer coincide.
        cells, points = grid.cells_for(columns), grid.points_for(columns)
        floats = twiddles(points), twiddles(cells), grid.kernel(), grid.unblur(columns)
        self.native = _native.new_plan(
            columns,
            grid.RAY_ORIGIN,
            _rays(degrees, weights, cells / (2 * points)).tobytes(),
            np.array(grid.tiles(columns), np.int32).tobytes(),
            *(table.astype(np.float32).tobytes() for table in floats),
        )
        self._weight_so_far: list[float] = list(accumulate(weights.tolist()))

    def scale(self, projections: int) -> float:
        """Makes up for the weight of the projections still to come. Exactly 1 when there are none."""
        return self._weight_so_far[-1] / self._weight_so_far[projections - 1]


def _rays(degrees: np.ndarray, weights: np.ndarray, step_cells: float) -> np.ndarray:
    """A ray that points out of the half that is kept is mirrored through the origin, and its samples conjugated."""
    cos, sin = cos_sin(degrees)
    side = np.where(sin < 0, -1, 1)
    rays = np.empty(len(degrees), _RAY)
    rays["across"] = np.rint(side * sin * step_cells * _FIXED_ONE)
    rays["down"] = np.rint(-side * cos * step_cells * _FIXED_ONE)
    rays["re_weight"], rays["im_weight"] = weights, side * weights
    return rays


plan_for = functools.lru_cache(maxsize=16)(Plan)
