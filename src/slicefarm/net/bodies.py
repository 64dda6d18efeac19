"""The bodies of clients' requests to a coordinator, bounded in size, in time and in the memory that they hold."""

import asyncio

from aiohttp import web
from aiohttp.typedefs import Handler

from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.net.allowance import Allowance
from slicefarm.net.front import Request
from slicefarm.net.server import BODY, charged_to, require_still_in_force

MAX_JSON_BYTES = 4_000_000
_MOST_VALUES = 400_000
"""The largest scan has a quarter fewer. Two million fit in a body, and would take 0.1 s to decode."""
_ALL_BYTES = 16 * MAX_JSON_BYTES
_ARRIVAL_S = 20.0


class Bodies:
    def __init__(self) -> None:
        self._allowance = Allowance(_ALL_BYTES)

    async def __call__(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Goes inside the guard. The whole body is in `request[BODY]` for as long as the handler runs."""
        if not request.body_exists:
            if request.method not in ("GET", "HEAD") and not request.match_info.http_exception:
                await require_still_in_force(request)  # It may have waited for its turn.
            return await handler(request)
        with self._allowance.holding(charged_to(request), _checked(request.content_length or MAX_JSON_BYTES)):
            try:
                request[BODY] = await _read(request)
                await require_still_in_force(request)
                return await handler(request)
            finally:
                request.pop(BODY, None)  # Its answer may take long to send.


async def _read(request: web.Request) -> bytearray:
    assert isinstance(request, Request)
    try:
        async with asyncio.timeout(_ARRIVAL_S):
            body = bytearray(await request.read_body(MAX_JSON_BYTES))
    except TimeoutError as error:
        raise unavailable(f"The body did not arrive within {_ARRIVAL_S:g} s.") from error
    except Problem:
        _checked(request.content_length or 0)  # That of a chunked body is known only now.
        raise
    if body.count(b",") > _MOST_VALUES:
        raise invalid(f"A JSON body may have at most {_MOST_VALUES:,} values.")
    return body


def _checked(size_bytes: int) -> int:
    if size_bytes > MAX_JSON_BYTES:
        raise Problem(413, "request_entity_too_large", f"A JSON body may have at most {MAX_JSON_BYTES:,} bytes.")
    return size_bytes
