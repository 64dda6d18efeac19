"""Counts the scans that each draining store is still needed for, and seals it. Audits do the moving.

A drain waits only for data that the records rely on, or that may be the last copy of something. So wherever a store
cannot say what it holds, the records say it.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import NoReturn

from slicefarm.blobs.protocol import UNREADABLE
from slicefarm.coordinator.core.upkeep.draining import is_needed_for_frames
from slicefarm.coordinator.core.upkeep.planner import unknown_among
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.surveyor import SCANS_A_PAGE, Surveyor
from slicefarm.model.errors import Problem
from slicefarm.model.messages.stores import DRAINS_VALID_S
from slicefarm.model.records import Header
from slicefarm.model.segments import outer_id
from slicefarm.net.complaints import Complaints

log = logging.getLogger(__name__)

_LOOK_AT_DRAINS_S = DRAINS_VALID_S
"""From one look to the next, every store comes to know of a drain."""


@dataclass
class _Reliance:
    """The scans that may rely on a store that cannot list them, for one silence during one stage of one drain."""

    occasion: tuple[int, float, bool]
    first_survey: int
    """The number of the first that began on this occasion."""
    names: set[str] | None = None
    handed_over: set[str] = field(default_factory=set)


class Drainer:
    def __init__(self, term: Term, surveyor: Surveyor, hand_over: Callable[[str, bool], Awaitable[bool]]) -> None:
        self._hand_over = hand_over
        self._term, self._farm, self._stores, self._surveyor = term, term.farm, term.stores, surveyor
        self._complaints = Complaints(log)
        self._reliances: dict[str, _Reliance] = {}
        self._moving: dict[str, list[str]] = {}

    async def run(self) -> NoReturn:
        fleet = self._farm.fleet
        while True:
            for name, store in list(fleet.stores.items()):
                left, drain_changes = None, store.drain_changes
                if name in fleet.draining and (store.lost or fleet.is_up(name)):
                    with self._complaints.noting(f"Cannot see what {name} still holds"):
                        left = await self._left_on(name)
                store.scans_to_move = left if store.drain_changes == drain_changes else None
            await asyncio.sleep(_LOOK_AT_DRAINS_S)

    async def _left_on(self, store: str) -> list[str] | None:
        """A scan has moved only once its audit is over, since it gets a new manifest after the last copy has left.

        One whose manifest is missing gets no new one, and its audits may follow each other without a gap.
        """
        farm, moving = self._farm, await self._term.history.headers(self._moving.get(store, []))
        if (held := await self._count(store)) is None:
            return None
        unsettled = {name for name, header in moving.items() if header.on_stores and farm.audits.is_pending(header.id)}
        self._moving[store] = sorted(held.keys() | {name for name in unsettled if not farm.losses.lacks_manifest(name)})
        for header in held.values():
            farm.audits.add(header.id, routine=True)
        return self._moving[store] + [f"blobs/{each} (unknown to the ledger)" for each in await self._unknown_on(store)]

    async def _unknown_on(self, store: str) -> list[str]:
        """No audit moves these folders. They stay, and count until two other machines have all their blobs."""
        farm, left = self._farm, list[str]()
        reliance = self._reliances.get(store)
        for scan_id in await self._still_needed(farm.forgotten.on(store)):
            if not reliance:
                await self._hand_over(scan_id, False)
            elif scan_id in reliance.handed_over:
                continue
            elif await self._hand_over(scan_id, True) and self._alone_is_unheard(store, scan_id):
                reliance.handed_over.add(scan_id)
                continue
            left.append(scan_id)
        return left

    async def _still_needed(self, folders: list[str]) -> list[str]:
        """A rebuild may have brought their scans back, and those may have been archived or deleted since."""
        headers = (await self._term.history.named({*folders, *map(outer_id, folders)})).values() if folders else ()
        archived, deleted = (
            {it.id for it in headers if it.in_archive},
            {it.id for it in headers if it.phase == "deleted"},
        )
        return [each for each in folders if each not in archived and outer_id(each) not in deleted]

    def _alone_is_unheard(self, store: str, scan_id: str) -> bool:
        """Otherwise both copies of some blob in that folder may be out of reach."""
        fleet, holders = self._farm.fleet, self._farm.forgotten.holders_of(scan_id)
        unheard = [each for each in holders & fleet.stores.keys() if fleet.stores[each].lost or each in self._reliances]
        return fleet.members.machines([store, *unheard]) < 2

    async def _count(self, name: str) -> dict[str, Header] | None:
        """One of the tier is sealed only once it seems empty, so that until then it can stand in for another."""
        fleet = self._farm.fleet

        async def look() -> dict[str, Header] | None:
            held = None if fleet.stores[name].lost else await self._held_by(name)
            return await self._relying_on(name) if held is None else held

        may_stand_in = fleet.stores[name].node.zone == "tier" and name not in self._farm.catalog.sealed
        if may_stand_in and ((held := await look()) != {} or is_needed_for_frames(name, fleet)):
            return held or None
        return await look() if await self._seal(name) else None

    async def _seal(self, name: str) -> bool:
        """Whether no new record can name the store from now on, so that a count of its scans stays true.

        The first wait lets writes that began before the drain be committed. After the second, none begins on the store.
        """
        catalog, store = self._farm.catalog, self._farm.fleet.stores[name]
        if name not in catalog.sealed:
            drain_changes = store.drain_changes
            await self._term.settle()
            await asyncio.sleep(_LOOK_AT_DRAINS_S)
            is_still_wanted = name in catalog.draining and store.drain_changes == drain_changes
            if is_still_wanted and not is_needed_for_frames(name, self._farm.fleet):
                self._farm.upkeep.store_emptied(name)
                await self._term.settle()
                await asyncio.sleep(_LOOK_AT_DRAINS_S)
        await self._term.settle()
        return name in catalog.sealed

    async def _held_by(self, store: str) -> dict[str, Header] | None:
        """A pack with nothing but bytes that no line describes has no copy to move. It stays until its scan is erased.

        Telling them apart costs the store a read of each index, so that stops at the first page with a copy.
        A folder that cannot be read counts while its scan may rely on it. None if no folder can even be listed.
        """
        try:
            scan_ids = await self._stores.list_scans(store)
        except Problem:
            return None
        self._reliances.pop(store, None)
        handed, summaries = self._farm.findings.handed_over, dict[str, str]()
        for start in range(0, len(scan_ids), SCANS_A_PAGE):
            page = await self._stores.summarise(store, scan_ids[start : start + SCANS_A_PAGE])
            summaries |= {each: "" if told == handed.get(each, {}).get(store) else told for each, told in page.items()}
            if set(summaries.values()) - {"", UNREADABLE}:
                break
        held = await self._term.history.named(folders := [each for each in scan_ids if summaries.get(each) != ""])
        self._farm.forgotten.listed({store: unknown_among(folders, held)})
        return {
            name: header
            for name, header in held.items()
            if summaries.get(header.id) != UNREADABLE
            or (header.on_stores and (name in self._farm.losses or await self._may_rely(name, header, store)))
        }

    async def _relying_on(self, name: str) -> dict[str, Header] | None:
        """It cannot say what it holds. A survey tells which scans are not whole without it, and their records why."""
        store, surveyor, history = self._farm.fleet.stores[name], self._surveyor, self._term.history
        occasion = store.drain_changes, store.heard_s * store.lost, name in self._farm.catalog.sealed
        if not (reliance := self._reliances.get(name)) or reliance.occasion != occasion:
            reliance = self._reliances[name] = _Reliance(occasion, surveyor.surveys_begun + 1)
            self._farm.audits.survey_due = True
        survey, doubted = surveyor.latest
        if survey < reliance.first_survey:
            return None
        headers = await history.headers(list(doubted if reliance.names is None else reliance.names))
        relying = {scan: header for scan, header in headers.items() if await self._may_rely(scan, header, name)}
        if occasion[1] != store.heard_s * store.lost:
            return None  # It is back, so a scan may have been whole only with it.
        reliance.names, losses = set(relying), self._farm.losses
        # Whatever a scan lacks may be there with no record to say so, also if the scan has been archived since.
        return relying | await history.headers([*losses.lost, *losses.unreachable])

    async def _may_rely(self, name: str, header: Header, store: str) -> bool:
        """A record stops naming a holder only when an audit has found a copy on another."""
        if not header.on_stores or self._farm.audits.awaits_repair(header.id):
            return header.on_stores
        if header.ended and await self._surveyor.is_whole(name, header):  # That spares loading it.
            return False
        try:
            await self._term.look_for_frames(scan := await self._term.scan(name))
        except Problem as problem:
            return problem.code != "deleted"
        return any(store in record.holders for record in scan.blobs.values())
