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
_PROOFS = 3
"""A path that loses packets often passes one."""
_NAMED_FOR_S, _FORGOTTEN_S = 7.0, 30.0
"""Since its last strike. An idle path cannot show that it has recovered."""


class _Strikes(NamedTuple):
    number: int = 0
    last_s: float = -math.inf
    size_bytes: int = 0
    in_time: int = 0
    """Transfers since then."""


class Paths:
    def __init__(
        self, is_down: Callable[[str], bool] = lambda _: False, crowding: Callable[[str], float] = lambda _: 1
    ) -> None:
        """A peer that `is_down` needs no judging, and comes back with no strikes."""
        self.is_down, self.crowding, self.under_way = is_down, crowding, Counter[str]()
        self._strikes: dict[str, _Strikes] = {}

    def strikes(self, peer: str) -> int:
        if not (strikes := self._strikes.get(peer)):
            return 0
        if self.is_down(peer) or time.monotonic() > strikes.last_s + _FORGOTTEN_S:
            del self._strikes[peer]
            return 0
        return strikes.number

    def comes_last(self, peer: str) -> bool:
        """For a transfer that can go elsewhere if it is late."""
        if not (number := self.strikes(peer)):
            return self.is_down(peer)
        rested_s = time.monotonic() - self._strikes[peer].last_s
        return self.under_way[peer] > 0 or rested_s < _RESTS_S[min(number, len(_RESTS_S)) - 1]

    def is_shunned(self, peer: str) -> bool:
        """For work that cannot."""
        return self.strikes(peer) >= _SHUNNED_FROM or self.is_down(peer)

    @property
    def lagging(self) -> frozenset[str]:
        """Those that health should name."""
        lately = [peer for peer, it in self._strikes.items() if time.monotonic() < it.last_s + _NAMED_FOR_S]
        return frozenset(peer for peer in lately if self.strikes(peer) >= _NAMED_FROM)

    def strike(self, peer: str, began_s: float, size_bytes: int) -> None:
        """Transfers that were late together count as one."""
        number = self.strikes(peer)
        if began_s > self._strikes.get(peer, _Strikes()).last_s:
            self._strikes[peer] = _Strikes(number + 1, time.monotonic(), size_bytes)

    def ended_in_time(self, peer: str, size_bytes: int) -> None:
        """A small transfer proves nothing about a path that failed a large one."""
        if (strikes := self._strikes.get(peer)) and 2 * size_bytes >= strikes.size_bytes:
            self._strikes[peer] = strikes._replace(in_time=strikes.in_time + 1)
            if strikes.in_time + 1 >= _PROOFS:
                del self._strikes[peer]
