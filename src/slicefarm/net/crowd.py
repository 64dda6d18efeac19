"""A bound on clients' connections. Beyond it, whoever has the most loses those that it has left idle longest."""

import contextlib
import math
import socket
import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

MOST_CLIENTS = 10_000
STRANGERS, UNPROVEN_NODES = "callers without a token", "callers that say that they are nodes"
_KEPT_PART = 0.9
_FEW = 100


@dataclass(slots=True, eq=False)
class Caller:
    socket: socket.socket
    owner: str | None = STRANGERS
    """None for other nodes that have shown their key, which are not bounded."""
    used_s: float = field(default_factory=time.monotonic)

    def begin(self) -> None:
        self.used_s = math.inf

    def end(self) -> None:
        self.used_s = time.monotonic()


class Crowd:
    def __init__(self, most: int) -> None:
        self._most = self._room = most
        self._callers: list[Caller] = []
        self._open = 0
        """At the last thinning."""

    def add(self, caller: Caller) -> None:
        self._callers.append(caller)
        self._room -= 1
        if self._room <= 0 or len(self._callers) > 2 * self._open + _FEW:  # That forgets the closed ones.
            self.thin()

    def thin(self) -> None:
        owned = defaultdict[str | None, list[Caller]](list)
        for caller in self._callers:
            if caller.socket.fileno() >= 0:
                owned[caller.owner].append(caller)
        counts = {owner: len(callers) for owner, callers in owned.items() if owner}
        share = fair_share(counts.values(), int(_KEPT_PART * self._most))
        kept = {owner: min(count, share) for owner, count in counts.items()}
        for owner, count in kept.items():
            if surplus := len(callers := owned[owner]) - count:
                callers.sort(key=lambda caller: caller.used_s)
                for caller in callers[:surplus]:
                    with contextlib.suppress(OSError):
                        caller.socket.shutdown(socket.SHUT_RDWR)  # Its server then closes it.
                del callers[:surplus]
        self._callers = [caller for callers in owned.values() for caller in callers]
        self._room, self._open = self._most - sum(kept.values()), len(self._callers)


def fair_share(counts: Iterable[int], most: int) -> int:
    """The most that each may keep, if all together keep at most `most`. But each keeps one."""
    for others, count in zip(range(len(rising := sorted(counts)), 0, -1), rising, strict=True):
        if count * others > most:
            return max(1, most // others)
        most -= count
    return max(rising, default=0)
