"""Saved data that cannot be read just now, or ever again.

A frame or slice is *lost* if every store that should have it has answered, and none has a sound copy. That is kept in
the ledger. It is *unreachable* if one of them is silent, which each leader finds out for itself. Nothing is both.
"""

import itertools
import logging
from array import array
from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.coordinator.core.notes import Notes
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.segment import Segment
from slicefarm.coordinator.core.series.volume import Volume
from slicefarm.coordinator.core.stored import Stored
from slicefarm.model.api import Absent, ClusterStatus, ScanStatus
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.records import MANIFEST_SLOT, Header
from slicefarm.model.segments import outer_id, outer_name
from slicefarm.model.series import counted_within

_SLOTS_NAMED, _SCANS_NAMED = 10, 100
_DELETED_SINCE = "The stores say that it was deleted after the ledger's backup. Run 'slicefarm rebuild'."


class Losses:
    def __init__(self, catalog: Catalog, notes: Notes) -> None:
        self._catalog, self._notes = catalog, notes
        self.lost = catalog.lost
        self.unreachable: dict[str, Absent] = {}
        """Both are by the scan's name."""
        self._lost_slots: dict[str, Collection[str]] = {}
        self._segment_slices: dict[str, tuple[Sequence[int], Sequence[int]]] = {}
        """The numbers of a segment's lost slices, and of its unreachable ones."""
        self.without_manifest: dict[str, str] = {}
        """By name, the ids of the scans whose manifests this leader has found lost."""
        self.buried: set[str] = set()
        """The ids on the stores' tombstones, if this leader found the ledger restored and not rebuilt."""

    @property
    def recomputing(self) -> int:
        """The scans whose lost slices are on their way back."""
        return sum(not lost.frames and not lost.note for lost in self.lost.values())

    def __contains__(self, name: str) -> bool:
        return name in self.lost or name in self.unreachable

    def found(self, scan: Stored, lost: Collection[str], unreachable: Collection[str], hindrance: str = "") -> None:
        """These are all such slots of the scan. `hindrance` says why its lost slices are not being recomputed."""
        if scan.header.phase == "deleted":
            return
        before, known = self.lost.get(scan.name), self._lost_slots.pop(scan.name, None)
        before = None if before and MANIFEST_SLOT in before.some else before  # That is back.
        # A silent store has not brought anything back. Of an earlier leader's losses, only some are known by name.
        lost = {*lost, *set(known or (before.some if before else ())).intersection(unreachable)}
        now_lost, others = _absent(lost, hindrance), _absent(set(unreachable) - lost, "")
        if before and others and not known and any(unnamed := _among(others, _less(before, now_lost))):
            frames, slices = (now_lost.frames, now_lost.slices) if now_lost else (0, 0)
            now_lost = replace(now_lost or before, frames=frames + unnamed[0], slices=slices + unnamed[1])
            others = _less(others, Absent(*unnamed, []))
        elif lost:
            self._lost_slots[scan.name] = lost
        self._record(scan.name, now_lost, others)
        if isinstance(scan, Segment) and scan.name in self:
            self._segment_slices[scan.name] = _slice_numbers(lost), _slice_numbers(set(unreachable) - lost)

    def unreadable(self, name: str, for_good: bool, slot: str, note: str, but: Collection[str] = ()) -> None:
        """Its manifest is missing, or the whole archive is, so only the slots in `but` can be read. Hold its entry."""
        if (entry := self._catalog.entry(name)) and entry.header.phase != "deleted":
            told, slices = entry.header.summary, sum(each.startswith("slices/") for each in but)
            frames = told.saved_frames - (len(but) - slices) if told and not told.rerun_of else 0
            everything = Absent(max(0, frames), max(0, told.final_slices - slices) if told else 0, [slot], note)
            if told and entry.header.is_series:  # Its segments count for themselves.
                references = told.frames - told.projections if told.projections is not None else 0
                everything = Absent(max(0, min(frames, references - len(but))), 0, [slot], note)
            before = self.lost.get(name)
            self._record(name, *((everything, None) if for_good else (before, _less(everything, before))))

    def manifest_missing(self, name: str, for_good: bool, readable: Collection[str]) -> None:
        if not readable:
            note = "Its manifest lists all the rest."
        elif for_good:
            note = "Its recipe went with its manifest. What is left can be read one frame or slice at a time."
        else:
            note = "Until its manifest is back, what is in reach can be read one frame or slice at a time."
        if entry := self._catalog.entry(name) if for_good else None:
            note += f" Its id is {outer_id(entry.header.id)}."
        self.unreadable(name, for_good, MANIFEST_SLOT, note, readable)
        if entry and name in self.lost:
            self.without_manifest[name] = entry.header.id

    def _record(self, name: str, now_lost: Absent | None, unreachable: Absent | None) -> None:
        if now_lost and self._was_deleted_since_backup(name):
            unreachable = replace(now_lost, note=_DELETED_SINCE)
            now_lost = None
        self._segment_slices.pop(name, None)
        self.without_manifest.pop(name, None)
        if now_lost != self.lost.get(name):
            self._catalog.record_loss(name, now_lost)
            if now_lost:
                self._notes.add("data_lost", f"ALARM in {name!r}. {_loss_warning(now_lost)}", logging.ERROR, scan=name)
            else:
                self._notes.add("data_restored", f"Scan {name!r} lacks nothing any more.", scan=name)
        if not unreachable:
            self.unreachable.pop(name, None)
            return
        if name not in self.unreachable:
            text = f"In {name!r}: {_reach_warning(unreachable)}"
            self._notes.add("data_unreachable", text, logging.WARNING, scan=name)
        self.unreachable[name] = unreachable

    def _was_deleted_since_backup(self, name: str) -> bool:
        entry, indexes = self._catalog.entry(name), self._catalog.indexes
        return bool(entry and outer_id(entry.header.id) in self.buried and indexes.may_lack_records(entry.header))

    def forget(self, name: str) -> None:
        """The scan is deleted."""
        self.unreachable.pop(name, None)
        self._lost_slots.pop(name, None)
        self._segment_slices.pop(name, None)
        self.without_manifest.pop(name, None)
        if name in self.lost:
            self._catalog.record_loss(name, None)

    def lacks_manifest(self, name: str) -> bool:
        return any(it and MANIFEST_SLOT in it.some for it in (self.lost.get(name), self.unreachable.get(name)))

    def lacks_frames(self, name: str) -> bool:
        return any(absent and absent.frames for absent in (self.lost.get(name), self.unreachable.get(name)))

    def to_do_without(self, name: str, incomplete: bool) -> Collection[str]:
        """The lost slots, for a re-run. One that is not `incomplete` is refused, since it would wait for ever."""
        if not (lost := self.lost.get(name)) or not lost.frames:
            return ()
        if not incomplete:
            raise Problem(409, "frames_missing", f"Scan {name!r} lacks frames. {_loss_warning(lost)}")
        if name not in self._lost_slots:
            raise unavailable(f"This coordinator has yet to find out which frames {name!r} lacks.")
        return self._lost_slots[name]

    def lost_to_rerun(self, source: str, incomplete: bool, has_lender: bool) -> Collection[str]:
        """As `to_do_without`. A lender replaces flats and darks, and a series' segments matter only to some volumes."""
        lost = [*self.to_do_without(source, incomplete or has_lender)]
        if has_lender and (lost := [slot for slot in lost if slot.startswith("projections/")]):
            self.to_do_without(source, incomplete)
        for name in self.lost if incomplete else ():
            if name != source == outer_name(name) and not self.lacks_manifest(name):
                lost += self.to_do_without(name, incomplete)
        return lost

    def require_references(self, lender: str) -> None:
        """A re-run waits for flats and darks that are only out of reach, and needs none of a lender's projections."""
        if any(slot.startswith(("flats/", "darks/")) for slot in self.to_do_without(lender, incomplete=True)):
            raise Problem(409, "frames_missing", f"Some flats or darks of {lender!r} are lost.")

    def loss_to(self, rerun: Scan) -> str | None:
        """Why it can never finish, if frames that it needs are lost. It waits for those that are only out of reach."""
        if not rerun.origin or not any(source.name in self._lost_slots for source in rerun.sources):
            return None
        references = rerun.settings.position("projections", 0)
        for position, slot in enumerate(rerun.origin.frame_slots(rerun.settings)):
            owner = rerun.lender if rerun.lender and position < references else rerun.source
            if owner and slot in self._lost_slots.get(owner.name, ()):
                return (
                    f"It needs {slot} of {owner.name!r}, which is lost. Put it back, or ask for an incomplete re-run."
                )
        return None

    def loss_to_volume(self, volume: Volume) -> str | None:
        slots = {
            slot
            for keeper in volume.keepers
            for slot in self._lost_slots.get(keeper.name, ())
            if isinstance(keeper, Segment) == slot.startswith("projections/")
        }
        needed = slots and slots.intersection(volume.source_slots())
        return f"It needs {min(needed)}, which is lost." if needed else None

    def check_readable(self, name: str, slot: str) -> None:
        """It is still a 503, since the data may come back. Stores could only say that they lack it."""
        if slot in self._lost_slots.get(name, ()) and (lost := self.lost.get(name)):
            raise unavailable(f"Cannot read {slot} of {name!r}. {_loss_warning(lost)}")

    def counted_in(self, status: ClusterStatus) -> ClusterStatus:
        return replace(
            status,
            lost_scans=len(self.lost),
            unreachable_scans=len(self.unreachable),
            some_lost=list(itertools.islice(self.lost, _SCANS_NAMED)),
            some_unreachable=list(itertools.islice(self.unreachable, _SCANS_NAMED)),
        )

    def shown_in(self, status: ScanStatus) -> ScanStatus:
        lost, unreachable = (_of(status, absent) for absent in (self.lost, self.unreachable))
        return _telling(status, lost, unreachable)

    def shown_in_volume(self, status: ScanStatus, volume: Volume) -> ScanStatus:
        """Its share of the slices that its segment lacks, by their rows."""
        name, first = volume.home_name, volume.placing.first_slice

        def share(absent: Absent | None, numbers: Sequence[int]) -> Absent | None:
            if not (absent and volume.home):
                return None
            rows = counted_within(numbers or _slice_numbers(absent.some), range(first, first + status.rows))
            if absent.slices >= len(volume.home.records):
                rows = tuple(each.row for each in volume.publications)
            return _absent([f"slices/{row}" for row in rows], absent.note)

        lost, unreachable = self._segment_slices.get(name, ((), ()))
        return _telling(status, share(self.lost.get(name), lost), share(self.unreachable.get(name), unreachable))

    def shown_in_rerun(self, status: ScanStatus, sources: Mapping[str, Header]) -> ScanStatus:
        """A re-run has no frames of its own, so it must not vouch for those that other scans no longer have."""
        for name, what in ((status.rerun_of, "frames"), (status.flats_from, "flats and darks")):
            if name and (name not in sources or sources[name].phase == "deleted"):  # A damaged ledger may lack it.
                gone = f"Its {what} were deleted with {name!r}. The cluster keeps only its slices."
                return replace(status, saved_frames=0, warnings=[*status.warnings, gone])
            if name and self.lacks_frames(name):
                lacking = f"Its {what} are those of {name!r}, and some of that scan's frames are lost or unreachable."
                status = replace(status, warnings=[*status.warnings, lacking])
        return status


