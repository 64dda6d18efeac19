"""Whether a store's process is short of CPU, and what readers and scrubbing may then take from its scans.

Its share of a core cannot tell, since a quota or a crowded machine may allow it very little. A late event loop does.
"""

import asyncio
import math
import socket
import time
from collections import deque
from collections.abc import Callable
from typing import NoReturn

from slicefarm.model.errors import unavailable
from slicefarm.net.accepting import first_bytes, has_hung_up, most_open_files
from slicefarm.net.loops import run_together
from slicefarm.store.measuring.heartbeat import thread_runnable_s
from slicefarm.store.measuring.tally import Tally

_STRAINED_S, _MOST_LATE_S, _LOOKS = 0.007, 0.04, 8
"""Neither a single stall nor the wait for another thread is taken for strain."""
_SCANS_LINGER_S, _LOOK_EVERY_S = 3.0, 1.0
_OCCUPIED, _OCCUPIED_OVER_S = 0.5, 0.5
"""A loop that is running or ready to run for less of the time has some to spare, however late it wakes."""
_LONGEST_PAUSE_S = 2.0
"""A reader that has begun cannot be refused, and would take a longer silence for a dead store."""
_LEAST_SHARE, _MOST_SHARE = 0.03, 0.5
"""Frames do not show whether workers keep up too, so readers never get all."""
_CROWD = 32
"""The requests of more waiting readers cost too much, unless they are left at the door."""
_TICK_S, _SLOW_TICK_S, _LONGEST_WAIT_S = 0.05, 0.25, 20.0
"""A refusal costs a good part of a read, and brings the next request sooner. So it comes late."""
_AT_THE_DOOR_S, _FILES_AT_THE_DOOR, _READ = 2.5, 1 / 16, b"GET /links/"


class Strain:
    """It is pure."""

    def __init__(self) -> None:
        self._late_s = 0.0

    def note(self, late_s: float) -> None:
        """By how much the loop has just missed a timer."""
        self._late_s += (min(late_s, _MOST_LATE_S) - self._late_s) / _LOOKS

    @property
    def late_s(self) -> float:
        """The loop's usual lateness, or 0 if that is too little to matter."""
        return self._late_s if self._late_s > _STRAINED_S else 0


