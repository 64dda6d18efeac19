"""How stores and coordinators use the ledger."""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NoReturn
from weakref import WeakValueDictionary

import aiohttp
from msgspec.structs import replace

from slicefarm.ledger.marks import MarkFile, kept_mark
from slicefarm.ledger.pager import Pager
from slicefarm.ledger.protocol import (
    FOREIGN_MARK,
    MARK_FILE,
    PAGE_KEYS,
    ROLLED_BACK,
    Admitted,
    Applied,
    Page,
    Reply,
    Request,
    Txn,
)
from slicefarm.ledger.remembering import remembering
from slicefarm.ledger.vetting import machine_of
from slicefarm.model.blocks import Entries
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.moments import LedgerMoment
from slicefarm.model.nodes import Node, Placement
from slicefarm.model.records import LEADER_KEY
from slicefarm.net.calls import node_session
from slicefarm.net.complaints import Complaints
from slicefarm.net.greeter import PADDING
from slicefarm.net.hedging import Hedger
from slicefarm.net.loops import Bell, run_together
from slicefarm.net.rpc import RpcConnection
from slicefarm.net.turns import ON_BEHALF_OF

log = logging.getLogger(__name__)

_RETRY_FOR_S = 2.0
_SHORT_ATTEMPT_S = 0.25
_ELECTION_OVER_S = 1.5
_LONG_ATTEMPT_S = 1.5
_LONGEST_QUEUE_S = 20.0
_CHOOSING_S = 0.35
_PAUSE_S = 0.02
_FOLLOW_EVERY_S = 10.0
"""This caller may be unable to reach the member that the others use."""
_CHECK_MARK_EVERY_S, _CHECK_MAY_WAIT_S = 1.6, 0.4
_MOST_IN_FLIGHT = 128
"""A burst waits here, where waiting is not mistaken for a dead member and answered with retries."""
_MOST_FOR_A_GROUP, _MOST_FOR_CLIENTS = 4, 16
"""So what clients ask can hold up neither the write that keeps the lead, nor another group."""
_BYTES_PER_S = 2e6
_KEYS_PER_S = 4000


@dataclass(frozen=True)
class Outcome:
    succeeded: bool
    values: dict[str, bytes]
    """The keys asked for that exist, as they are after the transaction, whether or not it succeeded."""
    at: Mapping[str, float] = field(default_factory=dict)


