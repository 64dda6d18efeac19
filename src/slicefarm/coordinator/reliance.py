"""Which scans still rely on a draining store that is down. It cannot say what it holds, but their records can."""

import math
import time
from collections.abc import AsyncIterator

from slicefarm.blobs.client import Stores
from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.core.upkeep.repair import has_layout
from slicefarm.coordinator.term import Term
from slicefarm.model.errors import Problem
from slicefarm.model.records import Header

_SCANS_A_PAGE = 250
_REST_FACTOR, _LONGEST_REST_S = 10, 60.0


class Reliance:
    """For one silence of one store, during one drain."""

    def __init__(self, term: Term, stores: Stores, store: str) -> None:
        self._term, self._farm, self._stores, self._store = term, term.farm, stores, store
        self._broadcast = Broadcast(term.farm.fleet)
        self._relying: dict[str, Header] = {}
        self._look_at_all_at = -math.inf

    async def scans(self) -> dict[str, Header]:
        """By name. Only a look at every scan can find that there is none."""
        if self._relying:
            self._relying = await self._among(await self._term.history.headers(list(self._relying)))
            self._look_at_all_at = -math.inf
        if not self._relying and (began := time.monotonic()) >= self._look_at_all_at:
            await self._term.settle()  # The lists have every accepted scan then.
            found = [await self._among(page) async for page in self._pages()]
            self._relying = {name: header for page in found for name, header in page.items()}
            self._look_at_all_at = time.monotonic() + min(_LONGEST_REST_S, _REST_FACTOR * (time.monotonic() - began))
        # Whatever a scan lacks may be there with no record to say so, also if the scan has been archived since.
        losses = self._farm.losses
        return self._relying | await self._term.history.headers([*losses.lost, *losses.unreachable])

    async def _pages(self) -> AsyncIterator[dict[str, Header]]:
        page = dict[str, Header]()
        async for name, header in self._term.history.newest_first():
            page[name] = header
            if len(page) == _SCANS_A_PAGE:
                yield page
                page = {}
        yield page

    async def _among(self, headers: dict[str, Header]) -> dict[str, Header]:
        """An ended scan that is whole on the other stores need not be loaded."""
        scan_ids, relying = [header.id for header in headers.values()], {}
        answers, _ = await self._broadcast.ask("summarise scans", lambda s: self._stores.summarise(s, scan_ids))
        answers.pop(self._store, None)
        for name, header in headers.items():
            is_whole = header.ended and has_layout(header, answers, self._stores.members)
            if header.on_stores and not is_whole and await self._may_rely(name, header):
                relying[name] = header
        return relying

    async def _may_rely(self, name: str, header: Header) -> bool:
        """A record stops naming a holder only when an audit has found a copy on another."""
        if self._farm.audits.awaits_repair(header.id):
            return True
        try:
            await self._term.look_for_frames(scan := await self._term.scan(name))
        except Problem as problem:
            return problem.code != "deleted"
        return any(self._store in record.holders for record in scan.blobs.values())
