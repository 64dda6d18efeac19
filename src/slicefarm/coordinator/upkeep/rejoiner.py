"""Finds the stores that a restored ledger shuts out, since it has forgotten that they joined.

A store leaves only once it is empty. So one that has left, is in the leader's file and holds data is taken back. One
that holds none may only be waiting to be stopped, and stays out.
One that answers only where the file has it moves there.
"""

import asyncio
import contextlib
import time

from slicefarm.coordinator.term import Term
from slicefarm.model.changes import Changes, Nodes
from slicefarm.model.errors import Problem
from slicefarm.model.labels import Rebuilt, Tombstone
from slicefarm.model.messages import HEARTBEAT_S
from slicefarm.model.nodes import StoreNode
from slicefarm.net.calls import greet

_STARTS_WITHIN_S, _GREETING_S = 10.0, 2.0


class Rejoiner:
    def __init__(self, term: Term, progress: Rebuilt) -> None:
        self._term, self._farm, self._progress = term, term.farm, progress
        self.tombstones: list[Tombstone] = []
        """Even a store that stays out may be the only one to know of a deletion."""

    async def run(self, takes_back: bool = True) -> None:
        config, left = self._farm.config, (self._farm.fleet.members.changes or Changes()).left
        listed = [store for store in config.stores if store.name in left]
        holders, staying_out = [], [node.name for node in config.coordinators if node.name in left]
        for store, answer in zip(listed, await asyncio.gather(*map(self._folders_on, listed)), strict=True):
            if isinstance(answer, Problem):
                self._progress.lack(
                    store.name,
                    "It has left, but is still listed, and may hold data. Start it. If it is gone for good, take it "
                    f"out of the coordinators' files and restart them. {answer.detail}",
                )
            elif answer and not takes_back:
                self._progress.lack(store.name, "It has left, and holds data.")
            elif answer:
                holders.append(store)
            else:
                staying_out.append(store.name)
        if takes_back and (epoch := self._farm.catalog.indexes.epoch).number and not epoch.is_rebuilt:
            holders += [it for it in config.stores if it.name not in left and await self._has_moved_back(it)]
        if holders:
            await self._take_back(holders)
        for name in staying_out:
            self._progress.left[name] = "It has left, and holds no data. To use it again, run `slicefarm join`."
        for name in sorted(self._farm.fleet.running_outsiders() - {store.name for store in listed}):
            self._progress.lack(name, "It runs and may hold data, but is no member. Run `slicefarm join`, or stop it.")

    async def _has_moved_back(self, listed: StoreNode) -> bool:
        """To the place in the leader's file, which it had left by the time of the backup."""
        members = self._farm.fleet.members
        if not members.has_moved(listed):
            return False
        return await self._answers(listed) and not await self._answers(members[listed.name])

    async def _answers(self, store: StoreNode) -> bool:
        with contextlib.suppress(Problem):
            await greet(self._term.stores.session, store.url, _GREETING_S)
            return True
        return False

    async def _folders_on(self, store: StoreNode) -> list[str] | Problem:
        deadline = time.monotonic() + _STARTS_WITHIN_S
        while True:
            try:
                folders = await self._term.stores.list_scans(store.name)
                self.tombstones.extend(await self._term.stores.list_tombstones(store.name))
                return folders
            except Problem as problem:
                if time.monotonic() > deadline:
                    return problem
            await asyncio.sleep(HEARTBEAT_S)

    async def _take_back(self, stores: list[StoreNode]) -> None:
        fleet, names = self._farm.fleet, [store.name for store in stores]
        try:
            self._farm.enrolling.joining_requested(Nodes.of(stores, self._farm.config.relays), self._farm.roll_call)
        except Problem as problem:
            for name in names:
                self._progress.lack(name, f"It has left or moved, and cannot join. {problem.detail}")
            return
        await self._term.settle()
        self._progress.rejoined = names
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_STARTS_WITHIN_S):
                while not all(map(fleet.is_up, names)):  # Until it has reported, a store is asked for nothing.
                    await asyncio.sleep(HEARTBEAT_S)
        for name in names:
            if not fleet.is_up(name):
                self._progress.lack(name, "It has joined again, but does not report. See its log.")
