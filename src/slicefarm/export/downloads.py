"""Downloading in threads, straight into the caller's arrays.

An event loop copies every byte several times, and one core of that is slower than a fast disk. This is only the first
try: whatever goes wrong, the client's own request takes over, with its patience and its other stores.
"""

import asyncio
import contextlib
import http.client
import socket
import threading
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar
from urllib.parse import urlsplit

from slicefarm.export.tunnels import Tunnels

T = TypeVar("T")

STREAMS = 16

_SILENCE_S = 2.0


class BrokenDownloadError(Exception):
    """Not an `OSError`, so that it is never taken for a failure of the disk, nor the other way round."""


class Download:
    def __init__(self, body: http.client.HTTPResponse, unwanted: threading.Event) -> None:
        self._body, self._unwanted = body, unwanted
        self.size = body.length or 0

    def fill(self, buffer: memoryview) -> None:
        with _network():
            if self._unwanted.is_set() or self._body.readinto(buffer) < len(buffer):
                raise BrokenDownloadError


class Downloads:
    """The threads of one export, and their connections to the stores."""

    def __init__(self, authority: str | None) -> None:
        self._tunnels = Tunnels(authority)
        self._pool, self._closed = ThreadPoolExecutor(STREAMS), threading.Event()
        self._idle = defaultdict[str, list[http.client.HTTPConnection]](list)
        self._all, self._lock = weakref.WeakSet[http.client.HTTPConnection](), threading.Lock()

    def close(self) -> None:
        """Returns once no thread is at work, so that nothing is written afterwards."""
        self._closed.set()
        with self._lock:
            for opened in filter(None, [connection.sock for connection in self._all]):
                with contextlib.suppress(OSError):
                    opened.shutdown(socket.SHUT_RDWR)  # Wakes the thread that waits on it.
        self._pool.shutdown(cancel_futures=True)
        for connection in self._all:
            connection.close()
        self._tunnels.close()

    async def in_thread(self, work: Callable[..., T], *arguments: object) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._pool, work, *arguments)

    @contextlib.contextmanager
    def start(self, links: list[str]) -> Iterator[list[Download]]:
        """Blocks. Every request is sent before any answer is awaited, so that the stores prepare them together."""
        with contextlib.ExitStack() as stack:
            with _network():
                connections = [stack.enter_context(self._asking(link)) for link in links]
                bodies = [stack.enter_context(connection.getresponse()) for connection in connections]
            if any(body.status != 200 for body in bodies):
                raise BrokenDownloadError
            yield [Download(body, self._closed) for body in bodies]
            assert not any(body.length for body in bodies), "only a connection that was read to its end may be kept"

    @contextlib.contextmanager
    def _asking(self, link: str) -> Iterator[http.client.HTTPConnection]:
        url = urlsplit(link)
        with self._lock:
            idle = self._idle[url.netloc]
            connection = idle.pop() if idle else http.client.HTTPConnection(url.netloc, timeout=_SILENCE_S)
            self._all.add(connection)
        try:
            if url.scheme == "https" and not connection.sock:  # Or it would connect by itself, in the clear.
                connection.sock = self._tunnels.open(url.hostname or "", url.port or http.client.HTTPS_PORT)
                connection.sock.settimeout(_SILENCE_S)
            connection.request("GET", url.path)
            yield connection
        except BaseException:
            connection.close()
            raise
        idle.append(connection)


@contextlib.contextmanager
def _network() -> Iterator[None]:
    try:
        yield
    except (OSError, http.client.HTTPException) as error:
        raise BrokenDownloadError from error
