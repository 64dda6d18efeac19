"""Group commit: whatever arrives during one slow step shares the next."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, NoReturn, TypeVar

from slicefarm.model.errors import Problem

Item = TypeVar("Item")
Result = TypeVar("Result")


class Batcher(Generic[Item, Result]):
    def __init__(self, step: Callable[[list[Item]], Awaitable[Sequence[Result | Problem]]]) -> None:
        """`step` gives a result or a problem for each item, or raises one problem for all."""
        self._step = step
        self._waiting: asyncio.Queue[tuple[Item, asyncio.Future[Result | Problem]]] = asyncio.Queue()

    async def submit(self, item: Item) -> Result:
        """The result of a step that began after this call."""
        future: asyncio.Future[Result | Problem] = asyncio.get_running_loop().create_future()
        self._waiting.put_nowait((item, future))
        result = await future
        if isinstance(result, Problem):
            raise result
        return result

    async def run(self) -> NoReturn:
        while True:
            batch = [await self._waiting.get()]
            batch += [self._waiting.get_nowait() for _ in range(self._waiting.qsize())]
            try:
                results = await self._step([item for item, _ in batch])
            except Problem as problem:
                results = [problem] * len(batch)
            for (_, future), result in zip(batch, results, strict=True):
                if not future.cancelled():
                    future.set_result(result)
