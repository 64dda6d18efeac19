"""Requests that wait for news on a topic."""

import asyncio
from collections import deque
from weakref import WeakValueDictionary

from slicefarm.coordinator.core.notes import Topic
from slicefarm.net.loops import Bell

TOPICS_A_TURN = 64


class Waiters:
    """News for hundreds is told over several turns of the event loop, so that other requests get in between."""

    def __init__(self) -> None:
        self._bells: WeakValueDictionary[Topic, Bell] = WeakValueDictionary()
        self._to_ring: deque[Bell] = deque()
        self._rung = 0
        """In this turn."""

    async def wait(self, topic: Topic, timeout_s: float) -> None:
        """May also return for news from just before the call."""
        bell = self._bells.setdefault(topic, Bell())
        await bell.wait(timeout_s)

    async def take_turn(self) -> None:
        """For a worker's call. After a stall a crowd has called, and stores and the ledger must not wait for it all."""
        if self._rung < TOPICS_A_TURN:
            self._count()
        else:
            self._to_ring.append(bell := Bell())
            await bell.wait()

    def wake(self, topic: Topic) -> None:
        if bell := self._bells.get(topic):
            self._to_ring.append(bell)
            self._ring()

    def wake_all(self) -> None:
        for bell in list(self._bells.values()):
            bell.ring()

    def _ring(self) -> None:
        while self._to_ring and self._rung < TOPICS_A_TURN:
            self._count()
            self._to_ring.popleft().ring()

    def _count(self) -> None:
        if not self._rung:
            asyncio.get_running_loop().call_soon(self._begin_turn)
        self._rung += 1

    def _begin_turn(self) -> None:
        self._rung = 0
        self._ring()
