"""A store's loops. The headers in native/ describe them."""

from typing import TypeAlias

_Bytes: TypeAlias = bytes | bytearray | memoryview

def append(pack: bytes, pieces: list[_Bytes], offset: int, index: bytes, lines: bytes, lines_offset: int, /) -> None:
    """It leaves Python only once. Raises `OSError`."""
