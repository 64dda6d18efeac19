"""One fault at a chosen moment, which hits every node on the victim's machine."""

import asyncio
import signal
import time
from dataclasses import dataclass

from benchmarks.flags import flag
from benchmarks.machines.layout import Layout
from benchmarks.machines.meeting import Meeting
from slicefarm.client import AsyncClient
from slicefarm.local.processes import Program

_SLOW_PERIOD_S = 0.1


@dataclass(frozen=True, kw_only=True)
class Fault:
    fault: str | None = flag(None, "kill, pause or slow (ten times slower)", str)
    victim: str = flag(
        "worker", "worker (the one with most rows), store or coordinator (the leading one, with its ledger member)"
    )
    fault_at_s: float = flag(-0.05, "from when the first scan's last frame is due")

    async def strike(self, layout: Layout, meeting: Meeting, programs: list[Program], last_due_at: float) -> None:
        if not self.fault:
            return
        if layout.me == layout.observer:
            await asyncio.sleep(last_due_at + self.fault_at_s - 1 - time.time())
            meeting.announcement.set_result(await self._choose_host(layout))
        if await meeting.hear() != layout.me:
            return
        await asyncio.sleep(last_due_at + self.fault_at_s - time.time())

        def send(number: signal.Signals) -> None:
            for program in programs:
                program.signal_group(number)

        send(signal.SIGKILL if self.fault == "kill" else signal.SIGSTOP)
        while self.fault == "slow":
            await asyncio.sleep(0.9 * _SLOW_PERIOD_S)
            send(signal.SIGCONT)
            time.sleep(0.1 * _SLOW_PERIOD_S)
            send(signal.SIGSTOP)

    async def _choose_host(self, layout: Layout) -> str:
        async with AsyncClient.from_file(layout.cluster_file) as client:
            status = await client.cluster()
        if self.victim == "worker":
            return layout.worker_hosts[max(status.workers, key=lambda worker: worker.leased_rows).name]
        return {"store": layout.stores[-1], "coordinator": status.leader.removeprefix("coordinator-")}[self.victim]
