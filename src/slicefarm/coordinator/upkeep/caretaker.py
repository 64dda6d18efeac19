"""Runs upkeep for one term, and gives each queued scan its turn. No scan has two turns at once."""

import asyncio
import logging
import traceback
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import NoReturn

from slicefarm.coordinator.core.upkeep.audits import RETRY_S, Outcome
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.archiver import Archiver
from slicefarm.coordinator.upkeep.auditor import Auditor
from slicefarm.coordinator.upkeep.drainer import Drainer
from slicefarm.coordinator.upkeep.eraser import Eraser
from slicefarm.coordinator.upkeep.expirer import keep_expiring
from slicefarm.coordinator.upkeep.scrubber import Scrubber
from slicefarm.coordinator.upkeep.surveyor import IDLE_S, Surveyor
from slicefarm.coordinator.upkeep.tombstones import keep_spreading_tombstones, learn_of_later_deletions
from slicefarm.model.errors import Problem
from slicefarm.model.records import Header
from slicefarm.net.complaints import Complaints
from slicefarm.net.loops import Bell, run_together

log = logging.getLogger(__name__)

_AUDITS_AT_ONCE, _TINY_AUDITS_AT_ONCE, _IN_ARCHIVE_AT_ONCE = 4, 64, 2
_STORES_FOR_AN_AUDIT = 3
"""A scan lies on few stores, so a larger cluster is repaired by more audits at once."""
_RETRY_AN_ERROR_S = 10.0

_Work = Callable[[str, Header], Awaitable[Outcome]]


class Caretaker:
    def __init__(self, term: Term) -> None:
        self._term, self._farm, self._complaints = term, term.farm, Complaints(log)
        self.surveyor, self.scrubber, self.archiver = Surveyor(term), Scrubber(term), Archiver(term)
        self.auditor, self.eraser = Auditor(term, self.scrubber), Eraser(term, self.scrubber)
        self.drainer = Drainer(term, self.surveyor, self.auditor.hand_over_folder)

    async def run(self) -> None:
        while not self._farm.staffing.admitting:  # Stores are still reporting in.
            await asyncio.sleep(IDLE_S)
        await learn_of_later_deletions(self._term)
        await run_together(
            self.surveyor.run(),
            self.drainer.run(),
            self.scrubber.run(),
            self._keep_giving_turns(),
            keep_spreading_tombstones(self._term),
            keep_expiring(self._term),
        )

    async def _keep_giving_turns(self) -> NoReturn:
        """The archive may hang, so its work has turns of its own."""
        audits, fleet, busy, ended = self._farm.audits, self._farm.fleet, Counter[int](), Bell()
        lanes = [
            (audits.begin_next, self.on_stores, _AUDITS_AT_ONCE),
            (audits.begin_tiny, self.on_stores, _TINY_AUDITS_AT_ONCE),
            (audits.begin_in_archive, self.in_archive, _IN_ARCHIVE_AT_ONCE),
        ]

        async def take(lane: int, scan_id: str, work: _Work) -> None:
            await self.take(scan_id, work)
            busy[lane] -= 1
            ended.ring()

        async with asyncio.TaskGroup() as turns:
            while True:
                for lane, (begin, work, at_once) in enumerate(lanes):
                    while busy[lane] < max(at_once, (lane == 0) * len(fleet.stores) // _STORES_FOR_AN_AUDIT) and (
                        scan_id := begin(fleet.now_s)
                    ):
                        busy[lane] += 1
                        turns.create_task(take(lane, scan_id, work))
                await ended.wait(IDLE_S)

    async def take(self, scan_id: str, work: _Work) -> None:
        """A turn that has begun. An id that the ledger lacks is not ours to touch."""
        outcome = Outcome()
        try:
            for name, header in (await self._term.history.named([scan_id])).items():
                outcome = await work(name, header)
        except Problem as problem:
            if problem.code != "deleted":
                self._complaints.add("An audit failed, and will be tried again", f"{scan_id}: {problem}")
            outcome = Outcome(again_in_s=RETRY_S if problem.status != 500 else _RETRY_AN_ERROR_S, at_risk=None)
        except Exception:  # It would end this leader, and then each of the next.
            self._complaints.add("An audit met an error. Please report it", f"{scan_id}: {traceback.format_exc()}")
            outcome = Outcome(again_in_s=_RETRY_AN_ERROR_S, at_risk=None)
        self._farm.audits.finished(scan_id, outcome, self._farm.fleet.now_s)

    async def on_stores(self, name: str, header: Header) -> Outcome:
        farm = self._farm
        if header.on_stores:
            may_move = farm.fleet.draining & farm.fleet.stores.keys() or farm.balancing.is_moving(header.id)
            empty = () if farm.audits.awaits_repair(header.id) else farm.fleet.unlikely_to_hold(header.id)
            if header.ended and not may_move and await self.surveyor.is_whole(name, header, empty):
                farm.findings.lacks_no_copy(name)
                return Outcome()
            return await self.auditor.audit(name)
        farm.findings.lacks_no_copy(name)
        if not header.in_archive:
            self.archiver.forget(header)
            return await self.eraser.erase_deleted(name, header)
        if farm.audits.is_repair(header.id):
            self.scrubber.suspect(name)
        if name in farm.losses and farm.fleet.draining:
            await self.auditor.hand_over_folder(header.id)
        if farm.config.archive_dir:
            farm.audits.add_in_archive(header.id, erasing=not farm.audits.waits_for_archive(header.id))
        return Outcome()

    async def in_archive(self, name: str, header: Header) -> Outcome:
        if header.on_stores:
            return await self.archiver.archive(name, header)
        if header.in_archive:
            return await self.eraser.free_stores(name, header, just_checked=self.archiver.forget(header))
        return await self.eraser.erase_from_archive(name, header) if self._farm.config.archive_dir else Outcome()