class SpareTime:
    """While scans need a strained process, readers get a share of its CPU time. Otherwise they do not wait.

    On a crowded machine, a trickle of frames is enough for strain. So the share is half while frames come at their
    scans' pace, and 3% if they do not.
    """

    def __init__(
        self,
        strain: Strain,
        tally: Tally,
        clock: Callable[[], float] = time.monotonic,
        cpu_clock: Callable[[], float] = time.process_time,
        runnable_clock: Callable[[], float] = thread_runnable_s,
    ) -> None:
        self._runnable_clock, self._looked, self._was_occupied = runnable_clock, (clock(), runnable_clock()), False
        self._strain, self._tally, self._clock, self._cpu_clock = strain, tally, clock, cpu_clock
        self._work, self._worked_s = self._scans_work(), -math.inf
        self._timely_frames, self._timely_s = tally.timely_frames, -math.inf
        self._setbacks, self._set_back_s = self._scans_setbacks(), -math.inf
        self._paid_at_cpu_s = {_LEAST_SHARE: 0.0, _MOST_SHARE: 0.0}
        self._waiting: deque[tuple[float, asyncio.Future[bool]]] = deque()
        self._someone_waits, self._at_once = asyncio.Event(), 1

    @property
    def is_short(self) -> bool:
        if (work := self._scans_work()) != self._work or self._tally.under_way_bytes:
            self._work, self._worked_s = work, self._clock()
        return bool(self._strain.late_s) and self._clock() - self._worked_s < _SCANS_LINGER_S and self._is_occupied()

    @property
    def is_used_up(self) -> bool:
        """Whether readers have the least share, and have spent it."""
        return self._is_in_debt() and self._share() == _LEAST_SHARE

    async def begin(self) -> None:
        """A new reader waits here. The newest goes first, since it is the least likely to give up. Raises a 503."""
        if self._waiting or self._is_in_debt() or (self.is_short and self._share() == _LEAST_SHARE):
            self._waiting.append((self._clock(), turn := asyncio.get_running_loop().create_future()))
            self._someone_waits.set()
            if not await turn:
                raise unavailable("This store is short of CPU, and scans go first. Ask again.")

    async def go_on(self) -> None:
        """Before each step of a reader that has begun."""
        until_s = self._clock() + _LONGEST_PAUSE_S
        while self._is_in_debt() and self._clock() < until_s:
            await asyncio.sleep(_SLOW_TICK_S if self.is_used_up else _TICK_S)

    def spend(self, cpu_s: float) -> None:
        if self.is_short:
            share = self._share()
            self._paid_at_cpu_s[share] = max(self._paid_at_cpu_s[share], self._cpu_clock() - cpu_s) + cpu_s / share

    async def run(self) -> None:
        await run_together(self._keep_looking(), self._keep_reviewing())

    async def _keep_looking(self) -> NoReturn:
        """Or the first reader in a while would take what scans did long ago for news."""
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            self._share()

    async def _keep_reviewing(self) -> NoReturn:
        while True:
            await self._someone_waits.wait()
            self.review()
            began_s = self._clock()
            await asyncio.sleep(_SLOW_TICK_S if self.is_used_up else _TICK_S)
            is_calm = self._clock() - began_s - _TICK_S < _STRAINED_S and not self.is_short
            # A crowd that is let in together would take seconds of a store that has just caught up.
            self._at_once = max(1, min(2 * self._at_once, len(self._waiting))) if is_calm else 1

    def review(self) -> None:
        """Lets the next readers begin, and refuses those that have waited too long."""
        waiting, count = self._waiting, 0 if self._is_in_debt() else self._at_once
        while waiting and count:
            if not (turn := waiting.pop()[1]).done():
                turn.set_result(True)
                count -= 1
        while waiting and (waiting[0][1].done() or self._clock() - waiting[0][0] > _LONGEST_WAIT_S):
            if not (turn := waiting.popleft()[1]).done():
                turn.set_result(False)
        if not waiting:
            self._someone_waits.clear()

    def _is_in_debt(self) -> bool:
        return self.is_short and self._cpu_clock() < self._paid_at_cpu_s[self._share()]

    def _share(self) -> float:
        now_s = self._clock()
        if self._tally.timely_frames != self._timely_frames:
            self._timely_frames, self._timely_s = self._tally.timely_frames, now_s
        if (setbacks := self._scans_setbacks()) != self._setbacks or len(self._waiting) > _CROWD:
            self._setbacks, self._set_back_s = setbacks, now_s
        return _MOST_SHARE if self._set_back_s < now_s - _SCANS_LINGER_S < self._timely_s else _LEAST_SHARE

    def _is_occupied(self) -> bool:
        if (elapsed_s := self._clock() - self._looked[0]) > _OCCUPIED_OVER_S:
            runnable_s = self._runnable_clock()
            self._was_occupied = runnable_s - self._looked[1] > _OCCUPIED * elapsed_s
            self._looked = self._clock(), runnable_s
        return self._was_occupied

    def _scans_work(self) -> tuple[int, ...]:
        return self._tally.frames, self._tally.bands, self._tally.slice_bytes

    def _scans_setbacks(self) -> tuple[float, ...]:
        return self._tally.frames - self._tally.timely_frames, self._tally.held_back.total_s


class Door:
    """Even parsing their requests would hold up scans, if readers keep giving up and calling again.

    So while their share is used up, a reader's new connection is left unread for a while, and dropped if it has left.
    """

    def __init__(self, spare: SpareTime, take: Callable[[socket.socket], None]) -> None:
        self._spare, self._take, self._room = spare, take, int(_FILES_AT_THE_DOOR * most_open_files())
        self._waiting: deque[tuple[float, socket.socket]] = deque()
        self._someone_waits = asyncio.Event()

    def take(self, connection: socket.socket) -> None:
        if self._spare.is_used_up and len(self._waiting) < self._room and first_bytes(connection).startswith(_READ):
            self._waiting.append((time.monotonic() + _AT_THE_DOOR_S, connection))
            self._someone_waits.set()
        else:
            self._take(connection)

    async def run(self) -> NoReturn:
        try:
            while True:
                await self._someone_waits.wait()
                await asyncio.sleep(_SLOW_TICK_S)
                while self._waiting and (self._waiting[0][0] < time.monotonic() or not self._spare.is_short):
                    if has_hung_up(connection := self._waiting.popleft()[1]):
                        connection.close()
                    else:
                        self._take(connection)
                if not self._waiting:
                    self._someone_waits.clear()
        finally:
            for _, connection in self._waiting:
                connection.close()
