"""A store's part in measuring its disk and the link."""

import asyncio
import os
import tempfile
from pathlib import Path

from aiohttp import web

from slicefarm.blobs.probing import MOST_PIECE_BYTES, noise, timed
from slicefarm.model.errors import unavailable
from slicefarm.model.messages import Probe
from slicefarm.net.front import Request, route
from slicefarm.net.server import message_response, read_message
from slicefarm.store.disk import Disk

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
        ]

    async def _probe_disk(self, request: web.Request) -> web.Response:
        probe = await read_message(request, Probe)
        most_bytes = min(probe.most_bytes, int(_MOST_OF_FREE_SPACE * self._disk.free_bytes()))
        if most_bytes < MOST_PIECE_BYTES:
            raise unavailable("The disk is too full to be probed.")
        try:
            # The file has no name, so even a crash leaves nothing behind.
            with await asyncio.to_thread(lambda: tempfile.TemporaryFile("wb", 0, dir=self._folder)) as file:

                def write(size_bytes: int) -> None:
                    file.write(noise()[:size_bytes])
                    os.fdatasync(file)

                probed = await timed(Probe(probe.seconds, most_bytes), lambda size: asyncio.to_thread(write, size))
                await asyncio.to_thread(file.close)
        except OSError as error:
            raise unavailable(f"The disk refused a write: {error.strerror}.") from error
        return message_response(probed)


async def _give_noise(request: web.Request) -> web.Response:
    return message_response(noise()[: await read_message(request, int)])


async def _take_noise(request: Request) -> web.Response:
    await request.read_body(MOST_PIECE_BYTES)
    return message_response(None)
