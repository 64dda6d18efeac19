"""A socket on the event loop, with or without TLS.

asyncio's transports enter Python for every TLS record of 16 kB, and copy each several times. A wire makes one native
call for all that the socket has or takes. For a large body, a busy process lends the socket to a thread, which
waits for the network without the interpreter's lock. So one process can move bytes on many cores.
"""

import asyncio
import contextlib
import functools
import socket
import struct
from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING, Any, Protocol

from slicefarm.net import _native
from slicefarm.net.threads import Threads, is_calm

if TYPE_CHECKING:
    from slicefarm.net.openssl import Session

Bytes = bytes | bytearray | memoryview

_HANDSHAKE_S, _HANDSHAKE_BYTES = 60, 1 << 14
_LENT_BYTES = 1 << 18
"""Less is moved sooner than a thread wakes."""
_LOAN_MS = 100
"""Then the loop sees what has moved, and the other direction has a turn."""
_NO_ROOM = memoryview(b"")


class Owner(Protocol):
    def room(self) -> memoryview:
        """Where the next bytes go."""

    def received(self, room: memoryview, count: int) -> None: ...

    def sent(self, count: int) -> None:
        """The socket has taken more."""

    def lost(self) -> None: ...


async def shake_hands(plain: socket.socket, session: "Session") -> None:
    """If that fails, it closes the socket."""
    loop, heard = asyncio.get_running_loop(), b""
    try:
        plain.setblocking(False)
        async with asyncio.timeout(_HANDSHAKE_S):
            while not session.shake_hands(heard):
                await loop.sock_sendall(plain, session.to_say())
                if not (heard := await loop.sock_recv(plain, _HANDSHAKE_BYTES)):
                    raise ConnectionResetError("The connection was closed")
            await loop.sock_sendall(plain, session.to_say())
    except BaseException:
        _hang_up(plain, session)
        raise


def _hang_up(plain: socket.socket, session: "Session | None") -> None:
    """The session's last words tell the peer why."""
    with plain, contextlib.suppress(OSError):
        if session:
            plain.send(session.to_say())


def _stop_pacing_if_local(plain: socket.socket) -> None:
    """Within one machine nothing can be congested, and the timers of BBR would cost a sender a fifth more CPU."""
    with contextlib.suppress(OSError):
        if plain.family != socket.AF_UNIX and plain.getsockname()[0] == plain.getpeername()[0]:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


