"""Keeping up with a membership that changes."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, NoReturn, TypeVar

from slicefarm.model.membership import Membership

T = TypeVar("T")


async def keep_up_with(members: Membership, act: Callable[[], Coroutine[Any, Any, None]]) -> NoReturn:
    """Acts at once, and again after each change."""
    changed = asyncio.Event()
    with members.watched(changed.set):
        while True:
            changed.clear()
            await act()
            await changed.wait()


async def keep_one_for_each(
    members: Membership, names: Callable[[], Iterable[T]], loop: Callable[[T], Coroutine[Any, Any, None]]
) -> None:
    """Runs the loop for each of these names, for as long as it is among them."""
    running: dict[T, asyncio.Task[None]] = {}

    async def adjust() -> None:
        for name in running.keys() - (wanted := set(names())):
            running.pop(name).cancel()
        running.update({name: loops.create_task(loop(name)) for name in sorted(wanted - running.keys(), key=str)})

    async with asyncio.TaskGroup() as loops:
        await keep_up_with(members, adjust)
