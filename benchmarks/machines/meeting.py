"""Lets the machines wait for each other and hand in their figures, at the observer's."""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import AsyncIterator
from typing import Any

import msgspec
from aiohttp import web

from benchmarks.machines.layout import Layout
from slicefarm.model.config import Node
from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import Problem
from slicefarm.net.calls import call, open_session
from slicefarm.net.server import message_response, read_message, serving

_TIMEOUT_S = 900


class Meeting:
    def __init__(self, layout: Layout) -> None:
        self._layout, self._credentials = layout, Credentials(layout.secret)
        self._place = Node(name="meeting", host=layout.observer, port=layout.port + 4, data_dir="")
        self._all_here: defaultdict[str, asyncio.Future[float]] = defaultdict(asyncio.Future)
        self.handed_in: defaultdict[str, dict[str, Any]] = defaultdict(dict)
        """By stage and host. Only the observer has them."""

    @contextlib.asynccontextmanager
    async def hosted(self) -> AsyncIterator[None]:
        async with contextlib.AsyncExitStack() as stack:
            if self._layout.me == self._layout.observer:
                routes = [web.post("/{stage}/{host}", self._arrive)]
                await stack.enter_async_context(serving(self._place, self._credentials, routes, 10**8))
                stack.push_async_callback(asyncio.sleep, 1)  # The last answers are still on their way.
            yield

    async def meet(self, stage: str, figures: object = None) -> float:
        """Returns, once every machine has come, the time at which the last did."""
        deadline, url = time.monotonic() + _TIMEOUT_S, f"{self._place.url}/{stage}/{self._layout.me}"
        async with open_session(self._credentials.node_token) as session:
            while True:
                try:
                    return await call(session, url, msgspec.to_builtins(figures), float, _TIMEOUT_S)
                except Problem:
                    if time.monotonic() > deadline:
                        raise
                    await asyncio.sleep(0.2)

    async def _arrive(self, request: web.Request) -> web.Response:
        stage = request.match_info["stage"]
        self.handed_in[stage][request.match_info["host"]] = await read_message(request, object)
        if self.handed_in[stage].keys() == self._layout.hosts and not self._all_here[stage].done():
            self._all_here[stage].set_result(time.time())
        return message_response(await asyncio.shield(self._all_here[stage]))
