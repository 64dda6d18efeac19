"""When a scan's last frame was saved, as far as this leader can tell."""

import math

from slicefarm.model.clocks import Clocks, Moment


class LastFrame:
    def __init__(self) -> None:
        self.heard_at: Moment = {}
        """When this leader last learnt of a frame."""
        self._latest: dict[frozenset[str], Moment] = {}
        """By the clocks that they name, since moments on different ones cannot always be compared yet."""

    def not_before(self, *moments: Moment) -> None:
        """Each frame is known together with such a moment, from its own commit or a later one."""
        for moment in moments:
            known = self._latest.setdefault(names := frozenset(moment), moment)
            if sum(moment.values()) > sum(known.values()):
                self._latest[names] = moment

    @property
    def moments(self) -> list[Moment]:
        return list(self._latest.values())

    def is_timed(self, clocks: Clocks) -> bool:
        return all(clocks.since(moment, 0) is not None for moment in self._latest.values())

    @property
    def unix_s(self) -> float:
        """The latest reading of any clock. That is a term's if there is one, which began at its leader's wall clock."""
        return max((shown_s for moment in self._latest.values() for shown_s in moment.values()), default=-math.inf)

    def ago_s(self, clocks: Clocks, now_s: float) -> tuple[float, float]:
        """At least and at most. They differ only if nobody can read the clocks of some commit."""
        heard_s = clocks.since(self.heard_at, now_s) or 0
        each_s = [ago_s for moment in self._latest.values() if (ago_s := clocks.since(moment, now_s)) is not None]
        most_s = max(0, heard_s, min(each_s, default=math.inf))
        return most_s if each_s and self.is_timed(clocks) else max(0, heard_s), most_s
