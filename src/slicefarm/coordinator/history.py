"""Looking up and paging through scans in the ledger, without bringing them into memory.

Every call may raise a 503. A header that is in memory overrides the stored one, which it may be ahead of.
"""

from collections.abc import AsyncGenerator, AsyncIterator, Iterable

from slicefarm.coordinator.core.catalog import Catalog
from slicefarm.ledger.client import Ledger
from slicefarm.model.records import HEADERS_PREFIX, NAMES_PREFIX, Header, headers_in, list_prefix

_KEYS_A_READ = 1000


class History:
    def __init__(self, catalog: Catalog, ledger: Ledger) -> None:
        self._catalog, self._ledger = catalog, ledger

    async def header(self, name: str) -> Header | None:
        return (await self.headers([name])).get(name)

    async def headers(self, names: list[str]) -> dict[str, Header]:
        """Of those that exist or were deleted, in the same order."""
        held = {name: entry for name in names if (entry := self._catalog.entry(name))}
        keys = [HEADERS_PREFIX + name for name in names if name not in held]
        found = headers_in(await read_keys(self._ledger, keys))
        found |= {name: entry.header for name in names if (entry := self._catalog.entry(name))}
        return {name: found[name] for name in names if name in found}

    async def named(self, scan_ids: Iterable[str]) -> dict[str, Header]:
        """By name. An id that is not of this cluster is left out."""
        scans = {scan_id: self._catalog.in_memory(scan_id) for scan_id in scan_ids}
        stored = await read_keys(self._ledger, [NAMES_PREFIX + scan_id for scan_id in scans if not scans[scan_id]])
        return await self.headers([s.name for s in scans.values() if s] + [name.decode() for name in stored.values()])

    async def names(self, group: str | None = None, skip: int = 0) -> AsyncGenerator[list[str], None]:
        """The scans that are not deleted, the newest first and a page at a time. Unsettled ones may be missing."""
        for page, count in self._catalog.indexes.pages(group):
            if skip < count:
                listed = await self._ledger.read_prefix(list_prefix(page, group))
                keys = sorted(listed, key=lambda key: key.rpartition("/")[2], reverse=True)
                yield [listed[key].decode() for key in keys[skip:]]
            skip = max(0, skip - count)

    async def newest_first(self) -> AsyncIterator[tuple[str, Header]]:
        """Every scan that is not deleted."""
        async for names in self.names():
            for name, header in (await self.headers(names)).items():
                if header.phase != "deleted":
                    yield name, header

    async def indexed(self, index: str) -> AsyncIterator[tuple[str, Header]]:
        """What is stored under one of the indexes of headers, read a group at a time."""
        for group in list(self._catalog.indexes.totals):
            for found in headers_in(await self._ledger.read_prefix(f"{index}{group}/")).items():
                yield found


async def read_keys(ledger: Ledger, keys: list[str]) -> dict[str, bytes]:
    """Any number of small values."""
    found: dict[str, bytes] = {}
    for first in range(0, len(keys), _KEYS_A_READ):
        found |= (await ledger.transact(read=keys[first : first + _KEYS_A_READ])).values
    return found
