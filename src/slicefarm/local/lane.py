"""A lane of the link: one thread that moves bytes between sockets, at a capped rate in all.

Bytes wait in their senders' socket buffers, never here. A *flow* is one direction of one connection. At any time it
is in one place: waiting for bytes, queued for its turn, or waiting for its receiver to take the rest of a turn.
"""

import contextlib
import fcntl
import os
import select
import socket
import sys
import termios
import time

from slicefarm.local.pacing import FairQueue, Pacer, Sender

MAX_TURN_BYTES = 1 << 20
_MIN_TURN_BYTES = 1500
_TURN_S = 0.001


class Flow(Sender):
    def __init__(self, source: socket.socket, sink: socket.socket) -> None:
        # Its own descriptors, so that the two directions of a connection end without knowing of each other.
        self.source, self.sink = source.dup(), sink.dup()
        self.unsent = b""

    def waiting_bytes(self) -> int:
        return int.from_bytes(fcntl.ioctl(self.source, termios.FIONREAD, bytes(4)), sys.byteorder)

    def close(self, cause: OSError | None = None) -> None:
        if cause and not isinstance(cause, ConnectionError):  # Either end may hang up at any time.
            print(f"Dropping a connection: {cause}", file=sys.stderr)
        with self.source, self.sink, contextlib.suppress(OSError):
            self.sink.shutdown(socket.SHUT_WR)


class Lane:
    def __init__(self, bytes_per_s: float) -> None:
        self._pacer = Pacer(bytes_per_s)
        self._turn_bytes = min(MAX_TURN_BYTES, max(_MIN_TURN_BYTES, int(bytes_per_s * _TURN_S)))
        self._queue = FairQueue[Flow]()
        self._poll = select.epoll()
        self._waiting: dict[int, Flow] = {}
        self._pipe_out, self._pipe_in = os.pipe()
        with contextlib.suppress(PermissionError):  # Past the user's quota of pipe memory. Turns are then shorter.
            fcntl.fcntl(self._pipe_in, fcntl.F_SETPIPE_SZ, MAX_TURN_BYTES)

    def carry(self, flow: Flow) -> None:
        """Takes over a flow between non-blocking sockets, or waits for its next step. Safe from any thread."""
        watched, event = (flow.sink, select.EPOLLOUT) if flow.unsent else (flow.source, select.EPOLLIN)
        self._waiting[watched.fileno()] = flow
        self._poll.register(watched, event)

    def run(self) -> None:
        while True:
            for descriptor, _ in self._poll.poll(0 if self._queue else None):
                self._poll.unregister(descriptor)
                self._wake(self._waiting.pop(descriptor))
            if self._queue:
                moved = self._take_turn(*self._queue.pop())
                if pause_s := self._pacer.charge(moved, time.monotonic()):
                    time.sleep(pause_s)

    def _wake(self, flow: Flow) -> None:
        if flow.unsent:
            self._send_rest(flow)
        elif size := flow.waiting_bytes():
            self._queue.add(flow, min(size, self._turn_bytes))
        else:  # Readable with nothing to read: closed or reset.
            flow.close()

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
            flow.unsent = self._empty_pipe(taken - sent)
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
