"""Writing copies: one on this disk, or two on different machines."""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Iterator

from slicefarm.blobs.client import Stores
from slicefarm.blobs.format import Bytes
from slicefarm.blobs.parcels import MOST_BLOBS, Parcel
from slicefarm.ledger.batching import Batcher
from slicefarm.model.config import StoreNode, one_a_machine
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.hedging import Hedger
from slicefarm.store.disk import Disk
from slicefarm.store.shelf import NoCopyError
from slicefarm.store.threads import Threads

_LARGE_BYTES = 1 << 20
"""Smaller writes measure the disk's latency and not its rate."""
_OVERTAKE_AFTER_S = 0.02
"""The most that sharing a parcel can add to a frame's wait."""
_DISK_SILENCE_S = 60.0
"""A shared parcel outlives its senders' requests, so it must end by itself."""


class CopyWriter:
    def __init__(self, node: StoreNode, disk: Disk, stores: Stores, pool: Threads) -> None:
        self._node, self._disk, self._stores, self._pool = node, disk, stores, pool
        self._hedger = Hedger(is_down=stores.is_down)
        self._large_writes, self._counted_until = 0, 0.0
        self.written_bytes, self.writing_s = 0, 0.0
        self.shared_writes = Batcher(self._write_together, _OVERTAKE_AFTER_S)
        """Like `write_two` for a scan's id, a name and a tiny blob, in one parcel with others that are waiting."""

    async def write_here(self, scan_id: str, parcel: Parcel) -> None:
        with self._measuring(len(parcel.body)) if len(parcel.body) >= _LARGE_BYTES else contextlib.nullcontext():
            try:
                async with asyncio.timeout(_DISK_SILENCE_S):
                    await self._pool.run(lambda: self._write_or_keep(scan_id, parcel))
            except TimeoutError as error:
                raise unavailable("The disk does not answer.") from error

    async def write_two(self, scan_id: str, parcel: Parcel) -> tuple[str, ...]:
        """Returns the two stores that synced all of it. This one is among them unless its disk is full or slow."""

        async def write(store: str) -> None:
            if store == self._node.name:
                await self.write_here(scan_id, parcel)
            else:
                await self._stores.put_copy(store, scan_id, parcel)

        return tuple(await self._hedger.ask(self._candidates(), write, len(parcel.body), need=2))

    async def _write_together(self, blobs: list[tuple[str, str, Bytes]]) -> list[tuple[str, ...] | Problem]:
        keys = [(scan_id, place // MOST_BLOBS) for place, (scan_id, _, _) in enumerate(blobs)]
        contents: defaultdict[tuple[str, int], dict[str, Bytes]] = defaultdict(dict)
        for key, (_, name, blob) in zip(keys, blobs, strict=True):
            contents[key][name] = blob

        async def write(key: tuple[str, int]) -> tuple[str, ...] | Problem:
            try:
                return await self.write_two(key[0], Parcel.of(contents[key]))
            except Problem as problem:
                return problem

        outcomes = dict(zip(contents, await asyncio.gather(*map(write, contents)), strict=True))
        return [outcomes[key] for key in keys]

    def _write_or_keep(self, scan_id: str, parcel: Parcel) -> None:
        """A sound copy is never replaced by other bytes. It is written again, since it may not have been synced."""
        blobs = dict(parcel.blobs)
        for name in blobs:
            if self._disk.has(scan_id, name):
                with contextlib.suppress(NoCopyError):
                    blobs[name] = self._disk.read_whole(scan_id, name)
        self._disk.write(scan_id, blobs)

    def _candidates(self) -> list[str]:
        stores = self._hedger.best_first(self._stores.in_zone(self._node.zone))
        stores.sort(key=lambda store: (self._hedger.suspects(store), store != self._node.name))
        return one_a_machine(stores, self._stores.nodes)

    @contextlib.contextmanager
    def _measuring(self, size_bytes: int) -> Iterator[None]:
        """Counts the time for which any large write was running."""
        if not self._large_writes:
            self._counted_until = time.monotonic()
        self._large_writes += 1
        try:
            yield
            now = time.monotonic()
            self.written_bytes += size_bytes
            self.writing_s += now - self._counted_until
            self._counted_until = now
        finally:
            self._large_writes -= 1
