"""Keeps one etcd member in the cluster, whatever is on its disk.

etcd restarted on an empty or old disk votes, and acknowledged writes vanish. So etcd is never restarted here:

- If the others have a quorum, this node gives up its old seat, clears its files and joins as a learner. It gets a
  vote once it has caught up.
- If not, every member stops and salvages its disk. The one with the newest copy loads it into a new cluster, the next
  *generation*, which the others join as above. A first start is the same, with three blank disks.
"""

import asyncio
import logging
import random
import secrets
import time
from pathlib import Path
from typing import NoReturn

import msgspec
from aiohttp import web

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.etcd import rules
from slicefarm.ledger.etcd.disk import Disk
from slicefarm.ledger.etcd.gateway import Gateway
from slicefarm.ledger.etcd.keyspace import Contents
from slicefarm.ledger.etcd.peers import Peers, sponsor_routes
from slicefarm.ledger.etcd.process import Spawner, peer_url
from slicefarm.ledger.etcd.salvage import salvage
from slicefarm.ledger.etcd.tenure import Tenure
from slicefarm.ledger.protocol import DiskReport, Reply, Request, Seat, Status
from slicefarm.model.config import ClusterConfig, LedgerNode
from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.calls import open_session

log = logging.getLogger(__name__)

_LOOK_AGAIN_S = 0.05
_SALVAGE_AGAIN_S = 5.0
_SEAT_KNOWN_TIMEOUT_S = 5.0
_BACK_OFF_S = 1.0


