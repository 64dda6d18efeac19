"""When a scan's last frame will come, going by what its detector does and not only by what it declared."""

from collections import deque

_WINDOW_S = 3.0
_SILENCE_S = 1.5


class Arrival:
    def __init__(self, fps: float, unsaved: int) -> None:
        self._fps = fps
        self._changes: deque[tuple[float, int]] = deque()
        """The number of unsaved frames, at the times when it was first seen."""
        self.left_s = unsaved / fps
        """Until the last frame. It never counts on more than the declared rate."""
        self.flowing = True
        """False while the detector is silent."""

    def observe(self, now_s: float, unsaved: int) -> None:
        changes = self._changes
        if not changes or unsaved != changes[-1][1]:
            changes.append((now_s, unsaved))
        while len(changes) > 2 and changes[-1][0] - changes[1][0] >= _WINDOW_S:
            changes.popleft()
        (first_s, before), (last_s, _) = changes[0], changes[-1]
        seen_fps = (before - unsaved) / (last_s - first_s) if last_s - first_s >= _WINDOW_S else self._fps
        fps = min(self._fps, seen_fps)
        self.left_s, self.flowing = unsaved / fps, now_s - last_s < _SILENCE_S + 3 / fps
