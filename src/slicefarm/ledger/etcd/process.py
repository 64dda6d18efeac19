"""etcd as a child process that cannot outlive its launcher."""

import asyncio
import contextlib
import fcntl
import logging
import os
import re
import shutil
import socket
import subprocess
import tempfile
from collections.abc import AsyncIterator, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path

from slicefarm.ledger.etcd.disk import KEPT_SEGMENTS
from slicefarm.ledger.etcd.gateway import Gateway, only
from slicefarm.ledger.protocol import MAX_BYTES, MAX_KEYS, Version
from slicefarm.model.credentials import Keys
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.model.nodes import LedgerNode
from slicefarm.model.paths import exists
from slicefarm.net.cpus import usable_cores
from slicefarm.net.tls import memory_file

log = logging.getLogger(__name__)

_USABLE = ((3, 4, 17), (3, 4, 27)), ((3, 5, 3), (3, 5, 30))
"""Older gateways cut answers at 4 MiB, so that no disk could be read. Later ones of 3.4 cannot dial their own socket.
The first of 3.5 diverge after a crash. Even patches have changed how etcd opens a dead member's files, which shows only
after a crash. So raise the last version only once `tests/ledger` and the soak have passed with it on PATH."""
_MOST_LOGGED_BYTES = 1 << 16
# etcd wants a URL with a port, and takes `client:0` as the name of a socket in its working directory.
_CLIENT_SOCKET = "client:0"
_DIRECTORY_PREFIX = "slicefarm-etcd-"
_COMMON_FLAGS = (
    f"--listen-client-urls=unix://{_CLIENT_SOCKET}",
    f"--advertise-client-urls=unix://{_CLIENT_SOCKET}",
    f"--max-txn-ops={2 * MAX_KEYS + 100}",
    f"--max-request-bytes={2 * MAX_BYTES}",
    "--quota-backend-bytes=-1",  # Over a quota, etcd would refuse the very deletions that make room.
    f"--max-wals={KEPT_SEGMENTS}",
    "--snapshot-count=2000",  # The log stays in memory, with 5,000 entries more for members that lag.
    "--logger=zap",
    "--log-level=error",
)
_MEMBER_FLAGS = (
    "--heartbeat-interval=50",
    "--election-timeout=500",
    "--pre-vote=true",
    "--auto-compaction-retention=15s",
    # The check makes a joiner wait 5 s, and `rules.may_remove` stands in for it.
    "--strict-reconfig-check=false",
    "--peer-client-cert-auth=true",
    # The certificate is the credential. The address that a peer dials from need not be the one it listens on.
    "--experimental-peer-skip-client-san-verification=true",
)
_SALVAGE_FLAGS = (
    "--force-new-cluster=true",
    "--listen-peer-urls=unix://peer:0",
    "--heartbeat-interval=10",
    "--election-timeout=50",
)
# The shell covers a launcher that died before the kernel was asked to pass its death on. It also lets etcd's timers
# run up to 2 ms late. Go's monitor thread would otherwise wake every 20 µs after each message.
_SCRIPT = '{ echo 2000000 > /proc/self/timerslack_ns; } 2> /dev/null; [ "$PPID" = "$0" ] && exec etcd "$@"'
_DIE_WITH_PARENT = ("setpriv", "--pdeathsig", "KILL", "sh", "-c", _SCRIPT)
_MOST_THREADS = 4
"""A member's work is mostly serial, and Go spins on any further cores."""


def peer_url(node: LedgerNode) -> str:
    return f"https://{node.address}:{node.peer_port}"


def version_in(banner: str) -> Version:
    """Of the etcd that prints this for `--version`. Refuses one that cannot keep the ledger."""
    major, minor, patch, *_ = *map(int, re.findall(r"\d+", banner)), 0, 0, 0
    version = major, minor, patch
    if not any(oldest <= version <= newest for oldest, newest in _USABLE):
        found = _dotted(version) if major else "of no known version"
        usable = ", or ".join(f"{_dotted(oldest)} to {_dotted(newest)}" for oldest, newest in _USABLE)
        raise invalid(f"The etcd on PATH is {found}. The ledger needs {usable}.")
    return version


def _dotted(version: Version) -> str:
    return ".".join(map(str, version))


@dataclass(frozen=True)
class Child:
    gateway: Gateway
    process: asyncio.subprocess.Process
    keys: Keys

    def raise_if_exited(self) -> None:
        if self.process.returncode is not None:
            raise unavailable(f"etcd exited with status {self.process.returncode}.")

    async def answers(self) -> None:
        """Returns once etcd serves, which it does when it has applied the log up to its own arrival."""
        while True:
            self.raise_if_exited()
            with contextlib.suppress(Problem):
                await self.gateway.read_own_copy(only(b"any"))
                return
            await asyncio.sleep(0.02)


