"""Ledger nodes as real processes, and the faults that befall them."""

import asyncio
import contextlib
import itertools
import os
import resource
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import msgspec
import psutil

from slicefarm.ledger.client import open_ledger
from slicefarm.ledger.protocol import Status
from slicefarm.local.ports import Ports
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem
from slicefarm.model.nodes import LedgerNode, Node, StoreNode
from slicefarm.model.records import LOSS_KEY
from slicefarm.net.calls import call, node_session

TIMEOUT_S = 90
ALL = (0, 1, 2)


class Rig:
    def __init__(self, folder, members, ports, host, **settings):
        self.folder = folder
        self.config = ClusterConfig(
            secret=os.urandom(16).hex(),
            ledgers=[
                LedgerNode(
                    name=f"ledger-{index}",
                    host=host,
                    port=ports.claim_any(),
                    peer_port=ports.claim_any(),
                    data_dir=str(folder / f"ledger-{index}"),
                )
                for index in range(members)
            ],
            coordinators=[Node(name="coordinator", host=host, port=1, data_dir="unused")],
            stores=[StoreNode(name=name, machine=name, host=host, port=ord(name), data_dir=name) for name in "ab"],
            **settings,
        )
        (folder / "config.toml").write_bytes(msgspec.toml.encode(self.config))
        self.members = tuple(range(members))
        for member in self.members:
            (folder / f"ledger-{member}.log").touch()
        self.processes = {}
        self.environments, self.files = {}, {}

    def command(self, member):
        config = self.folder / self.files.get(member, "config.toml")
        return [sys.executable, "-m", "slicefarm", "ledger", "--config", str(config), "--name", f"ledger-{member}"]

    def start(self, *members):
        for member in members:
            with (self.folder / f"ledger-{member}.log").open("ab") as log:
                self.processes[member] = subprocess.Popen(
                    self.command(member),
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                    env=self.environments.get(member),
                )

    def misconfigure(self, member, ledgers):
        """From its next start, the member's file lists these."""
        self.files[member] = f"config-{member}.toml"
        config = msgspec.structs.replace(self.config, ledgers=ledgers)
        (self.folder / self.files[member]).write_bytes(msgspec.toml.encode(config))

    def wrap_etcd(self, member, script):
        """From its next start, the member's `etcd` is this shell script, in which `$ETCD` is the real one."""
        (folder := self.folder / f"bin-{member}").mkdir(exist_ok=True)
        (folder / "etcd").write_text(f"#!/bin/sh\nETCD={shutil.which('etcd')}\n{script}\n")
        (folder / "etcd").chmod(0o755)
        self.environments[member] = os.environ | {"PATH": f"{folder}:{os.environ['PATH']}"}

    def signal(self, number, *members):
        for member in members:
            os.killpg(self.processes[member].pid, number)

    def kill(self, *members):
        children = [child for member in members for child in self.children(member)]
        self.signal(signal.SIGKILL, *members)
        for member in members:
            self.processes.pop(member).wait()
        while any(map(is_alive, children)):
            os.sched_yield()

    def children(self, member):
        return psutil.Process(self.processes[member].pid).children()

    def data_dir(self, member):
        return Path(self.config.ledgers[member].data_dir)

    def log(self, member):
        return (self.folder / f"ledger-{member}.log").read_text(errors="replace")

    def wipe(self, *members):
        for member in members:
            shutil.rmtree(self.data_dir(member))

    def copy_disks(self, *members):
        """Copies running members' disks, as of one moment."""
        self.signal(signal.SIGSTOP, *members)
        for member in members:
            shutil.rmtree(self.folder / f"copy-{member}", ignore_errors=True)
            subprocess.run(["cp", "-a", self.data_dir(member), self.folder / f"copy-{member}"], check=True)
        self.signal(signal.SIGCONT, *members)

    def put_copies_back(self, *members):
        self.wipe(*members)
        for member in members:
            (self.folder / f"copy-{member}").rename(self.data_dir(member))

    def shelve(self, label, *members):
        """Takes stopped members' disks out, which leaves them empty ones."""
        for member in members:
            self.data_dir(member).rename(self.folder / f"shelved-{label}-{member}")

    def unshelve(self, label, *members):
        """Gives stopped members a copy of those disks, in place of their own."""
        for member in members:
            shutil.rmtree(self.data_dir(member), ignore_errors=True)
            subprocess.run(["cp", "-a", self.folder / f"shelved-{label}-{member}", self.data_dir(member)], check=True)

    def set_aside(self, member):
        return sorted(self.data_dir(member).glob("set-aside/*"))

    def flip_bits(self, member, inside):
        """Changes one bit wherever a file holds the bytes `inside`, and returns how many it changed."""
        flipped = 0
        for path in filter(Path.is_file, self.data_dir(member).rglob("*")):
            with path.open("r+b") as file:
                content, at = file.read(), -1
                while (at := content.find(inside, at + 1)) >= 0:
                    os.pwrite(file.fileno(), bytes([content[at] ^ 1]), at)
                    flipped += 1
        return flipped

    def limit_files(self, member, size=resource.RLIM_INFINITY):
        """With a size of 0, every write by the node and its children fails, as on a full disk."""
        for pid in [self.processes[member].pid, *(child.pid for child in self.children(member))]:
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def caller(self, name="caller", through=None):
        """A ledger client, which may be kept to one member."""
        config = self.config
        if through is not None:
            url = config.ledgers[through].url
            config = msgspec.structs.replace(config, relays={node.url: url for node in config.ledgers})
        node = Node(name=name, port=1, data_dir=str(self.folder / name))
        return open_ledger(config, node, "tier" if through is None else "nodes")

    async def post(self, member, path, message, answer):
        async with node_session(self.config) as session:
            return await call(session, self.config.ledgers[member].url + path, message, answer, 10)

    async def status(self, member):
        with contextlib.suppress(Problem):
            return await self.post(member, "/status", None, Status)
        return Status()

    async def until(self, member, condition):
        async with asyncio.timeout(TIMEOUT_S):
            while not condition(await self.status(member)):
                await asyncio.sleep(0.02)

    async def serving(self, *members):
        for member in members or self.members:
            await self.until(member, lambda status: status.serving)

    async def voters_become(self, *members):
        words = f"The voters are now {', '.join(f'ledger-{member}' for member in members)}."
        async with asyncio.timeout(TIMEOUT_S):
            while not any(words in self.log(member) for member in members):
                await asyncio.sleep(0.02)

    async def says(self, member, words):
        async with asyncio.timeout(TIMEOUT_S):
            while words not in self.log(member):
                await asyncio.sleep(0.02)


