"""How full the leader's one thread is."""

from slicefarm.coordinator.core.measuring.flows import Flows

FULL = 0.6
"""Of the thread. The rest is for the ends of the accepted scans, and for a fault."""
_GIVING_WAY, _GIVEN_WAY = 0.2, 0.4
_WITH_OVERHEADS = 2.5
"""Ticks and nodes' calls take about so many times their own CPU time, with their messages and writes."""
_LEAST_SHARE = 0.1
_MANY_SCANS = 16
_WINDOW_S = 2.0


class LeaderLoad:
    def __init__(self) -> None:
        self._flows = Flows(_WINDOW_S)
        self.core_share = 1.0
        """What it gets of a core when it wants a whole one."""

    def observe(self, elapsed_s: float, runnable_s: float, for_scans_s: float, accepting_s: float = 0) -> None:
        """`runnable_s` has the waits for a core. `for_scans_s` is the CPU time of its ticks and its nodes' calls."""
        self._flows.add("runnable", runnable_s)
        self._flows.add("for_scans", for_scans_s)
        self._flows.add("accepting", accepting_s)
        self._flows.time_passed(elapsed_s)

    def probed(self, share: float) -> None:
        self.core_share = max(_LEAST_SHARE, share)

    def busy(self, scans: int) -> float:
        """With so many scans. Readers, refusals and upkeep give way, and do not count.

        With few scans, waits for a core are other programs' doing, and no refusal would shorten them.
        """
        share = self.core_share if scans >= _MANY_SCANS else 1
        # A burst of declarations soon passes, unless the leader is short of a core.
        accepting = self._flows["accepting"] * (_WITH_OVERHEADS if share < FULL else 1)
        needed = (_WITH_OVERHEADS * self._flows["for_scans"] + accepting) / share
        return min(self._flows["runnable"], needed) if scans else 0

    def pace_without_deadline(self, scans: int) -> float:
        """As a share of the full pace. At that, a series' re-run would fill the thread and keep other scans out."""
        return min(1, max(0, (_GIVEN_WAY - self.busy(scans)) / (_GIVEN_WAY - _GIVING_WAY)))
