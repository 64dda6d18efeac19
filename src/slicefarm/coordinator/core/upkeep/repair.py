"""What to copy and what to drop, so that every record of a scan has two sound copies and nothing else remains."""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field

from slicefarm.blobs.protocol import UNREADABLE, Listing, summary_of
from slicefarm.coordinator.core.upkeep.room import Purpose, Space
from slicefarm.model.membership import Membership
from slicefarm.model.placement import Offer, place
from slicefarm.model.records import MANIFEST_SLOT, Header, Record, blob_name, blob_slot

_MUCH_FULLER = 0.03
"""A surplus copy leaves the fullest store. New holders cost a new manifest, so a smaller difference does not count."""


@dataclass(frozen=True)
class Copy:
    blob: str
    source: str
    target: str
    size_bytes: float = 0
    """At most."""
    purpose: Purpose = Purpose.REPLACE
    is_damaged: bool = False


@dataclass
class Targets:
    """Finds stores for the new copies of one scan, and charges each copy against its target's room."""

    members: Membership
    spaces: Mapping[str, Space]
    """Of those that may get copies."""
    size_of: Callable[[str], float]
    """A blob's bytes at most, by its slot."""
    shunned: Mapping[str, float] = field(default_factory=dict)
    """These come last, and among them the one that failed last."""
    _planned: Counter[str] = field(default_factory=Counter)
    _planned_bytes: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))

    def next_copy(
        self,
        blob: str,
        source: str,
        staying: list[str],
        listings: Mapping[str, Listing],
        purpose: Purpose = Purpose.REPLACE,
    ) -> Copy | None:
        offers = (
            Offer(
                store,
                drawbacks=(self.shunned.get(store, 0),),
                room_bytes=space.room_bytes[purpose] - self._planned_bytes[store],
                load=self._planned[store] + len(listings[store].sound),
            )
            for store, space in self.spaces.items()
            if store in listings
        )
        size_bytes = self.size_of(blob_slot(blob))
        for target in place(self.members, 1, offers, size_bytes, beside=staying):
            self._planned[target] += 1
            self._planned_bytes[target] += size_bytes
            return Copy(blob, source, target, size_bytes, purpose)
        return None


@dataclass
class Repairs:
    holders: dict[str, tuple[str, ...]] = field(default_factory=dict)
    """New holders by slot. They must be settled in the ledger before anything is dropped."""
    drops: defaultdict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    copies: list[Copy] = field(default_factory=list)
    """Those that restore a second copy come first. Audit again afterwards."""
    at_risk: bool = False
    """Some record is down to one machine."""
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
    unproven: bool = False
    """Some of the plan was put off."""

    @property
    def whole(self) -> bool:
        """After the drops, nothing is left to do."""
        return not (self.copies or self.short or self.waiting or self.lost or self.unreachable or self.unproven)

    def relied_on(self, records: Mapping[str, Record]) -> set[str]:
        """The blobs that lose a copy, and the slices that get a new holder, whose copy any worker could have made."""
        adopted = {blob_name(slot, records[slot].digest) for slot in self.holders if slot.startswith("slices/")}
        return adopted.union(*self.drops.values())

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


def layout_of(summaries: Mapping[str, str], stores: Membership, ended: bool) -> str:
    """A digest of all that a plan depends on, besides the records. `summaries` has each store's for one scan."""
    held = (f"{s}@{stores.machine_of(s)}@{stores[s].zone}={summary}" for s, summary in summaries.items() if summary)
    return summary_of([str(ended), *held])[:16]


def has_layout(header: Header, answers: Mapping[str, Mapping[str, str]], stores: Membership) -> bool:
    """By these stores' summaries. One that ran out of time has left out the last scans, and those do not match."""
    summaries = {store: answer.get(header.id, "unknown") for store, answer in answers.items()}
    readable = {store: summary for store, summary in summaries.items() if summary != UNREADABLE}
    return header.layout == layout_of(readable, stores, header.ended)


def holders_lacking(records: Mapping[str, Record], listings: Mapping[str, Listing]) -> set[str]:
    """Those that a record names, and that do not list a sound copy of it."""
    return {
        store
        for slot, record in records.items()
        for store in record.holders
        if store not in listings or blob_name(slot, record.digest) not in listings[store].sound
    }


