"""A store's one queue. It lets work in by priority and then by scan, and only as fast as the store can do it.

A queue in the kernel, at a peer or on the event loop knows no order. So only a window of bytes may be in service, and
the other frames and slices wait here, frames unread. Within the window, later scans let earlier ones go
ahead. Readers go step by step, in what all those leave over.
"""

import asyncio
import contextlib
import math
import random
import time
from collections import Counter, deque
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass

from slicefarm.blobs.protocol import Priority
from slicefarm.model.errors import unavailable
from slicefarm.store.measuring.strain import Strain
from slicefarm.store.measuring.tally import Tally
from slicefarm.store.receiving.urgency import Urgency
from slicefarm.store.receiving.window import Window

REQUEST_BYTES = 1 << 15
"""What a request counts as, besides its bytes."""
_LIVE_SHARE = 0.75
"""Of the window, while an earlier scan waits. Or later scans' frames could starve its slices."""
_STUCK_S = 3.0
"""Whoever waits is refused, once the store has got nothing done for this long."""
_SLOW_S, _IN_THE_WAY_S = 0.5, 0.1
"""A body is slow after so long, or sooner if it keeps another group out of a store that has little to do."""
_QUITTER_S = 2.0
"""For so long a group's bodies are taken for slow, after it gave one up while another group waited."""
_LEAST_PATIENCE_S, _IMPATIENT_FOR_S = 1.0, 10.0
"""Once a group has hung up on a frame that waited so long, that wait is taken for its patience."""
_MOST_NEEDED_S, _OUTLASTED_S = 2.0, 0.5
"""A frame is not begun from half its group's patience, or so long before its end, until it has outlasted it."""
_KEPT_S = 1.0
"""On a strained store, the room that a frame leaves is kept from later scans for so long, for its sender's next."""
_LOOK_EVERY_S = 0.1
_STEPS_AT_ONCE = 4
_LEAST_READING_SHARE, _LONGEST_REST_S = 1 / 9, 0.5
"""While a strained store has scans to save, readers get half of the time in which it saves nothing, or else this share.

The gaps between frames are not free for them, since a quota may be what makes the CPU short. With a spare core they
only go one at a time, and the late loop spaces them out.
"""
_ABREAST = 3
"""For every so many earlier scans in service, a turn lets one more queue's worth of their work go ahead of it."""


@dataclass(slots=True, eq=False)
class Turn:
    priority: Priority
    scan_id: str
    size_bytes: int
    group: str | None = None
    """That of a frame's sender. Workers have none."""
    has_arrived: bool = False
    timeout_s: float = math.inf
    since_s: float = 0
    begins_s: float = 0
    is_counted: bool = False
    granted: asyncio.Future[bool] | None = None


