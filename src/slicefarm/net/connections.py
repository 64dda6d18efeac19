"""One HTTP/1.1 connection, for either end. Heads are parsed by llhttp, and bodies go straight into their buffers.

aiohttp does this too, at several times the cost for each request and with two more copies of each byte.
"""

import asyncio
import contextlib
import fcntl
import math
import socket
import termios
from collections.abc import Callable
from typing import TYPE_CHECKING

import httptools
import numpy as np

from slicefarm.model.errors import invalid
from slicefarm.net.threads import Threads
from slicefarm.net.wires import Wire, shake_hands

if TYPE_CHECKING:
    from slicefarm.net.openssl import Context

Bytes = bytes | bytearray | memoryview
Body = Bytes | list[Bytes]
"""Pieces are sent end to end, without being joined first."""

TICK_S = 0.25
CONTINUE = b"HTTP/1.1 100 Continue\r\n\r\n"
PROCESSING = "processing"
"""In `Connection`, it asks for an interim 102 on every tick. It also promises to send no `Expect`ed body unasked."""
RECEIVING_HEADER = "Slicefarm-Receiving"
"""In such an interim answer, it says that more of the body has just come."""

_UNREAD_BYTES = 1 << 16
"""The most that a head may have. Once this much is unread, the rest waits in the kernel."""
_SCRATCH_BYTES, _PIECE_BYTES = 255 << 10, 1 << 20
_MOVING_THREADS = 32
_CLOSING_S = 60
IDLE_S, _SWEEP_S = 3600, 15
"""Connections that may be silent for so long are looked at only that often, since there may be thousands."""


class Connections:
    """Those of one event loop. Silence is counted in ticks, so a loop that runs late blames no peer for it."""

    def __init__(
        self, on_tick: Callable[[], object] = lambda: None, on_sweep: Callable[[], None] = lambda: None
    ) -> None:
        """It ticks while a connection is watched, or `on_tick` returns something true."""
        self.open: set[Connection] = set()
        self.watched: set[Connection] = set()
        self.scratch = memoryview(bytearray(_SCRATCH_BYTES))
        self.threads = Threads(_MOVING_THREADS)
        self._on_tick, self._on_sweep = on_tick, on_sweep
        self._ticking: asyncio.TimerHandle | None = None
        self._sweeping: asyncio.TimerHandle | None = None

    def add(self, connection: "Connection") -> None:
        self.open.add(connection)
        self._sweeping = self._sweeping or asyncio.get_running_loop().call_later(_SWEEP_S, self._sweep)

    def keep_ticking(self) -> None:
        self._ticking = self._ticking or asyncio.get_running_loop().call_later(TICK_S, self._tick)

    def discard(self, connection: "Connection") -> None:
        self.open.discard(connection)
        self.watched.discard(connection)

    async def aclose(self) -> None:
        for connection in list(self.open):
            connection.transport.abort()
        for timer in filter(None, [self._ticking, self._sweeping]):
            timer.cancel()
        self._ticking = self._sweeping = None
        self.threads.close()
        while self.open:
            await asyncio.sleep(0)

    def _tick(self) -> None:
        self._ticking = None
        for connection in list(self.watched):
            connection.age(TICK_S)
        if self._on_tick() or self.watched:
            self.keep_ticking()

    def _sweep(self) -> None:
        self._sweeping = asyncio.get_running_loop().call_later(_SWEEP_S, self._sweep) if self.open else None
        for connection in self.open - self.watched:
            connection.age(_SWEEP_S)
        self._on_sweep()


