"""Putting frames back in the order in which they were taken. A plugin with several threads changes it. Pure."""

from collections import deque
from typing import NamedTuple

from slicefarm.bridges.assembly import Frame
from slicefarm.bridges.pva.marks import Marks
from slicefarm.bridges.pva.numbering import id_step

_OVERTAKEN_S = 0.25
"""How long a frame waits for those that it may have overtaken."""


class Arrival(NamedTuple):
    frame: Frame
    marks: Marks
    stamp_s: float
    came_s: float
    age_s: float
    when: str
    reconnected: bool


class ReorderBuffer:
    def __init__(self) -> None:
        self.waiting: deque[Arrival] = deque()
        self._last: Arrival | None = None

    def add(self, new: Arrival) -> None:
        place = len(self.waiting)
        while place and not new.reconnected and _was_overtaken(new, self.waiting[place - 1]):
            place -= 1
        if place < len(self.waiting):
            before, after = self.waiting[place - 1] if place else self._last, self.waiting[place]
            if before and not _lies_between(before, new, after):
                place = len(self.waiting)
            elif after.reconnected:
                new, self.waiting[place] = new._replace(reconnected=True), after._replace(reconnected=False)
        self.waiting.insert(place, new)

    def first(self, read_until_s: float) -> Arrival | None:
        """The next frame, unless it must wait. All that came before `read_until_s` have been added."""
        if not self.waiting:
            return None
        first, last = self.waiting[0], self._last
        is_next = last and _are_alike(last, first) and id_step(last.frame.number, first.frame.number) == 1
        return first if is_next or first.came_s + _OVERTAKEN_S <= read_until_s else None

    def pop(self) -> None:
        self._last = self.waiting.popleft()


def _are_alike(one: Arrival, other: Arrival) -> bool:
    return (one.marks.kind, one.marks.role) == (other.marks.kind, other.marks.role)


def _was_overtaken(one: Arrival, by: Arrival) -> bool:
    return id_step(one.frame.number, by.frame.number) > 0 and one.stamp_s <= by.stamp_s


def _lies_between(before: Arrival, new: Arrival, after: Arrival) -> bool:
    """A camera may restart its ids and its clock together. Then they step back too, but into no gap."""
    if _was_overtaken(before, new):
        return True
    has_restarted = not (_are_alike(before, after) and _was_overtaken(before, after))
    return has_restarted and _are_alike(new, after)
