"""Fetching slices' early parts while the scan runs, so that only the last ones are left when it ends.

Whatever fails here is dropped, and that slice then comes whole. Every slice is still checked against its publication.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass, field

from slicefarm.blobs.format import DamagedError
from slicefarm.blobs.parts import KIND, Assembly
from slicefarm.blobs.strips import Image
from slicefarm.client.endpoints import Endpoints
from slicefarm.client.packed import Fetcher
from slicefarm.client.tasks import together
from slicefarm.model.api import PartLink, PartLinks
from slicefarm.model.errors import Problem
from slicefarm.model.records import blob_name
from slicefarm.model.scan import slot
from slicefarm.net.memory_limit import free_bytes

_POLL_S = 0.25
_MEMORY_SHARE = 0.25
"""Of what is free at the start, for parts that stay packed."""


@dataclass
class _Row:
    parts: Assembly = field(default_factory=Assembly)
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
        async with self._rows[row].changing:
            return self._rows.pop(row).parts

    async def _follow(self, awaited: Collection[int], fetcher: Fetcher) -> None:
        after = 0
        async with together() as tasks:
            while awaited:
                with contextlib.suppress(Problem):
                    links = (await self._links(after)).parts
                    after += len(links)
                    for link in links:
                        tasks.create_task(self._fetch(link, awaited, fetcher))
                for number, row in self._rows.copy().items():
                    if row.parts.can_advance and number in self.rooms and not row.changing.locked():
                        tasks.create_task(self._catch_up(number, row, awaited, fetcher))
                await asyncio.sleep(_POLL_S)

    async def _catch_up(self, number: int, row: _Row, awaited: Collection[int], fetcher: Fetcher) -> None:
        """Unpacks parts that came before their room was ready, which would otherwise wait for the tail."""
        async with row.changing:
            if number in awaited:
                await row.advance(self.rooms[number], fetcher)

    async def _fetch(self, link: PartLink, awaited: Collection[int], fetcher: Fetcher) -> None:
        if link.row not in awaited:
            return
        async with (row := self._rows[link.row]).changing, fetcher.streams:
            room = self.rooms.get(link.row)
            if link.row not in awaited or link.base not in ("", row.parts.digest):
                return
            with contextlib.suppress(Problem, DamagedError):
                if room is not None or self._left_bytes > 0:
                    blob = (await self._stores.ask("GET", link.url)).body
                    row.parts = row.parts if link.base else Assembly()
                    row.parts.add(blob_name(slot(KIND, link.row), link.digest), blob)
                    if room is not None and row.parts.can_advance:
                        await row.advance(room, fetcher)
                    else:
                        self._left_bytes -= len(blob)
