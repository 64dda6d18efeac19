"""Sockets and their descriptors, as far as the nodes, asyncio and aiohttp use them. None ever blocks."""

import errno
import itertools
import os
import select
import socket
import struct
from collections import deque
from collections.abc import Iterable, Sequence
from typing import Any, Self

from checker.sim.kernel import Process, Signal, kernel
from checker.sim.network import Address, End, Listener, Watched, network

Bytes = bytes | bytearray | memoryview

FIRST_DESCRIPTOR = 1_000_000
"""All below it are real."""
FULL, ENDED = 1, 2
_MOST_MESSAGES = 256
_real_dup = os.dup

_numbers = itertools.count(FIRST_DESCRIPTOR)
_open: dict[int, tuple[Watched, dict[int, None]]] = {}
"""With each, all the descriptors of its process."""
_owned: dict[Process, dict[int, None]] = {}


def new_descriptor(target: Watched, process: Process | None = None) -> int:
    if (process := process or kernel.process) not in _owned:
        _owned[process] = all_own = dict[int, None]()
        process.at_exit.append(lambda: _close_all(all_own))
    number = next(_numbers)
    _open[number], _owned[process][number] = (target, _owned[process]), None
    target.descriptors += 1
    return number


def target_of(descriptor: int) -> Any:
    try:
        return _open[descriptor][0]
    except KeyError:
        raise OSError(errno.EBADF, "Bad file descriptor") from None


def close_descriptor(descriptor: int) -> None:
    if descriptor in _open:
        target, owned = _open.pop(descriptor)
        del owned[descriptor]
        _let_go(target)


def _let_go(target: Watched) -> None:
    target.descriptors -= 1
    if not target.descriptors:
        target.close()


def _close_all(descriptors: Iterable[int]) -> None:
    for descriptor in list(descriptors):
        close_descriptor(descriptor)


class _PairEnd(Watched):
    """One of a pair of sockets that carries messages, and descriptors with them."""

    peer: "_PairEnd"

    def __init__(self) -> None:
        super().__init__()
        self.messages = deque[tuple[bytes, list[Watched | int]]]()
        self.is_closed = False

    def is_readable(self) -> bool:
        return bool(self.messages) or self.peer.is_closed

    def is_writable(self) -> bool:
        return len(self.peer.messages) < _MOST_MESSAGES

    def has_hung_up(self) -> bool:
        return self.peer.is_closed

    def take(self) -> tuple[bytes, list[int]]:
        if not self.is_readable():
            raise BlockingIOError(errno.EAGAIN, "Resource temporarily unavailable")
        message, passed = self.messages.popleft() if self.messages else (b"", [])
        descriptors = [each if isinstance(each, int) else new_descriptor(each) for each in passed]
        for each in passed:
            if isinstance(each, Watched):
                _let_go(each)
        return message, descriptors

    def read(self, most_bytes: int, peeks: bool = False) -> bytes:
        return (self.messages[0] if peeks and self.messages else self.take())[0][:most_bytes]

    def write(self, data: memoryview, descriptors: Sequence[int] = ()) -> int:
        if self.peer.is_closed:
            raise BrokenPipeError(errno.EPIPE, "Broken pipe")
        passed = [target_of(each) if each >= FIRST_DESCRIPTOR else _real_dup(each) for each in descriptors]
        for each in passed:
            if isinstance(each, Watched):
                each.descriptors += 1
        self.peer.messages.append((bytes(data), passed))
        self.peer.changed()
        return len(data)

    def close(self) -> None:
        self.is_closed = True
        while self.messages:
            for each in self.messages.popleft()[1]:
                _let_go(each) if isinstance(each, Watched) else os.close(each)
        self.peer.changed()


