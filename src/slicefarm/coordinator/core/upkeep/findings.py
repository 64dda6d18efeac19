"""What upkeep has found out in this term, and cannot put right by itself. Health reports most of it."""

from dataclasses import dataclass, field

from slicefarm.coordinator.core.upkeep.repair import Repairs

_UNEVEN = 1.5
"""The store that is lost may hold so many times its part."""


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
    leftovers: dict[tuple[str, str], bool] = field(default_factory=dict)
    """By an archived scan's id and a store that was last seen with files of it, whether erasing those has failed."""
    unknown_scans: dict[str, set[str]] = field(default_factory=dict)
    """The ids that the ledger lacks, by the place that has their folders."""
    handed_over: dict[str, dict[str, str]] = field(default_factory=dict)
    """By a scan's id, the summaries with which draining stores have nothing more of it to move."""
    prepared: set[str] = field(default_factory=set)
    """The ids of stalled scans whose sidecars are complete, though going back a release could still change that."""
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

    def weigh_unspread(self, room_bytes: float, stores: int) -> set[str]:
        """Returns the scans that may pass the mark from now on.

        As many may as leave room to mend the others after the loss of a store. That takes one store's part of the
        room, and two stores' parts of what has only two copies.
        """
        before, self.may_pass_mark = self.may_pass_mark, set()
        lacking_bytes = sum(size_bytes for _, size_bytes in self.unspread.values())
        all_fit = lacking_bytes <= room_bytes
        for scan_id, size_bytes in sorted(self.unspread.values(), key=lambda each: (each[0] not in before, each[1])):
            room_bytes, lacking_bytes = room_bytes - size_bytes, lacking_bytes - size_bytes
            if not all_fit and (stores - 1) * room_bytes < 2 * _UNEVEN * lacking_bytes:
                break
            self.may_pass_mark.add(scan_id)
        return self.may_pass_mark - before
