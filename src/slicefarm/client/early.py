"""Fetching slices' early parts while the scan runs, so that only the last ones are left when it ends.

A part that cannot be had comes with the last one. Every slice is still checked against its publication.
"""

import asyncio
import contextlib
import copy
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass, field

from slicefarm.blobs.batches import LABEL_HEADER, BlobBatch
from slicefarm.blobs.format import DamagedError
from slicefarm.blobs.parts import KIND, Assembly, Split
from slicefarm.blobs.strips import Image
from slicefarm.client.endpoints import Endpoints
from slicefarm.client.packed import STREAMS, Fetcher, checked_slice
from slicefarm.model.api import PARTS_A_PAGE, PartLink, PartLinks
from slicefarm.model.errors import Problem
from slicefarm.model.records import blob_name
from slicefarm.model.scan import slot
from slicefarm.net.memory_limit import free_bytes
from slicefarm.net.pool import server_and_path
from slicefarm.net.tasks import together

_POLL_S, _TRIES, _PARTS_A_REQUEST = 0.25, 3, 40
_FIRST_POLL_S = 1.0
"""For a reader of one slice, until that has a part. There may be many such readers, and many scans have none."""
_MEMORY_SHARE = 0.25
"""Of what is free at the start, for early parts."""


@dataclass
class _Row:
    parts: Assembly = field(default_factory=Assembly)
    coming: list[PartLink] = field(default_factory=list)
    is_fetching: bool = False
    failures: int = 0

    def next_store(self) -> str:
        """That of the next part which follows those that it has, or else empty."""
        while self.coming and (self.coming[0].base not in ("", self.parts.digest) or self.failures >= _TRIES):
            self.coming.pop(0)
            self.failures = 0
        return server_and_path(self.coming[0].url)[0] if self.coming else ""

    def add(self, part: Split) -> None:
        del self.coming[:1]
        if part.base in ("", self.parts.digest):
            self.parts, self.failures = self.parts if part.base else Assembly(), 0
            self.parts.add(part.name, part.blob)


async def rest_of_slice(row: int, parts: Assembly, fetcher: Fetcher) -> Image:
    """The final slice, of which the caller has these parts."""
    images, fetcher.bases[row] = [], parts.digest
    await fetcher.fetch(
        [row], lambda _, name, blob: images.append(checked_slice(name, blob, None, None, parts.completed(name)))
    )
    return images[0]


class EarlyParts:
    def __init__(self, links: Callable[[int], Awaitable[PartLinks]], stores: Endpoints) -> None:
        """`links` gives those after so many, and `stores` takes whole URLs."""
        self._links, self._stores = links, stores
        self._rows = defaultdict[int, _Row](_Row)
        self._left_bytes = _MEMORY_SHARE * free_bytes()
        self._streams = asyncio.Semaphore(STREAMS // 2)
        """They are not those of final slices, which a silent store would otherwise hold up."""
        self._task: asyncio.Task[None] | None = None

    def follow(self, awaited: Collection[int], fetcher: Fetcher) -> None:
        """Starts, unless it has. The caller takes each row out of `awaited` when it is published."""
        self._task = self._task or asyncio.create_task(self._follow(awaited, fetcher))

    def close(self) -> None:
        if self._task:
            self._task.cancel()

    def has(self, row: int) -> bool:
        return row in self._rows

    def so_far(self, row: int) -> Assembly:
        """Parts that come later do not change it."""
        return copy.copy(self._rows[row].parts)

    def take(self, row: int) -> Assembly:
        """The parts of a published row, which then no longer change."""
        taken = self._rows.pop(row)
        parts, taken.parts, taken.coming = taken.parts, Assembly(), []  # An answer may still be on its way.
        return parts

    async def _follow(self, awaited: Collection[int], fetcher: Fetcher) -> None:
        after = 0
        async with together() as tasks:
            while awaited:
                links = list[PartLink]()
                with contextlib.suppress(Problem):
                    links = (await self._links(after)).parts
                after += len(links)
                for link in (link for link in links if link.row in awaited):
                    self._rows[link.row].coming.append(link)
                by_store = defaultdict[str, list[_Row]](list)
                for row in self._rows.values():
                    if not row.is_fetching and (store := row.next_store()):
                        row.is_fetching = True
                        by_store[store].append(row)
                for rows in by_store.values():
                    for first in range(0, len(rows), _PARTS_A_REQUEST):
                        tasks.create_task(self._fetch_all(rows[first : first + _PARTS_A_REQUEST], fetcher))
                rest_s = _POLL_S if after or len(awaited) > 1 else _FIRST_POLL_S
                await asyncio.sleep(0 if len(links) == PARTS_A_PAGE else rest_s)

    async def _fetch_all(self, rows: list[_Row], fetcher: Fetcher) -> None:
        while self._left_bytes > 0 and (store := next(filter(None, map(_Row.next_store, rows)), "")):
            async with self._streams:
                if wanted := [row for row in rows if row.next_store() == store]:
                    await self._fetch(wanted, fetcher)
        for row in rows:
            row.is_fetching = False

    async def _fetch(self, rows: list[_Row], fetcher: Fetcher) -> None:
        """The next part of each. A store sends as many of them as it has, and as fit in an answer."""
        by_name = {blob_name(slot(KIND, row.coming[0].row), row.coming[0].digest): row for row in rows}
        parts, others = list[Split](), {LABEL_HEADER: ",".join(list(by_name)[1:])}
        with contextlib.suppress(Problem, DamagedError):
            answer = await self._stores.ask("GET", rows[0].coming[0].url, headers=others)
            blobs = (
                await fetcher.in_thread(BlobBatch.checked, answer.headers.get(LABEL_HEADER, ""), answer.body)
            ).blobs
            parts = [Split.of(name, blob) for name, blob in blobs.items() if name in by_name]
        for row in rows:
            row.failures += not parts
        for part in parts:
            by_name[part.name].add(part)
            self._left_bytes -= len(part.blob)
