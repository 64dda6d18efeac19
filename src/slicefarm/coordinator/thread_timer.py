"""Measures how much of its thread the leader needs, and how much of a core it can have."""

import asyncio
import time

from slicefarm.coordinator.term import Term
from slicefarm.net.cores import share_of_a_core, thread_runnable_s
from slicefarm.net.loops import run_together

_LOOK_S = 0.2
_WATCH_S, _PROBE_S, _REST_S = 1.0, 0.2, 3.0
_WAITING = 0.05
"""Of the time. A thread that waits less for a core can have a whole one."""


async def keep_timing_the_thread(term: Term) -> None:
    """With stated capacities, admission is the same on any machine, so nothing is measured."""
    load = term.farm.fleet.meters.leader

    def totals_s() -> tuple[float, ...]:
        return time.monotonic(), thread_runnable_s() or time.thread_time(), term.for_scans.total_s, term.accepting_s

    async def keep_looking() -> None:
        before = totals_s()
        while True:
            await asyncio.sleep(_LOOK_S)
            now = totals_s()
            load.observe(*(late - early for late, early in zip(now, before, strict=True)))
            before = now

    async def keep_probing() -> None:
        """Each waking may wait for a core, so the waits of a thread that mostly sleeps make its share look too low."""
        while True:
            began_s, waited_s = time.monotonic(), thread_runnable_s() - time.thread_time()
            await asyncio.sleep(_WATCH_S)
            waits = thread_runnable_s() - time.thread_time() - waited_s > _WAITING * (time.monotonic() - began_s)
            load.probed(await asyncio.to_thread(share_of_a_core, _PROBE_S) if waits else 1)
            await asyncio.sleep(_REST_S * waits)

    if term.farm.config.capacities:
        await asyncio.Event().wait()
    await run_together(keep_looking(), keep_probing())
