"""Keeps one etcd member in the cluster, whatever is on its disk.

etcd restarted on an empty or old disk votes, and acknowledged writes vanish. So no voter is restarted here:

- If the others have a quorum, this node gives up its old seat, clears its files and joins as a learner. It gets a
  vote once it has caught up.
- If not, every member stops and salvages its disk. The newest copy is loaded into a new cluster, the next
  *generation*, which the others join as above. A first start is the same, with blank disks.

A copy is cleared only if the one that replaces it is proven to contain it. Any other is set aside.
"""

import asyncio
import contextlib
import logging
import math
import random
import secrets
import time
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import NoReturn

import msgspec
from aiohttp import web

from slicefarm.ledger.backups import WITHOUT_PATH
from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.etcd import rules
from slicefarm.ledger.etcd.disk import Disk
from slicefarm.ledger.etcd.incarnation import Incarnation, UnannouncedError
from slicefarm.ledger.etcd.layout import LOSS, Contents
from slicefarm.ledger.etcd.lead import Lead
from slicefarm.ledger.etcd.peers import Peers, peer_routes
from slicefarm.ledger.etcd.process import Child, Spawner, peer_url
from slicefarm.ledger.etcd.salvage import salvage
from slicefarm.ledger.lineage import VOUCHING, Copy, Lineage
from slicefarm.ledger.protocol import EXCUSED, DiskReport, Reply, Request, Seat, Status, Txn, loss_record
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.nodes import LedgerNode
from slicefarm.net.calls import node_session
from slicefarm.net.following import keep_up_with
from slicefarm.net.keys import keys_of
from slicefarm.net.loops import run_together
from slicefarm.net.server import message_response, read_message

log = logging.getLogger(__name__)

_LOOK_AGAIN_S = 0.05
_SALVAGE_AGAIN_S = 5.0
_ADMISSION_TIMEOUT_S = 5.0
_BACK_OFF_S = 1.0
_BRIEF_WAIT_S = 2.0
_EXCUSE_EVERY_S = 0.25
_KEEP_ROOM_EVERY_S = _TRY_DISK_EVERY_S = 1.0


