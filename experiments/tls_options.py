"""What each way to speak TLS costs, in core-seconds a GB at both ends of one loopback connection.

python -m experiments.tls_options
"""

import contextlib
import socket
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import rtls
import uvloop
from OpenSSL import SSL

from slicefarm.blobs.heap import keep_freed_memory
from slicefarm.model.credentials import Credentials
from slicefarm.model.nodes import Node
from slicefarm.net.certificates import authority_pem
from slicefarm.net.connections import Connection, Connections
from slicefarm.net.keys import server_keys
from slicefarm.net.openssl import answering, calling
from slicefarm.net.threads import Threads
from slicefarm.net.tls import identity_files, showing, trusting

_HOST, _BODY, _BODIES = "127.0.0.1", np.random.default_rng(0).bytes(5 << 20), 200
_ONE_RECORD_A_WRITE = 1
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


def _pyopenssl(plain: socket.socket | None, sends: bool) -> SSL.Connection:
    (context := SSL.Context(SSL.TLS_METHOD)).set_tls13_ciphersuites(b"TLS_AES_128_GCM_SHA256")
    context.clear_mode(_ONE_RECORD_A_WRITE)
    with identity_files(_NODE, _KEYS) as (certificate, private_key):
        context.use_certificate_chain_file(certificate)
        context.use_privatekey_file(private_key)
    stream = SSL.Connection(context, plain)
    stream.set_connect_state() if sends else stream.set_accept_state()
    return stream


class _InMemory:
    """The fewest calls and system calls that pyOpenSSL's public interface allows."""

    def __init__(self, plain: socket.socket, sends: bool) -> None:
        self._plain, self._tls, self._sealed = plain, _pyopenssl(None, sends), memoryview(bytearray(1 << 18))
        self._until(self._tls.do_handshake)
        self._say()

    def send(self, data) -> int:
        count = self._tls.send(data[: 1 << 18])
        self._say()
        return count

    def recv_into(self, room, _) -> int:
        try:
            return self._tls.recv_into(room, 1 << 14)
        except SSL.WantReadError:
            return self._until(self._tls.recv_into, room, 1 << 14)

    def recv(self, count: int) -> bytes:
        return self._until(self._tls.recv, count)

    def _say(self) -> None:
        with contextlib.suppress(SSL.WantReadError):
            self._plain.sendall(self._tls.bio_read(1 << 19))

    def _until(self, step, *arguments):
        while True:
            with contextlib.suppress(SSL.WantReadError):
                return step(*arguments)
            self._say()
            self._tls.bio_write(self._sealed[: self._plain.recv_into(self._sealed)])


class _Rustls:
    """Through memory, in pieces of 256 kB, each in one call."""

    def __init__(self, plain: socket.socket, sends: bool) -> None:
        context = rtls.SSLContext(rtls.PROTOCOL_TLS_CLIENT if sends else rtls.PROTOCOL_TLS_SERVER)
        context.load_verify_locations(cadata=_AUTHORITY)
        with identity_files(_NODE, _KEYS) as files:
            context.load_cert_chain(*files)
        self._plain, self._heard, self._said = plain, rtls.MemoryBIO(), rtls.MemoryBIO()
        self._tls = context.wrap_bio(self._heard, self._said, not sends, _HOST if sends else None)
        self._until(self._tls.do_handshake)
        plain.sendall(self._said.read())

    def send(self, data) -> int:
        count = self._tls.write(data[: 1 << 18])
        self._plain.sendall(self._said.read())
        return count

    def recv_into(self, room, count: int) -> int:
        return self._until(self._tls.read, count, room)

    def recv(self, count: int) -> bytes:
        return self._until(self._tls.read, count)

    def _until(self, step, *arguments):
        while True:
            with contextlib.suppress(rtls.SSLWantReadError):
                return step(*arguments)
            self._plain.sendall(self._said.read())
            self._heard.write(self._plain.recv(1 << 18))


def _on_a_wire(tls: bool, threads: int) -> Callable[[socket.socket, bool], None]:
    async def carry(plain: socket.socket, sends: bool) -> None:
        async with contextlib.aclosing(Connections()) as among:
            among.threads, connection = Threads(threads), Connection(among)
            context = calling(_AUTHORITY) if sends else answering(_NODE, _KEYS)
            await connection.connect(plain, context if tls else None, _HOST if sends else None)
            for _ in range(_BODIES):
                await (connection.send(b"", _BODY) if sends else connection.read_exactly(len(_BODY)))
            await (connection.read_exactly(1) if sends else connection.send(b"."))

    return lambda plain, sends: uvloop.run(carry(plain, sends))


WAYS = {
    "No TLS": _on_a_wire(tls=False, threads=1),
    "Python's ssl on a blocking thread": pythons_ssl,
    "pyOpenSSL on a socket": lambda plain, sends: _blocking(_pyopenssl(plain, sends), sends),
    "pyOpenSSL through memory": lambda plain, sends: _blocking(_InMemory(plain, sends), sends),
    "rustls through rtls": lambda plain, sends: _blocking(_Rustls(plain, sends), sends),
    "The native loop, on the event loop": _on_a_wire(tls=True, threads=0),
    "The native loop, on a thread": _on_a_wire(tls=True, threads=1),
}


def _cost(name: str, plain: socket.socket, sends: bool) -> float:
    began_s = time.process_time()
    with plain:
        WAYS[name](plain, sends)
    return (time.process_time() - began_s) / (_BODIES * len(_BODY) / 1e9)


if __name__ == "__main__":
    keep_freed_memory()
    for name in WAYS:
        with socket.create_server((_HOST, 0)) as listener, ProcessPoolExecutor(2) as pool:
            ends = socket.create_connection(listener.getsockname()), listener.accept()[0]
            sending, receiving = pool.map(_cost, [name] * 2, ends, [True, False])
        print(f"{name:45} sending {sending:.2f}, receiving {receiving:.2f}")
