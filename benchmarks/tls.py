"""What TLS costs one server and one caller, for each byte and each connection, through the nodes' own HTTP code."""

import asyncio
import multiprocessing
import os
import time
from collections.abc import Awaitable, Callable
from multiprocessing.synchronize import Event

import msgspec
import psutil
import uvloop
from aiohttp import web

from benchmarks.flags import parser_for, run
from slicefarm.blobs.heap import keep_freed_memory
from slicefarm.local.limits import raise_open_file_limit
from slicefarm.local.ports import Ports
from slicefarm.model.credentials import Credentials
from slicefarm.model.nodes import Node
from slicefarm.net.accepting import accepting
from slicefarm.net.calls import open_session, pool_of
from slicefarm.net.certificates import authority_pem
from slicefarm.net.front import Front, Request, route
from slicefarm.net.keys import server_keys
from slicefarm.net.openssl import answering

NewLoop = Callable[[], asyncio.AbstractEventLoop]

_FRAME_BYTES = 8 << 20
_FRAMES = 400
_CONNECTIONS = 1000
_CREDENTIALS = Credentials("only for this benchmark, on loopback")


class Figures(msgspec.Struct, frozen=True):
    plain: dict[str, float]
    tls: dict[str, float]

    def __str__(self) -> str:
        rows = (f"{name:<48}{self.plain[name]:>8.2f}{self.tls[name]:>8.2f}" for name in self.plain)
        return "\n".join([f"{'':<48}{'plain':>8}{'TLS':>8}", *rows])


def compare(new_loop: NewLoop = uvloop.new_event_loop) -> Figures:
    raise_open_file_limit()
    keep_freed_memory()
    return Figures(*(_measure(tls, new_loop) for tls in (False, True)))


def _measure(tls: bool, new_loop: NewLoop) -> dict[str, float]:
    context, frame = multiprocessing.get_context("fork"), os.urandom(_FRAME_BYTES)

    def in_new_loop(work: Callable[[], Awaitable[dict[str, float]]]) -> dict[str, float]:
        with asyncio.Runner(loop_factory=new_loop) as runner:
            return runner.run(work())

    with Ports() as ports:
        node, listening = Node(name="server", port=ports.claim_any(), data_dir="", tls=tls), context.Event()
        server = context.Process(target=in_new_loop, args=[lambda: _serve(node, frame, listening)], daemon=True)
        server.start()
        try:
            listening.wait(30)
            return in_new_loop(lambda: _call(node, frame, psutil.Process(server.pid)))
        finally:
            server.kill()


async def _serve(node: Node, frame: bytes, listening: Event) -> None:
    async def put(request: Request) -> web.Response:
        return web.Response(body=bytes((await request.read_body(len(frame)))[-8:]))

    async def get(request: Request) -> web.Response:
        return web.Response(body=frame[: int(request.match_info["bytes"])])

    front = Front([route("PUT", "/frame", put), route("GET", "/frame/{bytes}", get)], [])
    context = answering(node, server_keys(_CREDENTIALS, node.role, node.host, [node.host])) if node.tls else None
    with accepting(node, lambda accepted: front.adopt(accepted, context)):
        listening.set()
        await asyncio.Future()


async def _call(node: Node, frame: bytes, server: psutil.Process) -> dict[str, float]:
    figures, ends = {}, {"server": server, "caller": psutil.Process()}

    async def timed(title: str, unit: str, amount: float, streams: int, turns: int, size_bytes: int | None) -> float:
        """Each stream fetches `size_bytes` this many times, or sends the frame if that is None."""
        method, path, body = ("PUT", "/frame", frame) if size_bytes is None else ("GET", f"/frame/{size_bytes}", b"")

        async def stream() -> None:
            for _ in range(turns):
                answer = await pool_of(session).request(method, node.url, path, body, timeout_s=120, silence_s=120)
                assert frame.endswith(answer) if body else len(answer) == size_bytes and frame.startswith(answer)

        before, began = {end: sum(process.cpu_times()[:2]) for end, process in ends.items()}, time.monotonic()
        await asyncio.gather(*(stream() for _ in range(streams)))
        for end, process in ends.items():
            figures[f"{title}: {end}'s CPU, {unit}"] = (sum(process.cpu_times()[:2]) - before[end]) / amount
        return amount / (time.monotonic() - began)

    token = _CREDENTIALS.of("coordinator").token_for(node.role, node.host)
    async with open_session(token, authority=authority_pem(_CREDENTIALS).decode()) as session:
        gigabytes = _FRAMES * len(frame) / 1e9
        for title, size_bytes in (("Sending frames", None), ("Fetching", len(frame))):
            figures[f"{title}: one stream, GB/s"] = await timed(title, "s a GB", gigabytes, 1, _FRAMES, size_bytes)
        resident = server.memory_info().rss
        await timed("A new connection", "ms", _CONNECTIONS / 1e3, _CONNECTIONS, 1, 0)
        await timed("A small request", "ms", _CONNECTIONS / 50, _CONNECTIONS, 20, 0)
        figures["Server's memory, kB a new connection"] = (server.memory_info().rss - resident) / _CONNECTIONS / 1e3
        await timed("", "", 1, _CONNECTIONS, 1, 2 << 20)
        figures["The same once each has carried 2 MB"] = (server.memory_info().rss - resident) / _CONNECTIONS / 1e3
    return {name: figure for name, figure in figures.items() if not name.startswith(":")}


if __name__ == "__main__":
    run(parser_for(__doc__), lambda _: compare())
