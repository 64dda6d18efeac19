"""A process for each core, in which bundles are summed. Threads would mostly wait for the interpreter's lock.

Only small messages are copied. Frames are unpacked into memory that both processes map, and early sectors are read
from a file that both have open. Each piece has a connection of its own, and its sums go when that is closed.

The processes share their fate, as threads would: a fork ends with the worker, and the worker dies of whatever has
killed a fork. See journal/cores-of-a-worker.md.
"""

import contextlib
import gc
import itertools
import logging
import mmap
import os
import signal
import socket
import threading
import time
from collections.abc import Iterator, Sequence
from functools import partial
from multiprocessing.connection import Connection, Pipe, wait
from pathlib import Path
from typing import Any, NoReturn, cast

import numpy as np
from numpy.typing import NDArray

from slicefarm.blobs.heap import warm_heap
from slicefarm.blobs.slices import Packed
from slicefarm.engine import Threads
from slicefarm.engine.sums_memory import KeptSector, SumsMemory, loaded
from slicefarm.model.recipe import Flaws
from slicefarm.model.scan import FrameKind
from slicefarm.net.event_loop import malloc_trim
from slicefarm.worker.pieces import Finished, LocalSums, Order
from slicefarm.worker.seats import MOST_RUN_BYTES
from slicefarm.worker.spilling import FiledMemory, Place, SectorFile, may_map_files

log = logging.getLogger(__name__)

ROOM_BYTES = MOST_RUN_BYTES
_IDLE_S, _LONG_IDLE_S = 1.0, 10.0
"""After these, a fork lends its sums' memory to the system, and gives back its heap."""
_LEAST_BYTES_A_CORE = 1e9

_Places = list[Place | bytes]


class _Lent(threading.local):
    cpu_s = 0.0


_lent = _Lent()


def thread_time() -> float:
    """With what forks have spent on this thread's calls."""
    return time.thread_time() + _lent.cpu_s


class Fork:
    """Make it before any thread runs."""

    def __init__(self, reserve_bytes: int) -> None:
        self.room, self.outlet = (memoryview(mmap.mmap(-1, ROOM_BYTES)) for _ in range(2))
        """For frames, and for the slice that it has closed last."""
        self.closing, self.cpu_s = threading.Lock(), 0.0
        self.has_worked = False
        """Since it last gave its memory back."""
        self.channel, far = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self.pid = os.fork()
        if not self.pid:
            _run(far, self, reserve_bytes)
        far.close()

    def give_back(self) -> Connection:
        """Has it give up the memory that it has freed. The answer ends when that is done."""
        self.has_worked, (answer, far) = False, Pipe()
        with far, contextlib.suppress(ConnectionError):
            socket.send_fds(self.channel, [b"."], [far.fileno()])
        return answer

    def share_its_end(self) -> NoReturn:
        ended = os.waitid(os.P_PID, self.pid, os.WEXITED | os.WNOWAIT)
        number = ended.si_status if ended and ended.si_code != os.CLD_EXITED else signal.SIGABRT
        log.critical("A summing process has ended: %s.", signal.strsignal(number), extra={"event": "crashed"})
        signal.raise_signal(number)
        os._exit(1)


def take_memory_back(forks: Sequence[Fork]) -> None:
    """Each keeps what it has freed for its next sums, but the worker's budget counts that memory only once."""
    for answer in [fork.give_back() for fork in forks if fork.has_worked]:
        with answer:
            wait([answer])