class Connection:
    """Waiting raises `ConnectionError`, or `TimeoutError` once nothing has moved for `timeout_s` or it `is_overdue`."""

    transport: Wire

    def __init__(self, among: Connections) -> None:
        self.unread = bytearray()
        self.silent_s, self.timeout_s, self._s_per_byte = 0.0, math.inf, 0.0
        self._credited = 0
        self.is_lost = self.is_overdue = self._is_reading_paused = self._is_sending = False
        self._among, self._loop = among, asyncio.get_running_loop()
        self._scratch = among.scratch[:_UNREAD_BYTES]
        self._room: memoryview | None = None
        """The part of a body that has yet to come."""
        self._waiter: asyncio.Future[None] | None = None
        self.on_upload: Callable[[], None] | None = None
        """If set, it is told whenever the peer has taken more of what the kernel holds for it."""
        self._queued = bytes(4)

    async def connect(self, plain: socket.socket, context: "Context | None", host: str | None = None) -> None:
        """Takes over the socket, even if that fails. Only a caller names a `host`."""
        with contextlib.ExitStack() as on_failure:
            on_failure.enter_context(plain)
            if session := context.session(host) if context else None:
                await shake_hands(plain, session)
            on_failure.pop_all()
        self.transport = Wire(plain, session, self, self._among.threads)
        self._among.add(self)
        self.transport.resume_reading()

    def lost(self) -> None:
        self.is_lost = True
        self._among.discard(self)
        self.wake()

    def room(self) -> memoryview:
        return self._room or self._scratch

    def expect(self, size_bytes: int) -> None:
        """From now on, a message of that size is taken from the kernel in one call."""
        if len(self._scratch) <= size_bytes < _SCRATCH_BYTES:
            self._scratch = self._among.scratch[: size_bytes + 1]

    def received(self, room: memoryview, count: int) -> None:
        if not self._s_per_byte:
            self.silent_s = 0
        if room is self._room:
            self._room = room[count:] or None
        elif room is self._scratch:  # Otherwise that body was given up while a thread was filling it.
            self.unread += room[:count]
            if len(self.unread) >= len(room) and not self._is_reading_paused:
                self._is_reading_paused = True
                self.transport.pause_reading()
        if not self._room:
            self.wake()

    def sent(self, count: int) -> None:
        if self._s_per_byte:
            self._credit(max(0, count - self._credited))
            self._credited = max(0, self._credited - count)
        elif self._is_sending:
            self.silent_s = 0
        if self._is_sending:
            if self.on_upload:
                self.on_upload()
            if not self.transport.is_writing:
                self.wake()

    def _credit(self, count: int) -> None:
        self.silent_s = max(0, self.silent_s - count * self._s_per_byte)

    def age(self, seconds: float) -> None:
        self.silent_s += seconds
        self.look_at_upload()
        self.transport.sleep_until(1)  # Or a slow body would pass for silence.
        if self.silent_s > _CLOSING_S and self.transport.is_closing():
            self.transport.abort()  # Its peer has stopped reading, so its last bytes would stay for ever.
        if self.silent_s > self.timeout_s:
            self.wake()

    def look_at_upload(self) -> None:
        """The kernel takes megabytes at once, which a slow link needs minutes to carry."""
        if (self.on_upload or self._s_per_byte) and not self.transport.is_closing():
            with contextlib.suppress(OSError):  # Only Linux tells.
                before, self._queued = self._queued, fcntl.ioctl(self.transport.socket, termios.TIOCOUTQ, bytes(4))
                if not self.on_upload:
                    gone = max(0, memoryview(before).cast("i")[0] - memoryview(self._queued).cast("i")[0])
                    self._credit(gone)
                    self._credited += gone  # The kernel asks for more only once a third of its buffer is free.
                elif self._queued != before and any(before):
                    self.silent_s = 0
                    self.on_upload()

    def wake(self) -> None:
        if self._waiter and not self._waiter.done():
            self._waiter.set_result(None)

    def allow(self, timeout_s: float, least_bytes: int = 0, behind_s: float = 0) -> None:
        """With `least_bytes`, the peer must take so many in that time. Its silence is then how far it is behind."""
        self.silent_s, self.timeout_s, self._s_per_byte = behind_s, timeout_s, least_bytes and timeout_s / least_bytes
        self._credited *= bool(least_bytes)
        if timeout_s < IDLE_S and self in self._among.open:
            self._among.watched.add(self)
            self._among.keep_ticking()
        else:
            self._among.watched.discard(self)

    async def read_head(self, on_part: Callable[["Connection", int], None] | None = None) -> bytearray:
        """While only some has come, `on_part` is told of each addition, and where in `unread` it begins."""
        seen = 0
        while (end := self.unread.find(b"\r\n\r\n", max(0, seen - 3))) < 0:
            if len(self.unread) > _UNREAD_BYTES:
                raise invalid(f"The headers may have at most {_UNREAD_BYTES} bytes.")
            if on_part and len(self.unread) > seen:
                on_part(self, seen)
            seen = len(self.unread)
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

    async def send(self, head: bytes, body: Body = b"") -> None:
        """Returns once the kernel has it all."""
        if self.transport.is_closing():
            raise ConnectionResetError("The connection was closed")
        self.transport.writelines([head, *pieces_of(body)])
        self._is_sending = True
        try:
            while self.transport.is_writing:
                await self._wait()
        except TimeoutError:
            if self._s_per_byte:  # Closing would go on sending.
                self.transport.reset()
            raise
        finally:
            self._is_sending = False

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
        if self.is_overdue:
            raise TimeoutError
        if self.silent_s > self.timeout_s:
            raise TimeoutError(f"Nothing has moved for {self.timeout_s:g} s")
        if not self._waiter or self._waiter.done():
            self._waiter = self._loop.create_future()
        return self._waiter


def pieces_of(body: Body) -> list[Bytes]:
    return body if isinstance(body, list) else [body]


def size_of(body: Body) -> int:
    return sum(map(len, pieces_of(body)))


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
