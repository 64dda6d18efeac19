"""Whose steps may use the cores. A call waits for its turn, and its process is paused while earlier work needs them.

A call that takes far longer than it should may hang, and so keeps no later one waiting.
"""

import contextlib
import math
import threading
import time
from collections import Counter
from collections.abc import Hashable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Protocol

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

    def running(self) -> tuple[Counter[Hashable], Counter[Hashable]]:
        """By owner: the calls that are on time, and the overdue ones."""
        with self._lock:
            on = [turn for turn in self._turns if turn.is_on]
            return Counter(it.owner for it in on if not it.is_overdue), Counter(it.owner for it in on if it.is_overdue)

    @contextlib.contextmanager
    def taking(self, owner: Hashable, due_s: float) -> Iterator[Turn]:
        with self._lock:
            self._turns.append(turn := Turn(owner, due_s))
            self._decide()
        try:
            turn.woken.wait()
            self.attach(turn, None)
            yield turn
        finally:
            with self._lock:
                self._turns.remove(turn)
                self._decide()

    def attach(self, turn: Turn, process: Process | None) -> None:
        """Raises if its owner has left the line."""
        with self._lock:
            if self._line is not None and turn.owner not in self._line:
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
            turn.woken.set()
            if turn.process:
                turn.process.kill()
        places = {owner: place for place, owner in enumerate(line)}
        on_time, overdue, begun = 0, 0, sum(turn.has_begun for turn in self._turns)
        for turn in sorted((it for it in self._turns if it.owner in line), key=lambda it: places[it.owner]):
            left = line[turn.owner]
            has_a_core = on_time + overdue * (left < self._cores) < left
            is_on = has_a_core and (turn.has_begun or begun < self._most_begun)
            begun += is_on and not turn.has_begun
            on_time, overdue = on_time + (is_on and not turn.is_overdue), overdue + (is_on and turn.is_overdue)
            turn.switch(is_on)
