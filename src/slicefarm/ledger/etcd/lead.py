"""Moving etcd's lead off a member that holds up commits. etcd itself moves it only when heartbeats stop.

While any member's commits are late, the one that leads times its disk, and `trials` judges its network.
See journal/sick-leaders.md.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable
from typing import NoReturn

from slicefarm.ledger.etcd import rules
from slicefarm.ledger.etcd.campaigns import start_campaign
from slicefarm.ledger.etcd.gateway import Health, Metrics
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.etcd.peers import Peers
from slicefarm.ledger.etcd.process import Child
from slicefarm.ledger.protocol import Seat
from slicefarm.model.errors import Problem
from slicefarm.net.loops import Bell

log = logging.getLogger(__name__)

_DOUBTED_S, _LOOK_S, _SYNCING_S, _ELECTION_S = 1.5, 0.1, 0.25, 0.15


class Lead:
    def __init__(self, child: Child, keyspace: Keyspace, peers: Peers, seats: Callable[[], list[Seat]]) -> None:
        self._child, self._keyspace, self._peers, self._seats = child, keyspace, peers, seats
        self._doubted, self._doubted_until = Bell(), -math.inf
        self._judged, self._outrun = Bell(), ""
        self._followed: int | None = None
        self._looked_s = -math.inf

    def give_up_commits(self) -> None:
        self._keyspace.give_up_commits(began_before_s=math.inf)

    def doubt(self) -> None:
        self._doubted_until = time.monotonic() + _DOUBTED_S
        self._doubted.ring()

    def take_over_from(self, outrun: str) -> None:
        self._outrun = outrun
        self._judged.ring()
        self.doubt()

    async def _depose(self, outrun: str) -> None:
        """If that member leads. This one may lack an entry that another has, so the others stand for election next."""
        gateway, former = self._child.gateway, self._peers.seats.get(outrun)
        if (health := await gateway.health()).leader != former:
            return
        log.warning("Ending the lead of %s, whose network is far slower than the others'.", outrun)
        others = [seat for seat in self._seats() if seat.votes and seat.id != former]
        for seat in sorted(others, key=lambda seat: seat.id != health.header.member_id):
            with contextlib.suppress(Problem):
                await start_campaign(seat, health, self._child.keys)
                health = await self._outcome_of_election(health)
            if health.leader not in (0, former):
                return

    async def _outcome_of_election(self, before: Health) -> Health:
        """Its time runs only once it has begun, since two that overlap would split the vote."""
        until_s = time.monotonic() + _DOUBTED_S / 2
        while (health := await self._child.gateway.health()).leader in (
            0,
            before.leader,
        ) and time.monotonic() < until_s:
            if health.header.raft_term > before.header.raft_term:
                until_s = min(until_s, time.monotonic() + _ELECTION_S)
            await asyncio.sleep(_LOOK_S / 5)
        return health

    async def hand_over_if_slow(self, sync_s: float) -> None:
        """Raises unless this member leads."""
        if sync_s > rules.SLOW_SYNC_S and (
            seat := rules.quicker_seat(sync_s, self._seats(), await self._peers.statuses())
        ):
            await self._child.gateway.hand_lead_to(seat)
            log.warning("Gave up the lead, because this disk takes %.2f s to sync.", sync_s)

    async def keep_watch(self) -> NoReturn:
        before: Metrics | None = None
        while True:
            if time.monotonic() > self._doubted_until:
                before = self._followed = None
                await self._doubted.wait()
            with contextlib.suppress(Problem):
                outrun, self._outrun = self._outrun, ""
                if await self._leads():
                    before = await self._time_disk(before)
                elif outrun:
                    await self._depose(outrun)
            if not self._outrun:
                await self._judged.wait(_LOOK_S)

    async def _time_disk(self, before: Metrics | None) -> Metrics:
        """Returns the figures to count from."""
        now = await self._child.gateway.metrics()
        if before and now.sync_s - before.sync_s < _SYNCING_S:
            return before
        if before:
            await self.hand_over_if_slow((now.sync_s - before.sync_s) / (now.syncs - before.syncs))
        return now

    async def _leads(self) -> bool:
        """It also notes whom this member follows."""
        asked_s, health = time.monotonic(), await self._child.gateway.health()
        if health.leader and self._followed not in (None, health.leader):
            self._keyspace.give_up_commits(began_before_s=self._looked_s)
        self._followed, self._looked_s = health.leader, asked_s
        return health.leads
