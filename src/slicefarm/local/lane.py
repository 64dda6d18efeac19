"""A lane of the link: one thread that moves bytes between sockets, at a capped rate in all.

Bytes wait in their senders' socket buffers, never here. A *flow* is one direction of one connection. At any time it
is in one place: waiting for bytes, delayed, queued for its turn, or waiting for its receiver to take the rest of one.
"""

import contextlib
import fcntl
import os
import select
import socket
import sys
import termios
import time
from collections import deque
from collections.abc import Iterator

from slicefarm.local.pacing import FairQueue, Pacer

MAX_TURN_BYTES = 1 << 20
_MIN_TURN_BYTES = 1500
_TURN_S = 0.001
DELAY_S = 0.001
"""Each way. A stream pays it once."""


class Flow:
    def __init__(self, machine: str, source: socket.socket, sink: socket.socket, endings: Iterator[int]) -> None:
        """`machine` sends. The two directions of a connection share `endings`, and the second to end closes it."""
        self.machine, self.source, self.sink, self._endings = machine, source, sink, endings
        self.unsent, self.streaming = b"", False

    def waiting_bytes(self) -> int:
        return int.from_bytes(fcntl.ioctl(self.source, termios.FIONREAD, bytes(4)), sys.byteorder)

    def close(self, cause: OSError | None = None) -> None:
        if cause and not isinstance(cause, ConnectionError):  # Either end may hang up at any time.
            print(f"Dropping a connection: {cause}", file=sys.stderr)
        with contextlib.suppress(OSError):
            self.sink.shutdown(socket.SHUT_WR)
        if next(self._endings):
            self.source.close()
            self.sink.close()


class Lane:
    def __init__(self, bytes_per_s: float) -> None:
        self._pacer = Pacer(bytes_per_s)
        self._turn_bytes = min(MAX_TURN_BYTES, max(_MIN_TURN_BYTES, int(bytes_per_s * _TURN_S)))
        self._queue = FairQueue[Flow]()
        self._delayed = deque[tuple[float, Flow, int]]()
        self.carried_bytes = 0
        self._poll = select.epoll()
        self._waiting: dict[int, Flow] = {}
        self._pipe_out, self._pipe_in = os.pipe()
        with contextlib.suppress(PermissionError):  # Past the user's quota of pipe memory. Turns are then shorter.
            fcntl.fcntl(self._pipe_in, fcntl.F_SETPIPE_SZ, MAX_TURN_BYTES)

    def carry(self, flow: Flow) -> None:
        """Takes over a flow between non-blocking sockets, or waits for its next step. Safe from any thread."""
        # The sink gets a second descriptor, since the other direction may be waiting for its bytes in this same lane.
        watched = os.dup(flow.sink.fileno()) if flow.unsent else flow.source.fileno()
        self._waiting[watched] = flow
        self._poll.register(watched, select.EPOLLOUT if flow.unsent else select.EPOLLIN)

    def run(self) -> None:
        while True:
            for descriptor, _ in self._poll.poll(0 if self._queue else DELAY_S if self._delayed else None):
                self._poll.unregister(descriptor)
                self._wake(self._waiting.pop(descriptor), descriptor)
            while self._delayed and self._delayed[0][0] <= time.monotonic():
                _, flow, size = self._delayed.popleft()
                self._queue.add(flow.machine, flow, size)
            if self._queue:
                moved = self._take_turn(*self._queue.pop())
                self.carried_bytes += moved
                if pause_s := self._pacer.charge(moved, time.monotonic()):
                    time.sleep(pause_s)

    def _wake(self, flow: Flow, descriptor: int) -> None:
        if flow.unsent:
            os.close(descriptor)
            self._send_rest(flow)
        elif not (size := min(flow.waiting_bytes(), self._turn_bytes)):  # Readable with nothing to read: it has ended.
            flow.close()
        elif flow.streaming:
            self._queue.add(flow.machine, flow, size)
        else:
            self._delayed.append((time.monotonic() + DELAY_S, flow, size))

    def _take_turn(self, flow: Flow, size: int) -> int:
        """Moves up to `size` bytes by way of the pipe, which passes pages on without copying them."""
        taken = sent = 0
        try:
            with contextlib.suppress(BlockingIOError):
                taken = os.splice(flow.source.fileno(), self._pipe_in, size)
                sent = os.splice(self._pipe_out, flow.sink.fileno(), taken)
        except OSError as error:
            self._empty_pipe(taken)
            flow.close(error)
        else:
            flow.unsent, flow.streaming = self._empty_pipe(taken - sent), bool(flow.waiting_bytes())
            self.carry(flow)
        return taken

    def _empty_pipe(self, size: int) -> bytes:
        return os.read(self._pipe_out, size) if size else b""

    def _send_rest(self, flow: Flow) -> None:
        try:
            with contextlib.suppress(BlockingIOError):
                flow.unsent = flow.unsent[flow.sink.send(flow.unsent) :]
        except OSError as error:
            flow.close(error)
        else:
            self.carry(flow)
