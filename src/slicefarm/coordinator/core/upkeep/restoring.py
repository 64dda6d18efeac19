"""Recomputing lost slices of ended scans.

Workers are leased the rows of a stand-in: a copy of the scan that is active, lacks those rows, and is never written to
the ledger. A slice with the published digest gets the lost blob's very name, so the next audit finds it like any other
copy. A slice with another digest is an orphan. No record changes either way.
"""

import copy
import math
import sys
from collections import Counter
from collections.abc import Collection, Mapping
from typing import Any

from msgspec.structs import replace

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.leases.failures import Failures
from slicefarm.coordinator.core.leases.leasing import Leasing
from slicefarm.coordinator.core.leases.pacing import Pacing
from slicefarm.coordinator.core.leases.staffing import Staffing
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.scan_values import link_rerun
from slicefarm.coordinator.core.series.volume import Volume
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.losses import Losses
from slicefarm.engine.probe import PREVIOUS
from slicefarm.model.messages.work import Result
from slicefarm.model.old_formats import predates_sectors
from slicefarm.model.segments import outer_id
from slicefarm.model.steps import engine_with, with_found, without_steps

SCANS_AT_ONCE = 16
_MOST_MISMATCHES = 2
"""With the scan's own engine, the first may be one worker's fault."""
_WITHOUT_STEPS_S = 600.0
"""After so long, the workers are asked again for steps that they lacked."""


