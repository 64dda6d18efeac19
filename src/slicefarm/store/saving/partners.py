"""Whether this store can reach another to take its second copies. One that cannot refuses writes, so they go elsewhere.

Writes that move show that it can. While writes wait and none moves, it swaps a few kilobytes with some stores that
the leader hears. That needs no disk and no turn, so a store that is merely busy still answers.
"""

import asyncio
import contextlib
import logging
import random
from collections.abc import AsyncIterator
from typing import NoReturn

from slicefarm.blobs.client import Stores
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.nodes import StoreNode
from slicefarm.net.hedging import ON_UPLOAD
from slicefarm.net.loops import next_beat, run_together

log = logging.getLogger(__name__)

_LOOK_S, _LOOKS = 0.25, 6
"""By then the leader has told of a store that has stopped. Counting looks leaves out this store's own pauses."""
_MOST_TRIED = 4
_TRIAL_BYTES = 1 << 14
"""More than any packet holds, since a broken path may pass only small ones."""


class Partners:
    def __init__(self, node: StoreNode, stores: Stores) -> None:
        self._node, self._stores = node, stores
        self.unreached = frozenset[str]()
        """Empty unless this store is cut off."""
        self._waiting, self._has_progressed = set[asyncio.Timeout](), False

    @property
    def trouble(self) -> str:
        names = ", ".join(sorted(self.unreached))
        return names and f"It cannot reach {names}, so it takes no frames or slices"

    @contextlib.asynccontextmanager
    async def required(self) -> AsyncIterator[None]:
        """Raises a 503 as soon as this store is cut off, and ends the work inside."""
        if self.unreached:
            raise self._refusal()
        try:
            async with asyncio.timeout(None) as ending:
                self._waiting.add(ending)
                yield
        except TimeoutError:
            if not ending.expired():
                raise
            raise self._refusal() from None
        finally:
            self._waiting.discard(ending)

    def progressed(self) -> None:
        self._has_progressed = True

    def watch_upload(self) -> None:
        """This task's bytes count as they move. On full links trials fail, and ending writes adds to the jam."""
        note_upload = ON_UPLOAD.get()

        def moved() -> None:
            note_upload()
            self.progressed()

        ON_UPLOAD.set(moved)

    async def keep_checking(self) -> NoReturn:
        while True:
            self._has_progressed = False
            await next_beat(_LOOK_S)
            if self.unreached or (self._waiting and not self._has_progressed):
                before, self.unreached = self.unreached, await self._try_some()
                if self.unreached and not before:
                    log.warning("%s.", self.trouble, extra={"event": "cut_off"})
                    for ending in self._waiting:
                        ending.reschedule(0)

    async def _try_some(self) -> frozenset[str]:
        """Returns those that run and did not answer, unless any did."""
        members = self._stores.members
        others = (it for it in members.in_zone(self._node.zone) if members.machines([it, self._node.name]) == 2)
        running = [it for it in others if it not in self._stores.down]
        tried = random.sample(running, min(len(running), _MOST_TRIED))
        if not tried or await run_together(self._progresses_soon(), *map(self._answers, tried)):
            return frozenset()
        return frozenset(tried) - self._stores.down

    async def _progresses_soon(self) -> bool:
        for _ in range(_LOOKS):
            await asyncio.sleep(_LOOK_S)
            if self._has_progressed:
                return True
        return False

    async def _answers(self, store: str) -> bool:
        while True:
            with contextlib.suppress(Problem):
                await self._stores.put_noise(store, _TRIAL_BYTES)
                await self._stores.get_noise(store, _TRIAL_BYTES)
                return True
            await asyncio.sleep(_LOOK_S)

    def _refusal(self) -> Problem:
        return unavailable(f"{self._node.name} cannot reach another store. Send this to one of those.")