def spare_manifest(listings: Mapping[str, Listing]) -> Record | None:
    """The one to look after while the header names none, so that a backup of the stores always has one."""
    holders = defaultdict[str, list[str]](list)
    for store, listing in listings.items():
        for blob in listing.sound:
            if blob_slot(blob) == MANIFEST_SLOT:
                holders[blob.rpartition(".")[2]].append(store)
    best = max(holders, key=lambda digest: (len(holders[digest]), digest), default=None)
    return Record(best, tuple(holders[best])) if best else None


def plan_repairs(
    records: Mapping[str, Record],
    listings: Mapping[str, Listing],
    targets: Targets,
    ended: bool,
    draining: Collection[str] = (),
    awaited: Collection[str] = (),
    running: bool = False,
) -> Repairs:
    """`records` must have been read before the listings were made, and after the scan had `ended`, if it has.

    Slices move to the tier once their scan has ended, and everything moves off stores that are `draining`. Copies on
    the silent stores that are `awaited` are not made again. A scan that is `running` may pass the high-water mark.
    """

    def must_leave(store: str) -> bool:
        return store in draining or (ended and stores[store].zone != "tier")

    def as_keeper(store: str, record: Record) -> Offer:
        fill = targets.spaces[store].fill if store in targets.spaces else 0
        is_new = store not in record.holders
        return Offer(store, (store in draining, stores[store].zone != "tier", fill + is_new * _MUCH_FULLER))

    repairs, moves, stores = Repairs(), list[Copy](), targets.members
    homes = stores.machines(targets.spaces.keys() & listings)
    found: defaultdict[str, list[str]] = defaultdict(list)
    for store, listing in listings.items():
        for blob in listing.sound:
            found[blob].append(store)
    keepers, silent = dict[str, tuple[str, list[str]]](), stores.keys() - listings.keys()
    for slot, record in records.items():
        blob = blob_name(slot, record.digest)
        kept = place(stores, 2, [as_keeper(store, record) for store in found[blob]])
        if len(kept) == 2:
            keepers[slot] = blob, kept
        if not kept:
            if not silent.isdisjoint(record.holders):
                repairs.unreachable.append(slot)
            elif any(
                stores[store].zone == "tier" or slot.startswith("slices/") for store in silent.difference(draining)
            ):
                repairs.unreachable.append(slot)
                repairs.unfound.append(slot)
            else:
                repairs.lost.append(slot)
            continue
        if not set(kept) <= set(record.holders):
            repairs.holders[slot] = tuple(dict.fromkeys([*kept, *record.holders]))[:2]
        staying = [store for store in kept if not must_leave(store)]
        holders = repairs.holders.get(slot, record.holders)
        if len(kept) == len(staying) == 1 and any(store in awaited and store not in listings for store in holders):
            repairs.waiting += 1
        elif len(staying) < 2:
            repairs.at_risk |= len(kept) < 2
            if len(kept) == 2:  # Slices that are on their way to the tier had their room there from admission.
                purpose = Purpose.MOVE if all(stores[s].zone == "tier" for s in kept) else Purpose.REPLACE
            elif staying and not running and not silent.difference(draining).isdisjoint(holders):
                purpose = Purpose.STAND_IN
            else:
                purpose = Purpose.REPLACE
            if copy := targets.next_copy(blob, kept[0], staying, listings, purpose):
                (repairs.copies if len(kept) < 2 else moves).append(copy)
            else:
                repairs.short += 1
                repairs.lacks_room |= len(kept) < 2 and homes > 1

    # With no record yet, a copy may be one whose commit is under way. So it leaves a draining store like a saved one.
    moved: set[str] = set()
    for blob in sorted({b for s in listings if s in draining for b in listings[s].sound | listings[s].damaged}):
        if not ended and blob_slot(blob) not in records and found[blob]:
            staying = place(stores, 2, [Offer(store) for store in found[blob] if store not in draining])
            if len(staying) >= 2:
                moved.add(blob)
            elif copy := targets.next_copy(blob, (staying or found[blob])[0], staying, listings):
                moves.append(copy)
    repairs.copies += moves

    for store, listing in listings.items():
        for blob in sorted(listing.sound | listing.damaged):
            slot = blob_slot(blob)
            if slot in keepers:
                needless = blob != keepers[slot][0] or store not in keepers[slot][1]
            else:
                wanted = slot in records and blob == blob_name(slot, records[slot].digest)
                needless = (ended and not wanted) or (blob in moved and store in draining)
            if needless:
                repairs.drops[store].append(blob)
    return repairs
