"""A store's loops. The headers in native/ describe them."""

from collections.abc import Sequence
from mmap import mmap
from typing import TypeAlias

_Bytes: TypeAlias = bytes | bytearray | memoryview

RING_TABLE_BYTES: int

def append(
    pack: bytes, pieces: Sequence[_Bytes | int], offset: int, index: bytes, lines: bytes, lines_at: int, direct: bool, /
) -> None:
    """In the list of pieces, a number is the next one's offset. It leaves Python only once. Raises `OSError`."""

def keep(ring: mmap, scan_id: str, name: str, blob: _Bytes, now_s: float, until_s: float, /) -> None: ...
def gather(
    ring: mmap, scan_id: str, names: list[str], first_row: int, rows: int, now_s: float, /
) -> tuple[bytes, int]: ...
