"""What each way to speak TLS costs, in core-seconds a GB at both ends of one loopback connection.

python -m experiments.tls_options
"""

import asyncio
import contextlib
import socket
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import uvloop
from OpenSSL import SSL

from slicefarm.blobs.heap import keep_freed_memory
from slicefarm.model.config import Node
from slicefarm.model.credentials import Credentials
from slicefarm.net.certificates import authority_pem
from slicefarm.net.connections import Connection, Connections
from slicefarm.net.keys import server_keys
from slicefarm.net.openssl import answering, calling
from slicefarm.net.secure import secure
from slicefarm.net.tls import showing, trusting

_HOST, _BODY, _BODIES = "127.0.0.1", np.random.default_rng(0).bytes(5 << 20), 200
_SECRET, _NODE = Credentials("s" * 32), Node(name="store", port=1, data_dir="")
_KEYS, _AUTHORITY = server_keys(_SECRET, "store", _HOST, [_HOST]), authority_pem(_SECRET).decode()


def _blocking(stream, sends: bool) -> None:
    room = memoryview(bytearray(_BODY))
    for _ in range(_BODIES):
        done = 0
        while done < len(room):
            done += stream.send(room[done:]) if sends else stream.recv_into(room[done:], min(1 << 18, len(room) - done))
    stream.recv(1) if sends else stream.send(b".")


def pythons_ssl(plain: socket.socket, sends: bool) -> None:
    context = trusting(_AUTHORITY) if sends else showing(_NODE, _KEYS)
    with context.wrap_socket(plain, server_side=not sends, server_hostname=_HOST if sends else None) as stream:
        _blocking(stream, sends)


def pyopenssl(plain: socket.socket, sends: bool) -> None:
    stream = SSL.Connection(calling(_AUTHORITY) if sends else answering(_NODE, _KEYS), plain)
    stream.set_connect_state() if sends else stream.set_accept_state()
    _blocking(stream, sends)


def _on_a_loop(way: str) -> Callable[[socket.socket, bool], None]:
    async def carry(plain: socket.socket, sends: bool) -> None:
        async with contextlib.aclosing(Connections()) as among:
            loop, connection = asyncio.get_running_loop(), Connection(among)
            if way == "native":
                context = calling(_AUTHORITY) if sends else answering(_NODE, _KEYS)
                await secure(plain, context, _HOST if sends else None, connection, among.sealed_scratch)
            elif way == "plain":
                await loop.create_connection(lambda: connection, sock=plain)
            elif sends:
                context = trusting(_AUTHORITY)
                await loop.create_connection(lambda: connection, sock=plain, ssl=context, server_hostname=_HOST)
            else:
                await loop.connect_accepted_socket(lambda: connection, plain, ssl=showing(_NODE, _KEYS))
            for _ in range(_BODIES):
                await (connection.send(b"", _BODY) if sends else connection.read_exactly(len(_BODY)))
            await (connection.read_exactly(1) if sends else connection.send(b"."))

    return lambda plain, sends: uvloop.run(carry(plain, sends))


WAYS = {
    "No TLS, on the loop": _on_a_loop("plain"),
    "Python's ssl on the loop": _on_a_loop("uvloop"),
    "Python's ssl on a blocking thread": pythons_ssl,
    "pyOpenSSL on a blocking thread": pyopenssl,
    "pyOpenSSL with the native loop over records": _on_a_loop("native"),
}


def _cost(name: str, plain: socket.socket, sends: bool) -> float:
    began_s = time.thread_time()
    with plain:
        WAYS[name](plain, sends)
    return (time.thread_time() - began_s) / (_BODIES * len(_BODY) / 1e9)


if __name__ == "__main__":
    keep_freed_memory()
    for name in WAYS:
        with socket.create_server((_HOST, 0)) as listener, ProcessPoolExecutor(2) as pool:
            ends = socket.create_connection(listener.getsockname()), listener.accept()[0]
            sending, receiving = pool.map(_cost, [name] * 2, ends, [True, False])
        print(f"{name:45} sending {sending:.2f}, receiving {receiving:.2f}")
