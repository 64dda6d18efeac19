"""What a server spends on taking one body and answering, in three ways.

`socket` is the floor: it receives straight into one reused buffer, and knows just enough HTTP for this sender.
"""

import asyncio
import multiprocessing
import socket
import time

import psutil
import uvloop
from aiohttp import web

from slicefarm.blobs.heap import keep_freed_memory
from slicefarm.store.bodies import read_body

_CONNECTIONS = 32
_LOADS = {10_000: 20_000, 8 << 20: 256}
"""How many bodies are sent of each size."""


class Bare(asyncio.BufferedProtocol):
    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport, self._buffer, self._filled, self._whole = transport, bytearray(9 << 20), 0, 0

    def get_buffer(self, sizehint: int) -> memoryview:
        return memoryview(self._buffer)[self._filled :]

    def buffer_updated(self, nbytes: int) -> None:
        self._filled += nbytes
        if not self._whole and (end := self._buffer.find(b"\r\n\r\n", 0, self._filled)) > 0:
            self._whole = end + 4 + int(self._buffer[:end].rpartition(b" ")[2])
        if self._filled == self._whole:
            self._filled = self._whole = 0
            self._transport.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")  # type: ignore[attr-defined]


async def joined(request: web.Request) -> web.Response:
    b"".join([piece async for piece, _ in request.content.iter_chunks()])
    return web.Response()


async def ours(request: web.Request) -> web.Response:
    await read_body(request, 9 << 20)
    return web.Response()


def serve(way: str, listener: socket.socket) -> None:
    async def run() -> None:
        if way == "socket":
            await asyncio.get_running_loop().create_server(Bare, sock=listener)
        else:
            app = web.Application()
            app.router.add_put("/", {"joined": joined, "read_body": ours}[way])
            await (runner := web.AppRunner(app, access_log=None, read_bufsize=1 << 20)).setup()
            await web.SockSite(runner, listener).start()
        await asyncio.Event().wait()

    keep_freed_memory()
    uvloop.run(run())


async def send(port: int, size: int, count: int) -> None:
    request = b"PUT / HTTP/1.1\r\nHost: store\r\nContent-Length: %d\r\n\r\n" % size + bytes(size)

    async def one_connection() -> None:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        for _ in range(count // connections):
            writer.write(request)
            await reader.readuntil(b"\r\n\r\n")
        writer.close()

    connections = _CONNECTIONS if size < 1 << 20 else 4
    await asyncio.gather(*(one_connection() for _ in range(connections)))


if __name__ == "__main__":
    for way in ("joined", "read_body", "socket") * 2:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            (server := multiprocessing.get_context("fork").Process(target=serve, args=(way, listener))).start()
            time.sleep(0.3)
            for size, count in _LOADS.items():
                before_s = sum(psutil.Process(server.pid).cpu_times()[:2])
                uvloop.run(send(listener.getsockname()[1], size, count))
                spent_s = sum(psutil.Process(server.pid).cpu_times()[:2]) - before_s
                print(f"{way}: {1e6 * spent_s / count:.0f} microseconds for {size} bytes")
            server.terminate()
