"""Judging a caller's mark against the ledger's lineage, whichever back end holds it.

A mark that the ledger does not hold means that one of the two is on a wrong disk. If the ledger merely ends before the
mark, it has gone backwards. Otherwise it is one disk's word against another's, and the caller is a *stranger*. It alone
is refused, until a stranger on a second machine shows that the fault is the ledger's.

Only marks show that a ledger has gone backwards, so a new generation looks at those of all running nodes first.
One whose disks were put back from a copy waits for those that are down too.
"""

import logging
import time
from collections.abc import Callable
from typing import Protocol

import msgspec

from slicefarm.ledger.lineage import BEYOND_ALL_STAMPS, Ancestor, Lineage
from slicefarm.ledger.protocol import ACCEPTER, Request, foreign_mark
from slicefarm.model.config import ClusterConfig, Node
from slicefarm.model.errors import unavailable
from slicefarm.net.complaints import Complaints

_REMEMBERED_S = 8.0
"""A stranger keeps calling every member. One that has stopped may have been given its right disk."""
_ALL_CALL_WITHIN_S, _ALL_START_WITHIN_S = 2.0, 10.0


class BackEnd(Protocol):
    def lineage(self) -> Lineage:
        """Raises a 503 unless it serves."""

    async def last_stamp(self, callers: list[str]) -> int:
        """The highest that any of them was given. Raises if the alarm is on."""


class MarkJudge:
    def __init__(self, config: ClusterConfig, back_end: BackEnd, clock: Callable[[], float] = time.monotonic) -> None:
        self._back_end, self._clock, self._complaints = back_end, clock, Complaints(logging.getLogger(__name__))
        self._machines = {node.name: machine_of(config, node) for node in [*config.coordinators, *config.stores]}
        self._has_one_disk = not config.uses_etcd
        self._strangers: dict[str, tuple[float, str | None]] = {}
        """When each last called, and its machine."""
        self._roll_call = _RollCall("", 0)

    async def vetted(self, request: Request) -> Request:
        """The request for the back end, which raises the alarm if it never gave out the floor. Refuses a stranger."""
        lineage, caller = self._back_end.lineage(), request.caller
        ancestor = lineage.ancestor(request.token) if request.token != lineage.token else None
        is_held = request.token == lineage.token or request.floor <= (ancestor.last_stamp if ancestor else 0)
        if is_held and not await self._is_from_a_trial(request, lineage, ancestor):
            self._strangers.pop(caller, None)
            await self._await_the_others(request, lineage)
            return request
        last_stamp = await self._back_end.last_stamp([caller, ACCEPTER])
        if ancestor is None or last_stamp > ancestor.last_stamp:
            self._strangers[caller] = (now := self._clock()), self._machines.get(caller, request.machine)
            if len({machine for at, machine in self._strangers.values() if machine and now - at < _REMEMBERED_S}) < 2:
                self._complaints.add(f"Refusing {caller}", refusal := foreign_mark(caller))
                raise refusal
        return msgspec.structs.replace(request, floor=BEYOND_ALL_STAMPS)

    async def _is_from_a_trial(self, request: Request, lineage: Lineage, ancestor: Ancestor | None) -> bool:
        """The ledger has been elsewhere, and has served this name since, which the node itself knows nothing of."""
        if not (request.floor and ancestor and lineage.went_elsewhere_after(ancestor)):
            return False
        last_stamp = await self._back_end.last_stamp([request.caller])
        return ancestor.last_stamp < last_stamp <= lineage.ancestors[-1].last_stamp

    async def _await_the_others(self, request: Request, lineage: Lineage) -> None:
        if self._roll_call.token != (token := lineage.token):
            self._roll_call = _RollCall(token, self._clock())
        roll_call = self._roll_call
        if roll_call.is_over or not (request.is_node or request.caller in self._machines):
            return
        roll_call.heard.add(request.caller)
        missing = [name for name in self._machines if name not in roll_call.heard]
        has_waited = self._clock() - roll_call.began > self._patience_s(roll_call.heard, lineage)
        if request.token != token and missing:  # With this token, another member has ended it.
            unheard = f"Not yet heard: {', '.join(missing[:5])}."
            if not has_waited:
                await self._back_end.last_stamp([request.caller])  # An alarm is the better answer.
                raise unavailable(
                    "The ledger has just started, and waits to hear from other nodes that it has not gone backwards. "
                    + unheard
                )
            if await self._is_unproven(lineage):
                refusal = unavailable(
                    "The ledger's files were copied or changed from outside, as by a restore or `chown -R`, and only "
                    f"the nodes' marks can show that it lacks no write. {self._remedy(missing)} {unheard}"
                )
                self._complaints.add("Serving no node", refusal)
                raise refusal
        roll_call.is_over = True

    def _remedy(self, missing: list[str]) -> str:
        if strangers := [name for name in missing if name in self._strangers]:
            return (
                f"That of {strangers[0]} is from a history which it lacks. Unless that node is on a wrong disk, put "
                "the newest ledger disks back."
            )
        return (
            "Start every store and coordinator. If one is gone for good, start it on an empty data_dir, or take it out "
            "of the configuration and restart the ledger."
        )

    async def _is_unproven(self, lineage: Lineage) -> bool:
        """Since its disks were put back, no node has been served and no loss accepted. That outlasts restarts."""
        stamps = [each.last_stamp for each in lineage.ancestors if each.is_put_back]
        return bool(stamps) and await self._back_end.last_stamp([*self._machines, ACCEPTER]) <= stamps[-1]

    def _patience_s(self, heard: set[str], lineage: Lineage) -> float:
        """Nodes that are down are hardly waited for, unless one mark is all that speaks for SQLite's only disk."""
        is_alone = self._has_one_disk and len(heard) < 2 and lineage.ancestors
        return _ALL_START_WITHIN_S if is_alone else _ALL_CALL_WITHIN_S


def machine_of(config: ClusterConfig, node: Node) -> str | None:
    """None for a coordinator alone, whose host may be a second address of any machine."""
    if len({each.host for each in config.nodes}) == 1:
        return node.name
    return {store.host: store.failure_domain for store in config.stores}.get(node.host)


class _RollCall(msgspec.Struct):
    token: str
    began: float
    heard: set[str] = set()
    is_over: bool = False