class Wire:
    """It begins with reading paused. Its methods are those of asyncio's transports."""

    def __init__(self, plain: socket.socket, session: "Session | None", owner: Owner, threads: Threads) -> None:
        plain.setblocking(False)
        self.socket, self._number, self._session, self._owner = plain, plain.fileno(), session, owner
        _stop_pacing_if_local(plain)
        self._waking_bytes = 1
        self._addresses = session.addresses if session else b""
        self._loop, self._threads = asyncio.get_running_loop(), threads
        self._sealed, self._pieces, self._unsealed_bytes = b"", list[Bytes](), 0
        """What waits for room in the socket: first encrypted bytes, and then the last so many of the pieces."""
        self._is_reading = self._is_watched = self._awaits_room = self._is_lent = False
        self._is_closing = self._is_lost = self._says_no_more = self.is_writing = False
        self._room = _NO_ROOM

    def is_closing(self) -> bool:
        return self._is_closing

    def get_extra_info(self, name: str) -> Any:
        with contextlib.suppress(OSError):
            return self.socket.getpeername() if name == "peername" else None

    def pause_reading(self) -> None:
        """It usually resumes before the loop looks at the socket again, so that is left to `_read`."""
        self._is_reading = False

    def resume_reading(self) -> None:
        if not (self._is_reading or self._is_closing):
            self._is_reading = True
            self._loop.call_soon(self._read)  # The session may hold bytes that the socket no longer shows.

    def sleep_until(self, count: int) -> None:
        """The kernel keeps quiet until it has that many bytes."""
        if count != self._waking_bytes and not self._is_lost:
            self._waking_bytes = count
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, count)

    def write(self, data: Bytes) -> None:
        self.writelines([data])

    def writelines(self, pieces: Iterable[Bytes]) -> None:
        """The bytes are not copied, so they must not change while it `is_writing`."""
        if not self._is_closing:
            self._pieces += (pieces := list(pieces))
            self._unsealed_bytes += _native.size_of(pieces)
            self.is_writing |= self._unsealed_bytes > 0
            if not self._awaits_room:
                self._flush()

    def write_eof(self) -> None:
        """Under TLS it does nothing."""
        self._says_no_more = not self._session
        self.writelines([])

    def close(self) -> None:
        if not self._is_closing:
            self._is_closing, self._is_reading = True, False
            self._flush()

    def reset(self) -> None:
        """Like `abort`, and the kernel drops the megabytes that it has yet to send."""
        if not self._is_lost:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self.abort()

    def abort(self) -> None:
        if not self._is_lost:
            self._is_closing, self._is_lost, self._is_reading = True, True, False
            self._watch(False)
            self._await_room(False)
            if self._is_lent:  # That wakes the thread. The descriptor must last until it is back.
                with contextlib.suppress(OSError):
                    self.socket.shutdown(socket.SHUT_RDWR)
            else:
                self._end()

    def _end(self) -> None:
        self._pieces = []
        _hang_up(self.socket, self._session)
        self._loop.call_soon(self._owner.lost)
        del self._owner  # That ends a cycle which holds OpenSSL's buffers.

    def _watch(self, is_wanted: bool) -> None:
        if is_wanted != self._is_watched:
            self._is_watched = is_wanted
            self._loop.add_reader(self._number, self._read) if is_wanted else self._loop.remove_reader(self._number)

    def _await_room(self, is_wanted: bool) -> None:
        if is_wanted != self._awaits_room:
            self._awaits_room = is_wanted
            self._loop.add_writer(self._number, self._flush) if is_wanted else self._loop.remove_writer(self._number)

    def _read(self) -> None:
        if self._is_lent or not self._is_reading:
            self._watch(False)
        else:
            self._room = room = self._owner.room()
            if is_long := len(room) >= _LENT_BYTES and not is_calm():
                self.sleep_until(1)
            self._move(_native.receive, (room,), is_long, self._took)

    def _took(self, count: int, outcome: int) -> None:
        room, self._room = self._room, _NO_ROOM
        if count:
            self._owner.received(room, count)
        if self._waking_bytes > 1 or len(room) >= _LENT_BYTES:
            self.sleep_until(_native.waking_bytes(len(room) - count))
        if outcome == _native.ENDED:
            self.close()
        elif self._is_reading and outcome == _native.FULL:
            self._loop.call_soon(self._read)
        elif self._is_reading and not self._is_watched:
            self._watch(True)

    def _flush(self) -> None:
        if self._is_lent:
            self._await_room(False)
        elif self.is_writing:
            unsent = self._sealed, self._pieces.copy(), self._unsealed_bytes
            self._move(_native.send, unsent, self._unsealed_bytes >= _LENT_BYTES and not is_calm(), self._gave)
        else:
            self._gave(0, b"")

    def _gave(self, count: int, sealed: bytes) -> None:
        has_moved = count or len(sealed) < len(self._sealed)
        self._sealed, self._unsealed_bytes = sealed, self._unsealed_bytes - count
        if not self._unsealed_bytes:
            self._pieces = []
        self.is_writing = bool(self._unsealed_bytes or sealed)
        self._await_room(self.is_writing)
        if has_moved:
            self._owner.sent(count)
        if self._is_closing and not self._awaits_room:
            if self._session:
                self._session.take_leave()
            self.abort()
        elif self._says_no_more and not self._awaits_room:
            with contextlib.suppress(OSError):
                self.socket.shutdown(socket.SHUT_WR)

    def _move(
        self, work: Callable[..., Any], what: tuple[Any, ...], is_long: bool, then: Callable[[int, Any], None]
    ) -> None:
        """If every thread is taken, the loop does it in turns."""
        if is_long and self._threads.has_room:
            loan = functools.partial(work, self._addresses, self._number, *what, _LOAN_MS)
            self._threads.start(loan, functools.partial(self._take_back, then))
            self._is_lent = True
            return
        try:
            moved = work(self._addresses, self._number, *what, 0)
        except OSError:
            self.abort()
        else:
            then(*moved)

    def _take_back(self, then: Callable[[int, Any], None], moved: Any, error: BaseException | None) -> None:
        self._is_lent = False
        if self._is_lost:
            self._end()
        elif error:
            self.abort()
        else:
            then(*moved)
            if then == self._gave and not self._is_watched:
                self._read()
            elif then == self._took and not self._is_lost:
                self._flush()
