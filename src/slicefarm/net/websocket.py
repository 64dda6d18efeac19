"""Binary messages over a connection that has switched to WebSocket (RFC 6455), which proxies pass on."""

import asyncio
import base64
import hashlib
import math
import secrets
import time
from collections.abc import Mapping

import numpy as np

from slicefarm.net.connections import Bytes, Connection

_FINAL = _MASKED = 0x80
_BINARY, _CLOSE, _PING, _PONG = 0x2, 0x8, 0x9, 0xA
_LENGTH_BYTES = {126: 2, 127: 8}
"""These lengths say that the real one follows."""
_NO_MASK = bytes(4)
"""A caller must send a mask, which keeps a web page from forging requests. A node has no such page to fear."""
_KEY_SUFFIX = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"
_SWITCHING = {"Connection": "Upgrade", "Upgrade": "websocket"}


def asking_to_switch() -> dict[str, str]:
    key = base64.b64encode(secrets.token_bytes(16)).decode()
    return _SWITCHING | {"Sec-WebSocket-Version": "13", "Sec-WebSocket-Key": key}


def agreeing_to_switch(asked: Mapping[str, str]) -> dict[str, str] | None:
    """None if those headers do not ask for it."""
    if not (key := asked.get("Sec-WebSocket-Key")):
        return None
    proof = hashlib.sha1((key + _KEY_SUFFIX).encode(), usedforsecurity=False).digest()
    return _SWITCHING | {"Sec-WebSocket-Accept": base64.b64encode(proof).decode()}


class WebSocket:
    """It hangs up once no message has come for `silence_s`."""

    def __init__(
        self, connection: Connection, is_caller: bool, silence_s: float | None, most_bytes: float = math.inf
    ) -> None:
        self._connection, self._is_caller, self._most_bytes = connection, is_caller, most_bytes
        self._heard_s = time.monotonic()
        self._timer: asyncio.TimerHandle | None = None
        connection.allow(math.inf)
        if silence_s:
            self._time_silence(silence_s)

    def send(self, message: Bytes, kind: int = _BINARY) -> None:
        """It never waits, and does nothing once the connection is closed."""
        short = min(len(message), 126 + (len(message) > 0xFFFF))
        length = len(message).to_bytes(_LENGTH_BYTES[short]) if short in _LENGTH_BYTES else b""
        head = bytes((_FINAL | kind, _MASKED * self._is_caller | short)) + length + _NO_MASK * self._is_caller
        self._connection.transport.write(head + message)

    async def receive(self) -> Bytes:
        """Raises `ConnectionError` at the end."""
        connection, begun = self._connection, bytearray()
        while True:
            first, second = await connection.peek(2)
            length_bytes = _LENGTH_BYTES.get(size := second & 0x7F, 0)
            head = await connection.read_exactly(2 + length_bytes + (4 if second & _MASKED else 0))
            size, mask = int.from_bytes(head[2 : 2 + length_bytes]) or size, head[2 + length_bytes :]
            if (kind := first & 0xF) == _CLOSE or len(begun) + size > self._most_bytes:
                raise ConnectionResetError("the connection was closed")
            content = await connection.read_exactly(size)
            content = _unmasked(content, bytes(mask)) if any(mask) else content
            if kind == _PING:
                self.send(content, _PONG)
            elif kind != _PONG and not first & _FINAL:
                begun += content
            elif kind != _PONG:
                self._heard_s = time.monotonic()
                return begun + content if begun else content

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._connection.transport.abort()

    def _time_silence(self, silence_s: float) -> None:
        """A new timer for every message would cost a crowd's server 5%."""
        if (left_s := self._heard_s + silence_s - time.monotonic()) > 0:
            self._timer = asyncio.get_running_loop().call_later(left_s, self._time_silence, silence_s)
        else:
            self.close()


def _unmasked(content: Bytes, mask: bytes) -> Bytes:
    masks = np.frombuffer(mask * (len(content) // len(mask) + 1), np.uint8, len(content))
    return (np.frombuffer(content, np.uint8) ^ masks).data