@contextlib.contextmanager
def running_rig(folder, members, host="127.0.0.1", start=True, **settings):
    with Ports() as ports:
        rig = Rig(folder, members, ports, host, **settings)
        try:
            rig.start(*rig.members * start)
            yield rig
        finally:
            rig.kill(*rig.processes)
            for member in rig.members:
                print(f"--- ledger-{member}\n{rig.log(member)[-20000:]}")
                shutil.rmtree(rig.data_dir(member), ignore_errors=True)
                shutil.rmtree(folder / f"copy-{member}", ignore_errors=True)
            for disk in folder.glob("shelved-*"):
                shutil.rmtree(disk)


def is_alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    except psutil.NoSuchProcess:
        return False


async def eventually(attempt):
    """Repeats a call while the ledger is unavailable."""
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            try:
                return await attempt()
            except Problem as problem:
                if problem.code != "unavailable":
                    raise


async def write_records(ledger, prefix, count):
    """One transaction a record. Returns what was acknowledged."""
    records = {f"{prefix}{index}": f"value of {prefix}{index}".encode() for index in range(count)}
    for key, value in records.items():
        await eventually(lambda key=key, value=value: ledger.transact(put={key: value}))
    return records


async def everything(ledger):
    """All that callers wrote."""
    found = await eventually(lambda: ledger.read_prefix(""))
    return {key: value for key, value in found.items() if key != LOSS_KEY}


@contextlib.asynccontextmanager
async def nothing_lost_under_load(rig):
    """Writers count upwards by compare-and-set, so each notices at once if its last write is gone."""
    acknowledged, stop = {}, asyncio.Event()

    async def count(ledger, key):
        for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            put = {key: b"%d" % number, f"{key}/{number}": b""}
            outcome = await eventually(
                lambda put=put: ledger.transact(expect={key: acknowledged.get(key)}, put=put, read=[key])
            )
            assert outcome.values == {key: put[key]}
            acknowledged.update(put)
            await asyncio.sleep(0.01)

    async with rig.caller() as ledger:
        async with asyncio.TaskGroup() as writers:
            for index in range(4):
                writers.create_task(count(ledger, f"counter-{index}"))
            yield
            await rig.serving()
            stop.set()
        assert acknowledged
        assert await everything(ledger) == acknowledged
