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

from checker.history import Exit, History, Usage
from checker.lab.clock import Clock
from checker.lab.disks import Folder, Volume
from checker.lab.inspection import Inspected
from checker.lab.layout import Layout, Node
from checker.lab.network import Bridge, Loopback
from checker.lab.system import call
from checker.lab.task_errors import TaskErrors
from checker.workload.client import Access, Client, Pool, connect
from checker.workload.scans import SLICEFARM
from slicefarm.client import AsyncClient
from slicefarm.client.access import operator_access
from slicefarm.model.config import load_config

START_WITHIN_S = 90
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


class Cluster(Inspected):
    def __init__(self, layout: Layout, scratch: Path, logs: Path, private: bool) -> None:
        """`private` says that this process runs under `system.PRIVATE`, and may make hosts and disks."""
        self.layout, self.scratch, nodes = layout, scratch, layout.nodes()
        self.machines = sorted({node.machine for node in nodes})
        if private:
            call("ip", "link", "set", "lo", "up")
        # A cluster on SQLite must have one host.
        self.network = Bridge(self.machines) if private and layout.etcd else Loopback()
        self.archive = (Volume if private else Folder)(scratch / "archive")
        self.archive_dir = self.archive.data_dir
        self.archive_dir.mkdir()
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

    def members(self) -> dict[Node, Path]:
        return {process.node: process.disk.data_dir for process in self.processes}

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
        config["workers"] |= {} if layout.cache_mb is None else {"cache_mb": layout.cache_mb}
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
