"""Fetching slices' early layers while the scan runs, so that only the last ones are left when it ends.

Whatever fails here is dropped, and that slice then comes whole. Every slice is still checked against its publication.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection
from dataclasses import dataclass, field

from slicefarm.blobs.format import Bytes, DamagedError
from slicefarm.blobs.slices import unpack_slice
from slicefarm.blobs.strips import Image
from slicefarm.client.endpoints import Endpoints
from slicefarm.client.packed import Fetcher
from slicefarm.client.tasks import together
from slicefarm.model.api import LayerLink, LayerLinks
from slicefarm.model.errors import Problem
from slicefarm.model.records import blob_name
from slicefarm.model.scan import slot
from slicefarm.net.memory_limit import free_bytes

_POLL_S = 0.25
_MEMORY_SHARE = 0.25
"""Of what is free at the start, for layers that have no room to be unpacked into yet."""


@dataclass
class _Estimate:
    digest: str = ""
    packed: list[tuple[LayerLink, Bytes]] = field(default_factory=list)
    """The layers that are not yet in the row's image."""
    changing: asyncio.Lock = field(default_factory=asyncio.Lock)


class EarlyLayers:
    def __init__(self, links: Callable[[int], Awaitable[LayerLinks]], stores: Endpoints) -> None:
        """`links` gives those after so many, and `stores` takes whole URLs."""
        self._links, self._stores = links, stores
        self.rooms: dict[int, Image] = {}
        """The images that estimates may be unpacked into as they come, by row."""
        self._estimates = defaultdict[int, _Estimate](_Estimate)
        self._left_bytes = _MEMORY_SHARE * free_bytes()
        self._task: asyncio.Task[None] | None = None

    def follow(self, awaited: Collection[int], fetcher: Fetcher) -> None:
        """Starts, unless it has. The caller takes each row out of `awaited` when it is published."""
        self._task = self._task or asyncio.create_task(self._follow(awaited, fetcher))

    def close(self) -> None:
        if self._task:
            self._task.cancel()

    def has(self, row: int) -> bool:
        return row in self._estimates

    async def settled(self, row: int) -> str:
        """The digest of a published row's estimate, which no longer changes. It may be empty."""
        async with (estimate := self._estimates[row]).changing:
            return estimate.digest

    def unpack(self, row: int, image: Image, wanted: bool) -> str:
        """Completes the estimate in `image` if it is wanted, forgets it, and returns its digest. It blocks."""
        estimate = self._estimates.pop(row, None)
        return _unpack(estimate, image) if estimate and wanted else ""

    async def _follow(self, awaited: Collection[int], fetcher: Fetcher) -> None:
        after = 0
        async with together() as tasks:
            while awaited:
                with contextlib.suppress(Problem):
                    links = (await self._links(after)).layers
                    after += len(links)
                    for link in links:
                        tasks.create_task(self._fetch(link, awaited, fetcher))
                for row, estimate in self._estimates.copy().items():
                    if estimate.packed and row in self.rooms and not estimate.changing.locked():
                        tasks.create_task(self._catch_up(row, estimate, awaited, fetcher))
                await asyncio.sleep(_POLL_S)

    async def _catch_up(self, row: int, estimate: _Estimate, awaited: Collection[int], fetcher: Fetcher) -> None:
        """Unpacks layers that came before their room was ready, which would otherwise wait for the tail."""
        async with estimate.changing:
            if row in awaited:
                digest, estimate.digest = estimate.digest, ""
                with contextlib.suppress(DamagedError):
                    await fetcher.in_thread(_unpack, estimate, self.rooms[row])
                    estimate.digest = digest

    async def _fetch(self, link: LayerLink, awaited: Collection[int], fetcher: Fetcher) -> None:
        if link.row not in awaited:
            return
        async with (estimate := self._estimates[link.row]).changing, fetcher.streams:
            room = self.rooms.get(link.row)
            if link.row not in awaited or link.base not in ("", estimate.digest):
                return
            with contextlib.suppress(Problem, DamagedError):
                if room is not None or self._left_bytes > 0:
                    blob = (await self._stores.ask("GET", link.url)).body
                    estimate.digest, estimate.packed = "", [*(estimate.packed if link.base else ()), (link, blob)]
                    if room is None:
                        self._left_bytes -= len(blob)
                    else:
                        await fetcher.in_thread(_unpack, estimate, room)
                    estimate.digest = link.digest


def _unpack(estimate: _Estimate, image: Image) -> str:
    while estimate.packed:
        link, blob = estimate.packed.pop(0)
        name = blob_name(slot("layers", link.row), link.digest)
        try:
            unpack_slice(name, blob, image, link.base)
        except ValueError as error:
            raise DamagedError(f"{name} has another shape than the scan's slices") from error
    return estimate.digest