def _telling(status: ScanStatus, lost: Absent | None, unreachable: Absent | None) -> ScanStatus:
    if not (lost or unreachable):
        return status
    alarms = ([_loss_warning(lost)] if lost else []) + ([_reach_warning(unreachable)] if unreachable else [])
    return replace(status, lost=lost, unreachable=unreachable, warnings=alarms + status.warnings)


def _slice_numbers(slots: Iterable[str]) -> Sequence[int]:
    return array("Q", sorted(int(slot.partition("/")[2]) for slot in slots if slot.startswith("slices/")))


def _of(status: ScanStatus, absent: Mapping[str, Absent]) -> Absent | None:
    """With a series' segments."""
    if status.volumes is None:
        return absent.get(status.name)
    if not (parts := [each for name, each in absent.items() if outer_name(name) == status.name]):
        return None
    some, note = [slot for each in parts for slot in each.some][:_SLOTS_NAMED], max(each.note for each in parts)
    return Absent(sum(each.frames for each in parts), sum(each.slices for each in parts), some, note)


def _absent(slots: Collection[str], note: str) -> Absent | None:
    slices = sum(slot.startswith("slices/") for slot in slots)
    some = sorted(slots, key=lambda slot: (slot.startswith("slices/"), len(slot), slot))[:_SLOTS_NAMED]
    return Absent(len(slots) - slices, slices, some, note if slices else "") if slots else None


