"""What launchers ask of each other. A member without a seat changes the membership through a sponsor that has one."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import Literal, TypeVar

import aiohttp
from aiohttp import web

from slicefarm.ledger.etcd.disk import Disk
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.etcd.layout import Contents, Founding
from slicefarm.ledger.etcd.membership import Membership
from slicefarm.ledger.etcd.paging import Listing, Probe
from slicefarm.ledger.protocol import Status
from slicefarm.model.errors import Problem
from slicefarm.model.nodes import LedgerNode
from slicefarm.net.calls import call
from slicefarm.net.complaints import Complaints
from slicefarm.net.handshake import IncompatibleError
from slicefarm.net.server import message_response, read_message

log = logging.getLogger(__name__)

T = TypeVar("T")

_STATUS_TIMEOUT_S = 1.0
_SILENT_AFTER = 2
"""Timeouts in a row. Each step of a restart would otherwise wait for a member that is paused."""
_COPY_TIMEOUT_S = 120.0
_PAGE_TIMEOUT_S = 5.0
_LEAST_TIMEOUT_S, _MOST_TIMEOUT_S = 0.3, 20.0
"""A change that etcd dropped is never answered. One that is only slow takes up to four commits."""


def peer_routes(
    membership: Callable[[], Membership],
    keyspace: Callable[[], Keyspace],
    founding: Callable[[], Founding],
    disk: Disk,
) -> list[web.RouteDef]:
    def change(verb: str, method: Callable[[Membership, T], Awaitable[None]], subject: type[T]) -> web.RouteDef:
        async def handle(request: web.Request) -> web.Response:
            await method(membership(), await read_message(request, subject))
            return message_response(None)

        return web.post(f"/seats/{verb}", handle)

    async def copy(_: web.Request) -> web.Response:
        return message_response(await disk.salvaged())

    async def listing(request: web.Request) -> web.Response:
        return message_response(await keyspace().listing(await read_message(request, Probe)))

    async def served(_: web.Request) -> web.Response:
        return message_response(founding())

    return [
        change("add", Membership.add_learner, str),
        change("enrol", Membership.enrol, int),
        change("promote", Membership.promote, int),
        change("remove", Membership.remove, int),
        web.post("/copy", copy),
        web.post("/copy/listing", listing),
        web.post("/copy/founding", served),
    ]


class Peers:
    def __init__(self, session: aiohttp.ClientSession, own_name: str, members: list[LedgerNode]) -> None:
        self._session, self.own_name = session, own_name
        self.follow(members)
        self._timeout_s = _LEAST_TIMEOUT_S
        self._complaints = Complaints(log)
        self.heard: dict[str, int | None] = {}
        self.heard_at: dict[int | None, float] = {}
        self.seats: dict[str, int | None] = {}
        """As each last said."""
        self._outdated: dict[str, str] = {}
        self._silences, self._probes = Counter[str](), dict[str, asyncio.Task[None]]()

    def follow(self, members: list[LedgerNode]) -> None:
        self._urls = {node.name: node.url for node in members if node.name != self.own_name}

    async def statuses(self, is_fresh: bool = True) -> dict[str, Status]:
        """Of those that answer, unless their disks hang. One that stays silent is asked on the side."""
        answers, self._outdated = {}, {}

        async def ask(name: str, url: str) -> None:
            began = time.monotonic()
            try:
                answers[name] = await call(
                    self._session, url + "/status" + "?fresh" * is_fresh, None, Status, _STATUS_TIMEOUT_S
                )
            except IncompatibleError as refusal:
                self._outdated[name] = refusal.detail
            except Problem as problem:
                if problem.code != "unavailable":  # Such as keys that do not match, which would pass for silence.
                    self._complaints.add(f"{name} refuses to give its status", problem)
            is_silent = name not in answers and time.monotonic() - began > _STATUS_TIMEOUT_S / 2
            self._silences[name] = self._silences[name] + 1 if is_silent else 0

        for name, url in self._urls.items():
            if self._silences[name] >= _SILENT_AFTER and (name not in self._probes or self._probes[name].done()):
                self._probes[name] = asyncio.create_task(ask(name, url))
        await asyncio.gather(*(ask(*each) for each in self._urls.items() if self._silences[each[0]] < _SILENT_AFTER))
        sound = {name: status for name, status in answers.items() if not status.disk_hangs}
        self.heard = {name: status.seat_id for name, status in sound.items()}
        self.seats |= self.heard
        self.heard_at |= dict.fromkeys(self.heard.values(), time.monotonic())
        return sound

    def why_outdated(self) -> str | None:
        return min(self._outdated.values(), default=None)

    async def salvaged(self, name: str) -> Contents:
        return await call(self._session, f"{self._urls[name]}/copy", None, Contents, _COPY_TIMEOUT_S)

    async def founding(self, name: str) -> Founding:
        return await call(self._session, f"{self._urls[name]}/copy/founding", None, Founding, _PAGE_TIMEOUT_S)

    async def listing(self, name: str, probe: Probe) -> Listing:
        return await call(self._session, f"{self._urls[name]}/copy/listing", probe, Listing, _PAGE_TIMEOUT_S)

    async def change(
        self, sponsor: str, verb: Literal["add", "enrol", "promote", "remove"], subject: str | int
    ) -> None:
        """Waits twice as long as the last change took, so that slow disks get their time."""
        began = time.monotonic()
        try:
            await call(self._session, f"{self._urls[sponsor]}/seats/{verb}", subject, type(None), self._timeout_s)
        finally:
            self._timeout_s = min(max(2 * (time.monotonic() - began), _LEAST_TIMEOUT_S), _MOST_TIMEOUT_S)
