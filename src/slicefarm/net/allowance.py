"""Shares a node's memory among those whose requests hold it, however slow their connections or the disk may be.

The rule is the dynamic threshold of a network switch's buffer: an owner may hold at most `ratio` times what is still
free. So each owner leaves room for the next, and nobody has to be judged slow or be thrown out. A quarter of the memory
is kept for owners who hold nothing, so that even many slow ones cannot shut another out.
"""

import contextlib
from collections.abc import Iterator

from slicefarm.model.errors import unavailable
from slicefarm.net.memory_limit import allowed_bytes

LIMIT_BYTES = 1 << 30
USUAL_RATIO = 2.0
"""An owner who is alone then gets half of the limit."""
_SHARED_PART = 0.75
_PART_OF_A_CONTAINER = 1 / 8


class Allowance:
    """The requests that it admits hold less than `limit_bytes` together, not counting the last one."""

    def __init__(self, limit_bytes: int = LIMIT_BYTES, ratio: float = USUAL_RATIO) -> None:
        self._limit_bytes, self._ratio = min(limit_bytes, _PART_OF_A_CONTAINER * allowed_bytes()), ratio
        self._held: dict[str, int] = {}

    def admits(self, owner: str, size_bytes: int) -> bool:
        held_bytes = sum(self._held.values())
        if owner not in self._held:
            return held_bytes < self._limit_bytes
        free_bytes = _SHARED_PART * self._limit_bytes - held_bytes - size_bytes
        return self._held[owner] + size_bytes <= self._ratio * free_bytes

    @contextlib.contextmanager
    def holding(self, owner: str, size_bytes: int) -> Iterator[None]:
        """Raises a 503 unless the request is admitted. Its bytes must be let go of by the end of the block."""
        if not self.admits(owner, size_bytes):
            raise unavailable(f"This node has too many requests of {owner} under way.")
        self._held[owner] = self._held.get(owner, 0) + size_bytes
        try:
            yield
        finally:
            if left_bytes := self._held.pop(owner, 0) - size_bytes:
                self._held[owner] = left_bytes
