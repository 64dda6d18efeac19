"""The wire, with Python's own TLS at the other end of a socket whose every byte the test controls."""

import asyncio
import contextlib
import os
import random
import socket
import ssl

import pytest

from slicefarm.model.credentials import Credentials
from slicefarm.model.nodes import Node
from slicefarm.net.certificates import authority_pem
from slicefarm.net.connections import Connection, Connections
from slicefarm.net.keys import server_keys
from slicefarm.net.openssl import answering, calling
from slicefarm.net.threads import Threads
from slicefarm.net.tls import showing, trusting

SECRET, NODE = Credentials("s" * 32), Node(name="n", port=1, data_dir="")
KEYS, AUTHORITY = server_keys(SECRET, "store", "a.example", ["a.example", "10.0.0.1"]), authority_pem(SECRET).decode()


class Peer:
    def __init__(self, far, context, host):
        self.socket, self.heard, self.said, self.loop = (
            far,
            ssl.MemoryBIO(),
            ssl.MemoryBIO(),
            asyncio.get_running_loop(),
        )
        self.tls = context.wrap_bio(self.heard, self.said, server_side=not host, server_hostname=host)

    async def until(self, step):
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                return step()
            await self.send(self.said.read())
            self.heard.write(await self.loop.sock_recv(self.socket, 1 << 16)) or self.heard.write_eof()

    async def shake_hands(self):
        with contextlib.suppress(OSError):
            await self.until(self.tls.do_handshake)
            await self.send(self.said.read())

    def sealed(self, data):
        self.tls.write(data)
        return self.said.read()

    async def send(self, sealed):
        if sealed:
            await self.loop.sock_sendall(self.socket, sealed)

    async def read_to_the_end(self):
        pieces = []
        while piece := await self.until(lambda: self.tls.read(1 << 16)):
            pieces.append(piece)
        return b"".join(pieces)


@contextlib.asynccontextmanager
async def connected(called_host=None, authority=AUTHORITY, context=None):
    """Without a host to call, the transport is the server's."""
    (near, far), among = socket.socketpair(), Connections()
    far.setblocking(False)
    ours = answering(NODE, KEYS) if called_host is None else calling(authority)
    theirs = (context or trusting(AUTHORITY), "a.example") if called_host is None else (showing(NODE, KEYS), None)
    connection, peer = Connection(among), Peer(far, *theirs)
    with far:
        async with contextlib.aclosing(among):
            shaking = asyncio.create_task(peer.shake_hands())
            try:
                await connection.connect(near, ours, called_host)
            finally:
                await shaking
            yield connection, peer


@pytest.mark.parametrize("host", [None, "a.example"])
async def test_bytes_arrive_whole_however_records_packets_and_reads_are_cut(host):
    def cut(data, sizes):
        while data:
            yield data[: (size := rng.choice(sizes))]
            data = data[size:]

    async def send():
        sealed = b"".join(map(peer.sealed, cut(data, [1, 100, 16_384, 16_385, 200_000])))
        for packet in cut(memoryview(sealed), [1, 4, 5, 1500, 16_406, 400_000]):
            await peer.send(packet)
            await asyncio.sleep(0)

    rng, data = random.Random(0), memoryview(os.urandom(8 << 20))
    async with connected(host) as (connection, peer), asyncio.TaskGroup() as tasks:
        tasks.create_task(send())
        for expected in cut(data, [1, 1000, 65_536, 70_000, 600_000]):
            assert bytes(await connection.read_exactly(len(expected))) == bytes(expected)
            for _ in range(rng.choice([0, 30])):  # Reading pauses meanwhile.
                await asyncio.sleep(0)


async def test_what_is_written_to_a_full_socket_keeps_its_order_and_is_sent_before_the_close():
    pieces = [b"head", os.urandom(3 << 20), b"interim", os.urandom(100_000)]
    async with connected() as (connection, peer):
        for piece in pieces:
            connection.transport.write(piece)
        connection.transport.close()
        assert await peer.read_to_the_end() == b"".join(pieces)


