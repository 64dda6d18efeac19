"""Taking connections. A coordinator or ledger takes them in turn: nodes' before clients', and the newest first.

A TLS handshake can cost as much as ten polls. After a stall, a server that shook hands with all who wait would be slow
enough for them to give up and dial again, for ever. Here those who are connected go first, and nothing is spent on a
caller who has left.
"""

import asyncio
import contextlib
import logging
import math
import resource
import select
import socket
from collections import deque
from collections.abc import Callable, Iterator
from typing import NoReturn

from slicefarm.model.nodes import Node
from slicefarm.net.calls import NODE_MARK
from slicefarm.net.crowd import MOST_CLIENTS, STRANGERS, UNPROVEN_NODES, Caller, Crowd

log = logging.getLogger(__name__)

_BACKLOG = 4096
_TURNS_A_HANDSHAKE, _NODES_A_TURN = 2, 4
"""The first is for clients."""
_FIRST_BYTES = 2048
_FILES_A_TURN = 1 / 32
"""Of those that may be open. Connections that are closed to make room take a few turns of the loop to go."""


def most_open_files() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


@contextlib.contextmanager
def accepting(node: Node, take: Callable[[socket.socket], None], once_heard: bool = False) -> Iterator[None]:
    """Listens as `node`. The event loop's own server accepts one connection in each turn, however many wait.

    With `once_heard`, a connection is taken only when its first bytes are here.
    """
    loop, at_once = asyncio.get_running_loop(), min(_BACKLOG, math.ceil(_FILES_A_TURN * most_open_files()))

    def accept(listener: socket.socket) -> None:
        try:
            for _ in range(at_once):
                take(listener.accept()[0])
        except (BlockingIOError, ConnectionError):
            pass
        except OSError as error:
            log.warning("Cannot accept a connection: %s.", error.strerror)
            loop.remove_reader(listener)
            stack.callback(loop.call_later(1, loop.add_reader, listener, accept, listener).cancel)

    with contextlib.ExitStack() as stack:
        for family, *_, address in set(
            socket.getaddrinfo(node.listen or node.host, node.port, type=socket.SOCK_STREAM)
        ):
            listener = stack.enter_context(socket.create_server(address, family=family, backlog=_BACKLOG))
            listener.setblocking(False)
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # Its connections inherit both.
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, once_heard)
            loop.add_reader(listener, accept, listener)
            stack.callback(loop.remove_reader, listener)
        yield


@contextlib.contextmanager
def accepting_in_turn(node: Node, let_in: Callable[[Caller], None]) -> Iterator[None]:
    with contextlib.closing(queue := _Queue(let_in, node.uses_tls)), accepting(node, queue.take, once_heard=True):
        yield


class _Queue:
    """Clients get at most half of the process's open files, and nodes that wait an eighth."""

    def __init__(self, let_in: Callable[[Caller], None], uses_tls: bool) -> None:
        self._let_in, self._turns_a_client = let_in, _TURNS_A_HANDSHAKE if uses_tls else 1
        self._most_clients, self._most_nodes = min(MOST_CLIENTS, most_open_files() // 2), most_open_files() // 8
        self._nodes, self._waiting = deque[socket.socket](), deque[socket.socket]()
        self._crowd = Crowd(self._most_clients * 3 // 4)
        self._letting_in, self._someone_waits = asyncio.create_task(self._keep_letting_in()), asyncio.Event()

    def take(self, caller: socket.socket) -> None:
        (self._nodes if _is_a_node(caller) else self._waiting).append(caller)
        self._someone_waits.set()
        for queue, most in (self._nodes, self._most_nodes), (self._waiting, self._most_clients // 4):
            if len(queue) > most:
                queue.popleft().close()

    def close(self) -> None:
        for caller in *self._nodes, *self._waiting:
            caller.close()
        self._letting_in.cancel()

    async def _keep_letting_in(self) -> NoReturn:
        """A turn is short when the loop is idle, so new callers get all spare time, and little of any other."""
        while True:
            await self._someone_waits.wait()
            self._someone_waits.clear()
            while self._nodes or self._waiting:
                if self._nodes:
                    for _ in range(min(_NODES_A_TURN, len(self._nodes))):
                        self._open(Caller(self._nodes.pop(), UNPROVEN_NODES))
                    await asyncio.sleep(0)
                elif self._open(Caller(self._waiting.pop(), STRANGERS)):
                    for _ in range(self._turns_a_client):
                        await asyncio.sleep(0)

    def _open(self, caller: Caller) -> bool:
        """Unless the caller has hung up."""
        if has_hung_up(caller.socket):
            caller.socket.close()
            return False
        self._crowd.add(caller)
        self._let_in(caller)
        return True


def has_hung_up(caller: socket.socket) -> bool:
    (watch := select.poll()).register(caller, select.POLLRDHUP)
    return bool(watch.poll(0))


def first_bytes(caller: socket.socket) -> bytes:
    """Those that have come. They stay unread."""
    try:
        return caller.recv(_FIRST_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
    except OSError:
        return b""


def _is_a_node(caller: socket.socket) -> bool:
    """Its word is taken, since this decides only who waits."""
    return NODE_MARK.encode() in first_bytes(caller)
