"""Which callers the ledger serves, going by their marks, whichever back end holds it.

A mark that the ledger does not hold means that one of the two is on a wrong disk. If the ledger merely ends before the
mark, it has gone backwards. Otherwise it is one disk's word against another's, and the caller is a *stranger*. It alone
is refused, until a stranger on a second machine shows that the fault is the ledger's.

A ledger that holds the mark may have gone on elsewhere since. So it admits a node only as `attendance` allows.

Only marks show that a ledger has gone backwards, so a new generation looks at those of all running nodes first.
One whose disks were put back from a copy waits for those that are down too.

A snapshot leaves no trace, so every new generation waits for its `witnesses`. They may have shared the snapshot. But
every frame and slice needs stores on two machines, so after a *cold start*, which no node has run through, it also
waits for all of those but one.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Iterable, Sequence
from typing import Protocol

import msgspec

from slicefarm.ledger import attendance, witnesses
from slicefarm.ledger.attendance import Stamps
from slicefarm.ledger.lineage import BEYOND_ALL_STAMPS, Ancestor, Lineage
from slicefarm.ledger.protocol import (
    ACCEPTER,
    EXCUSED,
    Admitted,
    Applied,
    Reply,
    Request,
    Txn,
    foreign_mark,
    unproven_history,
)
from slicefarm.ledger.witnesses import Witnesses
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.nodes import Node
from slicefarm.net.complaints import Complaints

_REMEMBERED_S = 8.0
"""A node that is refused keeps calling every member. One that has stopped may have been given its right disk."""
_ALL_CALL_WITHIN_S, _ALL_START_WITHIN_S = 2.0, 10.0


class BackEnd(Protocol):
    def lineage(self) -> Lineage:
        """Raises a 503 unless it serves."""

    async def stamps(self) -> Stamps:
        """Raises if the alarm is on."""

    async def apply(self, request: Request) -> Reply:
        """Raises the alarm if it never gave out the floor."""


class _Applicant(msgspec.Struct):
    process: int
    first_stamp: int
    """The ledger's last when this node began to ask."""
    began: float
    asked: float


class _Generation(msgspec.Struct):
    """What this member has seen of one."""

    token: str
    began: float
    heard: set[str] = set()
    shown: set[str] = set()
    """Those whose marks it holds. One whose disk hangs gets no further."""
    is_cold: bool = True
    is_open: bool = False
    """The roll call is over."""
    applicants: dict[str, _Applicant] = {}
    noted: set[tuple[str, bool]] = set()
    """No more notes are due for a request with such a `token` and `is_store`."""
    has_changed: bool = False
    witnesses: Witnesses = msgspec.field(default_factory=Witnesses)


