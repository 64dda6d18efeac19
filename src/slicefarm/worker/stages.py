"""Running a worker's stages side by side. Each asks for its next step whenever there is news and it has a free lane."""

import asyncio
from collections.abc import Callable, Coroutine, Sequence
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

from slicefarm.net.loops import Bell

Step = TypeVar("Step")


@dataclass
class Stage(Generic[Step]):
    lanes: int
    next_step: Callable[[], Step | None]
    take: Callable[[Step], Coroutine[Any, Any, None]]
    is_wanted: Callable[[Step], bool] = lambda _: True
    """A step is cancelled once it is not."""
    running: dict[asyncio.Task[None], Step] = field(default_factory=dict)

    def advance(self, news: Bell) -> None:
        """Raises what any of its steps has raised."""
        for task, earlier in list(self.running.items()):
            if task.done():
                del self.running[task]
                if not task.cancelled():
                    task.result()
            elif not (task.cancelling() or self.is_wanted(earlier)):
                task.cancel()
        while len(self.running) < self.lanes and (step := self.next_step()) is not None:
            self.running[task := asyncio.create_task(self.take(step))] = step
            task.add_done_callback(lambda _: news.ring())


async def keep_stepping(stages: Sequence[Stage[Any]], news: Bell, after_each_round: Callable[[], None]) -> None:
    try:
        while True:
            for stage in stages:
                stage.advance(news)
            after_each_round()
            await news.wait()
    finally:
        for task in (tasks := [task for stage in stages for task in stage.running]):
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
