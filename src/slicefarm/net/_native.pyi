"""The loops between a socket and a body. They wait for at most so many milliseconds in all, and raise `OSError`.

An empty session stands for no TLS.
"""

from typing import TypeAlias

_Pieces: TypeAlias = list[bytes | bytearray | memoryview]

FULL: int
"""More may be waiting in the session, although the socket shows nothing."""
ENDED: int

def receive(session: bytes, socket: int, room: memoryview, wait_ms: int, /) -> tuple[int, int]:
    """Returns how many bytes it has put in the room, and `FULL`, `ENDED` or 0."""

def send(session: bytes, socket: int, sealed: bytes, pieces: _Pieces, last: int, wait_ms: int, /) -> tuple[int, bytes]:
    """Sends what is sealed already, and then the `last` so many bytes of the pieces.

    Returns how many of those it has taken, and what is sealed now and has yet to go.
    """

def size_of(pieces: _Pieces, /) -> int:
    """In bytes."""

def waking_bytes(lacking: int, /) -> int:
    """How many bytes the socket should have before it wakes someone who lacks so many."""
