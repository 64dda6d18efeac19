"""What to copy and what to drop, so that every record of a scan has its sound copies and nothing else remains."""

import functools
from collections import defaultdict
from collections.abc import Callable, Collection, Container, Iterable, Mapping
from dataclasses import dataclass, field

from slicefarm.blobs.protocol import Listing
from slicefarm.coordinator.core.upkeep.room import EVEN, MUCH_FULLER, Purpose
from slicefarm.coordinator.core.upkeep.targets import Copy, Targets
from slicefarm.model.placement import Offer, is_spread, place
from slicefarm.model.records import MANIFEST_SLOT, Record, blob_name, blob_slot


@dataclass
class Repairs:
    holders: dict[str, tuple[str, ...]] = field(default_factory=dict)
    """New holders by slot. They must be settled in the ledger before anything is dropped."""
    drops: defaultdict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    copies: list[Copy] = field(default_factory=list)
    """Those that restore a second copy come first. Audit again afterwards."""
    at_risk: bool = False
    """Some record is down to one machine, or to one rack when it could be in two."""
    short: int = 0
    """Records that have one copy, or copies beside the workers, and nowhere to put another."""
    lacks_room: bool = False
    """One of those is on one machine, although another is running."""
    waiting: int = 0
    """Records whose second copy is on a store that may be back soon."""
    lost: list[str] = field(default_factory=list)
    """Slots with no sound copy, though every store that could have one answered."""
    unreachable: list[str] = field(default_factory=list)
    """Slots with no sound copy on any store that answered, and another that did not."""
    unfound: list[str] = field(default_factory=list)
    """Those of them whose holders all answered. A silent store may have a copy that no record names yet."""
    in_one_rack: bool = False
    """Another rack answers, but takes no copy just now."""
    only_twice: bool = False
    """No store takes a third copy just now."""
    unspread_bytes: float = 0
    """What the copies take that those two lack, at most."""
    unproven: bool = False
    """Some of the plan was put off."""

    @property
    def whole(self) -> bool:
        """After the drops, nothing is left to do."""
        lacks_copies = self.short or self.waiting or self.lost or self.unreachable or self.in_one_rack
        return not (self.copies or lacks_copies or self.only_twice or self.unproven)

    def relied_on(
        self, records: Mapping[str, Record], listings: Mapping[str, Listing], copied: Container[tuple[str, str]]
    ) -> dict[str, set[str]]:
        """By store, what stays of blobs that lose a copy.

        Also a slice's new copy, which any worker could have made, unless upkeep has `copied` it from a proven one.
        """
        dropped = set[str]().union(*self.drops.values())
        staying = {store: (it.sound & dropped).difference(self.drops.get(store, ())) for store, it in listings.items()}
        for slot, holders in self.holders.items():
            for store in {*holders} - {*records[slot].holders} if slot.startswith("slices/") else ():
                if (store, blob := blob_name(slot, records[slot].digest)) not in copied:
                    staying[store].add(blob)
        return staying

    def only_damaged(self, listings: Mapping[str, Listing]) -> set[str]:
        """The blobs that stay although they have no sound copy. A running scan's torn write has no record either."""
        kept = (listing.damaged.difference(self.drops.get(store, ())) for store, listing in listings.items())
        return set[str]().union(*kept).difference(*(listing.sound for listing in listings.values()))

    def put_off(self, blobs: set[str]) -> None:
        """Leaves the holders and copies of their slots as they are."""
        slots, self.unproven = set(map(blob_slot, blobs)), bool(blobs)
        self.holders = {slot: holders for slot, holders in self.holders.items() if slot not in slots}
        for dropped in self.drops.values():
            dropped[:] = [blob for blob in dropped if blob_slot(blob) not in slots]


def holders_of(records: Mapping[str, Record]) -> set[str]:
    return set[str]().union(*{record.holders for record in records.values()})


def holders_lacking(records: Mapping[str, Record], listings: Mapping[str, Listing]) -> set[str]:
    """Those that a record names, and that do not list a sound copy of it."""
    return {
        store
        for slot, record in records.items()
        for store in record.holders
        if store not in listings or blob_name(slot, record.digest) not in listings[store].sound
    }


