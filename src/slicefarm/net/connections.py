"""One HTTP/1.1 connection, for either end. Heads are parsed by llhttp, and bodies go straight into their buffers.

aiohttp does this too, at several times the cost for each request and with two more copies of each byte.
"""

import asyncio
import contextlib
import fcntl
import math
import socket
import termios
from collections.abc import Awaitable, Callable
from typing import cast

import httptools
import numpy as np

from slicefarm.model.errors import invalid
from slicefarm.net.secure import SCRATCH_BYTES

Bytes = bytes | bytearray | memoryview

TICK_S = 0.25
PROCESSING = "processing"
"""In `Connection`, it asks for an interim 102 on every tick. It also promises to send no `Expect`ed body unasked."""

_UNREAD_BYTES = 1 << 16
"""The most that a head may have. Once this much is unread, the rest waits in the kernel."""
_PIECE_BYTES = 1 << 20
_RECORD_BYTES = 1 << 14
"""So much of a body may have left the kernel, and wait in TLS for the end of its record."""
_CLOSING_S = 60
IDLE_S, _TICKS_A_SWEEP = 3600, 240
"""Connections that may be silent for so long are looked at only once in so many ticks, since there may be thousands."""


class Connections:
    """Those of one event loop. Silence is counted in ticks, so a loop that runs late blames no peer for it."""

    def __init__(self, on_tick: Callable[[], None] = lambda: None) -> None:
        self.open: set[Connection] = set()
        self.watched: set[Connection] = set()
        self._ticks = 0
        self.scratch = memoryview(bytearray(_UNREAD_BYTES))
        self.sealed_scratch = bytearray(SCRATCH_BYTES)
        self._on_tick = on_tick
        self._timer: asyncio.TimerHandle | None = None

    def add(self, connection: "Connection") -> None:
        self.open.add(connection)
        self._timer = self._timer or asyncio.get_running_loop().call_later(TICK_S, self._tick)

    def discard(self, connection: "Connection") -> None:
        self.open.discard(connection)
        self.watched.discard(connection)

    async def aclose(self) -> None:
        for connection in list(self.open):
            connection.transport.abort()
        if self._timer:
            self._timer.cancel()
        while self.open:
            await asyncio.sleep(0)

    def _tick(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(TICK_S, self._tick) if self.open else None
        self._ticks += 1
        for connection in self.watched if self._ticks % _TICKS_A_SWEEP else self.open:
            connection.silent_s += TICK_S if connection in self.watched else _TICKS_A_SWEEP * TICK_S
            connection.look_at_upload()
            connection.sleep_until(1)  # Or a slow body would pass for silence.
            if connection.silent_s > _CLOSING_S and connection.transport.is_closing():
                connection.transport.abort()  # Its peer has stopped reading, so its last bytes would stay for ever.
            if connection.silent_s > connection.timeout_s:
                connection.wake()
        self._on_tick()


class Connection(asyncio.BufferedProtocol):
    """Waiting raises `ConnectionError`, or `TimeoutError` once nothing has moved for `timeout_s`."""

    transport: asyncio.Transport

    def __init__(self, among: Connections) -> None:
        self.unread = bytearray()
        self.silent_s, self.timeout_s = 0.0, math.inf
        self.is_lost = self._is_reading_paused = self._is_writing_paused = False
        self._among, self._loop = among, asyncio.get_running_loop()
        self._room: memoryview | None = None
        """The part of a body that has yet to come."""
        self._waiter: asyncio.Future[None] | None = None
        self._wake_bytes = 1
        self.on_upload: Callable[[], None] | None = None
        """If set, it is told whenever the peer has taken more of what the kernel holds for it."""
        self._queued = bytes(4)

    async def connect(self, connecting: Awaitable[object]) -> None:
        """If that is cancelled just as it succeeds, uvloop closes the socket and never calls `connection_lost`."""
        try:
            await connecting
        except BaseException:
            if self in self._among.open:
                self.transport.abort()
                self._among.discard(self)
            raise

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.is_secure = bool(transport.get_extra_info("ssl_object"))
        self._socket = transport.get_extra_info("socket")
        self._among.add(self)

    def connection_lost(self, _: Exception | None) -> None:
        self.is_lost = True
        self._among.discard(self)
        self.wake()

    def get_buffer(self, _: int) -> memoryview:
        return self._room or self._among.scratch

    def buffer_updated(self, count: int) -> None:
        self.silent_s = 0
        if self._room:
            self._room = self._room[count:]
            self.sleep_until(max(1, min(_PIECE_BYTES, len(self._room) - _RECORD_BYTES * self.is_secure)))
        else:
            self.unread += self._among.scratch[:count]
            if len(self.unread) > _UNREAD_BYTES and not self._is_reading_paused:
                self._is_reading_paused = True
                self.transport.pause_reading()
        if not self._room:
            self.wake()

    def sleep_until(self, count: int) -> None:
        """The kernel keeps quiet until it has that many bytes. Waking for each packet costs more than its bytes do."""
        if count != self._wake_bytes and self._socket and self._socket.fileno() >= 0:
            self._wake_bytes = count
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, count)

    def look_at_upload(self) -> None:
        """The kernel takes megabytes at once, which a slow link needs minutes to carry."""
        if self.on_upload and self._socket and self._socket.fileno() >= 0:
            with contextlib.suppress(OSError):  # Only Linux tells.
                before, self._queued = self._queued, fcntl.ioctl(self._socket.fileno(), termios.TIOCOUTQ, bytes(4))
                if self._queued != before and any(before):
                    self.silent_s = 0
                    self.on_upload()

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused, self.silent_s = False, 0
        self.wake()

    def wake(self) -> None:
        if self._waiter and not self._waiter.done():
            self._waiter.set_result(None)

    def allow(self, timeout_s: float) -> None:
        self.silent_s, self.timeout_s = 0, timeout_s
        if timeout_s < IDLE_S and self in self._among.open:
            self._among.watched.add(self)
        else:
            self._among.watched.discard(self)

    async def read_head(self) -> bytearray:
        searched = 0
        while (end := self.unread.find(b"\r\n\r\n", searched)) < 0:
            if len(self.unread) > _UNREAD_BYTES:
                raise invalid(f"The headers may have at most {_UNREAD_BYTES} bytes.")
            searched = max(0, len(self.unread) - 3)
            await self._receive()
        return self._take(end + 4)

    async def read_some(self, most_bytes: int = _PIECE_BYTES) -> bytearray:
        while not self.unread:
            await self._receive()
        return self._take(most_bytes)

    async def read_exactly(self, size_bytes: int) -> Bytes:
        if len(self.unread) >= size_bytes:
            return self._take(size_bytes)
        body = np.empty(size_bytes, np.uint8).data  # The heap gives the memory of an earlier body.
        body[: len(self.unread)], self._room = self.unread, body[len(self.unread) :]
        self.unread.clear()
        try:
            while self._room:
                await self._receive()
        finally:
            self._room = None
            self.sleep_until(1)
        return body

    async def read_chunks(self, most_bytes: int) -> tuple[Bytes, bool]:
        """It stops once it has over `most_bytes`. Also whether it has taken some of what follows the body."""
        parser = httptools.HttpRequestParser(chunks := _Chunks())
        parser.feed_data(b"PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n")
        while not chunks.ended and len(chunks.body) <= most_bytes:
            try:
                parser.feed_data(await self.read_some())
            except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
                if chunks.ended:
                    return chunks.body, True
                raise invalid("The body is not encoded as its headers say.") from error
        return chunks.body, False

    async def send(self, head: bytes, body: Bytes = b"", after_piece: Callable[[], None] = lambda: None) -> None:
        """A large body goes in pieces, without copies, so that a cancelled request stops using the network."""
        for start in range(0, len(body) or 1, _PIECE_BYTES):
            if self.transport.is_closing():
                raise ConnectionResetError("The connection was closed")
            if len(body) < _UNREAD_BYTES:  # That saves a packet and a TLS record.
                self.transport.write(head + body)
            else:
                self.transport.writelines([b"" if start else head, memoryview(body)[start : start + _PIECE_BYTES]])
            while self._is_writing_paused:
                await self._wait()
            after_piece()

    def _take(self, count: int) -> bytearray:
        if count >= len(self.unread):
            taken, self.unread = self.unread, bytearray()
        else:
            taken = self.unread[:count]
            del self.unread[:count]
        return taken

    def _receive(self) -> asyncio.Future[None]:
        if self._is_reading_paused and not self.transport.is_closing():
            self._is_reading_paused = False
            self.transport.resume_reading()
        return self._wait()

    def _wait(self) -> asyncio.Future[None]:
        if self.is_lost:
            raise ConnectionResetError("The connection was closed")
        if self.silent_s > self.timeout_s:
            raise TimeoutError(f"Nothing has moved for {self.timeout_s:g} s")
        if not self._waiter or self._waiter.done():
            self._waiter = self._loop.create_future()
        return self._waiter


class _Chunks:
    def __init__(self) -> None:
        self.body, self.ended = bytearray(), False

    def on_message_begin(self) -> None:
        if self.ended:
            raise ValueError("This stops the parser")

    def on_body(self, piece: bytes) -> None:
        self.body += piece

    def on_message_complete(self) -> None:
        self.ended = True
