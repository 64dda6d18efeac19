"""Looking up and paging through scans in the ledger, without bringing them into memory.

Every call may raise a 503. A header that is in memory overrides the stored one, which it may be ahead of.
"""

import asyncio
import random
from collections.abc import AsyncIterator, Iterable, Mapping

from slicefarm.coordinator.core.catalog_view import CatalogView
from slicefarm.ledger.client import Ledger
from slicefarm.ledger.pager import Pager
from slicefarm.model.old_formats import (
    headers_in,
)
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import HEADERS_PREFIX, NAMES_PREFIX, Header, ListName, ScanKeys, list_prefix
from slicefarm.model.scan import FrameKind

_KEYS_A_READ = 128
"""One header's size says little about the next."""
_GROUPS_AT_ONCE = 16
_SEARCHED_CHARACTERS = 32_000_000
"""The names of ten years, twice."""


class History:
    def __init__(self, catalog: CatalogView, ledger: Ledger) -> None:
        self._catalog, self._ledger = catalog, ledger
        self._searched: dict[tuple[int, str | None], tuple[int, str]] = {}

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

    async def names(self, group: str | None, text: str, skip: int, limit: int) -> list[str]:
        """Of scans that are not deleted, the newest first. They contain `text`, which is casefolded.

        Scans that are not settled yet may be missing.
        """
        found = list[str]()
        for place, (page, count) in enumerate(self._catalog.indexes.pages("list", group)):
            if text or skip < count:
                names = await self._matching(page, group, text, count if place else None)
                found, count = found + names[skip:], len(names)
            skip = max(0, skip - count)
            if len(found) >= limit:
                break
        return found[:limit]

    async def newest_first(self) -> AsyncIterator[tuple[str, Header]]:
        """Every scan that is on the stores."""
        for page, _ in self._catalog.indexes.pages("stored", None):
            for name, header in (await self.headers(await self._page("stored", page, None))).items():
                if header.on_stores:
                    yield name, header

    async def oldest_first(self, group: str | None) -> AsyncIterator[tuple[str, Header]]:
        """Every scan that is not deleted."""
        for page, _ in reversed(self._catalog.indexes.pages("list", group)):
            for found in reversed((await self.headers(await self._page("list", page, group))).items()):
                yield found

    async def shuffled(self, listed: ListName) -> AsyncIterator[tuple[str, Header]]:
        """Every scan of a list, with the pages and each page's scans in random order."""
        pages = self._catalog.indexes.pages(listed, None)
        for page, _ in random.sample(pages, len(pages)):
            headers = list((await self.headers(await self._page(listed, page, None))).items())
            for found in random.sample(headers, len(headers)):
                yield found

    async def indexed(self, index: str) -> AsyncIterator[tuple[str, Header]]:
        """What is stored under one of the indexes of headers, read for a few groups at a time."""
        prefixes = [f"{index}{group}/" for group in self._catalog.indexes.totals]
        for first in range(0, len(prefixes), _GROUPS_AT_ONCE):
            for values in await asyncio.gather(*map(self._ledger.read_prefix, prefixes[first:][:_GROUPS_AT_ONCE])):
                for found in headers_in(values).items():
                    yield found

    async def _page(self, name: ListName, page: int, group: str | None) -> list[str]:
        listed = await self._ledger.read_prefix(list_prefix(name, page, group))
        return [listed[key].decode() for key in sorted(listed, key=lambda key: key.rpartition("/")[2], reverse=True)]

    async def _matching(self, page: int, group: str | None, text: str, count: int | None) -> list[str]:
        """A search reads every page, so it keeps them. One with a `count` is full, and can only shrink."""
        kept_count, lines = self._searched.get((page, group), (0, ""))
        if kept_count != count:
            lines = "\n".join(names := await self._page("list", page, group))
            if text and len(names) == count:
                self._searched[page, group] = count, lines
                if sum(len(kept) for _, kept in self._searched.values()) > _SEARCHED_CHARACTERS:
                    del self._searched[page, group]
        return [name for name in lines.splitlines() if text in name.casefold()] if text in lines.casefold() else []


async def read_values(ledger: Ledger, scan_id: str, with_settings: bool = True) -> dict[str, bytes]:
    """All that `build_scan` needs."""
    keys = ScanKeys(scan_id)
    described = [keys.origin, keys.search, keys.checks, keys.course, keys.acquisition, keys.manifest]
    described += [keys.settings] * with_settings
    records = map(ledger.read_prefix, RecordSet(scan_id).parts)
    parts = await asyncio.gather(read_keys(ledger, described), *records)
    return {key: value for part in parts for key, value in part.items()}


async def read_gaps(
    ledger: Ledger, stored: RecordSet, lacking: Mapping[FrameKind, bytes], first_projection: int
) -> dict[str, bytes]:
    """The blocks that could have any of the frames that are lacking."""
    keys, prefix, start = stored.where_to_look(lacking, first_projection)
    gaps, newest = await asyncio.gather(read_keys(ledger, keys), ledger.read_prefix(prefix, start))
    return gaps | newest


async def read_keys(ledger: Ledger, keys: list[str]) -> dict[str, bytes]:
    """Any number of values, of any size."""
    found, pager, first = dict[str, bytes](), Pager(_KEYS_A_READ), 0

    async def page(count: int) -> dict[str, bytes]:
        return (await ledger.transact(read=keys[first : first + count])).values

    while first < len(keys):
        values, count = await pager.read(page)
        found |= values
        first += count
    return found
