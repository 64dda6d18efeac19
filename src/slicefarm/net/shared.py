"""A small value that a process has in common with those that it forks afterwards."""

import contextlib
import fcntl
import mmap
from collections.abc import Iterator
from typing import Generic, TypeVar

import msgspec

from slicefarm.net.memfd import memfd_create

T = TypeVar("T")

_MOST_BYTES = 16 << 20
"""Only as much is touched as the value needs."""


class Shared(Generic[T]):
    """For one thread of each process. It lasts as long as they do."""

    def __init__(self, kind: type[T], first: T) -> None:
        self._decode, self._lock = msgspec.msgpack.Decoder(kind).decode, memfd_create("lock")
        self._memory = mmap.mmap(-1, _MOST_BYTES)
        self._write(first)

    @contextlib.contextmanager
    def changing(self) -> Iterator[T]:
        """The other processes wait for the block, so it must not."""
        fcntl.lockf(self._lock, fcntl.LOCK_EX)
        try:
            yield (value := self._decode(self._memory[4 : 4 + int.from_bytes(self._memory[:4])]))
            self._write(value)
        finally:
            fcntl.lockf(self._lock, fcntl.LOCK_UN)

    def _write(self, value: T) -> None:
        encoded = msgspec.msgpack.encode(value)
        self._memory[: 4 + len(encoded)] = len(encoded).to_bytes(4) + encoded
