"""Group commit: whatever arrives during one slow step shares the next."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, NoReturn, TypeVar

from slicefarm.model.errors import Problem
from slicefarm.net.loops import Bell

Item = TypeVar("Item")
Result = TypeVar("Result")

_TIMER_STEP_S = 0.001


class Batcher(Generic[Item, Result]):
    def __init__(
        self,
        step: Callable[[list[Item]], Awaitable[Sequence[Result | Problem]]],
        overtake_after_s: float | None = None,
        gather_s: float = 0,
    ) -> None:
        """`step` gives a result or a problem for each item. One that hangs can be overtaken by the next.

        While several items are under way, batches are `gather_s` apart.
        """
        self._step, self._overtake_after_s, self.gather_s = step, overtake_after_s, gather_s
        self._waiting: list[tuple[float, Item, asyncio.Future[Result | Problem]]] = []
        self._due, self._sooner = math.inf, Bell()

    async def submit(self, item: Item, may_wait_s: float = 0) -> Result:
        """A step begins when the first item's wait is over. It takes them all, with those that could wait last."""
        loop = asyncio.get_running_loop()
        future: asyncio.Future[Result | Problem] = loop.create_future()
        self._waiting.append((due := loop.time() + may_wait_s, item, future))
        if due < self._due:
            self._due = due
            self._sooner.ring()
        result = await future
        if isinstance(result, Problem):
            raise result
        return result

    async def run(self) -> NoReturn:
        now = asyncio.get_running_loop().time
        async with asyncio.TaskGroup() as steps:
            while True:
                while (left_s := self._due - now()) > _TIMER_STEP_S:
                    await self._sooner.wait(left_s if self._waiting else None)
                batch, self._waiting, self._due = sorted(self._waiting, key=lambda each: each[0]), [], math.inf
                if wanted := [(item, future) for _, item, future in batch if not future.cancelled()]:
                    await asyncio.wait([steps.create_task(self._answer(wanted))], timeout=self._overtake_after_s)
                if self.gather_s and len(wanted) + len(self._waiting) > 1:
                    await asyncio.sleep(self.gather_s)

    async def _answer(self, batch: list[tuple[Item, asyncio.Future[Result | Problem]]]) -> None:
        for (_, future), result in zip(batch, await self._step([item for item, _ in batch]), strict=True):
            if not future.cancelled():
                future.set_result(result)