class Restoring:
    def __init__(
        self, catalog: Catalog, leasing: Leasing, losses: Losses, counters: Counter[str], staffing: Staffing
    ) -> None:
        self._stand_ins, self._leasing, self._losses = catalog.restoring, leasing, losses
        self._counters, self._staffing = counters, staffing
        self._originals: dict[str, Scan] = {}
        """This keeps them in memory, where results look for them."""
        self._mismatches: Counter[str] = Counter()
        self._verdicts: dict[str, str] = {}
        """These two make this leader give up on a scan. The next one tries again."""
        self._lacks_steps_until_s: dict[str, float] = {}

    def audited(
        self,
        scan: Stored,
        source: Stored | None,
        lost: Collection[str],
        unreachable: Collection[str],
        lender: Stored | None = None,
        unfound: Collection[str] = (),
        volumes: Mapping[Volume, Volume] = {},
    ) -> bool:
        """Notes what the scan lacks, and returns whether slices will be recomputed.

        `source` holds its frames, but for those of `lender`. It is None if either was deleted or lacks its manifest.
        Of the unreachable slices, those that are `unfound` are not waited for.
        A segment is recomputed by way of its `volumes`, each of which comes with a twin that has its frames.
        """
        gone = [*lost, *unfound]
        rows = {int(slot.removeprefix("slices/")) for slot in gone if slot.startswith("slices/")}
        hindrance, others = "", [other for other in (source, lender) if other and other is not scan]
        others += [keeper for twin in volumes.values() for keeper in twin.keepers]
        for stand_in in self._standing_in_for(scan.id):
            if stand_in.failures.verdict:
                self._verdicts[scan.id] = stand_in.failures.verdict
            elif self._staffing.lacks_steps(stand_in):
                self._lacks_steps_until_s[scan.id] = self._staffing.now_s + _WITHOUT_STEPS_S
        if not source:
            hindrance = (
                "The slices cannot be recomputed, since the scan with their frames was deleted or is out of reach."
            )
        elif len(rows) < len(gone) or any(self._losses.lacks_frames(other.name) for other in others):
            hindrance = "The slices cannot be recomputed without all the frames."
        elif verdict := self._verdicts.get(scan.id):
            hindrance = f"Recomputing failed. {verdict}"
        elif self._staffing.now_s < self._lacks_steps_until_s.get(scan.id, 0):
            hindrance = "The slices cannot be recomputed, since no worker has the scan's steps as they were. "
            hindrance += f"Install those again, or re-run {source.name!r}."
        elif self._mismatches[scan.id] >= _MOST_MISMATCHES:
            hindrance = f"They were made by the engine {scan.header.engine}, and now come out with other bytes. "
            hindrance += f"Re-run {source.name!r}."
        waiting = (self._staffing.lack_of_workers(it) for it in self._standing_in_for(scan.id) if not self._may_run(it))
        self._losses.found(scan, lost, unreachable, hindrance or next(waiting, None) or "")
        twins: Mapping[Any, Scan] = {scan: scan} if isinstance(scan, Scan) else volumes
        twins = {each: twin for each, twin in twins.items() if each.header.ended}
        if not (rows and source and twins) or hindrance or self._losses.lacks_frames(source.name):
            self.stop(scan.id)
            return False
        for stand_in in (begun := self._standing_in_for(scan.id)):  # Rows are never added: a worker returns each once.
            self._strike(stand_in, stand_in.unpublished - _rows_of(stand_in, rows))
        is_kept = all(each.header.phase != "deleted" for each in (scan, *others))
        for original, twin in twins.items():
            places = sum(it.home_id == scan.id or self._may_run(it) for it in self._stand_ins.values())
            if is_kept and places < SCANS_AT_ONCE and all(each.id != twin.id for each in begun):
                self._start(original, twin, [] if volumes else others, _rows_of(twin, rows))
        return True

    def _may_run(self, stand_in: Scan) -> bool:
        """One that no worker can run, as after an upgrade of its step, takes no other scan's place."""
        return not self._staffing.lacks_workers(stand_in)

    def took(self, scan: Scan, result: Result) -> bool:
        """Whether this result is a recomputed slice, and so needs nothing else."""
        if scan.home_id not in self._mismatches or not (published := scan.published(result.row)):
            return False
        stand_in = self._stand_ins.get(scan.id)
        if published.digest != result.record.digest:
            is_own_engine = without_steps(result.engine) == without_steps(scan.header.engine)
            self._mismatches[scan.home_id] += 1 if is_own_engine else _MOST_MISMATCHES
            self.stop(scan.home_id)
        elif stand_in and result.row in stand_in.unpublished:
            self._counters["recomputed_slices"] += 1
            stand_in.publishers[result.row] = result.boot
            self._strike(stand_in, {result.row})
        return True

    def scan_deleted(self, scan: Stored) -> None:
        self._losses.forget(scan.name)
        for stand_in in list(self._stand_ins.values()):
            if outer_id(stand_in.id) == scan.id or scan.name in (stand_in.header.rerun_of, stand_in.header.flats_from):
                self._end(stand_in)

    def _start(self, scan: Scan, twin: Scan, sources: list[Stored], rows: set[int]) -> None:
        """It goes behind every accepted scan. Awaited rows go straight to the tier, where they must end up."""
        settings, engine = scan.settings, without_steps(scan.header.engine)  # Its own engine chose the frames to skip.
        if settings.own_steps:  # Their files may have changed, since the published digests judge the result.
            settings = replace(settings, steps=with_found(settings.own_steps, code=""))
        stand_in = copy.copy(twin)
        stand_in.header = replace(scan.header, engine=engine)
        if predates_sectors(engine):
            engine, stand_in.blanks = PREVIOUS, set()
        elif self._staffing.lacks_workers(stand_in):
            engine = self._staffing.engine
        engine = engine_with(engine, settings.own_steps)
        stand_in.header = replace(scan.header, phase="active", order=sys.maxsize, engine=engine)
        stand_in.unpublished, stand_in.awaited = rows, dict.fromkeys(rows, math.inf)
        stand_in.failures, stand_in.declared = Failures(), settings
        stand_in.pacing, stand_in.publishers = Pacing(), {}
        if sources:
            link_rerun(stand_in, {source.name: source for source in sources})
        self._stand_ins[scan.id], self._originals[scan.id] = stand_in, scan
        self._mismatches.setdefault(scan.home_id, 0)

    def _strike(self, stand_in: Scan, rows: set[int]) -> None:
        stand_in.unpublished -= rows
        if not stand_in.unpublished:
            self._end(stand_in)

    def stop(self, scan_id: str) -> None:
        for stand_in in self._standing_in_for(scan_id):
            self._end(stand_in)

    def _standing_in_for(self, scan_id: str) -> list[Scan]:
        return [stand_in for stand_in in self._stand_ins.values() if stand_in.home_id == scan_id]

    def _end(self, stand_in: Scan) -> None:
        del self._stand_ins[stand_in.id], self._originals[stand_in.id]
        self._leasing.revoke(stand_in)


def _rows_of(scan: Scan, numbers: set[int]) -> set[int]:
    """Those that are stored under these."""
    first = scan.placing.first_slice if scan.placing else 0
    return {row for row in range(scan.settings.slices) if first + row in numbers}