class Socket:
    def __init__(
        self, family: int = socket.AF_INET, type: int = socket.SOCK_STREAM, proto: int = 0, fileno: int | None = None
    ) -> None:
        self.family, self.type, self.proto = socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP
        self._descriptor = new_descriptor(End(kernel.process.machine)) if fileno is None else fileno

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def fileno(self) -> int:
        return self._descriptor

    def detach(self) -> int:
        descriptor, self._descriptor = self._descriptor, -1
        return descriptor

    def close(self) -> None:
        close_descriptor(self.detach())

    __del__ = close

    def setblocking(self, is_blocking: bool) -> None:
        assert not is_blocking, "A simulated socket cannot block."

    def gettimeout(self) -> float:
        return 0.0

    def setsockopt(self, level: int, option: int, value: Any) -> None:
        target = target_of(self._descriptor)
        match level, option:
            case socket.SOL_SOCKET, socket.SO_RCVLOWAT:
                target.waking_bytes = min(value, network.buffer_bytes // 2)
                target.changed()
            case socket.SOL_SOCKET, socket.SO_SNDBUF:
                target.buffer_bytes = 2 * value
            case socket.SOL_SOCKET, socket.SO_LINGER:
                target.resets_on_close = struct.unpack("ii", value) == (1, 0)
            case socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT:
                target.patience_s = value / 1000
            case socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT:
                target.defers = bool(value)

    def getsockopt(self, level: int, option: int) -> int:
        assert (level, option) == (socket.SOL_SOCKET, socket.SO_ERROR)
        end: End = target_of(self._descriptor)
        error, end.error = end.error, 0
        return error

    def getsockname(self) -> Address:
        end: End = target_of(self._descriptor)
        return end.address

    def getpeername(self) -> Address:
        end: End = target_of(self._descriptor)
        if end.is_lost or not end.is_connected:
            raise OSError(errno.ENOTCONN, "Transport endpoint is not connected")
        return end.peer.address

    def connect(self, address: Address) -> None:
        target_of(self._descriptor).dial(address[:2])
        raise BlockingIOError(errno.EINPROGRESS, "Operation now in progress")

    def accept(self) -> tuple["Socket", Address]:
        end = target_of(self._descriptor).accept()
        return Socket(fileno=new_descriptor(end)), end.peer.address

    def recv(self, most_bytes: int, flags: int = 0) -> bytes:
        data: bytes = target_of(self._descriptor).read(most_bytes, bool(flags) and bool(flags & socket.MSG_PEEK))
        return data

    def recv_into(self, room: memoryview) -> int:
        data = self.recv(len(room))
        room[: len(data)] = data
        return len(data)

    def send(self, data: Bytes) -> int:
        count: int = target_of(self._descriptor).write(memoryview(data).cast("B"))
        return count

    def sendmsg(self, pieces: Iterable[Bytes]) -> int:
        return self.send(b"".join(pieces))

    def shutdown(self, how: int) -> None:
        self.getpeername()
        end: End = target_of(self._descriptor)
        end.say_end()
        if how == socket.SHUT_RDWR:
            end.has_heard_end = True
            end.changed()


def create_server(address: Address, **_: object) -> Socket:
    return Socket(fileno=new_descriptor(Listener(kernel.process.machine, address[1])))


def getaddrinfo(host: str, port: int, *_: object, **__: object) -> list[tuple[int, int, int, str, Address]]:
    """There are no names."""
    if host not in network.machines:
        raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")
    return [(socket.AF_INET, socket.SOCK_STREAM, socket.IPPROTO_TCP, "", (host, port))]


def socketpair(family: int = socket.AF_UNIX, type: int = socket.SOCK_STREAM) -> tuple[Socket, Socket]:
    ends: Sequence[Watched]
    if type & ~socket.SOCK_NONBLOCK == socket.SOCK_STREAM:
        ends = End(kernel.process.machine), End(kernel.process.machine)
        ends[0].join(ends[1])
    else:
        ends = _PairEnd(), _PairEnd()
        ends[0].peer, ends[1].peer = ends[1], ends[0]
    return Socket(fileno=new_descriptor(ends[0])), Socket(fileno=new_descriptor(ends[1]))


def send_fds(channel: Socket, pieces: Iterable[Bytes], descriptors: Sequence[int]) -> int:
    count: int = target_of(channel.fileno()).write(memoryview(b"".join(pieces)), descriptors)
    return count


def recv_fds(channel: Socket, most_bytes: int, most_descriptors: int) -> tuple[bytes, list[int], int, None]:
    message, descriptors = target_of(channel.fileno()).take()
    return message, descriptors, 0, None


class Poll:
    """It only looks."""

    def __init__(self) -> None:
        self._wanted: dict[int, int] = {}

    def register(self, watched: Socket, events: int) -> None:
        self._wanted[watched.fileno()] = events

    def poll(self, timeout_ms: float) -> list[tuple[int, int]]:
        assert timeout_ms == 0, "A simulated socket cannot block."
        found = [(descriptor, _events(descriptor) & wanted) for descriptor, wanted in self._wanted.items()]
        return [each for each in found if each[1]]


def _events(descriptor: int) -> int:
    it: Watched = target_of(descriptor)
    return select.POLLIN * it.is_readable() | select.POLLOUT * it.is_writable() | select.POLLRDHUP * it.has_hung_up()


def wait_for_change(descriptor: int, timeout_s: float | None = None) -> None:
    target, changed = target_of(descriptor), Signal()
    target.watchers[changed] = changed.fire
    changed.wait(timeout_s)
    del target.watchers[changed]


def receive(session: bytes, descriptor: int, room: memoryview, wait_ms: int) -> tuple[int, int]:
    """As in slicefarm.net._native, without TLS."""
    end: End = target_of(descriptor)
    if wait_ms and not end.is_readable():
        wait_for_change(descriptor, wait_ms / 1000)
    try:
        data = end.read(len(room))
    except BlockingIOError:
        return 0, 0
    room[: len(data)] = data
    return len(data), FULL if len(data) == len(room) else 0 if data else ENDED


def send(
    session: bytes, descriptor: int, sealed: bytes, pieces: list[Bytes], last: int, wait_ms: int
) -> tuple[int, bytes]:
    """As in slicefarm.net._native, without TLS."""
    end: End = target_of(descriptor)
    if wait_ms and not end.is_writable():
        wait_for_change(descriptor, wait_ms / 1000)
    whole = memoryview(b"".join(pieces))
    try:
        return end.write(whole[len(whole) - last :]), b""
    except BlockingIOError:
        return 0, b""
