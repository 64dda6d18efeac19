"""A store's viewing process.

The store forks a small *parent* as it starts, which forks the viewing process whenever the store sends it a connection
and there is none. So a store that nobody looks at pays nothing, and a crash or a kill for memory costs only the cache.
"""

import asyncio
import contextlib
import gc
import logging
import os
import random
import select
import signal
import socket
import time
from collections.abc import Awaitable
from pathlib import Path
from typing import NoReturn

import msgspec
import numpy as np
from aiohttp import web
from aiohttp.typedefs import Handler

from slicefarm.blobs.format import Bytes
from slicefarm.blobs.protocol import DRAWS_STREAKS, Link
from slicefarm.model.changes import Changes
from slicefarm.model.config import ClusterConfig
from slicefarm.model.credentials import LinkKey
from slicefarm.model.looking import Box, Held, Locate, Located, Look
from slicefarm.model.nodes import StoreNode
from slicefarm.net.calls import node_session, pool_of
from slicefarm.net.event_loop import keep_collecting_garbage, run_loop
from slicefarm.net.front import Front, Pieces
from slicefarm.net.keys import keys_of
from slicefarm.net.leader import LeaderClient
from slicefarm.net.loops import run_together, wait_until_set
from slicefarm.net.memory_limit import allowed_bytes, total_bytes
from slicefarm.net.pool import Pool
from slicefarm.net.server import checks, read_message
from slicefarm.net.tls import authorities
from slicefarm.store.viewing.gathering import Gatherer
from slicefarm.store.viewing.pieces import Cutter, Piece
from slicefarm.store.viewing.sources import Place
from slicefarm.store.viewing.trays import Filler

log = logging.getLogger(__name__)

_NICENESS = 10
"""On a busy core it gets a tenth. Less would starve it beside other programs."""
_MEMORY_SHARE = 1 / 4
_IDLE_S = 1800.0
_MOST_MESSAGE_BYTES = 1 << 18
_ADOPTED_A_TURN = 64
_DISK_S = 30.0
"""For a store to begin an answer from its disk. One whose disk hangs says for ever that it is at work."""


def be_parent(config: ClusterConfig, node: StoreNode, cores: int, channel: socket.socket) -> NoReturn:
    try:
        signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGINT, signal.SIGTERM})
        gc.freeze()  # Or collections would copy the pages that it shares with the store.
        while select.select([channel], [], []) and channel.recv(1, socket.MSG_PEEK):
            if not (pid := os.fork()):
                _run(config, node, cores, channel)
            if os.waitpid(pid, 0)[1]:
                log.warning("The viewing process was killed or has crashed. The next viewer starts another.")
                with contextlib.suppress(BlockingIOError):  # So one that cannot start is not started for ever.
                    channel.recv(1, socket.MSG_DONTWAIT)
    finally:
        os._exit(0)


def _run(config: ClusterConfig, node: StoreNode, cores: int, channel: socket.socket) -> NoReturn:
    try:
        os.nice(_NICENESS)
        with contextlib.suppress(OSError):
            Path("/proc/self/oom_score_adj").write_text("1000")
        _prefer_huge_pages()
        run_loop(_serve(config, node, cores, channel))
    except Exception:
        log.critical("The viewing process has crashed.", exc_info=True, extra={"event": "crashed"})
    finally:
        os._exit(1)


def _prefer_huge_pages() -> None:
    """numpy asks for them under these arrays, and the heap keeps that. Decoding strides through tens of megabytes."""
    _untouched = [np.empty(31 << 20, np.uint8) for _ in range(15)]


