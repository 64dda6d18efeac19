"""Writes a cluster's configuration and runs its nodes, each by its public command."""

import asyncio
import contextlib
import os
import re
import secrets
import signal
import subprocess
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import aiohttp
import msgspec
import psutil

from checker.history import Archived, Copy, Exit, History, Repair, Usage
from checker.lab.clock import Clock
from checker.lab.copies import StoredCopy, contents_in, is_undescribed
from checker.lab.disks import Folder, Volume
from checker.lab.layout import Layout, Node
from checker.lab.network import Bridge, Loopback
from checker.lab.slices import is_its_slice
from checker.lab.system import call
from checker.lab.task_errors import TaskErrors
from checker.workload.client import Access, Client, Pool, connect
from checker.workload.scans import SLICEFARM, digest
from slicefarm.client import AsyncClient
from slicefarm.client.access import operator_access
from slicefarm.model.config import load_config

START_WITHIN_S = 90
REPAIR_WITHIN_S = 60
STOP_WITHIN_S = 10
FIRST_PORT = 21000
PORTS_PER_NODE = 4


class Process:
    """One node, through all its restarts."""

    def __init__(self, node: Node, command: list[str], disk: Folder, clock: Clock, log: Path) -> None:
        self.node, self.disk, self.clock = node, disk, clock
        self.command, self._log = command, log
        self.task_errors = TaskErrors(log.with_suffix(".errors"))
        self.release: Path | None = None
        """The folder of another release, to run from its next start on."""
        self._child: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        if self._child is None:
            environment = os.environ | self.clock.environment
            environment |= self.task_errors.environment if self.node.role == "worker" else {}
            if self.release:
                folders = filter(None, [str(self.release), environment.get("PYTHONPATH")])
                environment["PYTHONPATH"] = os.pathsep.join(folders)
            with self._log.open("ab") as log:
                self._child = subprocess.Popen(
                    self.command, stdout=log, stderr=log, env=environment, start_new_session=True
                )

    def note(self, text: str) -> None:
        with self._log.open("a") as log:
            log.write(f"---- checker: {text}\n")

    def family(self) -> list[psutil.Process]:
        with contextlib.suppress(psutil.NoSuchProcess):
            if self._child:
                leader = psutil.Process(self._child.pid)
                return [leader, *leader.children(recursive=True)]
        return []

    def signal(self, number: signal.Signals) -> None:
        if self._child:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self._child.pid, number)

    def kill(self) -> None:
        family = self.family()
        child, self._child = self._child, None  # First, so that the supervisor takes this for no exit of its own.
        if child:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
            child.wait()
        for member in family:
            with contextlib.suppress(psutil.NoSuchProcess):
                while member.status() != psutil.STATUS_ZOMBIE or member.num_threads() > 1:
                    time.sleep(0.005)

    def usage(self, at_s: float) -> Usage | None:
        """None while it is not running."""
        with contextlib.suppress(psutil.Error):
            if family := self.family():
                return Usage(
                    node=self.node.name,
                    at_s=at_s,
                    memory_mb=sum(member.memory_info().rss for member in family) / 1e6,
                    open_files=sum(member.num_fds() for member in family),
                    disk_mb=self.disk.used_bytes() / 1e6,
                    post=self._post() if self.node.role == "coordinator" else "",
                )
        return None

    def _post(self) -> str:
        changes = re.findall(rb'"event": "(starting|leading|standing_by)"', self._log.read_bytes())
        return "the leader" if changes[-1:] == [b"leading"] else "the standby"

    def stop(self) -> int | None:
        """As a service manager does. Returns the exit status, or None if it had to be killed."""
        assert self._child
        child, self._child = self._child, None
        child.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            return child.wait(STOP_WITHIN_S)
        self._child = child
        self.kill()
        return None

    def exit_code(self) -> int | None:
        """None if it runs, or if a fault's thread has killed it, even during this call."""
        code = child.poll() if (child := self._child) else None
        return code if self._child is child else None


