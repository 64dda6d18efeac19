"""Binary messages over a connection that has switched to WebSocket, which proxies pass on."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Mapping

from websockets.frames import Frame, Opcode
from websockets.protocol import OPEN, Protocol, Side
from websockets.utils import accept_key, generate_key

from slicefarm.net.connections import Connection

_SWITCHING = {"Connection": "Upgrade", "Upgrade": "websocket"}


def asking_to_switch() -> dict[str, str]:
    return _SWITCHING | {"Sec-WebSocket-Version": "13", "Sec-WebSocket-Key": generate_key()}


def agreeing_to_switch(asked: Mapping[str, str]) -> dict[str, str] | None:
    """None if those headers do not ask for it."""
    key = asked.get("Sec-WebSocket-Key")
    return _SWITCHING | {"Sec-WebSocket-Accept": accept_key(key)} if key else None


class WebSocket:
    """It hangs up once no message has come for `silence_s`."""

    def __init__(
        self, connection: Connection, is_caller: bool, silence_s: float | None, most_bytes: int | None = None
    ) -> None:
        self._protocol = Protocol(Side.CLIENT if is_caller else Side.SERVER, state=OPEN, max_size=most_bytes)
        self._connection, self._frames, self._heard_s = connection, deque[Frame](), time.monotonic()
        self._timer: asyncio.TimerHandle | None = None
        connection.allow(math.inf)
        if silence_s:
            self._time_silence(silence_s)

    def send(self, message: bytes) -> None:
        """It never waits, and does nothing once the connection is closed."""
        if self._protocol.state is OPEN:
            self._protocol.send_binary(message)
            self._flush()

    async def receive(self) -> bytes:
        """Raises `ConnectionError` at the end."""
        pieces = []
        while self._frames or self._protocol.state is OPEN:
            if not self._frames:
                self._protocol.receive_data(await self._connection.read_some())
                self._frames += (each for each in self._protocol.events_received() if isinstance(each, Frame))
                self._flush()  # It answers pings.
            elif (frame := self._frames.popleft()).opcode in (Opcode.BINARY, Opcode.CONT):
                pieces.append(frame.data)
                if frame.fin:
                    self._heard_s = time.monotonic()
                    return b"".join(pieces)
        raise ConnectionResetError("the connection was closed")

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._connection.transport.abort()

    def _flush(self) -> None:
        if pieces := self._protocol.data_to_send():
            self._connection.transport.writelines(pieces)

    def _time_silence(self, silence_s: float) -> None:
        """A new timer for every message would cost a crowd's server 5%."""
        if (left_s := self._heard_s + silence_s - time.monotonic()) > 0:
            self._timer = asyncio.get_running_loop().call_later(left_s, self._time_silence, silence_s)
        else:
            self.close()
