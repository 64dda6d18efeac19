"""A session for gigabytes. Its TLS connections go through tunnels, so that decrypting takes more than one core."""

from typing import Any

import aiohttp
from aiohttp.client_proto import ResponseHandler

from slicefarm.client.tunnels import Tunnels
from slicefarm.net.calls import NewestFirst
from slicefarm.net.pool import KEEP_IDLE_S


def bulk_session(token: str, authority: str | None) -> aiohttp.ClientSession:
    headers = {"Authorization": f"Bearer {token}"}
    return aiohttp.ClientSession(connector=_Tunnelling(Tunnels(authority)), headers=headers, read_bufsize=1 << 20)


class _Tunnelling(NewestFirst):
    def __init__(self, tunnels: Tunnels) -> None:
        super().__init__(limit=0, keepalive_timeout=KEEP_IDLE_S)
        self._tunnels = tunnels

    async def close(self, *, abort_ssl: bool = False) -> None:
        await super().close(abort_ssl=abort_ssl)
        self._tunnels.close()

    async def _create_connection(self, req: aiohttp.ClientRequest, traces: Any, timeout: Any) -> ResponseHandler:
        if not req.is_ssl():
            return await super()._create_connection(req, traces, timeout)
        try:
            plain = self._tunnels.open(req.url.raw_host or "", req.port or 0)
        except OSError as error:
            raise aiohttp.ClientConnectionError(f"Cannot start a process to decrypt: {error}") from error
        return (await self._loop.create_unix_connection(self._factory, sock=plain))[1]
