"""Whether a member or a coordinator is late because of its own network. A *rival* of its role should then do its job.

A node whose call is late *races*: it swaps a few large packets with each member of the ledger, and has won once a
majority is through. If it loses, it *challenges* its rivals to keep doing the same, and races again. It is *outrun* if
it loses while one of them is far quicker all along. Busy members would hold up that one too.
See journal/sick-leaders.md.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections import Counter
from collections.abc import Callable, Coroutine, Iterator, Sequence
from statistics import fmean
from typing import Any, NoReturn

import msgspec
from aiohttp import web

from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import Problem
from slicefarm.model.nodes import Node
from slicefarm.net.calls import node_session
from slicefarm.net.following import keep_one_for_each
from slicefarm.net.greeter import PADDING
from slicefarm.net.loops import Bell, run_together
from slicefarm.net.paths import Paths
from slicefarm.net.rpc import RPC_PATH, RpcConnection, serve_rpc
from slicefarm.net.server import decode

log = logging.getLogger(__name__)

_PATH = "/trials"
_LATE_S, _DOUBTED_S, _PROD_EVERY_S = 0.1, 1.0, 0.7
_ECHOES = 8
"""So many, one after the other, seldom pass a path that loses packets."""
_FIRST_RACE_S, _SECOND_RACE_S, _REST_S = 0.075, 0.25, 0.15
_STEP_S = 0.0025
"""Its own races are timed by counting sleeps. A busy or paused event loop stretches those as it does the echoes."""
_TIMES_QUICKER, _LONGEST_GAP_S = 5, 0.125
_ANSWER_S, _CHALLENGE_S, _REMEMBERED_S, _SOUND_FOR_S = 1.5, 3.0, 7.0, 15.0
_GREET_EVERY_S, _GREET_AGAIN_S = 20.0, 1.0
_TRIED_EVERY_S = 2.0


class _Challenge(msgspec.Struct):
    began_s: float
    echoed_s: float
    times_s: list[float]

    @property
    def holds(self) -> bool:
        """Any gap ends it, even this node's own pause, since the members may have stalled meanwhile."""
        return time.monotonic() < min(self.began_s + _CHALLENGE_S, self.echoed_s + _LONGEST_GAP_S)


