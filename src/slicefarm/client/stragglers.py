"""Sending a frame to a second store if the first takes much longer than is usual.

Workers add frames in order, so one late frame holds up all of them.
"""

import asyncio
import math
import statistics
import time
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any

_LEAST_S, _USUAL_TIMES = 0.2, 2.0
_MOST_IN_HAND, _EARNED_BY_AN_ANSWER = 6.0, 0.05
"""So stores that are all slow get at most a twentieth more to do."""


class Stragglers:
    def __init__(self) -> None:
        self._took_s, self._in_hand = deque[float](maxlen=32), _MOST_IN_HAND

    async def outrun(self, attempt: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """Returns once either attempt has succeeded. Otherwise it raises what the last one did."""
        began_s, attempts = time.monotonic(), [asyncio.create_task(attempt())]
        done, running = set[asyncio.Task[None]](), set(attempts)
        try:
            while running and all(each.exception() for each in done):
                left_s = math.inf if attempts[1:] else began_s + self._late_s() - time.monotonic()
                if left_s > 0:
                    timeout_s = min(left_s, _LEAST_S) + 0.001
                    done, running = await asyncio.wait(running, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
                else:
                    self._in_hand -= 1
                    attempts.append(asyncio.create_task(attempt()))
                    running.add(attempts[1])
            min(done, key=lambda each: bool(each.exception())).result()
        finally:
            for each in attempts:
                each.cancel()
            await asyncio.gather(*attempts, return_exceptions=True)
        self._took_s.append(time.monotonic() - began_s)
        self._in_hand = min(_MOST_IN_HAND, self._in_hand + _EARNED_BY_AN_ANSWER)

    def _late_s(self) -> float:
        """The fewer second attempts are in hand, the more it keeps them for the worst stragglers."""
        if self._in_hand < 1 or len(self._took_s) < 4:
            return math.inf
        return max(_LEAST_S, _USUAL_TIMES * statistics.median(self._took_s)) * math.sqrt(_MOST_IN_HAND / self._in_hand)
