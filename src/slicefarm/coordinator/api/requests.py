"""What the public handlers all read from a request."""

from collections.abc import Awaitable, Callable
from typing import Annotated

import msgspec
from aiohttp import web

from slicefarm.access.guard import CALLER
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.term import Term
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.looking import name_a_volume
from slicefarm.net.server import parse, requested_scan

MAX_WAIT_S = 300.0

TermHandler = Callable[[Term, web.Request], Awaitable[web.Response]]

_Seconds = Annotated[float, msgspec.Meta(ge=0)]
_Natural = Annotated[int, msgspec.Meta(ge=0)]


async def scan_of(term: Term, request: web.Request) -> Scan | Series:
    """The scan, or the volume of it that the path names. Ask again after every wait, since it may be deleted."""
    asked = request.match_info.get("volume")
    return await scan_or_volume(term, requested_scan(request), asked, wait_s(request) if asked == "latest" else 0)


async def scan_or_volume(term: Term, name: str, asked: str | None, patience_s: float = 0) -> Scan | Series:
    scan = await term.scan_or_series(name)
    if asked is None:
        return scan
    if not isinstance(scan, Series):
        raise invalid(f"{scan.name!r} is no series. Leave volumes/{asked[:20]} out of the path.")
    volumes = scan.course.volumes
    if asked == "latest":
        await term.until(scan.latest_topic, lambda: volumes.stop or scan.header.ended, patience_s)
        term.farm.catalog.header(scan.name)
        if not volumes.stop:
            raise Problem(409, "not_final", f"No volume is final: the series is {scan.state}.")
    number = volumes.stop - 1 if asked == "latest" else parse(asked, int, "The volume")
    if not 0 <= number < volumes.limit:
        raise invalid(f"The series has {volumes.limit} volumes at most, counted from 0, so {number} is out of range.")
    return await term.series.volume(scan, number)


async def volume_of(term: Term, request: web.Request) -> Scan:
    """As `scan_of`, for a request about slices. A series with only one volume stands for that."""
    if not isinstance(scan := await scan_of(term, request), Series):
        return scan
    if scan.course.volumes.limit != 1:
        raise name_a_volume(scan.name)
    return await term.series.volume(scan, 0)


def token_of(request: web.Request) -> str:
    """Its id, which gives no access."""
    return caller.holder.id if (caller := request.get(CALLER)) and caller.holder else "operator"


def wait_s(request: web.Request) -> float:
    seconds: float = parse(request.query.get("wait", "0"), _Seconds, "wait")
    return min(seconds, MAX_WAIT_S)


def count(request: web.Request, name: str, default: int) -> int:
    number: int = parse(request.query.get(name, str(default)), _Natural, name)
    return number
