"""Reading a scan's slices as they turn final, each checked against its published digest.

No slice is asked for before it is published, since the cluster would put that slice first.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence

from slicefarm.blobs.strips import Image
from slicefarm.client.packed import Fetcher, checked_slice
from slicefarm.client.tasks import all_of, together
from slicefarm.model.api import Publication, ScanStatus
from slicefarm.model.errors import Problem

POLL_S = 0.1
_PAGE_PIXELS = 1024
_TOUCHED_PAGES = 4096


def require_hope(scan: str, status: ScanStatus) -> None:
    if what := {"cancelled": "was cancelled", "failed": "has failed"}.get(status.state):
        raise Problem(409, status.state, " ".join([f"Scan {scan!r} {what}.", *status.warnings[:1]]))


class SliceReader:
    def __init__(
        self,
        fetcher: Fetcher,
        status: Callable[[float], Awaitable[ScanStatus]],
        publications: Callable[[int], Awaitable[list[Publication]]],
    ) -> None:
        """`status` waits that many seconds for the scan's end, and `publications` gives those after a `seq`."""
        self.fetcher, self._status, self._publications = fetcher, status, publications
        self._digests: dict[int, str] = {}

    def close(self) -> None:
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
            if status:  # It is older than the feed, so nothing that was published before the scan ended is missed.
                check(status)
            status = await self._status(POLL_S)

    async def read(self, images: Mapping[int, Image]) -> None:
        """Fills each image with the slice of its row, which `follow` has yielded."""
        await self.fetcher.fetch(
            images, lambda row, name, blob: checked_slice(name, blob, images[row], self._digests[row])
        )

    async def fill(self, volume: Image, rows: Sequence[int], check: Callable[[ScanStatus], None], fresh: bool) -> None:
        """`fresh` says that the volume's pages were never touched, and hold nothing."""
        images, begun = dict(zip(rows, volume, strict=True)), asyncio.Event()
        async with together() as tasks:
            touching = tasks.create_task(self._touch(volume, begun)) if fresh else None
            async for news in self.follow(rows, check):
                begun.set()
                if touching:
                    await touching
                tasks.create_task(self.read({row: images[row] for row in news}))

    async def _touch(self, volume: Image, stop: asyncio.Event) -> None:
        """Has the system hand over the memory while there is nothing to read. That can cost as much as unpacking."""
        pages = volume.reshape(-1)[::_PAGE_PIXELS]
        parts = (pages[first : first + _TOUCHED_PAGES] for first in range(0, len(pages), _TOUCHED_PAGES))

        async def touch() -> None:
            while not stop.is_set() and (part := next(parts, None)) is not None:
                await self.fetcher.in_thread(part.fill, 0)

        await all_of(touch() for _ in range(self.fetcher.threads))
