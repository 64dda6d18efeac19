"""Finding stores for the new copies of one scan. Each copy is charged against its target's room."""

from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from slicefarm.blobs.protocol import Listing
from slicefarm.coordinator.core.upkeep.room import Purpose, Space
from slicefarm.model.membership import Membership
from slicefarm.model.placement import Offer, place
from slicefarm.model.records import blob_slot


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
    members: Membership
    spaces: Mapping[str, Space]
    """Of those that may get copies."""
    size_of: Callable[[str], float]
    """A blob's bytes at most, by its slot."""
    shunned: Mapping[str, float] = field(default_factory=dict)
    """These come last, and among them the one that failed last."""
    _planned: Counter[str] = field(default_factory=Counter)
    _planned_bytes: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))

    def fill_of(self, store: str) -> float:
        """Once the plan is carried out."""
        space = self.spaces[store]
        return space.fill + (self._planned_bytes[store] / space.total_bytes if space.total_bytes else 0)

    def will_leave(self, store: str, size_bytes: float) -> None:
        self._planned_bytes[store] -= size_bytes

    def next_copy(
        self,
        blob: str,
        source: str,
        staying: list[str],
        listings: Mapping[str, Listing],
        purpose: Purpose = Purpose.REPLACE,
        will_do: Callable[[str], bool] = lambda _: True,
    ) -> Copy | None:
        offers = (
            Offer(
                store,
                faults=(self.shunned.get(store, 0),),
                room_bytes=space.room_bytes[purpose] - self._planned_bytes[store],
                load=self._planned[store] + len(listings[store].sound),
            )
            for store, space in self.spaces.items()
            if store in listings and will_do(store)
        )
        size_bytes = self.size_of(blob_slot(blob))
        for target in place(self.members, 1, offers, size_bytes, beside=staying):
            self._planned[target] += 1
            self._planned_bytes[target] += size_bytes
            return Copy(blob, source, target, size_bytes, purpose)
        return None
