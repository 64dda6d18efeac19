"""The shape and size of a scan's slices, which follow from what was acquired and from the recipe."""

import math

from msgspec import UnsetType

from slicefarm.model.processing import share_of_rms

MAX_SIDE, MAX_SIDE_IN_0_8 = 16_384, 8192
STITCHED_FROM = 0.1
"""Of the detector's width: how far from the middle the axis of a half acquisition is, at the least."""
_FINEST_PACKED_TOLERANCE = 3e-6
"""Below this, many slices have too many steps to be rounded at all."""


class OutputGeometry:
    """A part of `ScanSettings`. It adds no fields."""

    __slots__ = ()
    rows: int
    columns: int
    bin: int
    center: float | None
    slice_width: int | None
    tolerance: float | UnsetType | None

    @property
    def is_full_turn(self) -> bool:
        raise NotImplementedError

    def view_columns_about(self, center: float | None) -> int:
        """The detector's width, or for a half acquisition that of the circle which its far edge sweeps."""
        off_middle = self.columns / 2 if center is None else abs(center - (self.columns - 1) / 2)
        if off_middle > STITCHED_FROM * self.columns and self.is_full_turn:
            return 2 * math.ceil(self.columns / 2 + off_middle)
        return self.columns

    @property
    def unbinned_slice_columns(self) -> int:
        return self.slice_width or min(self.view_columns_about(self.center), MAX_SIDE)

    @property
    def slice_columns(self) -> int:
        """The side of a slice. Until that is known, this is the most that it can be, and so are the sizes below."""
        return min(self.unbinned_slice_columns // self.bin, 2 * (self.columns // self.bin))

    @property
    def slice_corner(self) -> tuple[float, float]:
        """Where a slice begins, as (y, x) in the pixels of an unbinned one. Each has the axis on one of its own."""
        whole, own = self.unbinned_slice_columns, self.slice_columns
        y, x = (whole // 2 - k - (own // 2 - k) * self.bin - (self.bin - 1) / 2 for k in (1, 0))
        return y, x

    @property
    def knows_slice_columns(self) -> bool:
        """That of a full turn depends on its centre."""
        return self.center is not None or self.slice_width is not None or not self.is_full_turn

    @property
    def slice_bytes(self) -> int:
        return self.slice_columns**2 * 4

    @property
    def rms_tolerance(self) -> float:
        return share_of_rms(self.tolerance)

    @property
    def packed_slice_bytes(self) -> float:
        """About the most. The corners are zero, and elsewhere noise takes a bit more than log2(1 / tolerance) bits."""
        if self.rms_tolerance < _FINEST_PACKED_TOLERANCE:
            return 0.7 * self.slice_bytes
        return math.pi / 4 * max(1.5, 1.1 - math.log2(self.rms_tolerance)) / 32 * self.slice_bytes

    def updates(self, rows: float, angles: float) -> float:
        """The usual unit of tomography's cost: one update adds one projection to one pixel of one slice."""
        return rows * angles * self.slice_columns**2
