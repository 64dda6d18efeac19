"""Standbys and the ledger's members send no reports, so the leader asks them how they are. With that it tells the
members who has joined, moved or left.

Standbys ask the members too, and so can say why nobody leads.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterable, Sequence
from typing import NoReturn, TypeVar

import aiohttp
import msgspec
from aiohttp import web

from slicefarm.coordinator.core.farm import Farm
from slicefarm.coordinator.core.health.roll import RollCall
from slicefarm.coordinator.core.retention import Retention
from slicefarm.ledger.protocol import Status
from slicefarm.ledger.spares import fit_members, slow_members
from slicefarm.model.changes import Changes
from slicefarm.model.config import ClusterConfig, node_named
from slicefarm.model.errors import Problem
from slicefarm.model.nodes import Node
from slicefarm.net.calls import call
from slicefarm.net.expiry import Expiry
from slicefarm.net.server import message_response

T = TypeVar("T")

_PATH = "/status"
_EVERY_S, _ANSWER_S = 1.0, 2.0
_GREETED_AFTER_S = 5.0
_CUT_OFF_S = 3.0
"""A coordinator that the ledger has not answered for so long could not take over."""


class _Candidacy(msgspec.Struct):
    """A standby's answer."""

    could_lead: bool
    """It hears the ledger, has read ahead, and can be called."""
    nodes: set[str]
    """The stores and ledger members in its configuration."""
    lags: bool = False
    retention: Retention | None = None


class RollCaller:
    def __init__(
        self,
        config: ClusterConfig,
        name: str,
        session: aiohttp.ClientSession,
        ledger_heard_at: Callable[[], float],
        is_prepared: Callable[[], bool] = lambda: True,
        disk_hangs: Callable[[], bool] = lambda: False,
        lags: Callable[[], bool] = lambda: False,
    ) -> None:
        self._config, self._name, self._session, self._ledger_heard_at = config, name, session, ledger_heard_at
        self._is_prepared, self._disk_hangs, self._lags = is_prepared, disk_hangs, lags
        self.latest, self._expiry = RollCall(), Expiry(node_named(config.coordinators, name), config.authority)

    def is_able(self) -> bool:
        return time.monotonic() - self._ledger_heard_at() < _CUT_OFF_S and not self._is_unfit()

    def _is_unfit(self) -> bool:
        return self._expiry.has_passed() or self._disk_hangs()

    def route(self) -> web.RouteDef:
        async def could_lead(_: web.Request) -> web.Response:
            nodes = _described(self._config, self._config.membership)
            is_able = self.is_able() and self._is_prepared()
            return message_response(_Candidacy(is_able, nodes, self._lags(), Retention.of(self._config)))

        return web.post(_PATH, could_lead)

    async def keep_calling(self, leading: Callable[[], Farm | None]) -> NoReturn:
        config, able_since = self._config, dict[str, float]()
        while True:
            leads = leading() is not None
            others = [node for node in config.membership.coordinators if node.name != self._name and leads]
            told = self._ask(config.membership.ledgers, Status, config.membership.changes if leads else None)
            standbys, members = await asyncio.gather(self._ask(others, _Candidacy), told)
            serving = fit_members(members, config.uses_etcd)
            voters = max((sum(seat.votes for seat in it.seats) for it in members.values()), default=0)
            # A store that is being added or removed is listed, but does not run.
            farm = leading()
            needed = _described(config, filter(farm.fleet.is_up, config.membership) if farm else ())
            coordinators = [] if self._is_unfit() else [self._name]
            coordinators += [name for name, it in standbys.items() if it.could_lead and it.nodes >= needed]
            able_since = {name: able_since.get(name, time.monotonic()) for name in coordinators if name != self._name}
            greeted = [name for name, since in able_since.items() if time.monotonic() - since > _GREETED_AFTER_S]
            voters = voters or len(config.ledgers)
            syncs_s = {name: status.sync_s for name, status in members.items() if status.sync_s}
            heard = {name for status in members.values() for name in status.hears}
            slow = slow_members(members)
            lagging = [name for answers in (members, standbys) for name, it in answers.items() if it.lags]
            self.latest = RollCall(
                *(self._name, coordinators, serving, voters, leads, greeted, [*members], syncs_s, heard, slow, lagging),
                retention={name: it.retention for name, it in standbys.items()} | {self._name: Retention.of(config)},
            )
            if farm:
                farm.roll_called(self.latest)
            await asyncio.sleep(_EVERY_S)

    async def _ask(self, nodes: Sequence[Node], kind: type[T], news: Changes | None = None) -> dict[str, T]:
        answers: dict[str, T] = {}

        async def ask(node: Node) -> None:
            with contextlib.suppress(Problem):
                answers[node.name] = await call(self._session, node.url + _PATH, news, kind, _ANSWER_S)

        await asyncio.gather(*map(ask, nodes))
        return answers


def _described(config: ClusterConfig, stores: Iterable[str]) -> set[str]:
    """By all that a leader acts on. Folders may differ, since they move without a restart of the coordinators."""
    members = config.membership
    described = {
        f"{name} {members[name].url} {members[name].zone} {members.machine_of(name)} {members.rack_of(name)}"
        for name in stores
    }
    return described | {f"{node.name} {node.url}" for node in members.ledgers}
