"""Sending parts of any form to the two stores that keep a row's drafts. Either may be asked, and tells the other."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Sequence

from slicefarm.blobs.client import Stores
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
_LOOK_AGAIN_S = 0.1
_WHOLE = ""
"""Stands after a row's two stores, for giving up on them."""
_Put = Callable[..., Awaitable[list[Pair]]]


class Pairs:
    def __init__(self, stores: Stores, usage: Usage) -> None:
        self._stores, self._usage, self.is_down = stores, usage, stores.is_down
        self._early = Hedger(2.0, stores.is_down, _FIRST_GUESS_BYTES_PER_S, stores.crowding)
        self._last = Hedger(0.3, stores.is_down, _FIRST_GUESS_BYTES_PER_S, stores.crowding)

    def choose(self, keeping: Collection[str] = ()) -> Pair:
        """At a crowded store, an early part would delay frames."""
        stores = self._stores
        running = self._early.best_first([s for s in stores.members.in_zone("tier") if not stores.is_down(s)])
        offers = [Offer(s, cost=stores.crowding(s) > _CROWDED) for s in running]
        return (*keeping, *place(stores.members, 2 - len(keeping), offers, beside=keeping))

    async def put(self, scan_id: str, parts: Sequence[Packed], pair: Pair) -> list[Pair]:
        """Returns the stores that keep each early part, or raises a 503."""

        async def put(store: str) -> list[Pair]:
            return await self._put(self._stores.put_parts, store, pair, scan_id, parts, Priority.EARLY)

        return (await self._early.ask(self._in_turn(pair), put, _size(parts))).popitem()[1]

    async def join(self, scan_id: str, parts: Sequence[Packed], pair: Pair, priority: Priority) -> list[Record] | None:
        """Has final slices synced on two machines by sending their last parts. If None, they must go whole."""
        hopeful = set(pair)

        async def join(store: str) -> list[Pair]:
            """A store that is merely slow is waited for, since whole slices would add to its work."""
            while store == _WHOLE:
                if all(map(self.is_down, hopeful)):
                    return [()]
                await asyncio.sleep(_LOOK_AGAIN_S)
            try:
                return await self._put(self._stores.join_parts, store, pair, scan_id, parts, priority)
            finally:
                hopeful.discard(store)

        try:
            _, holders = (await self._last.ask([*self._in_turn(pair), _WHOLE], join, _size(parts))).popitem()
        except Problem:  # The same parts would be refused again.
            return None
        return [Record(part.digest, two) for part, two in zip(parts, holders, strict=True)] if all(holders) else None

    def _in_turn(self, pair: Pair) -> list[str]:
        return sorted(pair, key=lambda store: (self.is_down(store), self._stores.crowding(store)))

    async def _put(
        self, put: _Put, store: str, pair: Pair, scan_id: str, parts: Sequence[Packed], priority: Priority
    ) -> list[Pair]:
        peer = next((peer for peer in pair if peer != store), "")
        holders = await put(store, peer, scan_id, {part.name: part.blob for part in parts}, priority)
        self._usage.returned_bytes += _size(parts)
        return holders


def _size(parts: Sequence[Packed]) -> int:
    return sum(len(part.blob) for part in parts)