class Cluster:
    def __init__(self, layout: Layout, scratch: Path, logs: Path, private: bool) -> None:
        """`private` says that this process runs under `system.PRIVATE`, and may make hosts and disks."""
        self.layout, self.scratch, nodes = layout, scratch, layout.nodes()
        self.scrubbing_s = 0.0
        """How much longer damage may last, in a run with so many blobs that a store needs minutes to read them."""
        self.machines = sorted({node.machine for node in nodes})
        if private:
            call("ip", "link", "set", "lo", "up")
        # A cluster on SQLite must have one host.
        self.network = Bridge(self.machines) if private and layout.etcd else Loopback()
        self.archive = (Volume if private else Folder)(scratch / "archive")
        self.archive.data_dir.mkdir()
        call("sync", "--file-system", self.archive.root)
        self.processes, self.config_file = [], logs / "config.toml"
        self.grown_file = logs / "grown.toml"
        """It also lists the spare nodes."""
        for node in nodes:
            command = [*self.network.enter(node.machine), *SLICEFARM, node.role]
            command += ["--config", str(self.grown_file if node.is_spare else self.config_file), "--name", node.name]
            hosts = [p.disk for p in self.role("ledger") if layout.one_disk and p.node.machine == node.machine]
            if hosts and node.role == "store":
                disk = Folder(hosts[0].root / node.name)
                call("sync", "--file-system", disk.root)
            else:
                disk = (Volume if private and node.role != "worker" else Folder)(scratch / node.name)
            clock = Clock(scratch / f"{node.name}.clock")
            self.processes.append(Process(node, command, disk, clock, logs / f"{node.name}.log"))
        self.grown_file.write_bytes(msgspec.toml.encode(config := self._config()))
        self.spares: list[Process] = [process for process in self.processes if process.node.is_spare]
        for spare in self.spares:
            self.processes.remove(spare)
            config[f"{spare.node.role}s"].pop()
        self.config_file.write_bytes(msgspec.toml.encode(config))
        self.access = msgspec.convert(operator_access(load_config(self.grown_file)), Access, from_attributes=True)

    def role(self, role: str) -> list[Process]:
        return [process for process in self.processes if process.node.role == role]

    @contextlib.asynccontextmanager
    async def running(self, history: History, pool: Pool = aiohttp.TCPConnector) -> AsyncIterator[Client]:
        try:
            for process in self.processes:
                process.start()
            async with connect(self.access, history, pool) as client:
                async with asyncio.timeout(START_WITHIN_S):
                    while await self._why_unsettled(client, tidy=True):
                        if ended := [p.node.name for p in self.processes if p.exit_code() is not None]:
                            raise RuntimeError(f"{ended} could not start")
                        await asyncio.sleep(0.2)
                    await self._begin_archive()
                yield client
        finally:
            for process in self.processes + self.spares:
                process.kill()

    def successor_of(self, old: Process) -> Process:
        """The same store at another port, on a new disk. Both files name that from now on."""
        name = old.node.name
        disk, logs = type(old.disk)(self.scratch / f"{old.disk.root.name}-moved"), self.config_file.parent
        for file in (self.config_file, self.grown_file):
            config = msgspec.toml.decode(file.read_bytes())
            for entry in (entry for entry in config["stores"] if entry["name"] == name):
                entry |= {"port": entry["port"] + 2, "data_dir": str(disk.data_dir)}
            file.write_bytes(msgspec.toml.encode(config))
        return Process(old.node, old.command, disk, old.clock, logs / f"{name}-moved.log")

    def operator(self) -> AsyncClient:
        return AsyncClient(self.access.endpoints, self.access.token, authority=self.access.authority)

    async def _begin_archive(self) -> None:
        async with self.operator() as operator:
            await operator.begin_archive(redundant=True)

    async def supervise(self, history: History) -> None:
        """Records and restarts nodes that end by themselves."""
        while True:
            for process in self.processes:
                if (code := process.exit_code()) is not None:
                    history.add(Exit(node=process.node.name, at_s=history.now_s(), code=code))
                    process.kill()
                    process.start()
            await asyncio.sleep(0.3)

    async def wait_for_repair(
        self, client: Client, damaged: dict[StoredCopy | Path, bytes], tidy: bool = False
    ) -> bool:
        """Until the damaged copies are gone, and the cluster has called itself whole (or `tidy`) for over a second."""
        start_s = unsettled_s = client.history.now_s()
        obstacle, is_settled, within_s = "", False, REPAIR_WITHIN_S + self.scrubbing_s * bool(damaged)
        # Time alone proves nothing: a checker that is short of CPU may sleep through all of it.
        while (now_s := client.history.now_s()) < start_s + within_s:
            if is_settled and now_s >= unsettled_s + 1.3:
                break
            unmended = [copy for copy, bad in damaged.items() if copy.read_bytes().startswith(bad)]
            if found := f"damage in {unmended[:3]}" if unmended else await self._why_unsettled(client, tidy):
                obstacle, unsettled_s = found, client.history.now_s() + 0.2
            is_settled = not found
            await asyncio.sleep(0.2)
        done = now_s < start_s + within_s
        client.history.add(Repair(start_s=start_s, end_s=now_s, done=done, obstacle=obstacle))
        return done

    def archived(self) -> list[Archived]:
        """A file counts only if its two copies agree. One that lacks its twin is listed as `single.NAME`."""
        trees, found = (self.archive.data_dir, self.archive.data_dir / "second-copies"), []
        for scan_id in sorted({folder.name for tree in trees for folder in tree.glob("[0-9a-f]*")}):
            first, second = ({file.name: digest(_read(file)) for file in _listed(tree / scan_id)} for tree in trees)
            files = {n if first.get(n) == second.get(n) else f"single.{n}": d for n, d in (second | first).items()}
            files.pop("scan.json", None)
            described = msgspec.json.decode(_read(trees[0] / scan_id / "scan.json") or b"{}")
            found.append(Archived(described.get("name", ""), files))
        return found

    def copies(self, without: str = "") -> list[Copy]:
        return [
            Copy(
                store.node.machine,
                copy.folder.name,
                copy.name,
                digest(content),
                is_its_slice(copy.name, content),
                is_undescribed(copy),
                store.node.name,
                store.node.rack,
            )
            for store in self.role("store")
            if store.node.name != without
            for copy, content in contents_in(store.disk.data_dir)
        ]

    async def _why_unsettled(self, client: Client, tidy: bool) -> str | None:
        status = await client.cluster()
        if status is None or not status.admitting:
            return "no coordinator is admitting"
        healthy = {store.name for store in status.stores if store.healthy}
        healthy |= {worker.name for worker in status.workers if worker.healthy}
        if unhealthy := {process.node.name for process in self.role("store") + self.role("worker")} - healthy:
            return f"{sorted(unhealthy)} are not healthy"
        if status.repairs_pending or (tidy and status.audits_pending):
            return f"{status.repairs_pending} repairs and {status.audits_pending} audits are pending"
        return None

    def _config(self) -> dict[str, Any]:
        layout = self.layout
        config: dict[str, Any] = {
            "secret": secrets.token_hex(24),
            "placement": layout.placement,
            "stall_after_s": layout.stall_after_s,
            "ledger_dead_after_s": layout.ledger_dead_after_s,
            "archive_dir": str(self.archive.data_dir),
            "workers": {"cores": 1, "memory_mb": 1000} | ({"gups": layout.gups} if layout.gups else {}),
        } | ({"task_rows": layout.task_rows} if layout.task_rows else {})
        config |= {"tls": True} if layout.tls else {}
        for index, process in enumerate(self.processes):
            node, port = process.node, FIRST_PORT + index * PORTS_PER_NODE
            host, data_dir = self.network.address(node.machine), str(process.disk.data_dir)
            entry = {"name": node.name, "host": host, "port": port, "data_dir": data_dir}
            entry |= {"rack": node.rack} if node.rack else {}
            if node.role == "store":
                entry |= {"machine": node.machine, "zone": node.zone}
            if node.role == "ledger" and layout.etcd:
                entry |= {"peer_port": port + 1}
            if node.role != "worker":
                config.setdefault(f"{node.role}s", []).append(entry)
        return config


def _read(path: Path) -> bytes:
    """A running store may remove a file at any moment, and a disk without power cannot be read."""
    try:
        return path.read_bytes()
    except OSError:
        return b""


def _listed(folder: Path) -> list[Path]:
    try:
        return list(folder.iterdir())
    except FileNotFoundError:
        return []
