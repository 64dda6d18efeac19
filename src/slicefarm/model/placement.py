"""Which stores get the copies of a blob, and how much such data they have room for."""

import math
import random
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass

from slicefarm.model.membership import Membership
from slicefarm.model.nodes import StoreNode
from slicefarm.model.segments import outer_id

LISTED_STORES = 4
"""A sender is told of at least so many, so that one pair can stand in for another. If there are no more, every scan
uses all of them in turn."""


@dataclass(frozen=True, slots=True)
class Offer:
    """A store that could have a copy."""

    store: str
    faults: tuple[float, ...] = ()
    """What the caller holds against it, the gravest first. They count for more than its rack."""
    cost: float = 0
    """This counts for less."""
    room_bytes: float = math.inf
    load: float = 0
    """The copies that it has of the same scan. Among equals, a scan is spread in proportion to room."""


def place(
    members: Membership, copies: int, offers: Iterable[Offer], size_bytes: float = 0, beside: Iterable[str] = ()
) -> list[str]:
    """The best stores for so many copies, `beside` those that have one. It returns fewer if no others will do.

    No two copies share a machine, and none goes where there is no room. They span two racks if they can.
    """
    holders, chosen = list(beside), list[str]()
    left = [offer for offer in offers if offer.room_bytes >= size_bytes]

    def rank(offer: Offer) -> tuple[tuple[float, ...], bool, float, float]:
        share = (offer.load + 1) / max(1, offer.room_bytes)
        return offer.faults, racks == {members.rack_of(offer.store)}, offer.cost, share

    while len(chosen) < copies:
        machines, racks = {*map(members.machine_of, holders + chosen)}, {*map(members.rack_of, holders + chosen)}
        if not (left := [offer for offer in left if members.machine_of(offer.store) not in machines]):
            break
        chosen.append(min(left, key=rank).store)
    return chosen


def is_spread(members: Membership, holders: Collection[str], racks: int, copies: int = 2) -> bool:
    """Whether they are members on so many machines, and in two racks if the tier has several `racks` in use."""
    return members.machines(holders) >= copies and members.racks(holders) >= min(2, racks)


def pairs_of(members: Membership, scan_id: str) -> list[tuple[str, str]]:
    """The tier's stores in pairs, each in two racks. Every node finds the same ones, and each scan has others.

    A store is in several only if there is no other way, as with an odd number.
    """
    draw, racks = random.Random(outer_id(scan_id)), defaultdict[str, list[str]](list)
    domain_of = failure_domains(members, tier := sorted(members.in_zone("tier")))
    for name in draw.sample(tier, len(tier)):
        racks[domain_of(name)].append(name)
    ring = [(name, rack) for rack, names in racks.items() for name in names]
    paired, pairs = set[str](), []
    for index, (name, rack) in enumerate(ring):
        mate, its_rack = ring[(index + len(ring) // 2) % len(ring)]
        if name not in paired:
            if its_rack == rack:
                mate = draw.choice([other for other, elsewhere in ring if elsewhere != rack])
            paired.update(pair := (name, mate))
            pairs.append(pair)
    return pairs


def partners_of(members: Membership, scan_id: str, store: str) -> list[str]:
    """Who gets this store's second copies of a scan, and then who stands in. None, where stores take turns."""
    if len(tier := members.in_zone("tier")) <= LISTED_STORES or store not in tier:
        return []
    mates = [pair[pair[0] == store] for pair in pairs_of(members, scan_id) if store in pair]
    return list(dict.fromkeys([*mates, *random.Random(outer_id(scan_id) + store).sample(tier, len(tier))]))


def stores_for_copies(members: Membership, store: StoreNode) -> list[str]:
    """Who may keep the copies that this store writes. Beside the workers, only the tier may have a second rack."""
    return members.in_zone(store.zone) + members.in_zone("tier") * bool(store.zone != "tier" and store.rack)


def failure_domains(members: Membership, usable: Iterable[str]) -> Callable[[str], str]:
    """What must differ between two new copies: their racks, or their machines while only one rack can be used."""
    return members.rack_of if members.racks(usable) > 1 else members.machine_of


def rack_to_spare(racks: Iterable[str | None]) -> str | None:
    """Given each node's, the one whose loss admission plans for. Two are not meant to stand in for each other."""
    sizes = Counter(filter(None, racks))
    return sizes.most_common(1)[0][0] if len(sizes) > 2 else None


def room_for_pairs(members: Membership, free_bytes: Mapping[str, float], spare: bool = False) -> float | None:
    """How much can be saved with two copies, however writers pair the stores. None without two failure domains.

    Writers are stuck only once a single domain has room left, and at worst that is the emptiest.
    With `spare`, the answer also holds if that one fails, unless the others are nearly full.
    """
    by_domain, domain_of = defaultdict[str, float](float), failure_domains(members, free_bytes)
    for store, size_bytes in free_bytes.items():
        by_domain[domain_of(store)] += size_bytes
    if not (others := sorted(by_domain.values())[:-1]):
        return None
    if spare and len(others) > 1 and others[-2] > others[-1] / 2:
        return min(sum(others) / 2, sum(others[:-1]))
    return max(sum(others) / 2, others[-1])
