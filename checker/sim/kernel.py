"""Machines, processes and threads, and the one queue of events that runs them.

Each simulated thread is a greenlet, so exactly one runs at a time, until it blocks. Time then jumps to the next event.
How long a thread takes to wake is drawn from the seed, and that is what interleaves them.
"""

import asyncio
import heapq
import itertools
import math
import random
import struct
import sys
import traceback
from collections.abc import Callable
from typing import Any, NoReturn, TextIO

import xxhash
from greenlet import getcurrent, greenlet

_READING_S = 1e-7
"""A look at the clock moves it, so that no measured time is zero."""
_TURN_S, _JOB_S = 100e-6, 400e-6
"""About how long a process's main thread computes each time that it wakes, and any other thread."""
_HICCUPS, _HICCUP_FACTORS = 0.002, (5, 50, 250)
"""So many steps take longer, by up to a factor that each machine draws."""
_SPINNING_READS, _SPIN_S = 200, 0.005
"""A thread that keeps reading the clock is waiting for it, so then each reading takes long."""
_EPOCH_S = 1_800_000_000
_SHOWN_BYTES, _MOMENT = 2000, struct.Struct("d")


class Machine:
    def __init__(self, name: str, host: str) -> None:
        self.name, self.host, self.is_on, self.boots = name, host, True, 0
        self.processes: list[Process] = []
        self.cores, self.memory_bytes = 4, 16 << 30
        self.samples_per_s = 100e6
        """Detector pixels that one core adds in a second."""
        self.slowness = 1.0
        """A factor on the time of all that it computes."""
        self._chance = kernel.chance(f"machine {name}")
        self.hiccup_factor = self._chance.choice(_HICCUP_FACTORS)
        self.wall_offset_s = _EPOCH_S + self._chance.uniform(-2, 2)
        self.monotonic_offset_s = self._chance.uniform(100, 1e5)

    def power_off(self) -> None:
        """Its peers are told nothing."""
        self.is_on = False
        for process in list(self.processes):
            process.kill()

    def power_on(self) -> None:
        if not self.is_on:
            self.is_on, self.boots = True, self.boots + 1
            self.monotonic_offset_s = self._chance.uniform(10, 100) - kernel.now


class Process:
    def __init__(self, name: str, machine: Machine) -> None:
        self.name, self.machine, self.is_alive, self.is_paused, self.cpu_s = name, machine, True, False, 0.0
        start = kernel.count(f"starts of {name}")
        self.random, self.pace = kernel.chance(f"{name} {start}"), kernel.chance(f"pace of {name} {start}").random
        """The first is what its own code draws from."""
        self.at_exit: list[Callable[[], object]] = []
        self.children: list[Process] = []
        """They are paused and killed with it."""
        self._held: list[tuple[Thread, int]] = []
        machine.processes.append(self)

    def start(self, main: Callable[[], object]) -> None:
        """The process ends with this thread."""

        def run() -> None:
            try:
                main()
            except BaseException as error:
                kernel.fail(f"{self.name} has crashed", error)
            self.exit()

        Thread(self, _TURN_S).start(run)

    def exit(self) -> NoReturn:
        """From one of its own threads."""
        self.kill()
        while True:
            kernel.thread.wait()

    def pause(self) -> None:
        self.is_paused = True
        for child in self.children:
            child.pause()

    def resume(self) -> None:
        self.is_paused, held, self._held = False, self._held, []
        for thread, turn in held:
            kernel.at(kernel.now + thread.work_s(), thread.run, turn)
        for child in self.children:
            child.resume()

    def kill(self) -> None:
        """Its threads are never run again, so none of its code can tidy up."""
        if self.is_alive:
            self.is_alive = False
            self.machine.processes.remove(self)
            for child in self.children:
                child.kill()
            for release in self.at_exit:
                release()

    def hold(self, thread: "Thread", turn: int) -> None:
        self._held.append((thread, turn))


