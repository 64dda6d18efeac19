"""What launchers ask of each other. A member without a seat changes the membership through a sponsor that has one."""

import asyncio
import contextlib
from collections.abc import Callable

import aiohttp
from aiohttp import web

from slicefarm.ledger.etcd.gateway import Gateway
from slicefarm.ledger.protocol import Seat, Status
from slicefarm.model.config import LedgerNode
from slicefarm.model.errors import Problem
from slicefarm.net.calls import call
from slicefarm.net.server import message_response, read_message

_STATUS_TIMEOUT_S = 1.0
_CHANGE_TIMEOUT_S = 0.3
"""A change that etcd dropped is never answered, and one that was only slow still takes effect."""


def sponsor_routes(gateway: Callable[[], Gateway]) -> list[web.RouteDef]:
    async def add(request: web.Request) -> web.Response:
        return message_response(await gateway().add_learner(await read_message(request, str)))

    async def promote(request: web.Request) -> web.Response:
        return message_response(await gateway().promote(await read_message(request, int)))

    async def remove(request: web.Request) -> web.Response:
        return message_response(await gateway().remove(await read_message(request, int)))

    return [web.post("/seats/add", add), web.post("/seats/promote", promote), web.post("/seats/remove", remove)]


class Peers:
    def __init__(self, session: aiohttp.ClientSession, others: list[LedgerNode]) -> None:
        self._session = session
        self._urls = {node.name: node.url for node in others}

    async def statuses(self) -> dict[str, Status]:
        """Of those that answer."""
        answers = {}

        async def ask(name: str, url: str) -> None:
            with contextlib.suppress(Problem):
                answers[name] = await call(self._session, f"{url}/status", None, Status, _STATUS_TIMEOUT_S)

        await asyncio.gather(*(ask(name, url) for name, url in self._urls.items()))
        return answers

    async def add_learner(self, sponsor: str, peer_url: str) -> None:
        await self._change(sponsor, "add", peer_url)

    async def promote(self, sponsor: str, seat: Seat) -> None:
        await self._change(sponsor, "promote", seat.id)

    async def remove(self, sponsor: str, seat: Seat) -> None:
        await self._change(sponsor, "remove", seat.id)

    async def _change(self, sponsor: str, verb: str, subject: str | int) -> None:
        await call(self._session, f"{self._urls[sponsor]}/seats/{verb}", subject, list[Seat], _CHANGE_TIMEOUT_S)
