"""How stores and workers reach whichever coordinator leads."""

import asyncio
import logging
import random
from typing import Any, TypeVar

import aiohttp

from slicefarm.model.changes import Changes
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem
from slicefarm.model.messages import BUSY_HOLD_S, HEARTBEAT_S
from slicefarm.model.nodes import Placement
from slicefarm.model.roles import GREETING
from slicefarm.net.greeter import GREETING_S, PADDING, Greeter
from slicefarm.net.loops import Bell
from slicefarm.net.rpc import RpcConnection

T = TypeVar("T")
log = logging.getLogger(__name__)

_HEAD_START_BEYOND_HOLD_S = 0.35
_RETRY_AFTER_HOLDS = 0.4
_TIMEOUT_S = 3.0
_SILENCE_S = 15.0
"""Then the connection is replaced, since a proxy may acknowledge bytes that it never passes on."""
_COMPLAIN_EVERY = 100
_NEWS: Any = Changes | None


class LeaderClient:
    def __init__(self, session: aiohttp.ClientSession, config: ClusterConfig, seen_from: Placement) -> None:
        self._session, self._config, self._seen_from = session, config, seen_from
        self._opened: dict[str, RpcConnection] = {}
        self._names: dict[RpcConnection, str] = {}
        self._calls: set[Bell] = set()
        """One for each that is under way."""
        self._follow()
        self.greeter = Greeter(self._names.values(), self._greet)
        self._leader = self._connections[0]
        self._refusing: set[RpcConnection] = set()
        """Those that go by another secret."""
        self._was_let_in = False
        self.hold_s = HEARTBEAT_S
        """How long the leader may hold an answer. Retries slow down with it, or a crowd's would swamp a coordinator."""

    def _follow(self) -> None:
        """Coordinators may have joined, moved or left."""
        urls = {self._config.url(node, self._seen_from): node.name for node in self._config.membership.coordinators}
        self._opened = {url: RpcConnection(self._session, url, _SILENCE_S) for url in urls} | self._opened
        self._names |= {self._opened[url]: name for url, name in urls.items()}
        self._connections = [self._opened[url] for url in urls]
        for connection in self._connections:
            connection.on_summons = self._ask_all

    def _ask_all(self) -> None:
        for bell in self._calls:
            bell.ring()

    async def call(self, path: str, message: object, answer: type[T]) -> T:
        """Keeps asking until a coordinator answers. The last leader gets a head start, and then the others are asked.

        A new leader summons its callers, which ends that head start.
        A leader that is only slow is not asked again, so waiting for it makes no more work for it. A coordinator with
        another secret counts as down. Only if all have one, and none ever let this node in, is that raised.
        """
        attempts, asked = dict[RpcConnection, asyncio.Task[T]](), [self._leader]
        self._calls.add(bell := Bell())
        try:
            while not (done := [attempt for attempt in attempts.values() if attempt.done()]):
                for new in (connection for connection in asked if connection not in attempts):
                    attempts[new] = asyncio.create_task(self._keep_asking(new, path, message, answer, bell))
                    attempts[new].add_done_callback(lambda _: bell.ring())
                await bell.wait(self.hold_s + _HEAD_START_BEYOND_HOLD_S)
                asked = self._connections
            return done[0].result()
        finally:
            self._calls.remove(bell)
            for attempt in attempts.values():
                attempt.cancel()

    async def keep_greeting(self) -> None:
        """Often enough that its connection stays, or a standby would begin to lead with a handshake for each node."""
        self._follow()
        with (members := self._config.membership).watched(self._follow):
            await self.greeter.keep_greeting(
                members, lambda: (it.name for it in members.coordinators), _SILENCE_S * 0.8
            )

    async def aclose(self) -> None:
        for connection in self._opened.values():
            await connection.aclose()

    async def _greet(self, name: str) -> None:
        for connection in self._connections:
            if self._names[connection] == name:
                changes = await connection.call(GREETING, PADDING, _NEWS, GREETING_S)
                if not self._was_let_in:  # This node's file may lack the coordinator that leads.
                    self._config.membership.change(changes)

    async def _keep_asking(
        self, connection: RpcConnection, path: str, message: object, answer: type[T], bell: Bell
    ) -> T:
        failures = 0
        while True:
            try:
                reply = await connection.call(path, message, answer, _TIMEOUT_S)
            except Problem as problem:
                (self._refusing.add if problem.status == 401 else self._refusing.discard)(connection)
                is_stranger = not self._was_let_in and len(self._refusing) == len(self._connections)
                if problem.status not in (401, 503) or is_stranger:
                    raise
                failures += 1
                if failures % _COMPLAIN_EVERY == 0:
                    log.warning("Still looking for the leading coordinator. %s", problem)
                await bell.wait(min(self.hold_s, BUSY_HOLD_S) * _RETRY_AFTER_HOLDS * random.uniform(0.5, 1.5))
            else:
                if connection is not self._leader:
                    self.greeter.doubt(self._names[self._leader])
                self._leader, self._was_let_in = connection, True
                self.greeter.answered(self._names[connection])
                return reply
