"""Sending large answers, bounded in the memory that they hold. Connections bound the small ones."""

from aiohttp import web

from slicefarm.model.errors import Problem
from slicefarm.net.allowance import Allowance
from slicefarm.net.front import Request, Streamed

_SMALL_BYTES = 1 << 16
_ALL_BYTES = 256 << 20
_TAKEN_BYTES = 1 << 18


class Answers:
    def __init__(self) -> None:
        self._allowance = Allowance(_ALL_BYTES)

    async def send(self, request: Request, answer: web.StreamResponse, owner: str | None) -> web.StreamResponse:
        """Leaves a small one to the server. Raises a 503 if the owner has too much unread. Nodes are no owners."""
        body = answer.body if isinstance(answer, web.Response) and request.method != "HEAD" else None
        if not (owner and isinstance(body, bytes) and len(body) > _SMALL_BYTES):
            return answer
        response = Streamed(status=answer.status, headers=answer.headers)
        response.content_length, response.least_bytes = len(body), _TAKEN_BYTES
        with self._allowance.holding(owner, len(body)) as hold:
            try:
                async with self._allowance.giving_way(hold):
                    await response.prepare(request, [body])
            except (OSError, Problem):
                request.transport.reset()
                response.force_close()
        return response
