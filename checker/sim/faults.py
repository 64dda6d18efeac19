"""Carries out a plan's faults. They overlap freely, but only one machine at a time loses data, as the promises ask."""

import asyncio
import contextlib
import errno
import itertools
import random
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from dataclasses import replace
from pathlib import Path

from checker.history import Fault
from checker.lab import copies
from checker.lab.faults import CLOCK_JUMPS_S
from checker.lab.layout import Node
from checker.lab.plan import BAD_PORTS, Step
from checker.sim import network as wires
from checker.sim.disks import Disk, Tree
from checker.sim.kernel import kernel
from checker.sim.network import network
from checker.sim.plan import LOSSES, ON_DISKS, ON_THE_NETWORK
from checker.sim.rig import Rig
from checker.workload.client import Client
from slicefarm.model.changes import Nodes
from slicefarm.model.errors import Problem

_Link = tuple[str, str]
_ASK_AGAIN_S, _WRITES_WITHIN_S = 0.5, 3.0


class Saboteur:
    def __init__(self, rig: Rig, client: Client) -> None:
        self._rig, self._client = rig, client
        self._locks = defaultdict[object, asyncio.Lock](asyncio.Lock)
        self._earlier: dict[Step, dict[str, Tree]] = {}
        """What each disk held some time before a step that may put it back."""
        self.damaged: dict[copies.StoredCopy | Path, bytes] = {}
        self._is_unrepaired = False

    async def run(self, steps: Sequence[Step]) -> None:
        await asyncio.gather(*map(self._take, steps))

    async def _take(self, step: Step) -> None:
        rng = random.Random(step.seed)
        await asyncio.sleep(early_s := rng.uniform(0, step.at_s))
        if step.kind == "old":
            self._earlier[step] = {name: disk.contents() for name, disk in self._rig.disks.items()}
        await asyncio.sleep(step.at_s - early_s)
        if step.kind in ON_THE_NETWORK | BAD_PORTS:
            await self._hurt_network(step, (await self._target(step, rng)).machine, rng)
        elif step.kind in ON_DISKS:
            await self._hurt_disks(step, await self._targets(step, rng), rng)
        elif step.kind in LOSSES:
            async with self._locks["data"]:
                if not self._is_unrepaired or await self._is_repaired():
                    await self._lose_data(step, await self._targets(step, rng), rng)
        elif step.kind == "join":
            await self._join(step)
        elif step.kind == "leave":
            await self._leave(step, rng)
        else:
            await self._hurt_processes(step, await self._targets(step, rng), rng)

    async def _target(self, step: Step, rng: random.Random) -> Node:
        aims_at_the_leader = step.role == "coordinator" and (step.lone or rng.random() < 0.5)
        status = await self._client.cluster() if aims_at_the_leader else None
        nodes = self._rig.role(step.role)
        return next((node for node in nodes if status and node.name == status.leader), rng.choice(nodes))

    async def _targets(self, step: Step, rng: random.Random) -> list[Node]:
        if step.kind == "blackout":
            return list(self._rig.joined)
        node = await self._target(step, rng)
        return (
            self._rig.on(node.machine) if step.whole_machine or step.kind in ("power", "clock", "crowded") else [node]
        )

    async def _hurt_processes(self, step: Step, nodes: list[Node], rng: random.Random) -> None:
        rig, machine = self._rig, self._rig.machines[nodes[0].machine]
        if not step.lone and (disks := self._disks_of(nodes)):
            disk = rig.archive if step.kind == "blackout" and rng.random() < 0.3 else rng.choice(disks)
            await _amid_writes(disk, rng.choice([0, 0, 1, 2, 4, 8]))
        if step.kind == "clock":
            with self._recorded(step, nodes, f"{(offset_s := rng.choice(CLOCK_JUMPS_S))} s"):
                machine.wall_offset_s += offset_s
                await asyncio.sleep(step.for_s)
                machine.wall_offset_s -= offset_s
        elif step.kind == "crowded":
            async with self._locks[machine]:
                with self._recorded(step, nodes), _set(machine, slowness=rng.choice([10, 100])):
                    await asyncio.sleep(step.for_s)
        elif step.kind == "pause":
            async with self._having(nodes) as names:
                with self._recorded(step, nodes):
                    paused = [rig.process(name) for name in names]
                    for process in paused:
                        process.pause()
                    await asyncio.sleep(step.for_s)
                    for process in paused:
                        process.resume()
        else:
            async with self._down(step, nodes):
                await asyncio.sleep(step.for_s)

    @contextlib.asynccontextmanager
    async def _down(self, step: Step, nodes: list[Node]) -> AsyncIterator[None]:
        """The nodes are dead during the block. A machine's power fails only once none of its nodes is in a fault."""
        rig = self._rig
        machines = sorted({node.machine for node in nodes}) if step.kind in ("power", "blackout") else []
        async with self._having(nodes) as names:
            with self._recorded(step, nodes):
                rig.held_down.update(names)
                if step.kind == "stop":
                    await asyncio.gather(*map(rig.stop, names))
                for machine in machines:
                    rig.power_off(machine)
                for name in names:
                    rig.kill(name)
                for disk in self._disks_of(nodes) if machines else ():
                    disk.cut_power()
                if step.kind == "blackout" and not (self._locks["mount"].locked() or rig.joined != nodes):
                    rig.archive.cut_power()
                yield
                for machine in machines:
                    rig.power_on(machine)
                for name in names:
                    rig.start(name)
                rig.held_down.difference_update(names)

    @contextlib.asynccontextmanager
    async def _having(self, nodes: list[Node]) -> AsyncIterator[list[str]]:
        """Locks them in one order, so that two steps cannot deadlock. Yields the names of those that have not left."""
        async with contextlib.AsyncExitStack() as held:
            for name in sorted(node.name for node in nodes):
                await held.enter_async_context(self._locks[name])
            yield [node.name for node in nodes if node in self._rig.joined]

    async def _hurt_network(self, step: Step, machine: str, rng: random.Random) -> None:
        others = [other for other in (*self._rig.machines, *["client"] * (not step.lone)) if other != machine]
        if not step.lone and (step.kind == "pair" or rng.random() < 0.5):
            others = rng.sample(others, 1 if step.kind == "pair" else rng.randint(1, len(others) - 1))
        sent, received = [(machine, other) for other in others], [(other, machine) for other in others]
        is_one_way = step.kind == "one_way" or (step.kind in ("late", *BAD_PORTS) and rng.random() < 0.5)
        links, port = rng.choice([sent, received]) if is_one_way else sent + received, None
        if step.kind == "one_port":
            port = rng.choice([node.port for node in self._rig.addressed.values()])
        fault = {
            "lossy": wires.Fault(loss=rng.choice([0.02, 0.1, 0.4])),
            "late": wires.Fault(delay_s=rng.choice([0.02, 0.2, 1])),
            "trickle": wires.Fault(bytes_per_s=rng.choice([300, 3000, 100_000])),
            "mtu": wires.Fault(most_bytes=1500),
        }.get(step.kind, wires.Fault(is_cut=True, port=port))
        way = "with" if not is_one_way else "to" if links is sent else "from"
        with self._recorded(step, self._rig.on(machine), f"{way} {' '.join(others)} {port or ''}", links):
            if step.kind in ("clog", "reset"):
                await _hurt_connections(step, machine, rng)
                return
            ways = [([machine], others)] * (sent[0] in links) + [(others, [machine])] * (received[0] in links)
            added = [network.add(replace(fault, sources=a, targets=b)) for a, b in ways]
            await asyncio.sleep(step.for_s)
            for each in added:
                network.remove(each)

    async def _hurt_disks(self, step: Step, nodes: list[Node], rng: random.Random) -> None:
        async def hurt(disk: Disk) -> None:
            ways = rng.choice([["write"], ["read"], ["write", "read"]])
            troubles = {
                "slow": _set(disk, slowness=rng.choice([0.03, 0.3, 1]) / disk.sync_s),
                "full": _set(disk, free_bytes=0, write_error=rng.choice([0, errno.ENOSPC])),
                "failing": _set(disk, write_error=errno.EIO),
                "unmount": _unmounted(disk),
            }
            async with self._locks["mount" if step.kind == "unmount" else disk]:
                with self._recorded(step, nodes), troubles.get(step.kind, disk.hanging(*ways)):
                    await asyncio.sleep(step.for_s)

        if step.kind in ("unmount", "archive_hang"):
            nodes = []
        await asyncio.gather(*map(hurt, self._disks_of(nodes) if nodes else [self._rig.archive]))

    async def _lose_data(self, step: Step, nodes: list[Node], rng: random.Random) -> None:
        nodes = [node for node in nodes if node.role in LOSSES[step.kind]]
        self._is_unrepaired = any(node.role == "store" for node in nodes)
        if step.kind in ("flip", "bad_sector"):
            with self._recorded(step, nodes):
                for disk in self._disks_of(nodes):
                    self._rot(step, disk, rng)
            return
        async with self._down(step, nodes):
            for node in nodes:
                if step.kind == "flip_lines":
                    copies.flip_lines(self._rig.disks[node.name].root, rng, at_most=10)
                else:
                    self._rig.disks[node.name].put_back(self._earlier[step][node.name] if step.kind == "old" else {})
            await asyncio.sleep(step.for_s)

    def _rot(self, step: Step, disk: Disk, rng: random.Random) -> None:
        if step.kind == "flip":
            self.damaged |= copies.flip_bits(disk.root, rng, at_most=10).items()
        else:
            for copy, (file, offset) in copies.choose_sectors(disk.root, rng, at_most=4).items():
                disk.spoil(file, offset)
                self.damaged[copy] = copies.UNREADABLE

    async def _is_repaired(self) -> bool:
        """Other faults may keep it waiting. The time limit holds only for the wait after all have healed."""
        if not (is_done := await self._rig.wait_for_repair(self._client, self.damaged)):
            self._client.history.entries.pop()
        return is_done

    async def _join(self, step: Step) -> None:
        rig = self._rig
        new = next(node for node in rig.nodes.values() if node.is_spare and node.role == step.role)
        async with rig.client() as operator:
            with self._recorded(step, [new]):
                rig.start(new.name)
                await _until_granted(lambda: operator.join(Nodes.of([rig.addressed[new.name]], {})))
                rig.joined.append(new)

    async def _leave(self, step: Step, rng: random.Random) -> None:
        """Its disk goes the moment that the cluster lets it."""
        rig, old = self._rig, await self._target(step, rng)

        async def leave() -> None:
            if old.role == "store":
                await self._client.insist(self._client.drain, old.name, True)
            await operator.leave(old.name)

        async with rig.client() as operator:
            with self._recorded(step, [old]):
                await _until_granted(leave)
            async with self._having([old]):
                rig.joined.remove(old)
                rig.kill(old.name)
                rig.disks[old.name].put_back({})

    def _disks_of(self, nodes: list[Node]) -> list[Disk]:
        return [self._rig.disks[node.name] for node in nodes if node.name in self._rig.disks]

    @contextlib.contextmanager
    def _recorded(self, step: Step, nodes: list[Node], detail: str = "", links: Sequence[_Link] = ()) -> Iterator[None]:
        history, names = self._client.history, [node.name for node in nodes]
        start_s = history.now_s()
        kernel.note(f"FAULT {step.kind} {' '.join(names)} {detail}")
        yield
        kernel.note(f"HEALED {step.kind} {' '.join(names)}")
        leading = {node.machine for node in self._rig.nodes.values() if node.role == "coordinator"}
        far = {other for link in links for one, other in itertools.permutations(link) if one in leading}
        history.add(
            Fault(
                kind=step.kind,
                roles=sorted({node.role for node in nodes}),
                nodes=names,
                start_s=start_s,
                end_s=history.now_s(),
                one_machine_down=step.lone,
                detail=detail,
                unheard=[store.name for store in self._rig.role("store") if store.machine in far],
            )
        )


