"""Which stores get the copies of a blob, and how much such data they have room for."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from slicefarm.model.config import StoreNode


@dataclass(frozen=True, slots=True)
class Offer:
    """A store that could have a copy."""

    node: StoreNode
    drawbacks: tuple[float, ...] = ()
    """What the caller holds against it, the gravest first."""
    room_bytes: float = math.inf
    load: float = 0
    """The copies that it has of the same scan."""

    @property
    def rank(self) -> tuple[tuple[float, ...], float]:
        """Among equals, a scan is spread in proportion to room."""
        return self.drawbacks, (self.load + 1) / max(1, self.room_bytes)


def place(copies: int, offers: Iterable[Offer], size_bytes: float = 0, beside: Iterable[StoreNode] = ()) -> list[str]:
    """The best stores for so many copies, `beside` those that have one. It returns fewer if no others will do.

    No two copies share a failure domain, and none goes where there is no room for it.
    """
    taken, chosen = {node.failure_domain for node in beside}, list[str]()
    for offer in sorted(offers, key=lambda offer: offer.rank):
        if len(chosen) < copies and offer.room_bytes >= size_bytes and offer.node.failure_domain not in taken:
            taken.add(offer.node.failure_domain)
            chosen.append(offer.node.name)
    return chosen


def room_for_pairs(free_bytes: Mapping[StoreNode, float], spare: bool = False) -> float | None:
    """How much can be saved with two copies, however writers pair the stores. None without two failure domains.

    Writers are stuck only once a single domain has room left, and at worst that is the emptiest.
    With `spare`, the answer also holds if that one fails, unless the others are nearly full.
    """
    by_domain = defaultdict[str, float](float)
    for node, size_bytes in free_bytes.items():
        by_domain[node.failure_domain] += size_bytes
    if not (others := sorted(by_domain.values())[:-1]):
        return None
    if spare and len(others) > 1 and others[-2] > others[-1] / 2:
        return min(sum(others) / 2, sum(others[:-1]))
    return max(sum(others) / 2, others[-1])