class Spawner:
    def __init__(self, node: LedgerNode, keys: Keys, etcd_dir: Path) -> None:
        for program, package in (("etcd", "etcd-server"), ("setpriv", "util-linux")):
            if not shutil.which(program):
                raise invalid(f"Several ledgers need `{program}` on PATH. On Debian: apt-get install {package}")
        self._node, self._keys, self._etcd_dir = node, keys, etcd_dir
        self._environment = {"PATH": os.pathsep.join(os.get_exec_path())}  # Without stray ETCD_* or proxy settings.
        self._environment["GOGC"] = "40"  # By default the heap grows to twice what is in use.
        self._environment["GOMAXPROCS"] = str(min(_MOST_THREADS, usable_cores()))
        banner = subprocess.run(["etcd", "--version"], capture_output=True, text=True, env=self._environment).stdout
        self.version = version_in(banner)

    @contextlib.asynccontextmanager
    async def member(self, cluster: str, peer_urls: Mapping[str, str]) -> AsyncIterator[Child]:
        """Founds a cluster if `peer_urls` names this node alone, and otherwise joins one."""
        node = self._node
        found = await asyncio.get_running_loop().getaddrinfo(node.listen or node.host, node.peer_port)
        family, *_, address = min(found, key=lambda each: each[0] != socket.AF_INET)  # etcd listens on no name.
        listening = f"[{address[0]}]" if family == socket.AF_INET6 else address[0]
        with (
            memory_file(self._keys.authority.encode()) as authority,
            memory_file(self._keys.identity.encode()) as identity,
        ):
            flags = (
                *_MEMBER_FLAGS,
                f"--listen-peer-urls=https://{listening}:{node.peer_port}",
                f"--initial-advertise-peer-urls={peer_url(node)}",
                f"--initial-cluster={','.join(f'{name}={url}' for name, url in peer_urls.items())}",
                f"--initial-cluster-token={cluster}",
                f"--initial-cluster-state={'new' if len(peer_urls) == 1 else 'existing'}",
                f"--peer-trusted-ca-file=/proc/self/fd/{authority}",
                f"--peer-cert-file=/proc/self/fd/{identity}",
                f"--peer-key-file=/proc/self/fd/{identity}",
            )
            async with self._running(flags, (authority, identity)) as child:
                yield child

    def salvager(self) -> contextlib.AbstractAsyncContextManager[Child]:
        """Opens what a dead member left, alone. With no peer port and no certificate it can disturb nobody."""
        return self._running(_SALVAGE_FLAGS, ())

    @contextlib.asynccontextmanager
    async def _running(self, flags: tuple[str, ...], descriptors: tuple[int, ...]) -> AsyncIterator[Child]:
        with _socket_directory() as (directory, socket_path):
            process = await asyncio.create_subprocess_exec(
                *(*_DIE_WITH_PARENT, str(os.getpid()), *_COMMON_FLAGS, *flags),
                f"--name={self._node.name}",
                f"--data-dir={self._etcd_dir}",
                cwd=directory,
                pass_fds=descriptors,
                stdin=asyncio.subprocess.DEVNULL,
                stdout=asyncio.subprocess.PIPE,
                stderr=asyncio.subprocess.STDOUT,
                env=self._environment,
            )
            relay = asyncio.create_task(_log_output(process))
            try:
                async with contextlib.aclosing(Gateway(socket_path)) as gateway:
                    yield Child(gateway, process, self._keys)
            finally:
                with contextlib.suppress(ProcessLookupError):
                    process.kill()
                await asyncio.gather(process.wait(), relay)


async def _log_output(process: asyncio.subprocess.Process) -> None:
    """Its panics are plain text, which would break the node's log of one JSON object a line."""
    assert process.stdout
    while output := await process.stdout.read(_MOST_LOGGED_BYTES):
        log.warning("etcd says: %s", output.decode(errors="replace").strip(), extra={"event": "etcd"})


@contextlib.contextmanager
def _socket_directory() -> Iterator[tuple[str, str]]:
    """A directory that only this user may open, and a path to the socket in it that is never too long to dial.

    It is not in the data_dir, where a socket would trip tools that copy it.
    """
    for other in Path(tempfile.gettempdir()).glob(f"{_DIRECTORY_PREFIX}*"):
        with contextlib.suppress(OSError):
            if exists(other / _CLIENT_SOCKET):
                with _locked(other):  # In use and yet not locked, so its launcher was killed.
                    shutil.rmtree(other)
    with (
        tempfile.TemporaryDirectory(prefix=_DIRECTORY_PREFIX, ignore_cleanup_errors=True) as directory,
        _locked(Path(directory)) as descriptor,
    ):
        yield directory, f"/proc/self/fd/{descriptor}/{_CLIENT_SOCKET}"


@contextlib.contextmanager
def _locked(directory: Path) -> Iterator[int]:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield descriptor
    finally:
        os.close(descriptor)
