"""One run of one etcd process in one seat: catch up, get a vote, serve, and notice when to stop."""

import asyncio
import contextlib
import itertools
import logging
import statistics
import time
from collections import deque
from collections.abc import Awaitable, Callable, Mapping
from typing import NoReturn

from slicefarm.ledger.batching import Batcher
from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.etcd import rules
from slicefarm.ledger.etcd.disk import Disk
from slicefarm.ledger.etcd.fitness import Fitness
from slicefarm.ledger.etcd.hanging_up import hang_up_on_the_silent
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.etcd.layout import Contents, Founding
from slicefarm.ledger.etcd.lead import Lead
from slicefarm.ledger.etcd.membership import Membership
from slicefarm.ledger.etcd.paging import Listing, Probe
from slicefarm.ledger.etcd.peers import Peers
from slicefarm.ledger.etcd.process import Child
from slicefarm.ledger.protocol import Invitation, Reply, Request, Seat, Status
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.complaints import Complaints
from slicefarm.net.loops import run_together

log = logging.getLogger(__name__)

_RETRY_S = 0.03
_BRIEF_WAIT_S = 10.0
_WATCH_S = 0.25
_CALM_S = 1.5
"""While all is well, the others are asked only this often. One that has restarted speaks up by itself."""
_KEEP_ROOM_EVERY_S = 1.0
_OVERTAKE_AFTER_S = 0.05
"""A commit that went to a dead leader is never answered."""
_STUCK_AFTER_S = 120.0
_SLOWEST_OPENING_BYTES_PER_S = 2e6
"""etcd shows no progress while it indexes a copy."""
_OPENING_S, _OPENING_BYTES_PER_S = 0.5, 20e6
_SEATS_TIMEOUT_S = 0.5
_MOST_UNANSWERED = 20
"""Counted, not timed, so that a pause of the whole node does not add to it."""
_TIME_SYNCS_EVERY_S, _SYNC_TIMES_KEPT = 1.0, 11
_CHANGE_TIMEOUT_S = 5.0
_GIVE_WAY_AFTER_S = 15.0
_ROLL_CALL_S = 0.5
_LONGEST_ROLL_CALL_S = 2.0
"""Any more is a pause of this node, in which it cannot tell who was away."""
_AUDIT_EVERY_S = _TEND_EVERY_S = 5.0
_AUDIT_DUTY = 0.02
_CATCHING_UP = "This ledger member is catching up."


class UnannouncedError(Exception):
    """A new etcd serves once it has applied its own announcement, and waits 6 s for that before it sends another.

    The copy that it is sent may already contain it. It has no vote yet, so it can be restarted on its files.
    """


