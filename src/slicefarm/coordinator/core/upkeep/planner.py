"""Compares what the stores and the archive have with what the ledger says they should, and queues the difference.

Events tell of most trouble at once, but none can be relied on: a copy may vanish unread, a deposed leader may write
late, and a record may be committed long after its copies. So the leader keeps looking, and every look ends here.

An ended scan's records are not read for that. Its header has a *layout*, a digest of what each store held when an audit
last found it whole, and that is compared with the stores' summaries.
"""

import logging
import re
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from slicefarm.blobs.protocol import SCAN_ID_PATTERN
from slicefarm.coordinator.core.catalog_view import CatalogView
from slicefarm.coordinator.core.fleet import STORE_LOST_S, Fleet
from slicefarm.coordinator.core.notes import Notes
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.audits import Audits
from slicefarm.coordinator.core.upkeep.balancing import Balancing
from slicefarm.coordinator.core.upkeep.findings import Findings
from slicefarm.coordinator.core.upkeep.forgotten import Forgotten
from slicefarm.coordinator.core.upkeep.layouts import has_layout
from slicefarm.coordinator.core.upkeep.losses import Losses
from slicefarm.model.old_formats import has_stale_summary
from slicefarm.model.records import Header
from slicefarm.model.scan import group_of
from slicefarm.model.segments import is_inner, outer_id
from slicefarm.model.sidecars import takes_frames

_ALERT_S = 90.0
"""After a store has started. A write that waits for a disk may name a copy that it had before."""
_FORGIVE_S = 30.0
"""A store that has come back, or has not failed to answer for so long, is excused anew."""


