"""When a scan's last frame will come, going by what its detector does and not only by what it declared."""

import math
from collections import deque

_WINDOW_S = 3.0
_SILENCE_S = 1.5
_AHEAD_S = 3.0
"""Bridges send in bursts, and may hold some frames before they declare a scan."""
_BEHIND_S = 0.5


class Arrival:
    def __init__(self, fps: float, unsaved: int) -> None:
        self._fps = fps
        self._changes: deque[tuple[float, int]] = deque()
        """The number of unsaved frames, at the times when it was first seen."""
        self.left_s = unsaved / fps
        """Until the last frame. It never counts on more than the declared rate."""
        self.flowing = True
        """False while the detector is silent."""
        self.began_s = math.inf
        """When it was first observed, or else accepted by an earlier leader."""
        self.has_just_gained = self.has_just_lost = False
        """The last observation found it some seconds further ahead of the declared rate, or further behind."""
        self.is_slipping, self._slipped_s = False, -math.inf
        """Its frames keep coming, but have lately been further behind the declared rate than ever before."""
        self._first_s = self._end_s = math.inf
        self._first_projections, self._least_lead_s, self._lowest_lead_s = 0, 0.0, 0.0

    def observe(self, now_s: float, unsaved: int, projections: int, sender: "Arrival | None" = None) -> None:
        """`projections` are those that are saved. Flats and darks bring no work forward.

        `sender` is that of the scan whose frames these are, if it is still sending.
        """
        if not (changes := self._changes):
            self._first_s, self._first_projections = now_s, projections
            if sender and max(self.began_s, sender.began_s) < now_s:  # A gain under an earlier leader still counts.
                self._first_projections = min(projections, round(self._fps * (now_s - sender.began_s)))
            self.began_s = min(self.began_s, now_s)
        lead_s = (projections - self._first_projections) / self._fps - (now_s - self._first_s)
        self.has_just_gained = lead_s - self._least_lead_s > (enough_s := _AHEAD_S + 1 / self._fps)
        self._least_lead_s = lead_s if self.has_just_gained else min(self._least_lead_s, lead_s)
        if lead_s < min(self._lowest_lead_s, -_BEHIND_S):
            self._slipped_s = now_s
        self._lowest_lead_s = min(self._lowest_lead_s, lead_s)
        end_s = now_s + unsaved / self._fps
        self.has_just_lost = bool(unsaved) and end_s - self._end_s > enough_s
        self._end_s = end_s if self.has_just_lost else min(self._end_s, end_s)
        if not changes or unsaved != changes[-1][1]:
            changes.append((now_s, unsaved))
        while len(changes) > 2 and changes[-1][0] - changes[1][0] >= _WINDOW_S:
            changes.popleft()
        (first_s, before), (last_s, _) = changes[0], changes[-1]
        seen_fps = (before - unsaved) / (last_s - first_s) if last_s - first_s >= _WINDOW_S else self._fps
        fps = min(self._fps, seen_fps)
        self.left_s, self.flowing = unsaved / fps, now_s - last_s < _SILENCE_S + 3 / fps
        self.is_slipping = bool(unsaved) and self.flowing and now_s - self._slipped_s < _WINDOW_S
