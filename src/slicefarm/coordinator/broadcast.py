"""Asking all stores the same thing at once."""

import asyncio
import logging
from collections.abc import Callable, Container, Coroutine, Iterable, Mapping
from typing import Any, TypeVar

from slicefarm.blobs.client import Stores
from slicefarm.blobs.protocol import UNREADABLE, Listing
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.model.errors import Problem
from slicefarm.net.complaints import Complaints

T = TypeVar("T")
log = logging.getLogger(__name__)


class Broadcast:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet, self._complaints = fleet, Complaints(log)

    async def ask(
        self, task: str, ask: Callable[[str], Coroutine[Any, Any, T]], presumed: Mapping[str, T] = {}
    ) -> tuple[dict[str, T], bool]:
        """Of every store that has not been given up on. Returns the answers, and whether all answered."""
        asked = [name for name, store in self._fleet.stores.items() if not store.lost]
        answers = {store: presumed[store] for store in asked if store in presumed}

        async def ask_one(store: str) -> None:
            with self._complaints.noting(f"Store {store} did not {task}"):
                answers[store] = await ask(store)

        await asyncio.gather(*(ask_one(store) for store in asked if store not in presumed))
        return answers, len(answers) == len(asked)

    async def list_scan(
        self, stores: Stores, scan_id: str, but: Container[str] = (), empty: Iterable[str] = ()
    ) -> tuple[dict[str, Listing], set[str]]:
        """The listings, and the stores that did not answer. One that cannot read the scan's folder is in neither.

        Those that are taken to be `empty` are not asked.
        """
        silent = set[str]()

        async def listing(store: str) -> Listing | None:
            try:
                return None if store in but else await stores.list_blobs(store, scan_id)
            except Problem as problem:
                if problem.code != UNREADABLE:
                    silent.add(store)
                raise

        presumed: dict[str, Listing | None] = {store: Listing(set(), set(), "") for store in empty}
        answers, _ = await self.ask("list a scan", listing, presumed)
        return {store: answer for store, answer in answers.items() if answer}, silent
