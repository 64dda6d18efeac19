"""What the leader's clock shows, going by its answers, as in NTP. No wall clock has a part in that."""

import math

from slicefarm.model.messages.stores import Moment

_DRIFT = 1e-3
"""Two clocks' rates differ by less."""


class LeaderClock:
    def __init__(self) -> None:
        self._read, self._read_at_s = Moment("", -math.inf, math.inf), 0.0

    def at(self, now_s: float) -> Moment:
        read, since_s = self._read, now_s - self._read_at_s
        return Moment(read.term, read.earliest_s + since_s * (1 - _DRIFT), read.latest_s + since_s * (1 + _DRIFT))

    def heard(self, term: str, clock_s: float, asked_s: float, now_s: float) -> None:
        """It showed `clock_s` at some time between the other two, which are by our own clock."""
        earliest_s, latest_s = clock_s, clock_s + now_s - asked_s
        if (known := self.at(now_s)).term == term and known.earliest_s <= latest_s and earliest_s <= known.latest_s:
            earliest_s, latest_s = max(earliest_s, known.earliest_s), min(latest_s, known.latest_s)
        self._read, self._read_at_s = Moment(term, earliest_s, latest_s), now_s
