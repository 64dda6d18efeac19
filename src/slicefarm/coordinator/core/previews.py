"""One scan's previews: those that readers want, and those that a store holds. Sizes are pixels a side."""

from collections.abc import Collection

from slicefarm.model.api import Layer
from slicefarm.model.messages import Preview

_FRESH_S = 1.0
_KEPT_S = 5.0


class Previews:
    def __init__(self) -> None:
        self._made: dict[int, tuple[Preview, float]] = {}
        self._wanted: dict[int, tuple[int, float]] = {}
        """Both by row, with the time at which it arrived or was first asked for."""
        self.layers: list[Layer] = []
        """The slices' early layers, in the order in which this leader heard of them."""

    def latest(self, row: int, size: int, now_s: float, fresh: bool) -> Preview | None:
        preview, at_s = self._made.get(row, (None, 0.0))
        young = now_s - at_s < (_FRESH_S if fresh else _KEPT_S)
        return preview if preview and young and preview.size >= size else None

    def want(self, row: int, size: int, now_s: float) -> bool:
        """Returns whether that is news. However many readers ask, a row is previewed about once a second."""
        wanted_size, since_s = self._wanted.get(row, (0, now_s))
        self._wanted[row] = max(size, wanted_size), since_s
        return size > wanted_size

    def wanted(self, rows: Collection[int]) -> list[tuple[int, int]]:
        """With their sizes, the longest wanted first."""
        return [(row, size) for row, (size, _) in self._wanted.items() if row in rows]

    def stored(self, preview: Preview, now_s: float) -> None:
        self._made[preview.row] = preview, now_s
        if preview.row in self._wanted and self._wanted[preview.row][0] <= preview.size:
            del self._wanted[preview.row]

    def time_passed(self, now_s: float) -> None:
        self._wanted = {row: wanted for row, wanted in self._wanted.items() if now_s - wanted[1] < _KEPT_S}