class Vetter:
    def __init__(self, config: ClusterConfig, back_end: BackEnd, clock: Callable[[], float] = time.monotonic) -> None:
        self._back_end, self._clock, self._complaints = back_end, clock, Complaints(logging.getLogger(__name__))
        self._config = config
        self._list_nodes()
        self._has_one_disk = not config.uses_etcd
        self._strangers: dict[str, tuple[float, str | None]] = {}
        """When each last called, and its machine."""
        self._generation = _Generation("", 0)

    def _list_nodes(self) -> None:
        config, members = self._config, self._config.membership
        self._stores = {node.name: machine_of(config, node) for node in members.values()}
        self._machines = {node.name: machine_of(config, node) for node in members.coordinators} | self._stores
        self._listed_for = members.digest

    async def apply(self, request: Request) -> Reply:
        if self._listed_for != self._config.membership.digest:
            self._list_nodes()
        lineage = self._back_end.lineage()
        if request.token != lineage.token:
            ancestor = lineage.ancestor(request.token)
            if max(request.floor, request.seen) > (ancestor.last_stamp if ancestor else 0):
                await self._refuse_if_lone_stranger(request, ancestor)
                return await self._apply_in(lineage, msgspec.structs.replace(request, floor=BEYOND_ALL_STAMPS))
        self._strangers.pop(request.caller, None)
        if self._generation.token != lineage.token:
            self._generation = _Generation(lineage.token, self._clock())
        generation = self._generation
        if not (request.is_node or request.caller in self._machines):
            return await self._apply_in(lineage, request)
        if request.token != lineage.token:  # Otherwise it has been through all this, perhaps at another member.
            if request.admitted != lineage.token:
                return await self._admit(request, lineage, generation)
            await self._await_the_others(request, lineage, generation)
        generation.is_open = True
        return await self._serve(request, lineage, generation)

    async def _serve(self, request: Request, lineage: Lineage, generation: _Generation) -> Reply:
        if not generation.witnesses.is_surely_one(request.caller, now := self._clock()):
            await self._make_a_witness(request.caller, lineage, generation)
        if request.token != lineage.token:
            await self._take_notes(request, lineage, generation)
        if not generation.has_changed and (note := attendance.note_before(request.txn, lineage.token)):
            await self._note(note, lineage)
            generation.has_changed = True
        reply = await self._apply_in(lineage, request)
        if isinstance(reply, Applied):
            generation.witnesses.served(request.caller, now, max(reply.stamp, reply.seen))
            if generation.witnesses.begins_round(self._clock()):
                with contextlib.suppress(Problem):  # The next round tries again.
                    notes = generation.witnesses.excuses_due(self._machines, await self._back_end.stamps())
                    await asyncio.gather(*(self._note(note, lineage) for note in notes))
        return reply

    async def _make_a_witness(self, caller: str, lineage: Lineage, generation: _Generation) -> None:
        if note := witnesses.note_of_return(caller, stamps := await self._back_end.stamps()):
            await self._note(note, lineage)
            stamps = await self._back_end.stamps()
        # A witness that cannot be admitted has lost its mark, and may be waiting for this very node.
        doubted = {name for name, it in generation.applicants.items() if self._clock() - it.asked < _REMEMBERED_S}
        if awaited := {*generation.witnesses.awaited_for(caller, self._machines, stamps)} - doubted:
            raise unavailable(
                f"{caller} has been away, and the ledger waits for one of the nodes that it served meanwhile. "
                + _start_or_excuse(awaited)
            )

    async def _apply_in(self, lineage: Lineage, request: Request) -> Reply:
        if self._back_end.lineage().token != lineage.token:
            raise unavailable("The ledger has restarted meanwhile.")
        return await self._back_end.apply(request)

    async def _refuse_if_lone_stranger(self, request: Request, ancestor: Ancestor | None) -> None:
        caller, stamps = request.caller, await self._back_end.stamps()
        if ancestor is None or _last(stamps, [caller, ACCEPTER]) > ancestor.last_stamp:
            self._strangers[caller] = (now := self._clock()), self._machines.get(caller, request.machine)
            if len({machine for at, machine in self._strangers.values() if machine and now - at < _REMEMBERED_S}) < 2:
                self._complaints.add(f"Refusing {caller}", refusal := foreign_mark(caller))
                raise refusal

    async def _admit(self, request: Request, lineage: Lineage, generation: _Generation) -> Admitted:
        caller, stamps, now = request.caller, await self._back_end.stamps(), self._clock()
        generation.shown.add(caller)
        applicant = generation.applicants.get(caller)
        if applicant is None or applicant.process != request.process or now - applicant.asked > _REMEMBERED_S:
            applicant = generation.applicants[caller] = _Applicant(request.process, _last(stamps, stamps), now, now)
        applicant.asked = now
        present = {name for name in self._machines if name != caller and stamps.get(name, 0) > applicant.first_stamp}
        if (doubt := attendance.doubt(request, lineage, stamps, present, self._stores)) is None:
            del generation.applicants[caller]
            return Admitted(lineage.token)
        generation.heard.add(caller)  # The ledger lacks none of its writes, so the others need not wait for it.
        if now - applicant.began < _ALL_START_WITHIN_S:
            raise unavailable(f"The ledger waits for other nodes before it serves {caller}: {doubt}.")
        self._complaints.add(f"Refusing {caller}", refusal := unproven_history(caller, doubt))
        raise refusal

    async def _take_notes(self, request: Request, lineage: Lineage, generation: _Generation) -> None:
        if (kind := (request.token, request.is_store)) not in generation.noted:
            notes = attendance.notes_due(request, lineage, await self._back_end.stamps())
            await asyncio.gather(*(self._note(note, lineage) for note in notes))
            generation.noted.add(kind)

    async def _note(self, note: str, lineage: Lineage) -> None:
        await self._apply_in(lineage, Request(caller=note, floor=0, round=0, txn=Txn()))

    async def _await_the_others(self, request: Request, lineage: Lineage, generation: _Generation) -> None:
        generation.heard.add(request.caller)
        generation.is_cold &= request.is_fresh
        missing = [name for name in self._machines if name not in generation.heard]
        if generation.is_open or not missing:
            return
        has_waited = self._clock() - generation.began > self._patience_s(generation.heard, lineage)
        unheard = f"Not yet heard: {', '.join(missing[:5])}."
        stamps = await self._back_end.stamps()  # An alarm is the better answer.
        if not has_waited:
            raise unavailable(
                "The ledger has just started, and waits to hear from other nodes that it has not gone backwards. "
                + unheard
            )
        if self._is_unproven([each for each in lineage.ancestors if each.is_put_back], stamps):
            remedy = self._blame_stranger(missing) or (
                "Start every store and coordinator. If one is gone for good, start it on an empty data_dir, or take it "
                "out of the configuration and restart the ledger. "
            )
            refusal = unavailable(
                "The ledger's files were copied or changed from outside, as by a restore or `chown -R`, and only "
                f"the nodes' marks can show that it lacks no write. {remedy}{unheard}"
            )
            self._complaints.add("Serving no node", refusal)
            raise refusal
        if self._is_unproven(lineage.ancestors, stamps):
            awaited = {name for name in missing if witnesses.is_witness(name, stamps)}
            if not generation.is_cold and self._may_be_long_dead(awaited - generation.shown, lineage, stamps):
                awaited.clear()
            started_at = lineage.ancestors[-1].last_stamp
            stores = {name for name in missing if name in self._stores and stamps.get(EXCUSED + name, 0) <= started_at}
            if generation.is_cold and self._config.membership.machines(stores) > 1:
                awaited |= stores
            if awaited := awaited - generation.shown:
                refusal = unavailable(
                    "The ledger has restarted, and only the nodes' marks can show that it lacks no write. "
                    + self._blame_stranger(sorted(awaited))
                    + _start_or_excuse(awaited)
                )
                self._complaints.add("Serving no node", refusal)
                raise refusal

    def _may_be_long_dead(self, absent: set[str], lineage: Lineage, stamps: Stamps) -> bool:
        """0.9.0 excused nobody, and one machine that fell silent before the others must not stop its upgrade."""
        last_call, machines = _last(stamps, self._machines), {self._machines[name] or name for name in absent}
        is_one_failure = len(machines) == 1 and _last(stamps, absent) < last_call
        return is_one_failure and not witnesses.were_kept(last_call, lineage, stamps)

    def _blame_stranger(self, missing: list[str]) -> str:
        if strangers := [name for name in missing if name in self._strangers]:
            return (
                f"That of {strangers[0]} is from a history which it lacks. Unless that node is on a wrong disk, "
                "put the newest ledger disks back. "
            )
        return ""

    def _is_unproven(self, doubted: Sequence[Ancestor], stamps: Stamps) -> bool:
        """Since the last of these, no node has been served and no loss accepted. That outlasts restarts."""
        return bool(doubted) and _last(stamps, [*self._machines, ACCEPTER]) <= doubted[-1].last_stamp

    def _patience_s(self, heard: set[str], lineage: Lineage) -> float:
        """Nodes that are down are hardly waited for, unless one mark is all that speaks for SQLite's only disk."""
        is_alone = self._has_one_disk and len(heard) < 2 and lineage.ancestors
        return _ALL_START_WITHIN_S if is_alone else _ALL_CALL_WITHIN_S


def machine_of(config: ClusterConfig, node: Node) -> str | None:
    """None for a coordinator alone, whose host may be a second address of any machine."""
    if len({each.host for each in config.nodes}) == 1:
        return node.name
    return {store.host: config.membership.machine_of(name) for name, store in config.membership.items()}.get(node.host)


def _start_or_excuse(names: Iterable[str]) -> str:
    return f"Start those that are down, or run `slicefarm serve-without`. Not yet heard: {', '.join(sorted(names))}."


def _last(stamps: Stamps, callers: Iterable[str]) -> int:
    return max((stamps.get(caller, 0) for caller in callers), default=0)
