"""Judging a caller's mark against the ledger's lineage, whichever back end holds it.

A mark that the ledger does not hold means that one of the two is on a wrong disk. If the ledger merely ends before the
mark, it has gone backwards. Otherwise it is one disk's word against another's, and the caller is a *stranger*. It alone
is refused, until a stranger on a second machine shows that the fault is the ledger's.
"""

import logging
import time
from typing import Protocol

import msgspec

from slicefarm.ledger.lineage import Lineage
from slicefarm.ledger.protocol import ACCEPTER, Request, foreign_mark
from slicefarm.model.config import ClusterConfig
from slicefarm.net.complaints import Complaints

_REMEMBERED_S = 8.0
"""A stranger keeps calling every member. One that has stopped may have been given its right disk."""
_BEYOND_ALL_STAMPS = 1 << 62


class BackEnd(Protocol):
    def lineage(self) -> Lineage:
        """Raises a 503 unless it serves."""

    async def last_stamp(self, callers: list[str]) -> int:
        """The highest that any of them was given. Raises if the alarm is on."""


class MarkJudge:
    def __init__(self, config: ClusterConfig, back_end: BackEnd) -> None:
        self._back_end, self._complaints = back_end, Complaints(logging.getLogger(__name__))
        hosts = {node.name: node.host for node in [*config.coordinators, *config.stores]}
        self._machines = hosts if len({node.host for node in config.nodes}) > 1 else {}
        self._strangers_seen_at: dict[str, float] = {}

    async def vetted(self, request: Request) -> Request:
        """The request for the back end, which raises the alarm if it never gave out the floor. Refuses a stranger."""
        lineage, caller = self._back_end.lineage(), request.caller
        ancestor = lineage.ancestor(request.token) if request.token != lineage.token else None
        if request.token == lineage.token or request.floor <= (ancestor.last_stamp if ancestor else 0):
            self._strangers_seen_at.pop(caller, None)
            return request
        last_stamp = await self._back_end.last_stamp([caller, ACCEPTER])
        if ancestor is None or last_stamp > ancestor.last_stamp:
            self._strangers_seen_at[caller] = now = time.monotonic()
            recent = [name for name, at in self._strangers_seen_at.items() if now - at < _REMEMBERED_S]
            if len({self._machines.get(name, name) for name in recent}) < 2:
                self._complaints.add(f"Refusing {caller}", refusal := foreign_mark(caller))
                raise refusal
        return msgspec.structs.replace(request, floor=_BEYOND_ALL_STAMPS)
