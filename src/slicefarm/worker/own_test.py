"""A worker's tests of itself on made-up frames, by which it tells a bad machine from a bad scan."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from slicefarm import engine
from slicefarm.model.engines import is_earlier
from slicefarm.net.complaints import Complaints
from slicefarm.net.loops import wait_until_set

log = logging.getLogger(__name__)

_EVERY_S, _AGAIN_AFTER_S = 60.0, 10.0


class OwnTest:
    """Wrong bytes fail it for good. An error may pass, as a lack of memory does, so then it is tried again."""

    def __init__(self, calibrate: Callable[[], Awaitable[None]]) -> None:
        self._calibrate, self._complaints, self._raised = calibrate, Complaints(log), asyncio.Event()
        self.engines: dict[str, str] = {}
        """By version: the fingerprints of what this machine computes."""
        self._first_engines = self.engines

    @property
    def with_steps(self) -> list[str]:
        """The engines that can run steps."""
        return [engine for engine in self.engines.values() if not is_earlier(engine)]

    @property
    def has_failed(self) -> bool:
        return self._raised.is_set() or self.engines != self._first_engines

    async def until_it_runs(self) -> None:
        while not (await self.calibrates() and await self._runs(self._fingerprint)):
            await asyncio.sleep(_AGAIN_AFTER_S)

    async def start(self) -> None:
        await self.until_it_runs()
        self._first_engines = self.engines
        self._raised.clear()

    async def calibrates(self) -> bool:
        return await self._runs(self._calibrate)

    async def keep_testing(self) -> None:
        """Returns once a test that had raised passes again. The worker then joins the cluster as a new one."""
        while not self.has_failed:
            await wait_until_set(self._raised, _EVERY_S)
            await self._runs(self._fingerprint)
        if self.engines == self._first_engines:
            await asyncio.sleep(_AGAIN_AFTER_S)
            await self.until_it_runs()
        while self.engines != self._first_engines:
            self._complaints.add("This machine computes wrongly", "check it, and re-run the scans of its last minutes")
            await asyncio.sleep(_EVERY_S)

    async def _fingerprint(self) -> None:
        self.engines = await asyncio.to_thread(engine.fingerprints)

    async def _runs(self, test: Callable[[], Awaitable[None]]) -> bool:
        try:
            await test()
        except Exception as error:
            self._complaints.add("This machine cannot compute made-up frames, and takes no work", repr(error))
            self._raised.set()
            return False
        return True
