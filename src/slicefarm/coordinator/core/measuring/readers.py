"""Readers who hold up a scan, on stores that have the CPU for that scan but not for both.

A sender with few connections leaves such stores idle between its frames, so they seem neither busy nor starved.
Its detector may also just be slow. So readers are slowed, and only those beyond a crowd are refused.
"""

from slicefarm.coordinator.core.measuring.flows import Flows

_READ_S, _READERS_SHARE = 0.002, 1 / 9
"""Of the stores' CPU time: about what a read takes, and what all of them may."""
_PAUSE_S, _LASTING_S = 0.25, 30.0
"""The pauses take away their own reason, so they must outlast it."""
_LEAST_PER_S, _MOST_SHARES = 60.0, 1.875
"""More readers pause for longer, so that together they get no more reads than this, or so many times their share."""
_LONGEST_PAUSE_S = 0.8
"""A crowd is as many readers as may be served in this time."""
_OVERRUN_PAUSE_S, _OVERRUN_S = 0.4, 10.0
"""Once a crowd overflows, a long pause spares nobody a refusal. It would only make those who are let in give up."""


class ReadersPace:
    def __init__(self) -> None:
        self.a_scan_slips, self._left_s = False, 0.0
        self.pausing, self._per_s, self._overrun_s = 0, _LEAST_PER_S, 0.0

    @property
    def pause_s(self) -> float:
        """Before each read."""
        return min(max(_PAUSE_S, (self.pausing + 1) / self._per_s), self._longest_s) if self._left_s > 0 else 0

    @property
    def _longest_s(self) -> float:
        return _OVERRUN_PAUSE_S if self._overrun_s > 0 else _LONGEST_PAUSE_S

    def let_in(self) -> bool:
        """If so, the reader counts as `pausing`."""
        if self.pausing >= _LONGEST_PAUSE_S * self._per_s:
            self._overrun_s = _OVERRUN_S
        self.pausing += (has_room := self.pausing < self._longest_s * self._per_s)
        return has_room

    def observe(self, elapsed_s: float, flow: Flows, troubled: bool) -> None:
        """`flow` is that of all the stores. While they are `troubled`, readers are not to blame."""
        self._per_s = max(_LEAST_PER_S, _MOST_SHARES * _READERS_SHARE * flow["cpu_s"] / _READ_S)
        self._overrun_s -= elapsed_s
        mostly_wait = flow["runnable_s"] > 2 * flow["cpu_s"]
        if self.a_scan_slips and mostly_wait and flow["reads"] * _READ_S > _READERS_SHARE * flow["cpu_s"]:
            self._left_s = _LASTING_S
        self._left_s = self._left_s - elapsed_s if flow["frames"] and not troubled else 0
