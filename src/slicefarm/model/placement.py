"""Which stores get the copies of a blob, and how much such data they have room for."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass

from slicefarm.model.membership import Membership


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

    No two copies share a machine, and none goes where there is no room. Each goes to the rack that has the fewest.
    """
    holders, chosen = list(beside), list[str]()
    left = [offer for offer in offers if offer.room_bytes >= size_bytes]

    def rank(offer: Offer) -> tuple[tuple[float, ...], int, float, float]:
        share = (offer.load + 1) / max(1, offer.room_bytes)
        return offer.faults, racks.count(members.rack_of(offer.store)), offer.cost, share

    while len(chosen) < copies:
        machines, racks = {*map(members.machine_of, holders + chosen)}, [*map(members.rack_of, holders + chosen)]
        if not (left := [offer for offer in left if members.machine_of(offer.store) not in machines]):
            break
        chosen.append(min(left, key=rank).store)
    return chosen


def failure_domains(members: Membership, usable: Iterable[str]) -> Callable[[str], str]:
    """What must differ between two new copies: their racks, or their machines while only one rack can be used."""
    return members.rack_of if members.racks(usable) > 1 else members.machine_of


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
