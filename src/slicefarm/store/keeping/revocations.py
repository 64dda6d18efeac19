"""The operator's links that this store has been told are revoked, one JSON line each. They outlast the ledger."""

import asyncio
import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from aiohttp import web

from slicefarm.ledger.files import sync_directory
from slicefarm.model.errors import unavailable
from slicefarm.net.server import message_response, read_message

_Link = tuple[str, str]
"""Its group and id."""


class Revocations:
    def __init__(self, data_dir: Path) -> None:
        self._path, self._thread = data_dir / "revoked-links", ThreadPoolExecutor(1)

    def routes(self) -> list[web.RouteDef]:
        return [web.post("/revocations", self._exchange)]

    async def _exchange(self, request: web.Request) -> web.Response:
        more = await read_message(request, set[_Link])
        try:
            return message_response(await asyncio.wrap_future(self._thread.submit(self._with, more)))
        except OSError as error:
            raise unavailable(f"Cannot use {self._path}: {error.strerror}.") from error

    def _with(self, more: set[_Link]) -> set[_Link]:
        known = set[_Link]()
        with contextlib.suppress(FileNotFoundError):
            for line in self._path.read_bytes().splitlines():
                with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                    known.add(msgspec.json.decode(line, type=_Link))
        if new := more - known:
            with self._path.open("ab") as file:
                file.writelines(b"\n" + msgspec.json.encode(each) for each in new)  # The last line may be torn.
                file.flush()
                os.fdatasync(file)
            sync_directory(self._path.parent)
        return known | more
