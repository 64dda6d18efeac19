"""Passing Zarr chunks from the viewing process to its store. They are so many that HTTP would fill both event loops.

A *tray* is a socket and some shared memory, for one chunk at a time. The store sends a `Look`. The viewing process puts
the chunk in the memory and answers with its size, or else with a problem. Until then, it says nil every second.
"""

import asyncio
import contextlib
import logging
import mmap
import os
import socket
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from slicefarm.blobs.format import Bytes
from slicefarm.model.errors import Problem
from slicefarm.model.looking import CHUNK_SIDE, Box, Look
from slicefarm.net.memfd import memfd_create
from slicefarm.net.pool import SILENCE_S, no_answer
from slicefarm.net.server import own_fault

log = logging.getLogger(__name__)

_CHUNK_BYTES = 4 * CHUNK_SIDE**3 + 16
"""With Blosc's header, if nothing could be packed."""
_MESSAGE_BYTES, _MOST_IDLE = 1 << 14, 64
_looks = msgspec.msgpack.Decoder(Look)
_answers = msgspec.msgpack.Decoder(int | tuple[int, str, str, dict[str, Any]] | None)


class Trays:
    """The store's side. `hand_over` gives a new tray's two descriptors to the viewing process."""

    def __init__(self, hand_over: Callable[[list[int]], None]) -> None:
        self._hand_over, self._idle = hand_over, list[tuple[socket.socket, mmap.mmap, object]]()

    async def chunk(self, look: Look, era: object) -> bytes:
        """A tray from another `era` is not used again. Nor is one whose answer has not come, so none is mistaken."""
        try:
            near, memory = self._sent(msgspec.msgpack.encode(look), era)
            with contextlib.ExitStack() as unless_kept:
                unless_kept.enter_context(near)
                answer = await _answer(near)
                if len(self._idle) < _MOST_IDLE:
                    self._idle.append((near, memory, era))
                    unless_kept.pop_all()
        except (OSError, msgspec.DecodeError) as error:
            raise no_answer("the viewing process", error) from error
        if isinstance(answer, tuple):
            raise Problem(*answer)
        return memory[:answer]

    def _sent(self, message: bytes, era: object) -> tuple[socket.socket, mmap.mmap]:
        while self._idle:
            near, memory, its_era = self._idle.pop()
            with contextlib.suppress(OSError):  # Its process may have ended.
                if its_era == era and near.send(message):
                    return near, memory
            near.close()
        near, far = socket.socketpair(type=socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        with far, contextlib.ExitStack() as on_failure:
            on_failure.enter_context(near)
            with os.fdopen(memfd_create("tray"), "r+b", 0) as file:
                file.truncate(_CHUNK_BYTES)
                memory = mmap.mmap(file.fileno(), 0)
                self._hand_over([far.fileno(), file.fileno()])
            near.send(message)
            on_failure.pop_all()
        return near, memory


async def _answer(near: socket.socket) -> Any:
    while True:
        async with asyncio.timeout(SILENCE_S):
            if answer := _answers.decode(await asyncio.get_running_loop().sock_recv(near, _MESSAGE_BYTES)):
                return answer


class Filler:
    """The viewing process's side of one tray. It lasts until the store closes that, which cancels its work."""

    def __init__(self, far: int, file: int, gather: Callable[[Look, Box], Awaitable[Bytes]]) -> None:
        self._far, self._gather, self._loop = socket.socket(fileno=far), gather, asyncio.get_running_loop()
        with os.fdopen(file, "r+b", 0):
            self._memory = mmap.mmap(file, 0)
        self._filling: asyncio.Task[None] | None = None
        self._loop.add_reader(far, self._hear)

    def _hear(self) -> None:
        with contextlib.suppress(OSError):
            if message := self._far.recv(_MESSAGE_BYTES):
                self._filling = self._loop.create_task(self._fill(_looks.decode(message)))
                return
        self._loop.remove_reader(self._far.fileno())
        self._far.close()
        self._memory.close()
        if self._filling:
            self._filling.cancel()

    async def _fill(self, look: Look) -> None:
        self._timer = self._loop.call_later(1, self._show_life)
        try:
            chunk = await self._gather(look, look.box)
            self._memory[: len(chunk)] = chunk
            self._say(len(chunk))
        except Exception as error:
            if not isinstance(problem := error, Problem):
                log.exception("Cannot make a chunk of %s", look.scan)
                problem = own_fault()
            self._say((problem.status, problem.code, problem.detail, problem.extra))
        finally:
            self._timer.cancel()

    def _show_life(self) -> None:
        self._say(None)
        self._timer = self._loop.call_later(1, self._show_life)

    def _say(self, answer: object) -> None:
        with contextlib.suppress(OSError):
            self._far.send(msgspec.msgpack.encode(answer))
