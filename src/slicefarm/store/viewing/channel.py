"""The socket by which a store hands connections to its viewing process, and the parent at its other end."""

import asyncio
import contextlib
import logging
import math
import os
import pickle
import select
import socket
import subprocess
import sys
import time

from slicefarm.blobs.heap import keep_freed_memory
from slicefarm.model.config import ClusterConfig
from slicefarm.model.nodes import StoreNode
from slicefarm.net.memfd import memfd_create
from slicefarm.net.pool import SILENCE_S, no_answer
from slicefarm.store.viewing.process import be_parent

log = logging.getLogger(__name__)

_POLL_S = 0.005


class Channel:
    """Make it before any loop or thread runs. The other processes end once it is closed."""

    def __init__(self, config: ClusterConfig, node: StoreNode, cores: int) -> None:
        self._settings = config, node, cores
        self._full_since = math.inf
        self._started: subprocess.Popen[bytes] | None = None
        with self._open() as far:
            self._fork_parent(far)

    async def wait_for_room(self) -> None:
        """For as long as the viewing process takes what came before."""
        while not self._room.poll(0):
            self._full_since = min(self._full_since, time.monotonic())
            if time.monotonic() - self._full_since > SILENCE_S:
                raise no_answer("the viewing process", TimeoutError())
            await asyncio.sleep(_POLL_S)
        self._full_since = math.inf

    def send(self, message: bytes, descriptors: list[int]) -> None:
        try:
            socket.send_fds(self._near, [message], descriptors)
        except ConnectionError:
            self._replace_parent()
            socket.send_fds(self._near, [message], descriptors)

    def _open(self) -> socket.socket:
        self._near, far = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._near.setblocking(False)
        self._room = select.poll()
        self._room.register(self._near, select.POLLOUT)
        return far

    def _fork_parent(self, far: socket.socket) -> None:
        self._forked = os.fork()
        if not self._forked:
            self._near.close()
            be_parent(*self._settings, far)

    def _replace_parent(self) -> None:
        """By a new interpreter, since a store that has threads cannot fork safely."""
        log.warning("The viewing process's parent has ended. Starting another.")
        with contextlib.suppress(ChildProcessError):
            self._started.poll() if self._started else os.waitpid(self._forked, os.WNOHANG)
        with self._near, self._open() as far, os.fdopen(memfd_create("settings"), "r+b") as file:
            pickle.dump((self._settings, far.fileno(), [each.formatter for each in logging.root.handlers]), file)
            file.seek(0)
            self._started = subprocess.Popen([sys.executable, "-Pm", __name__], stdin=file, pass_fds=[far.fileno()])


def _begin_as_parent() -> None:
    (config, node, cores), descriptor, formatters = pickle.load(sys.stdin.buffer)
    keep_freed_memory()
    for formatter in formatters:
        (handler := logging.StreamHandler()).setFormatter(formatter)
        logging.root.addHandler(handler)
    be_parent(config, node, cores, socket.socket(fileno=descriptor))


if __name__ == "__main__":
    _begin_as_parent()
