"""Finding stores for the new copies of one scan. Each copy is charged against its target's room."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, field

import msgspec

from slicefarm.blobs.protocol import Listing
from slicefarm.coordinator.core.upkeep.room import Purpose, Space
from slicefarm.model.membership import Membership
from slicefarm.model.placement import Offer, place
from slicefarm.model.records import blob_slot

_RUN_BYTES, _RUN_SHARE = 256e6, 0.01
"""Blobs that lie together get one target, up to so many bytes and such a share of its room."""
_PLANNED_TOGETHER_BYTES = 8e6


class Copy(msgspec.Struct, frozen=True, gc=False):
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
    spreading: Purpose = Purpose.MOVE
    """Of third copies, and of those in a second rack."""
    planned: Counter[str] = field(default_factory=Counter)
    """The copies that each store is yet to get. Other scans' count too, or all would queue at the emptiest."""
    _planned_bytes: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))
    _runs: dict[frozenset[str], tuple[list[str], float]] = field(default_factory=dict)

    def fill_of(self, store: str) -> float:
        """Once the plan is carried out."""
        space = self.spaces[store]
        return space.fill + (self._planned_bytes[store] / space.total_bytes if space.total_bytes else 0)

    def will_leave(self, store: str, size_bytes: float) -> None:
        self._planned_bytes[store] -= size_bytes

    def run_length(self, slot: str) -> int:
        """How many blobs of this kind may be planned as one."""
        rooms = (space.room_bytes[self.spreading] for space in self.spaces.values())
        room_bytes = min((room for room in rooms if room > 0), default=0)
        return max(1, int(min(_PLANNED_TOGETHER_BYTES, _RUN_SHARE * room_bytes) / max(1, self.size_of(slot))))

    def next_copies(
        self,
        blobs: list[str],
        source: str,
        staying: list[str],
        listings: Mapping[str, Listing],
        purpose: Purpose = Purpose.REPLACE,
        will_do: Callable[[str], bool] = lambda _: True,
    ) -> list[Copy]:
        """All to one store, or none."""

        def offers(stores: Iterable[str]) -> Iterator[Offer]:
            for store in filter(will_do, filter(listings.__contains__, stores)):
                room_bytes = self.spaces[store].room_bytes[purpose] - self._planned_bytes[store]
                load = self.planned[store] + len(listings[store].sound)
                yield Offer(store, (self.shunned.get(store, 0),), room_bytes=room_bytes, load=load)

        size_bytes, key = len(blobs) * (each_bytes := self.size_of(blob_slot(blobs[0]))), frozenset(staying)
        run, left_bytes = self._runs.get(key, ([], 0))
        if left_bytes <= 0 or not place(self.members, 1, offers(run), size_bytes, beside=staying):
            run = place(self.members, 1, offers(self.spaces), size_bytes, beside=staying)
            left_bytes = min([_RUN_BYTES, *(_RUN_SHARE * offer.room_bytes for offer in offers(run))])
        self._runs[key] = run, left_bytes - size_bytes
        for target in run:
            self.planned[target] += len(blobs)
            self._planned_bytes[target] += size_bytes
            return [Copy(blob, source, target, each_bytes, purpose) for blob in blobs]
        return []
