"""Keeps looking at what the stores and the archive have, and tells the planner. It decides only when to look."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import NoReturn

from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.core.fleet import STORE_LOST_S
from slicefarm.coordinator.core.upkeep.layouts import has_layout
from slicefarm.coordinator.core.upkeep.planner import unknown_among
from slicefarm.coordinator.core.upkeep.repair import has_rivals, holders_lacking, holders_of
from slicefarm.coordinator.term import Term
from slicefarm.model.records import ENDED_PREFIX, Header, ListName
from slicefarm.net.complaints import Complaints
from slicefarm.net.loops import run_together

log = logging.getLogger(__name__)

SCANS_A_PAGE = 250
IDLE_S = 0.1
_REST_FACTOR, _ALERT_REST_FACTOR = 50, 4
"""Each kind of look rests so many times as long as it took."""
_SHORT_REST_S, _LONG_REST_S, _REST_S_A_SCAN = 1.0, 15.0, 0.04
"""The number of scans bounds a rest, since a look may have waited through a pause."""


class Surveyor:
    def __init__(self, term: Term) -> None:
        self._term, self._farm, self._stores, self._planner = term, term.farm, term.stores, term.farm.planner
        self._complaints, self._broadcast = Complaints(log), Broadcast(term.farm.fleet)
        self._all_told = True
        """Whether all stores answered the last request for summaries."""
        self.surveys_begun = 0
        self.latest: tuple[int, set[str]] = 0, set()
        """The number of the last complete survey, and the names of the scans that it did not find whole."""

    async def run(self) -> None:
        audits, planner = self._farm.audits, self._planner

        def after_a_survey(took_s: float) -> float:
            # Waiting for a store that does not answer is no work to rest from, and a bad disk may get worse.
            longest_s = self._longest_rest_s("stored") if self._all_told and not planner.troubled else _LONG_REST_S
            return 0 if audits.survey_due else min(longest_s, max(_SHORT_REST_S, _REST_FACTOR * took_s))

        def after_folders(took_s: float) -> float:
            return min(self._longest_rest_s("list"), max(_LONG_REST_S, _REST_FACTOR * took_s))

        def after_running_scans(took_s: float) -> float:
            factor = _ALERT_REST_FACTOR if planner.is_alert else _REST_FACTOR
            return min(_LONG_REST_S, factor * max(IDLE_S, took_s))

        await run_together(
            self._keep_looking("the stored scans", self.survey, after_a_survey),
            self._keep_looking("the folders", self._look_at_all_folders, after_folders),
            self._keep_looking("the running scans", self.look_at_running_scans, after_running_scans),
        )

    async def _keep_looking(
        self, subject: str, look: Callable[[], Awaitable[None]], rest_s: Callable[[float], float]
    ) -> NoReturn:
        while True:
            began = time.monotonic()
            if self._farm.audits.impasses:
                self._farm.upkeep.look_for_room()
            with self._complaints.noting(f"Cannot look at {subject} just now"):
                await look()
            self._term.act()
            ended = time.monotonic()
            await asyncio.sleep(IDLE_S)
            while time.monotonic() - ended < rest_s(ended - began):
                await asyncio.sleep(IDLE_S)

    def _longest_rest_s(self, listed: ListName) -> float:
        return _LONG_REST_S + _REST_S_A_SCAN * self._farm.catalog.indexes.listed(listed)

    async def survey(self) -> None:
        """Of all stored scans, the newest first. It ends early if another falls due."""

        async def until_due() -> None:
            while not self._farm.audits.survey_due:
                await asyncio.sleep(IDLE_S)

        self.surveys_begun += 1
        try:
            await run_together(self._survey(was_due=self._planner.survey_begun()), until_due())
        finally:
            self._planner.survey_ended(is_complete=self.latest[0] == self.surveys_begun)

    async def _survey(self, was_due: bool) -> None:
        catalog, page = self._farm.catalog, dict[str, Header]()
        doubted = {scan.name for scan in catalog.running.values()}
        if was_due:
            await self._term.settle()  # The lists have every accepted scan then.
        async for name, header in self._term.history.newest_first():
            if header.id in catalog.running:  # An active one is missing there if it cannot be loaded.
                doubted.add(name)
            else:
                page[name] = header
            if len(page) == SCANS_A_PAGE:
                doubted |= await self._compare(page)
                page = {}
        if page:
            doubted |= await self._compare(page)
        if was_due:
            await self.look_at_folders()
            async for _, header in self._term.history.indexed(ENDED_PREFIX):
                if not header.on_stores:  # Its values have yet to leave the ledger.
                    self._farm.audits.add(header.id, routine=True)
        self.latest = self.surveys_begun, doubted

    async def _compare(self, headers: dict[str, Header]) -> set[str]:
        had_all_told, (summaries, self._all_told) = self._all_told, await self.summarise(*headers.values())
        if had_all_told and not self._all_told:
            await asyncio.sleep(STORE_LOST_S)  # If that store has just stopped, another survey is about to be due.
            return await self._compare(headers)
        return self._planner.scans_summarised(headers, summaries)

    async def summarise(self, *headers: Header, empty: Iterable[str] = ()) -> tuple[dict[str, dict[str, str]], bool]:
        scan_ids = [header.id for header in headers]
        presumed = dict.fromkeys(empty, dict.fromkeys(scan_ids, ""))
        return await self._broadcast.ask("summarise scans", lambda it: self._stores.summarise(it, scan_ids), presumed)

    async def is_whole(self, name: str, header: Header, empty: Iterable[str] = ()) -> bool:
        """Whether this ended scan is as an audit left it. Asking costs far less than another audit."""
        if not header.layout or self._planner.has_work(name, header):
            return False
        summaries, all_told = await self.summarise(header, empty=empty)
        return all_told and has_layout(header, summaries, self._stores.members, self._farm.fleet.draining)

    async def look_at_running_scans(self) -> None:
        """They change all the time, so no layout can stand for them. A store that fails is asked only once."""
        silent = set[str]()
        for scan in list(self._farm.catalog.running.values()):
            if scan.records and not self._farm.audits.is_pending(scan.id):
                with self._complaints.noting("Cannot check a running scan's copies", Exception):
                    records = scan.records.copy()
                    likely = {*self._stores.members.in_zone("tier")} - self._farm.fleet.unlikely_to_hold(scan.id)
                    others = self._stores.members.keys() - holders_of(records) - likely
                    listings, failed = await self._broadcast.list_scan(self._stores, scan.id, but=silent | others)
                    silent |= failed
                    lacking = await asyncio.to_thread(holders_lacking, records, listings)
                    self._planner.running_scan_listed(scan, lacking, silent)
                    if await asyncio.to_thread(has_rivals, records, listings):
                        self._farm.audits.add(scan.id)

    async def _look_at_all_folders(self) -> None:
        """The archive comes last, since it may hang."""
        if not self._farm.audits.surveying:
            await self.look_at_folders()
        if self._farm.config.archive_dir:
            await self.look_at_archive()

    async def look_at_folders(self) -> None:
        folders, _ = await self._broadcast.ask("list its scans", self._stores.list_scans)
        headers = await self._term.history.named(ids := set[str]().union(*folders.values()))
        ids -= await self._term.series.claim_folders(unknown_among(ids, headers))
        self._planner.stores_listed({store: ids.intersection(some) for store, some in folders.items()}, headers)

    async def look_at_archive(self) -> None:
        names = await self._stores.list_archive(self._term.running_tier()[0])
        self._planner.archive_listed(names, await self._term.history.named(names))