@dataclass
class Planner:
    _catalog: CatalogView
    _fleet: Fleet
    _audits: Audits
    _balancing: Balancing
    _findings: Findings
    _forgotten: Forgotten
    _losses: Losses
    _notes: Notes
    _unix_s: Callable[[], float]
    troubled: set[tuple[str, bool]] = field(default_factory=set)
    """The stores that report trouble, and whether each takes writes."""
    _excused: set[str] = field(default_factory=set)
    _boots: dict[str, str] = field(default_factory=dict)
    _alert_until_s: float = 0
    _racks: int = 2
    _failing_s: dict[str, tuple[float, float]] = field(default_factory=dict)
    """When a store first failed to answer, and last."""

    @property
    def is_alert(self) -> bool:
        return self._fleet.now_s < self._alert_until_s

    def time_passed(self) -> None:
        """All scans are surveyed when a store comes or goes, and when it meets trouble or has used up its grace."""
        audits, fleet = self._audits, self._fleet
        before, self._excused = self._excused, fleet.excused_stores()
        audits.survey_due |= not all(map(fleet.is_up, before - self._excused))
        audits.survey_due |= audits.awaits_a_store and not self._excused
        racks_before, self._racks = self._racks, fleet.racks_in_use()
        audits.survey_due |= racks_before == 1 < self._racks  # As when the other rack's drain is undone.
        self._balancing.time_passed()
        reports = [store.report for store in fleet.stores.values() if store.report and not store.lost]
        if not audits.surveying:  # Or trouble that comes and goes would let none get to its end.
            known, self.troubled = self.troubled, {(it.name, it.takes_writes) for it in reports if it.trouble}
            audits.survey_due |= not self.troubled <= known
        for report in reports:
            if self._boots.setdefault(report.name, report.boot) != report.boot:
                self._boots[report.name], self._alert_until_s = report.boot, fleet.now_s + _ALERT_S

    def survey_begun(self) -> bool:
        """Returns whether it was due. It then counts as a repair until it ends, and running scans go first."""
        audits = self._audits
        audits.surveying, audits.survey_due = audits.survey_due, False
        if audits.surveying:
            audits.awaits_a_store = False
            self._balancing.stores_changed()
            for scan in (*self._catalog.active(), *self._catalog.segments.values()):
                for each in (*scan.sources, scan):
                    audits.add_by_size(each.id, each.size_bytes, repair=True)
        return audits.surveying

    def survey_ended(self, is_complete: bool) -> None:
        self._audits.survey_due |= self._audits.surveying and not is_complete
        self._audits.surveying = False

    def scans_summarised(self, headers: Mapping[str, Header], summaries: Mapping[str, Mapping[str, str]]) -> set[str]:
        """Of stored scans that are not running. Returns the names of those that differ from their layouts."""
        members, draining = self._fleet.members, self._fleet.draining
        differing = {name for name, header in headers.items() if not has_layout(header, summaries, members, draining)}
        whole = list[str]()
        for name, header in headers.items():
            impasse = None if self._audits.surveying else self._audits.impasses.get(header.id)
            is_stuck = impasse and has_layout(replace(header, layout=impasse.layout), summaries, members, draining)
            if (name in differing and not is_stuck) or self.has_work(name, header):
                # Reported losses need not hold up those who wait for repairs.
                is_news = bool(header.layout) and name in differing and name not in self._losses
                is_news &= header.id != self._balancing.scan_id
                is_routine = outer_id(header.id) not in self._catalog.open
                self._audits.add(
                    header.id, repair=self._audits.surveying or is_news, routine=is_routine, group=group_of(name)
                )
            elif header.ended and not (header.archive or is_stuck):
                whole.append(header.id)
            if self.belongs_in_archive(header):
                self._audits.add_in_archive(header.id)
        self._balancing.found_whole(whole)
        return differing

    def running_scan_listed(self, scan: Stored, lacking: set[str], silent: Collection[str]) -> None:
        """`lacking` are the holders that did not list a sound copy of one of its records."""
        records = self._audits.unexplained(scan.id, scan.records.values())
        falls_short = lacking - self.just_stopped(silent) or not self._fleet.are_spread(records)
        if (falls_short or scan.name in self._losses) and scan.id in self._catalog.running:
            self._audits.add(scan.id, repair=scan.name not in self._losses)
        elif scan.name in self._findings.only_twice and scan.id not in self._audits.impasses:
            self._audits.add(scan.id)

    def stores_listed(self, folders: Mapping[str, Collection[str]], headers: Mapping[str, Header]) -> None:
        """`headers` are of all the scans that the ledger has among these folders."""
        archived = {header.id for header in headers.values() if header.in_archive}
        seen = ((scan_id, store) for store, ids in folders.items() for scan_id in archived.intersection(ids))
        self._findings.leftovers = {each: self._findings.leftovers.get(each, False) for each in seen}
        for header in headers.values():
            if not header.on_stores:
                self._audits.add(header.id)
        unknown = self._note_unknown("the stores", unknown_among(set[str]().union(*folders.values()), headers))
        # A drain keeps its own count, which leaves out folders with no copy.
        self._forgotten.listed({s: unknown & {*ids} for s, ids in folders.items() if s not in self._fleet.draining})

    def archive_listed(self, names: Collection[str], headers: Mapping[str, Header]) -> None:
        findings = self._findings
        for gone in findings.kept_in_archive.keys() - names:
            del findings.kept_in_archive[gone]
        is_shared = sum(name.startswith("identity-") for name in names) > 1  # With an unrelated cluster.
        self._note_unknown("the archive", set() if is_shared else unknown_among(names, headers))
        if archived := [header for header in headers.values() if header.in_archive]:
            findings.archived_id = max(archived, key=lambda header: header.number).id
        deleted = [header.id for header in headers.values() if header.phase == "deleted"]
        self._audits.erase_from_archive(deleted, findings.kept_in_archive)
        for header in headers.values():
            if header.phase != "deleted" and not header.ended:
                findings.ended_in_archive.add(header.id)
                self._audits.add(header.id)

    def has_work(self, name: str, header: Header) -> bool:
        """Whether a stored scan needs an audit, whatever the stores hold."""
        is_prepared = header.is_prepared and not (header.summary and header.listed_frames < header.summary.saved_frames)
        return (
            (header.ended and not (header.manifest and header.is_labelled))
            or (takes_frames(header) and not (is_prepared or header.id in self._findings.prepared))
            or has_stale_summary(header)
            or name in self._losses
        )

    def is_in_use(self, header: Header) -> bool:
        """Whether this scan or series has yet to end, or a re-run reads it."""
        return not header.ended or any(
            header.id == it.id for scan in self._catalog.open.values() for it in scan.sources
        )

    def belongs_in_archive(self, header: Header) -> bool:
        """Of a stored scan. The wall clock decides only when. A segment goes only with its series."""
        after_s = self._catalog.retention.in_force.archive_after_s
        is_old = after_s is not None and self._unix_s() - (header.accepted_at or 0) > after_s
        return bool(header.archive) or (header.ended and is_old and not is_inner(header.id))

    def just_stopped(self, silent: Iterable[str]) -> set[str]:
        """Of these stores, which did not answer. One that goes on reporting but cannot be asked gets no grace."""
        now_s, stopped = self._fleet.now_s, set[str]()
        for store in silent:
            first_s, last_s = self._failing_s.get(store, (now_s, now_s))
            if last_s < max(now_s - _FORGIVE_S, self._fleet.stores[store].up_since_s):
                first_s = now_s
            self._failing_s[store] = first_s, now_s
            if now_s - first_s < STORE_LOST_S:
                stopped.add(store)
        return stopped

    def _note_unknown(self, place: str, ids: set[str]) -> set[str]:
        """A scan that the ledger lacks is never erased, since these may be its only copies. Health names it."""
        if news := " ".join(sorted(ids.difference(self._findings.unknown_scans.get(place, ())))):
            text = f"The ledger knows no scan for these folders in {place}, so they stay until you remove them: {news}"
            self._notes.add("unknown_scans", text, logging.WARNING)
        self._findings.unknown_scans[place] = ids
        return ids


def unknown_among(folders: Iterable[str], headers: Mapping[str, Header]) -> set[str]:
    others = set(folders) - {header.id for header in headers.values()}
    return {folder for folder in others if re.fullmatch(SCAN_ID_PATTERN, folder)}
