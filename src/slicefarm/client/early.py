"""Fetching slices' early parts while the scan runs, so that only the last ones are left when it ends.

A part that cannot be had comes with the last one. Every slice is still checked against its publication.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass, field

from slicefarm.blobs.format import DamagedError
from slicefarm.blobs.parts import KIND, Assembly, Split
from slicefarm.blobs.strips import Image
from slicefarm.client.endpoints import Endpoints
from slicefarm.client.packed import Fetcher
from slicefarm.model.api import PARTS_A_PAGE, PartLink, PartLinks
from slicefarm.model.errors import Problem
from slicefarm.model.records import blob_name
from slicefarm.model.scan import slot
from slicefarm.net.memory_limit import free_bytes
from slicefarm.net.tasks import together

_POLL_S, _TRIES = 0.25, 3
_MEMORY_SHARE = 0.25
"""Of what is free at the start, for parts that stay packed."""


@dataclass
class _Row:
    parts: Assembly = field(default_factory=Assembly)
    coming: list[PartLink] = field(default_factory=list)
    fetching: asyncio.Task[None] | None = None
    changing: asyncio.Lock = field(default_factory=asyncio.Lock)

    async def advance(self, room: Image, fetcher: Fetcher) -> None:
        """If that fails, it has no parts."""
        parts, self.parts = self.parts, Assembly()
        with contextlib.suppress(DamagedError):
            await fetcher.in_thread(parts.advance, room)
            self.parts = parts


class EarlyParts:
    def __init__(self, links: Callable[[int], Awaitable[PartLinks]], stores: Endpoints) -> None:
        """`links` gives those after so many, and `stores` takes whole URLs."""
        self._links, self._stores = links, stores
        self.rooms: dict[int, Image] = {}
        """The images that parts may be unpacked into as they come, by row."""
        self._rows = defaultdict[int, _Row](_Row)
        self._left_bytes = _MEMORY_SHARE * free_bytes()
        self._task: asyncio.Task[None] | None = None

    def follow(self, awaited: Collection[int], fetcher: Fetcher) -> None:
        """Starts, unless it has. The caller takes each row out of `awaited` when it is published."""
        self._task = self._task or asyncio.create_task(self._follow(awaited, fetcher))

    def close(self) -> None:
        if self._task:
            self._task.cancel()

    def has(self, row: int) -> bool:
        return row in self._rows

    async def take(self, row: int) -> Assembly:
        """The parts of a published row, once they no longer change."""
        if fetching := self._rows[row].fetching:  # It may be waiting for a store that has fallen silent.
            fetching.cancel()
        async with self._rows[row].changing:
            return self._rows.pop(row).parts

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
                for number, row in self._rows.items():
                    if row.coming and not row.fetching:
                        row.fetching = tasks.create_task(self._fetch_all(row, fetcher))
                    elif row.parts.can_advance and number in self.rooms and not row.changing.locked():
                        tasks.create_task(self._unpack(number, row, awaited, fetcher))
                await asyncio.sleep(0 if len(links) == PARTS_A_PAGE else _POLL_S)

    async def _unpack(self, number: int, row: _Row, awaited: Collection[int], fetcher: Fetcher) -> None:
        async with row.changing:
            if number in awaited:
                self._left_bytes += row.parts.packed_bytes
                await row.advance(self.rooms[number], fetcher)

    async def _fetch_all(self, row: _Row, fetcher: Fetcher) -> None:
        while row.coming:
            async with row.changing, fetcher.streams:
                await self._fetch(row, row.coming.pop(0))
        row.fetching = None

    async def _fetch(self, row: _Row, link: PartLink) -> None:
        name = blob_name(slot(KIND, link.row), link.digest)
        for _ in range(_TRIES):
            if link.base not in ("", row.parts.digest) or self._left_bytes <= 0:
                return
            with contextlib.suppress(Problem, DamagedError):
                part = Split.of(name, (await self._stores.ask("GET", link.url)).body)
                if part.base in ("", row.parts.digest):
                    row.parts = row.parts if part.base else Assembly()
                    row.parts.add(name, part.blob)
                    self._left_bytes -= len(part.blob)
                return
