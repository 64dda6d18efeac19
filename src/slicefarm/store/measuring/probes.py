"""A store's part in measuring its disk, its cores and the link."""

import asyncio
import contextlib
import functools
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO

from aiohttp import web

from slicefarm.blobs.probing import MOST_PIECE_BYTES, noise, timed
from slicefarm.model.errors import unavailable
from slicefarm.model.messages.probes import Probe
from slicefarm.net.cores import share_of_a_core
from slicefarm.net.front import Request, route
from slicefarm.net.server import message_response, read_message
from slicefarm.store.keeping.disk import Disk

_MOST_OF_FREE_SPACE = 0.01
"""Other stores may share the file system."""


class ProbeService:
    def __init__(self, folder: Path, disk: Disk) -> None:
        self._folder, self._disk = folder, disk

    def routes(self) -> list[web.RouteDef]:
        return [
            web.post("/noise", _give_noise),
            route("PUT", "/noise", _take_noise),
            web.post("/probes", self._probe_disk),
            web.post("/core-probes", _probe_cores),
        ]

    async def _probe_disk(self, request: web.Request) -> web.Response:
        probe = await read_message(request, Probe)
        most_bytes = min(probe.most_bytes, int(_MOST_OF_FREE_SPACE * self._disk.free_bytes()))
        if most_bytes < MOST_PIECE_BYTES:
            raise unavailable("The disk is too full to be probed.")
        thread, closing = ThreadPoolExecutor(1), contextlib.ExitStack()

        @functools.cache
        def file() -> IO[bytes]:
            """It has no name, so even a crash leaves nothing behind."""
            return closing.enter_context(tempfile.TemporaryFile("wb", 0, dir=self._folder))

        def write(size_bytes: int) -> None:
            file().write(noise()[:size_bytes])
            os.fdatasync(file())

        try:
            asked = Probe(probe.seconds, most_bytes)
            probed = await timed(asked, lambda size: asyncio.wrap_future(thread.submit(write, size)))
        except OSError as error:
            raise unavailable(f"The disk refused a write: {error.strerror}.") from error
        finally:
            thread.submit(closing.close)  # After the write that may still be under way.
            thread.shutdown(wait=False)
        return message_response(probed)


async def _probe_cores(request: web.Request) -> web.Response:
    return message_response(await asyncio.to_thread(share_of_a_core, (await read_message(request, Probe)).seconds))


async def _give_noise(request: web.Request) -> web.Response:
    return message_response(noise()[: await read_message(request, int)])


async def _take_noise(request: Request) -> web.Response:
    await request.read_body(MOST_PIECE_BYTES)
    return message_response(None)
