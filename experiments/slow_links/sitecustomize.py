"""Each store calls from an address of its own, so that its packets can be told from the others'."""

import asyncio
import socket
import sys


async def _connected(host: str, port: int) -> socket.socket:
    (plain := socket.socket()).setblocking(False)
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    plain.bind((f"127.1.0.{sys.orig_argv[sys.orig_argv.index('--name') + 1].rpartition('-')[2]}", 0))
    await asyncio.get_running_loop().sock_connect(plain, (host, port))
    return plain


if "store" in sys.orig_argv:
    from slicefarm.net import pool, wires

    pool._connected, wires._stop_pacing_if_local = _connected, id
