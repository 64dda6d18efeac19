"""What stands in for etcd, under the real ledger node.

There is one copy of the data. A member can use it while it is in touch with a leader that a
majority is in touch with. Otherwise its calls fail or hang, before or after they have taken effect.

A member's folder has only a note that it has held a copy. The data is gone once no folder has that note.
"""

import asyncio
import bisect
import contextlib
import math
import secrets
import time
from pathlib import Path
from typing import NoReturn

from aiohttp import web

from checker.sim.kernel import Process, kernel
from checker.sim.network import network
from slicefarm.ledger.batching import Batcher
from slicefarm.ledger.files import write_file
from slicefarm.ledger.lineage import Lineage
from slicefarm.ledger.protocol import (
    ACCEPT_LOSS_FILE,
    ACCEPTER,
    Applied,
    Reply,
    Request,
    Seat,
    Status,
    Superseded,
    Txn,
    loss_record,
    rolled_back,
)
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.nodes import LedgerNode
from slicefarm.model.records import LOSS_KEY
from slicefarm.net.loops import run_together

_ELECTION_S, _JOINING_S = (0.5, 1.0), (0.1, 1.0)
_SYNC_S, _SLOW_SYNCS, _SLOW_SYNC_S = (0.0005, 0.004), 0.005, 0.1
_GIVING_UP_S, _LOOK_AGAIN_S, _HEED_EVERY_S = 2.0, 0.05, 1.0
COPY_FILE = "copy"


class Contents:
    """The rules of slicefarm.ledger.protocol, on a dictionary."""

    def __init__(self) -> None:
        self.values: dict[str, bytes] = {}
        self.lineage, self.last_stamp = Lineage(), 0
        self.callers: dict[str, tuple[int, int]] = {}
        """The stamp and the round of each one's last call."""
        self.alarm: Problem | None = None

    def begin_generation(self) -> None:
        token = secrets.token_hex(8)
        self.lineage = self.lineage.continued(token, self.last_stamp) if self.callers else Lineage(token)

    def accept_loss(self, at: float) -> None:
        self.alarm = None
        self.answer(Request(caller=ACCEPTER, floor=0, round=0, txn=Txn(put={LOSS_KEY: loss_record(at)})))

    def answer(self, request: Request) -> Reply | Problem:
        stamp, latest_round = self.callers.get(request.caller, (0, 0))
        if stamp < request.floor and not self.alarm:
            self.alarm = rolled_back(request.caller)
        if self.alarm:
            return self.alarm
        if request.round < latest_round:
            return Superseded(latest_round)
        self.last_stamp += 1
        self.callers[request.caller] = self.last_stamp, request.round
        return Applied(self.last_stamp, self.lineage.token, *self._apply(request.txn))

    def _apply(self, txn: Txn) -> tuple[bool, dict[str, bytes]]:
        if succeeded := all(self.values.get(key) == value for key, value in txn.expect.items()):
            if prefixes := tuple(txn.delete_prefixes):
                self.values = {key: value for key, value in self.values.items() if not key.startswith(prefixes)}
            self.values |= txn.put
        keys = [key for key in txn.read if key in self.values]
        if page := txn.page:
            under = sorted(key for key in self.values if key.startswith(page.prefix))
            keys += under[bisect.bisect_left(under, page.start) :][: page.limit]
        return succeeded, {key: self.values[key] for key in keys}


class Quorum:
    """Who leads is worked out when someone asks."""

    def __init__(self, nodes: list[LedgerNode]) -> None:
        self.nodes, self.contents, self.chance = nodes, Contents(), kernel.chance("ledger")
        self.members: dict[str, Member] = {}
        """Those that have joined, and still run."""
        self._leader: Member | None = None
        self._elected_at, self.is_founded = math.inf, False

    def join(self, member: "Member") -> None:
        """Members that have lost their majority begin a new generation, as the real ones do."""
        self.members[member.node.name] = member
        member.process.at_exit.append(lambda: self._leave(member))
        copies = sum(each.has_copy for each in self.members.values())
        if not self.is_founded and (2 * copies > len(self.nodes) or len(self.members) == len(self.nodes)):
            self.is_founded, self.contents = True, self.contents if copies else Contents()
            self.contents.begin_generation()
            if accepted_at := max(each.accepted_at for each in self.members.values()):
                self.contents.values[LOSS_KEY] = loss_record(accepted_at)

    def _leave(self, member: "Member") -> None:
        del self.members[member.node.name]
        self.is_founded &= 2 * len(self.members) > len(self.nodes)

    def peers_of(self, member: "Member") -> list["Member"]:
        """Itself too."""
        return [other for other in self.members.values() if member.hears(other) and other.hears(member)]

    def serves(self, member: "Member") -> bool:
        if not (self._leader and self._has_majority(self._leader)):
            able = list(filter(self._has_majority, self.members.values()))
            self._leader = self.chance.choice(able) if able else None
            self._elected_at = kernel.now + self.chance.uniform(*_ELECTION_S)
        return bool(self._leader and kernel.now > self._elected_at and member in self.peers_of(self._leader))

    def _has_majority(self, member: "Member") -> bool:
        return 2 * len(self.peers_of(member)) > len(self.nodes)


