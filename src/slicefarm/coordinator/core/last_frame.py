"""When a scan's last frame was saved, as far as this leader can tell. All times are by its own clock."""

import math
from collections.abc import Iterable


class LastFrame:
    def __init__(self) -> None:
        self.earliest_s = -math.inf
        self._latest_s = -math.inf
        self._untimed: dict[str, float] = {}
        """When it heard of each frame that no store has timed yet."""

    @property
    def latest_s(self) -> float:
        """Of the frames that are known."""
        return max([self._latest_s, *self._untimed.values()])

    @property
    def awaits_a_report(self) -> bool:
        return bool(self._untimed)

    def not_before(self, at_s: float) -> None:
        self.earliest_s = max(self.earliest_s, at_s)

    def all_known_by(self, at_s: float) -> None:
        """For the frames that a scan has when it comes into memory."""
        self._latest_s = max(self._latest_s, at_s)

    def heard_of(self, slots: Iterable[str], now_s: float) -> None:
        self._untimed.update(dict.fromkeys(slots, now_s))

    def timed(self, slots: Iterable[str], earliest_s: float, latest_s: float) -> None:
        """Their store has said when it saved these frames."""
        heard_s = max([self._untimed.pop(slot, -math.inf) for slot in slots], default=-math.inf)
        self.not_before(min(earliest_s, heard_s))
        self.all_known_by(min(latest_s, heard_s))
