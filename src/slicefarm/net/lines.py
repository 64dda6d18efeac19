"""WebSockets that carry one call at a time, so that a silent connection holds up no other call.

A line that was given up on is closed. So a late answer can never be taken for the next call's.
"""

import asyncio
from collections import deque
from typing import TypeVar

import aiohttp
from aiohttp import web

from slicefarm.net import websockets

T = TypeVar("T")
_Line = aiohttp.ClientWebSocketResponse

LINE_PATH = "/line"
_MOST_IDLE_LINES = 4


async def serve_line(request: web.Request, answer: websockets.Answerer) -> web.StreamResponse:
    async def reply(line: web.WebSocketResponse, call: bytes) -> None:
        await line.send_bytes(await websockets.reply_to(call, answer))

    return await websockets.serve(request, reply)


class Lines:
    def __init__(self, session: aiohttp.ClientSession) -> None:
        self._session = session
        self._idle: dict[str, deque[_Line]] = {}
        """By server. They take turns, so that none is closed for silence while the server is in use."""

    async def call(self, url: str, path: str, message: object, answer: type[T], timeout_s: float) -> T:
        """Raises the server's `Problem`, or a 503 if no answer came within `timeout_s`."""
        try:
            async with asyncio.timeout(timeout_s):
                reply = await self._exchange(url, websockets.encode_call(path, message))
        except (aiohttp.ClientError, OSError) as error:
            raise websockets.no_reply(url, error) from error
        return websockets.read_reply(reply, answer)

    async def aclose(self) -> None:
        while self._idle:
            for line in self._idle.popitem()[1]:
                await line.close()

    async def _exchange(self, url: str, call: bytes) -> bytes:
        line = await self._take(url)
        try:
            await line.send_bytes(call)
            if (frame := await line.receive()).type != aiohttp.WSMsgType.BINARY:
                raise ConnectionResetError("the line was closed")
        except BaseException as error:
            # If the server closed one, it has probably restarted, and the others are no use either.
            for useless in [
                line,
                *(self._idle.pop(url, ()) if isinstance(error, OSError | aiohttp.ClientError) else ()),
            ]:
                await useless.close()
            raise
        if len(idle := self._idle.setdefault(url, deque())) < _MOST_IDLE_LINES:
            idle.append(line)
        else:
            await line.close()
        return bytes(frame.data)

    async def _take(self, url: str) -> _Line:
        if url not in self._idle:  # With a spare, or every worker would open one just when its scan ends.
            spare = await websockets.dial(self._session, url + LINE_PATH)
            self._idle.setdefault(url, deque()).append(spare)
        elif self._idle[url]:
            return self._idle[url].popleft()
        return await websockets.dial(self._session, url + LINE_PATH)
