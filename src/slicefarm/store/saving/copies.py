"""Writing copies: one on this disk, or two on different machines."""

import asyncio
import contextlib
import functools
import random
from collections import deque
from collections.abc import Callable, Coroutine, Mapping
from typing import Any, TypeVar

from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.client import Stores
from slicefarm.blobs.format import Bytes
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.nodes import StoreNode
from slicefarm.model.placement import failure_domains, partners_of, stores_for_copies
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.net.hedging import Hedger
from slicefarm.net.loops import Bell
from slicefarm.net.threads import Threads
from slicefarm.store.keeping.blob_source import NoCopyError
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.keeping.recent import RecentFrames
from slicefarm.store.measuring.tally import Stopwatch
from slicefarm.store.saving.drains import Drains
from slicefarm.store.saving.partners import Partners

T = TypeVar("T")

_SAMPLED_BATCHES, _EARLY_BYTES = 16, 8 << 20
_DISK_SILENCE_S = 60.0
"""A shared batch outlives its senders' requests, so it must end by itself."""


class CopyWriter:
    def __init__(self, node: StoreNode, disk: Disk, stores: Stores, drains: Drains, pool: Threads) -> None:
        self._node, self._stores, self.drains = node, stores, drains
        self.partners = Partners(node, stores)
        self._disk, self._pool, self.recent = disk, pool, RecentFrames()
        self.disk_bytes, self.disk_busy = 0, Stopwatch()
        self._early_bytes, self._early_written, self._next_early = 0, Bell(), asyncio.Lock()
        pool.on_busy = self.disk_busy.set_running
        self._hedger = Hedger(stores.paths, is_eager=True, own_name=node.name)
        self.suspects = self._hedger.suspects
        self._domains_without = functools.lru_cache(1)(
            lambda down, _: failure_domains(stores.members, set(stores_for_copies(stores.members, node)) - down)
        )
        self._partners_of = functools.lru_cache(512)(lambda scan_id, _: partners_of(stores.members, scan_id, node.name))
        self._entries = functools.lru_cache(1)(lambda _: {**stores.members, node.name: node})
        self.packed: deque[tuple[str, bool, int, int]] = deque(maxlen=_SAMPLED_BATCHES)
        """As in `StoreReport`."""

    def entries(self) -> Mapping[str, StoreNode]:
        """Where a write that begins now finds each store."""
        return self._entries(self._stores.members.digest)

    async def write_two(
        self, scan_id: str, batch: BlobBatch, on_rival: Callable[[], object] = lambda: None
    ) -> tuple[str, ...]:
        """Returns the two stores that synced all of it. This one is among them unless it is draining, full or slow.

        It calls `on_rival` if one of them has other pixels for any of these frames.
        """
        for kind in ("projections", "slices"):
            if sizes := [len(blob) for name, blob in batch.blobs.items() if name.startswith(kind)]:
                self.packed.append((scan_id, kind == "slices", len(sizes), sum(sizes)))

        async def write(store: str) -> None:
            put = self.write_here if store == self._node.name else functools.partial(self._stores.put_copy, store)
            if await put(scan_id, batch):
                on_rival()

        return await self.on_two(write, batch.size_bytes, self._partner(scan_id))

    async def on_two(
        self,
        write: Callable[[str], Coroutine[Any, Any, None]],
        size_bytes: int,
        peer: str = "",
        hedger: Hedger | None = None,
    ) -> tuple[str, ...]:
        """Calls `write` for this store, then the peer, then others, until two failure domains have succeeded."""
        hedger = hedger or self._hedger
        draining, sealed = await self.drains.current()
        members, zone = self._stores.members, self._node.zone
        stores = hedger.best_first([s for s in stores_for_copies(members, self._node) if s not in sealed])
        stores.sort(key=lambda s: (hedger.suspects(s), s != self._node.name, s != peer, members[s].zone != zone))
        # A draining store comes after a slow one, which would keep it filling. The orders list it as down, too.
        stores.sort(key=lambda s: (self._stores.paths.is_down(s) and s not in draining, s in draining))

        async def watched(store: str) -> None:
            self.partners.watch_upload()
            await write(store)

        async def ask(domain_of: Callable[[str], str]) -> dict[str, None]:
            async with self.partners.required():
                return await hedger.ask(stores, watched, size_bytes, 2, _DISK_SILENCE_S, domain_of)

        domain_of, machine_of = self._domains(), members.machine_of
        try:
            holders = await ask(domain_of)
        except Problem as problem:
            if problem.status != 503 or not self._node.rack or domain_of == machine_of:
                raise
            # No two racks take it. An audit moves a copy once they do.
            stores.sort(key=hedger.suspects)
            holders = await ask(machine_of)
        self.partners.progressed()
        self._stores.down.difference_update(holders)  # No leader may be there to say that they are back.
        return tuple(holders)

    def _partner(self, scan_id: str) -> str:
        """One that is twice as crowded as is usual gets one copy in eight."""
        domain_of = self._domains()
        for store in self._partners_of(scan_id, self._stores.members.digest):
            is_passed = self._hedger.suspects(store) or random.random() > self._stores.crowding(store) ** -3
            if not is_passed and domain_of(store) != domain_of(self._node.name):
                return store
        return ""

    def _domains(self) -> Callable[[str], str]:
        return self._domains_without(frozenset(self._stores.down), self._stores.members.digest)

    async def write_here(self, scan_id: str, batch: BlobBatch) -> bool:
        """Returns whether the disk has other pixels for any of these frames."""

        def write() -> tuple[dict[str, Bytes], bool]:
            blobs = self._write_or_keep(scan_id, batch)
            frames = [name for name in blobs if name.startswith(FRAME_KINDS)]
            return blobs, bool(frames) and self._disk.used_pack(scan_id).has_rivals(frames)

        blobs, has_rivals = await self.on_disk(write, batch.size_bytes)
        self.recent.keep(scan_id, blobs)
        return has_rivals

    async def behind_frames(self, work: Callable[[], T], written_bytes: int) -> T:
        """Like `on_disk`, for writes that nobody waits for. They come in bursts, and a disk's queue knows no order."""
        async with self._next_early:
            await self._early_written.until(lambda: self._early_bytes < _EARLY_BYTES or None)
            self._early_bytes += written_bytes
        try:
            return await self.on_disk(work, written_bytes)
        finally:
            self._early_bytes -= written_bytes
            self._early_written.ring()

    async def on_disk(self, work: Callable[[], T], written_bytes: int) -> T:
        if (members := self._stores.members).has_moved(self._node):
            raise unavailable(f"{self._node.name} has moved to {members[self._node.name].url}.")
        try:
            async with asyncio.timeout(_DISK_SILENCE_S):
                outcome = await self._pool.run(work)
        except TimeoutError as error:
            raise unavailable("The disk does not answer.") from error
        self.disk_bytes += written_bytes
        return outcome

    def _write_or_keep(self, scan_id: str, batch: BlobBatch) -> dict[str, Bytes]:
        """A sound copy is never replaced by other bytes. It is written again, since it may be a loose file."""
        blobs = dict(batch.blobs)
        for name in self._disk.held(scan_id, blobs):
            with contextlib.suppress(NoCopyError):
                blobs[name] = self._disk.read_whole(scan_id, name, prove=True)
        self._disk.write(scan_id, blobs)
        return blobs
