"""Turning `uniqueId`, which wraps and restarts, and time stamps into counts that only rise. Pure."""

import math
from dataclasses import dataclass

from slicefarm.bridges.assembly import Frame
from slicefarm.bridges.pva.plan import Plan
from slicefarm.model.scan import FrameKind

LONGEST_FRAME_S = 30.0
"""Assumed until two frames of one acquisition have shown the rate."""
JITTER = 1.25
START_S = 0.4
"""tomoscan waits for half a second after it starts the camera."""


@dataclass(frozen=True, kw_only=True)
class Tick:
    """A frame, with its place in the stream and what tomoscan said when it was taken."""

    frame: Frame
    kind: FrameKind | None
    plan: Plan
    when: str
    stamp_s: float
    time_s: float = 0.0
    """By the stamps, but it never goes back."""
    position: int = 0
    """Rises with the id. Where the id restarted, frames may have been lost that this does not count."""
    gap: int = 0
    """Ids that were skipped just before it."""
    step_s: float = math.inf
    """Since the frame before it, for each id."""
    pace_s: float | None = None
    """That frame's own step, unless it was the first of its kind."""
    relabelled: bool = False
    """Its kind or shape differs from that of the frame before it."""
    restarted: bool = False
    paused: bool = False
    reconnected: bool = False
    replanned: bool = False
    """The angles were edited since the frame before it."""
    opens_run: bool = False
    """The frame before it was taken before tomoscan started this scan."""

    @property
    def may_start(self) -> bool:
        """The camera may have been stopped and started just before it."""
        return self.restarted or (self.step_s - JITTER * (self.pace_s or 0)) * (self.gap + 1) > START_S


class Counter:
    def __init__(self, pause_s: float) -> None:
        self._pause_s = pause_s
        self.last: Tick | None = None

    def tick(
        self, frame: Frame, kind: FrameKind | None, stamp_s: float, plan: Plan, when: str, reconnected: bool = False
    ) -> Tick:
        if (last := self.last) is None:
            self.last = Tick(frame=frame, kind=kind, plan=plan, when=when, stamp_s=stamp_s, restarted=True)
            return self.last
        ids, elapsed_s = _step(last.frame.number, frame.number), abs(stamp_s - last.stamp_s)
        step, pace_s = max(ids, 1), None if last.relabelled or last.restarted else last.step_s
        self.last = Tick(
            frame=frame,
            kind=kind,
            plan=plan,
            when=when,
            stamp_s=stamp_s,
            time_s=last.time_s + elapsed_s,
            position=last.position + step,
            gap=step - 1,
            step_s=elapsed_s / step,
            pace_s=pace_s,
            relabelled=kind != last.kind or frame.shape != last.frame.shape,
            restarted=ids <= 0,
            paused=elapsed_s > step * (LONGEST_FRAME_S if pace_s is None else JITTER * pace_s) + self._pause_s,
            reconnected=reconnected,
            replanned=plan.rotation != last.plan.rotation,
            opens_run=plan.run != last.plan.run,
        )
        return self.last


def _step(before: int, after: int) -> int:
    """Ids are int32, and some cameras count in 16 bits. Of those, some skip 0, so 65535 to 1 stays in doubt."""
    return 1 if (before, after) in ((2**16 - 1, 0), (2**31 - 1, 0)) else (after - before + 2**31) % 2**32 - 2**31