class Thread:
    def __init__(self, process: Process, usual_work_s: float = _JOB_S) -> None:
        self.process, self.cpu_s, self.reads, self._usual_work_s = process, 0.0, 0, usual_work_s
        self.number = kernel.count("threads") + 1
        self.is_main = usual_work_s == _TURN_S
        self.handle: Any = None
        """What `threading.current_thread` gives."""
        self._turn, self._can_wake, self._was_woken = 0, False, False
        """An event that names an earlier turn has been overtaken."""

    def start(self, work: Callable[[], object]) -> None:
        def run() -> None:
            asyncio._set_running_loop(None)
            work()
            del kernel.threads[self.number]

        self._greenlet = greenlet(run, kernel.hub)
        kernel.threads[self.number] = self  # Python would unwind a greenlet that nobody holds.
        kernel.at(kernel.now + self.work_s(), self.run, self._turn)

    def work_s(self) -> float:
        """Draws the time for its next step, and counts that as computed."""
        process = self.process
        if (draw := process.pace()) < _HICCUPS:
            draw *= process.machine.hiccup_factor / _HICCUPS
        seconds = self._usual_work_s * (0.1 + 2 * draw) * process.machine.slowness
        self.cpu_s += seconds
        process.cpu_s += seconds
        return seconds

    def compute(self, seconds: float) -> None:
        seconds *= self.process.machine.slowness
        self.cpu_s += seconds
        self.process.cpu_s += seconds
        self.sleep(seconds)

    def sleep(self, seconds: float = 0) -> None:
        """For that long, and then for the time of its next step."""
        until = kernel.now + seconds + self.work_s()
        if kernel.queue and until < kernel.queue[0][0] and until < kernel.ends_at:
            kernel.now, self.reads = until, 0  # Nothing else is due first.
        else:
            kernel.at(until, self.run, self._turn)
            self._block()

    def wait(self, timeout_s: float | None = None) -> bool:
        """Returns whether it was woken in time."""
        self._can_wake, self._was_woken = True, False
        if timeout_s is not None:
            kernel.at(kernel.now + timeout_s + self._usual_work_s * self.process.machine.slowness, self.run, self._turn)
        self._block()
        return self._was_woken

    def wake(self) -> None:
        if self._can_wake:
            self._can_wake, self._was_woken = False, True
            self._turn += 1
            kernel.at(kernel.now + self.work_s(), self.run, self._turn)

    def run(self, turn: int) -> None:
        if turn != self._turn or not (process := self.process).is_alive:
            return
        if process.is_paused:
            process.hold(self, turn)
        else:
            self._turn, self.reads, self._can_wake = turn + 1, 0, False
            kernel.thread, kernel.process = self, process
            self._greenlet.switch()
            kernel.thread, kernel.process = kernel.outside, kernel.outside.process

    def _block(self) -> None:
        """Python keeps these two for each real thread."""
        loop, hooks = asyncio._get_running_loop(), sys.get_asyncgen_hooks()
        assert self is not kernel.outside, "Only a simulated thread can block."
        kernel.hub.switch()
        asyncio._set_running_loop(loop)
        sys.set_asyncgen_hooks(*hooks)


class Signal:
    """Threads of any process wait for it. It wakes those who are waiting, and nobody later."""

    def __init__(self) -> None:
        self._waiting: list[Thread] = []

    def wait(self, timeout_s: float | None = None) -> bool:
        self._waiting.append(thread := kernel.thread)
        was_fired = thread.wait(timeout_s)
        if thread in self._waiting:
            self._waiting.remove(thread)
        return was_fired

    def fire(self) -> None:
        waiting, self._waiting = self._waiting, []
        for thread in waiting:
            thread.wake()


class Kernel:
    outside: Thread
    """Stands for whatever runs in no simulated thread: imports, and the network's events."""
    thread: Thread
    process: Process

    def __init__(self) -> None:
        self.seed, self.now, self.ends_at, self.hub = 0, 0.0, math.inf, getcurrent()
        self.queue: list[tuple[float, int, Callable[[Any], object], Any]] = []
        self.threads: dict[int, Thread] = {}
        self.story: list[str] = []
        self.failures: list[str] = []
        self.digest = xxhash.xxh3_64()
        self.log: TextIO | None = None
        """Gets the story as it happens, and all that nodes log."""
        self.tracing: TextIO | None = None
        """Gets all that goes into the digest."""
        self._order, self._counts = itertools.count(), dict[str, int]()

    def chance(self, part: str) -> random.Random:
        """Each part has a stream of its own, so that a change to one leaves the others' draws alone."""
        return random.Random(f"{self.seed} {part}")

    def count(self, what: str) -> int:
        """Gives 0, 1, 2 and so on."""
        self._counts[what] = (count := self._counts.get(what, 0)) + 1
        return count

    def read_clock(self) -> float:
        self.now += _READING_S
        (thread := self.thread).reads += 1
        if thread.reads > _SPINNING_READS and not thread.is_main and thread is not self.outside:
            thread.compute(_SPIN_S)
            thread.reads = _SPINNING_READS
        return self.now

    def at(self, moment: float, call: Callable[[Any], object], argument: object) -> None:
        heapq.heappush(self.queue, (moment, next(self._order), call, argument))

    def after(self, delay_s: float, call: Callable[[], object]) -> None:
        """The call runs in no thread, so it cannot block."""
        self.at(self.now + delay_s, lambda _: call(), None)

    def sleep(self, seconds: float) -> None:
        self.thread.sleep(seconds)

    def trace(self, text: str, carried: bytes | bytearray = b"") -> None:
        self.digest.update(_MOMENT.pack(self.now) + text.encode() + carried)
        if self.tracing:
            shown = bytes(carried[:_SHOWN_BYTES])
            print(self.now, repr(text), self.digest.hexdigest(), shown, file=self.tracing)

    def say(self, text: str) -> str:
        """Only into the log."""
        line = f"{self.now:8.3f} {text}"
        if self.log:
            print(line, file=self.log)
        return line

    def note(self, text: str) -> None:
        """A line of the story that a failure prints."""
        self.trace(text)
        self.story.append(self.say(text))

    def fail(self, text: str, error: BaseException | None = None) -> None:
        """The seed has failed, but runs on."""
        self.note(text)
        details = "".join(traceback.format_exception(error)) if error else ""
        self.failures.append(f"{self.now:8.3f} {text}\n{details}".rstrip())
        if details:
            self.say(details)

    def run(self, until: Process, most_s: float) -> None:
        queue, self.ends_at = self.queue, most_s
        while until.is_alive:
            if not queue or queue[0][0] > most_s:
                self.fail(f"The scenario has not ended after {most_s:g} s, or never can.")
                break
            moment, _, call, argument = heapq.heappop(queue)
            if moment > self.now:
                self.now = moment
            call(argument)


kernel = Kernel()
kernel.thread = kernel.outside = Thread(Process("outside", Machine("outside", "0.0.0.0")))
kernel.process = kernel.outside.process
