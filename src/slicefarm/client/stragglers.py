"""Sending a frame to a second store if the first takes much longer than is usual.

Workers add frames in order, so one late frame holds up all of them.
"""

import asyncio
import statistics
import time
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any

_LEAST_S, _USUAL_TIMES = 0.2, 2.5
_MOST_IN_HAND, _EARNED_BY_AN_ANSWER = 3.0, 0.05
"""So stores that are all slow get at most a twentieth more to do."""


class Stragglers:
    def __init__(self) -> None:
        self._took_s, self._in_hand = deque[float](maxlen=32), 1.0

    async def outrun(self, attempt: Callable[[], Coroutine[Any, Any, None]]) -> None:
        """Returns once either attempt has succeeded. Otherwise it raises what the last one did."""
        began_s, attempts = time.monotonic(), [asyncio.create_task(attempt())]
        late_s = max(_LEAST_S, _USUAL_TIMES * statistics.median(self._took_s)) if len(self._took_s) > 3 else None
        try:
            done, running = await asyncio.wait(attempts, timeout=late_s)
            if running and self._in_hand >= 1:
                self._in_hand -= 1
                attempts.append(asyncio.create_task(attempt()))
                running = set(attempts)
            while running and all(each.exception() for each in done):
                done, running = await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
            min(done, key=lambda each: bool(each.exception())).result()
        finally:
            for each in attempts:
                each.cancel()
            await asyncio.gather(*attempts, return_exceptions=True)
        self._took_s.append(time.monotonic() - began_s)
        self._in_hand = min(_MOST_IN_HAND, self._in_hand + _EARNED_BY_AN_ANSWER)
