"""Telling how long ago another node noted a moment, with no wall clock.

Each leader's term and each store's machine has a monotonic clock with a name. Nodes pass on what they know of those,
and a node's estimate of one only ever jumps forward, as with Lamport's physical clocks. So a clock can still be read
after its owner has died, for as long as any node that heard of it lives.
"""

from itertools import islice

Moment = dict[str, float]
"""What some clocks showed at one time, in seconds, by their names."""


class Clocks:
    """Every `now_s` is by this node's own monotonic clock."""

    def __init__(self, own: str, most_read: int) -> None:
        self.own, self._most_read = own, most_read
        self._ahead_s = {own: 0.0}
        """The one that was heard of last comes last."""

    def heard(self, moment: Moment, now_s: float) -> None:
        for name, shown_s in moment.items():
            self._ahead_s[name] = max(ahead_s := shown_s - now_s, self._ahead_s.pop(name, ahead_s))

    def own_at(self, now_s: float) -> Moment:
        return {self.own: now_s + self._ahead_s[self.own]}

    def at(self, now_s: float) -> Moment:
        """By its own clock, and those that it heard of last."""
        latest = islice(reversed(self._ahead_s.items()), self._most_read)
        return self.own_at(now_s) | {name: now_s + ahead_s for name, ahead_s in latest}

    def since(self, moment: Moment, now_s: float) -> float | None:
        """None if it has heard of none of those clocks. One may have stood still, so the longest time counts."""
        names = [self.own] if self.own in moment else moment.keys() & self._ahead_s.keys()
        return max((now_s + self._ahead_s[name] - moment[name] for name in names), default=None)
