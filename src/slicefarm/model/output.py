"""The shape and size of a scan's slices, which follow from what was acquired and from the recipe."""

import math

_FINEST_PACKED_TOLERANCE = 3e-6
"""Below this, many slices have too many steps to be rounded at all."""


class OutputGeometry:
    """A part of `ScanSettings`. It adds no fields."""

    __slots__ = ()
    columns: int
    tolerance: float

    @property
    def slice_columns(self) -> int:
        """The side of a slice."""
        return self.columns

    @property
    def slice_bytes(self) -> int:
        return self.slice_columns**2 * 4

    @property
    def packed_slice_bytes(self) -> float:
        """About the most. The corners are zero, and elsewhere noise takes a bit more than log2(1 / tolerance) bits."""
        if self.tolerance < _FINEST_PACKED_TOLERANCE:
            return 0.7 * self.slice_bytes
        return math.pi / 4 * max(2, 1.1 - math.log2(self.tolerance)) / 32 * self.slice_bytes

    def updates(self, rows: float, angles: float) -> float:
        """The usual unit of tomography's cost: one update adds one projection to one pixel of one slice."""
        return rows * angles * self.slice_columns**2
