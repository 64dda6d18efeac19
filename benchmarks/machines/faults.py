"""One fault at a chosen moment, which hits every node on the victim's machines."""

import asyncio
import json
import os
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from benchmarks.flags import flag
from benchmarks.machines.layout import Layout
from benchmarks.machines.meeting import Meeting
from benchmarks.workload import Scan
from slicefarm.client import AsyncClient
from slicefarm.local.processes import Program
from slicefarm.model.api import ClusterStatus

_SLOW_PERIOD_S = 0.1


@dataclass(frozen=True, kw_only=True)
class Fault:
    fault: str | None = flag(None, "kill, pause or slow (ten times slower)", str)
    victim: str = flag(
        "worker", "worker (the one with most rows), store, coordinator (the leader and its ledger) or the leader's rack"
    )
    fault_at_s: float = flag(-0.05, "from when the first scan's last frame is due")

    def __str__(self) -> str:
        return f"; {self.fault} one {self.victim} at {self.fault_at_s:+g} s" if self.fault else ""

    async def strike(self, layout: Layout, meeting: Meeting, programs: list[Program], last_due_at: float) -> None:
        if not self.fault:
            return
        if layout.me == layout.observer:
            await asyncio.sleep(last_due_at + self.fault_at_s - 1 - time.time())
            meeting.announcement.set_result(",".join(await self._choose_hosts(layout)))
        if layout.me not in (await meeting.hear()).split(","):
            return

        def send(number: signal.Signals) -> None:
            for program in programs:
                program.signal_group(number)

        await self._hit(send, last_due_at)

    def strike_here(self, cluster: Path, scan: Scan, agree_start: Callable[[], float]) -> None:
        """In a cluster on this machine. The victim is woken once the scan is complete."""

        async def strike(last_due_at: float) -> None:
            await asyncio.sleep(last_due_at + self.fault_at_s - 1 - time.time())
            async with AsyncClient.from_file(cluster) as client:
                name = self._choose_node(await client.cluster())
                names, nodes = (name, name.replace("coordinator", "ledger")), json.loads(cluster.read_bytes())["nodes"]

                def send(number: signal.Signals) -> None:
                    for node in (node for node in nodes if node["name"] in names):
                        os.killpg(node["pid"], number)

                hitting = asyncio.create_task(self._hit(send, last_due_at))
                await client.wait(scan.name)
                if not hitting.cancel():
                    hitting.result()
                if self.fault != "kill":
                    send(signal.SIGCONT)

        asyncio.run(strike(agree_start() + scan.last_due_s))

    async def _hit(self, send: Callable[[signal.Signals], None], last_due_at: float) -> None:
        await asyncio.sleep(last_due_at + self.fault_at_s - time.time())
        send(signal.SIGKILL if self.fault == "kill" else signal.SIGSTOP)
        while self.fault == "slow":
            await asyncio.sleep(0.9 * _SLOW_PERIOD_S)
            send(signal.SIGCONT)
            time.sleep(0.1 * _SLOW_PERIOD_S)
            send(signal.SIGSTOP)

    def _choose_node(self, status: ClusterStatus) -> str:
        worker = max(status.workers, key=lambda worker: worker.leased_rows).name
        return {"worker": worker, "store": status.stores[-1].name, "coordinator": status.leader}[self.victim]

    async def _choose_hosts(self, layout: Layout) -> list[str]:
        async with AsyncClient.from_file(layout.cluster_file) as client:
            status = await client.cluster()
        leader, racks = status.leader.removeprefix("coordinator-"), layout.rack_by_host
        if self.victim == "rack":
            return [host for host in layout.hosts if racks.get(host) == racks[leader]]
        if self.victim == "worker":
            return [layout.worker_hosts[self._choose_node(status)]]
        return [{"store": layout.stores[-1], "coordinator": leader}[self.victim]]
