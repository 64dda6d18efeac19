"""Monitoring an areaDetector's image channel, and tomoscan's variables beside it."""

import asyncio
import contextlib
import functools
import logging
import time
from collections import deque
from typing import Any

from p4p import Value
from p4p.client.raw import Context, Disconnected

from slicefarm.bridges.assembly import Frame
from slicefarm.bridges.bridge import Intake
from slicefarm.bridges.pixels import UnusableError
from slicefarm.bridges.pva import updates
from slicefarm.bridges.pva.plan import OPTIONAL_VARIABLES, SIGNALS, VARIABLES, Plan, plan_from
from slicefarm.bridges.pva.sequence import Sequencer
from slicefarm.net.loops import wait_until_set

log = logging.getLogger(__name__)

_QUEUED_UPDATES = 1024
"""Beyond its queue, pvAccess overwrites one update with the next. The default is 4."""
_LOOK_UP_S = 0.1
_ANSWER_S = 5.0


class Monitor:
    def __init__(
        self,
        channel: str,
        attribute: str | None,
        tomoscan: str | None,
        given: dict[str, object],
        pause_s: float,
        intake: Intake,
    ) -> None:
        """`given` has the variables that the user fixed, by tomoscan's names."""
        self._channel, self._attribute, self._pause_s, self._intake = channel, attribute, pause_s, intake
        self._watched = {name: tomoscan + name for name in VARIABLES if name not in given} if tomoscan else {}
        self._variables, self._plan = dict(given), None if tomoscan else plan_from(given)
        self._sequencer = Sequencer(intake.assembly, repr(channel), pause_s)
        self._is_first, self._has_reconnected = True, False
        self._run = 0
        self._backlog: deque[Any] = deque()
        self._arrived = asyncio.Event()
        intake.recall(type(None))

    def memory(self) -> tuple[bytes, list[Frame]]:
        """Nothing: frames that are published while the bridge is away are gone, and the ids with them."""
        return b"", []

    async def listen(self) -> None:
        wake = functools.partial(asyncio.get_running_loop().call_soon_threadsafe, self._arrived.set)
        with open_context() as context, contextlib.ExitStack() as stack:
            variables = {name: stack.enter_context(context.monitor(pv, wake)) for name, pv in self._watched.items()}
            log.info("Waiting for %s.", ", ".join([*self._unheard(), self._channel]))
            await self._hear_variables(variables)
            request = f"record[queueSize={_QUEUED_UPDATES}]field()"
            while not self._intake.stopping.is_set():
                with context.monitor(self._channel, wake, request) as images:
                    await self._read(images, variables)
                await self._wait()
        self._sequencer.stop()

    async def _hear_variables(self, variables: dict[str, Any]) -> None:
        deadline_s = time.monotonic() + _ANSWER_S
        while self._unheard() and time.monotonic() < deadline_s and not self._intake.stopping.is_set():
            await self._wait()
            self._read_variables(variables)

    async def _read(self, images: Any, variables: dict[str, Any]) -> None:
        heard_s, last_call_s = time.monotonic(), None
        while last_call_s is None or time.monotonic() < last_call_s:
            if last_call_s is None and self._intake.stopping.is_set():
                last_call_s = time.monotonic() + 1
            if (update := self._backlog.popleft() if self._backlog else images.pop()) is not None:
                self._read_variables(variables)
                await self._take(update, images)
                if isinstance(update, Exception) and not isinstance(update, Disconnected):
                    await asyncio.sleep(1)
                    return  # The server ended or refused this subscription, which is not renewed by itself.
                heard_s = time.monotonic()
                await asyncio.sleep(0)
            elif last_call_s:
                return
            else:
                self._read_variables(variables)
                self._note_silence(time.monotonic() - heard_s)
                await self._wait()

    async def _wait(self) -> None:
        await wait_until_set(self._arrived, _LOOK_UP_S)
        self._arrived.clear()

    def _note_silence(self, silent_s: float) -> None:
        state = self._variables.get("StartScan")
        if silent_s >= min(self._pause_s + 2 * (self._sequencer.counter.interval_s or 0), self._intake.silence_s):
            if state == "Done" or (state is None and silent_s > self._intake.silence_s):
                self._sequencer.fell_silent()
            else:
                self._sequencer.paused()
        self._sequencer.heard_nothing_for(silent_s, state == "Done")
        self._intake.settle()

    async def _take(self, value: Any, images: Any) -> None:
        if isinstance(value, Exception):
            log.warning("Lost %s, and trying again. %s", self._channel, value)
            self._has_reconnected = not self._is_first
            return
        is_first, self._is_first = self._is_first, False
        if is_first or self._has_reconnected:
            log.info("Connected to %s.", self._channel)
        has_reconnected, self._has_reconnected = self._has_reconnected, False
        try:
            if (update := updates.read(value, self._attribute)) is None:
                return
            counter, time_s = self._sequencer.counter, update.time_s or time.time()
            if is_first:  # It may be from any time before. It only shows where the ids stand.
                counter.tick(Frame(None, update.unique_id, update.pixels.shape), update.kind, time_s)
            elif not counter.repeats(update.unique_id, update.time_s):
                plan = self._current_plan()
                size = len(update.pixels.data)
                frame = await self._intake.hold(update.pixels, update.unique_id, lambda: size * self._queued(images))
                self._sequencer.take(frame, update.kind, time_s, plan, self._intake.now(), has_reconnected)
                self._intake.settle()
        except UnusableError as error:
            if is_first:
                log.warning("The channel's last frame would be refused: %s", error)
            else:
                self._intake.report.refused(str(error))

    def _queued(self, images: Any) -> int:
        self._backlog.extend(iter(images.pop, None))
        return len(self._backlog)

    def _current_plan(self) -> Plan:
        if self._plan is None:
            if unheard := self._unheard():
                raise UnusableError(f"There is no word from {', '.join(unheard)}, so the frames cannot be placed.")
            self._plan = plan_from(self._variables, self._run)
        return self._plan

    def _unheard(self) -> list[str]:
        return [pv for name, pv in self._watched.items() if name not in (*self._variables, *OPTIONAL_VARIABLES)]

    def _read_variables(self, variables: dict[str, Any]) -> None:
        for name, subscription in variables.items():
            while (update := subscription.pop()) is not None:
                self._plan = None
                if not isinstance(update, Exception):
                    self._hear(name, _plain(update.get("value")))
                elif name in SIGNALS:  # The others keep their last value, which the scan under way has too.
                    self._variables.pop(name, None)

    def _hear(self, name: str, value: object) -> None:
        if name == "StartScan" and value not in ("Done", self._variables.get(name)):
            self._run += 1
        elif name == "AbortScan" and value == "Yes" and name in self._variables:  # The first value may be old.
            log.info("tomoscan was told to abort.")
            self._sequencer.fell_silent()  # Live view may follow at once, with the same label and the next id.
            self._intake.settle()
        self._variables[name] = value


def open_context() -> Any:
    """It searches for channels where the `EPICS_PVA_` variables say. Unless told to, this class ignores them."""
    return Context("pva", useenv=True, nt=False)


def _plain(value: Any) -> object:
    """An enumeration gives its text."""
    if not isinstance(value, Value) or "choices" not in value:
        return value
    return dict(enumerate(value["choices"] or ())).get(value["index"], value["index"])
