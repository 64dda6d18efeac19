"""Lets the machines wait for each other and hand in their figures, at the observer's."""

import asyncio
import contextlib
import functools
import math
import sys
import time
from collections import defaultdict
from collections.abc import AsyncIterator
from typing import Any

import msgspec
from aiohttp import web

from benchmarks.machines.layout import Layout
from slicefarm.local.processes import Program
from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.nodes import Node
from slicefarm.net.calls import call, open_session
from slicefarm.net.keys import server_keys
from slicefarm.net.server import message_response, read_message
from slicefarm.net.serving import serving

_TIMEOUT_S = 900
_FAILURE_TIMEOUT_S = 10


class Meeting:
    def __init__(self, layout: Layout, run: int = 0) -> None:
        """Where runs follow each other, a higher number marks a later one."""
        self._layout, self._run, credentials = layout, run, Credentials(layout.secret)
        self._keys = server_keys(credentials, "coordinator", "meeting")
        self._token = credentials.of("coordinator").token_for("coordinator", "meeting")
        self._place = Node(name="meeting", host=layout.observer, port=layout.port + 4, data_dir="", tls=False)
        self._all_here: defaultdict[str, asyncio.Future[float]] = defaultdict(asyncio.Future)
        self._met = False
        self._failure = ""
        self.handed_in: defaultdict[str, dict[str, Any]] = defaultdict(dict)
        """By stage and host. Only the observer has them."""

    @contextlib.asynccontextmanager
    async def hosted(self) -> AsyncIterator[None]:
        async with contextlib.AsyncExitStack() as stack:
            if self._layout.me == self._layout.observer:
                routes = [
                    web.post(f"/runs/{self._run}/failure", self._hear_failure),
                    web.post(f"/runs/{self._run}/announcement", self._tell),
                    web.post("/runs/{run}/{stage}/{host}", self._arrive),
                ]
                await stack.enter_async_context(serving(self._place, self._keys, routes, 10**8))
                stack.push_async_callback(asyncio.sleep, 1)  # The last answers are still on their way.
            yield

    @contextlib.asynccontextmanager
    async def sharing_failure(self, programs: list[Program]) -> AsyncIterator[None]:
        """An error here ends every other machine's next meeting, so that none waits for this one in vain."""
        try:
            yield
        except Exception as error:
            if self._layout.me == self._layout.observer or getattr(error, "code", None) != "gave_up":
                for program in programs:
                    print(f"The end of {program.log_file}:\n{program.log_end()}", file=sys.stderr)
            async with open_session(self._token) as session:
                with contextlib.suppress(Problem):
                    reason = f"{self._layout.me} gave up: {error}"
                    await call(
                        session, f"{self._place.url}/runs/{self._run}/failure", reason, type(None), _FAILURE_TIMEOUT_S
                    )
            raise

    async def meet(self, stage: str, figures: object = None) -> float:
        """Returns, once every machine has come, the time at which the last did."""
        url = f"{self._place.url}/runs/{self._run}/{stage}/{self._layout.me}"
        # Once the observer has been met, its silence means that it has gone.
        timeout_s, deadline = _FAILURE_TIMEOUT_S if self._met else _TIMEOUT_S, math.inf
        async with open_session(self._token) as session:
            while True:
                try:
                    met_at = await call(session, url, msgspec.to_builtins(figures), float, _TIMEOUT_S)
                except Problem as problem:
                    deadline = min(deadline, time.monotonic() + timeout_s)
                    if problem.status != 503 or time.monotonic() > deadline:
                        raise
                    await asyncio.sleep(0.2)
                else:
                    self._met = True
                    return met_at

    @functools.cached_property
    def announcement(self) -> asyncio.Future[str]:
        """The observer sets it, and the others hear it."""
        return asyncio.Future()

    async def hear(self) -> str:
        async with open_session(self._token) as session:
            return await call(session, f"{self._place.url}/runs/{self._run}/announcement", None, str, _TIMEOUT_S)

    async def _tell(self, _: web.Request) -> web.Response:
        return message_response(await asyncio.shield(self.announcement))

    async def _arrive(self, request: web.Request) -> web.Response:
        run, stage = int(request.match_info["run"]), request.match_info["stage"]
        if run < self._run:
            raise Problem(409, "gave_up", "The observer has gone on to a later run.")
        if run > self._run or (self._all_here[stage].done() and not self._failure):
            raise unavailable("The observer has not begun the caller's run yet.")
        self.handed_in[stage][request.match_info["host"]] = await read_message(request, object)
        if self.handed_in[stage].keys() == self._layout.hosts and not self._all_here[stage].done():
            self._all_here[stage].set_result(time.time())
        if not self._failure:
            await asyncio.shield(self._all_here[stage])
        if self._failure:
            raise Problem(409, "gave_up", self._failure)
        return message_response(self._all_here[stage].result())

    async def _hear_failure(self, request: web.Request) -> web.Response:
        self._failure = self._failure or await read_message(request, str)
        for all_here in self._all_here.values():
            if not all_here.done():
                all_here.set_result(time.time())
        return message_response(None)
