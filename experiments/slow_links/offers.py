"""Finding a store that is not busy just now, before a large body sets out.

What a caller has learnt of its peers is stale within a second. So it asks one to take the body only if it has little
under way, and turns to the next if not. Such a refusal costs a round trip, and no bytes.
"""

from collections.abc import Awaitable, Callable, Mapping
from typing import TypeVar

from slicefarm.model.errors import Problem

T = TypeVar("T")

UNLESS_BUSY_HEADER, BUSY = "Slicefarm-Unless-Busy", "busy"
MOST_OFFERS = 3
"""After so many refusals, a body waits wherever it goes."""
_TAKEN_SHARE, _STEP = 0.5, 1.2


class Offers:
    """It keeps its limit where half of its offers are taken, so that follows the load of the whole cluster."""

    def __init__(self) -> None:
        self._limit_bytes = 0.0

    async def make(self, send: Callable[[Mapping[str, str]], Awaitable[T]], size_bytes: int) -> T:
        """`send` takes more headers, and must hold back the body until it is asked for."""
        self._limit_bytes = max(self._limit_bytes, size_bytes / 2)
        try:
            answer = await send({UNLESS_BUSY_HEADER: str(round(self._limit_bytes))})
        except Problem as problem:
            self._limit_bytes *= _STEP ** (_TAKEN_SHARE * (problem.code == BUSY))
            raise
        self._limit_bytes /= _STEP ** (1 - _TAKEN_SHARE)
        return answer


def refuse_if_busy(headers: Mapping[str, str], under_way_bytes: int) -> None:
    limit = headers.get(UNLESS_BUSY_HEADER, "")[:18]
    if limit.isdecimal() and under_way_bytes > int(limit):
        raise Problem(503, BUSY, f"This store has more under way than {UNLESS_BUSY_HEADER} allows.")
