"""The early parts of one scan's slices that this leader has heard of. They only save time, so no record has them."""

from collections.abc import Container, Iterable

from msgspec.structs import replace

from slicefarm.model.messages.workers import Part


class Parts:
    def __init__(self) -> None:
        self.in_order: list[Part] = []
        """For readers who follow the scan."""
        self.have_room: bool | None = None
        """Whether the stores keep what its sectors take beyond its pixels, once that has been judged."""
        self._by_row: dict[int, dict[str, Part]] = {}
        self._last: dict[int, Part] = {}

    def add(self, part: Part) -> None:
        if part.digest not in (heard := self._by_row.setdefault(part.row, {})):
            heard[part.digest] = part
            self.in_order.append(part)
        if part.sectors:
            self._last[part.row] = part

    def of_row(self, row: int) -> list[Part]:
        return list(self._by_row.get(row, {}).values())

    def to_resume(self, rows: Iterable[int], stores: Container[str]) -> list[Part]:
        """Where a worker can go on, on these stores. The layers of an earlier release are no use to it."""
        last = [self._last[row] for row in rows if row in self._last] if self._last else []
        return [replace(it, holders=kept) for it in last if (kept := tuple(s for s in it.holders if s in stores))]
