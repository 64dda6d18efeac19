"""The loops over a TLS connection's records. Neither blocks, and both raise `OSError`."""

FULL: int
"""More may be waiting in the session, although the socket shows nothing."""
ENDED: int

def receive(session: bytes, socket: int, scratch: bytearray, room: memoryview, /) -> tuple[int, int]:
    """Returns how many bytes it has put in the room, and `FULL`, `ENDED` or 0."""

def send(session: bytes, socket: int, scratch: bytearray, data: memoryview, /) -> tuple[int, bytes]:
    """Returns how many bytes it has encrypted, and what of those the socket did not take. That must go first."""
