"""The scans that this store has been told are deleted, one JSON line each. A rebuilt ledger learns of them here."""

import asyncio
import contextlib
import os
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from aiohttp import web

from slicefarm.ledger.files import sync_directory
from slicefarm.model.errors import unavailable
from slicefarm.model.labels import Tombstone
from slicefarm.net.server import message_response, read_message


class Tombstones:
    def __init__(self, data_dir: Path, require_served: Callable[[], Awaitable[object]]) -> None:
        """`require_served` raises unless the ledger serves this store."""
        self._path, self._require_served, self._thread = data_dir / "tombstones", require_served, ThreadPoolExecutor(1)
        self._known: set[Tombstone] | None = None

    def routes(self) -> list[web.RouteDef]:
        return [web.post("/burials", self._bury), web.post("/tombstones", self._list)]

    async def _bury(self, request: web.Request) -> web.Response:
        tombstone = await read_message(request, Tombstone)
        await self._require_served()
        return await self._answer(lambda: self.add(tombstone))

    async def _list(self, _: web.Request) -> web.Response:
        return await self._answer(self.read)

    async def _answer(self, work: Callable[[], object]) -> web.Response:
        try:
            return message_response(await asyncio.wrap_future(self._thread.submit(work)))
        except OSError as error:
            raise unavailable(f"Cannot use {self._path}: {error.strerror}.") from error

    def add(self, tombstone: Tombstone) -> None:
        self._known = set(self.read()) if self._known is None else self._known
        if tombstone not in self._known:
            with self._path.open("ab") as file:
                file.write(b"\n" + msgspec.json.encode(tombstone))  # The last line may be torn.
                file.flush()
                os.fdatasync(file)
            if not self._known:
                sync_directory(self._path.parent)
            self._known.add(tombstone)

    def read(self) -> list[Tombstone]:
        found = []
        with contextlib.suppress(FileNotFoundError):
            for line in self._path.read_bytes().splitlines():
                with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                    found.append(msgspec.json.decode(line, type=Tombstone))
        return found
