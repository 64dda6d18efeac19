"""Which stores get no new copies. This only spares refusals: `commits.py` and the leader refuse what gets past it."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Mapping, Set
from typing import NamedTuple, NoReturn, Protocol

import msgspec

from slicefarm.ledger.client import Outcome
from slicefarm.model.changes import MEMBERS_KEY, PLACES_KEY, Changes, Nodes
from slicefarm.model.errors import Problem
from slicefarm.model.messages.stores import DRAINS_VALID_S
from slicefarm.model.nodes import Node
from slicefarm.model.records import DRAINING_KEY, SEALED_KEY

_LONGEST_READ_S = 2.0
"""One that took longer has met a pause."""
_IDLE_READ_S = 3.0


class Marks(NamedTuple):
    draining: Set[str] = frozenset()
    """These get a copy only if others do not take it."""
    sealed: Set[str] = frozenset()
    """These get none."""


class _Transact(Protocol):
    async def __call__(self, *, read: list[str]) -> Outcome: ...


class Drains:
    """The leader's orders tell them. A process whose last orders are too old asks the ledger.

    It then `learns` who has joined or moved too. The leader itself may be among them.
    """

    def __init__(self, transact: _Transact, learns: Callable[[Changes, list[Node]], None] = lambda *_: None) -> None:
        self._transact, self._learns = transact, learns
        self._marks = Marks()
        self._asked_s, self._read_s = -math.inf, 0.0
        self._reading: asyncio.Task[Problem | None] | None = None

    def hear(self, marks: Marks, asked_s: float) -> None:
        """An answer is as old as its question, since it may have waited through a pause."""
        if asked_s > self._asked_s:
            self._marks, self._asked_s = marks, asked_s

    async def current(self) -> Marks:
        """All that had stood for `DRAINS_VALID_S` at the call. Raises a 503 if nobody can tell.

        With a slow ledger they are older, and are read on the side. Each write would otherwise wait for a read.
        """
        oldest_s = time.monotonic() - DRAINS_VALID_S
        while self._asked_s < oldest_s:
            if not self._reading or self._reading.done():
                self._reading = asyncio.create_task(self._read())
            if self._asked_s >= oldest_s - 2 * self._read_s:
                break
            if problem := await asyncio.shield(self._reading):
                raise Problem(problem.status, problem.code, problem.detail)
        return self._marks

    async def keep_current(self) -> NoReturn:
        """For a store that gets neither orders nor frames."""
        while True:
            await asyncio.sleep(_IDLE_READ_S)
            with contextlib.suppress(Problem):
                await self.current()

    async def _read(self) -> Problem | None:
        """A failure is returned, since nobody may be left to hear of it."""
        asked_s = time.monotonic()
        try:
            values = (await self._transact(read=[DRAINING_KEY, SEALED_KEY, MEMBERS_KEY, PLACES_KEY])).values
        except Problem as problem:
            return problem
        self._read_s = min(time.monotonic() - asked_s, _LONGEST_READ_S)
        if MEMBERS_KEY in values and asked_s > self._asked_s:
            self._learns(Changes.found_in(values), Nodes.places_in(values).all)
        self.hear(Marks(names_in(values, DRAINING_KEY), names_in(values, SEALED_KEY)), asked_s)
        return None


def names_in(values: Mapping[str, bytes | None], key: str) -> frozenset[str]:
    return msgspec.msgpack.decode(value, type=frozenset[str]) if (value := values.get(key)) else frozenset()
