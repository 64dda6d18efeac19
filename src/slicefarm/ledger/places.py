"""Where a ledger's members keep their data. That is what tells a cluster from a copy of it."""

import asyncio
import contextlib
import ctypes
import logging
import os
import socket
import struct
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NoReturn

import aiohttp
import msgspec

from slicefarm.ledger.client import Ledger
from slicefarm.model.errors import Problem
from slicefarm.model.membership import Membership
from slicefarm.model.nodes import LedgerNode, Node, is_loopback
from slicefarm.model.records import LOSS_KEY
from slicefarm.net.complaints import Complaints
from slicefarm.net.rpc import RpcConnection

PLACES_CALL = "/places"
_ASK_EVERY_S = _ANSWER_S = 1.0
_NEW_MARK_EVERY_S = 10.0
_NETWORK = Path("/sys/class/net")
_AT_FDCWD, _STATX_BTIME = -100, 0x800
_STATX = struct.Struct("=80xqI164x")
"""The seconds and nanoseconds of `stx_btime`."""
_statx = getattr(ctypes.CDLL(None), "statx", lambda *_: -1)  # Older C libraries lack it.

Seals = dict[str, set[str]]
"""By member or store. Each stands for its very folder on its very machine. A restored or cloned one has others."""


class Mark(msgspec.Struct, frozen=True):
    """A call that the ledger has acknowledged."""

    token: str
    stamp: int
    loss_at: float = 0
    """When the operator had last accepted a loss. A ledger that is restored from a backup lacks the mark too."""


class Places(msgspec.Struct):
    """Where the ledger's members are."""

    paths: set[str]
    seals: Seals = {}
    generations: dict[str, int] = {}
    """By token, the last stamp that the ledger holds of each."""
    mark: Mark | None = None
    nodes: set[str] = set()
    """The names of all members and stores, if a store tells."""
    attending: dict[str, int] = {}
    """The token of the generation that last served that store, and the stamp at which it first did."""


def places_of(node: LedgerNode) -> Places:
    """As its own machine knows them."""
    return Places(_paths_of(node), _seals_of(node))


def _seals_of(node: Node) -> Seals:
    """A copy of the files is in another folder, and a clone of the machine has other cards. One card may change."""
    folder = Path(node.data_dir)
    with contextlib.suppress(OSError):  # It may not exist yet.
        place = f"inode {folder.stat().st_ino} of {os.statvfs(folder).f_fsid:x} born {_birth_of(folder)}"
        return {node.name: {f"{place} with {card}" for card in _network_cards() or ["no card"]}}
    return {}


def _birth_of(folder: Path) -> str:
    """XFS gives the same id and inodes to any disk on the same device. It is 0 where the system does not tell."""
    _statx(_AT_FDCWD, bytes(folder), 0, _STATX_BTIME, found := ctypes.create_string_buffer(_STATX.size))
    return "{}.{:09}".format(*_STATX.unpack(found))


def _network_cards() -> list[str]:
    """The addresses that are built in. A container has none."""
    cards = []
    for device in _NETWORK.glob("*/device"):
        with contextlib.suppress(OSError):  # It has just been removed.
            if device.with_name("addr_assign_type").read_text().strip() == "0":
                cards.append(device.with_name("address").read_text().strip())
    return cards


def _paths_of(node: LedgerNode) -> set[str]:
    """On one machine, a folder that moves keeps its inode. So does a snapshot, but that is mounted elsewhere."""
    if not is_loopback(node.host):
        return {f"{node.data_dir} on {node.host}"}
    folder, host = Path(node.data_dir).absolute(), socket.gethostname()
    places = {f"{folder} on {host}"}
    with contextlib.suppress(OSError):  # It may not exist yet.
        real = folder.resolve()
        mount = next(path for path in (real, *real.parents) if os.path.ismount(path))
        places.add(f"inode {real.stat().st_ino} of {mount} on {host}")
    return places


class LedgerPlaces:
    """As the members themselves last said, since they can be moved while a store runs on its old configuration."""

    def __init__(
        self, members: Iterable[LedgerNode], store: Node | None = None, cluster: Membership | None = None
    ) -> None:
        self._told: dict[LedgerNode, Places | None] = dict.fromkeys(members)
        self._cluster = cluster or Membership([], [], self._told)
        self._store, self._is_cut_off = store, False
        self._mark: Mark | None = None
        self._ledger: Ledger | None = None

    def current(self) -> Places:
        nodes = {node.name for node in (*self._told, self._store, *self._cluster.values())} if self._store else set()
        places = Places(set(), nodes=nodes, attending=self._attending())
        for member, told in self._told.items():
            known = told or (places_of(member) if is_loopback(member.host) else Places(_paths_of(member)))
            places.paths |= known.paths
            places.seals |= known.seals
            for token, stamp in known.generations.items():  # A silent member's may have ended since.
                places.generations[token] = min(stamp, places.generations.get(token, stamp))
        if self._store and places.seals:  # It stays when the ledger is restored, but not in a copy of the cluster.
            places.seals |= _seals_of(self._store)
        if self._mark and self._mark.token in places.generations and not self._is_cut_off:
            places.mark = self._mark  # To a store that is cut off, a ledger that has restarted would look like a fork.
        return places

    def _attending(self) -> dict[str, int]:
        """Until this process has been served, its last call is one that it made beside whatever archive it had then."""
        if self._mark and self._ledger and (token := self._ledger.last_call[0]) in self._ledger.attended:
            return {token: self._ledger.attended[token]}
        return {}

    async def keep_marking(self, ledger: Ledger) -> NoReturn:
        """The archive notes the latest mark whenever it is used."""
        self._ledger = ledger
        while True:
            try:
                loss = (await ledger.transact(read=[LOSS_KEY])).values.get(LOSS_KEY)
            except Problem:
                await asyncio.sleep(_ASK_EVERY_S)
                continue
            self._mark = Mark(*ledger.last_call, msgspec.msgpack.decode(loss, type=float) if loss else 0)
            await asyncio.sleep(_NEW_MARK_EVERY_S)

    async def keep_following(self, session: aiohttp.ClientSession, note: Callable[[Places], None]) -> NoReturn:
        """Has each move noted in the archive, in a thread, so that the two always share a place."""
        complaints, noted = Complaints(logging.getLogger(__name__)), None
        connections: dict[LedgerNode, RpcConnection] = {}
        try:
            while True:
                answers, self._told = 0, {member: self._told.get(member) for member in self._cluster.ledgers}
                for member in self._told:
                    connection = connections.setdefault(member, RpcConnection(session, member.url))
                    with contextlib.suppress(Problem):
                        self._told[member] = await connection.call(PLACES_CALL, None, Places, _ANSWER_S)
                        answers += 1
                self._is_cut_off = not answers
                with complaints.noting("Cannot note the ledger's places in the archive", OSError):
                    if (told := [*self._told.values(), self._attending()]) != noted:
                        await asyncio.to_thread(lambda: note(self.current()))
                        noted = told
                await asyncio.sleep(_ASK_EVERY_S)
        finally:
            for connection in connections.values():
                await connection.aclose()
