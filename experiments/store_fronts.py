"""Ways for a store to take frames off the network on four cores. Each hashes and packs them, and keeps nothing.

    aiohttp      one event loop, with threads for packing large frames
    front        the same with the store's own server
    threads      a thread for each connection, which reads a whole body in one call and packs it, outside Python's lock
    processes    four of `front`

The senders take the other cores, so run it on eight.
"""

import asyncio
import contextlib
import functools
import itertools
import multiprocessing
import os
import socket
import ssl
import threading
import time

import httptools
import numpy as np
import psutil
import uvloop
from aiohttp import web

from slicefarm.blobs.bands import pack_frame
from slicefarm.blobs.format import Bytes
from slicefarm.blobs.heap import keep_freed_memory
from slicefarm.model.credentials import Credentials
from slicefarm.model.nodes import Node
from slicefarm.model.records import digest_of
from slicefarm.net.certificates import authority_pem
from slicefarm.net.front import Front, Request, route
from slicefarm.net.keys import server_keys
from slicefarm.net.openssl import answering
from slicefarm.net.tls import showing, trusting

_CORES, _SECONDS, _TINY_BYTES = 4, 2.0, 1 << 18
_CONNECTIONS = {10_240: 64, 8 << 20: 4}
"""Of each sender, by the size of its frames."""
_SECRET = Credentials("s" * 32)
_KEYS, _AUTHORITY = server_keys(_SECRET, "store", "127.0.0.1", ["127.0.0.1"]), authority_pem(_SECRET).decode()
_FORKING = multiprocessing.get_context("fork")


def _pack(pixels: Bytes) -> None:
    pack_frame(f"flats.0.{digest_of(pixels)}", pixels, (1024, 2))


async def _answer(pixels: Bytes) -> web.Response:
    _pack(pixels) if len(pixels) <= _TINY_BYTES else await asyncio.to_thread(_pack, pixels)
    return web.Response()


async def _aiohttp(listener: socket.socket, context: ssl.SSLContext | None) -> None:
    async def put(request: web.Request) -> web.Response:
        return await _answer(b"".join([piece async for piece, _ in request.content.iter_chunks()]))

    (app := web.Application()).router.add_put("/frame", put)
    await (runner := web.AppRunner(app, access_log=None, read_bufsize=1 << 20)).setup()
    await web.SockSite(runner, listener, ssl_context=context).start()
    await asyncio.Event().wait()


async def _front(listener: socket.socket, context: ssl.SSLContext | None) -> None:
    async def put(request: Request) -> web.Response:
        return await _answer(await request.read_body(8 << 20))

    front = Front([route("PUT", "/frame", put)], [])
    while True:
        front.adopt((await asyncio.to_thread(listener.accept))[0], context)


async def _threads(listener: socket.socket, context: ssl.SSLContext | None) -> None:
    def serve(connection: socket.socket) -> None:
        connection = context.wrap_socket(connection, server_side=True) if context else connection
        body = memoryview(bytearray(9 << 20))
        with connection, contextlib.suppress(OSError):
            while first := connection.recv(1 << 14):
                head, _, rest = first.partition(b"\r\n\r\n")
                httptools.HttpRequestParser(None).feed_data(head)
                size, filled, body[: len(rest)] = int(head.rpartition(b" ")[2]), len(rest), rest
                while filled < size:
                    filled += connection.recv_into(body[filled:size], 0, 0 if context else socket.MSG_WAITALL) or size
                _pack(body[:size])
                connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

    while True:
        threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()


def _serve(way: str, listener: socket.socket, tls: bool) -> None:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:_CORES])
    keep_freed_memory()
    context = (
        (showing if way in ("aiohttp", "threads") else answering)(Node(name="store", port=1, data_dir=""), _KEYS)
        if tls
        else None
    )
    uvloop.run({"aiohttp": _aiohttp, "threads": _threads}.get(way, _front)(listener, context))


def _send(size: int, tls: bool, port: int) -> int:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-_CORES:])
    pixels = np.random.default_rng().poisson(9000, size // 2).astype("<u2").tobytes()
    request = b"PUT /frame HTTP/1.1\r\nHost: store\r\nContent-Length: %d\r\n\r\n" % size + pixels

    async def send(until: float) -> int:
        reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=trusting(_AUTHORITY) if tls else None)
        for count in itertools.count(1):
            writer.write(request)
            await reader.readuntil(b"\r\n\r\n")
            if time.monotonic() > until:
                writer.close()
                return count
        raise AssertionError

    async def send_all() -> int:
        return sum(await asyncio.gather(*map(send, [time.monotonic() + _SECONDS] * _CONNECTIONS[size])))

    return uvloop.run(send_all())


def _measure(way: str, size: int, tls: bool) -> str:
    with contextlib.ExitStack() as stack:
        count = _CORES if way == "processes" else 1
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=1024)) for _ in range(count)]
        servers = [_FORKING.Process(target=_serve, args=(way, listener, tls)) for listener in listeners]
        for server in servers:
            server.start()
            stack.callback(server.kill)
        ports = [listeners[number % count].getsockname()[1] for number in range(_CORES)]
        with _FORKING.Pool(_CORES) as senders:
            began = time.monotonic()
            frames = sum(senders.map(functools.partial(_send, size, tls), ports, chunksize=1))
            took_s = time.monotonic() - began
        cpu_s = sum(sum(psutil.Process(server.pid).cpu_times()[:2]) for server in servers)
    return f"{frames / took_s:.0f} a second, {1e6 * cpu_s / frames:.0f} microseconds each"


if __name__ == "__main__":
    for size, tls, way in itertools.product(_CONNECTIONS, (False, True), ("aiohttp", "front", "threads", "processes")):
        print(f"{size} bytes, {'TLS' if tls else 'plain'}, {way}: {_measure(way, size, tls)}", flush=True)
