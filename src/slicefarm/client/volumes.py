"""Reading a scan's slices as they turn final, each checked against its published digest.

No slice is asked for before it is published, since the cluster would put that slice first.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence

from slicefarm.blobs.format import Bytes
from slicefarm.blobs.parts import Assembly
from slicefarm.blobs.strips import Image
from slicefarm.client.early import EarlyParts
from slicefarm.client.packed import Fetcher, checked_slice
from slicefarm.model.api import Publication, ScanStatus
from slicefarm.model.errors import Problem
from slicefarm.net.tasks import all_of, together

POLL_S = 0.1
_PAGE_PIXELS = 1024


def require_hope(scan: str, status: ScanStatus) -> None:
    if what := {"cancelled": "was cancelled", "failed": "has failed"}.get(status.state):
        raise Problem(409, status.state, " ".join([f"Scan {scan!r} {what}.", *status.warnings[:1]]))


class SliceReader:
    def __init__(
        self,
        fetcher: Fetcher,
        status: Callable[[float], Awaitable[ScanStatus]],
        publications: Callable[[int], Awaitable[list[Publication]]],
        early: EarlyParts,
    ) -> None:
        """`status` waits that many seconds for the scan's end, and `publications` gives a page after a `seq`."""
        self.fetcher, self._status, self._publications = fetcher, status, publications
        self._digests, self._early = fetcher.published, early

    def close(self) -> None:
        self._early.close()
        self.fetcher.close()

    async def follow(self, rows: Sequence[int], check: Callable[[ScanStatus], None]) -> AsyncIterator[list[int]]:
        """Yields these rows as they are published. While some are not, `check` may raise to give up on them."""
        awaited, after, status = set(rows), 0, None
        while True:
            feed = await self._publications(after)
            self._digests |= {publication.row: publication.digest for publication in feed}
            after = feed[-1].seq if feed else after
            if news := [publication.row for publication in feed if publication.row in awaited]:
                awaited.difference_update(news)
                yield news
            if not awaited:
                return
            self._early.follow(awaited, self.fetcher)
            if feed:  # While a scan ends, there is always another page. Its rows must not wait for the last.
                continue
            if status:  # It is older than the feed, so nothing that was published before the scan ended is missed.
                check(status)
            status = await self._status(POLL_S)

    async def read(self, images: Mapping[int, Image]) -> None:
        """Fills each image with the slice of its row, which `follow` has yielded."""
        early: dict[int, Assembly] = {}

        def unpack(row: int, name: str, blob: Bytes) -> None:
            checked_slice(name, blob, images[row], self._digests[row], early.pop(row, Assembly()).completed(name))

        for row in filter(self._early.has, images):
            early[row] = self._early.take(row)
            self.fetcher.bases[row] = early[row].digest
        await self.fetcher.fetch(images, unpack)

    async def fill(self, volume: Image, rows: Sequence[int], check: Callable[[ScanStatus], None], fresh: bool) -> None:
        """`fresh` says that the volume's pages were never touched, and hold nothing."""
        images, begun = dict(zip(rows, volume, strict=True)), asyncio.Event()
        async with together() as tasks:
            touching = tasks.create_task(self._touch(images, begun)) if fresh else None
            async for news in self.follow(rows, check):
                begun.set()
                if touching:
                    await touching
                tasks.create_task(self.read({row: images[row] for row in news}))

    async def _touch(self, images: Mapping[int, Image], stop: asyncio.Event) -> None:
        """Has the system hand over the memory while there is nothing to read. That can cost as much as unpacking."""
        rows = iter(images)

        async def touch() -> None:
            while not stop.is_set() and (row := next(rows, None)) is not None:
                await self.fetcher.in_thread(images[row].reshape(-1)[::_PAGE_PIXELS].fill, 0)

        await all_of(touch() for _ in range(self.fetcher.threads))