async def _serve(config: ClusterConfig, node: StoreNode, cores: int, channel: socket.socket) -> None:
    session, links = node_session(config, node.zone == "nodes"), LinkKey(keys_of(config, node).link_key)
    leader, pool, used_at = LeaderClient(session, config, node.zone), pool_of(session), time.monotonic()
    as_reader = Pool(lambda _: "", authorities(config))

    async def post(store: StoreNode, path: str, message: object, timeout_s: float | None = None) -> Bytes:
        body = msgspec.msgpack.encode(message)
        return await pool.request("POST", config.url(store, node.zone), path, body, timeout_s=timeout_s)

    async def find(slices: list[Held]) -> list[Place]:
        return msgspec.msgpack.decode(await post(node, "/places", slices, _DISK_S), type=list[Place])

    async def fetch(held: Held) -> Bytes:
        """From this store, unless only others of the tier hold it."""
        others = [name for name in config.membership.in_zone("tier") if name in held.holders]
        name = random.choice(others) if others and node.name not in held.holders else node.name
        link = Link(held.folder, held.blob, [name], {}, archived=not held.holders, packed_with=[])
        url, timeout_s = config.url(config.membership[name], node.zone), _DISK_S if held.holders else None
        return await as_reader.request(
            "GET", url, link.path(links), headers=DRAWS_STREAKS, timeout_s=timeout_s, times_body=False
        )

    async def locate(asked: Locate) -> Located:
        return await leader.call("/locations", asked, Located)

    async def ask(store: str, piece: Piece) -> Bytes:
        if store == node.name:
            return (await cutter.cut(piece)).reshape(-1).view("B").data
        return await post(config.membership[store], "/pieces", piece)

    async def give_band(request: web.Request) -> web.StreamResponse:
        return Pieces(await gatherer.gather(*await read_message(request, tuple[Look, Box])))

    async def give_piece(request: web.Request) -> web.StreamResponse:
        return Pieces(await ask(node.name, await read_message(request, Piece)))

    async def answer_ping(_: web.Request) -> web.StreamResponse:
        return Pieces(b"")

    def make_chunk(look: Look, box: Box) -> Awaitable[Bytes]:
        nonlocal used_at
        used_at = time.monotonic()
        return gatherer.gather(look, box)

    def noting_use(request: web.Request, handler: Handler) -> Awaitable[web.StreamResponse]:
        nonlocal used_at
        used_at = time.monotonic()
        return handler(request)

    def adopt_some() -> None:
        """A busy loop turns too seldom to take a crowd one by one."""
        for _ in range(_ADOPTED_A_TURN):
            if waiting.poll(0):
                adopt()

    def adopt() -> None:
        message, descriptors, _, _ = socket.recv_fds(channel, _MOST_MESSAGE_BYTES, 2)
        if descriptors:
            config.membership.change(msgspec.msgpack.decode(message, type=Changes | None))
        match descriptors:
            case [far]:
                front.adopt(socket.socket(fileno=far), None)
            case [far, file]:
                Filler(far, file, make_chunk)
        if not message:
            has_ended.set()

    async def end_when_idle() -> None:
        while not has_ended.is_set() and time.monotonic() - used_at < _IDLE_S:
            await wait_until_set(has_ended, _IDLE_S / 10)
        os._exit(0)  # It keeps nothing, and a thread may hang on the disk.

    neighbours = sum(each.host == node.host for each in config.membership.values())
    default_bytes = _MEMORY_SHARE * min(total_bytes(), allowed_bytes()) / max(1, neighbours)
    cache_bytes = default_bytes if node.view_cache_mb is None else 1e6 * node.view_cache_mb
    cutter = Cutter(cores, cache_bytes, default_bytes / 2, find, fetch)
    gatherer, has_ended = Gatherer(node.name, cutter, locate, ask), asyncio.Event()
    routes = [web.post("/bands", give_band), web.post("/pieces", give_piece), web.post("/ping", answer_ping)]
    front = Front(routes, checks(noting_use))
    keep_collecting_garbage()
    (waiting := select.poll()).register(channel, select.POLLIN)
    asyncio.get_running_loop().add_reader(channel, adopt_some)
    await run_together(leader.keep_greeting(), end_when_idle())
