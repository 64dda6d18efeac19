"""Lets frames and slices into a store in order of urgency, and only as fast as the store can save them.

A queue in the kernel, at a peer or on the event loop knows no order. So only a window of bytes may be on its way, and
the rest waits here. The window follows how long saving takes, as in delay-based congestion control, and so needs no
knowledge of what is scarce: this core, either disk, the network or the ledger.
"""

import asyncio
import heapq
import itertools
import math
import time
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from slicefarm.model.errors import unavailable
from slicefarm.store.tally import Tally
from slicefarm.store.urgency import LAST, Urgency

REQUEST_BYTES = 1 << 15
"""What a request counts as, besides its bytes."""
_LEAST_BYTES, _FIRST_BYTES, _MOST_BYTES = 1 << 18, 4 << 20, 512 << 20
_TARGET_S = 0.25
"""Parcels and syncs grow cheaper with the window. With a shorter target, a noisy machine lost throughput."""
_FIRST_SCAN_WINDOWS = 2
"""The most urgent scan may go on when others fill the window. The delay that it adds makes all others give way."""
_BEHIND_S, _BEHIND_FRAMES, _YIELDING_WINDOWS = 1.25, 16, 0.25
"""A sender has only so many connections, so any delay caps its rate. If a scan's frames come this long after their
`due_s` while this many of them are under way, later scans get only this much of the window."""
_KEPT_A_TARGET = 0.95
"""Of a window that is not in use, after each `_TARGET_S`."""
_LEAST_ROUND_S = 0.02
_RANK_LASTS_S = 1.0
_LOOK_EVERY_S = 0.1


class Window:
    """How many bytes may be on their way. It is pure, and changes once a round: when work begun in it has ended."""

    def __init__(self) -> None:
        self.limit_bytes: float = _FIRST_BYTES
        self.used_bytes = self._count = 0
        self._smallest_took_s = self._unqueued_s = 0.0
        """How long saving takes when the window is at its smallest. No smaller one would make it quicker."""
        self._round_s = self._ended_s = -math.inf
        self._peak_count = self._done_bytes = 0
        self._byte_seconds = 0.0
        self.has_a_queue = True
        """Otherwise holding anything back would make nothing quicker."""

    def has_room(self, now_s: float, windows: float) -> bool:
        if not self._count and now_s - self._ended_s > _RANK_LASTS_S:  # What was learnt is out of date.
            self.limit_bytes, self._round_s = _FIRST_BYTES, now_s
        return self.used_bytes < windows * self.limit_bytes or self._count < 2

    def begin(self, size_bytes: int) -> None:
        self.used_bytes, self._count = self.used_bytes + size_bytes, self._count + 1
        self._peak_count = max(self._peak_count, self._count)

    def end(self, size_bytes: int, began_s: float, now_s: float) -> None:
        self.used_bytes, self._count, self._ended_s = self.used_bytes - size_bytes, self._count - 1, now_s
        self._done_bytes += size_bytes
        self._byte_seconds += size_bytes * (now_s - began_s)
        if began_s < self._round_s or now_s - self._round_s < _LEAST_ROUND_S:
            return
        took_s = self._byte_seconds / self._done_bytes
        bytes_per_s = self._done_bytes / max(now_s - self._round_s, took_s)  # Answers come in bursts.
        if self._peak_count <= 2 or self.limit_bytes <= _LEAST_BYTES:  # One such round may have met a stall.
            self._unqueued_s, self._smallest_took_s = min(now_s - began_s, self._smallest_took_s), now_s - began_s
        elif took_s < self._unqueued_s:
            self._unqueued_s += (took_s - self._unqueued_s) / 4
        elif took_s > 1.4 * self._unqueued_s:  # A lasting queue would hide that the path has become quicker.
            self._unqueued_s *= 0.97
        target_s = max(_TARGET_S, 1.5 * self._unqueued_s)
        # By Little's law, this much on its way takes the target time. A lull is no reason to shut out the next burst.
        kept = _KEPT_A_TARGET ** ((now_s - self._round_s) / target_s) if took_s < target_s else 0.5
        wanted_bytes = max(bytes_per_s * target_s, kept * self.limit_bytes)
        self.has_a_queue = took_s > target_s / 2
        self.limit_bytes = min(max(wanted_bytes, _LEAST_BYTES), _MOST_BYTES)
        self._round_s, self._done_bytes, self._byte_seconds, self._peak_count = now_s, 0, 0.0, self._count


class Turn(NamedTuple):
    scan_id: str
    size_bytes: int
    began_s: float


class _Waiter(NamedTuple):
    rank: int
    due_s: float
    number: int
    scan_id: str
    size_bytes: int
    give_up_s: float
    turn: asyncio.Future[Turn | None]


