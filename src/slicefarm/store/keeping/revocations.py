"""The operator's links that this store has been told are revoked, one JSON line each. They outlast the ledger."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from aiohttp import web

from slicefarm.ledger.files import append_lines, read_lines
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
        known = set(read_lines(self._path, tuple[str, str]))
        if new := more - known:
            append_lines(self._path, new)
        return known | more
