"""The tables that all the sums of one scan share."""

from itertools import accumulate

import numpy as np

from slicefarm.engine import _native, grid
from slicefarm.engine.angles import angle_weights, cos_sin, turn_weights
from slicefarm.engine.fourier import twiddles
from slicefarm.engine.full_turn import redundancy_weights
from slicefarm.engine.tables import shared
from slicefarm.model.sectors import LEAST_COLUMNS, half_turns, in_order

_RAY = np.dtype([("across", "i8"), ("down", "i8"), ("re_weight", "f4"), ("im_weight", "f4"), ("unpaired", "f8")])
_FIXED_ONE = 1 << 32
_NO_WEIGHT = 1e-12


class Plan:
    """native/engine.h says how each table is laid out."""

    def __init__(
        self,
        columns: int,
        slice_columns: int,
        angles_deg: tuple[float, ...],
        one_sided: bool = False,
        weight: float = 0,
        as_if_narrow: bool = False,
    ) -> None:
        """The lines of a `one_sided` plan get the columns' shares. With a `weight`, every ray has that one."""
        self.degrees = degrees = np.array(angles_deg, np.float64)
        is_wide_turn = columns >= LEAST_COLUMNS and not as_if_narrow and abs(half_turns(angles_deg)) == 2
        weighed = turn_weights if is_wide_turn else angle_weights
        weights, unpaired = redundancy_weights(degrees) if one_sided and not weight else (weighed(degrees), 0 * degrees)
        weights = 0 * weights + weight if weight else weights
        self.weights, self.unpaired, self.one_sided = weights, unpaired, one_sided
        self.period_deg = 360 if one_sided else 180
        """Projections this far apart can stand in for each other."""
        self.directions_deg = degrees - self.period_deg * np.floor(degrees / self.period_deg)
        self.by_direction = np.argsort(self.directions_deg, kind="stable")
        self.is_in_order = in_order(angles_deg)
        self.neighbours = np.arange(len(degrees)) if self.is_in_order else np.argsort(degrees % 360, kind="stable")
        """The projections, in an order in which each looks like the next."""
        cells, points = grid.cells_for(slice_columns), grid.points_for(slice_columns)
        self.columns, self.slice_columns = columns, slice_columns
        self.cells, self.step_cells = cells, cells / (2 * points)
        self.samples = points + -points % grid.BUNCH
        self.sides = np.where(cos_sin(degrees)[1] < 0, -1, 1)
        """-1 for the rays that are mirrored."""
        self.rays = rays = rays_of(degrees, weights, unpaired if one_sided else 1 + unpaired, self.step_cells)
        self.headings = self.headings_of(rays)
        self.native = self.native_with(rays)
        self._weight_so_far: list[float] = list(accumulate(weights.tolist()))

    def headings_of(self, rays: np.ndarray) -> np.ndarray:
        """Each one's unit vector on the grid."""
        return np.asarray(np.stack([rays["across"], rays["down"]]) / (self.step_cells * _FIXED_ONE))

    def native_with(self, rays: np.ndarray) -> "_native.Plan":
        side = self.slice_columns
        return _native.new_plan(self.columns, side, grid.RAY_ORIGIN, rays.tobytes(), *_grid_tables(side))

    def scale(self, projections: int, lost_weight: float) -> float:
        """Makes up for the weight that was lost, or is still to come. Exactly 1 when there is none."""
        weight = self._weight_so_far[projections - 1] - lost_weight
        return self._weight_so_far[-1] / weight if weight > _NO_WEIGHT else 0


@shared
def _grid_tables(side: int) -> list[bytes]:
    floats = twiddles(grid.points_for(side)), twiddles(grid.cells_for(side)), grid.kernel(), grid.unblur(side)
    return [np.array(grid.tiles(side), np.int32).tobytes(), *(table.astype(np.float32).tobytes() for table in floats)]


def rays_of(degrees: np.ndarray, weights: np.ndarray, unpaired: np.ndarray | float, step_cells: float) -> np.ndarray:
    """A ray that points out of the half that is kept is mirrored through the origin, and its samples conjugated."""
    cos, sin = cos_sin(degrees)
    side = np.where(sin < 0, -1, 1)
    rays = np.empty(len(degrees), _RAY)
    rays["across"] = np.rint(side * sin * step_cells * _FIXED_ONE)
    rays["down"] = np.rint(-side * cos * step_cells * _FIXED_ONE)
    rays["re_weight"], rays["im_weight"] = weights, side * weights
    rays["unpaired"] = unpaired
    return rays


plan_for = shared(Plan)
