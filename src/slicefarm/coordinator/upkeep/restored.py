"""What an audit does when the stores or the archive know more of a scan than the ledger, which is from a backup."""

import asyncio
import logging
from collections.abc import Mapping

from slicefarm.blobs.protocol import (
    Listing,
)
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan_values import build_scan
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.archiving import has_more_of
from slicefarm.coordinator.core.upkeep.repair import Repairs
from slicefarm.coordinator.salvage import WENT_FURTHER
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.scrubber import Scrubber
from slicefarm.model.errors import Problem
from slicefarm.model.labels import Label
from slicefarm.model.records import Header, blob_name
from slicefarm.model.segments import is_inner
from slicefarm.model.sidecars import is_sidecar
from slicefarm.net.complaints import Complaints

log = logging.getLogger(__name__)


class Restored:
    def __init__(self, term: Term, scrubber: Scrubber) -> None:
        self._term, self._farm, self._scrubber, self._complaints = term, term.farm, scrubber, Complaints(log)

    async def archived(self, header: Header) -> set[str] | None:
        return await self._term.salvage.archived(header) if self._farm.config.archive_dir else set()

    async def adopt_from_archive(self, scan: Stored, archived: set[str], unarchived: set[str], had_ended: bool) -> bool:
        """It was archived after the ledger's backup was taken. No store's copy goes before the archive is read.

        Returns False, with nothing changed, if the archive has more of it and no manifest that agrees with the ledger.
        So it does if the archive does not take what the stores have got since, which is `unarchived`.
        """
        if (scan.header.is_series or is_inner(scan.id)) and await self._term.salvage.went_further(scan, {}, archived):
            self._complaints.add(WENT_FURTHER, scan.name)
            return False
        has_more = has_more_of(scan, archived)
        found = await self._as_archived(scan, archived) if has_more or not scan.header.ended else None
        ended = found if has_more else scan
        if self._farm.catalog.in_memory(scan.id) is not scan:
            return True  # Deleted meanwhile.
        if not ended or not scan.agrees_with(ended):
            return False
        if had_ended or not (scan.header.ended or ended.lacks_slices or scan.header.is_series):
            if unarchived:
                await self._scrubber.collect_from_stores(scan, sorted(unarchived))
                return not unarchived.isdisjoint(await self.archived(scan.header) or ())
            self._farm.upkeep.scan_found_in_archive(scan, ended)
            self._scrubber.suspect(scan.name)
        else:
            if found and scan.agrees_with(found) and isinstance(scan, Queued):
                self._farm.upkeep.checks_found(scan, found.checks.stored)
            self._farm.lifecycle.scan_cancelled(scan)  # The next round knows of every frame that was saved meanwhile.
        self._term.act()
        return True

    async def _as_archived(self, scan: Stored, archived: set[str]) -> Stored | None:
        values = await self._term.salvage.archived_manifest(scan.header, archived)
        header = label.header if (label := Label.found_in(values or {})) else scan.header
        return await asyncio.to_thread(build_scan, scan.name, header, values) if values else None

    async def spare_for_rebuild(self, scan: Stored, repairs: Repairs, listings: Mapping[str, Listing]) -> set[str]:
        """What looks like orphans may have been saved after the ledger's backup. If so, it stays, and is returned."""
        if orphans := {blob for dropped in repairs.drops.values() for blob in dropped if not is_sidecar(blob)}:
            orphans -= {blob_name(slot, record.digest) for slot, record in scan.blobs.items()}
        is_all_known = scan.header.phase == "complete" and not (scan.header.is_series or is_inner(scan.id))
        try:
            if not orphans or is_all_known or not await self._term.salvage.went_further(scan, listings):
                return set()
            if scan.header.phase == "deleted":  # Its own manifest is further than that.
                return set()
            self._complaints.add(WENT_FURTHER, scan.name)
        except Problem:  # Repair need not wait for a manifest.
            repairs.unproven = True
        for dropped in repairs.drops.values():
            dropped[:] = [blob for blob in dropped if blob not in orphans]
        return orphans
