"""Where each frame stands in the stream, by its `uniqueId`, which wraps and restarts, and by its counter. Pure."""

from collections import deque
from dataclasses import dataclass

from slicefarm.bridges.assembly import Frame
from slicefarm.bridges.pva.marks import Marks
from slicefarm.bridges.pva.plan import Plan

_GAPS = 64
"""So many are remembered, for frames that come late."""


@dataclass(frozen=True, kw_only=True)
class Shot:
    """A frame, with what it says of itself and what tomoscan said when it was taken."""

    frame: Frame
    marks: Marks
    plan: Plan
    stamp_s: float
    when: str = ""
    """For names."""
    reconnected: bool = False


@dataclass(frozen=True, kw_only=True)
class Tick(Shot):
    """And how it follows the frame before it."""

    position: int = 0
    """Rises with the id. Where the id restarted, frames may have been lost that this does not count."""
    gap: int = 0
    """Frames that are known to be lost just before it."""
    restarted: bool = True
    """The ids began anew, and no counter bridges that."""
    starts: bool = True
    """The frames themselves show that the one before it was of another acquisition."""
    opens_run: bool = False
    """tomoscan started or ended a scan since that one."""
    replanned: bool = False
    """The angles were edited since that one."""
    uncounted: int = 0
    """Ids between the end of that one's acquisition and the frame that this one's counter begins with."""


class Numbering:
    """Cameras number their frames in several ways, so it learns this one's from the acquisitions that are proved."""

    def __init__(self, pause_s: float | None) -> None:
        self._pause_s = pause_s
        self.last: Tick | None = None
        self.ids_run_on = False
        """They are known not to restart with each acquisition."""
        self._first_id: int | None = None
        self._first_count: int | None = None
        self._gaps = deque[tuple[Tick, Tick]](maxlen=_GAPS)
        """The frames on either side of each, since the ids last restarted."""

    def is_repeat(self, shot: Shot) -> bool:
        """Whether the last frame was published again."""
        seen = self.last and (self.last.frame.number, self.last.stamp_s, self.last.marks)
        return seen == (shot.frame.number, shot.stamp_s, shot.marks)

    def late(self, shot: Shot) -> Tick | None:
        """The place of a frame whose id and time both lie in an earlier gap."""
        if not self.last or id_step(self.last.frame.number, shot.frame.number) > 0:
            return None
        for before, after in self._gaps:
            back = id_step(shot.frame.number, after.frame.number)
            is_alike = shot.marks.kind in (before.marks.kind, after.marks.kind)
            if is_alike and 0 < back <= after.gap and before.stamp_s < shot.stamp_s < after.stamp_s:
                return Tick(**vars(shot), position=after.position - back, restarted=False, starts=False)
        return None

    def tick(self, shot: Shot) -> Tick:
        before, self.last = self.last, self._follow(self.last, shot) if self.last else Tick(**vars(shot))
        if self.last.restarted:
            self._gaps.clear()
        elif before and self.last.gap:
            self._gaps.append((before, self.last))
        if shot.reconnected:  # The IOC may have been set up anew.
            self._first_id = self._first_count = None
        if shot.marks.count == 0:
            self._first_count = 0
        self.ids_run_on &= not (self.last.restarted and self.last.starts)
        return self.last

    def lost_before(self, first: Tick, length: int) -> range:
        """How many frames an acquisition of this length may have taken before the first that came."""
        if not first.starts:
            return range(length)
        number, count = first.frame.number, first.marks.count
        may_restart = first.restarted or not self.ids_run_on
        most = max(first.gap, number - (self._first_id or 0)) if may_restart else first.gap
        if count is None:
            return range(most if first.restarted and self._first_id is not None else 0, most + 1)
        if self._first_count is not None:
            return range(count - self._first_count, count - self._first_count + 1)
        return range(count - 1, count + (most >= count))

    def learn_from_id(self, first: Tick, tick: Tick, length: int) -> None:
        """An id that is too high for one acquisition shows that they did not restart with it."""
        self.ids_run_on |= not 0 <= (first if first.restarted else tick).frame.number <= length

    def learn_from_origin(self, origin: Tick) -> None:
        """This frame has proved to be the first of its acquisition."""
        number = min(origin.frame.number, 0) if self._first_id == 0 else origin.frame.number
        self._first_id = number if origin.restarted and 0 <= origin.frame.number <= 1 else None
        if origin.marks.count == 1 and self._first_count is None:
            self._first_count = 1

    def _follow(self, last: Tick, shot: Shot) -> Tick:
        ids, marks, plan = id_step(last.frame.number, shot.frame.number), shot.marks, shot.plan
        is_alike = (marks.kind, marks.role, shot.frame.shape) == (last.marks.kind, last.marks.role, last.frame.shape)
        if marks.count is not None and last.marks.count is not None:
            counted = max(marks.count - last.marks.count, 0) if is_alike else 0
            starts = not counted
        else:
            counted, starts = 0, not is_alike or (ids <= 0 and not self.ids_run_on)
        step = max(ids, counted, 1)
        # The camera's count outweighs the dating of tomoscan's words. But ids that restart could hide a whole scan.
        is_next = step == counted == 1 and not shot.reconnected
        is_surely_next = is_next and self.ids_run_on
        has_started, has_ended = plan.run != last.plan.run, plan.is_idle != last.plan.is_idle
        has_paused = self._pause_s is not None and abs(shot.stamp_s - last.stamp_s) > self._pause_s
        return Tick(
            **vars(shot),
            position=last.position + step,
            gap=step - 1,
            restarted=ids <= 0 and not counted,
            starts=starts or (has_paused and not is_surely_next),
            opens_run=(has_started and not is_surely_next) or (has_ended and not is_next),
            replanned=plan.rotation != last.plan.rotation,
            uncounted=self._uncounted(last, shot) if starts and not shot.reconnected else 0,
        )

    def _uncounted(self, last: Tick, shot: Shot) -> int:
        count, first_count = shot.marks.count, self._first_count
        if count is None or first_count is None:
            return 0
        if self._first_id is not None:
            return max(shot.frame.number - self._first_id - (count - first_count), 0)
        was_last = last.marks.role == "scan" and last.marks.length == (last.marks.count or 0) + 1 - first_count
        if not was_last or shot.plan.takes_extra_frames or last.marks.kind not in shot.plan.before:
            return 0
        return max(id_step(last.frame.number, shot.frame.number) - 1 - (count - first_count), 0)


def id_step(before: int, after: int) -> int:
    """Ids are int32, and some cameras count in 16 bits. Of those, some skip 0, so 65535 to 1 stays in doubt."""
    return 1 if (before, after) in ((2**16 - 1, 0), (2**31 - 1, 0)) else (after - before + 2**31) % 2**32 - 2**31