class Trials:
    def __init__(
        self,
        config: ClusterConfig,
        name: str,
        nodes: Callable[[], Sequence[Node]],
        require_able: Callable[[], object],
        on_doubt: Callable[[], None] = lambda: None,
        take_over_from: Callable[[str], None] = lambda _: None,
    ) -> None:
        """`nodes` are those of its role. `require_able` raises a 503 unless this one could do another's job."""
        self._config, self._name, self._nodes = config, name, nodes
        self._require_able, self._on_doubt, self._take_over_from = require_able, on_doubt, take_over_from
        self._connections: dict[tuple[str, bool], RpcConnection] = {}
        """By URL, and by whether they carry large packets. Those may never arrive, and hold up all that follows."""
        self._running, self._late, self._unanswered = asyncio.Event(), asyncio.Event(), Bell()
        self._doubted, self._doubted_until = Bell(), -math.inf
        self._paths, self._rival, self._was_outrun, self.outrun_at = Paths(), "", Bell(), -math.inf
        self._slow_at = -math.inf
        """When it last lost, and no rival did better. Where all links are full, each is idle now and then."""
        self._challenges, self._challenged = dict[str, _Challenge](), Bell()

    @property
    def is_outrun(self) -> bool:
        """Until it wins a few races."""
        return self._paths.strikes(self._name) > 0

    @property
    def lags(self) -> bool:
        """It was lately outrun. A link that is too thin passes every race while nothing else uses it."""
        return time.monotonic() < self.outrun_at + _REMEMBERED_S

    async def next_verdict(self) -> str:
        """The rival that outruns this node."""
        await self._was_outrun.wait()
        return self._rival

    @contextlib.contextmanager
    def expecting_answer(self, may_wait_s: float) -> Iterator[None]:
        timer = asyncio.get_running_loop().call_later(_LATE_S + may_wait_s, self._late.set)
        try:
            yield
        finally:
            timer.cancel()

    def route(self) -> web.RouteDef:
        async def serve(request: web.Request) -> web.StreamResponse:
            return await serve_rpc(request, self._answer)

        return web.get(_PATH + RPC_PATH, serve)

    async def run(self) -> None:
        async with node_session(self._config) as self._session, contextlib.AsyncExitStack() as self._opened:
            self._running.set()
            greeting = keep_one_for_each(self._config.membership, self._ways, self._keep_greeting)
            judging = self._keep_judging(), self._keep_trying_itself(), self._keep_prodding(), self._keep_echoing()
            await run_together(*judging, greeting)

    async def _keep_prodding(self) -> NoReturn:
        """The node that holds up the others may have no late call of its own."""
        while True:
            await self._late.wait()
            self._late.clear()
            self._doubt()
            prods = (self._ask(rival, "/prod", None, _PROD_EVERY_S) for rival in self._rivals())
            await asyncio.gather(*prods, asyncio.sleep(_PROD_EVERY_S))

    def _doubt(self) -> None:
        self._doubted_until = time.monotonic() + _DOUBTED_S
        self._doubted.ring()
        self._on_doubt()

    async def _keep_judging(self) -> NoReturn:
        while True:
            if not self.is_outrun and time.monotonic() > self._doubted_until:
                await self._doubted.wait()
            if rival := await self._rival_that_outruns():
                self._note_verdict(rival.name)
            await asyncio.sleep(_REST_S)

    async def _rival_that_outruns(self) -> Node | None:
        if not (self._rivals() and await self._race(_FIRST_RACE_S)):
            return None
        rivals = await _first(1, {rival: self._ask(rival, "/challenge", self._name) for rival in self._rivals()})
        if not (echo_s := await self._race(_SECOND_RACE_S)):
            return None
        if rivals and await self._ask(rivals[0], "/lost", (self._name, echo_s)):
            return rivals[0]
        self._slow_at = self._slow_at if self.lags else time.monotonic()
        return None

    def _note_verdict(self, rival: str) -> None:
        if not self.is_outrun:
            log.warning("This node's network is far slower than that of %s.", rival, extra={"event": "outrun"})
        self._rival, self.outrun_at, self._slow_at = rival, time.monotonic(), -math.inf
        self._paths.strike(self._name, self.outrun_at, 0)
        self._was_outrun.ring()

    async def _race(self, within_s: float) -> float | None:
        """If it loses, returns the least that an echo takes. Members that refuse say nothing about the network."""
        counts, began_s = Counter({self._name: _ECHOES}), time.monotonic()

        async def swap() -> None:
            if await self._swap(_ECHOES, counts):
                self._paths.ended_in_time(self._name, 0)

        async def run_out() -> float:
            for _ in range(round(within_s / _STEP_S)):
                await asyncio.sleep(_STEP_S)
            done = sorted((counts[member.name] for member in self._config.membership.ledgers), reverse=True)
            return (time.monotonic() - began_s) / (1 + done[len(done) // 2])

        return await run_together(swap(), run_out())

    async def _swap(self, echoes: int, counts: Counter[str], without: str = "") -> bool:
        """Whether a majority of the members has answered so many."""

        async def swap(member: Node) -> bool:
            with contextlib.suppress(Problem):
                while counts[member.name] < echoes:
                    await self._connection(member, is_large=True).call("/echo", PADDING, bytes, _ANSWER_S)
                    counts[member.name] += 1
            return counts[member.name] >= echoes

        members = self._config.membership.ledgers
        return bool(await _first(len(members) // 2 + 1, {it: swap(it) for it in members if it.name != without}))

    async def _answer(self, path: str, message: msgspec.Raw) -> object:
        await self._running.wait()
        if path == "/prod":
            self._doubt()
        elif path == "/echo":
            self._require_able()
            return message
        elif path == "/challenge":
            return await self._accept_challenge(decode(message, str))
        elif path == "/lost":
            return self._end_challenge(*decode(message, tuple[str, float]))
        return True

    async def _accept_challenge(self, asker: str) -> bool:
        self._require_able()
        if time.monotonic() < self._slow_at + _SOUND_FOR_S:
            return False
        if is_accepted := await self._swap(1, Counter([self._name]), asker):  # It may have to open its connections.
            self._challenges[asker] = _Challenge(time.monotonic(), time.monotonic(), [])
            self._challenged.ring()
        return is_accepted

    async def _keep_echoing(self) -> NoReturn:
        while True:
            for asker, challenge in (await self._challenged.until(lambda: self._challenges or None)).copy().items():
                began_s = time.monotonic()
                if await self._swap(1, Counter([self._name]), asker) and challenge.holds:
                    challenge.echoed_s = time.monotonic()
                    challenge.times_s.append(challenge.echoed_s - began_s)
                elif self._challenges.get(asker) is challenge:
                    del self._challenges[asker]
            await asyncio.sleep(4 * _STEP_S)

    def _end_challenge(self, asker: str, echo_s: float) -> bool:
        """Returns whether that node is outrun."""
        challenge = self._challenges.pop(asker, None)
        if not (challenge and challenge.holds and _TIMES_QUICKER * fmean(challenge.times_s or [math.inf]) < echo_s):
            return False
        self._paths = Paths()  # So one of the two is always left to do the job.
        self._take_over_from(asker)
        return True

    def _ways(self) -> list[tuple[Node, bool]]:
        members = [member for member in self._config.membership.ledgers if member.name != self._name and self._rivals()]
        return [*((rival, False) for rival in self._rivals()), *((member, True) for member in members)]

    async def _keep_greeting(self, way: tuple[Node, bool]) -> NoReturn:
        """A broken path may pass a call but not a handshake, and a wait for a handshake must lose no race."""
        while True:
            with contextlib.suppress(Problem):
                await self._connection(*way).call("", None, bool, _ANSWER_S)
                await self._unanswered.wait(_GREET_EVERY_S)
            await asyncio.sleep(_GREET_AGAIN_S)

    async def _keep_trying_itself(self) -> NoReturn:
        """A node that nobody needs just now has no late calls. Yet it would be counted as a spare."""
        while True:
            await asyncio.sleep(_TRIED_EVERY_S)
            if self._rivals() and await self._race(_SECOND_RACE_S):
                self._doubt()

    async def _ask(self, rival: Node, path: str, message: object, timeout_s: float = _ANSWER_S) -> bool:
        try:
            return await self._connection(rival).call(path, message, bool, timeout_s)
        except Problem:
            self._unanswered.ring()
            return False

    def _rivals(self) -> list[Node]:
        return [node for node in self._nodes() if node.name != self._name]

    def _connection(self, node: Node, is_large: bool = False) -> RpcConnection:
        if (key := (self._config.url(node, "tier"), is_large)) not in self._connections:
            self._connections[key] = RpcConnection(self._session, key[0] + _PATH)
            self._opened.push_async_callback(self._connections[key].aclose)
        return self._connections[key]


async def _first(count: int, attempts: dict[Node, Coroutine[Any, Any, bool]]) -> list[Node]:
    """The first so many that succeed, or none."""
    running, succeeded = {asyncio.create_task(each): node for node, each in attempts.items()}, list[Node]()
    try:
        while len(succeeded) < count <= len(succeeded) + len(running):
            await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
            for task in [task for task in running if task.done()]:
                succeeded += [running.pop(task)] * task.result()
        return succeeded if len(succeeded) >= count else []
    finally:
        for task in running:
            task.cancel()