async def _hurt_connections(step: Step, machine: str, rng: random.Random) -> None:
    """Clogs some of them one by one, and frees them in another order. Or it resets them."""

    async def hurt(connection: wires.Connection, after_s: float, for_s: float) -> None:
        await asyncio.sleep(after_s)
        if step.kind == "reset":
            connection.reset()
        else:
            connection.clog()
            await asyncio.sleep(for_s)
            connection.free()

    share = rng.choice([0.3, 1])
    chosen = [each for each in network.connections(machine) if rng.random() < share]
    await asyncio.gather(*(hurt(it, rng.uniform(0, step.for_s / 2), rng.uniform(0, step.for_s)) for it in chosen))


async def _amid_writes(disk: Disk, count: int) -> None:
    """Returns while the last of so many is under way. Chance alone would seldom fall between two steps of a change."""
    loop, begun = asyncio.get_running_loop(), asyncio.Semaphore(0)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_WRITES_WITHIN_S):
            for _ in range(count):
                disk.at_next_write.append(lambda: loop.call_soon_threadsafe(begun.release))
                await begun.acquire()


async def _until_granted(ask: Callable[[], Awaitable[object]]) -> None:
    while True:
        try:
            await ask()
            return
        except Problem as problem:
            if problem.status not in (409, 503):
                raise
        await asyncio.sleep(_ASK_AGAIN_S)


@contextlib.contextmanager
def _set(thing: object, **values: float) -> Iterator[None]:
    usual = {name: getattr(thing, name) for name in values}
    vars(thing).update(values)
    yield
    vars(thing).update(usual)


@contextlib.contextmanager
def _unmounted(disk: Disk) -> Iterator[None]:
    """An empty folder takes its place. What is written there is gone afterwards, as it would be under a mount."""
    away = disk.root.rename(disk.root.with_name("unmounted"))
    disk.root.mkdir()
    yield
    disk.root.rename(disk.root.with_name(f"mount-point-{kernel.count('mounts')}"))
    away.rename(disk.root)
