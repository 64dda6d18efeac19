"""Group commit: whatever arrives during one slow step shares the next."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, NoReturn, TypeVar

from slicefarm.model.errors import Problem

Item = TypeVar("Item")
Result = TypeVar("Result")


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
        self._step, self._overtake_after_s, self._gather_s = step, overtake_after_s, gather_s
        self._waiting: asyncio.Queue[tuple[Item, asyncio.Future[Result | Problem]]] = asyncio.Queue()

    async def submit(self, item: Item) -> Result:
        future: asyncio.Future[Result | Problem] = asyncio.get_running_loop().create_future()
        self._waiting.put_nowait((item, future))
        result = await future
        if isinstance(result, Problem):
            raise result
        return result

    async def run(self) -> NoReturn:
        async with asyncio.TaskGroup() as steps:
            while True:
                batch = [await self._waiting.get()]
                batch += [self._waiting.get_nowait() for _ in range(self._waiting.qsize())]
                if wanted := [(item, future) for item, future in batch if not future.cancelled()]:
                    await asyncio.wait([steps.create_task(self._answer(wanted))], timeout=self._overtake_after_s)
                if self._gather_s and len(wanted) + self._waiting.qsize() > 1:
                    await asyncio.sleep(self._gather_s)

    async def _answer(self, batch: list[tuple[Item, asyncio.Future[Result | Problem]]]) -> None:
        for (_, future), result in zip(batch, await self._step([item for item, _ in batch]), strict=True):
            if not future.cancelled():
                future.set_result(result)
