"""The scans that this store has been told are deleted, one JSON line each. A rebuilt ledger learns of them here."""

import asyncio
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from aiohttp import web

from slicefarm.blobs.protocol import Erasure
from slicefarm.ledger.files import append_lines, read_lines
from slicefarm.model.errors import unavailable
from slicefarm.model.labels import Tombstone
from slicefarm.model.moments import LedgerMoment
from slicefarm.net.server import message_response, read_message

T = TypeVar("T")
_Key = tuple[str, LedgerMoment | None, LedgerMoment | None]


class Tombstones:
    def __init__(
        self, data_dir: Path, require_served: Callable[[], Awaitable[object]], generation: Callable[[], str] = str
    ) -> None:
        """`require_served` raises unless the ledger serves this store."""
        self._path, self._require_served, self._thread = data_dir / "tombstones", require_served, ThreadPoolExecutor(1)
        self._known: set[_Key] | None = None
        self._generation, self._inherited_in = generation, dict[_Key, str]()
        """The second has the ledger's generation, for those that this process was given."""

    def routes(self) -> list[web.RouteDef]:
        return [web.post("/burials", self._bury), web.post("/tombstones", self._list)]

    async def vouch_for(self, erasure: Erasure) -> bool:
        """Whether this disk has inherited that deletion, and has erased nothing on the word of others."""
        known = await self._run(self._loaded)
        return (erasure.scan_id, None, erasure.deleted_at) in known and (erasure.scan_id, None, None) not in known

    def has_only_late_frames(self, erasure: Erasure) -> bool:
        """It lacked the scan when it inherited the deletion. In another run of the ledger it may get real copies."""
        return self._inherited_in.get((erasure.scan_id, None, erasure.deleted_at)) == self._generation()

    async def _bury(self, request: web.Request) -> web.Response:
        tombstone = await read_message(request, Tombstone)
        await self._require_served()
        if tombstone.inherited:
            self._inherited_in[_key(tombstone)] = self._generation()
        await self._run(lambda: self.add(tombstone))
        return message_response(None)

    async def _list(self, _: web.Request) -> web.Response:
        return message_response(await self._run(self.read))

    async def _run(self, work: Callable[[], T]) -> T:
        try:
            return await asyncio.wrap_future(self._thread.submit(work))
        except OSError as error:
            raise unavailable(f"Cannot use {self._path}: {error.strerror}.") from error

    def _loaded(self) -> set[_Key]:
        if self._known is None:
            self._known = set(map(_key, self.read()))
        return self._known

    def add(self, tombstone: Tombstone) -> None:
        if (key := _key(tombstone)) not in (known := self._loaded()):
            append_lines(self._path, [tombstone])
            known.add(key)

    def read(self) -> list[Tombstone]:
        return read_lines(self._path, Tombstone)


def _key(tombstone: Tombstone) -> _Key:
    return tombstone.scan_id, tombstone.deleted_at, tombstone.inherited
