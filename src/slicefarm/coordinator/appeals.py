"""A standby tells the leader of the nodes that only it hears. It does so in the ledger, which any leader reaches."""

import asyncio
import contextlib
import itertools
import math
import time
from collections.abc import Callable
from typing import NoReturn

import msgspec

from slicefarm.coordinator.core.health.reach import Appeal, Callers
from slicefarm.coordinator.leadership import APPEAL_KEY
from slicefarm.ledger.client import Ledger
from slicefarm.model.errors import Problem

_EVERY_S = 0.2
_FIRST_REST_S, _LONGEST_REST_S = 5.0, 300.0


class Appellant:
    def __init__(self, name: str, ledger: Ledger) -> None:
        self._name, self._ledger, self.callers = name, ledger, Callers()
        self._rest_s, self._rests_until = _FIRST_REST_S, -math.inf

    @property
    def is_resting(self) -> bool:
        return time.monotonic() < self._rests_until

    def gave_way(self) -> None:
        """It rests twice as long each time, so that a small fault which keeps changing seldom moves the lead."""
        is_again = time.monotonic() < self._rests_until + _LONGEST_REST_S
        self._rest_s = min(2 * self._rest_s, _LONGEST_REST_S) if is_again else _FIRST_REST_S
        self._rests_until = time.monotonic() + self._rest_s

    async def keep_appealing(self, could_take_over: Callable[[], bool]) -> NoReturn:
        numbers = itertools.count()
        while True:
            await asyncio.sleep(_EVERY_S)
            if not could_take_over():  # Nodes that are cut off along with this standby say nothing of the leader.
                self.callers = Callers()
            if waiting := self.callers.waiting(time.monotonic()):
                appeal = msgspec.msgpack.encode(Appeal(self._name, waiting, next(numbers), self.is_resting))
                with contextlib.suppress(Problem):  # Its watch on the leader complains.
                    await self._ledger.transact(put={APPEAL_KEY: appeal})
