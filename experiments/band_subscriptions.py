"""Prints the CPU that moving bands takes by a request for each chunk, and by a standing subscription.

The subscription is the cheapest that there could be: one TCP stream, on which the store pushes each band as its frame
arrives, or several at once, with no flow control, hedging or tokens. The bands are bytes that nobody looks at.
"""

import asyncio
import multiprocessing
import socket
import time
from multiprocessing.connection import Connection

import aiohttp
import uvloop
from aiohttp import web

from slicefarm.blobs.heap import keep_freed_memory
from slicefarm.blobs.protocol import join_bands

_CASES = {
    "Thin bands, 512 together": (340, 512, 100),
    "Kestrel, 4 together": (83_000, 4, 1000),
    "Kestrel, 24 together": (83_000, 24, 200),
}
"""The bytes of a band, the bands in a request, and the number of requests."""
_GAP_S = 0.001
"""So that each message wakes both ends, as it does when frames come from a detector."""


async def serve(way: str, listener: socket.socket, bands: list[bytes], requests: int, parent: Connection) -> None:
    async def answer(request: web.BaseRequest) -> web.Response:
        await request.read()
        return web.Response(body=join_bands(bands))

    async def push(_: asyncio.StreamReader, stream: asyncio.StreamWriter) -> None:
        for _ in range(requests):
            for some in [bands] if way == "pushed together" else ([band] for band in bands):
                stream.write(join_bands(some))
                await stream.drain()
            await asyncio.sleep(_GAP_S)
        stream.close()

    if way == "requests":
        await asyncio.get_running_loop().create_server(web.Server(answer, access_log=None), sock=listener)
    else:
        await asyncio.start_server(push, sock=listener)
    began_s = time.process_time()
    await asyncio.to_thread(parent.recv)
    parent.send(time.process_time() - began_s)


async def fetch(way: str, port: int, bands: list[bytes], requests: int) -> None:
    if way == "requests":
        async with aiohttp.ClientSession(read_bufsize=1 << 20) as session:
            for _ in range(requests):
                async with session.post(f"http://127.0.0.1:{port}/", data=bytes(48 * len(bands))) as reply:
                    await reply.read()
                await asyncio.sleep(_GAP_S)
        return
    stream, writer = await asyncio.open_connection("127.0.0.1", port, limit=1 << 22)
    together = len(bands) if way == "pushed together" else 1
    for _ in range(requests * len(bands) // together):
        await stream.readexactly(together * (4 + len(bands[0])))
    writer.close()


def measure(way: str, band_bytes: int, together: int, requests: int) -> str:
    bands, (here, there) = [bytes(band_bytes)] * together, multiprocessing.Pipe()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        store = multiprocessing.get_context("fork").Process(
            target=lambda: uvloop.run(serve(way, listener, bands, requests, there)), daemon=True
        )
        store.start()
        began_s = time.process_time()
        uvloop.run(fetch(way, listener.getsockname()[1], bands, requests))
    worker_s = time.process_time() - began_s
    here.send(None)
    return " + ".join(f"{spent_s / together / requests * 1e6:.1f}" for spent_s in (here.recv(), worker_s))


if __name__ == "__main__":
    keep_freed_memory()
    ways = ("requests", "pushed singly", "pushed together")
    print(f"| Store + worker, us a band | {' | '.join(ways)} |\n|---|---|---|---|")
    for title, case in _CASES.items():
        print(f"| {title} | {' | '.join(measure(way, *case) for way in ways)} |")