class Launcher:
    def __init__(self, config: ClusterConfig, node: LedgerNode) -> None:
        self._node, self._members = node, config.ledgers
        self._owners = {peer_url(member): member.name for member in config.ledgers}
        self._credentials = Credentials(config.secret)
        self._disk = Disk(Path(node.data_dir))
        self._spawner = Spawner(node, self._credentials, self._disk.etcd_dir)
        self._cluster: str | None = None
        self._seat: Seat | None = None
        self._tenure: Tenure | None = None
        self._report: DiskReport | None = None
        self._salvaged_at = 0.0
        self._failed_to_start = False
        self._reason = "Starting."

    def routes(self) -> list[web.RouteDef]:
        return sponsor_routes(self._gateway)

    async def status(self) -> Status:
        tenure = self._tenure
        return Status(
            serving=bool(tenure and tenure.founding),
            cluster=self._cluster,
            seat_id=self._seat.id if self._seat else None,
            seats=await tenure.current_seats() if tenure else [],
            disk=self._report,
        )

    async def apply(self, request: Request) -> Reply:
        return await self._running().apply(request)

    def _gateway(self) -> Gateway:
        return self._running().gateway

    def _running(self) -> Tenure:
        if self._tenure is None:
            raise unavailable(f"{self._node.name} is not serving. {self._reason}")
        return self._tenure

    async def run(self) -> NoReturn:
        async with open_session(self._credentials.node_token) as session:
            peers = Peers(session, [member for member in self._members if member != self._node])
            while True:
                try:
                    await self._step(peers)
                except (Problem, DamagedError, OSError) as error:
                    self._explain(str(error) or "etcd did not catch up in time.")
                finally:
                    if self._seat:
                        self._failed_to_start = not (self._tenure and self._tenure.votes)
                    self._tenure = self._seat = None  # Only now that etcd is dead may the others count on it.
                await asyncio.sleep(_LOOK_AGAIN_S)

    async def _step(self, peers: Peers) -> None:
        statuses = await peers.statuses()
        if sponsors := [name for name, status in statuses.items() if status.seats]:
            sponsor = random.choice(sponsors)
            await self._join(peers, sponsor, statuses[sponsor])
        elif self._report is None or (self._report.damaged and time.monotonic() > self._salvaged_at + _SALVAGE_AGAIN_S):
            await self._survey_disk()
        else:
            await self._found_or_wait(peers, self._report, statuses)

    async def _found_or_wait(self, peers: Peers, report: DiskReport, statuses: dict[str, Status]) -> None:
        self._report = msgspec.structs.replace(report, loss_accepted=self._disk.accept_loss.exists())
        disks = {name: status.disk for name, status in statuses.items() if status.disk}
        match rules.plan_founding([member.name for member in self._members], disks | {self._node.name: self._report}):
            case rules.Wait(reason):
                self._explain(reason)
            case rules.Found(self._node.name):
                await self._found(peers, self._report, followers=set(disks))
            case rules.Found(founder):
                self._explain(f"Waiting for {founder}, which has the newest disk, to start etcd.")

    async def _survey_disk(self) -> None:
        contents = await salvage(self._disk, self._spawner)
        self._report = DiskReport(contents.rank, len(contents.records)) if contents else DiskReport(damaged=True)
        self._salvaged_at = time.monotonic()

    async def _found(self, peers: Peers, report: DiskReport, followers: set[str]) -> None:
        self._cluster, self._report = secrets.token_hex(8), None
        contents = await self._disk.salvaged() if report.rank else Contents()
        log.info("Founding an etcd cluster from this disk: %d keys, %s.", len(contents.records), contents.rank)
        await self._start_afresh(contents)
        async with self._spawner.member(self._cluster, {self._node.name: peer_url(self._node)}) as child:
            tenure = Tenure(child, self._disk, peers, self._owners, [])
            self._seat, self._tenure = await tenure.load(contents), tenure
            await tenure.run_as_founder(self._cluster, contents, followers)

    async def _join(self, peers: Peers, sponsor: str, status: Status) -> None:
        assert status.cluster
        self._cluster = status.cluster
        seats = await self._take_new_seat(peers, sponsor, status.seats)
        assert self._seat
        self._report = None
        log.info("Joining etcd through %s.", sponsor)
        await self._start_afresh(Contents(rules.VOUCHING if status.serving else None))
        async with self._spawner.member(status.cluster, {self._owners[s.peer_url]: s.peer_url for s in seats}) as child:
            self._tenure = Tenure(child, self._disk, peers, self._owners, seats)
            await self._tenure.run_as_joiner(sponsor, self._seat)

    async def _take_new_seat(self, peers: Peers, sponsor: str, seats: list[Seat]) -> list[Seat]:
        """Both changes need every other voter, which proves that they hold all that this disk does."""
        own_url = peer_url(self._node)
        for seat in seats:
            if seat.peer_url == own_url:
                await peers.remove(sponsor, seat)
        if self._failed_to_start:  # etcd takes one learner at a time, so leave room for another.
            self._failed_to_start = False
            await asyncio.sleep(_BACK_OFF_S)
        seats = await peers.add_learner(sponsor, own_url)
        self._seat = next(seat for seat in seats if seat.peer_url == own_url)
        # etcd asks any member which seat is its own. One that lagged would name the old seat, which has a vote.
        voters = {self._owners[seat.peer_url] for seat in seats if seat.votes}
        async with asyncio.timeout(_SEAT_KNOWN_TIMEOUT_S):
            while True:
                statuses = await peers.statuses()
                if voters <= {name for name, status in statuses.items() if self._seat in status.seats}:
                    return seats
                if rules.quorum_is_gone(seats, self._owners, statuses):
                    raise unavailable("Another member restarted while this one was joining.")
                await asyncio.sleep(_LOOK_AGAIN_S)

    async def _start_afresh(self, fallback: Contents) -> None:
        """Clears etcd's files. If the coming run is cut short, the disk counts as what was salvaged, or `fallback`."""
        await self._disk.clear_etcd_dir()
        if not self._disk.has_salvaged():
            await self._disk.keep_salvaged(fallback)

    def _explain(self, reason: str) -> None:
        if reason != self._reason:
            log.warning("%s", reason)
        self._reason = reason