class Launcher:
    def __init__(self, config: ClusterConfig, node: LedgerNode) -> None:
        self._config, self._node, self._members = config, node, config.ledgers
        self._owners = {peer_url(member): member.name for member in config.ledgers}
        self._disk = Disk(Path(node.data_dir))
        self._disk.refuse_if_not_ours()
        self._spawner = Spawner(node, keys_of(config, node), self._disk.etcd_dir)
        self._cluster: str | None = None
        self._seat: Seat | None = None
        self._incarnation: Incarnation | None = None
        self._report: DiskReport | None = None
        self._excused = set[str]()
        """The members that the operator has named since this one last served."""
        self._has_served = self._gave_up_joining = False
        self._survey_again_at = self._keep_room_at = 0.0
        self._back_off_until, self._failed_foundings = 0.0, 0
        self._reason = "Starting."
        self._log_at = math.inf

    def routes(self) -> list[web.RouteDef]:
        running = self._running
        routes = peer_routes(
            lambda: running().membership,
            lambda: running().keyspace,
            lambda: running().served_founding(),
            self._disk,
        )
        return [*routes, web.post(WITHOUT_PATH, self._excuse)]

    async def _excuse(self, request: web.Request) -> web.Response:
        excused, names = await read_message(request, list[str]), [member.name for member in self._members]
        async with node_session(self._config) as session:
            statuses = await Peers(session, self._node.name, self._config.membership.ledgers).statuses()
        if not self._report:
            self.lineage()  # If it serves, it can be waiting only for nodes.
            await self._excuse_nodes_beside(excused)
            return message_response(None)
        disks = {name: it.disk for name, it in statuses.items() if it.disk} | {self._node.name: self._report}
        if obstacle := rules.why_indispensable(names, disks):
            if starting := [name for name in names if name not in disks and name not in excused]:
                raise unavailable(f"{starting[0]} has not read its disk. Start it, and try again.")
            raise Problem(409, "conflict", f"The ledger cannot be sure to lose nothing. {obstacle}")
        is_busy = any(not status.disk for name, status in statuses.items() if name not in excused)
        if is_busy or isinstance(rules.plan_founding(names, disks, {}), rules.Found):
            raise unavailable("The members are starting etcd.")  # They may need no word, or fail for another cause.
        self._excused.update(excused)
        return message_response(None)

    async def _excuse_nodes_beside(self, names: Collection[str]) -> None:
        """The operator's word on a member holds for its whole machine."""
        members = self._config.membership
        hosts = {member.host for member in members.ledgers if member.name in names}
        for node in (*members.coordinators, *members.values()):
            if node.host in hosts:
                await self.apply(Request(caller=EXCUSED + node.name, floor=0, round=0, txn=Txn()))

    async def _keep_passing_excuses_on(self) -> NoReturn:
        """To the ledger, once it serves, whichever member has founded it."""
        while True:
            await asyncio.sleep(_EXCUSE_EVERY_S)
            if self._excused:
                with contextlib.suppress(Problem):
                    self.lineage()
                    await self._excuse_nodes_beside(self._excused)
                    self._excused.clear()

    async def backup(self) -> dict[str, bytes]:
        self.lineage()
        contents = await self._running().keyspace.snapshot()
        assert contents
        return await asyncio.to_thread(self._disk.files_with, contents)

    async def status(self, is_fresh: bool = False) -> Status:
        """A member that founds or joins a cluster asks for a fresh one. Only then is etcd asked for its seats."""
        if (incarnation := self._incarnation) and is_fresh:
            incarnation.rouse()
        return Status(
            serving=bool(incarnation and incarnation.founding),
            catching_up=bool(incarnation and incarnation.is_catching_up()),
            commits=bool(incarnation and incarnation.fitness.commits),
            disk_hangs=self._disk.hangs,
            reaches=incarnation.fitness.reaches if incarnation else [],
            members={name: url for url, name in self._owners.items()},
            cluster=self._cluster,
            seat_id=self._seat.id if self._seat else None,
            seats=await incarnation.listed_seats(is_fresh) if incarnation else [],
            hears=incarnation.peers.heard if incarnation else {},
            invitation=incarnation.invitation if incarnation else None,
            failed_foundings=self._failed_foundings,
            gave_up_joining=self._gave_up_joining,
            etcd_version=self._spawner.version,
            sync_s=incarnation.sync_s if incarnation else None,
            usual_sync_s=incarnation.usual_sync_s if incarnation else 0,
            disk=self._report,
        )

    async def apply(self, request: Request) -> Reply:
        return await self._running().apply(request)

    def lineage(self) -> Lineage:
        return self._running().served_founding().lineage

    async def stamps(self) -> dict[str, int]:
        incarnation = self._running()
        return await incarnation.keyspace.stamps(incarnation.served_founding())

    def lead(self) -> Lead | None:
        return self._incarnation.lead if self._incarnation and self._incarnation.founding else None

    def _running(self) -> Incarnation:
        if self._incarnation is None:
            raise unavailable(f"{self._node.name} is not serving. {self._reason}")
        return self._incarnation

    async def run(self) -> None:
        async def follow() -> None:
            peers.follow(members.ledgers)
            self._owners.clear()  # The running member has this very mapping.
            self._owners.update({peer_url(member): member.name for member in members.ledgers})

        async with node_session(self._config) as session:
            members = self._config.membership
            peers = Peers(session, self._node.name, members.ledgers)
            await run_together(
                keep_up_with(members, follow),
                self._keep_a_member(peers),
                self._keep_trying_the_disk(),
                self._keep_passing_excuses_on(),
            )

    def _own_seat(self, seats: list[Seat]) -> Seat | None:
        """If it has moved, the seat at its former address comes first, to be given up."""
        former = changes.former.ledgers if (changes := self._config.membership.changes) else []
        urls = [peer_url(node) for node in (*former, self._node) if node.name == self._node.name]
        return next((seat for url in urls for seat in seats if seat.peer_url == url), None)

    async def _keep_trying_the_disk(self) -> NoReturn:
        """While this member cannot commit, the others must know whether that is its disk or a link."""
        while True:
            await asyncio.sleep(_TRY_DISK_EVERY_S)
            if not (self._incarnation and self._incarnation.fitness.commits):
                await self._disk.try_a_write()

    async def _keep_a_member(self, peers: Peers) -> NoReturn:
        while True:
            try:
                await self._step(peers)
            except (Problem, DamagedError, OSError) as error:
                self._explain(str(error) or "etcd did not catch up in time.", log_after_s=0)
            except Exception as error:  # Stopping etcd is always safe, and the others may depend on this node.
                log.exception("Stopped etcd after an unexpected error.")
                self._explain(repr(error), log_after_s=math.inf)
                await asyncio.sleep(_BACK_OFF_S)
            finally:
                if self._seat and not (self._incarnation and self._incarnation.votes):
                    # etcd takes one learner at a time, so one that cannot start must leave room for another.
                    self._back_off_until = time.monotonic() + _BACK_OFF_S
                if self._incarnation and self._incarnation.founding:
                    self._has_served, self._failed_foundings = True, 0
                self._incarnation = self._seat = None  # Only now that etcd is dead may the others count on it.
            await asyncio.sleep(_LOOK_AGAIN_S)

    async def _step(self, peers: Peers) -> None:
        statuses, report = await peers.statuses(), self._report
        sponsors = rules.sponsors(self._node.name, report, statuses)
        sponsor = random.choice(sponsors) if sponsors else None
        if sponsor and self._disk.voted_in(statuses[sponsor].cluster):
            await self._join(peers, sponsor, statuses[sponsor], None)  # Its files are of that very cluster.
        elif report is None or (report.obstacle and time.monotonic() > self._survey_again_at):
            await self._survey_disk()
        elif sponsor is None:
            await self._found_or_wait(peers, report, statuses)
        else:
            await self._join(peers, sponsor, statuses[sponsor], report)

    async def _found_or_wait(self, peers: Peers, report: DiskReport, statuses: dict[str, Status]) -> None:
        name, report = self._node.name, self._publish(report)
        if busy := [each for each, status in statuses.items() if not status.disk]:
            await self._wait(f"Waiting for {' and '.join(sorted(busy))} to read a disk or start etcd.")
            return
        disks = {each: status.disk for each, status in statuses.items() if status.disk} | {name: report}
        handicaps = rules.handicaps(statuses | {name: await self.status()})
        match rules.plan_founding([member.name for member in self._members], disks, handicaps):
            case rules.Wait(reason):
                await self._wait(peers.why_outdated() or reason)
            case rules.Outvoted(outvoted) if name in outvoted:
                await self._set_aside(report)
            case rules.Outvoted(outvoted):
                await self._wait(f"Waiting for {' and '.join(outvoted)} to set aside a copy from another history.")
            case rules.Found(founder) if founder != name:
                await self._wait(f"Waiting for {founder} to start etcd from the newest copy.")
            case rules.Found(_, source) if not _are_alike(disks[source], report):
                with self._counting_failure():
                    await self._adopt(await peers.salvaged(source), disks[source], report)
            case rules.Found(invited=invited):
                with self._counting_failure():
                    await self._found(peers, report, set(invited) - {name}, disks)

    @contextlib.contextmanager
    def _counting_failure(self) -> Iterator[None]:
        try:
            yield
        except Exception:
            self._failed_foundings += 1
            raise

    async def _wait(self, reason: str) -> None:
        self._explain(reason)
        if time.monotonic() > self._keep_room_at:
            await self._disk.keep_room(serving=False)
            self._keep_room_at = time.monotonic() + _KEEP_ROOM_EVERY_S

    async def _survey_disk(self) -> None:
        self._gave_up_joining = False
        report, is_put_back = await salvage(self._disk, self._spawner), await self._disk.is_put_back()
        is_slow = await self._disk.is_slower_than(rules.ELECTIONS_SYNC_S)
        self._publish(
            msgspec.structs.replace(report, watched=self._has_served, is_put_back=is_put_back, is_slow=is_slow)
        )
        self._survey_again_at = time.monotonic() + _SALVAGE_AGAIN_S
        self._keep_room_at = time.monotonic() + _BRIEF_WAIT_S

    def _publish(self, report: DiskReport) -> DiskReport:
        """The others act on it at once, so it is never without the operator's word."""
        written_off = None if report.obstacle else self._disk.written_off()
        report = msgspec.structs.replace(report, accepted_at=0 if written_off is None else self._disk.accepted_at())
        self._report = msgspec.structs.replace(report, written_off=written_off, excused=sorted(self._excused))
        return self._report

    async def _adopt(self, contents: Contents, expected: DiskReport, own: DiskReport) -> None:
        """Takes a newer copy in place of this disk's own."""
        if _are_alike(contents, expected):
            if not rules.may_clear(own, contents):
                await self._set_aside(own)
            await self._keep_if_in_doubt(own, contents, serves=False)
            self._report = None
            await self._disk.make_room(self._disk.copy_bytes())
            await self._disk.keep_salvaged(contents)
            await self._disk.clear_etcd_dir()

    async def _set_aside(self, report: DiskReport) -> None:
        self._report = None
        if place := await self._disk.set_aside():
            log.error(
                "This disk had %s. The ledger goes on without that, so it is set aside in %s. Is it the right disk?",
                rules.describe(report),
                place,
                extra={"event": "ledger_set_aside"},
            )

    async def _keep_if_in_doubt(self, own: DiskReport, successor: Copy, serves: bool) -> None:
        if rules.is_worth_keeping(self._node.name, own, successor, serves) and (place := await self._disk.link_aside()):
            log.warning(
                "This disk had %s. The ledger goes on from a copy that seems to contain it. In case that comes from a "
                "wrong disk, this one is kept in %s.",
                rules.describe(own),
                place,
                extra={"event": "ledger_set_aside"},
            )

    async def _found(self, peers: Peers, report: DiskReport, followers: set[str], disks: dict[str, DiskReport]) -> None:
        if not rules.may_clear(report, report):
            await self._set_aside(report)
        await self._note_following(cluster := secrets.token_hex(8))
        self._cluster, self._report = cluster, None
        contents = await self._disk.salvaged() if report.rank else Contents()
        if any(disk.written_off is not None for disk in disks.values()):
            contents.records[LOSS] = loss_record(max(disk.accepted_at for disk in disks.values()))
        self._explain("Starting etcd.")
        log.info("Founding an etcd cluster from this disk: %d keys, %s.", len(contents.records), contents.rank)
        await self._start_afresh(contents)
        async with self._spawner.member(self._cluster, {self._node.name: peer_url(self._node)}) as child:
            incarnation = self._new_incarnation(self._cluster, child, peers, [])
            self._seat, self._incarnation = await incarnation.load(contents), incarnation
            await incarnation.run_as_founder(contents, followers, rules.may_be_old(disks))

    async def _join(self, peers: Peers, sponsor: str, status: Status, own: DiskReport | None) -> None:
        assert status.cluster
        successor: Copy | None = status.invitation
        if own and status.serving:
            successor = await peers.founding(sponsor)
            if successor.lineage.token != status.cluster:
                return
        if own and successor:
            await self._keep_if_in_doubt(own, successor, status.serving)
        # A lone member of a trial says that it serves too. Only a seat shows that a majority is behind it.
        is_hearsay = own is not None and status.serving
        if status.cluster != self._cluster and not is_hearsay:
            await self._note_following(status.cluster)
        self._cluster = status.cluster  # From here on, a founder does not wait for this member.
        if own and own.obstacle and self._disk.is_full():  # Setting its copy aside would take yet more room.
            await self._wait(f"Waiting for room to read this member's copy before it joins. {own.obstacle}")
            return
        self._seat, seats = await self._take_new_seat(peers, sponsor, status.seats)
        if is_hearsay:
            await self._note_following(status.cluster)
        if own and not (successor and rules.may_clear(own, successor)):
            await self._set_aside(own)
        self._report, self._gave_up_joining = None, False
        self._explain("Catching up.")
        log.info("Joining etcd through %s.", sponsor)
        if self._spawner.version[:2] < status.etcd_version[:2]:
            log.warning("This node's etcd is older than %s's. If it is not let in, upgrade it.", sponsor)
        await self._start_afresh(Contents(VOUCHING, lineage=Lineage(status.cluster)) if status.serving else Contents())
        urls = {self._owners.get(seat.peer_url, f"{seat.id:x}"): seat.peer_url for seat in seats}
        for may_restart in (True, False):
            with contextlib.suppress(UnannouncedError):
                async with self._spawner.member(status.cluster, urls) as child:
                    self._incarnation = self._new_incarnation(status.cluster, child, peers, seats)
                    await self._incarnation.run_as_joiner(self._seat, may_restart)
                    return

    async def _note_following(self, cluster: str) -> None:
        await self._disk.note_following(cluster)
        if self._report:
            self._report = msgspec.structs.replace(self._report, followed=[*self._report.followed, cluster])

    def _new_incarnation(self, cluster: str, child: Child, peers: Peers, seats: list[Seat]) -> Incarnation:
        return Incarnation(cluster, child, self._disk, peers, self._owners, seats, self._config.ledger_dead_after_s)

    async def _take_new_seat(self, peers: Peers, sponsor: str, old_seats: list[Seat]) -> tuple[Seat, list[Seat]]:
        """Gives up the old seat for a learner's. That takes every other voter, so they hold all that this disk does.

        etcd silently drops a change that overlaps another, so this goes by the list of seats and not by the answers.
        """
        own_url, failure = peer_url(self._node), "Not every other member answers."
        deadline = time.monotonic() + _ADMISSION_TIMEOUT_S
        while time.monotonic() < deadline:
            statuses = await peers.statuses()
            status = statuses.get(sponsor, Status())
            if not status.seats or status.cluster != self._cluster:
                raise unavailable(f"{sponsor} stopped while this member was joining.")
            own = self._own_seat(status.seats)
            voters = [seat.peer_url for seat in status.seats if seat.votes and seat != own]
            if unknown := [url for url in voters if url not in self._owners]:
                failure = f"This node's configuration lists no ledger at {unknown[0]}. Give all the same one."
                await asyncio.sleep(_BACK_OFF_S)
                continue
            try:
                if own is None:
                    await asyncio.sleep(self._back_off_until - time.monotonic())
                    await peers.change(sponsor, "add", own_url)
                    deadline = time.monotonic() + _ADMISSION_TIMEOUT_S  # The next attempt would give this seat up.
                elif own.votes or own in old_seats:
                    await peers.change(sponsor, "remove", own.id)
                elif rules.all_voters_know(own, status.seats, self._owners, statuses):
                    return own, status.seats
                else:
                    await asyncio.sleep(_LOOK_AGAIN_S)
            except Problem as problem:
                failure = problem.detail
                await asyncio.sleep(_LOOK_AGAIN_S)
        self._gave_up_joining = bool(self._disk.written_off())
        raise unavailable(f"Cannot join etcd yet, which needs every other voter. {failure}")

    async def _start_afresh(self, fallback: Contents) -> None:
        """Clears etcd's files. If the coming run is cut short, the disk counts as what was salvaged, or `fallback`."""
        is_kept = self._disk.has_salvaged() and fallback.rank != VOUCHING
        copy_bytes = self._disk.copy_bytes()
        if fallback.rank == VOUCHING:  # First, or a crash in between would leave a good disk blank.
            with contextlib.suppress(OSError):  # A full disk has room only afterwards.
                await self._disk.keep_salvaged(fallback)
                is_kept = True
        await self._disk.clear_etcd_dir()
        await self._disk.make_room(copy_bytes)
        if not is_kept:
            await self._disk.keep_salvaged(fallback)

    def _explain(self, reason: str, log_after_s: float = _BRIEF_WAIT_S) -> None:
        """Callers are told at once why this member does not serve. The log gets each lasting reason once."""
        if reason != self._reason:
            self._reason, self._log_at = reason, time.monotonic() + log_after_s
        if time.monotonic() >= self._log_at:
            log.warning("%s", reason, extra={"event": "ledger_waiting"})
            self._log_at = math.inf


def _are_alike(copy: Copy, other: Copy) -> bool:
    return (copy.rank, copy.lineage.token) == (other.rank, other.lineage.token)