def _less(absent: Absent, part: Absent | None) -> Absent | None:
    """What that part leaves of it."""
    if not part:
        return absent
    frames, slices = max(0, absent.frames - part.frames), max(0, absent.slices - part.slices)
    some = [slot for slot in absent.some if slot not in part.some][: frames + slices]
    return Absent(frames, slices, some, absent.note) if frames or slices else None


def _among(absent: Absent, others: Absent | None) -> tuple[int, int]:
    """How many of its frames and slices could be those others."""
    return (min(absent.frames, others.frames), min(absent.slices, others.slices)) if others else (0, 0)


def _loss_warning(lost: Absent) -> str:
    way_out = "fetch what is left" if MANIFEST_SLOT in lost.some else "ask for an incomplete re-run"
    about_frames = f" Put the files back from a backup, or {way_out} and then delete this scan."
    about_slices = f" {lost.note or 'The slices are being recomputed.'}" if lost.slices or lost.note else ""
    return f"LOST: there is no sound copy of {_counted(lost)}.{about_slices}{about_frames if lost.frames else ''}"


def _reach_warning(absent: Absent) -> str:
    return f"UNREACHABLE: {_counted(absent)} cannot be read until a store or the archive is back. {absent.note}".strip()


def _counted(absent: Absent) -> str:
    counts = ((absent.frames, "frame"), (absent.slices, "slice"))
    more = ", ..." if absent.frames + absent.slices > len(absent.some) else ""
    what = " and ".join(f"{count} {noun}{'s' * (count > 1)}" for count, noun in counts if count)
    return f"{what or 'its manifest'} ({', '.join(absent.some)}{more})"
