"""Whose steps may use the cores. A call waits for its turn, and its process is paused while earlier work needs them.

A call that takes far longer than it should may hang, and so keeps no later one waiting.
When memory allows no more processes, the last call in the line gives way to an earlier one, and is made again.
"""

import contextlib
import math
import threading
import time
from collections import Counter
from collections.abc import Hashable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from slicefarm.model.errors import unavailable

TICK_S = 0.25


class Process(Protocol):
    def run(self, may_run: bool) -> None: ...
    def kill(self) -> None: ...


@dataclass(eq=False)
class Turn:
    owner: Hashable
    due_s: float
    """It is overdue once it has run for so long without an answer."""
    process: Process | None = None
    has_begun: bool = False
    gives_way: bool = False
    is_overdue: bool = False
    is_on: bool = False
    _ran_s: float = 0
    _since_s: float = 0
    woken: threading.Event = field(default_factory=threading.Event)

    def clock_s(self) -> float:
        """It stands still during a pause."""
        return self._ran_s + (time.monotonic() - self._since_s) * self.is_on

    def switch(self, is_on: bool) -> None:
        if is_on != self.is_on:
            self._ran_s, self._since_s, self.is_on = self.clock_s(), time.monotonic(), is_on
            self.has_begun = True
            self.woken.set()
            if self.process:
                self.process.run(is_on)

    def end(self) -> None:
        self.woken.set()
        if self.process:
            self.process.kill()


class Calls(NamedTuple):
    """By owner."""

    on_time: Counter[Hashable]
    overdue: Counter[Hashable]
    waiting: Counter[Hashable]


class Turns:
    """Any thread may use it. Until there is a line, every call runs at once."""

    def __init__(self) -> None:
        self._lock, self._turns = threading.Lock(), list[Turn]()
        self._line: Mapping[Hashable, int] | None = None
        self._cores, self._most_begun = 0, math.inf

    def line_up(self, line: Mapping[Hashable, int], cores: int = 0, most_begun: float = math.inf) -> None:
        """The owners in their order, each with the cores that other earlier work leaves. Others' calls are ended."""
        with self._lock:
            self._line, self._cores, self._most_begun = line, cores, most_begun
            self._decide()

    def calls(self) -> Calls:
        calls = Calls(Counter(), Counter(), Counter())
        with self._lock:
            for turn in self._turns:
                (calls.waiting if not turn.is_on else calls.overdue if turn.is_overdue else calls.on_time)[
                    turn.owner
                ] += 1
        return calls

    @contextlib.contextmanager
    def taking(self, owner: Hashable, due_s: float) -> Iterator[Turn]:
        """It gets in line, and may have to be waited for."""
        with self._lock:
            self._turns.append(turn := Turn(owner, due_s))
            self._decide()
        try:
            yield turn
        finally:
            with self._lock:
                self._turns.remove(turn)
                self._decide()

    def wait_for(self, turn: Turn) -> None:
        turn.woken.wait()
        self.attach(turn, None)

    def attach(self, turn: Turn, process: Process | None) -> None:
        """Raises if it gives way, or its owner has left the line."""
        with self._lock:
            if turn.gives_way or (self._line is not None and turn.owner not in self._line):
                raise unavailable("This step's result is no longer wanted.")
            if process:
                turn.process = process
                process.run(turn.is_on)

    def detach(self, turn: Turn) -> None:
        with self._lock:
            turn.process = None

    def waited(self, turn: Turn, waited_s: float) -> None:
        """For its process's next answer."""
        if turn.is_overdue != (waited_s > turn.due_s):
            with self._lock:
                turn.is_overdue = not turn.is_overdue
                self._decide()

    def _decide(self) -> None:
        if (line := self._line) is None:
            for turn in self._turns:
                turn.switch(True)
            return
        for turn in (turn for turn in self._turns if turn.owner not in line):
            turn.end()
        places = {owner: place for place, owner in enumerate(line)}
        turns = sorted(
            (it for it in self._turns if it.owner in line and not it.gives_way), key=lambda it: places[it.owner]
        )
        on_time, overdue, begun = 0, 0, [turn for turn in turns if turn.has_begun]
        room = self._most_begun - len(begun)
        for turn in (turn for turn in turns if not turn.gives_way):
            is_behind_work = (left := line[turn.owner]) < self._cores or (turn.is_overdue and on_time > 0)
            is_on = on_time + overdue * is_behind_work < left
            if is_on and not turn.has_begun:
                if room <= 0 and begun and places[begun[-1].owner] > places[turn.owner]:
                    (last := begun.pop()).gives_way, room = True, 1
                    last.end()
                is_on, room = room > 0, room - 1
            on_time, overdue = on_time + (is_on and not turn.is_overdue), overdue + (is_on and turn.is_overdue)
            turn.switch(is_on)
