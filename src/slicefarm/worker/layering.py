"""Sending most of a slice before its scan ends: an estimate from the running sum, and at the end only what it misses.

Two stores keep a row's early layers, and join them with the last one. Any estimate gives the right bytes, and whatever
goes wrong here only makes the slice go whole.
"""

import asyncio
import functools
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor
from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from slicefarm.blobs.client import Stores
from slicefarm.blobs.protocol import Priority
from slicefarm.blobs.slices import Packed, pack_slice, unpack_slice
from slicefarm.blobs.strips import Estimate
from slicefarm.engine.rounding import Rounded
from slicefarm.model.errors import Problem
from slicefarm.model.messages.workers import Part, Usage
from slicefarm.model.placement import Offer, place
from slicefarm.model.records import Record
from slicefarm.model.scan import slot
from slicefarm.net.hedging import Hedger
from slicefarm.worker.computing import Computer
from slicefarm.worker.conveyor import Job
from slicefarm.worker.fetching import Pixels

_POOR_SHARE = 0.9
"""A last layer with more than this share of the first one's bytes is not worth its room on the stores."""
_CROWDED = 1.25
_FIRST_GUESS_BYTES_PER_S = 1e6
_WHOLE = ""
"""Stands after a row's two stores, for giving up on them."""
_Put = Callable[..., Awaitable[list[tuple[str, ...]]]]


class _Sent(NamedTuple):
    layers: tuple[Packed, ...] = ()
    holders: tuple[str, ...] = ()


class Layering:
    def __init__(self, stores: Stores, computer: Computer, packers: Executor, usage: Usage, limit_bytes: float) -> None:
        """It keeps each early layer packed, and cuts no more once they have `limit_bytes`."""
        self._stores, self._computer, self._packers, self._usage = stores, computer, packers, usage
        self._limit_bytes = limit_bytes
        self._sent: WeakKeyDictionary[Job[Pixels], dict[int, _Sent]] = WeakKeyDictionary()
        self._hedger = Hedger(0.3, stores.is_down, _FIRST_GUESS_BYTES_PER_S, stores.crowding)

    async def cut(self, job: Job[Pixels], row: int) -> Part | None:
        """Sends what the row's sum has gained since its last cut. Returns None if no store keeps it."""
        rows = self._sent.setdefault(job, {})
        held = (layer for some in self._sent.values() for sent in list(some.values()) for layer in sent.layers)
        if sum(len(layer.blob) for layer in held) >= self._limit_bytes:
            return None
        if any(map(self._stores.is_down, rows.get(row, _Sent()).holders)):
            del rows[row]
        below, holders = rows.get(row, _Sent())

        def pack() -> Packed | None:
            with self._computer.witness.busy_with(job.scan.work):
                return _pack(row, self._computer.estimate(job, row), below)

        layer = await asyncio.wrap_future(self._packers.submit(pack))
        if not layer or not (holders := holders or self._next_pair()):
            return None
        put = functools.partial(self._put, self._stores.put_parts, job, layer, holders, Priority.EARLY)
        try:
            _, holders = (await self._hedger.ask(holders[:1], put, len(layer.blob))).popitem()
        except Problem:
            return None
        rows[row] = _Sent((*below, layer), holders)
        return Part(job.scan.id, row, layer.digest, below[-1].digest if below else "", holders)

    def last_layer(self, job: Job[Pixels], row: int, final: Rounded) -> tuple[Packed, tuple[str, ...]] | None:
        """With the stores that have the earlier ones. If None, the slice must go whole. Any thread may call this."""
        below, holders = self._sent.get(job, {}).pop(row, _Sent())
        holders = tuple(store for store in holders if not self._stores.is_down(store))
        layer = _pack(row, final, below) if holders else None
        return (layer, holders) if layer and len(layer.blob) <= _POOR_SHARE * len(below[0].blob) else None

    async def join(
        self, job: Job[Pixels], layer: Packed, holders: tuple[str, ...], priority: Priority
    ) -> Record | None:
        """Has the final slice synced on two machines by sending its last layer. If None, it must go whole."""

        async def join(store: str) -> Record | None:
            put = functools.partial(self._put, self._stores.join_parts, job, layer, holders, priority)
            return Record(layer.digest, await put(store)) if store else None

        choices = [*sorted(holders, key=self._stores.crowding), _WHOLE]
        try:
            return (await self._hedger.ask(choices, join, len(layer.blob))).popitem()[1]
        except Problem:  # The same layer would be refused again.
            return None

    async def _put(
        self, put: _Put, job: Job[Pixels], layer: Packed, holders: tuple[str, ...], priority: Priority, store: str
    ) -> tuple[str, ...]:
        peer = next((peer for peer in holders if peer != store), "")
        (holders,) = await put(store, peer, job.scan.id, {layer.name: layer.blob}, priority)
        self._usage.returned_bytes += len(layer.blob)
        return holders

    def _next_pair(self) -> tuple[str, ...]:
        """At a crowded store, an early layer would delay frames."""
        running = [store for store in self._stores.members.in_zone("tier") if not self._stores.is_down(store)]
        offers = [Offer(s, cost=self._stores.crowding(s) > _CROWDED) for s in self._hedger.best_first(running)]
        return tuple(place(self._stores.members, 2, offers))


def _pack(row: int, top: Rounded, below: tuple[Packed, ...]) -> Packed | None:
    """None if the pixels could not be rounded."""
    if not top.step:
        return None
    base = Estimate("", np.empty_like(top.image))
    for layer in below:
        base = Estimate(layer.digest, unpack_slice(layer.name, layer.blob, base.image, base.digest))
    return pack_slice(slot("layers", row), *top, base if below else None)
