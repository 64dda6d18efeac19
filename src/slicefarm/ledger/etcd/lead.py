"""Moving etcd's lead off a member that holds up commits. etcd itself moves it only when heartbeats stop.

A member whose commit is late *prods* the others. The one that leads then times its disk, and swaps a few kilobytes
with each voter. See journal/sick-leaders.md.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections import deque
from collections.abc import Callable
from typing import NoReturn

from slicefarm.ledger.etcd import rules
from slicefarm.ledger.etcd.gateway import Metrics
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.etcd.peers import Peers
from slicefarm.ledger.etcd.process import Child
from slicefarm.ledger.protocol import Seat
from slicefarm.model.errors import Problem
from slicefarm.net.loops import Bell, run_together

log = logging.getLogger(__name__)

_LATE_S, _TRIAL_S, _STUCK_S = 0.25, 0.5, 1.5
_HEARD_S, _LOOK_S = 5.0, 0.15
_RESENT_S, _TIMES_SLOWER, _TRIALS = 0.19, 20, 3
"""TCP sends a lost packet again after 0.2 s. A path is bad if it was that slow in two of so many trials."""
_PAUSE_S = 1.5
"""The others call an election after 0.5 to 1 s."""


class Lead:
    def __init__(self, child: Child, keyspace: Keyspace, peers: Peers, seats: Callable[[], list[Seat]]) -> None:
        self._child, self._keyspace, self._peers, self._seats = child, keyspace, peers, seats
        self._prodded, self._prodded_at = Bell(), -math.inf
        self._usual_s, self._were_late = math.inf, deque[set[int]](maxlen=_TRIALS)
        self._followed: int | None = None
        self._looked_s = -math.inf

    def prodded(self, usual_s: float) -> None:
        """With the round trip between the prodder and a third member."""
        self._prodded_at, self._usual_s = time.monotonic(), usual_s
        self._prodded.ring()

    async def keep_watch(self) -> None:
        await run_together(self._keep_prodding(), self._keep_heeding())

    async def hand_over_if_slow(self, sync_s: float) -> None:
        """Raises unless this member leads."""
        if sync_s > rules.SLOW_SYNC_S and (
            seat := rules.quicker_seat(sync_s, self._seats(), await self._peers.statuses())
        ):
            await self._child.gateway.hand_lead_to(seat)
            log.warning("Gave up the lead, because this disk takes %.2f s to sync.", sync_s)

    async def _keep_prodding(self) -> NoReturn:
        while True:
            if (waited_s := self._keyspace.waited_s) is None:
                await self._keyspace.began_to_wait.wait()
            elif waited_s < _LATE_S:
                await asyncio.sleep(_LATE_S - waited_s + 0.001)
            else:
                self._prodded.ring()
                await asyncio.gather(self._peers.prod(_LATE_S), asyncio.sleep(_LATE_S))

    async def _keep_heeding(self) -> NoReturn:
        before: Metrics | None = None
        while True:
            if not self._is_prodded(_STUCK_S) and (self._keyspace.waited_s or 0) < _LATE_S:
                before = self._followed = None
                self._were_late.clear()
                await self._prodded.wait()
            next_s = time.monotonic() + _LOOK_S
            with contextlib.suppress(Problem):
                if await self._leads():
                    before = await self._time_disk(before)
                    await self._try_paths()
            await asyncio.sleep(next_s - time.monotonic())

    async def _time_disk(self, before: Metrics | None) -> Metrics:
        """Returns the figures to count from."""
        now = await self._child.gateway.metrics()
        if before and now.sync_s - before.sync_s < _LATE_S:
            return before
        if before:
            await self.hand_over_if_slow((now.sync_s - before.sync_s) / (now.syncs - before.syncs))
        return now

    async def _try_paths(self) -> None:
        voters = {seat.id for seat in self._seats() if seat.votes}
        heard = {seat for seat in voters if self._peers.heard_at.get(seat, -math.inf) > time.monotonic() - _HEARD_S}
        times_s = await self._peers.time_large_packets(_TRIAL_S)
        # A prod shows that its sender is not just too busy to answer.
        is_prodded, late_s = self._is_prodded(2 * _LATE_S), max(_RESENT_S, _TIMES_SLOWER * self._usual_s)
        self._were_late.append({seat for seat in heard if is_prodded and times_s.get(seat, 0) > late_s})
        silent = [seat for seat in heard if times_s.get(seat) == math.inf]
        bad = [seat for seat in heard if sum(seat in late for late in self._were_late) > 1]
        if 2 * len(silent) > len(voters):
            if (is_prodded or (self._keyspace.waited_s or 0) > _STUCK_S) and await self._leads():
                log.warning("Giving up the lead, because large packets do not pass between this member and the others.")
                with self._child.paused():  # A successor must have the whole log, which cannot reach it.
                    await asyncio.sleep(_PAUSE_S)
        elif 2 * len(bad) > len(voters):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_STUCK_S / 2):  # etcd gives up after 0.5 s, but does not say so.
                    await self._child.gateway.hand_lead_to(min(bad, key=lambda seat: times_s.get(seat, math.inf)))
                    log.warning("Gave up the lead, because this member's network is far slower than the others'.")

    def _is_prodded(self, within_s: float) -> bool:
        return time.monotonic() < self._prodded_at + within_s

    async def _leads(self) -> bool:
        """It also notes whom this member follows."""
        asked_s, health = time.monotonic(), await self._child.gateway.health()
        if health.leader and self._followed not in (None, health.leader):
            self._keyspace.give_up_commits(began_before_s=self._looked_s)
        self._followed, self._looked_s = health.leader, asked_s
        return health.leads
