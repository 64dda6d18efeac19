"""Sending parts to the two stores that keep a row's drafts. Either may be asked, and tells the other."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Sequence

from slicefarm.blobs.client import Stores
from slicefarm.blobs.parts import NO_DRAFT
from slicefarm.blobs.protocol import Priority
from slicefarm.blobs.slices import Packed
from slicefarm.model.errors import Problem
from slicefarm.model.messages.workers import Usage
from slicefarm.model.placement import Offer, place
from slicefarm.model.records import Record
from slicefarm.net.hedging import Hedger

Pair = tuple[str, ...]

_CROWDED = 1.25
_FIRST_GUESS_BYTES_PER_S = 1e6
_RESTS_S = 0.2, 0.4, 0.8, 1.6
"""Between the tries to join a slice. After the last, it goes whole."""
_Put = Callable[..., Awaitable[list[Pair]]]


class Pairs:
    def __init__(self, stores: Stores, usage: Usage) -> None:
        self._stores, self._usage, self.is_down = stores, usage, stores.is_down
        self._early = Hedger(stores.paths, 2.0, _FIRST_GUESS_BYTES_PER_S, shares_a_link=True)
        self._last = Hedger(stores.paths, 0.3, _FIRST_GUESS_BYTES_PER_S, shares_a_link=True)

    def choose(self, scan_id: str, keeping: Collection[str] = ()) -> Pair:
        """At a crowded store, an early part would delay frames."""
        stores = self._stores
        running = self._early.best_first([s for s in stores.members.in_zone("tier") if not stores.is_down(s)])
        offers = [Offer(s, cost=2 * stores.is_away_from(scan_id, s) + (stores.crowding(s) > _CROWDED)) for s in running]
        return (*keeping, *place(stores.members, 2 - len(keeping), offers, beside=keeping))

    @property
    def have_a_choice(self) -> bool:
        """Whether any two stores run. Until they do, giving up a row's parts gains nothing."""
        return sum(not self.is_down(store) for store in self._stores.members.in_zone("tier")) >= 2

    async def put(self, scan_id: str, parts: Sequence[Packed], pair: Pair) -> list[Pair]:
        """Returns the stores that keep each early part, which are none if both lack its draft. Or it raises a 503."""
        return await self._ask(self._early, self._stores.put_parts, scan_id, parts, pair, Priority.EARLY)

    async def join(self, scan_id: str, parts: Sequence[Packed], pair: Pair, priority: Priority) -> list[Record] | None:
        """Has final slices synced on two machines by sending their last parts. If None, they must go whole.

        A store that is slow or restarting is waited for, since whole slices would add to its work.
        """
        rests_s = list(_RESTS_S)
        while True:
            try:
                holders = await self._ask(self._last, self._stores.join_parts, scan_id, parts, pair, priority)
                return list(map(Record, (part.digest for part in parts), holders)) if all(holders) else None
            except Problem as problem:
                if problem.status != 503 or not rests_s:
                    return None
            await asyncio.sleep(rests_s.pop(0) if self.have_a_choice else rests_s[0])

    async def _ask(
        self, hedger: Hedger, put: _Put, scan_id: str, parts: Sequence[Packed], pair: Pair, priority: Priority
    ) -> list[Pair]:
        """A store that is said to be down is asked too, though last. That news is old once it has restarted."""
        without_drafts, blobs = set[str](), {part.name: part.blob for part in parts}

        async def attempt(store: str) -> list[Pair]:
            try:
                holders = await put(store, next((peer for peer in pair if peer != store), ""), scan_id, blobs, priority)
            except Problem as problem:
                without_drafts.update([store] * (problem.code == NO_DRAFT))
                raise
            self._usage.returned_bytes += _size(parts)
            return holders

        in_turn = sorted(pair, key=lambda store: (self._stores.paths.comes_last(store), self._stores.crowding(store)))
        try:
            return (await hedger.ask(in_turn, attempt, _size(parts))).popitem()[1]
        except Problem:
            if without_drafts < set(pair):
                raise
            return [()] * len(parts)


def _size(parts: Sequence[Packed]) -> int:
    return sum(len(part.blob) for part in parts)
