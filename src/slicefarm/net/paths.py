"""The one judgement of a caller's paths to its peers, by the work that they complete.

A path gets a *strike* if a transfer falls silent on it, or is *outrun*: it was overdue, and the same work ended far
sooner elsewhere. Overload slows all paths alike, and so earns none. A path with a strike rests. Then it gets one
transfer at a time, each of which soon goes elsewhere too, until three in a row end in time.
See journal/one-judge-of-paths.md.
"""

import math
import time
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

_RESTS_S = 1.0, 2.0, 4.0
"""After the first strike, the second, and each further one."""
_SHUNNED_FROM, _NAMED_FROM = 2, 3
_PROOFS, _RELAPSE_S = 3, 2.0
"""A path that loses packets passes some transfers. If it fails again so soon after its rest, the count goes on."""
_NAMED_FOR_S, _FORGOTTEN_S = 7.0, 10.0
"""Since its last strike. An idle path cannot show that it has recovered."""


class _Strikes(NamedTuple):
    number: int = 0
    last_s: float = -math.inf
    size_bytes: int = 0
    in_time: int = 0
    """Transfers since then."""

    @property
    def rested_s(self) -> float:
        """Negative during its rest."""
        return time.monotonic() - self.last_s - _RESTS_S[min(self.number, len(_RESTS_S)) - 1]


class Paths:
    def __init__(
        self, is_down: Callable[[str], bool] = lambda _: False, crowding: Callable[[str], float] = lambda _: 1
    ) -> None:
        """A peer that `is_down` needs no judging, and earns no strikes meanwhile."""
        self.is_down, self.crowding, self.under_way = is_down, crowding, Counter[str]()
        self._strikes: dict[str, _Strikes] = {}

    def strikes(self, peer: str) -> int:
        if not (strikes := self._strikes.get(peer)) or strikes.in_time >= _PROOFS:
            return 0
        return strikes.number if time.monotonic() < strikes.last_s + _FORGOTTEN_S else 0

    def is_worse(self, peer: str, other: str) -> bool:
        """It has more strikes, or a later one. The fault may have moved."""
        if not (own := self.strikes(peer)) or own > self.strikes(other):
            return own > 0
        return self._strikes[peer].last_s > self._strikes[other].last_s

    def comes_last(self, peer: str) -> bool:
        """For a transfer that can go elsewhere if it is late."""
        is_waiting = self.strikes(peer) > 0 and (self.under_way[peer] > 0 or self._strikes[peer].rested_s < 0)
        return is_waiting or self.is_down(peer)

    def is_shunned(self, peer: str) -> bool:
        """For work that cannot."""
        return self.strikes(peer) >= _SHUNNED_FROM or self.is_down(peer)

    @property
    def lagging(self) -> frozenset[str]:
        """Those that health should name."""
        lately = [peer for peer, it in self._strikes.items() if time.monotonic() < it.last_s + _NAMED_FOR_S]
        return frozenset(peer for peer in lately if self.strikes(peer) >= _NAMED_FROM and not self.is_down(peer))

    def strike(self, peer: str, began_s: float, size_bytes: int) -> None:
        """Transfers that were late together count as one."""
        number, earlier = self.strikes(peer), self._strikes.get(peer, _Strikes())
        if began_s > earlier.last_s and not self.is_down(peer):
            number = earlier.number if earlier.rested_s < _RELAPSE_S else number
            self._strikes[peer] = _Strikes(number + 1, time.monotonic(), size_bytes)

    def ended_in_time(self, peer: str, size_bytes: int) -> None:
        """A small transfer proves nothing about a path that failed a large one."""
        if (strikes := self._strikes.get(peer)) and 2 * size_bytes >= strikes.size_bytes:
            self._strikes[peer] = strikes._replace(in_time=strikes.in_time + 1)
