"""Turning `uniqueId`, which wraps and restarts, and time stamps into a count that only rises. Pure."""

from dataclasses import dataclass, replace

from slicefarm.bridges.assembly import Frame
from slicefarm.model.scan import FrameKind

_LONGEST_FRAME_S = 30.0
"""Assumed until two frames of one acquisition have shown the rate."""
JITTER = 1.25
_RESTART_S = 0.4
"""tomoscan waits for half a second after it starts the camera."""


@dataclass(frozen=True)
class Tick:
    """A frame, with its place in the stream."""

    frame: Frame
    kind: FrameKind | None
    time_s: float
    position: int
    """Rises with the id. Where the id restarted, frames may have been lost that this does not count."""
    gap: int
    """Ids that were skipped just before it."""
    relabelled: bool
    """Its kind or shape differs from that of the frame before it."""
    restarted: bool
    paused: bool

    @property
    def breaks(self) -> bool:
        """It may be the first frame of another acquisition."""
        return self.relabelled or self.restarted or self.paused


class Counter:
    def __init__(self, pause_s: float) -> None:
        self._pause_s = pause_s
        self.last: Tick | None = None
        self.interval_s: float | None = None
        """The mean time between frames, in the latest acquisition that had two."""
        self.restarts_with_kind = False
        """The camera's own ids, which tomoscan selects, can start afresh with every acquisition."""
        self._first: Tick | None = None

    def repeats(self, number: int, time_s: float | None) -> bool:
        """A server sends its latest frame again after a reconnection."""
        return self.last is not None and number == self.last.frame.number and time_s in (None, self.last.time_s)

    def is_late(self, time_s: float) -> bool:
        """Whether a frame of this time may begin another acquisition."""
        return self.last is None or abs(time_s - self.last.time_s) > JITTER * (self.interval_s or 0) + _RESTART_S

    def skip(self, frames: list[Frame]) -> None:
        """These came after the last one, and take up no positions."""
        if last := self.last:
            lost = max(_step(last.frame.number, frames[0].number) - 1, 0)
            self.last = replace(last, frame=Frame(None, frames[-1].number - lost, last.frame.shape))

    def tick(self, frame: Frame, kind: FrameKind | None, time_s: float, within_scan: bool = False) -> Tick:
        """`within_scan` says that no scan begins with this kind, so a restart here is not one between scans."""
        if (last := self.last) is None or self._first is None:
            self.last = self._first = Tick(frame, kind, time_s, 0, 0, relabelled=False, restarted=True, paused=False)
            return self.last
        step = _step(last.frame.number, frame.number)
        relabelled = kind != last.kind or frame.shape != last.frame.shape
        if relabelled and within_scan and step <= 0 and frame.number <= 1:
            self.restarts_with_kind = True
        restarted = step <= 0 or (relabelled and self.restarts_with_kind)
        step = 1 if restarted else step
        usual_s = _LONGEST_FRAME_S if self.interval_s is None else self.interval_s * JITTER
        paused = abs(time_s - last.time_s) > step * usual_s + self._pause_s
        self.last = tick = Tick(frame, kind, time_s, last.position + step, step - 1, relabelled, restarted, paused)
        if tick.breaks:
            self._first = tick
        else:
            self.interval_s = abs(time_s - self._first.time_s) / (tick.position - self._first.position)
        return tick


def _step(before: int, after: int) -> int:
    """Ids are int32, and some cameras count in 16 bits. Of those, some skip 0, so 65535 to 1 stays in doubt."""
    return 1 if (before, after) in ((2**16 - 1, 0), (2**31 - 1, 0)) else (after - before + 2**31) % 2**32 - 2**31
