"""How many keys to read at a time.

A call's time limit goes by its keys, and a large answer holds up the writes behind it, but only the answer shows how
large the values are. Most have a few hundred bytes. A header with long notes has 200 kB.
"""

from collections.abc import Awaitable, Callable

from slicefarm.model.errors import Problem

_FEW_KEYS, _GROWTH = 16, 8
_PAGE_BYTES = 1_000_000


class Pager:
    """For the pages of one reading. It begins with a few keys, and goes on by the size of their values."""

    def __init__(self, most_keys: int) -> None:
        self._most_keys, self._keys = most_keys, _FEW_KEYS

    async def read(self, page: Callable[[int], Awaitable[dict[str, bytes]]]) -> tuple[dict[str, bytes], int]:
        """`page` reads up to so many keys. Returns its values, and that number."""
        try:
            values = await page(keys := self._keys)
        except Problem as problem:
            if problem.code != "unavailable" or keys <= _FEW_KEYS:
                raise
            values = await page(keys := _FEW_KEYS)  # Large values may have come after the small ones.
        size_bytes = sum(map(len, values.values()))
        fitting = _PAGE_BYTES * len(values) // size_bytes if size_bytes else self._most_keys
        self._keys = max(1, min(fitting, _GROWTH * keys, self._most_keys))
        return values, keys