def has_rivals(records: Mapping[str, Record], listings: Mapping[str, Listing]) -> bool:
    """Whether a store has a blob that has lost its slot. Without the ledger, that would leave the winner in doubt."""
    recorded = {blob_name(slot, record.digest) for slot, record in records.items()}
    return any(blob_slot(blob) in records for listing in listings.values() for blob in listing.sound - recorded)


def sound_copies(listings: Mapping[str, Listing], kinds: str | tuple[str, ...] = "") -> dict[str, list[str]]:
    """The stores that have each blob of these kinds."""
    holders = defaultdict[str, list[str]](list)
    for store, listing in listings.items():
        for blob in listing.sound:
            if blob.startswith(kinds):
                holders[blob].append(store)
    return dict(holders)


def spares(listings: Mapping[str, Listing], kinds: str | tuple[str, ...]) -> dict[str, Record]:
    """Records by which to look after blobs that the ledger does not name. Of each slot, the one with most copies."""
    found = sorted(sound_copies(listings, kinds).items(), key=lambda item: (len(item[1]), item[0]))
    return {blob_slot(blob): Record(blob.rpartition(".")[2], tuple(holders)) for blob, holders in found}


def spare_manifest(listings: Mapping[str, Listing]) -> Record | None:
    """The one to look after while the header names none, so that a backup of the stores always has one."""
    return spares(listings, "manifest").get(MANIFEST_SLOT)


def plan_repairs(
    records: Mapping[str, Record],
    listings: Mapping[str, Listing],
    targets: Targets,
    ended: bool,
    draining: Collection[str] = (),
    awaited: Collection[str] = (),
    running: bool = False,
    balancing: bool = False,
    in_use: bool = False,
    is_series: bool = False,
) -> Repairs:
    """`records` must have been read before the listings were made, and after the scan had `ended`, if it has.

    Slices move to the tier once their scan has ended, and everything moves off stores that are `draining`. Copies on
    the silent stores that are `awaited` are not made again, unless that leaves just one of a scan that is `in_use`.
    A scan that is `running` may pass the high-water mark. For those two, a segment goes by its series.
    With `balancing`, copies are also made on emptier stores, and the next plan drops those on the fuller ones.
    A series itself holds just the flats and darks that all its volumes need. They get their third copies at once.
    """
    plan = _Plan(listings, targets, ended, draining, awaited, running, balancing, in_use, is_series)
    recorded = {blob_name(slot, record.digest): slot for slot, record in records.items()}
    odd = plan.blobs_out_of_order(zip(recorded, records.values(), strict=True))
    contested = set(map(blob_slot, odd.difference(recorded)))
    wanted = {blob: slot for blob, slot in recorded.items() if blob in odd or slot in contested} if odd else {}
    found, alike = defaultdict[str, list[str]](list), defaultdict[object, list[tuple[str, str]]](list)
    for store, listing in listings.items():
        for blob in wanted.keys() & listing.sound:
            found[blob].append(store)
    for blob, slot in wanted.items():
        alike[slot.partition("/")[0], records[slot].holders, *found[blob]].append((slot, blob))
    keepers, staying = dict[str, list[str]](), defaultdict[str, list[str]](list)
    for some in alike.values():
        (slot, blob), length = some[0], targets.run_length(some[0][0])
        for run in (dict(some[first : first + length]) for first in range(0, len(some), length)):
            keepers |= dict.fromkeys(run, kept := plan.keep(run, records[slot], found[blob]))
            for store in kept:
                staying[store] += run.values()

    @functools.cache
    def has_moved(blob: str) -> bool:
        return plan.has_moved(blob, [store for store, listing in listings.items() if blob in listing.sound])

    odd.update(wanted)
    for store, listing in listings.items():
        for blob in sorted((listing.sound & odd).difference(staying[store]) | listing.damaged):
            slot = blob_slot(blob)
            if len(kept := keepers.get(slot, [])) >= 2:
                needless = blob not in wanted or store not in kept
            elif ended:
                needless = blob not in wanted
            else:  # With no record yet, its commit may be under way. So it leaves a draining store like a saved one.
                needless = store in draining and slot not in records and has_moved(blob)
            if needless:
                plan.repairs.drops[store].append(blob)
    plan.repairs.copies += plan.moves
    return plan.repairs


