"""Showing the standbys that a leader whose beat is late is only busy.

The beat goes with the leader's writes, so it waits for the event loop and behind any large write. Meanwhile a thread
changes another key of the ledger, the *pulse*, over connections of its own. That only makes standbys wait: it fences
nothing, and gives no read lease.

A leader that is dead, paused or cut off has no pulse, and nor has one whose event loop is blocked or whose large
packets are lost. One that computes without end loses it after `BUSY_FOR_S`.
"""

import asyncio
import contextlib
import functools
import secrets
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import aiohttp
import msgspec

from slicefarm.coordinator.leadership import PULSE_KEY, Beat, Fence
from slicefarm.ledger.protocol import Applied, Request, Txn
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem
from slicefarm.model.records import LEADER_KEY
from slicefarm.net.calls import node_session
from slicefarm.net.greeter import PADDING
from slicefarm.net.rpc import RpcConnection

BUSY_FOR_S = 10.0
_LATE_S, _LOOK_EVERY_S, _ANSWER_S = 0.35, 0.1, 1.0


class Pulse:
    def __init__(self, config: ClusterConfig, leading: Callable[[], Fence | None]) -> None:
        """Made on the event loop that it speaks for."""
        self._config, self._leading, self._loop = config, leading, asyncio.get_running_loop()
        self._cpu_clock, self._is_over = time.pthread_getcpuclockid(threading.get_ident()), False

    async def run(self) -> None:
        thread = ThreadPoolExecutor(1, "pulse")
        try:
            await self._loop.run_in_executor(thread, lambda: asyncio.run(self._keep_pulsing()))
        finally:
            self._is_over = True
            thread.shutdown(wait=False)

    async def _keep_pulsing(self) -> None:
        """Through every member at once, since there is no time to find out which are up."""
        async with node_session(self._config) as session:
            await asyncio.gather(*(self._pulse_through(session, place) for place in range(len(self._config.ledgers))))

    async def _pulse_through(self, session: aiohttp.ClientSession, place: int) -> None:
        config, worked_s = self._config, 0.0
        connection_to = functools.cache(functools.partial(RpcConnection, session))
        while not self._is_over:
            before_s, worked_s = worked_s, time.clock_gettime(self._cpu_clock)
            if (fence := self._leading()) and _LATE_S < time.monotonic() - fence.proven_at < BUSY_FOR_S:
                self._loop.call_soon_threadsafe(lambda: None)  # So an idle loop shows some work too.
                if worked_s > before_s and len(config.membership.coordinators) > 1:
                    with contextlib.suppress(Problem):
                        await self._pulse(connection_to(config.url(config.membership.ledgers[place], "tier")), fence)
            await asyncio.sleep(_LOOK_EVERY_S)

    async def _pulse(self, member: RpcConnection, fence: Fence) -> None:
        """It reads first, so that a leader which is deposed, or hears no large answers, writes nothing."""

        async def apply(txn: Txn) -> Applied:
            request = Request(caller=PULSE_KEY + "\0", floor=0, round=0, replicated=self._config.uses_etcd, txn=txn)
            return await member.call("/txn", request, Applied, _ANSWER_S)

        beat = (await apply(Txn(read=[LEADER_KEY, PULSE_KEY]))).values.get(LEADER_KEY)
        if beat and msgspec.msgpack.decode(beat, type=Beat).term == fence.term:
            await apply(Txn(expect={LEADER_KEY: beat}, put={PULSE_KEY: secrets.token_bytes(8) + PADDING}))
