"""Monitoring an areaDetector's image channel, and tomoscan's variables beside it."""

import asyncio
import contextlib
import functools
import logging
import math
import time
from collections import deque
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from p4p.client.raw import Context, Disconnected

from slicefarm.bridges.assembly import Frame
from slicefarm.bridges.bridge import Intake
from slicefarm.bridges.pixels import UnusableError
from slicefarm.bridges.pva import updates
from slicefarm.bridges.pva.marks import Marking
from slicefarm.bridges.pva.numbering import Shot
from slicefarm.bridges.pva.order import Arrival, ReorderBuffer
from slicefarm.bridges.pva.plan import NEEDED_VARIABLES, RESOLUTION, VARIABLES, Plan
from slicefarm.bridges.pva.sequence import Sequencer
from slicefarm.bridges.pva.timeline import Span, Timeline
from slicefarm.bridges.pva.tomoscan import Tomoscan
from slicefarm.bridges.state import Juncture, Lead
from slicefarm.net.loops import wait_until_set

log = logging.getLogger(__name__)

_QUEUED_UPDATES = 1024
"""Beyond its queue, pvAccess overwrites one update with the next. The default is 4."""
_TAKEN_TOGETHER = 64
"""Hearing tomoscan and each turn of the event loop wait for other threads, which takes long on crowded cores."""
_LOOK_UP_S = 0.05
_ANSWER_S, _LAST_ANSWER_S = 5.0, 1.0
_SEARCH_EVERY_S = 1.0
_AT_ONCE_S = 2.0
"""A channel that answers its first search so soon was not out of reach."""


class _Search:
    """For a lost channel. The library asks a name server only every 10 s, but a new context asks at once."""

    def __init__(self, channel: str) -> None:
        self._channel, self._asked_s, self._is_found = channel, time.monotonic(), False
        self._question = contextlib.ExitStack()

    def has_found(self) -> bool:
        if not self._is_found and time.monotonic() > self._asked_s + _SEARCH_EVERY_S:
            self.close()
            self._asked_s, context = time.monotonic(), self._question.enter_context(open_context())
            self._question.callback(context.get(self._channel, self._answer, "field(uniqueId)").close)
        return self._is_found

    def close(self) -> None:
        self._question.close()

    def _answer(self, reply: object) -> None:
        """On the library's thread."""
        self._is_found |= not isinstance(reply, Exception)


