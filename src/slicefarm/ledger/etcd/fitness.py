"""What a serving member has just shown that it can do. The others can spare a member only if these could go on."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Mapping
from typing import NoReturn

from slicefarm.ledger.etcd.gateway import Gateway, Metrics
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
        self,
        gateway: Gateway,
        keyspace: Keyspace,
        peers: Peers,
        owners: Mapping[str, str],
        seats: Callable[[], list[Seat]],
    ) -> None:
        self._gateway, self._peers, self._owners, self._seats = gateway, peers, owners, seats
        self._keyspace, self.metrics = keyspace, Metrics()
        self._connected_at: dict[int, float] = {}
        self._complaints = Complaints(logging.getLogger(__name__))

    @property
    def commits(self) -> bool:
        return time.monotonic() - self._keyspace.committed_at < _RECENT_S

    @property
    def reaches(self) -> list[int]:
        since, heard_at = time.monotonic() - _RECENT_S, self._peers.heard_at
        return [seat for seat, at in self._connected_at.items() if min(at, heard_at.get(seat, since)) > since]

    async def keep_showing(self) -> None:
        await run_together(self._keep_committing(), self._keep_listening())

    async def _keep_committing(self) -> NoReturn:
        async def commit() -> None:
            with contextlib.suppress(Problem):
                await self._keyspace.commit([])

        async with asyncio.TaskGroup() as commits:
            while True:
                await asyncio.sleep(_EVERY_S)
                if time.monotonic() - self._keyspace.committed_at > _EVERY_S / 2:  # A caller's commit shows as much.
                    commits.create_task(commit())  # They overlap, since one to a dead leader is never answered.
                if not self.commits:
                    self._complaints.add("This member cannot commit", "its disk hangs, or it has no majority.")

    async def _keep_listening(self) -> NoReturn:
        looked_at = -math.inf
        while True:
            owners = {seat.id: self._owners.get(seat.peer_url, seat.peer_url) for seat in self._seats()}
            others = {seat: owner for seat, owner in owners.items() if owner != self._peers.own_name}
            if time.monotonic() > looked_at + _EVERY_S or others.keys() - self.reaches:  # A joiner shows at once.
                with contextlib.suppress(Problem):
                    self.metrics, looked_at = await self._gateway.metrics(), time.monotonic()
                    self._connected_at |= dict.fromkeys(self.metrics.connected, looked_at)
                for seat in others.keys() & self._connected_at.keys() & self._peers.heard_at.keys() - self.reaches:
                    self._complaints.add(f"Cannot reach {others[seat]}", "it is down, or its port or peer_port is cut.")
            await asyncio.sleep(_LOOK_S)
