"""Which projections make which volume. An ordinary scan is one window."""

import msgspec


class Windowing(msgspec.Struct, frozen=True):
    window: int
    stride: int
    count: int
    """Of the volumes."""
    first: int = 0
    """Volume 0 begins with this projection."""

    def projections_of(self, volume: int) -> range:
        start = self.first + volume * self.stride
        return range(start, start + self.window)

    def within(self, projections: int) -> "Windowing":
        """Only the volumes that need no more than the first so many projections."""
        whole = max(0, (projections - self.first - self.window) // self.stride + 1)
        return msgspec.structs.replace(self, count=min(self.count, whole))

    def first_from(self, projection: int) -> int:
        """The first volume that needs no earlier projection. It may be beyond the last."""
        return max(0, -((self.first - projection) // self.stride))

    def volumes_with(self, projection: int) -> range:
        return range(self.first_from(projection - self.window + 1), min(self.count, self.first_from(projection + 1)))
