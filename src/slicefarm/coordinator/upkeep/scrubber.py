"""Has the archive read again and again, so that a bad copy is mended while the other one is still sound.

Stores do the reading and mending. This side knows what should be there, and so also notices what is missing.
"""

import asyncio
import logging
import random
import time

from slicefarm.blobs.manifests import MANIFEST_MISSING
from slicefarm.blobs.protocol import ArchiveCheck, ArchiveRequest, archive_identity
from slicefarm.coordinator.core.catalog_view import Entry
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.archiving import described, first_batch, size_in
from slicefarm.coordinator.core.upkeep.audits import RETRY_S
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.archive_claim import claim_archive
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.records import MANIFEST_SLOT, blob_name, blob_slot
from slicefarm.net.complaints import Complaints
from slicefarm.net.loops import run_together

log = logging.getLogger(__name__)

_BYTES_PER_S = 50e6
_LEAST_BLOB_BYTES = 100_000
_LEAST_REST_S, _LONGEST_REST_S, _REST_FACTOR = 10.0, 86400.0, 10
_SLOWEST_PASS_FACTOR = 4


class Scrubber:
    def __init__(self, term: Term) -> None:
        self._term, self._farm, self._stores = term, term.farm, term.stores
        self._complaints = Complaints(log)
        term.stores.archive_identity = self._farm.catalog.archive_identity or archive_identity(self._farm.config.secret)
        self._troubled: dict[str, list[str] | None] = dict.fromkeys(self._farm.losses.lost)
        """The blobs that were lost at the last check, by the scan's name. None stands for all."""
        self._rotten: dict[str, set[str]] = {}
        """Those of them that are slices which the archive has, but keeps failing to give. They are recomputed too."""
        self._paced_s = 0.0
        """What this pass has read, in seconds at `_BYTES_PER_S`."""

    def suspect(self, name: str) -> None:
        """A store could not read one of its files."""
        self._troubled.setdefault(name, None)

    async def run(self) -> None:
        if not self._farm.config.archive_dir:
            await self._report_archive_missing()
            await asyncio.Event().wait()
        await self._claim()
        await run_together(self._keep_scrubbing(), self._keep_checking_troubled(), self._keep_mending())

    async def vouches_for(self, name: str, blobs: list[str] | None) -> bool:
        """Whether the archive has just been read, and has two sound copies of these blobs, or of all that it needs."""
        entry = await self._term.entry(name)
        checked = await self._try(name, blobs) and name not in self._troubled
        return bool(checked and entry and entry.header.id not in self._farm.upkeep.archive_troubles)

    async def _report_archive_missing(self) -> None:
        """The ledger may have archived scans, although the configuration names no archive."""
        note = "The leader's configuration has no archive_dir."
        while self._farm.catalog.indexes.archived:
            with self._complaints.noting("Cannot list the archived scans"):
                async for name, header in self._term.history.shuffled("list"):
                    if header.in_archive and (entry := await self._term.entry(name)):
                        self._farm.losses.unreadable(entry.name, False, MANIFEST_SLOT, note)
                        self._term.act()
                return
            await asyncio.sleep(RETRY_S)

    async def _claim(self) -> None:
        if not self._farm.catalog.archive_identity:
            with self._complaints.noting("The archive cannot be used yet"):
                await claim_archive(self._term)

    async def _keep_scrubbing(self) -> None:
        """Scans with one copy go first. The order is otherwise random, so that takeovers starve no scan."""
        while True:
            began, self._paced_s = time.monotonic(), 0.0
            with self._complaints.noting("Cannot list the archived scans"):
                for listed in ("once", "list", "segments"):
                    async for name, header in self._term.history.shuffled(listed):
                        if header.in_archive and not await self._try(name, paced=listed != "once"):
                            await asyncio.sleep(RETRY_S)
            # Time beyond that was spent waiting, for a hung archive or in a pause.
            await _rest(max(began, time.monotonic() - _SLOWEST_PASS_FACTOR * self._paced_s), _LEAST_REST_S)

    async def _keep_checking_troubled(self) -> None:
        while True:
            began = time.monotonic()
            await self._claim()
            with self._complaints.noting("Cannot list the archived scans"):
                await self._suspect_one_if_the_archive_is_gone()
            for name, blobs in list(self._troubled.items()):
                await self._try(name, blobs)
            await _rest(began, RETRY_S, factor=1)

    async def _keep_mending(self) -> None:
        """Copies that could not be made. The cause is usually shared, so a round ends at the first that fails again."""
        troubles = self._farm.upkeep.archive_troubles
        while True:
            with self._complaints.noting("Cannot list the archived scans"):
                archived = [it for it in (await self._term.history.named(list(troubles))).items() if it[1].in_archive]
                for name, header in random.sample(archived, len(archived)):
                    if not await self._try(name, paced=True) or header.id in troubles:
                        break
            await asyncio.sleep(_LEAST_REST_S)

    async def _suspect_one_if_the_archive_is_gone(self) -> None:
        """A pass may be a day away. Checking that scan raises the alarm."""
        farm = self._farm
        if not farm.losses.unreachable and farm.findings.without_archive.keys() >= {*self._term.running_tier()}:
            async for name, header in self._term.history.shuffled("list"):
                if header.in_archive:
                    self.suspect(name)
                    return

    async def _try(self, name: str, only: list[str] | None = None, paced: bool = False) -> bool:
        """Returns whether the check got to its end."""
        try:
            entry = await self._term.entry(name)
            if entry and entry.header.in_archive and (trouble := await self._check_manifest(entry)) is not None:
                await self._check(entry, await self._term.scan(name), only, paced, trouble)
        except Exception as error:  # One scan's error must not end this leader.
            if not isinstance(error, Problem) or error.code != "deleted":
                self._complaints.add("Cannot scrub an archived scan", error)
            return False
        finally:
            self._term.act()
        if not entry or not entry.header.in_archive:
            self._troubled.pop(name, None)
            self._rotten.pop(name, None)
        return True

    async def _check_manifest(self, entry: Entry) -> str | None:
        """None if it is lost. Otherwise what is wrong with one of its copies, if anything."""
        if not (manifest := entry.header.manifest):
            return ""
        if all((check := await self._ask(entry, [blob_name(MANIFEST_SLOT, manifest.digest)])).copies.values()):
            return check.trouble
        try:
            self._farm.upkeep.manifest_doubted(await self._term.scan(entry.name))
        except Problem as problem:
            if problem.code != MANIFEST_MISSING:
                raise
            readable = await self._term.salvage.records(entry.header, self._term.running_tier()[0])
            self._farm.losses.manifest_missing(entry.name, True, readable)
            self._troubled[entry.name] = None
            return None
        self._farm.audits.add(entry.header.id)
        return ""

    async def _check(self, entry: Entry, scan: Stored, only: list[str] | None, paced: bool, trouble: str) -> None:
        farm, lost, forbidden = self._farm, list[str](), dict[str, str]()
        needed = {blob_name(slot, record.digest) for slot, record in scan.records.items()}
        left = sorted(needed.intersection(only or needed), key=lambda it: (it[0], len(it), it))  # As they lie there.
        rotten = self._rotten.get(scan.name, set()).difference(left)
        description = None if only and not left else described(scan)  # A rebuild passes over a folder without it.
        if only:
            await self.collect_from_stores(scan, left)
        if description:
            await self._term.settle()  # A deposed leader would write the description of a scan that is deleted.
        while (left or description) and scan.header.phase != "deleted":
            batch = first_batch(left, size_in(scan))
            largest_bytes = max(map(size_in(scan), batch), default=0)
            check = await self._ask(entry, batch, description, may_skip=True, largest_bytes=largest_bytes)
            left, description = left[len(check.copies) :], None
            rotten.update(blob for blob in check.replaceable if blob.startswith("slices."))
            forbidden |= {blob: why for blob, why in check.forbidden.items() if blob not in rotten}
            lost += [blob for blob, copies in check.copies.items() if not copies]
            trouble = check.trouble or trouble
            if paced:
                pace_s = (
                    2 * sum(max(size, _LEAST_BLOB_BYTES) for size in map(size_in(scan), check.copies)) / _BYTES_PER_S
                )
                self._paced_s += pace_s
                await asyncio.sleep(pace_s)
        if forbidden and scan.header.phase != "deleted":  # All else has been mended by now.
            blob, why = min(forbidden.items())
            self._note_unreachable(entry, blob_slot(blob), why)
            raise unavailable(why)
        if only:  # Another check may have found more meanwhile.
            lost += set(self._troubled.get(scan.name) or ()).difference(only)
        source, lender = await self._term.sources_of(scan) if lost else (scan, None)
        if (volumes := await self._term.series.to_recompute(scan, [*map(blob_slot, lost)])) is None:
            source = None
        if scan.header.phase == "deleted":
            return
        if trouble:
            self._complaints.add("Cannot keep two copies in the archive", trouble)
            farm.upkeep.archiving_tried(scan.id, trouble)
        elif not only:
            farm.upkeep.archiving_tried(scan.id)
            if not scan.header.archived_twice:
                farm.upkeep.scan_archived_twice(scan)
            if not lost and await self._term.manifests.relabel(scan):
                farm.audits.add(scan.id)  # It went by way of a store.
        if not lost and scan.name in farm.losses:
            farm.audits.add(scan.id)  # The stores can let go of the recomputed slices.
        gone, unread = [blob_slot(it) for it in lost if it not in rotten], [*map(blob_slot, rotten.intersection(lost))]
        farm.restoring.audited(scan, source, gone, unread, lender, unread, volumes or {})
        self._rotten.pop(scan.name, None)
        if lost:
            self._troubled[scan.name], self._rotten[scan.name] = lost, rotten
        elif not only or self._troubled.get(scan.name):  # A whole check that is due stays so.
            self._troubled.pop(scan.name, None)

    async def collect_from_stores(self, scan: Stored, lost: list[str]) -> None:
        """They may have recomputed slices, frames that were sent again, or a backup."""
        request = ArchiveRequest(scan.id, lost, None, max(map(size_in(scan), lost), default=0))
        for store in self._term.running_tier():
            with self._complaints.noting(f"Store {store} did not mend the archive"):
                await self._stores.write_to_archive(store, request)

    async def _ask(
        self,
        entry: Entry,
        blobs: list[str],
        description: bytes | None = None,
        may_skip: bool = False,
        largest_bytes: float = 0,
    ) -> ArchiveCheck:
        """Raises a 503, and lists the scan as unreachable, if the archive cannot be read.

        With `may_skip`, blobs that the stores may not read are left to the caller.
        """
        try:
            check = await self._ask_two(ArchiveRequest(entry.header.id, blobs, description, largest_bytes))
            if check.forbidden and not may_skip:
                raise unavailable(min(check.forbidden.values()))
        except Problem as problem:
            self._note_unreachable(entry, blob_slot(blobs[0]) if blobs else MANIFEST_SLOT, problem.detail)
            raise
        finally:
            if entry.header.phase == "deleted":
                self._farm.audits.add(entry.header.id)  # A copy may have been made while its folders were erased.
        if check.mended:
            self._farm.counters["archive_copies"] += check.mended
        return check

    def _note_unreachable(self, entry: Entry, slot: str, why: str) -> None:
        self._farm.losses.unreadable(entry.name, False, slot, why)
        self._farm.restoring.stop(entry.header.id)
        self._troubled[entry.name] = None

    async def _ask_two(self, request: ArchiveRequest) -> ArchiveCheck:
        """One store's bad mount raises no alarm: a second has to agree."""
        *others, last = self._term.running_tier()[:2]
        for store in others:
            with self._complaints.noting(f"Store {store} did not check the archive"):
                if all((check := await self._stores.check_archive(store, request)).copies.values()):
                    return check
        return await self._stores.check_archive(last, request)


async def _rest(began: float, least_s: float, factor: float = _REST_FACTOR) -> None:
    await asyncio.sleep(min(_LONGEST_REST_S, max(least_s, factor * (time.monotonic() - began))))