class Gate:
    """Call `enter`, read the body, call `arrived` unless it had come already, and in any case call `leave`.

    A body that is slow to come stops counting, and so do its group's next ones. They queue again once they are here.
    """

    def __init__(
        self, urgency: Urgency, tally: Tally, strain: Strain, clock: Callable[[], float] = time.monotonic
    ) -> None:
        self._urgency, self._tally, self._clock, self._window = urgency, tally, clock, Window()
        self._queues: dict[tuple[Priority, str], deque[Turn]] = {}
        """In order of priority and rank. None is empty."""
        self._bytes, self._counts = [0] * len(Priority), [0] * len(Priority)
        self._serving: dict[str, int] = {}
        """By scan, its turns in the window."""
        self._places: dict[str, int] = {}
        """Those scans' order, as of the last look."""
        self._yielding: dict[str, deque[Turn]] = {}
        """By scan. They are in the window, and have yet to begin."""
        self._service_s, self._busy_share, self._looked_s = 0.0, 1.0, -math.inf
        """How long a turn takes once it has begun, and for how much of the last second scans had work here."""
        self._at_work = 0
        self._arriving: set[Turn] = set()
        self._slow: set[Turn] = set()
        self._slow_groups = Counter[str | None]()
        self._quit_s: dict[str | None, float] = {}
        self._hang_ups: dict[str, tuple[float, float]] = {}
        """By group, after how long a wait it last hung up, and when."""
        self._strain, self._kept = strain, dict[str, deque[tuple[float, int]]]()
        """By scan, until when so many bytes are kept."""
        self._passed_over: list[Turn] = []
        """Their senders are about to give up, it seems."""
        self._steps: dict[asyncio.Future[None], Priority] = {}
        """Those that wait, the oldest first."""
        self._stepping, self._rested_s = 0, -math.inf
        self._moved_s, self._needs_review = clock(), asyncio.Event()

    def is_short_of_cpu(self) -> bool:
        """While it has frames or slices to save."""
        return bool(self._strain.late_s) and self._clock() - self._moved_s < _STUCK_S

    async def enter(self, turn: Turn) -> None:
        """Raises a 503 if the turn does not come in time."""
        turn.size_bytes += REQUEST_BYTES
        self._needs_review.set()
        if kept := self._kept.get(turn.scan_id):
            kept.popleft()
        if self._queues or not self._has_room(turn.priority):
            await self._wait(turn, deque.append)
        else:
            self._admit(turn)
            if turn.is_counted and self._yield_s(turn.scan_id):
                turn.granted = asyncio.get_running_loop().create_future()
                self._yielding.setdefault(turn.scan_id, deque()).append(turn)
                await turn.granted

    async def arrived(self, turn: Turn) -> None:
        self._stop_arriving(turn)
        turn.has_arrived, self._moved_s = True, self._clock()
        if not turn.is_counted:
            turn.timeout_s = math.inf  # It has crossed the network.
            await self._wait(turn, deque.appendleft)

    def leave(self, turn: Turn) -> None:
        has_hung_up = turn.granted and turn.granted.cancelled()
        if has_hung_up and turn.group and (waited_s := self._clock() - turn.since_s) > _LEAST_PATIENCE_S:
            self._hang_ups[turn.group] = waited_s, self._clock()
        if not turn.has_arrived:
            if turn in self._arriving and self._kept_out() - {turn.group}:
                self._quit_s[turn.group] = self._clock()
            self._stop_arriving(turn)
        if turn.is_counted:
            self._uncount(turn)
            if turn.has_arrived and not has_hung_up:
                self._service_s += (self._moved_s - turn.begins_s - self._service_s) / 8
            if self._queues and turn.priority is Priority.LIVE and self._strain.late_s:
                self._kept.setdefault(turn.scan_id, deque()).append((self._clock() + _KEPT_S, turn.size_bytes))
        if self._queues or self._yielding or self._steps:
            self._admit_waiters()

    @contextlib.asynccontextmanager
    async def step(self, priority: Priority) -> AsyncIterator[None]:
        """For a few milliseconds of work that no accepted scan needs. It gives way, but never starves."""
        self._steps[granted := asyncio.get_running_loop().create_future()] = priority
        self._admit_steps()
        asked_s, began_s = self._clock(), None
        try:
            await granted
            began_s = self._clock()
            self._tally.note("read_turn", began_s - asked_s)
            yield
        finally:
            if self._steps.pop(granted, None) is None:
                self._stepping -= 1
                if began_s is not None:
                    self._look_at_use()
                    share, now_s = max(_LEAST_READING_SHARE, (1 - self._busy_share) / 2), self._clock()
                    self._rested_s = now_s + min((1 / share - 1) * (now_s - began_s), _LONGEST_REST_S)
                self._admit_steps()

    def count_work(self, change: int) -> None:
        """Turns count by themselves. This is for the rest of saving: second copies, and the wait for a commit."""
        if not (self._at_work and self._at_work + change):
            self._look_at_use()
        self._at_work += change

    def patience_s(self, group: str | None) -> float:
        """For how long the group's senders wait. It is infinite unless one has lately hung up in the queue."""
        waited_s, at_s = self._hang_ups.get(group or "", (math.inf, 0))
        return waited_s if self._clock() - at_s < _IMPATIENT_FOR_S else math.inf

    async def run(self) -> None:
        """It rests while the store has nothing to save or read."""
        while await self._needs_review.wait():
            pause_s = _LOOK_EVERY_S * random.uniform(0.5, 1.5)  # Or it could fall in step with the period of a quota.
            due_s = self._clock() + pause_s
            await asyncio.sleep(pause_s)
            self._strain.note(self._clock() - due_s)
            self.review()
            cares = self._queues, self._steps, self._passed_over, self._serving, self._slow, self._quit_s
            if not any(cares) and self._clock() - self._moved_s > _STUCK_S:
                self._needs_review.clear()

    def review(self) -> None:
        """Passes over slow senders, refuses those that have waited too long, and takes up the leader's latest order."""
        now_s = self._clock()
        kept_out, self._places = self._kept_out(), {}
        for turn in self._arriving.difference(*self._yielding.values()):
            if now_s - turn.begins_s > (_IN_THE_WAY_S if turn.group and kept_out - {turn.group} else _SLOW_S):
                self._arriving.remove(turn)
                self._uncount(turn)
                self._call_slow(turn)
        self._quit_s = {group: at_s for group, at_s in self._quit_s.items() if now_s - at_s < _QUITTER_S}
        unexpired = {scan_id: deque(each for each in kept if each[0] > now_s) for scan_id, kept in self._kept.items()}
        self._kept = {scan_id: kept for scan_id, kept in unexpired.items() if kept}
        passed_over, self._passed_over = self._passed_over, []
        for turn in reversed(passed_over):
            if self._is_about_to_leave(turn) and now_s - turn.since_s <= turn.timeout_s:
                self._passed_over.insert(0, turn)
            else:
                self._queues.setdefault((turn.priority, turn.scan_id), deque()).appendleft(turn)
        is_stuck = not self._arriving and now_s - self._moved_s > _STUCK_S
        for key, queue in self._queues.items():
            for turn in queue:
                is_overdue = now_s - turn.since_s > (_SLOW_S if is_stuck else turn.timeout_s)
                if is_overdue and turn.granted and not turn.granted.done():
                    turn.granted.set_result(False)
            self._queues[key] = deque(turn for turn in queue if turn.granted and not turn.granted.done())
        self._sort()
        self._admit_waiters()

    async def _wait(self, turn: Turn, join: Callable[[deque[Turn], Turn], None]) -> None:
        turn.since_s, turn.granted = self._clock(), asyncio.get_running_loop().create_future()
        is_new = (key := (turn.priority, turn.scan_id)) not in self._queues
        join(self._queues.setdefault(key, deque()), turn)
        if is_new:
            self._sort()
            self._admit_waiters()
        if not await turn.granted:  # An exception in the future would form a cycle.
            raise unavailable("This store is busy with more urgent work. Send this again.")

    def _kept_out(self) -> set[str | None]:
        """The groups that wait although few of the bytes ahead of them have come."""
        come = self._bytes.copy()
        for turn in self._arriving:
            come[turn.priority] -= turn.size_bytes
        queues = (
            q for (priority, _), q in self._queues.items() if sum(come[: priority + 1]) < self._window.limit_bytes / 2
        )
        return {next((turn.group for turn in queue if turn.group), None) for queue in queues} - {None}

    def _sort(self) -> None:
        keys = sorted(self._queues, key=lambda key: (key[0], self._urgency.rank(key[1])))
        self._queues = {key: self._queues[key] for key in keys if self._queues[key]}

    def _admit_waiters(self) -> None:
        while self._queues and (key := self._next()):
            turn = self._queues[key].popleft()
            if not self._queues[key]:
                del self._queues[key]
            if turn.granted and not turn.granted.done():
                if self._is_about_to_leave(turn):
                    self._passed_over.append(turn)
                else:
                    self._admit(turn)
                    self._yielding.setdefault(turn.scan_id, deque()).append(turn)
        if self._yielding:
            self._begin_those_due()
        # Early parts take only what is spare, so their wait shows no shortage.
        is_holding_back = any(priority < Priority.EARLY for priority, _ in self._queues)
        self._tally.held_back.set_running(is_holding_back or bool(self._passed_over))
        self._admit_steps()

    def _begin_those_due(self) -> None:
        now_s = self._clock()
        for scan_id, turns in list(self._yielding.items()):
            admitted_by_s = now_s - self._yield_s(scan_id)
            while turns and turns[0].since_s <= admitted_by_s:
                if (turn := turns.popleft()).granted and not turn.granted.done():
                    turn.begins_s = now_s
                    turn.granted.set_result(True)
            if not turns:
                del self._yielding[scan_id]

    def _yield_s(self, scan_id: str) -> float:
        """Senders with few connections may never fill the window. Without this, all would then get the same share."""
        if len(self._serving) <= _ABREAST:
            return 0
        if self._places.keys() != self._serving.keys():
            self._places = {each: place for place, each in enumerate(sorted(self._serving, key=self._urgency.rank))}
        return min(self._places.get(scan_id, 0) // _ABREAST * self._window.queueing_s(self._service_s), _SLOW_S / 2)

    def _look_at_use(self) -> None:
        now_s, is_busy = self._clock(), bool(self._at_work)
        if now_s - self._looked_s > _STUCK_S:  # A new scan may need all of it.
            self._busy_share = 1
        else:
            self._busy_share = is_busy + (self._busy_share - is_busy) * math.exp(self._looked_s - now_s)
        self._looked_s = now_s

    def _admit_steps(self) -> None:
        now_s, room = self._clock(), _STEPS_AT_ONCE
        if self.is_short_of_cpu() and (self._at_work or now_s - self._moved_s < _SLOW_S):
            room = int(now_s >= self._rested_s or self._strain.has_a_spare_core())
        while self._steps and self._stepping < room:
            del self._steps[granted := min(self._steps, key=self._steps.__getitem__)]
            self._stepping += 1
            if not granted.cancelled():
                granted.set_result(None)
        if self._steps:
            self._needs_review.set()

    def _is_about_to_leave(self, turn: Turn) -> bool:
        """A frame that is saved after its sender has left comes again, and then costs more than the first time."""
        patience_s, waited_s = self.patience_s(turn.group), self._clock() - turn.since_s
        return max(patience_s / 2, patience_s - _MOST_NEEDED_S) < waited_s < patience_s + _OUTLASTED_S

    def _next(self) -> tuple[Priority, str] | None:
        priority, scan_id = first = next(iter(self._queues))
        if priority is Priority.LIVE and not self._has_room(priority, _LIVE_SHARE):
            rank = self._urgency.rank
            for key in self._queues:
                if Priority.LIVE < key[0] < Priority.EARLY and rank(key[1]) < rank(scan_id):
                    taken_bytes = sum(self._bytes[1 : key[0] + 1])
                    return key if taken_bytes < (1 - _LIVE_SHARE) * self._window.limit_bytes else None
        return first if self._has_room(priority, 1 - self._kept_from(scan_id) / self._window.limit_bytes) else None

    def _kept_from(self, scan_id: str) -> int:
        """Or each freed place would go to yet another scan, and every frame would need a batch of its own."""
        rank = self._urgency.rank
        earlier = [kept for other, kept in self._kept.items() if kept and rank(other) < rank(scan_id)]
        return sum([len(kept) * kept[-1][1] for kept in earlier])  # A scan's requests are all of about one size.

    def _has_room(self, priority: Priority, share: float = 1) -> bool:
        """Nothing waits for the bytes of a lower priority. The delay that it adds to them makes the window shrink."""
        end = priority + 1
        return sum(self._bytes[:end]) < share * self._window.limit_bytes or sum(self._counts[:end]) < 2

    def _admit(self, turn: Turn) -> None:
        turn.since_s = turn.begins_s = self._moved_s = self._clock()
        if not turn.has_arrived:
            if turn.group and (turn.group in self._slow_groups or turn.group in self._quit_s):
                self._call_slow(turn)
                return
            self._arriving.add(turn)
        self._window.begin(turn.since_s)
        self.count_work(1)
        self._serving[turn.scan_id] = self._serving.get(turn.scan_id, 0) + 1
        self._bytes[turn.priority] += turn.size_bytes
        self._counts[turn.priority] += 1
        turn.is_counted = True

    def _uncount(self, turn: Turn) -> None:
        self._moved_s = self._clock()
        self._window.end(turn.size_bytes * turn.has_arrived, turn.since_s, self._moved_s, bool(self._strain.late_s))
        self._bytes[turn.priority] -= turn.size_bytes
        self._counts[turn.priority] -= 1
        turn.is_counted = False
        self.count_work(-1)
        if others := self._serving.pop(turn.scan_id) - 1:
            self._serving[turn.scan_id] = others

    def _call_slow(self, turn: Turn) -> None:
        self._slow.add(turn)
        self._slow_groups[turn.group] += 1

    def _stop_arriving(self, turn: Turn) -> None:
        self._arriving.discard(turn)
        if turn in self._slow:
            self._slow.remove(turn)
            self._slow_groups -= {turn.group: 1}
