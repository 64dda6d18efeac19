"""Keeping slices' early layers in memory, and joining them with the last one into an ordinary slice.

Early layers are no part of the commit rule. The joined slice is synced on two machines like any other.
"""

import asyncio
import contextlib

import psutil
from aiohttp import web

from slicefarm.blobs.client import Stores
from slicefarm.blobs.format import Bytes, DamagedError
from slicefarm.blobs.layers import base_of, join, renamed
from slicefarm.blobs.parcels import Parcel
from slicefarm.blobs.protocol import SCAN_ID_PATTERN
from slicefarm.model.config import ClusterConfig, StoreNode
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.net.front import Request, route
from slicefarm.net.memory_limit import allowed_bytes
from slicefarm.net.server import message_response
from slicefarm.store.copies import CopyWriter
from slicefarm.store.disk import Disk
from slicefarm.store.readers import Previews
from slicefarm.store.receiving import Receiver

_PATH = rf"/{{scan_id:{SCAN_ID_PATTERN}}}/{{label:layers\.[0-9]+\.[0-9a-f]+}}"
_PEER_PATIENCE_S = 2.0
_MEMORY_SHARE = 0.3
_FREE_DISK_FACTOR = 10
"""Layered slices take more room than admission has set aside, so a disk that is nearly full takes none."""


def room_for_layers(config: ClusterConfig, node: StoreNode) -> Previews:
    neighbours = sum(store.host == node.host for store in config.stores)
    return Previews(int(_MEMORY_SHARE * min(allowed_bytes(), psutil.virtual_memory().total / neighbours)))


class LayerService:
    """Workers name a `peer` for the second copy, which may be empty. A store that passes a layer on names none."""

    def __init__(
        self, name: str, held: Previews, disk: Disk, writer: CopyWriter, receiver: Receiver, stores: Stores
    ) -> None:
        self._name, self._held, self._disk, self._writer = name, held, disk, writer
        self._receiver, self._stores = receiver, stores

    def routes(self) -> list[web.RouteDef]:
        return [route("PUT", "/layers" + _PATH, self._keep), route("PUT", "/joins" + _PATH, self._join)]

    async def _keep(self, request: Request) -> web.Response:
        """Answers with the stores that have this layer and all below it."""
        async with self._receiver.receiving(request) as (scan_id, parcel):
            self._chain(scan_id, parcel)
            size_bytes, holders = self._held.size_bytes + len(parcel.body), [self._name]
            if size_bytes > min(self._held.limit_bytes, self._disk.last_free_bytes / _FREE_DISK_FACTOR):
                raise unavailable("This store has no room for early layers.")
            self._held.keep(scan_id, parcel.label, parcel.body)
            if peer := self._peer(request):
                with contextlib.suppress(Problem, TimeoutError):
                    async with asyncio.timeout(_PEER_PATIENCE_S):
                        await self._stores.put(peer, request.path, parcel.body)
                    holders.append(peer)
        return message_response(holders)

    async def _join(self, request: Request) -> web.Response:
        """Answers with the stores that synced the slice. The peer gets the last layer, and any other store all."""
        async with self._receiver.receiving(request) as (scan_id, last):
            chain, name, peer = self._chain(scan_id, last), renamed(last.label, "slices"), self._peer(request)
            whole = Parcel.of({name: join(name, chain)})
            if "peer" in request.query:
                shortcuts = {peer: lambda: self._stores.put(peer, request.path, last.body)} if peer else {}
                holders = await self._writer.write_two(scan_id, whole, shortcuts)
            else:
                await self._writer.write_here(scan_id, whole)
                holders = (self._name,)
        for layer, _ in chain:
            self._held.drop(scan_id, layer)
        return message_response(holders)

    def _chain(self, scan_id: str, top: Parcel) -> list[tuple[str, Bytes]]:
        """This layer and those that it lies on, the lowest first."""
        chain = dict(top.blobs)
        try:
            while base := base_of(*next(reversed(chain.items()))):
                if base in chain or not (blob := self._held.get(scan_id, base)):
                    raise unavailable(f"This store lacks {base}.")
                chain[base] = blob
        except DamagedError as error:
            raise invalid(f"{error}.") from error
        return list(reversed(chain.items()))

    def _peer(self, request: web.Request) -> str:
        if (peer := request.query.get("peer", "")) and (peer == self._name or peer not in self._stores.nodes):
            raise invalid(f"{peer!r} is no peer of this store.")
        return peer
