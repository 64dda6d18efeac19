"""A store's loops. The headers in native/ describe them."""

from collections.abc import Sequence
from typing import TypeAlias

_Bytes: TypeAlias = bytes | bytearray | memoryview

def append(
    pack: bytes, pieces: Sequence[_Bytes | int], offset: int, index: bytes, lines: bytes, lines_at: int, direct: bool, /
) -> None:
    """In the list of pieces, a number is the next one's offset. It leaves Python only once. Raises `OSError`."""

def gather(frames: dict[str, memoryview], names: list[str], first_row: int, rows: int, /) -> tuple[list[_Bytes], int]:
    """The pieces of an answer with those frames' bands, and how many it lacks."""