@contextlib.contextmanager
def forks_for(cores: int, reserve_bytes: int, allowed_bytes: float) -> Iterator[list[Fork]]:
    """One for each core. One core gains nothing by them, and in little memory they would take that of the sums."""
    count = cores if cores > 1 and may_map_files() and allowed_bytes > cores * _LEAST_BYTES_A_CORE else 0
    forks = [Fork(reserve_bytes // cores) for _ in range(count)]
    try:
        yield forks
    finally:
        for fork in forks:
            os.kill(fork.pid, signal.SIGKILL)
            os.waitpid(fork.pid, 0)
            fork.channel.close()


class ForkedSums:
    """Like `LocalSums`. A slice's `whole` is quick, and its `chunks` are valid, only until its fork closes another.

    Unless its sectors are wanted `early`, they stay in the fork's heap, which has no fresh pages to pay for.
    """

    def __init__(self, order: Order, fork: Fork, spills_to: str | None, early: bool = True) -> None:
        self.room, self.has_strayed, self.shown = fork.room, False, 0
        self._fork, self._file = fork, SectorFile.new(spills_to)
        self._sectors: list[_Places] = [[] for _ in order.slices]
        self._flaws: dict[int, Flaws] = {}
        self._lock, (self._connection, far) = threading.Lock(), Pipe()
        with far, contextlib.suppress(ConnectionError):
            socket.send_fds(fork.channel, [b"."], [far.fileno(), self._file.descriptor])
        self._call("begin", order, spills_to, early or bool(spills_to))

    def add(self, kind: FrameKind, frames: np.ndarray, measured_deg: Sequence[float] | None) -> None:
        self.shown, sectors = self._call("add", kind, frames.shape, frames.dtype.str, measured_deg)
        self._sectors = sectors or self._sectors

    def sectors(self, index: int) -> list[KeptSector]:
        return list(map(self._file.read, self._sectors[index]))

    def close(self, index: int, center: float, alone: bool) -> Finished | None:
        self.has_strayed, self._flaws[index], places, digest = self._call("close", index, center, alone)
        if places is None:
            return None
        outlet, read = self._fork.outlet, self._file.read
        chunks = [cast("bytes", outlet[at.start : at.stop]) if isinstance(at, range) else read(at) for at in places]
        return Finished(loaded(chunks), digest, partial(self._call, "whole", index, center))

    def preview(self, index: int, center: float | None) -> tuple[NDArray[np.float32], int]:
        image, projections = self._call("preview", index, center)
        return image, projections

    def flaws(self, index: int) -> Flaws:
        """Once it is closed."""
        return self._flaws[index]

    def _call(self, *request: object) -> Any:
        try:
            with self._lock:
                self._connection.send(request)
                answer, cpu_s, self._fork.cpu_s = self._connection.recv()
        except (EOFError, ConnectionError):
            self._fork.share_its_end()
        _lent.cpu_s, self._fork.has_worked = _lent.cpu_s + cpu_s, True
        if isinstance(answer, Exception):
            raise answer
        return answer


class _Served:
    """The other end of one `ForkedSums`."""

    def __init__(self, file: SectorFile, fork: Fork, memory: SumsMemory, latest: dict[Any, Finished]) -> None:
        self._file, self._fork, self._memory, self._latest = file, fork, memory, latest
        self._told: list[_Places] = []

    def begin(self, order: Order, spills_to: str | None, is_filed: bool) -> None:
        threads, self._is_filed, self._is_mapped = Threads(1), is_filed, is_filed and not spills_to
        threads.memory = FiledMemory(self._file, spills_to, self._memory) if is_filed else self._memory
        self._sums, self._count = LocalSums(order, threads), len(order.slices)
        self.preview = self._sums.preview

    def add(self, kind: FrameKind, shape: tuple[int, ...], dtype: str, *more: Any) -> tuple[int, list[_Places] | None]:
        """Returns `shown`, and each row's sectors if they have changed."""
        self._sums.add(kind, np.ndarray(shape, dtype, self._fork.room), *more)
        if not self._is_filed:
            return self._sums.shown, None
        before = self._told
        self._told = [list(map(self._file.place_of, self._sums.sectors(index))) for index in range(self._count)]
        return self._sums.shown, None if self._told == before else self._told

    def close(self, index: int, *how: Any) -> tuple[bool, Flaws, _Places | list[range] | None, str]:
        self._latest.clear()
        if not (finished := self._sums.close(index, *how)):
            return self._sums.has_strayed, Flaws(), None, ""
        self._latest[self, index] = finished
        return False, self._sums.flaws(index), self._hand_over(finished.chunks), finished.digest

    def _hand_over(self, chunks: list[bytes]) -> _Places | list[range]:
        ends = [0, *itertools.accumulate(map(len, chunks))]
        if self._is_mapped or ends[-1] > ROOM_BYTES:
            return list(map(self._file.place_of, chunks))
        for chunk, start in zip(chunks, ends, strict=False):
            self._fork.outlet[start : start + len(chunk)] = chunk
        return list(itertools.starmap(range, itertools.pairwise(ends)))

    def whole(self, index: int, center: float, slot: str) -> Packed:
        if (self, index) not in self._latest:
            self.close(index, center)
        return self._latest.pop((self, index)).whole(slot)

    def answer(self, connection: Connection) -> None:
        (name, *arguments), began_s = connection.recv(), time.process_time()
        try:
            answer = getattr(self, name)(*arguments)
        except Exception as error:
            log.exception("A sum has failed.")
            answer = error.with_traceback(None)
        connection.send((answer, time.process_time() - began_s, time.process_time()))


def _run(channel: socket.socket, fork: Fork, reserve_bytes: int) -> NoReturn:
    try:
        signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGINT, signal.SIGTERM})
        gc.freeze()  # Or collections would copy the worker's pages, and close descriptors by their old numbers.
        for descriptor in {int(path.name) for path in Path("/proc/self/fd").iterdir()} - {0, 1, 2, channel.fileno()}:
            with contextlib.suppress(OSError):
                os.close(descriptor)
        _serve(channel, fork, reserve_bytes)
    except Exception:
        log.critical("A summing process has crashed.", exc_info=True, extra={"event": "crashed"})
    finally:
        os._exit(1)


def _serve(channel: socket.socket, fork: Fork, reserve_bytes: int) -> None:
    memory, served, latest = SumsMemory(), dict[Any, _Served](), dict[Any, Finished]()
    if reserve_bytes:
        memory.reserve(reserve_bytes, 1)
        warm_heap(reserve_bytes // 2)
    while True:
        ready: list[Any] = wait([channel, *served], _IDLE_S)
        if not ready:
            latest.clear()
            memory.lend()
            ready += wait([channel, *served], _LONG_IDLE_S)
        if not ready:
            malloc_trim(reserve_bytes // 2)
            ready += wait([channel, *served])
        for each in sorted(ready, key=lambda each: each is channel):  # Sums that have ended go first.
            if each in served:
                try:
                    served[each].answer(each)
                except (EOFError, ConnectionError):
                    latest.clear()
                    del served[each]
            elif len(descriptors := socket.recv_fds(channel, 1, 2)[1]) == 2:
                served[Connection(descriptors[0])] = _Served(SectorFile(descriptors[1]), fork, memory, latest)
            elif descriptors:
                memory.lend()
                malloc_trim(reserve_bytes // 2)
                os.close(descriptors[0])
            else:
                return
