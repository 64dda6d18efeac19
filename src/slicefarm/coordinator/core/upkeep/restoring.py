"""Recomputing lost slices of ended scans.

Workers are leased the rows of a stand-in: a copy of the scan that is active, lacks those rows, and is never written to
the ledger. A slice with the published digest gets the lost blob's very name, so the next audit finds it like any other
copy. A slice with another digest is an orphan. No record changes either way.
"""

import copy
import math
import sys
from collections import Counter
from collections.abc import Collection

from msgspec.structs import replace

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.leases.failures import Failures
from slicefarm.coordinator.core.leases.leasing import Leasing
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.upkeep.losses import Losses
from slicefarm.model.messages.work import Result

_SCANS_AT_ONCE = 16
_MOST_MISMATCHES = 2
"""With the scan's own engine, the first may be one worker's fault."""


class Restoring:
    def __init__(self, catalog: Catalog, leasing: Leasing, losses: Losses, counters: Counter[str], engine: str) -> None:
        self._stand_ins, self._leasing, self._losses = catalog.restoring, leasing, losses
        self._counters, self._engine = counters, engine
        self._originals: dict[str, Scan] = {}
        """This keeps them in memory, where results look for them."""
        self._mismatches: Counter[str] = Counter()
        self._verdicts: dict[str, str] = {}
        """These two make this leader give up on a scan. The next one tries again."""

    def audited(
        self,
        scan: Scan,
        source: Scan | None,
        lost: Collection[str],
        unreachable: Collection[str],
        lender: Scan | None = None,
        unfound: Collection[str] = (),
    ) -> bool:
        """Notes what the scan lacks, and returns whether slices will be recomputed.

        `source` holds its frames, but for those of `lender`. It is None if either was deleted or lacks its manifest.
        Of the unreachable slices, those that are `unfound` are not waited for.
        """
        gone = [*lost, *unfound]
        rows = {int(slot.removeprefix("slices/")) for slot in gone if slot.startswith("slices/")}
        hindrance, others = "", [other for other in (source, lender) if other and other is not scan]
        if (stand_in := self._stand_ins.get(scan.id)) and stand_in.failures.verdict:
            self._verdicts[scan.id] = stand_in.failures.verdict
        if not source:
            hindrance = (
                "The slices cannot be recomputed, since the scan with their frames was deleted or is out of reach."
            )
        elif len(rows) < len(gone) or any(self._losses.lacks_frames(other.name) for other in others):
            hindrance = "The slices cannot be recomputed without all the frames."
        elif verdict := self._verdicts.get(scan.id):
            hindrance = f"Recomputing failed. {verdict}"
        elif self._mismatches[scan.id] >= _MOST_MISMATCHES:
            hindrance = f"They were made by the engine {scan.header.engine}, and now come out with other bytes. "
            hindrance += f"Re-run {source.name!r}."
        self._losses.found(scan, lost, unreachable, hindrance)
        if not (rows and source and scan.header.ended) or hindrance or self._losses.lacks_frames(source.name):
            self.stop(scan.id)
            return False
        if stand_in:
            self._strike(stand_in, stand_in.unpublished - rows)  # Rows are never added: a worker returns each once.
        elif len(self._stand_ins) < _SCANS_AT_ONCE and all(each.header.phase != "deleted" for each in (scan, *others)):
            self._start(scan, others, rows)
        return True

    def took(self, scan: Scan, result: Result) -> bool:
        """Whether this result is a recomputed slice, and so needs nothing else."""
        if scan.id not in self._mismatches or not (published := scan.published(result.row)):
            return False
        stand_in = self._stand_ins.get(scan.id)
        if published.digest != result.record.digest:
            self._mismatches[scan.id] += 1 if result.engine == scan.header.engine else _MOST_MISMATCHES
            self.stop(scan.id)
        elif stand_in and result.row in stand_in.unpublished:
            self._counters["recomputed_slices"] += 1
            self._strike(stand_in, {result.row})
        return True

    def scan_deleted(self, scan: Scan) -> None:
        self._losses.forget(scan.name)
        for stand_in in list(self._stand_ins.values()):
            if stand_in.id == scan.id or scan in stand_in.sources:
                self.stop(stand_in.id)

    def _start(self, scan: Scan, sources: list[Scan], rows: set[int]) -> None:
        """It goes behind every accepted scan. Awaited rows go straight to the tier, where they must end up."""
        stand_in = copy.copy(scan)
        stand_in.header = replace(scan.header, phase="active", order=sys.maxsize, engine=self._engine)
        stand_in.unpublished, stand_in.awaited = rows, dict.fromkeys(rows, math.inf)
        stand_in.failures, stand_in.declared = Failures(), scan.settings  # Its own engine chose the frames to skip.
        if sources:
            stand_in.borrow_frames(*sources)
        self._stand_ins[scan.id], self._originals[scan.id] = stand_in, scan
        self._mismatches.setdefault(scan.id, 0)

    def _strike(self, stand_in: Scan, rows: set[int]) -> None:
        stand_in.unpublished -= rows
        if not stand_in.unpublished:
            self.stop(stand_in.id)

    def stop(self, scan_id: str) -> None:
        if stand_in := self._stand_ins.pop(scan_id, None):
            self._leasing.revoke(stand_in)
            del self._originals[scan_id]
