"""Carries out a plan's faults. They overlap freely, but a node suffers one at a time, and so does saved data."""

import asyncio
import contextlib
import random
import shutil
import signal
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from itertools import permutations

from checker.history import Fault, Repair
from checker.lab.cluster import Cluster, Process
from checker.lab.copies import StoredCopy, flip_bits
from checker.lab.disks import Volume
from checker.lab.last_copies import leave_last_copies
from checker.lab.network import Bridge
from checker.lab.plan import CUTS, DESTRUCTIVE, Plan, Step
from checker.lab.task_errors import STEPS
from checker.workload.client import Client

WARM_UP_S = 2.0
STARVED_S = 0.05
LAST_ROOM_BYTES = 100_000
"""What is left above the stores' reserve, which is a sixteenth of a `Volume`. They soon use it up."""
CLOCK_JUMPS_S = [-10 * 365 * 86400, -86400, -20, 20, 3600, 10 * 365 * 86400]


class Saboteur:
    def __init__(self, cluster: Cluster, client: Client, plan: Plan) -> None:
        self._cluster, self._client, self._plan = cluster, client, plan
        self._in_use = {process: asyncio.Lock() for process in cluster.processes}
        self._data_at_risk = asyncio.Lock()
        self._archive_in_use = asyncio.Lock()
        self._damaged: dict[StoredCopy, bytes] = {}
        self._unrepaired = False

    async def run(self) -> None:
        await asyncio.sleep(WARM_UP_S)
        await self._remember_disks()
        async with asyncio.TaskGroup() as group:
            for step in self._plan.steps:
                group.create_task(self.take(step))

    async def wait_until_tidy(self) -> None:
        await self._cluster.wait_for_repair(self._client, dict(self._damaged.items()), tidy=True)

    @contextlib.asynccontextmanager
    async def rollback(self, restart_everything: bool) -> AsyncIterator[None]:
        """Puts every ledger on its old disk, which the cluster cannot survive and must notice."""
        ledgers = self._cluster.role("ledger")
        stopped = self._cluster.processes if restart_everything else ledgers
        with self.recorded("rollback", ledgers, f"restart_everything={restart_everything}"):
            for process in stopped:
                process.kill()
            for process in ledgers:
                await asyncio.to_thread(process.disk.go_back)
            for process in stopped:
                process.start()
            yield

    async def leave_last_copies(self) -> None:
        stores = [process for process in self._cluster.role("store") if process.node.zone == "tier"]
        spare = (rng := random.Random(repr(self._plan))).choice(stores)
        with self.recorded("last_copy", [spare], ""):
            spare.kill()  # Its return has every scan compared with what it holds.
            places = [process.disk.data_dir for process in stores], spare.disk.data_dir, self._cluster.archive.data_dir
            damaged = await asyncio.to_thread(leave_last_copies, *places, rng)
            spare.start()
            await self._cluster.wait_for_repair(self._client, damaged, tidy=True)

    async def _remember_disks(self) -> None:
        wanted = any(step.kind == "old" for step in self._plan.steps)
        for process in self._cluster.processes:
            if wanted or (self._plan.rollback and process.node.role == "ledger"):
                process.signal(signal.SIGSTOP)
                await asyncio.sleep(0.02)
                await asyncio.to_thread(process.disk.remember)
                process.signal(signal.SIGCONT)
        await asyncio.sleep(1)

    async def take(self, step: Step) -> None:
        await asyncio.sleep(step.at_s)
        rng = random.Random(step.seed)
        targets = await self._targets(step, rng)
        if step.kind in CUTS:
            await self._partition(step, targets[0].node.machine, rng)
        elif step.kind == "sick_rack":
            await self._sicken_rack(step, targets[0].node.rack)
        elif step.kind == "cut_then_kill":
            one, other, dead = ledgers = rng.sample(self._cluster.role("ledger"), 3)
            ends = one.node.machine, other.node.machine
            with self.recorded(step.kind, ledgers, f"{dead.node.name} is killed", links=[ends]):
                async with self.cut(step.seed, [ends, ends[::-1]]):
                    await asyncio.sleep(self._plan.layout.ledger_dead_after_s + 4)
                    await asyncio.to_thread(dead.kill)
                await asyncio.sleep(step.for_s)
                await asyncio.to_thread(dead.start)
        elif step.kind == "second_restart":
            dead, second = rng.sample(self._cluster.role("ledger"), 2)
            with self.recorded(step.kind, [dead, second], ""):
                for process, wait_s in ((dead, self._plan.layout.ledger_dead_after_s + 4), (second, 0)):
                    await asyncio.to_thread(process.kill)
                    await asyncio.sleep(wait_s)
                for process, wait_s in ((second, step.for_s), (dead, 0)):
                    await asyncio.to_thread(process.start)
                    await asyncio.sleep(wait_s)
        elif step.kind == "unmount":
            async with self._archive_in_use:
                with self.recorded(step.kind, [], ""), self._cluster.archive.unmounted():
                    await asyncio.sleep(step.for_s)
        elif step.kind == "clock":
            offset_s = rng.choice(CLOCK_JUMPS_S)
            with self.recorded("clock", targets, f"{offset_s} s"):
                for offset, lasting_s in ((offset_s, step.for_s), (0, 0)):
                    for process in targets:
                        process.clock.shift(offset)
                    await asyncio.sleep(lasting_s)
        elif step.kind in DESTRUCTIVE:
            async with self._data_at_risk:
                if self._unrepaired and not await self._is_repaired():
                    return
                self._unrepaired = any(process.node.role == "store" for process in targets)
                await self._hurt(step, targets, rng)
        else:
            await self._hurt(step, targets, rng)

    async def _is_repaired(self) -> bool:
        """One wait in vain has already failed the run, so there is no second."""
        on_time = all(repair.done for repair in self._client.history.all(Repair))
        return on_time and await self._cluster.wait_for_repair(self._client, dict(self._damaged.items()))

    async def _targets(self, step: Step, rng: random.Random) -> list[Process]:
        if step.kind == "power":
            return self._cluster.processes
        if step.kind == "full_shared":
            return [process for process in self._cluster.processes if process.node.role in ("ledger", "store")]
        candidates = self._cluster.role(step.role)
        chosen = rng.choice(candidates)
        if step.role == "coordinator" and (step.lone or rng.random() < 0.5) and (now := await self._client.cluster()):
            chosen = next((process for process in candidates if process.node.name == now.leader), chosen)
        if not step.whole_machine and not (self._plan.layout.one_disk and step.kind in ("slow", "full")):
            return [chosen]
        on_machine = [process for process in self._cluster.processes if process.node.machine == chosen.node.machine]
        diskless = step.kind in (*DESTRUCTIVE, "slow", "full")
        return [process for process in on_machine if not (diskless and process.node.role == "worker")]

    async def _partition(self, step: Step, machine: str, rng: random.Random) -> None:
        others = [other for other in self._cluster.machines if other != machine]
        if step.kind == "pair":
            alike = [process.node.machine for process in self._cluster.role(step.role)]
            others = [rng.choice(rng.choice([others, [other for other in others if other in alike]]))]
        elif not step.lone and rng.random() < 0.5:
            others = rng.sample(others, rng.randint(1, len(others) - 1))
        sent, received = [(machine, other) for other in others], [(other, machine) for other in others]
        links = rng.choice([sent, received]) if step.kind == "one_way" else sent + received
        cut_off = [process for process in self._cluster.processes if process.node.machine == machine]
        with self.recorded(step.kind, cut_off, " ".join(f"{a}>{b}" for a, b in links), step.lone, links):
            async with self.cut(step.seed, links, step.kind):
                await asyncio.sleep(step.for_s)

    async def _sicken_rack(self, step: Step, rack: str | None) -> None:
        """It loses packets to and from the other racks, and its nodes run for only half of the time."""
        sick = [process for process in self._cluster.processes if process.node.rack == rack]
        machines = {process.node.machine for process in sick}
        links = [(a, b) for a, b in permutations(self._cluster.machines, 2) if (a in machines) != (b in machines)]
        with self.recorded(step.kind, sick, "", step.lone, links):
            async with self.cut(step.seed, links, "lossy"):
                for number in (signal.SIGSTOP, signal.SIGCONT) * round(step.for_s / STARVED_S / 2):
                    for process in sick:
                        process.signal(number)
                    await asyncio.sleep(STARVED_S)

    @contextlib.asynccontextmanager
    async def cut(self, seed: int, links: list[tuple[str, str]], kind: str = "") -> AsyncIterator[None]:
        network = self._cluster.network
        assert isinstance(network, Bridge)
        await asyncio.to_thread(network.cut, f"cut{seed}", links, kind)
        yield
        await asyncio.to_thread(network.mend, f"cut{seed}")

    async def _hurt(self, step: Step, targets: list[Process], rng: random.Random) -> None:
        async with contextlib.AsyncExitStack() as held:
            for process in targets:  # Always in the cluster's order, so that two steps cannot deadlock.
                await held.enter_async_context(self._in_use[process])
            if step.kind == "power":
                await held.enter_async_context(self._archive_in_use)
            held.enter_context(self.recorded(step.kind, targets, "", step.lone))
            if step.kind == "power":
                _cut_power(targets)
                if isinstance(archive := self._cluster.archive, Volume):
                    archive.cut_power()
                    await asyncio.to_thread(archive.restore_power)
            heals = [await self._inflict(step.kind, process, rng) for process in targets]
            await asyncio.sleep(step.for_s)
            for heal in heals:
                await asyncio.to_thread(heal)

    async def _inflict(self, kind: str, process: Process, rng: random.Random) -> Callable[[], object]:
        """Returns what heals the fault."""
        disk = process.disk
        if kind == "pause":
            process.signal(signal.SIGSTOP)
            return lambda: process.signal(signal.SIGCONT)
        if kind == "task_error":
            process.task_errors.begin(rng.choice(STEPS))
            return process.task_errors.end
        if kind in ("slow", "full", "full_shared"):
            if not isinstance(disk, Volume):  # It lives on its ledger's disk, which is among the targets.
                assert self._plan.layout.one_disk
                return lambda: None
            pids, lasting = [member.pid for member in process.family()], contextlib.ExitStack()
            room = shutil.disk_usage(disk.root).total // 16 + LAST_ROOM_BYTES if kind == "full_shared" else 0
            trouble = disk.slow(pids, writes_per_s=rng.choice([2, 10, 50])) if kind == "slow" else disk.full(room)
            await asyncio.to_thread(lasting.enter_context, trouble)
            return lasting.close
        if kind == "flip" and process.node.role == "store":
            self._damaged |= await asyncio.to_thread(flip_bits, disk.data_dir, rng, at_most=40)
            return lambda: None
        await asyncio.to_thread(process.kill)
        if kind == "empty":
            await asyncio.to_thread(disk.empty)
        elif kind == "old":
            await asyncio.to_thread(disk.go_back)
        elif kind == "flip":
            await asyncio.to_thread(disk.flip_bits, "**/*", rng, at_most=rng.randint(1, 4))
        elif kind == "power" and isinstance(disk, Volume):
            await asyncio.to_thread(disk.restore_power)
        return process.start

    @contextlib.contextmanager
    def recorded(
        self, kind: str, targets: list[Process], detail: str, lone: bool = False, links: Sequence[tuple[str, str]] = ()
    ) -> Iterator[None]:
        history = self._client.history
        start_s, names = history.now_s(), [process.node.name for process in targets]
        self._announce(f"{start_s:.3f} {kind} {names} {detail}")
        yield
        roles = sorted({str(process.node.role) for process in targets})
        end_s = history.now_s()
        self._announce(f"{end_s:.3f} healed {kind} {names}")
        history.add(
            Fault(
                kind=kind,
                roles=roles,
                nodes=names,
                start_s=start_s,
                end_s=end_s,
                one_machine_down=lone,
                detail=detail,
                unheard=self._unheard(links),
            )
        )

    def _unheard(self, links: Sequence[tuple[str, str]]) -> list[str]:
        leading = {process.node.machine for process in self._cluster.role("coordinator")}
        far = {other for link in links for one, other in (link, link[::-1]) if one in leading}
        return [store.node.name for store in self._cluster.role("store") if store.node.machine in far]

    def _announce(self, text: str) -> None:
        """Puts the history's clock into every node's log."""
        for process in self._cluster.processes:
            process.note(text)


def _cut_power(processes: list[Process]) -> None:
    """Nodes stop first, so that none sees its disk fail and tells a client."""
    for process in processes:
        process.signal(signal.SIGSTOP)
    for process in processes:
        if isinstance(process.disk, Volume):
            process.disk.cut_power()
    for process in processes:
        process.kill()