@pytest.mark.parametrize("harm", ["altered", "cut off", "closed"])
async def test_a_stream_that_goes_wrong_gives_what_came_before_and_nothing_else(harm):
    async with connected() as (connection, peer):
        first, second = peer.sealed(b"sound"), peer.sealed(b"unsound")
        if harm == "altered":
            await peer.send(first + second[:-1] + bytes([second[-1] ^ 1]) + peer.sealed(b"later"))
        else:
            await peer.send(first + second[:-1] * (harm == "cut off"))
            peer.socket.shutdown(socket.SHUT_WR)
        assert await connection.read_exactly(5) == b"sound"
        with pytest.raises(ConnectionResetError):
            await connection.read_some()


@pytest.mark.parametrize(
    ("host", "authority"),
    [
        *((host, AUTHORITY) for host in ("b.example", "x.a.example", "10.0.0.2", "::1")),
        ("a.example", authority_pem(Credentials("t" * 32)).decode()),
        ("a.example", None),
    ],
    ids=["other name", "longer name", "other address", "IPv6", "other authority", "the system's authorities"],
)
async def test_a_caller_refuses_a_certificate_for_another_host_or_from_another_authority(host, authority):
    with pytest.raises(ssl.SSLCertVerificationError, match="certificate verify failed"):
        async with connected(host, authority):
            pass


async def test_a_host_may_be_an_address_and_a_client_may_have_only_tls_1_2():
    (old := ssl.create_default_context(cadata=AUTHORITY)).maximum_version = ssl.TLSVersion.TLSv1_2
    for options, version in [({"called_host": "10.0.0.1"}, "TLSv1.3"), ({"context": old}, "TLSv1.2")]:
        async with connected(**options) as (connection, peer):
            await peer.send(peer.sealed(b"hello"))
            assert (await connection.read_some(), peer.tls.version()) == (b"hello", version)


@contextlib.asynccontextmanager
async def pair(tls, threads=True):
    async with contextlib.aclosing(among := Connections()):
        among.threads = Threads(4 * threads)
        (near, far), one, other = socket.socketpair(), Connection(among), Connection(among)
        await asyncio.gather(
            one.connect(near, calling(AUTHORITY) if tls else None, "a.example"),
            other.connect(far, answering(NODE, KEYS) if tls else None),
        )
        yield one, other


@pytest.mark.parametrize("threads", [False, True])
@pytest.mark.parametrize("tls", [False, True])
async def test_pieces_of_any_sizes_cross_both_ways_at_once_whether_or_not_a_thread_is_free(tls, threads, monkeypatch):
    monkeypatch.setattr("slicefarm.net.wires.is_calm", lambda: False)
    rng = random.Random(0)
    pieces = [rng.randbytes(rng.choice([0, 1, 700, 700, 16_383, 16_384, 16_385])) for _ in range(1500)]
    whole = b"".join(pieces := [*pieces, rng.randbytes(3 << 20), b""])
    async with pair(tls, threads) as ends:
        sending = asyncio.gather(*(end.send(b"", pieces) for end in ends))
        assert all(bytes(got) == whole for got in await asyncio.gather(*(e.read_exactly(len(whole)) for e in ends)))
        await sending


@pytest.mark.parametrize("tls", [False, True])
@pytest.mark.parametrize("is_sending", [False, True])
async def test_a_wire_that_is_cut_while_a_thread_has_it_ends_at_both_ends(tls, is_sending, monkeypatch):
    monkeypatch.setattr("slicefarm.net.wires.is_calm", lambda: False)
    async with pair(tls) as (one, other):
        await other.send(b"x" * 100_000)
        waiting = asyncio.create_task(one.send(b"", bytes(8 << 20)) if is_sending else one.read_exactly(8 << 20))
        while not one.transport._is_lent:
            await asyncio.sleep(0)
        one.transport.abort()
        for outcome in await asyncio.gather(waiting, other.read_exactly(9 << 20), return_exceptions=True):
            assert isinstance(outcome, ConnectionResetError)
        assert one.transport.socket.fileno() < 0
