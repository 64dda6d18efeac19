"""Reading what is left of a damaged SQLite ledger. Its own searches are used, so nothing deleted comes back."""

import contextlib
import sqlite3
from collections.abc import Iterator

from slicefarm.ledger.checksums import DamagedError, unseal

_AFTER = "SELECT key, sealed FROM records WHERE key > ? ORDER BY key LIMIT 1 OFFSET ?"
_UP_TO = "SELECT key, sealed FROM records WHERE key < ? ORDER BY key DESC LIMIT 1 OFFSET ?"


def sound_records(database: sqlite3.Connection) -> dict[bytes, bytes]:
    """A bad page ends a scan. So it finds a key beyond that page, and reads from there in both directions."""
    found: dict[bytes, bytes] = {}

    def keep(key: object, sealed: object) -> bool:
        with contextlib.suppress(DamagedError):
            if isinstance(key, bytes) and isinstance(sealed, bytes):
                found[key] = unseal(key, sealed)
                return True
        return False

    def walk(query: str, key: bytes) -> bytes | None:
        """Returns the key at which it was stopped, if it was."""
        skipped = 0
        try:
            while row := database.execute(query, [key, skipped]).fetchone():
                is_sound = keep(*row) and (row[0] > key) == (query == _AFTER) and row[0] != key
                key, skipped = (row[0], 0) if is_sound else (key, skipped + 1)
        except sqlite3.Error:
            return key
        return None

    with contextlib.suppress(sqlite3.Error):
        for row in database.execute("SELECT key, sealed FROM records"):
            keep(*row)
        return found
    stopped = walk(_AFTER, b"")
    while stopped is not None:
        for start in _beyond(stopped):
            if (stopped := walk(_AFTER, start)) != start:
                walk(_UP_TO, start + b"\0")
                break
        else:
            break
    return found


def _beyond(key: bytes) -> Iterator[bytes]:
    """Ever further from it."""
    for length in reversed(range(len(key) + 1)):
        first = key[length] + 1 if length < len(key) else 0
        yield from (key[:length] + bytes([byte]) for byte in range(first, 256))
