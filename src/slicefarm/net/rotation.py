"""Spreading one caller's requests over peers that can all serve them."""

import itertools
import random
import statistics
from collections import Counter
from collections.abc import Callable, Collection

_LARGE_BYTES = 1 << 20
"""Smaller requests say little about a path's rate."""
_MOST_ROUNDS = 30


class Rotation:
    """The least busy peer goes first. Otherwise they take turns, in an order of this caller's own.

    A peer that takes twice the usual time, or is twice as crowded, gets one turn in eight. Being quicker than usual
    earns nothing, so that disks fill evenly. Even the slowest is tried now and then, so that it can clear its name.
    """

    def __init__(self, crowding: Callable[[str], float] = lambda _: 1) -> None:
        self.under_way, self._last_turn, self._turns = Counter[str](), Counter[str](), itertools.count(1)
        self._crowding, self._s_per_byte = crowding, dict[str, float]()

    def order(self, peers: Collection[str]) -> list[str]:
        usual = statistics.median(self._s_per_byte.values() or [1.0])
        passing = {peer for peer in peers if random.random() > self._crowding(peer) ** -3}

        def rank(peer: str) -> tuple[int, float, float]:
            rounds = min(_MOST_ROUNDS, max(1, self._s_per_byte.get(peer, usual) / usual) ** 3)
            return self.under_way[peer], self._last_turn[peer] + rounds * len(peers), random.random()

        ranked = sorted(peers, key=rank)
        # A turn that is passed is gone. Or all callers would come at once, as soon as that peer had caught up.
        for peer in itertools.takewhile(passing.__contains__, ranked):
            self._last_turn[peer] = next(self._turns)
        return sorted(ranked, key=passing.__contains__)

    def begin(self, peer: str) -> None:
        self.under_way[peer] += 1
        self._last_turn[peer] = next(self._turns)

    def end(self, peer: str) -> None:
        self.under_way[peer] -= 1

    def learn(self, peer: str, size_bytes: int, took_s: float) -> None:
        if size_bytes >= _LARGE_BYTES:
            latest = took_s / size_bytes
            self._s_per_byte[peer] = (self._s_per_byte.get(peer, latest) + latest) / 2
