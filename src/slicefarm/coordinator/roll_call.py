"""Standbys and the ledger's members send no reports, so the leader asks them how they are.

Standbys ask the members too, and so can say why nobody leads.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Sequence
from typing import NoReturn, TypeVar

import aiohttp
from aiohttp import web

from slicefarm.coordinator.core.farm import Farm
from slicefarm.coordinator.core.health.verdict import RollCall
from slicefarm.ledger.protocol import Status
from slicefarm.ledger.spares import fit_members
from slicefarm.model.config import ClusterConfig, Node
from slicefarm.model.errors import Problem
from slicefarm.net.calls import call
from slicefarm.net.server import message_response

T = TypeVar("T")

_PATH = "/status"
_EVERY_S, _ANSWER_S = 1.0, 2.0
_CUT_OFF_S = 3.0
"""A coordinator that the ledger has not answered for so long could not take over."""


class RollCaller:
    def __init__(
        self, config: ClusterConfig, name: str, session: aiohttp.ClientSession, ledger_heard_at: Callable[[], float]
    ) -> None:
        self._config, self._name, self._session, self._ledger_heard_at = config, name, session, ledger_heard_at
        self.latest = RollCall()

    def route(self) -> web.RouteDef:
        async def could_lead(_: web.Request) -> web.Response:
            return message_response(time.monotonic() - self._ledger_heard_at() < _CUT_OFF_S)

        return web.post(_PATH, could_lead)

    async def keep_calling(self, leading: Callable[[], Farm | None]) -> NoReturn:
        config = self._config
        while True:
            others = [node for node in config.coordinators if node.name != self._name and leading()]
            could_lead, members = await asyncio.gather(self._ask(others, bool), self._ask(config.ledgers, Status))
            serving = fit_members(members, config.uses_etcd)
            voters = max((sum(seat.votes for seat in it.seats) for it in members.values()), default=0)
            coordinators = [self._name, *(name for name in could_lead if could_lead[name])]
            self.latest = RollCall(self._name, coordinators, serving, voters or len(config.ledgers))
            if farm := leading():
                farm.roll_called(self.latest)
            await asyncio.sleep(_EVERY_S)

    async def _ask(self, nodes: Sequence[Node], kind: type[T]) -> dict[str, T]:
        answers: dict[str, T] = {}

        async def ask(node: Node) -> None:
            with contextlib.suppress(Problem):
                answers[node.name] = await call(self._session, node.url + _PATH, None, kind, _ANSWER_S)

        await asyncio.gather(*map(ask, nodes))
        return answers
