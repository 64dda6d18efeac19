"""The frames from one start of the camera, and the proof of which was its first, the *origin*. Pure.

The ids and the counter say how many frames may have been lost before the first that came. The acquisition's length
narrows that as more come. Frames wait until one answer is left.
"""

import bisect
import dataclasses

from slicefarm.bridges.pva.beat import Beat
from slicefarm.bridges.pva.numbering import Numbering, Tick, id_step
from slicefarm.bridges.pva.order import Arrival
from slicefarm.model.scan import FrameKind

_DELIVERY_S = 0.25


class Acquisition:
    def __init__(self, kind: FrameKind, first: Tick, length: int, numbering: Numbering) -> None:
        self.kind, self.first, self.last, self.length, self._numbering = kind, first, first, length, numbering
        self.origin: int | None = None
        self.waiting: list[Tick] = []
        self.must_be_whole = False
        """Nothing else shows that it is the acquisition that the plan describes."""
        self.due: int | None = None
        """Where it begins if the ids count nothing but scans. That is believed if it also ends where it then would."""
        self._has_jumped, self._step_s = False, 0.0
        self.beat = Beat(first.plan.is_triggered)

    @property
    def end(self) -> int:
        """The position after its last frame, at the latest."""
        return (self.first.position if self.origin is None else self.origin) + self.length

    @property
    def is_full(self) -> bool:
        return self.last.position == self.end - 1

    @property
    def fps(self) -> float | None:
        elapsed_s = self.last.stamp_s - self.first.stamp_s
        return (self.last.position - self.first.position) / elapsed_s if elapsed_s > 0 else None

    def add(self, tick: Tick) -> None:
        self._has_jumped |= tick.restarted and tick is not self.first
        self._step_s, self.last = abs(tick.stamp_s - self.last.stamp_s), tick
        self.waiting.append(tick)
        if self.kind == "projections":
            self.beat.add(tick.position, tick.stamp_s)
        self._numbering.learn_from_id(self.first, tick, self.length)
        if self.origin is None and not self.must_be_whole:
            lost = self._numbering.lost_before(self.first, self.length)
            if len(range(lost.start, min(lost.stop, self.end - tick.position))) == 1:
                self.origin = self.first.position - lost.start

    def fill(self, late: Tick) -> bool:
        """Says whether the frame belongs in one of its gaps."""
        if fits := self.first.position < late.position < self.last.position and late.marks.kind == self.kind:
            bisect.insort(self.waiting, late, key=lambda tick: tick.position)
        return fits

    def sure_index(self, new: Arrival, steps: int) -> int | None:
        """Of a frame so many after the last one, if its id, count and stamp all say so. The very last has none."""
        last, count = self.last, self.last.marks.count
        if self.origin is None or self.waiting or count is None or last.position + steps >= self.end - 1:
            return None
        due = dataclasses.replace(last.marks, count=count + steps), steps, False
        is_due = (new.marks, id_step(last.frame.number, new.frame.number), new.reconnected) == due
        may_lag = self.first.plan.is_triggered and self.beat.would_be_long(last.position + steps, new.stamp_s)
        return last.position + steps - self.origin if is_due and not (may_lag or self.beat.found) else None

    def proved(self) -> list[Tick]:
        """The frames that need not wait for the end. Each is returned once. The first waits to show the rate."""
        if self.origin is None or self._has_jumped or self.is_full or self.last is self.first:
            return []
        return self._give()

    def lagging(self) -> list[Tick]:
        """The frames that follow an ignored trigger. Each is returned once."""
        count = self._in_beat() if self.beat.found else len(self.waiting)
        lagging, self.waiting = self.waiting[count:], self.waiting[:count]
        return lagging

    def is_over(self, silent_s: float = 0) -> bool:
        """Where nothing marks the end, the camera is given the time to run past it. That can only withhold frames."""
        is_marked = self.first.marks.role == "scan" and not self.must_be_whole
        return (self.is_full or self._ends_as_due) and (is_marked or silent_s > 2 * self._step_s + _DELIVERY_S)

    def finish(self) -> list[Tick]:
        """The last frames that are proved. Only the full length shows that a jump of the ids hid none."""
        self.beat.finish()
        if self.origin is None and (self.is_full or self._ends_as_due):
            self.origin = self.last.position + 1 - self.length
        if self.origin == self.first.position and self.is_full:
            self._numbering.learn_from_origin(self.first)
        return [] if self.origin is None or (self._has_jumped and not self.is_full) else self._give()

    @property
    def _ends_as_due(self) -> bool:
        return self.origin is None and self.last.position + 1 - self.length == self.due

    def _in_beat(self) -> int:
        """How many of the waiting frames need not wait for the beat."""
        if not self.first.plan.is_triggered or (end := self.beat.unproved_from) is None:
            return len(self.waiting)
        return bisect.bisect_left(self.waiting, end, key=lambda tick: tick.position)

    def _give(self) -> list[Tick]:
        count = self._in_beat()
        given, self.waiting = self.waiting[:count], self.waiting[count:]
        return given
