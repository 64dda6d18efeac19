"""One fault at a chosen moment, which hits every node on the victim's machine."""

import asyncio
import signal
import time
from dataclasses import dataclass

from benchmarks.flags import flag
from benchmarks.machines.layout import Layout
from slicefarm.client import AsyncClient
from slicefarm.local.processes import Program

_SLOW_PERIOD_S = 0.1


@dataclass(frozen=True, kw_only=True)
class Fault:
    fault: str | None = flag(None, "kill, pause or slow (ten times slower)", str)
    victim: str = flag("worker", "worker, store or coordinator (the leading one, with its ledger member)")
    fault_at_s: float = flag(-0.05, "from when the first scan's last frame is due")

    async def strike(self, layout: Layout, programs: list[Program], last_due_at: float) -> None:
        if not self.fault:
            return
        await asyncio.sleep(last_due_at + self.fault_at_s - 1 - time.time())
        if not await self._is_victim(layout):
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

    async def _is_victim(self, layout: Layout) -> bool:
        if self.victim != "coordinator":
            return layout.me == {"worker": layout.workers, "store": layout.stores}[self.victim][-1]
        if layout.me not in layout.control:
            return False
        async with AsyncClient.from_file(layout.cluster_file) as client:
            return (await client.cluster()).leader == f"coordinator-{layout.me}"