class Member:
    def __init__(self, quorum: Quorum, node: LedgerNode) -> None:
        self._quorum, self.node = quorum, node
        self.process: Process = kernel.process
        self.has_copy, self.accepted_at, self._folder = False, 0.0, Path(node.data_dir)
        self._commits = Batcher[Request, Reply](self._commit)

    def hears(self, other: "Member") -> bool:
        source, target = other.process, self.process
        is_running = source.is_alive and not source.is_paused
        return is_running and not network.is_cut(source.machine, target.machine, self.node.peer_port or 0)

    def routes(self) -> list[web.RouteDef]:
        return []

    async def run(self) -> None:
        await asyncio.sleep(self._quorum.chance.uniform(*_JOINING_S))
        self.has_copy = await asyncio.to_thread((self._folder / COPY_FILE).exists)
        self.accepted_at = time.time() if await asyncio.to_thread((self._folder / ACCEPT_LOSS_FILE).exists) else 0
        self._quorum.join(self)
        await run_together(self._commits.run(), self._keep_folder())

    async def _keep_folder(self) -> NoReturn:
        accepted = self._folder / ACCEPT_LOSS_FILE
        while True:
            with contextlib.suppress(OSError):
                if self._has_joined() and not self.has_copy:
                    await asyncio.to_thread(write_file, self._folder / COPY_FILE, True)
                    self.has_copy = True
                if self._quorum.serves(self) and self.has_copy and await asyncio.to_thread(accepted.exists):
                    self._quorum.contents.accept_loss(self.accepted_at)
                    await asyncio.to_thread(accepted.unlink)
                    self.accepted_at = 0
            await asyncio.sleep(_HEED_EVERY_S if self.has_copy else _LOOK_AGAIN_S)

    async def status(self, is_fresh: bool = False) -> Status:
        quorum, seats = self._quorum, {node.name: seat for seat, node in enumerate(self._quorum.nodes, 1)}
        urls = {node.name: f"http://{node.host}:{node.peer_port}" for node in quorum.nodes}
        if not self._has_joined():
            return Status(members=urls)
        others = [peer.node.name for peer in quorum.peers_of(self) if peer is not self]
        return Status(
            serving=True,
            commits=quorum.serves(self),
            reaches=[seats[name] for name in others],
            members=urls,
            cluster=quorum.contents.lineage.token,
            seat_id=seats[self.node.name],
            seats=[Seat(seat, urls[name], True) for name, seat in seats.items()],
            hears={name: seats[name] for name in others},
            sync_s=_SYNC_S[0],
            usual_sync_s=_SYNC_S[0],
        )

    def lineage(self) -> Lineage:
        if not self._has_joined():
            raise unavailable(f"{self.node.name} is not serving.")
        return self._quorum.contents.lineage

    async def apply(self, request: Request) -> Reply:
        self.lineage()
        return await self._commits.submit(request, request.may_wait_s)

    async def stamps(self) -> dict[str, int]:
        await self._reach_majority(self.lineage())
        if alarm := self._quorum.contents.alarm:
            raise alarm
        return {caller: stamp for caller, (stamp, _) in self._quorum.contents.callers.items()}

    async def backup(self) -> dict[str, bytes]:
        raise unavailable("A simulated ledger has no files.")

    def _has_joined(self) -> bool:
        return self._quorum.is_founded and self.node.name in self._quorum.members

    async def _commit(self, requests: list[Request]) -> list[Reply | Problem]:
        try:
            await self._reach_majority(lineage := self.lineage())
            replies = list(map(self._quorum.contents.answer, requests))
            await self._reach_majority(lineage)
        except Problem as problem:
            return [problem] * len(requests)
        return replies

    async def _reach_majority(self, lineage: Lineage) -> None:
        chance, deadline = self._quorum.chance, kernel.now + _GIVING_UP_S
        await asyncio.sleep(chance.uniform(*_SYNC_S) + _SLOW_SYNC_S * (chance.random() < _SLOW_SYNCS))
        while self.lineage() is lineage and kernel.now < deadline:
            if self._quorum.serves(self):
                return
            await asyncio.sleep(_LOOK_AGAIN_S)
        raise unavailable("The ledger has no majority.")