class Incarnation:
    def __init__(
        self,
        cluster: str,
        child: Child,
        disk: Disk,
        peers: Peers,
        owners: Mapping[str, str],
        seats: list[Seat],
        dead_after_s: float,
    ) -> None:
        self._cluster, self.gateway = cluster, child.gateway
        self.membership = Membership(child.gateway, owners)
        self.invitation: Invitation | None = None
        self._dead_after_s = dead_after_s
        self._seats, self._listed = seats, list[Seat]()
        self.votes = False
        self.founding: Founding | None = None
        """Set once this member serves."""
        self.sync_s: float | None = None
        self.usual_sync_s = 0.0
        self._child, self._disk, self.peers, self._owners = child, disk, peers, owners
        self.keyspace = Keyspace(child.gateway)
        self.fitness = Fitness(child.gateway, self.keyspace, peers, owners, lambda: self._seats)
        self.lead = Lead(child, self.keyspace, peers, lambda: self._seats)
        self._damage: DamagedError | None = None
        self._statuses: dict[str, Status] = {}
        self._roused_at = _now()
        self._checked_file: int | None = None
        self._progress_at = _now()
        self._listing_s: dict[str, float] = {}
        """How long each member last took to answer about a page, or to fail."""
        self._waited_s = 0.0
        self._complaints = Complaints(log)
        self._commits = Batcher(self._apply_together, _OVERTAKE_AFTER_S)

    async def apply(self, request: Request) -> Reply:
        return await self._commits.submit(request, request.may_wait_s)

    async def _apply_together(self, requests: list[Request]) -> list[Reply | Problem]:
        if self.founding and not self._damage:
            try:
                replies = await self.keyspace.apply(requests, self.founding)
                if self._is_checked():
                    return replies
            except DamagedError as error:
                self._damage = error
        return [unavailable(_CATCHING_UP)] * len(requests)

    def _is_checked(self) -> bool:
        """A voter that has fallen far behind is sent a whole copy, which takes the place of etcd's database file."""
        if self._checked_file != self._disk.database_inode():
            self._checked_file = None  # The next file may get its inode again.
        return self._checked_file is not None

    def is_catching_up(self) -> bool:
        return not self._is_checked()

    def served_founding(self) -> Founding:
        if self.founding is None:
            raise unavailable(_CATCHING_UP)
        return self.founding

    async def listed_seats(self, is_fresh: bool = True) -> list[Seat]:
        """Empty unless etcd votes, and answered when it was last asked."""
        if self.votes and (is_fresh or not self._listed):
            try:
                async with asyncio.timeout(_SEATS_TIMEOUT_S):
                    self._listed = await self.gateway.seats()
            except (Problem, TimeoutError):
                self._listed = []
        return self._listed

    async def load(self, contents: Contents) -> Seat:
        """Fills a new cluster, of which this member is the only one."""
        async with asyncio.timeout(_STUCK_AFTER_S):
            await self._child.answers()
        await self.keyspace.load(contents)
        self._checked_file = self._disk.database_inode()
        await self._disk.note_voting(self._cluster)
        self._seats = await self.gateway.seats()
        await self.membership.enrol(self._seats[0].id)
        return self._seats[0]

    async def run_as_founder(self, contents: Contents, followers: set[str], is_put_back: bool) -> None:
        self.invitation = invitation = Invitation(sorted(followers), contents.rank, contents.lineage)

        async def opened() -> bool:
            seats, peers = await self.gateway.seats(), await self.peers.statuses()
            if rules.has_rival(self._cluster, invitation, peers):
                raise DamagedError("Another member has a cluster of its own, or writes that this copy lacks.")
            if not rules.may_open(self._cluster, seats, followers, peers):
                return False
            await self.keyspace.open(contents.next_founding(self._cluster, is_put_back))
            return True

        self.votes, waiting_for = True, f"{' and '.join(invitation.names)} to join"
        await run_together(self._watch(), self._commits.run(), self._serve_after(lambda: _until(opened, waiting_for)))

    async def run_as_joiner(self, seat: Seat, may_restart: bool) -> None:
        sponsors = itertools.cycle([self._owners[each.peer_url] for each in self._seats if each.votes])

        async def enrolled() -> bool:
            await self.peers.change(next(sponsors), "enrol", seat.id)
            return True

        async def promoted() -> bool:
            with contextlib.suppress(Problem):  # Refused while it lags, and again if only the answer was lost.
                await self.peers.change(next(sponsors), "promote", seat.id)
            return any(each.id == seat.id and each.votes for each in await self.gateway.seats())

        async def counted() -> bool:
            return await self._compare(*await self.keyspace.count_keys())

        async def catch_up() -> None:
            await run_together(self._child.answers(), self._notice_if_unannounced(may_restart), self._follow_download())
            self._progress_at = _now()
            if self._disk.has_snapshot():  # Otherwise it was made from the log, which has checksums.
                await _until(counted, "a voter to compare this copy with")
                await self.keyspace.check_deletions()
            await _until(self._check_copy, "a voter to compare this copy with")
            await self._disk.note_voting(self._cluster)
            await _until(enrolled, "a place on the roster")
            await _until(promoted, "a vote")
            self.votes = True

        await run_together(
            self._watch(),
            self._commits.run(),
            self._serve_after(lambda: run_together(catch_up(), self._notice_if_stuck())),
        )

    async def _follow_download(self) -> NoReturn:
        most = 0
        while True:
            if (received := self._disk.received_bytes()) > most:
                most, self._progress_at = received, _now()
            await asyncio.sleep(_WATCH_S)

    async def _notice_if_stuck(self) -> NoReturn:
        while _now() - self._progress_at < _STUCK_AFTER_S + self._disk.received_bytes() / _SLOWEST_OPENING_BYTES_PER_S:
            await asyncio.sleep(_WATCH_S)
        raise TimeoutError

    async def _notice_if_unannounced(self, may_restart: bool) -> NoReturn:
        while not (may_restart and self._disk.has_snapshot()):
            await asyncio.sleep(_RETRY_S)
        await asyncio.sleep(_OPENING_S)
        await asyncio.sleep(self._disk.copy_bytes() / _OPENING_BYTES_PER_S)
        raise UnannouncedError

    async def _serve_after(self, prepare: Callable[[], Awaitable[None]]) -> None:
        async def is_open() -> bool:
            self.founding = await self.keyspace.founding()
            return self.founding is not None

        await prepare()
        await _until(is_open, "the new cluster to open")
        self.invitation = None
        await self._disk.note_serving()
        log.info("Serving the ledger.", extra={"event": "ledger_serving"})
        await run_together(
            self.fitness.keep_showing(),
            self._audit(),
            self._tend_the_folder(),
            self._keep_timing_syncs(),
            self.lead.keep_watch(),
            self._call_the_roll(),
            self._keep_room(),
        )

    async def _keep_room(self) -> NoReturn:
        while True:
            await self._disk.keep_room(serving=True)
            await asyncio.sleep(_KEEP_ROOM_EVERY_S)

    async def _call_the_roll(self) -> None:
        """Takes their seats from members that stay away. Ends if only a new cluster can help."""
        away_s, last, leader, held_up_s = dict[int, float](), time.monotonic(), 0, 0.0
        while True:
            await self._rest(_ROLL_CALL_S)
            try:
                if (health := await self.gateway.health()).is_over_quota:
                    log.error("etcd is over a quota. It starts anew, with only the live records.")
                    return
                if health.leader != leader and (leader := health.leader):
                    log.info("etcd follows the seat %x.", leader)
                peers = self._statuses
                if not health.leader and any(peer.gave_up_joining for peer in peers.values()):
                    log.warning("There is no quorum, and the operator has written a member off.")
                    return
                passed_s, last = min(time.monotonic() - last, _LONGEST_ROLL_CALL_S), time.monotonic()
                if rules.holds_up_a_joiner(self.usual_sync_s, self._seats, self._owners, peers):
                    held_up_s += passed_s
                elif all(peer.serving for peer in peers.values()):  # An odd commit does not let a member in.
                    held_up_s = 0
                if held_up_s > _GIVE_WAY_AFTER_S:
                    log.warning("Giving way to a new cluster, since this disk takes %.2f s to sync.", self.usual_sync_s)
                    return
                away_s = rules.away_s(
                    away_s, passed_s, self._seats if health.leader else [], self._owners, self.peers.own_name, peers
                )
                if any(away_s.values()):
                    await asyncio.to_thread(hang_up_on_the_silent, self._child.process.pid)
                async with asyncio.timeout(_CHANGE_TIMEOUT_S):
                    for seat in (seats := self._seats):
                        if away_s.get(seat.id, 0) >= rules.patience_s(self._dead_after_s, seats, peers):
                            await self.membership.remove(seat.id)
                            seats = [each for each in seats if each != seat]
                            owner = self._owners.get(seat.peer_url, seat.peer_url)
                            log.warning("%s has stayed away, and lost its vote.", owner)
                    if health.leader:
                        await self.membership.finish_removals()
            except (Problem, TimeoutError) as error:  # Often another member has just done the same.
                log.info("Will try a change of members again. %s", str(error) or "It was not answered.")

    async def _keep_timing_syncs(self) -> NoReturn:
        last_s = last_count = 0.0
        recent_s = deque[float](maxlen=_SYNC_TIMES_KEPT)
        while True:
            await asyncio.sleep(_TIME_SYNCS_EVERY_S)
            with contextlib.suppress(Problem):
                total_s, count = self.fitness.metrics.sync_s, self.fitness.metrics.syncs
                if count == last_count:
                    continue
                self.sync_s, last_s, last_count = (total_s - last_s) / (count - last_count), total_s, count
                recent_s.append(self.sync_s)
                self.usual_sync_s = statistics.median_low(recent_s)
                await self.lead.hand_over_if_slow(self.sync_s)

    async def _tend_the_folder(self) -> NoReturn:
        while True:
            await self._disk.renew_receipt()
            try:
                await self._heed_operator()
            except Problem as problem:
                log.warning("Could not yet accept the loss of data: %s", problem.detail)
            await asyncio.sleep(_TEND_EVERY_S)

    async def _audit(self) -> NoReturn:
        """Rests in proportion to this member's own work, which a wait for others is not."""
        while True:
            began, is_new, self._waited_s = _now(), not self._is_checked(), 0.0
            try:
                await self._check_copy()
            except Problem as problem:
                log.warning("Could not finish checking this member's copy: %s", problem.detail)
            worked_s = 0.0 if is_new else _now() - began - self._waited_s
            due = _now() + max(_AUDIT_EVERY_S, worked_s / _AUDIT_DUTY)
            await asyncio.sleep(_WATCH_S)
            while self._is_checked() and _now() < due:
                await asyncio.sleep(_WATCH_S)

    async def _check_copy(self) -> bool:
        """Returns whether every page of this file has by now been compared with another member's."""
        file, is_new, all_match = self._disk.database_inode(), not self._is_checked(), True

        async def compare(probe: Probe, own: Listing) -> None:
            nonlocal all_match
            all_match = all_match and self._disk.database_inode() == file
            if all_match and not await self._compare(probe, own):
                if is_new:  # The page is read again, so that one miss does not undo all the others.
                    if _now() - self._progress_at > _BRIEF_WAIT_S:
                        self._complaints.add("Still waiting for a voter to compare this copy with", "none answers.")
                    raise unavailable("No other member has compared this page.")
                all_match = False

        if self.votes and is_new:
            await self.keyspace.commit([])  # etcd moves the file into place before it reads from it.
        await self.keyspace.audit(compare, hurry=is_new)
        if all_match:
            self._checked_file = file
        return self._is_checked()

    async def _compare(self, probe: Probe, own: Listing) -> bool:
        """Whether another member has the same keys there. Raises `DamagedError` if only others answer.

        etcd builds its index anew from a copy that it is sent. Damage in that file can hide a key from every checksum.
        """
        seat_ids, theirs = {seat.id for seat in self._seats}, None
        names = [name for name, seat in self.peers.heard.items() if seat in seat_ids]
        for name in sorted(names, key=lambda name: self._listing_s.get(name, 0.0)):
            began = _now()
            with contextlib.suppress(Problem):
                theirs = await self.peers.listing(name, probe)
            self._listing_s[name] = _now() - began
            self._waited_s += self._listing_s[name]
            if theirs == own:
                self._progress_at = _now()
                return True
        if theirs is not None:
            others = theirs.keys if theirs.keys != own.keys else "others"
            raise DamagedError(f"This copy has {own.keys} keys in a span, where another member's has {others}.")
        return False

    async def _heed_operator(self) -> None:
        if self._disk.written_off() is not None:
            await self.keyspace.accept_loss(self._disk.accepted_at())
            self._disk.accept_loss.unlink()
            log.warning("The operator has accepted any loss of data.")

    async def _watch(self) -> NoReturn:
        """Raises when this run can do no more good. Stopping is always safe."""
        unanswered = 0
        while True:
            await self._rest(_WATCH_S)
            if seats := await self.listed_seats():
                self._seats, unanswered = seats, 0
            elif self.votes and (unanswered := unanswered + 1) > _MOST_UNANSWERED:
                raise unavailable("etcd has stopped answering.")
            self._statuses = await self.peers.statuses(is_fresh=False)
            if rules.quorum_is_gone(self._seats, self._owners, self._statuses):
                raise unavailable("Too many members have restarted for a quorum to form.")
            heard = {status.seat_id for status in self._statuses.values() if status.serving}
            if unanswered or sum(seat.id not in heard for seat in self._seats) > 1:
                self.rouse()

    def rouse(self) -> None:
        """Something may be wrong, so this member looks more often for a while."""
        self._roused_at = _now()

    async def _rest(self, least_s: float) -> None:
        """For longer while all is well. Raises if etcd has exited, or its copy is damaged."""
        for _ in range(round(_CALM_S / least_s)):
            await asyncio.sleep(least_s)
            self._child.raise_if_exited()
            if self._damage:
                raise self._damage
            if _now() - self._roused_at < 2 * _CALM_S or not self.fitness.commits:
                return


def _now() -> float:
    return asyncio.get_running_loop().time()


async def _until(condition: Callable[[], Awaitable[bool]], what: str) -> None:
    complaints, complain_at = Complaints(log), time.monotonic() + _BRIEF_WAIT_S
    while True:
        try:
            if await condition():
                return
            cause = "See the other members' logs."
        except Problem as problem:
            cause = problem.detail
        if time.monotonic() > complain_at:
            complaints.add(f"Still waiting for {what}", cause)
        await asyncio.sleep(_RETRY_S)