class Gate:
    def __init__(self, urgency: Urgency, tally: Tally, clock: Callable[[], float] = time.monotonic) -> None:
        self._urgency, self._tally, self._clock, self._window = urgency, tally, clock, Window()
        self._waiting: list[_Waiter] = []
        self._under_way = Counter[str]()
        self._behind_rank, self._behind_s = LAST, -math.inf
        self._numbers = itertools.count()
        self._first_rank, self._first_seen_s, self._contested_s = LAST, -math.inf, -math.inf

    async def enter(self, scan_id: str, size_bytes: int, due_s: float = 0, patience_s: float = math.inf) -> Turn:
        """Raises a 503 after `patience_s`. Until `due_s` all others go first. The turn must be given to `leave`."""
        now_s, size_bytes = self._clock(), size_bytes + REQUEST_BYTES
        rank = self._rank(scan_id, due_s, now_s)
        behind = 0 < due_s < now_s - _BEHIND_S and self._under_way[scan_id] >= _BEHIND_FRAMES
        if behind and (rank <= self._behind_rank or now_s - self._behind_s > _RANK_LASTS_S):
            self._behind_rank, self._behind_s = rank, now_s
        if (not self._waiting or rank < self._waiting[0].rank) and self._has_room(rank, now_s):
            return self._admit(scan_id, rank, size_bytes, now_s)
        turn: asyncio.Future[Turn | None] = asyncio.get_running_loop().create_future()
        number = next(self._numbers)
        heapq.heappush(self._waiting, _Waiter(rank, due_s, number, scan_id, size_bytes, now_s + patience_s, turn))
        self._tally.held_back.set_running(True)
        try:
            given = await turn
        except asyncio.CancelledError:
            if not turn.cancelled() and (given := turn.result()):
                self.leave(given)
            raise
        if not given:  # An exception in the future would form a cycle, and keep the frame's bytes until a collection.
            raise unavailable("This store is busy with more urgent frames. Send this one again.")
        return given

    def leave(self, turn: Turn) -> None:
        now_s = self._clock()
        if count := self._under_way.pop(turn.scan_id) - 1:
            self._under_way[turn.scan_id] = count
        self._window.end(turn.size_bytes, turn.began_s, now_s)
        self._admit_waiters(now_s)

    def is_first(self, scan_id: str, due_s: float) -> bool:
        """Whether nothing more urgent has come lately."""
        now_s = self._clock()
        return self._is_first(self._rank(scan_id, due_s, now_s), now_s)

    def note(self, scan_id: str) -> None:
        """A peer is saving for this scan."""
        self._see(self._urgency.rank(scan_id), self._clock())

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            self.review()

    def review(self) -> None:
        """Refuses those that have waited too long, and puts the others in the latest order."""
        now_s, waiting = self._clock(), list[_Waiter]()
        for waiter in (waiter for waiter in self._waiting if not waiter.turn.done()):
            if waiter.give_up_s < now_s:
                self._tally.deferred += 1
                waiter.turn.set_result(None)
            else:
                rank = self._rank(waiter.scan_id, waiter.due_s, now_s)
                waiting.append(waiter if rank == waiter.rank else waiter._replace(rank=rank))
        self._waiting = sorted(waiting)
        self._admit_waiters(now_s)

    def _rank(self, scan_id: str, due_s: float, now_s: float) -> int:
        return self._urgency.rank(scan_id) if due_s <= now_s else LAST

    def _admit_waiters(self, now_s: float) -> None:
        while self._waiting and self._has_room(self._waiting[0].rank, now_s):
            if not (waiter := heapq.heappop(self._waiting)).turn.done():
                waiter.turn.set_result(self._admit(waiter.scan_id, waiter.rank, waiter.size_bytes, now_s))
        self._tally.held_back.set_running(bool(self._waiting))

    def _admit(self, scan_id: str, rank: int, size_bytes: int, now_s: float) -> Turn:
        self._see(rank, now_s)
        self._window.begin(size_bytes)
        self._under_way[scan_id] += 1
        return Turn(scan_id, size_bytes, now_s)

    def _has_room(self, rank: int, now_s: float) -> bool:
        if self._window.has_a_queue and rank > self._behind_rank and now_s - self._behind_s < _RANK_LASTS_S:
            return self._window.has_room(now_s, _YIELDING_WINDOWS)
        contested = rank < self._first_rank or now_s - self._contested_s < _RANK_LASTS_S
        return self._window.has_room(now_s, _FIRST_SCAN_WINDOWS if contested and self._is_first(rank, now_s) else 1)

    def _is_first(self, rank: int, now_s: float) -> bool:
        return rank <= self._first_rank or now_s - self._first_seen_s > _RANK_LASTS_S

    def _see(self, rank: int, now_s: float) -> None:
        if rank != self._first_rank:
            self._contested_s = now_s
        if self._is_first(rank, now_s):
            self._first_rank, self._first_seen_s = rank, now_s
