"""Sharing a coordinator's event loop, so that whatever clients ask, nodes' calls and the ledger's answers get through.

A client's request runs in steps, from one `await` to the next. Each step's CPU time is charged to its group. Once a
group has had its part of this turn of the loop, its steps wait for a later turn, those of the oldest request first. A
step that took far longer than that is followed by a rest of the same length, up to 0.25 s. After a longer one
all groups rest, or their long steps would follow each other with no room for a write to the ledger.
A group's declarations have a part of their own, so that no answer to a detector waits behind that group's readers.

Polls of one scan's status that wait together share one answer. Its making begins after the last of them came, so it is
as fresh as their own would be. They must have one token, since the leader may refuse that of a standby's client.
"""

import asyncio
import heapq
import itertools
import re
import time
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeVar

from aiohttp import web
from aiohttp.typedefs import Handler

from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.cores import in_timed_steps
from slicefarm.net.server import GROUP, ROLE, bearer_token, problem_response

T = TypeVar("T")

ON_BEHALF_OF = ContextVar[str | None]("on_behalf_of", default=None)
"""Within a client's request: its group, which is empty for the operator."""

_TURN_S = 0.002
"""For all groups together."""
_POLL = re.compile(r"/v1/scans/[^/?]+/[^/?]+")
_LONGEST_REST_S, _REST_OF_ALL_S = 0.25, 0.1
_WOKEN_A_TURN = 32
_LONGEST_WAIT_S = 1.5
"""A refusal costs nearly as much as a poll and brings the next one sooner, so it comes late."""


class _Poll(NamedTuple):
    group: str | None
    token: str
    path: str


class _Lane(NamedTuple):
    group: str | None
    declares: bool


@dataclass
class _Share:
    spent_s: float = 0.0
    waiting: list[tuple[int, int, asyncio.Future[None]]] = field(default_factory=list)


class Turns:
    def __init__(self) -> None:
        self._shares: dict[_Lane, _Share] = {}
        """Of those that ran in the last turn, or are waiting."""
        self._arrivals, self._all_rest_until = itertools.count(), 0.0
        self._polls: dict[_Poll, asyncio.Future[web.Response | None]] = {}

    async def __call__(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Goes inside the guard."""
        if ROLE in request:
            return await handler(request)
        if request.method != "GET" or request.body_exists or not _POLL.fullmatch(request.raw_path):
            return await self.run(request[GROUP], lambda: handler(request), request.method)
        key = _Poll(request[GROUP], bearer_token(request), request.raw_path)
        while first := self._polls.get(key):
            if (answer := await asyncio.shield(first)) is not None:
                return _copy(answer)
        return await self._poll_for_all(key, lambda: handler(request))

    async def _poll_for_all(self, key: _Poll, ask: Callable[[], Awaitable[Any]]) -> web.Response:
        """The others get None if this caller leaves, and then ask again."""
        shared = self._polls[key] = asyncio.get_running_loop().create_future()

        def close() -> None:
            if self._polls.get(key) is shared:
                del self._polls[key]

        def begin() -> Awaitable[web.Response]:
            close()
            return ask()

        answer = None
        try:
            await asyncio.sleep(0)  # The other requests of this turn join first.
            answer = await self.run(key.group, begin)
        except Problem as problem:
            answer = problem_response(problem)
        finally:
            close()
            shared.set_result(None if answer is None else _copy(answer))
        return answer

    async def run(self, group: str | None, begin: Callable[[], Awaitable[T]], method: str = "GET") -> T:
        """Raises a 503, with nothing begun, if the group is too far behind."""
        arrival, arrived_at = next(self._arrivals), time.monotonic()
        await self._wait(lane := _Lane(group, method == "PUT"), arrival)
        if time.monotonic() - arrived_at > _LONGEST_WAIT_S:
            raise unavailable("The coordinator is busy with other requests of this group.")
        before = ON_BEHALF_OF.set(group or "")
        try:
            return await in_timed_steps(
                begin(), lambda took_s: self._charge(lane, took_s), lambda: self._wait(lane, arrival)
            )
        finally:
            ON_BEHALF_OF.reset(before)

    def _charge(self, lane: _Lane, took_s: float) -> None:
        if took_s > _LONGEST_REST_S:
            self._all_rest_until = asyncio.get_running_loop().time() + _REST_OF_ALL_S
        self._share(lane).spent_s += took_s * len(self._shares)

    async def _wait(self, lane: _Lane, arrival: int) -> None:
        woken = False
        while (
            (share := self._share(lane)).spent_s > _TURN_S or (share.waiting and not woken) or self._rest_of_all_s() > 0
        ):
            turn = asyncio.get_running_loop().create_future()
            heapq.heappush(share.waiting, (arrival, id(turn), turn))
            await turn
            woken = True

    def _rest_of_all_s(self) -> float:
        return self._all_rest_until - asyncio.get_running_loop().time()

    def _share(self, lane: _Lane) -> _Share:
        if lane not in self._shares:
            self._shares[lane] = _Share()
            asyncio.get_running_loop().call_soon(self._end_turn, lane)
        return self._shares[lane]

    def _end_turn(self, lane: _Lane) -> None:
        loop, share = asyncio.get_running_loop(), self._shares[lane]
        if (rest_s := max(min(share.spent_s - 2 * _TURN_S, _LONGEST_REST_S), self._rest_of_all_s())) > 0:
            loop.call_later(rest_s, self._begin_turn, lane)
        else:
            self._begin_turn(lane)

    def _begin_turn(self, lane: _Lane) -> None:
        share = self._shares[lane]
        if not share.waiting:
            del self._shares[lane]
            return
        share.spent_s = 0.0
        for _ in range(min(_WOKEN_A_TURN, len(share.waiting))):
            if not (turn := heapq.heappop(share.waiting)[-1]).done():
                turn.set_result(None)
        asyncio.get_running_loop().call_soon(self._end_turn, lane)


def _copy(response: web.Response) -> web.Response:
    """A response is changed while it is sent."""
    return web.Response(status=response.status, headers=response.headers, body=response.body)