class Ledger:
    """Calls may run concurrently and be cancelled. A 503 `Problem` means that the outcome is unknown."""

    def __init__(
        self,
        session: aiohttp.ClientSession,
        urls: list[str],
        caller: str,
        mark_file: MarkFile,
        machine: str | None = None,
        is_node: bool = False,
        is_store: bool = False,
    ) -> None:
        self._urls, self._caller, self._mark_file, self._machine = urls, caller, mark_file, machine
        self._is_node, self._is_store, self._process = is_node, is_store, secrets.randbits(32)
        self._session, self._connections = session, {url: RpcConnection(session, url) for url in urls}
        self._slots = asyncio.Semaphore(_MOST_IN_FLIGHT)
        self._slots_of_clients = asyncio.Semaphore(_MOST_FOR_CLIENTS)
        self._slots_of_groups = WeakValueDictionary[str, asyncio.Semaphore]()
        self._member = urls[0]
        self._choosing = asyncio.Lock()
        self._pings = Hedger(least_delay_s=_PAUSE_S)
        self._round, self._stays_until = 0, 0.0
        self._latency_s, self._served_at = 0.0, -math.inf
        self.gathers_s = 0.0
        """The last addition was answered so long before the next can be made."""
        self.watching: Callable[[float], contextlib.AbstractContextManager[object]] = contextlib.nullcontext
        """Around each attempt, with how long the ledger may hold it."""
        self._alarm_logged = self._is_stranger = False
        self._standing_changed, self._complaints = Bell(), Complaints(log)

    @property
    def last_call(self) -> LedgerMoment:
        return self._mark_file.mark.token, self._mark_file.mark.stamp

    @property
    def attended(self) -> Mapping[str, int]:
        return self._mark_file.attended

    @property
    def is_in_touch(self) -> bool:
        return time.monotonic() - self._served_at < 3 * _CHECK_MARK_EVERY_S

    @property
    def disk_hangs(self) -> bool:
        """Then this caller can confirm no write."""
        return self._mark_file.hangs

    def follow(self, urls: list[str]) -> None:
        """Members have moved. Each keeps its place in the list."""
        self._connections = {url: RpcConnection(self._session, url) for url in urls} | self._connections
        self._member, self._urls = urls[self._urls.index(self._member)], urls

    async def transact(
        self,
        *,
        expect: Mapping[str, bytes | None] = {},
        put: Mapping[str, bytes] = {},
        delete_prefixes: Sequence[str] = (),
        read: Sequence[str] = (),
        may_wait_s: float = 0,
        at: Mapping[str, float] = {},
    ) -> Outcome:
        """Writes all or nothing: all if every key in `expect` has exactly that value, None meaning absent.

        A retry may find the first attempt's own writes and report failure, so tell by the values read.
        No attempt lands after the call has returned an outcome.
        With `may_wait_s`, the ledger holds the call for up to that long, to let it share the cost of another's commit.
        """
        txn = Txn(
            expect=dict(expect), put=dict(put), delete_prefixes=list(delete_prefixes), read=list(read), at=dict(at)
        )
        applied = await self._apply(txn, may_wait_s)
        return Outcome(applied.succeeded, applied.values, applied.at)

    async def add(
        self,
        entries: dict[str, Entries],
        expect: Mapping[str, bytes | None],
        at: Mapping[str, float] = {},
        may_wait_s: float = 0,
        claim: Mapping[str, bytes] = {},
    ) -> dict[str, Entries] | None:
        """Adds entries to blocks, and returns those that it found in their place. None if `expect` or `claim` fails.

        A retry may find the first attempt's own entries, and an attempt that was given up may still land.
        Here `may_wait_s` counts towards the pause in which the ledger gathers the next additions.
        Unlike other writes, it may be confirmed to anyone only after `keep_mark`.
        """
        applied = await self._apply(Txn(expect=dict(expect), add=entries, claim=dict(claim), at=dict(at)), may_wait_s)
        if applied.rival is not None and applied.rival < len(self._urls) and time.monotonic() > self._stays_until:
            self._member, self._stays_until = self._urls[applied.rival], time.monotonic() + _FOLLOW_EVERY_S
        self.gathers_s = applied.gathers_s
        return applied.taken if applied.succeeded else None

    async def keep_mark(self) -> None:
        """For the writes so far. Nothing else could show that a revert has lost them."""
        await self._mark_file.keep(self._mark_file.mark.stamp)

    async def read_prefix(self, prefix: str, start: str = "", may_wait_s: float = 0) -> dict[str, bytes]:
        """Sees every write that ended before the call. Each page is one transaction; the whole is not a snapshot."""
        found, pager, start = dict[str, bytes](), Pager(PAGE_KEYS), start or prefix

        async def read(limit: int) -> dict[str, bytes]:
            return (await self._apply(Txn(page=Page(prefix, start, limit)), may_wait_s)).values

        while True:
            page, limit = await pager.read(read)
            found |= page
            if len(page) < limit:
                return found
            start = max(page) + "\0"

    async def first_key(self, prefix: str, start: str) -> str | None:
        return min((await self._apply(Txn(page=Page(prefix, start, 1)))).values, default=None)

    async def require_served(self) -> None:
        """Raises unless the ledger serves this node now. Until then, a leader's word may rest on a wrong disk."""
        await self.transact()

    async def keep_checking_mark(self, tell_trouble: Callable[[str], None] = lambda _: None) -> NoReturn:
        """For a node that may have no other cause to call, and so could not show that the ledger has gone backwards.

        It tells why calls fail, from the second in a row, and tells an empty text once one works.
        """
        has_failed = False
        while True:
            rest_s = _CHECK_MARK_EVERY_S
            try:
                await self.transact(may_wait_s=_CHECK_MAY_WAIT_S)
            except Problem as problem:
                tell_trouble(problem.detail if has_failed else "")
                has_failed = True
                if problem.code == "unavailable":  # A ledger that starts waits for this call.
                    rest_s = _PAUSE_S
            else:
                tell_trouble("")
                has_failed = False
            await asyncio.sleep(rest_s)

    async def run_unless_refused(self, loop: Callable[[], Coroutine[Any, Any, None]]) -> NoReturn:
        """Stops the loop for as long as this caller's mark is from another history."""

        async def until(is_stranger: bool) -> None:
            while self._is_stranger != is_stranger:
                await self._standing_changed.wait()

        while True:
            await run_together(loop(), until(is_stranger=True))
            await until(is_stranger=False)

    async def aclose(self) -> None:
        for connection in self._connections.values():
            await connection.aclose()

    async def _apply(self, txn: Txn, may_wait_s: float = 0) -> Applied:
        began = time.monotonic()
        if (group := ON_BEHALF_OF.get()) is None:
            return await self._persist(txn, began, may_wait_s)
        async with (
            self._slots_of_groups.setdefault(group, asyncio.Semaphore(_MOST_FOR_A_GROUP)),
            self._slots_of_clients,
        ):
            return await self._persist(txn, began, may_wait_s)

    async def _persist(self, txn: Txn, began: float, may_wait_s: float) -> Applied:
        work_s = txn.checked_size() / _BYTES_PER_S + txn.key_count() / _KEYS_PER_S
        failure, was_hasty = "Too many calls are waiting for it.", False
        while True:
            async with self._slots:
                async with self._choosing:
                    member = self._member
                if (waited_s := time.monotonic() - began) > _RETRY_FOR_S + 2 * work_s and not was_hasty:
                    raise unavailable(f"The ledger cannot be reached. {failure}")
                # A slow ledger always gets a long attempt, however the time before it was spent.
                was_hasty = (timeout_s := self._timeout_s(waited_s)) < _LONG_ATTEMPT_S
                mark = self._mark_file.mark
                request = Request(
                    caller=self._caller,
                    floor=mark.stamp,
                    token=mark.token,
                    admitted=mark.admitted,
                    seen=mark.seen,
                    may_wait_s=max(0.0, may_wait_s - waited_s),
                    process=self._process,
                    round=self._round,
                    replicated=len(self._urls) > 1,
                    machine=self._machine,
                    is_node=self._is_node,
                    is_store=self._is_store,
                    is_fresh=self._served_at == -math.inf,
                    txn=txn,
                )
                try:
                    reply = await self._attempt(
                        member, request, timeout_s + work_s + request.may_wait_s * (not txn.add)
                    )
                except Problem as problem:
                    self._raise_if_final(problem)
                    await self._give_up(member, request)
                    failure = problem.detail
                    await asyncio.sleep(_PAUSE_S)
                    continue
            if isinstance(reply, Applied):
                if reply.stamp > mark.stamp:
                    mark.stamp, mark.token = reply.stamp, reply.token
                if mark.stamp:
                    self._mark_file.attend(mark.token, mark.stamp)
                mark.seen = max(mark.seen, reply.seen)
                self._note_standing(is_stranger=False)
                self._served_at = time.monotonic()
                if txn.delete_prefixes or txn.put.keys() - {LEADER_KEY}:
                    await self.keep_mark()
                return reply
            if isinstance(reply, Admitted):
                failure = f"This node's disk is slow to save its {MARK_FILE!r}."
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(_RETRY_FOR_S):
                        await self._mark_file.admit(reply.token)
            else:
                self._round = max(self._round, reply.round)

    async def _give_up(self, member: str, request: Request) -> None:
        """Concurrent calls that fail together move on by one member and one round, not by many.

        Attempts cannot overlap, but pings can. So no attempt is spent on a silent member while another answers.
        """
        self._round = max(self._round, request.round + 1)
        async with self._choosing:
            place = self._urls.index(self._member)
            if self._member == member and (others := self._urls[place + 1 :] + self._urls[:place]):
                self._member = others[0]
                candidates = [*sorted(others, key=self._pings.suspects), member]
                with contextlib.suppress(Problem, TimeoutError):
                    async with asyncio.timeout(_CHOOSING_S):
                        (self._member,) = await self._pings.ask(candidates, self._ping, 0)

    async def _ping(self, member: str) -> None:
        try:
            await self._connections[member].call("/ping", PADDING, type(None), 2 * _CHOOSING_S)
        except Problem as problem:
            raise unavailable(problem.detail) from problem

    def _timeout_s(self, waited_s: float) -> float:
        """Short while another member, or a new leader, may do better. After that the ledger may just be slow."""
        if len(self._urls) == 1:
            return _RETRY_FOR_S
        if waited_s > _ELECTION_OVER_S:
            return _LONG_ATTEMPT_S
        return self._short_attempt_s

    @property
    def _short_attempt_s(self) -> float:
        return min(_SHORT_ATTEMPT_S + 2 * self._latency_s, _LONG_ATTEMPT_S)

    async def _attempt(self, member: str, request: Request, timeout_s: float) -> Reply:
        began = time.monotonic()
        with self.watching(request.may_wait_s):
            reply = await (self._call_patiently if request.txn.add else self._call)(member, request, timeout_s)
        if request.txn.add or not request.may_wait_s:
            self._latency_s += (time.monotonic() - began - self._latency_s) / 4
        return reply

    async def _call(self, member: str, request: Request, timeout_s: float) -> Reply:
        return await self._connections[member].call("/txn", request, Reply, timeout_s)  # type: ignore[arg-type]

    async def _call_patiently(self, member: str, request: Request, timeout_s: float) -> Reply:
        """Additions queue at their member, so one is late only if an empty transaction gets no answer there either.

        Callers that left a member for being busy would have the others fail its compare-and-sets, and it theirs.
        """

        async def while_served() -> NoReturn:
            while True:
                await asyncio.sleep(timeout_s)
                await self._call(member, replace(request, txn=Txn(), may_wait_s=0), self._short_attempt_s)

        return await run_together(self._call(member, request, timeout_s + _LONGEST_QUEUE_S), while_served())

    def _raise_if_final(self, problem: Problem) -> None:
        if problem.code == ROLLED_BACK and not self._alarm_logged:
            self._alarm_logged = True
            log.critical("%s", problem.detail, extra={"event": ROLLED_BACK})
        if problem.code == FOREIGN_MARK:  # It goes on to the other members, so that each knows of it.
            self._complaints.add("The ledger refuses this node", problem)
            self._note_standing(is_stranger=True)
        elif problem.status == 401:  # That member is as good as down. Passed on, this would blame a client's token.
            self._complaints.add("A ledger member refuses this node", problem)
        elif problem.status == 422:  # The transaction has been checked, so that member speaks another protocol.
            self._complaints.add("A ledger member is not understood. Does it run another release?", problem)
        elif problem.code != "unavailable":
            raise problem

    def _note_standing(self, is_stranger: bool) -> None:
        if is_stranger != self._is_stranger:
            self._is_stranger = is_stranger
            self._standing_changed.ring()


@contextlib.asynccontextmanager
async def open_ledger(config: ClusterConfig, node: Node, seen_from: Placement = "tier") -> AsyncIterator[Ledger]:
    """The ledger as `node` sees it. Nothing is sent until the first call."""

    def urls() -> list[str]:
        return [config.url(member, seen_from) for member in config.membership.ledgers]

    is_node = any(each.name == node.name and each.role != "ledger" for each in config.nodes)
    machine, is_store = machine_of(config, node), node.name in config.membership
    async with (
        kept_mark(Path(node.data_dir) / MARK_FILE, node.name) as mark_file,
        remembering(config.membership, Path(node.data_dir)),
        node_session(config) as session,
        contextlib.aclosing(Ledger(session, urls(), node.name, mark_file, machine, is_node, is_store)) as ledger,
    ):
        with config.membership.watched(lambda: ledger.follow(urls())):
            yield ledger
