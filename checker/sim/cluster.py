"""The real nodes as simulated processes, and their starts, pauses and deaths."""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine
from dataclasses import replace
from typing import Any, TypeVar

import msgspec

from checker.lab import layout as lab
from checker.sim.kernel import Process, kernel
from checker.sim.ledger import Member, Quorum
from checker.sim.network import network
from slicefarm.client.access import operator_access
from slicefarm.client.asynchronous import PATIENCE_S, AsyncClient
from slicefarm.coordinator.node import run_coordinator
from slicefarm.ledger.node import serve_ledger
from slicefarm.model.config import Capacities, ClusterConfig, WorkerSettings, node_named
from slicefarm.model.errors import Problem
from slicefarm.model.nodes import LedgerNode, Node, StoreNode
from slicefarm.net.keys import for_role
from slicefarm.store.node import start_store
from slicefarm.worker.node import run_worker

T = TypeVar("T")

_FIRST_PORT, _PEER_PORT = 7000, 2380
STATED = Capacities(link_mb_s=2000, disk_mb_s=500, core_megapixels_s=100)
_READY_WITHIN_S, _STOPPED_WITHIN_S, _LOOK_EVERY_S = 60, 30, 0.1


class Cluster:
    """It has no TLS, and always three ledger members. `settings` are fields of `ClusterConfig`."""

    def __init__(self, layout: lab.Layout | None = None, **settings: Any) -> None:
        self.layout = layout = replace(layout or lab.Layout(), etcd=True)
        self.nodes = {node.name: node for node in layout.nodes()}
        self.machines = {node.machine: network.machine(node.machine) for node in self.nodes.values()}
        self.addressed = {
            node.name: self._addressed(node, port)
            for port, node in enumerate(self.nodes.values(), _FIRST_PORT)
            if node.role != "worker"
        }
        """As a configuration would list them, the spares too."""
        listed = [node for name, node in self.addressed.items() if not self.nodes[name].is_spare]
        usual = {
            "secret": kernel.chance("secret").randbytes(32).hex(),
            "ledgers": [node for node in listed if node.role == "ledger"],
            "coordinators": [node for node in listed if node.role == "coordinator"],
            "stores": [node for node in listed if node.role == "store"],
            "workers": WorkerSettings(cores=1, reserve_mb=0, gups=layout.gups, cache_mb=layout.cache_mb),
            "capacities": STATED,
            "placement": layout.placement,
            "task_rows": layout.task_rows,
            "stall_after_s": layout.stall_after_s,
        }
        fields: dict[str, Any] = usual | settings
        self.config = ClusterConfig(**fields)
        self.access, self.quorum = operator_access(self.config), Quorum(self.config.ledgers)
        self._processes: dict[str, Process] = {}
        self._stoppers: dict[Process, Callable[[], object]] = {}

    def client(self, patience_s: float = PATIENCE_S) -> AsyncClient:
        return AsyncClient(self.access.endpoints, self.access.token, patience_s)

    def process(self, name: str) -> Process:
        """The one that was started last."""
        return self._processes[name]

    def is_running(self, name: str) -> bool:
        return name in self._processes and self._processes[name].is_alive

    def start(self, *names: str) -> None:
        """By default all but the spares. It passes over those that run, and those whose machines are off."""
        for name in names or [name for name, node in self.nodes.items() if not node.is_spare]:
            if (machine := self.machines[self.nodes[name].machine]).is_on and not self.is_running(name):
                self._processes[name] = process = Process(name, machine)
                process.start(self._main)

    def kill(self, name: str) -> None:
        self.process(name).kill()

    def pause(self, name: str) -> None:
        self.process(name).pause()

    def resume(self, name: str) -> None:
        self.process(name).resume()

    async def stop(self, name: str) -> None:
        """As a service manager does it: by asking, and by force if that takes too long."""
        if (process := self.process(name)).is_alive and process in self._stoppers:
            self._stoppers.pop(process)()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_STOPPED_WITHIN_S):
                    await ended(process)
        process.kill()

    def power_off(self, machine: str) -> None:
        self.machines[machine].power_off()

    def power_on(self, machine: str) -> None:
        """Its nodes have yet to be started."""
        self.machines[machine].power_on()

    async def ready(self) -> None:
        """Returns once the cluster admits scans, and knows every store and worker that runs."""
        async with self.client() as client, asyncio.timeout(_READY_WITHIN_S):
            while True:
                status = await client.cluster()
                healthy = {it.name for it in status.workers if it.healthy} | {
                    it.name for it in status.stores if it.healthy
                }
                wanted = [it.name for it in self.nodes.values() if it.role in ("store", "worker") and not it.is_spare]
                if status.admitting and not status.measuring and healthy >= {*filter(self.is_running, wanted)}:
                    return
                await asyncio.sleep(_LOOK_EVERY_S)

    def _addressed(self, node: lab.Node, port: int) -> Node:
        host, folder = self.machines[node.machine].host, f"{node.machine}/{node.name}"
        fields: dict[str, Any] = {"name": node.name, "host": host, "port": port, "data_dir": folder, "rack": node.rack}
        if node.role == "store":
            return StoreNode(**fields, tls=False, zone=node.zone, cores=2)
        return (
            LedgerNode(**fields, tls=False, peer_port=_PEER_PORT)
            if node.role == "ledger"
            else Node(**fields, tls=False)
        )

    def _own_config(self, node: lab.Node) -> ClusterConfig:
        """A copy, since a node changes it. A spare's lists that spare too."""
        config = self.config
        if node.is_spare and node.role != "worker":
            role = f"{node.role}s"
            config = msgspec.structs.replace(config, **{role: [*getattr(config, role), self.addressed[node.name]]})
        host = "" if node.role == "worker" else self.machines[node.machine].host
        return msgspec.msgpack.decode(msgspec.msgpack.encode(for_role(config, node.role, host)), type=ClusterConfig)

    def _main(self) -> None:
        node = self.nodes[name := kernel.process.name]
        config = self._own_config(node)
        match node.role:
            case "ledger":
                member = node_named(config.ledgers, name)
                work = serve_ledger(config, member, Member(self.quorum, member))
            case "coordinator":
                work = run_coordinator(config, name)
            case "store":
                work = start_store(config, name)
            case "worker":
                work = run_worker(config, name, msgspec.structs.replace(config.workers, rack=node.rack), alone=False)
        task = (loop := asyncio.new_event_loop()).create_task(work)
        self._stoppers[kernel.process] = lambda: loop.call_soon_threadsafe(task.cancel)
        try:
            loop.run_until_complete(task)
        except Problem as problem:  # That is how a node refuses to run.
            kernel.note(f"{name} has ended: {problem.detail}")
        except asyncio.CancelledError:
            if kernel.process in self._stoppers:
                raise


async def ended(process: Process) -> None:
    if process.is_alive:
        loop, has_ended = asyncio.get_running_loop(), asyncio.Event()
        process.at_exit.append(lambda: loop.call_soon_threadsafe(has_ended.set))
        await has_ended.wait()


async def run_on(machine: str, name: str, work: Callable[[], Coroutine[Any, Any, T]]) -> T:
    """In a process of its own, which is killed if this is cancelled. It must share no future with its caller."""
    outcome: asyncio.Future[T] = asyncio.get_running_loop().create_future()

    def main() -> None:
        try:
            result = asyncio.new_event_loop().run_until_complete(work())
        except Exception as error:
            outcome.set_exception(error)
        else:
            outcome.set_result(result)

    (process := Process(name, network.machine(machine))).start(main)
    try:
        await ended(process)
    finally:
        process.kill()
    if not outcome.done():
        raise ProcessLookupError(f"{name} was killed.")
    return outcome.result()
