"""Which stores get the copies of a blob, and how much such data they have room for."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from slicefarm.model.membership import Membership


@dataclass(frozen=True, slots=True)
class Offer:
    """A store that could have a copy."""

    store: str
    drawbacks: tuple[float, ...] = ()
    """What the caller holds against it, the gravest first."""
    room_bytes: float = math.inf
    load: float = 0
    """The copies that it has of the same scan."""

    @property
    def rank(self) -> tuple[tuple[float, ...], float]:
        """Among equals, a scan is spread in proportion to room."""
        return self.drawbacks, (self.load + 1) / max(1, self.room_bytes)


def place(
    members: Membership, copies: int, offers: Iterable[Offer], size_bytes: float = 0, beside: Iterable[str] = ()
) -> list[str]:
    """The best stores for so many copies, `beside` those that have one. It returns fewer if no others will do.

    No two copies share a failure domain, and none goes where there is no room for it.
    """
    taken, chosen = set(map(members.machine_of, beside)), list[str]()
    for offer in sorted(offers, key=lambda offer: offer.rank):
        if len(chosen) < copies and offer.room_bytes >= size_bytes and members.machine_of(offer.store) not in taken:
            taken.add(members.machine_of(offer.store))
            chosen.append(offer.store)
    return chosen


def room_for_pairs(members: Membership, free_bytes: Mapping[str, float], spare: bool = False) -> float | None:
    """How much can be saved with two copies, however writers pair the stores. None without two failure domains.

    Writers are stuck only once a single domain has room left, and at worst that is the emptiest.
    With `spare`, the answer also holds if that one fails, unless the others are nearly full.
    """
    by_domain = defaultdict[str, float](float)
    for store, size_bytes in free_bytes.items():
        by_domain[members.machine_of(store)] += size_bytes
    if not (others := sorted(by_domain.values())[:-1]):
        return None
    if spare and len(others) > 1 and others[-2] > others[-1] / 2:
        return min(sum(others) / 2, sum(others[:-1]))
    return max(sum(others) / 2, others[-1])
