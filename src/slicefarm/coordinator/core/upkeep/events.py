"""What operators and audits change: scans' copies, manifests and archiving, and the drains of nodes."""

import logging
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.catalog_view import Entry
from slicefarm.coordinator.core.expiry import UNKNOWN_EPOCH
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.health.logbook import Logbook
from slicefarm.coordinator.core.lifecycle import Lifecycle
from slicefarm.coordinator.core.notes import Notes
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.archiving import require_archive
from slicefarm.coordinator.core.upkeep.audits import Audits
from slicefarm.coordinator.core.upkeep.draining import check_drain
from slicefarm.coordinator.core.upkeep.findings import Findings
from slicefarm.coordinator.core.upkeep.losses import Losses
from slicefarm.coordinator.core.upkeep.restoring import Restoring
from slicefarm.coordinator.core.upkeep.room import Purpose, Space, spaces_of
from slicefarm.coordinator.core.writes import FORMAT_MARK, Write
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.labels import Tombstone
from slicefarm.model.moments import LedgerMoment
from slicefarm.model.old_formats import MIXED
from slicefarm.model.records import Header, Record
from slicefarm.model.report import RowCheck


@dataclass
class Upkeep:
    _config: ClusterConfig
    _catalog: Catalog
    _fleet: Fleet
    _audits: Audits
    _findings: Findings
    _losses: Losses
    _restoring: Restoring
    _lifecycle: Lifecycle
    _logbook: Logbook
    _notes: Notes
    _unknown_stores: set[str]
    archive_troubles: dict[str, str] = field(default_factory=dict)
    """Why archiving gets no further, by the scan's id."""

    @property
    def repairs_pending(self) -> int:
        return max(self._audits.repairs_pending, self._losses.recomputing) + self._audits.awaits_a_store

    def spaces(self) -> dict[str, Space]:
        return spaces_of(self._fleet, self._catalog)

    def look_for_room(self) -> None:
        """For the scans that are at an impasse."""
        self._audits.room_seen(spaces := self.spaces())
        if self._audits.is_up_to_date:
            room_bytes = sum(max(0, space.room_bytes[Purpose.SPREAD]) for space in spaces.values())
            for scan_id in self._findings.weigh_unspread(room_bytes, len(spaces)):
                self._audits.add(scan_id)

    def archiving_requested(self, scan: Stored, token: str | None = None) -> None:
        require_archive(self._config)
        if not scan.header.ended:
            raise Problem(409, "not_ended", f"Scan {scan.name!r} is {scan.state}. Let it complete, or cancel it.")
        if not scan.header.archive:
            self._catalog.change_header(scan, archive="asked", token=token)
            self._audits.add_in_archive(scan.id)

    def keeping_requested(self, entry: Entry, kept: bool) -> None:
        self._catalog.keep(entry, kept)

    def archiving_tried(self, scan_id: str, trouble: str | None = None) -> None:
        if trouble:
            self.archive_troubles[scan_id] = trouble
        else:
            self.archive_troubles.pop(scan_id, None)

    def scan_archived(self, scan: Stored) -> None:
        """Every blob was checked in the archive."""
        if scan.header.phase != "deleted":
            self._catalog.mark_archived(scan)
            self._findings.archived_id = scan.id
            self._notes.add(
                "scan_archived", f"Scan {scan.name!r} is archived.", scan=scan.name, token=scan.header.token
            )

    def scan_found_in_archive(self, scan: Stored, ended: Stored) -> None:
        """The ledger is from a backup. `ended` is the scan as archived. If `scan` is running, that is complete."""
        self._findings.ended_in_archive.discard(scan.id)
        self._restoring.stop(scan.id)
        scan.catch_up_with(ended)
        if not scan.header.ended:
            scan.header = replace(
                scan.header, tail_s=ended.header.tail_s, least_tail_s=ended.header.least_tail_s, tail_from=None
            )
            self._catalog.change_phase(scan, "complete")
            self._lifecycle.release(scan)
        self.scan_archived(scan)

    def deletion_answered(self, name: str, erased_by: Iterable[str], kept_by: Iterable[str] = ()) -> None:
        before = self._findings.unconfirmed.pop(name, set())
        if places := before.difference(erased_by).union(kept_by):
            self._findings.unconfirmed[name] = places
        if news := ", ".join(sorted(places - before)):
            text = f"Scan {name!r} was deleted in a run of the ledger without {news}, so its data is kept there."
            self._notes.add("unconfirmed_deletions", text, logging.WARNING, scan=name)

    def scan_halted(self, scan: Stored) -> None:
        """The stores have a manifest of it, so it is running only because the ledger is from a backup."""
        if not scan.origin:
            self._stall(scan)
        elif isinstance(scan, Series):
            self._lifecycle.hold(scan)

    def _stall(self, scan: Stored) -> None:
        if scan.header.phase == "active":
            self._catalog.change_phase(scan, "stalled")
            self._lifecycle.release(scan)

    def scan_resumed(self, halted: Stored) -> None:
        halted.is_held = False
        if halted.header.phase == "stalled":
            halted.silent_since_s = self._fleet.now_s
            self._catalog.change_phase(halted, "active")

    def scan_found(self, scan: Stored, manifest: Record) -> None:
        """It takes the place of any beginning of it that the ledger's backup had."""
        if known := self._catalog.in_memory(scan.id):
            self._stall(known)
        users = self._catalog.users_of(known) if known else []
        self._findings.ended_in_archive.discard(scan.id)
        self._restoring.stop(scan.id)
        self._losses.forget(scan.name)
        self._catalog.take_back(scan, manifest)
        for user in users:
            assert isinstance(scan, Queued)
            user.source, user.lender = (scan if each is known else each for each in (user.source, user.lender))
            if isinstance(user, Series):
                user.look_again_from(0)
        if users:  # A takeover finds all that it needs in the ledger.
            self._catalog.recall(scan)

    def scan_renamed(self, scan: Stored) -> None:
        """Its manifest has the name that it had. An audit writes another."""
        self._catalog.change_header(scan, is_labelled=False)
        self._audits.add(scan.id)

    def declaration_found(self, scan: Queued) -> None:
        """The ledger had lost that scan, and its name is free. It was admitted once, and so is not judged again."""
        for each in scan.sources:
            self._catalog.header(each.name)  # It may have been deleted meanwhile.
        source, lender = (each.name if each else None for each in (scan.source, scan.lender))
        scan.header = replace(scan.header, epoch=UNKNOWN_EPOCH, rerun_of=source, flats_from=lender)
        scan.silent_since_s = self._fleet.now_s
        if scan.origin:  # It has no frames to wake it.
            scan.header = replace(scan.header, phase="active")
        self._catalog.accept(scan)

    def found_mixed(self, scan: Stored) -> None:
        """A leader up to release 0.10.0 had told the stores so, and the ledger has lost that."""
        if isinstance(scan, Queued) and not scan.header.ended:
            scan.failures.verdict = MIXED
            self._catalog.change_header(scan, joined=(0, True), reason=MIXED)

    def sources_renamed(self, rerun: Stored, source: str, lender: str | None) -> None:
        self._catalog.change_header(rerun, rerun_of=source, flats_from=lender)

    def checks_found(self, scan: Queued, checks: Iterable[RowCheck]) -> None:
        for check in checks:
            self._catalog.record_check(scan, check)

    def keeping_begins(self) -> None:
        self._catalog.writes.append(self._catalog.service.begin())

    def all_rebuilt(self) -> None:
        self._catalog.mark_rebuilt()

    def scan_prepared(self, scan: Stored, listed_frames: int, for_good: bool) -> None:
        if not for_good:
            self._findings.prepared.add(scan.id)
        elif not scan.header.is_prepared or scan.header.listed_frames != listed_frames:
            self._catalog.change_header(scan, is_prepared=True, listed_frames=listed_frames)

    def tombstone_found(self, tombstone: Tombstone) -> None:
        """The ledger had lost that scan, and its name is free."""
        self._catalog.writes.append(Write(FORMAT_MARK))
        self._catalog.bury(tombstone.name, Header(tombstone.scan_id, "deleted", 0, "", deleted_at=tombstone.deleted_at))

    def deletion_confirmed(self, entry: Entry, at: LedgerMoment) -> None:
        self._findings.unconfirmed.pop(entry.name, None)
        self._catalog.delete(entry, at, entry.header.token)
        self._audits.add(entry.header.id)

    def draining_requested(self, node: str, draining: bool) -> None:
        """A worker finishes what it holds. A store's copies move to others. Neither gets anything new."""
        if draining and node in self._unknown_stores:
            raise unavailable(f"The leader's configuration has no store named {node!r} yet.")
        if draining and node not in self._fleet.draining:
            check_drain(node, self._fleet, self._logbook.workers)
        if (store := self._fleet.stores.get(node)) and draining != (node in self._fleet.draining):
            store.scans_to_move, store.drain_changes = None, store.drain_changes + 1
        self._catalog.change_draining(node, draining)
        self._notes.add("draining", f"{node!r} is {'being drained' if draining else 'in use again'}.")

    def retirement_requested(self, workers: list[str]) -> None:
        """They are no longer missed, until they next report. A name that is not known needs nothing."""
        fleet = self._fleet
        if running := {w.report.name for w in fleet.workers.values() if fleet.is_running(w)}.intersection(workers):
            raise Problem(409, "conflict", f"{min(running)!r} is running. Drain it and stop it first.")
        self._logbook.retire(workers)

    def copies_moved(
        self, scan: Stored, records: Mapping[str, Record], manifest_too: bool, awaits_a_store: bool
    ) -> None:
        """An audit has found these new holders."""
        if manifest_too:
            scan.compacted = False  # It returns to the ledger, and is written anew once all else is repaired.
        for slot, record in records.items():
            scan.remember(slot, record)
        self._audits.awaits_a_store |= awaits_a_store

    def holders_found(self, scan: Stored, slots: Iterable[str], knows_all: bool) -> None:
        """Saves what `copies_moved` took in. An audit `knows_all` records if the scan had ended before it began."""
        if knows_all:
            self._catalog.compact(scan)
        else:
            self._catalog.save_records(scan, slots)

    def gaps_found(self, scan: Stored) -> None:
        self._catalog.record_gaps(scan)

    def layout_found(self, scan: Stored, layout: str | None) -> None:
        self._catalog.change_header(scan, layout=layout)

    def manifest_spared(self, scan: Stored, values: Mapping[str, bytes]) -> None:
        """It could not be written as a blob, so the ledger keeps a copy."""
        self._catalog.keep_spare(scan, values)

    def manifest_written(self, scan: Stored, manifest: Record) -> None:
        self._catalog.moved_out(scan, manifest)

    def manifest_doubted(self, scan: Stored) -> None:
        self._catalog.recall(scan)

    def archive_claimed(self, identity: str) -> None:
        self._catalog.archive_claimed(identity)

    def scan_archived_twice(self, scan: Stored) -> None:
        self._catalog.change_header(scan, archived_twice=True)

    def store_emptied(self, store: str) -> None:
        self._catalog.seal(store)
