"""Judging workers' results, and publishing the first one for each row."""

import itertools
import logging
from collections import Counter
from dataclasses import dataclass

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.health.logbook import Logbook
from slicefarm.coordinator.core.leases.leasing import Leasing
from slicefarm.coordinator.core.lifecycle import Lifecycle
from slicefarm.coordinator.core.notes import Notes, Topic
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.tails import Tails
from slicefarm.coordinator.core.upkeep.audits import Audits
from slicefarm.coordinator.core.upkeep.restoring import Restoring
from slicefarm.model.messages.work import Result
from slicefarm.model.records import Record
from slicefarm.model.report import RowCheck
from slicefarm.model.segments import outer_id

_READER_RETURNS_S = 1.0


@dataclass
class Publishing:
    _catalog: Catalog
    _fleet: Fleet
    _leasing: Leasing
    _audits: Audits
    _restoring: Restoring
    _lifecycle: Lifecycle
    _tails: Tails
    _logbook: Logbook
    _notes: Notes
    _counters: Counter[str]
    _changed: set[Topic]
    _unknown_stores: set[str]

    def must_put_off(self, scan: Scan, *results: Result) -> bool:
        """Whether they are on a store that this leader does not know yet. That is no worker's fault.

        No wait helps those on one machine, or on a store that has left. `result_stored` has them saved again.
        """
        holders = results[0].record.holders
        if scan.header.ended or len(set(holders)) < 2 or self._is_safe(results[0].record):
            return False
        if not self._catalog.sealed.union(self._catalog.changes.left).isdisjoint(holders):
            return False
        if not (rows := [result.row for result in results if not scan.published(result.row)]):
            return False
        if not scan.put_off:
            text = f"In {scan.name!r}: {why_put_off(holders)}"
            self._notes.add("results_put_off", text, logging.ERROR, scan=scan.name)
        scan.put_off |= dict.fromkeys(rows, holders)
        self._unknown_stores.update(unknown := [store for store in holders if store not in self._fleet.stores])
        return bool(unknown)

    def result_stored(self, scan: Scan, *results: Result) -> None:
        """The first result for a row is published, whoever holds the lease. The shell has looked for unseen frames.

        All these have the same `batch`, so that is judged only once.
        """
        shared, holders = results[0], results[0].record.holders
        if self._logbook.is_set_aside(shared.boot):
            return
        is_sound = (shared.inputs, shared.engine) == (scan.inputs, scan.header.engine) and len(set(holders)) >= 2
        may_publish = is_sound and not (scan.header.ended or scan.queued.header.is_mixed)
        wanted, new = scan.unpublished if may_publish else set(), dict[int, Result]()
        for result in results:
            if result.row in wanted:
                new.setdefault(result.row, result)
                continue
            self._turn_down(scan, result)
            if self._logbook.is_set_aside(shared.boot):
                return
        # If they are not safe, the worker finds the rows still wanted, and returns them again.
        if new and self._is_safe(shared.record) and self._fleet.may_have_moved(shared.members).isdisjoint(holders):
            checks = [result.check for result in new.values() if result.check]
            self._publish(scan, {row: result.record for row, result in new.items()}, checks)
            scan.publishers |= dict.fromkeys(new, shared.boot)
            self._fleet.meters.records.count(slices=len(new))
            scan.failures.slice_published()
            is_spread = self._fleet.are_spread(self._audits.unexplained(scan.home_id, [shared.record]))
            if not (all(map(self._keeps_copies, holders)) and is_spread):
                self._audits.add(scan.home_id, repair=True)  # No earlier audit knew of these.
            self._lifecycle.slices_published(scan)
            for repeated in [result for result in results if new.get(result.row, result) is not result]:
                self._turn_down(scan, repeated)

    def found_listed(self, scan: Scan, records: dict[int, Record], checks: list[RowCheck]) -> None:
        """They had been published, in this order, before the ledger was lost."""
        self._publish(scan, records, checks)
        self._audits.add(scan.home_id, repair=True)
        self._lifecycle.slices_published(scan)

    def _publish(self, scan: Scan, records: dict[int, Record], checks: list[RowCheck]) -> None:
        for check in checks:
            self._catalog.record_check(scan.queued, check)  # First, so that a complete scan never lacks its report.
        if len(scan.unpublished) == len(records):
            self._tails.about_to_complete(scan)
        self._catalog.publish(scan, records)
        self._changed.update(zip(itertools.repeat(scan.id), records))

    def _turn_down(self, scan: Scan, result: Result) -> None:
        if self._restoring.took(scan, result):
            return
        if first := scan.published(result.row):
            self._counters["duplicate_results"] += 1
            if first.digest != result.record.digest:
                self._slices_differed(scan, result)
        elif not scan.header.ended and (scan.inputs or not scan.placing):  # A volume may not be open just now.
            self._counters["mismatched_results"] += 1
            self.set_aside(result.boot, f"the wrong {result}")

    def row_checked(self, scan_id: str, check: RowCheck) -> None:
        if scan := self._catalog.open.get(outer_id(scan_id)):
            self._catalog.record_check(scan, check)

    def reader_waits(self, scan: Scan, row: int, wait_s: float) -> None:
        """The row stays awaited a little longer, since a long wait is usually many short ones."""
        if row not in scan.awaited:
            self._leasing.wake_holders(scan, row)
        scan.awaited[row] = max(scan.awaited.get(row, 0), self._fleet.now_s + wait_s + _READER_RETURNS_S)

    def set_aside(self, boot: str, cause: str) -> None:
        worker = self._fleet.workers.get(boot)
        name = worker.report.name if worker else boot  # A new leader may not have had its report yet.
        self._notes.add("wrong_result", f"ALARM: worker {name!r} is set aside for {cause}.", logging.ERROR, worker=name)
        self._logbook.set_aside(name, boot)
        if worker:
            worker.set_aside = True
            worker.leases.clear()

    def _slices_differed(self, scan: Scan, second: Result) -> None:
        """Either may be wrong, so neither worker is trusted. But the first stays if no other could do the work."""
        self._counters["mismatched_results"] += 1
        if names := ", ".join(step.name for step in scan.settings.own_steps):  # They are likelier than a bad machine.
            text = f"Slice {second.row} came out in two versions, so one of the steps {names} is not deterministic."
            self._notes.add("wrong_result", f"In {scan.name!r}: {text}", logging.ERROR, scan=scan.name)
            scan.failures.verdict = scan.failures.verdict or (None if scan.header.ended else text)
            worker = self._fleet.workers.get(second.boot)
            self._logbook.add("wrong_result", worker.report.name if worker else second.boot)
            if not scan.queued.header.doubt:
                doubt = f"Published slices may be wrong, since the steps {names} gave one in two versions. Re-run it."
                self._catalog.change_header(scan.queued, doubt=doubt)
            return
        first = self._fleet.workers.get(scan.publishers.get(second.row, ""))
        maker = repr(first.report.name) if first else "an earlier worker"
        cause = f"two versions of slice {second.row} of {scan.name!r}. The published one is from {maker}"
        self.set_aside(second.boot, cause)
        if (
            first
            and self._fleet.is_healthy(first)
            and any(other is not first for other in self._fleet.workers_in_use())
        ):
            self.set_aside(first.report.boot, cause)

    def _is_safe(self, record: Record) -> bool:
        """A sealed store may be gone already."""
        return self._fleet.members.machines(record.holders) >= 2 and self._catalog.sealed.isdisjoint(record.holders)

    def _keeps_copies(self, store: str) -> bool:
        return self._fleet.is_up(store) and store not in self._fleet.draining


def why_put_off(holders: tuple[str, ...]) -> str:
    return (
        f"Slices on {' and '.join(holders)} wait, since the leading coordinator does not know those as two machines. "
        "Restart it with the same file as the other nodes."
    )