class Monitor:
    def __init__(
        self,
        channel: str,
        marking: Marking,
        tomoscan: str | None,
        given: dict[str, object],
        pause_s: float | None,
        intake: Intake,
    ) -> None:
        """`given` has the variables that the user fixed, by tomoscan's names."""
        self._channel, self._marking, self._intake = channel, marking, intake
        watched = {name: tomoscan + name for name in VARIABLES if name not in given} if tomoscan else {}
        needed = set(NEEDED_VARIABLES) - (set() if marking.has_live_view else {"StartScan"})
        self._timeline = Timeline(given, {name: pv for name, pv in watched.items() if name in needed})
        self._tomoscan = Tomoscan(watched, self._timeline, follows_motor=RESOLUTION not in given)
        self._sequencer = Sequencer(intake.assembly, repr(channel), pause_s)
        self._backlog: deque[Any] = deque()
        """Updates that came while a frame waited for room."""
        self._arrivals = ReorderBuffer()
        """Frames that wait for earlier ones, or until everything that tomoscan said before them is heard."""
        self._is_first, self._is_connected = True, False
        self._is_cut_off = False
        """The connection broke after the latest frame, and nothing has shown that the camera took none meanwhile."""
        self._latest: tuple[int, float | None] | None = None
        self._unreached_since = Plan()
        """tomoscan's state when the connection was last there."""
        self._first_search = -math.inf, Plan()
        """Its time, and tomoscan's state then."""
        self._arrived = asyncio.Event()
        intake.recall(type(None))

    def memory(self) -> tuple[bytes, list[Frame]]:
        """No restart can carry on, since the ids go on meanwhile. But it must be able to tell what a kill took."""
        is_idle = self._timeline.now().is_idle
        return b"", [*self._sequencer.held(), *(arrival.frame for arrival in self._arrivals.waiting if not is_idle)]

    async def listen(self) -> None:
        wake = functools.partial(asyncio.get_running_loop().call_soon_threadsafe, self._arrived.set)
        with open_context() as context, contextlib.ExitStack() as stack:
            self._tomoscan.subscribe(context, stack, wake)
            log.info("Waiting for %s.", ", ".join([*self._timeline.unheard, self._channel]))
            await self._hear_until(lambda: not self._timeline.unheard or self._intake.stopping.is_set(), _ANSWER_S)
            self._first_search = time.monotonic(), self._timeline.now()
            request = f"record[queueSize={_QUEUED_UPDATES}]field()"
            while not self._intake.stopping.is_set():
                with open_context() as own, own.monitor(self._channel, wake, request) as images:
                    await self._read(images)
                while self._backlog:
                    await self._take(self._backlog.popleft(), lambda: 0)
                await self._wait()
            await self._hear_until(lambda: not self._arrivals.waiting, _LAST_ANSWER_S)
        self._note_unreached()
        last_word = self._timeline.now()
        self._timeline.lose_touch(Span(self._tomoscan.heard_until_s, time.monotonic()))
        self._sort(math.inf)
        lead = self._sequencer.stop(self._timeline.now() if self._tomoscan.is_lost else last_word, self._is_cut_off)
        if any(lead.values()) and (now := self._juncture(last_word)):
            self._intake.leave_lead(Lead(now, {}, self._timeline.as_read(), self._sequencer.is_lead_over), lead)

    def _juncture(self, plan: Plan) -> Juncture | None:
        """Only while tomoscan runs a scan."""
        number, stamp_s = self._latest or (0, None)
        if stamp_s is None or not plan.has_runs or plan.is_idle:
            return None
        return Juncture(self._intake.assembly.owner.group, (number, stamp_s), self._tomoscan.started_s)

    async def _hear_until(self, is_done: Callable[[], bool], limit_s: float) -> None:
        deadline_s = time.monotonic() + limit_s
        while not is_done() and time.monotonic() < deadline_s:
            await self._wait()
            self._hear()

    async def _read(self, images: Any) -> None:
        """Returns at a stop, or when the subscription must be renewed."""

        def queued() -> int:
            self._backlog.extend(iter(images.pop, None))
            self._hear()
            return len(self._backlog)

        silent_s, intake, search, in_hand = 0.0, self._intake, None, 0
        while not (intake.is_past_last_call and intake.out_of_time.is_set()):
            if not in_hand:
                in_hand = min(queued(), _TAKEN_TOGETHER)
            if in_hand:
                if search:
                    search.close()
                await self._take(update := self._backlog.popleft(), queued)
                if isinstance(update, Exception) and not isinstance(update, Disconnected):
                    await asyncio.sleep(1)
                    return  # The server ended or refused this subscription, which is not renewed by itself.
                silent_s, search = 0, _Search(self._channel) if isinstance(update, Disconnected) else None
                if not (in_hand := in_hand - 1):
                    await asyncio.sleep(0)
                continue
            intake.caught_up()
            if intake.is_past_last_call or (search and search.has_found()):
                break
            self._note_silence(silent_s)
            since_s = time.monotonic()
            await self._wait()
            silent_s += min(time.monotonic() - since_s, 2 * _LOOK_UP_S)  # While we are held up, we hear nothing.
            if intake.stopping.is_set() and silent_s > 2 * _LOOK_UP_S:
                break
        if search:
            search.close()
        queued()

    async def _wait(self) -> None:
        await wait_until_set(self._arrived, _LOOK_UP_S)
        self._arrived.clear()

    def _hear(self) -> None:
        self._tomoscan.read()
        self._sort(self._tomoscan.heard_until_s)

    def _sort(self, until_s: float) -> None:
        while first := self._arrivals.first(max(until_s, time.monotonic())):
            frame, marks, stamp_s, came_s, age_s, when, reconnected = first
            has_angle = marks.kind == "projections"
            wait_s = self._timeline.wait_s(stamp_s, came_s, age_s) if has_angle else 0
            if came_s + wait_s > until_s:
                return
            self._arrivals.pop()
            later = ((arrival.stamp_s, arrival.came_s) for arrival in self._arrivals.waiting)
            plan = self._timeline.plan_at(stamp_s, came_s, age_s, has_angle, later if wait_s else ())
            shot = Shot(frame=frame, marks=marks, plan=plan, stamp_s=stamp_s, when=when, reconnected=reconnected)
            self._sequencer.take(shot)
            self._intake.settle()

    def _note_silence(self, silent_s: float) -> None:
        """Without a connection, it shows nothing of the camera."""
        if self._arrivals.waiting:
            return
        if not self._is_cut_off:
            self._sequencer.heard_nothing_for(silent_s)
        if silent_s > self._intake.silence_s and not self._timeline.is_running:
            self._sequencer.gave_up_waiting(self._is_cut_off)
        self._intake.settle()

    def _note_unreached(self) -> None:
        """Once a frame has come, the sequencer sees a break for itself."""
        if not self._is_connected and self._latest is None:
            self._sequencer.was_out_of_reach(self._unreached_since, self._timeline.now())

    async def _take(self, value: Any, queued: Callable[[], int]) -> None:
        if isinstance(value, Exception):
            log.warning("Lost %s, and trying again. %s", self._channel, value)
            self._unreached_since = self._timeline.now() if self._is_connected else self._unreached_since
            self._is_connected, self._is_cut_off = False, not self._is_first
            return
        is_first, self._is_first = self._is_first, False
        if not self._is_connected:
            log.info("Connected to %s.", self._channel)
        searched_s, then = self._first_search
        if is_first and time.monotonic() < searched_s + _AT_ONCE_S:  # No break hid the run that was under way.
            self._unreached_since = replace(then if then.has_runs else self._timeline.now(), is_idle=True)
        self._note_unreached()
        self._is_connected = True
        try:
            update = updates.read(value, self._marking)
        except UnusableError as error:
            if is_first:
                log.warning("The channel's last frame would be refused: %s", error)
            else:
                self._intake.report.refused(str(error))
            return
        if update is None:  # After a frame, that shows a restart of the IOC.
            self._is_cut_off &= self._latest is not None
            return
        has_reconnected, self._is_cut_off = self._is_cut_off, False
        if has_reconnected and self._latest == (update.unique_id, update.time_s):  # A server sends its latest again.
            return
        self._latest, size = (update.unique_id, update.time_s), len(update.pixels.data)
        stamp_s, now_s, when = update.time_s or time.time(), time.monotonic(), self._intake.now()
        times_s = stamp_s, now_s, time.time() - stamp_s
        if is_first:  # It may be from any time before. It only shows where the ids stand.
            if update.marks.fault and update.marks.role != "other":
                log.warning("The channel's last frame would be refused, since %s", update.marks.fault)
            frame = Frame(None, update.unique_id, update.pixels.shape)
            stale = Shot(frame=frame, marks=update.marks, plan=self._timeline.now(), stamp_s=stamp_s, when=when)
            left, now = self._intake.lead_left, self._juncture(stale.plan)
            if left and now and now.is_in_run_of(left.juncture):
                self._timeline.recall(left.variables)
            lead = await self._intake.take_up_lead(now)
            self._sequencer.take_up(lead, self._sequencer.numbering.tick(stale), bool(left and left.is_over))
        else:
            frame = Frame(None, update.unique_id, update.pixels.shape)
            place = self._sure_place(arrival := Arrival(frame, update.marks, *times_s, when, has_reconnected))
            frame = await self._intake.hold(update.pixels, update.unique_id, lambda: size * queued(), place=place)
            self._arrivals.add(arrival._replace(frame=frame))

    def _sure_place(self, new: Arrival) -> tuple[int, int] | None:
        """For a restart, which cannot hear what tomoscan said while the frame waited."""
        waiting = self._arrivals.waiting
        if len(waiting) > _QUEUED_UPDATES or any(arrival.reconnected for arrival in waiting):
            return None
        return self._sequencer.sure_place(new, len(waiting) + 1)


def open_context() -> Any:
    """It searches for channels where the `EPICS_PVA_` variables say. Unless told to, this class ignores them."""
    return Context("pva", useenv=True, nt=False)
