"""Sending large answers, bounded in time and in the memory that they hold. Connections bound the small ones."""

import asyncio

from aiohttp import web

from slicefarm.model.errors import Problem
from slicefarm.net.allowance import Allowance
from slicefarm.net.tls import TLS_PIECE_BYTES

_SMALL_BYTES = 1 << 16
_ALL_BYTES = 256 << 20
_PIECE_S = 30.0


class Answers:
    def __init__(self) -> None:
        self._allowance = Allowance(_ALL_BYTES)

    async def send(self, request: web.Request, answer: web.StreamResponse, owner: str | None) -> web.StreamResponse:
        """Leaves a small one to the server. Raises a 503 if the owner has too much unread. Nodes are no owners.

        What it returns has no large body, since an idle connection keeps its last answer.
        """
        body = answer.body if isinstance(answer, web.Response) else None
        if not isinstance(body, bytes) or len(body) <= _SMALL_BYTES:
            return answer
        response = web.StreamResponse(status=answer.status, headers=answer.headers)
        response.content_length = len(body)
        if not owner:
            await _write(request, response, body, None)
            return response
        with self._allowance.holding(owner, len(body)) as hold:
            try:
                async with self._allowance.giving_way(hold):
                    await _write(request, response, body, _PIECE_S)
            except (TimeoutError, Problem):
                if request.transport:
                    request.transport.abort()
        return response


async def _write(request: web.Request, response: web.StreamResponse, body: bytes, piece_s: float | None) -> None:
    """Pieces suit TLS. Each is a copy, or the last would keep the whole in the connection's buffer."""
    try:
        await response.prepare(request)
        for start in range(0, len(body), TLS_PIECE_BYTES) if request.method != "HEAD" else ():
            async with asyncio.timeout(piece_s):
                await response.write(body[start : start + TLS_PIECE_BYTES])
    except ConnectionError:
        response.force_close()
