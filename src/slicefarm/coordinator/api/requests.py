"""What the public handlers all read from a request."""

from collections.abc import Awaitable, Callable
from typing import Annotated

import msgspec
from aiohttp import web

from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.term import Term
from slicefarm.net.server import parse, requested_scan

MAX_WAIT_S = 300.0

TermHandler = Callable[[Term, web.Request], Awaitable[web.Response]]

_Seconds = Annotated[float, msgspec.Meta(ge=0)]
_Natural = Annotated[int, msgspec.Meta(ge=0)]


async def scan_of(term: Term, request: web.Request) -> Scan:
    """Ask again after every wait: the scan may have been deleted meanwhile."""
    return await term.scan(requested_scan(request))


def wait_s(request: web.Request) -> float:
    seconds: float = parse(request.query.get("wait", "0"), _Seconds, "wait")
    return min(seconds, MAX_WAIT_S)


def count(request: web.Request, name: str, default: int) -> int:
    number: int = parse(request.query.get(name, str(default)), _Natural, name)
    return number
