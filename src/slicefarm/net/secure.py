"""An asyncio transport with TLS, for a `BufferedProtocol`.

asyncio's own enters Python for every record of 16 kB, and copies each several times. This one makes a single native
call for all that the socket has or takes, and other threads can run meanwhile.
"""

import asyncio
import contextlib
import socket
from collections import deque
from collections.abc import Iterable
from typing import TYPE_CHECKING, cast

from slicefarm.net import _native

if TYPE_CHECKING:
    from OpenSSL.SSL import Context

    from slicefarm.net.openssl import Session

Bytes = bytes | bytearray | memoryview

SCRATCH_BYTES = 288 << 10
"""So much crosses in one system call, and still stays in a core's own cache."""
_HANDSHAKE_S, _HANDSHAKE_BYTES = 60, 1 << 14


async def secure(
    plain: socket.socket, context: "Context", host: str | None, protocol: asyncio.BufferedProtocol, scratch: bytearray
) -> None:
    """Shakes hands and connects the protocol, or else closes the socket. Only a caller names a `host`.

    All of a loop's connections may share one `scratch`.
    """
    from slicefarm.net.openssl import Session  # Programs that use no TLS start sooner without it.

    loop, heard = asyncio.get_running_loop(), b""
    plain.setblocking(False)
    with contextlib.ExitStack() as on_failure:
        on_failure.enter_context(plain)
        on_failure.callback(_hang_up, plain, session := Session(context, host))
        async with asyncio.timeout(_HANDSHAKE_S):
            while not session.shake_hands(heard):
                await loop.sock_sendall(plain, session.to_say())
                if not (heard := await loop.sock_recv(plain, _HANDSHAKE_BYTES)):
                    raise ConnectionResetError("The connection was closed")
            await loop.sock_sendall(plain, session.to_say())
        on_failure.pop_all()
    protocol.connection_made(transport := _Transport(plain, session, protocol, scratch))
    transport.resume_reading()


def _hang_up(plain: socket.socket, session: "Session") -> None:
    """The session's last words tell the peer why."""
    with plain, contextlib.suppress(OSError):
        plain.send(session.to_say())


class _Transport(asyncio.Transport):
    def __init__(
        self, plain: socket.socket, session: "Session", protocol: asyncio.BufferedProtocol, scratch: bytearray
    ) -> None:
        extra: dict[str, object] = {"socket": plain, "ssl_object": session}
        with contextlib.suppress(OSError):
            extra["peername"] = plain.getpeername()
        super().__init__(extra)
        self._socket, self._number, self._session, self._protocol = plain, plain.fileno(), session, protocol
        self._loop, self._scratch = asyncio.get_running_loop(), scratch
        self._unsent, self._unsealed = memoryview(b""), deque[memoryview]()
        """What waits for room in the socket: first encrypted bytes, and then plain ones."""
        self._is_reading = self._is_watched = self._is_waiting = self._is_closing = self._is_lost = False

    def is_closing(self) -> bool:
        return self._is_closing

    def can_write_eof(self) -> bool:
        return False

    def pause_reading(self) -> None:
        """It usually resumes before the loop looks at the socket again, so that is left to `_read`."""
        self._is_reading = False

    def resume_reading(self) -> None:
        if not (self._is_reading or self._is_closing):
            if not self._is_watched:
                self._loop.add_reader(self._number, self._read)
            self._is_reading = self._is_watched = True
            self._loop.call_soon(self._read)  # The session may hold bytes that the socket no longer shows.

    def write(self, data: Bytes) -> None:
        self.writelines([data])

    def writelines(self, list_of_data: Iterable[Bytes]) -> None:
        """The bytes are not copied, and the protocol is paused for as long as any of them wait."""
        if not self._is_closing:
            self._unsealed += [memoryview(data).cast("B") for data in list_of_data if data]
            if not self._is_waiting:
                self._flush()

    def close(self) -> None:
        if not self._is_closing:
            self._is_closing = True
            self.pause_reading()
            self._flush()

    def abort(self) -> None:
        if not self._is_lost:
            self._is_closing = self._is_lost = True
            self.pause_reading()
            self._stop_watching()
            self._loop.remove_writer(self._number)
            self._unsealed.clear()
            _hang_up(self._socket, self._session)
            self._loop.call_soon(self._protocol.connection_lost, None)
            del self._protocol  # That ends a cycle which holds OpenSSL's buffers.

    def _stop_watching(self) -> None:
        if self._is_watched:
            self._is_watched = False
            self._loop.remove_reader(self._number)

    def _read(self) -> None:
        if not self._is_reading:
            return self._stop_watching()
        outcome = _native.FULL
        while self._is_reading and outcome == _native.FULL:
            room = cast(memoryview, self._protocol.get_buffer(-1))
            try:
                count, outcome = _native.receive(self._session.addresses, self._number, self._scratch, room)
            except OSError:
                return self.abort()
            if count:
                self._protocol.buffer_updated(count)
        return self.close() if outcome == _native.ENDED else None

    def _flush(self) -> None:
        try:
            if self._unsent:
                self._unsent = self._unsent[self._socket.send(self._unsent) :]
            while self._unsealed and not self._unsent:
                data = self._unsealed.popleft()
                count, unsent = _native.send(self._session.addresses, self._number, self._scratch, data)
                self._unsent = memoryview(unsent)
                if count < len(data):
                    self._unsealed.appendleft(data[count:])
        except BlockingIOError:
            pass
        except OSError:
            self.abort()
            return
        if self._is_closing and not self._unsent:
            self._session.take_leave()
            self.abort()
        elif self._unsent and not self._is_waiting:
            self._is_waiting = True
            self._loop.add_writer(self._number, self._flush)
            self._protocol.pause_writing()
        elif self._is_waiting and not self._unsent:
            self._is_waiting, self._unsent = False, memoryview(b"")
            self._loop.remove_writer(self._number)
            self._protocol.resume_writing()