@dataclass
class _Plan:
    listings: Mapping[str, Listing]
    targets: Targets
    ended: bool
    draining: Collection[str]
    awaited: Collection[str]
    running: bool
    balancing: bool
    in_use: bool
    is_series: bool

    def __post_init__(self) -> None:
        self.repairs, self.moves, self.members = Repairs(), list[Copy](), self.targets.members
        self._silent, self._tier = self.members.keys() - self.listings.keys(), set(self.members.in_zone("tier"))
        self._wanted = self.members.copies(self.ended or self.is_series)
        self._machines_in_use = self.members.machines(self.targets.spaces.keys() & self.listings)
        self._racks = self.members.racks(self._tier.intersection(self.listings).difference(self.draining))

    def blobs_out_of_order(self, records: Iterable[tuple[str, Record]]) -> set[str]:
        """Nearly all are just where they belong. Operations on sets pass over those, at a fraction of the cost."""
        by_holders, expected, odd = (
            defaultdict[tuple[str, ...], list[str]](list),
            defaultdict[str, set[str]](set),
            set(),
        )
        for blob, record in records:
            by_holders[record.holders].append(blob)
        for holders, blobs in by_holders.items():
            staying = [store for store in holders if store in self.listings and not self._must_leave(store)]
            if self.balancing or not (
                len(holders) == self._wanted and is_spread(self.members, staying, self._racks, self._wanted)
            ):
                odd.update(blobs)
            for store in holders:
                expected[store].update(blobs)
        for store, listing in self.listings.items():
            odd |= (listing.sound ^ expected[store]) | listing.damaged
        return odd

    def keep(self, run: dict[str, str], record: Record, found: list[str]) -> list[str]:
        """Chooses among the stores that have a sound copy, and plans any further one.

        `run` has blobs of one kind by their slots. They have the same holders, and were found on the same stores.
        """
        repairs, blobs, moves = self.repairs, list(run.values()), len(self.moves)
        if not (kept := place(self.members, self._wanted, [self._as_keeper(store, record) for store in found])):
            for slot in run:
                self._miss(slot, record)
            return kept
        awaited = [store for store in record.holders if store in self._silent and store in self.awaited]
        staying = [store for store in kept if not self._must_leave(store)]
        if len(kept) == 1:
            self._restore(blobs, kept[0], staying, self._silent.intersection(self._holders(kept, awaited, record)))
        elif len(staying) < 2:  # Slices that are on their way to the tier had their room there from admission.
            purpose = Purpose.MOVE if self._tier.issuperset(kept) else Purpose.REPLACE
            if not self._move(self.targets.next_copies(blobs, kept[0], staying, self.listings, purpose)):
                repairs.short += len(blobs)
        elif awaited and len(kept) == len(staying) < self._wanted:
            repairs.waiting += len(blobs)
        elif not is_spread(self.members, staying, self._racks, self._wanted):
            if not (self._spread(blobs, staying) or self._add_a_third(blobs, staying)):
                kept = staying
                repairs.unspread_bytes += sum(map(self.targets.size_of, run))
        elif (
            self.balancing
            and len(found) == len(kept)
            and MANIFEST_SLOT not in run
            and self.targets.spaces.keys() >= {*kept}
        ):
            self._even_out(blobs, kept)
        holders, is_settled = self._holders(kept, awaited, record), len(kept) > 1 and len(self.moves) == moves
        if not {*kept} <= {*record.holders} or (is_settled and {*holders} != {*record.holders}):
            repairs.holders |= dict.fromkeys(run, holders)
        return kept

    def _holders(self, kept: list[str], awaited: list[str], record: Record) -> tuple[str, ...]:
        """A record names at least two, so that a lone copy's partner is still looked for."""
        named = min(self._wanted, len(kept) + len(awaited))
        return tuple(dict.fromkeys([*kept, *awaited, *record.holders]))[: max(2, named)]

    def _add_a_third(self, blobs: list[str], staying: list[str]) -> bool:
        if len(staying) >= self._wanted:
            return False
        source = sorted(staying)[len(self.moves) // len(blobs) % 2]
        is_planned = self._add_one(blobs, source, staying)
        self.repairs.only_twice |= not is_planned
        return is_planned

    def _add_one(
        self, blobs: list[str], source: str, staying: list[str], will_do: Callable[[str], bool] = lambda _: True
    ) -> bool:
        purpose = self.targets.spreading
        return self._move(self.targets.next_copies(blobs, source, staying, self.listings, purpose, will_do))

    def has_moved(self, blob: str, found: list[str]) -> bool:
        staying = place(self.members, 2, [Offer(store) for store in found if store not in self.draining])
        if found and len(staying) < 2:
            self._move(self.targets.next_copies([blob], (staying or found)[0], staying, self.listings))
        return len(staying) == 2

    def _must_leave(self, store: str) -> bool:
        return store in self.draining or (self.ended and store not in self._tier)

    def _as_keeper(self, store: str, record: Record) -> Offer:
        fill = space.fill if (space := self.targets.spaces.get(store)) else 0
        faults = store in self.draining, store not in self._tier
        return Offer(store, faults, cost=fill + MUCH_FULLER * (store not in record.holders))

    def _miss(self, slot: str, record: Record) -> None:
        could_have_it = self._silent if slot.startswith("slices/") else self._silent & self._tier
        if not self._silent.isdisjoint(record.holders):
            self.repairs.unreachable.append(slot)
        elif could_have_it.difference(self.draining):
            self.repairs.unreachable.append(slot)
            self.repairs.unfound.append(slot)
        else:
            self.repairs.lost.append(slot)

    def _restore(self, blobs: list[str], source: str, staying: list[str], silent_holders: set[str]) -> None:
        if staying and not self.in_use and 1 + len(silent_holders.intersection(self.awaited)) >= self._wanted:
            self.repairs.waiting += len(blobs)
            return
        self.repairs.at_risk = True
        stands_in = staying and not self.running and silent_holders.difference(self.draining)
        purpose = Purpose.STAND_IN if stands_in else Purpose.REPLACE
        if copies := self.targets.next_copies(blobs, source, staying, self.listings, purpose):
            self.repairs.copies += copies
        else:
            self.repairs.short += len(blobs)
            self.repairs.lacks_room |= self._machines_in_use > 1

    def _spread(self, blobs: list[str], kept: list[str]) -> bool:
        def is_in_another_rack(store: str) -> bool:
            return self.members.racks([store, *kept]) == 2

        if is_spread(self.members, kept, self._racks):
            return False
        if self._add_one(blobs, kept[0], kept, is_in_another_rack):
            self.repairs.at_risk = True
            return True
        self.repairs.in_one_rack = True
        return False

    def _even_out(self, blobs: list[str], kept: list[str]) -> None:
        """The fullest keeper is relieved if it can be, and otherwise the next. The copies stay in two racks."""
        fill_of, racks = self.targets.fill_of, self.members.racks

        def relieve(leaving: str) -> bool:
            def will_do(store: str) -> bool:
                return fill_of(store) < fill_of(leaving) - EVEN and racks([store, *staying]) >= min(2, racks(kept))

            staying = [store for store in kept if store != leaving]
            if copies := self.targets.next_copies(blobs, leaving, staying, self.listings, Purpose.MOVE, will_do):
                self.targets.will_leave(leaving, len(copies) * copies[0].size_bytes)
            return self._move(copies)

        any(map(relieve, sorted(kept, key=fill_of, reverse=True)))

    def _move(self, copies: list[Copy]) -> bool:
        self.moves += copies
        return bool(copies)
