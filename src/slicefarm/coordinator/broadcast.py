"""Asking all stores the same thing at once."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.net.complaints import Complaints

T = TypeVar("T")
log = logging.getLogger(__name__)


class Broadcast:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet, self._complaints = fleet, Complaints(log)

    async def ask(self, task: str, ask: Callable[[str], Coroutine[Any, Any, T]]) -> tuple[dict[str, T], bool]:
        """Asks every store that has not been given up on. Returns the answers, and whether all answered."""
        asked, answers = [name for name, store in self._fleet.stores.items() if not store.lost], {}

        async def ask_one(store: str) -> None:
            with self._complaints.noting(f"Store {store} did not {task}"):
                answers[store] = await ask(store)

        await asyncio.gather(*map(ask_one, asked))
        return answers, len(answers) == len(asked)
