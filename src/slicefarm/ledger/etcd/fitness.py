"""What a serving member has just shown that it can do. The others can spare a member only if these could go on."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Mapping
from typing import NoReturn

from slicefarm.ledger.etcd.gateway import Gateway
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.etcd.peers import Peers
from slicefarm.ledger.protocol import Seat
from slicefarm.model.errors import Problem
from slicefarm.net.complaints import Complaints
from slicefarm.net.loops import run_together

_EVERY_S, _LOOK_S = 1.0, 0.2
_RECENT_S = 3.0


class Fitness:
    def __init__(
        self, gateway: Gateway, peers: Peers, owners: Mapping[str, str], seats: Callable[[], list[Seat]]
    ) -> None:
        self._gateway, self._peers, self._owners, self._seats = gateway, peers, owners, seats
        self._committed_at = -math.inf
        self._reached_at: dict[int, float] = {}
        self._complaints = Complaints(logging.getLogger(__name__))

    @property
    def commits(self) -> bool:
        return time.monotonic() - self._committed_at < _RECENT_S

    @property
    def reaches(self) -> list[int]:
        return [seat for seat, at in self._reached_at.items() if time.monotonic() - at < _RECENT_S]

    async def keep_showing(self) -> None:
        self._committed_at = time.monotonic()  # It has just read the founding, through the log.
        await run_together(self._keep_committing(), self._keep_listening())

    async def _keep_committing(self) -> NoReturn:
        async def commit() -> None:
            with contextlib.suppress(Problem):
                await Keyspace(self._gateway).commit([])
                self._committed_at = time.monotonic()

        async with asyncio.TaskGroup() as commits:
            while True:
                await asyncio.sleep(_EVERY_S)
                commits.create_task(commit())  # They overlap, since one that went to a dead leader is never answered.
                if not self.commits:
                    self._complaints.add("This member cannot commit", "its disk hangs, or it has no majority.")

    async def _keep_listening(self) -> NoReturn:
        looked_at = -math.inf
        while True:
            owners = {seat.id: self._owners.get(seat.peer_url, seat.peer_url) for seat in self._seats()}
            others = {seat: owner for seat, owner in owners.items() if owner != self._peers.own_name}
            if time.monotonic() > looked_at + _EVERY_S or others.keys() - self.reaches:  # A joiner shows at once.
                with contextlib.suppress(Problem):
                    connected, looked_at = await self._gateway.connected_seats(), time.monotonic()
                    self._reached_at |= dict.fromkeys(connected.intersection(self._peers.heard.values()), looked_at)
                for seat in others.keys() & self._reached_at.keys() - self.reaches:
                    self._complaints.add(f"Cannot reach {others[seat]}", "it is down, or its port or peer_port is cut.")
            await asyncio.sleep(_LOOK_S)
