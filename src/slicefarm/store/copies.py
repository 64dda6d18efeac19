"""Writing copies: one on this disk, or two on different machines."""

import asyncio
import contextlib
from collections import deque

from slicefarm.blobs.client import Stores
from slicefarm.blobs.parcels import Parcel
from slicefarm.model.config import StoreNode, one_a_machine
from slicefarm.model.errors import unavailable
from slicefarm.net.hedging import Hedger
from slicefarm.store.disk import Disk
from slicefarm.store.recent import RecentFrames
from slicefarm.store.shelf import NoCopyError
from slicefarm.store.threads import Threads

_SAMPLED_PARCELS = 16
_DISK_SILENCE_S = 60.0
"""A shared parcel outlives its senders' requests, so it must end by itself."""


class CopyWriter:
    def __init__(self, node: StoreNode, disk: Disk, stores: Stores, pool: Threads) -> None:
        self._node, self._disk, self._stores, self._pool = node, disk, stores, pool
        self.recent = RecentFrames()
        self._hedger = Hedger(is_down=stores.is_down)
        self.packed: deque[tuple[str, bool, int, int]] = deque(maxlen=_SAMPLED_PARCELS)
        """As in `StoreReport`."""
        self.disk_bytes, self.disk_busy = 0, pool.busy

    async def write_here(self, scan_id: str, parcel: Parcel) -> None:
        try:
            async with asyncio.timeout(_DISK_SILENCE_S):
                await self._pool.run(lambda: self._write_or_keep(scan_id, parcel))
        except TimeoutError as error:
            raise unavailable("The disk does not answer.") from error
        self.disk_bytes += len(parcel.body)

    async def write_two(self, scan_id: str, parcel: Parcel) -> tuple[str, ...]:
        """Returns the two stores that synced all of it. This one is among them unless its disk is full or slow."""
        for kind in ("projections", "slices"):
            if sizes := [len(blob) for name, blob in parcel.blobs.items() if name.startswith(kind)]:
                self.packed.append((scan_id, kind == "slices", len(sizes), sum(sizes)))

        async def write(store: str) -> None:
            if store == self._node.name:
                await self.write_here(scan_id, parcel)
            else:
                await self._stores.put_copy(store, scan_id, parcel)

        return tuple(await self._hedger.ask(self._candidates(), write, len(parcel.body), need=2))

    def _write_or_keep(self, scan_id: str, parcel: Parcel) -> None:
        """A sound copy is never replaced by other bytes. It is written again, since it may be a loose file."""
        blobs = dict(parcel.blobs)
        for name in self._disk.held(scan_id, blobs):
            with contextlib.suppress(NoCopyError):
                blobs[name] = self._disk.read_whole(scan_id, name)
        self._disk.write(scan_id, blobs)
        self.recent.keep(scan_id, blobs)

    def _candidates(self) -> list[str]:
        stores = self._hedger.best_first(self._stores.in_zone(self._node.zone))
        stores.sort(key=lambda store: (self._hedger.suspects(store), store != self._node.name))
        return one_a_machine(stores, self._stores.nodes)
