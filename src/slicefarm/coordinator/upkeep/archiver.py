"""Moves ended scans to the archive, a round at a time.

The order keeps it safe: write every blob, have another machine check it and make its second copy, see that all are
still there, settle that in the ledger, and only then let the eraser free the stores. A new leader checks again what it
finds in place.
"""

import asyncio
import logging
import random

from slicefarm.blobs.protocol import ARCHIVE_DESCRIPTION, ArchiveRequest
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.archiving import (
    MOST_BUNDLED,
    MOST_FILES,
    Batch,
    described,
    has_more_of,
    plan_batches,
    size_in,
)
from slicefarm.coordinator.core.upkeep.audits import RETRY_S, Outcome
from slicefarm.coordinator.salvage import WENT_FURTHER
from slicefarm.coordinator.term import Term
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.records import Header, blob_name

log = logging.getLogger(__name__)


class Archiver:
    def __init__(self, term: Term) -> None:
        self._term, self._farm, self._stores = term, term.farm, term.stores
        self._checked: dict[str, set[str]] = {}
        """The slots that are safe in the archive, for each scan that is on its way there."""
        self._inherited: dict[str, set[str]] = {}
        """The blobs that an earlier leader left there. They go straight to the check, or each would be read twice."""
        self._finished: dict[str, bool] = {}

    async def archive(self, name: str, header: Header) -> Outcome:
        if not self._farm.planner.belongs_in_archive(header):
            return Outcome()
        scan = await self._term.scan(name)
        if not scan.header.archive:
            self._farm.upkeep.archiving_requested(scan, "archive_after_s")
        if not scan.compacted:
            self._farm.audits.add(scan.id)
            return Outcome(RETRY_S)
        await self._term.settle()  # Or a deletion under the next leader would not know to clear the archive.
        return Outcome(0 if await self.take_a_round(scan) else RETRY_S)

    async def take_a_round(self, scan: Stored) -> bool:
        """For a scan whose records are all known. Returns whether it got any further."""
        checked = self._checked.setdefault(scan.id, set())
        try:
            if len(checked) < len(scan.records):
                await self._copy_some(scan, checked)
            else:
                await self._finish(scan, checked)
        except Problem as problem:
            if self._farm.upkeep.archive_troubles.get(scan.id) != problem.detail:
                log.warning("Cannot archive %r yet. %s", scan.name, problem, extra={"event": "archive_failing"})
            self._farm.upkeep.archiving_tried(scan.id, problem.detail)
            return False
        self._farm.upkeep.archiving_tried(scan.id)
        return True

    def forget(self, header: Header) -> bool:
        """It is archived or deleted. Returns whether this leader has just had every blob read back from the archive."""
        self._checked.pop(header.id, None)
        self._inherited.pop(header.id, None)
        if header.phase == "deleted":  # The scrubber looks after an archived scan's troubles.
            self._farm.upkeep.archiving_tried(header.id)
        return self._finished.pop(header.id, False)

    async def _copy_some(self, scan: Stored, checked: set[str]) -> None:
        left = {slot: record for slot, record in scan.records.items() if slot not in checked}
        stores = self._term.running_tier()
        failure = unavailable("What is left has no copy in the tier just now, or no second machine can check it.")
        if scan.id not in self._inherited:
            self._inherited[scan.id] = set(await self._stores.list_archived_blobs(stores[0], scan.id))
        inherited = self._inherited[scan.id]

        async def copy(batch: Batch) -> None:
            nonlocal failure
            slots = {blob_name(slot, left[slot].digest): slot for slot in batch.slots}
            unwritten = [blob for blob in slots if blob not in inherited]
            largest = max(map(size_in(scan), batch.slots))
            try:
                await self._stores.write_to_archive(batch.writer, ArchiveRequest(scan.id, unwritten, None, largest))
                check = await self._stores.check_archive(
                    batch.checker, ArchiveRequest(scan.id, [*slots], None, largest)
                )
                inherited.difference_update(check.copies)
                if check.trouble:
                    raise unavailable(check.trouble)
                checked.update(slots[blob] for blob, copies in check.copies.items() if copies == 2)
                failure = unavailable(
                    f"{batch.checker} does not find what {batch.writer} was to write. Is archive_dir mounted on both?"
                )
            except Problem as problem:
                failure = problem
                inherited.difference_update(slots)  # The file system may have been replaced by an empty one.

        before = len(checked)
        most = MOST_BUNDLED if self._farm.config.s3_access else MOST_FILES
        batches = plan_batches(left, self._farm.fleet.members, stores, size_in(scan), random.Random(), most)
        await asyncio.gather(*map(copy, batches))
        if len(checked) == before:
            raise failure

    async def _finish(self, scan: Stored, checked: set[str]) -> None:
        blobs = {slot: blob_name(slot, record.digest) for slot, record in scan.records.items()}
        stores = self._term.running_tier()
        if has_more_of(scan, await self._stores.find_in_archive(stores[0], scan.id)):
            raise unavailable("The archive has more of this scan than the ledger knows, so its scan.json is kept.")
        salvage = self._term.salvage
        if scan.header.phase != "complete" and await salvage.went_further(scan, await salvage.listings(scan.header)):
            if scan.header.phase == "deleted":  # Its own manifest is further than that.
                return
            raise unavailable(f"{WENT_FURTHER}.")
        if trouble := (
            await self._stores.check_archive(stores[0], ArchiveRequest(scan.id, [], described(scan)))
        ).trouble:
            raise unavailable(trouble)
        # The first checks may be hours old, and the file system replaced since. Readers will be sent to any store.
        listings = await asyncio.gather(*(self._stores.list_archived_blobs(store, scan.id) for store in stores))
        checked -= {slot for slot, blob in blobs.items() if not any(blob in listing for listing in listings)}
        written = {ARCHIVE_DESCRIPTION, *blobs.values()}
        if blind := [store for store, listing in zip(stores, listings, strict=True) if written - listing]:
            raise unavailable(
                f"{', '.join(sorted(blind))} cannot see all that was written. "
                "A mount that caches listings catches up by itself. If this lasts, is archive_dir mounted there?"
            )
        await self._term.manifests.write_for_archive(scan)
        if scan.header.phase != "deleted":
            self._farm.upkeep.scan_archived_twice(scan)
        self._farm.upkeep.scan_archived(scan)
        self._finished[scan.id] = True
