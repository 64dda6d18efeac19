"""What upkeep has found out in this term, and cannot put right by itself. Health reports most of it."""

from dataclasses import dataclass, field

from slicefarm.coordinator.core.upkeep.repair import Repairs


@dataclass
class Findings:
    without_room: set[str] = field(default_factory=set)
    """The names of scans with data on one machine, for whose second copy no store has room."""
    in_one_rack: set[str] = field(default_factory=set)
    """Those with data in one rack, because no other takes a copy."""
    only_twice: set[str] = field(default_factory=set)
    """Those that should have a third copy, which no store takes."""
    unspread: dict[str, tuple[str, float]] = field(default_factory=dict)
    """For both those kinds, the scan's id and the bytes that it lacks."""
    may_pass_mark: set[str] = field(default_factory=set)
    """The ids of those whose lacking copies may pass the high-water mark."""
    kept_in_archive: dict[str, str] = field(default_factory=dict)
    """Why a deleted scan is not erased there, by its id."""
    unconfirmed: dict[str, set[str]] = field(default_factory=dict)
    """By a deleted scan's name, the stores that keep it because they did not attend its deletion, and the archive."""
    ended_in_archive: set[str] = field(default_factory=set)
    """The ids of scans that were seen there while they were running, by a ledger which must be from a backup."""
    unknown_scans: dict[str, set[str]] = field(default_factory=dict)
    """The ids that the ledger lacks, by the place that has their folders."""
    handed_over: dict[str, dict[str, str]] = field(default_factory=dict)
    """By a scan's id, the summaries with which draining stores have nothing more of it to move."""
    prepared: set[str] = field(default_factory=set)
    """The ids of stalled scans whose sidecars are complete, though a return to 0.9.0 could still change that."""
    uncallable: dict[str, str] = field(default_factory=dict)
    """Why the leader's calls fail, by the store."""
    without_archive: dict[str, str] = field(default_factory=dict)
    """Why a store that answers cannot read the archive at all."""
    shut_out: dict[str, str] = field(default_factory=dict)
    """Why one that can does not list the folder of `archived_id`."""
    archived_id: str = "0"
    """Of the scan that stores are tried on. The folder of the default never exists."""

    def now_known(self, scan_ids: set[str]) -> None:
        self.unknown_scans = {place: ids - scan_ids for place, ids in self.unknown_scans.items()}

    def got_no_further(self, name: str, scan_id: str, plan: Repairs) -> None:
        self.unspread |= {name: (scan_id, plan.unspread_bytes)} if plan.in_one_rack or plan.only_twice else {}
        self.without_room.update([name] * plan.lacks_room)
        self.in_one_rack.update([name] * plan.in_one_rack)
        self.only_twice.update([name] * plan.only_twice)

    def lacks_no_copy(self, name: str) -> None:
        self.without_room.discard(name)
        self.in_one_rack.discard(name)
        self.only_twice.discard(name)
        self.unspread.pop(name, None)

    def weigh_unspread(self, room_bytes: float) -> set[str]:
        """Returns the scans that may pass the mark from now on. None may unless all fit.

        The others would stay at two copies, with no room left to replace one of those.
        """
        before, all_fit = self.may_pass_mark, sum(size for _, size in self.unspread.values()) <= room_bytes
        self.may_pass_mark = {scan_id for scan_id, _ in self.unspread.values() if all_fit}
        return self.may_pass_mark - before
