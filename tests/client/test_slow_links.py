"""A transfer whose bytes are flowing is not failing."""

import asyncio
import contextlib
import socket

import pytest

from slicefarm.client.ingest import Ingest
from slicefarm.client.retries import Retrier
from slicefarm.model.errors import Problem
from slicefarm.net.pool import Pool

PIECE = bytes(1 << 16)


@contextlib.asynccontextmanager
async def link_to(serve, send_buffer_bytes=1 << 16):
    """A pool and the URL of a server, with little room between them."""
    listener = socket.create_server(("127.0.0.1", 0))
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, len(PIECE))

    async def call(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError, EOFError):
            await serve(await reader.readuntil(b"\r\n\r\n"), reader, writer)

    pool = Pool(lambda _: "t", send_buffer_bytes=send_buffer_bytes)
    async with await asyncio.start_server(call, sock=listener), contextlib.aclosing(pool):
        yield pool, f"http://127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.parametrize("reads", [True, False], ids=["slowly", "never"])
async def test_a_frame_may_take_longer_than_its_limit_only_while_it_moves(monkeypatch, reads):
    monkeypatch.setattr("slicefarm.client.ingest._ATTEMPT_TIMEOUT_S", 4)
    monkeypatch.setattr("slicefarm.client.ingest._SLOWEST_BYTES_PER_S", 1e12)
    frame, puts = memoryview(PIECE * 640), []

    async def store(head, reader, writer):
        if head.startswith(b"PUT"):
            puts.append(head)
            writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            for _ in range(640):
                await reader.readexactly(len(PIECE) * reads)
                writer.write(b"HTTP/1.1 102 Processing\r\n\r\n")
                await writer.drain()
                await asyncio.sleep(0.01 if reads else 0.1)
        writer.write(b"HTTP/1.1 201 Created\r\nContent-Length: 0\r\n\r\n")

    async with link_to(store) as (pool, url):
        ingest = Ingest(pool, Retrier(1))
        with contextlib.nullcontext() if reads else pytest.raises(Problem, match="Gave up"):
            await ingest.put([url], "/projections/0", frame, {}, len(frame))
        await ingest.close()
    assert len(puts) == 1


async def test_a_frame_that_the_kernel_took_at_once_may_take_longer_than_its_limit_to_arrive(monkeypatch):
    monkeypatch.setattr("slicefarm.client.ingest._ATTEMPT_TIMEOUT_S", 5)
    monkeypatch.setattr("slicefarm.client.ingest._SLOWEST_BYTES_PER_S", 1e12)
    frame, puts = memoryview(PIECE * 32), []

    async def store(head, reader, writer):
        if head.startswith(b"PUT"):
            puts.append(head)
            writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            for _ in range(64):
                await reader.readexactly(len(PIECE) // 2)
                writer.write(b"HTTP/1.1 102 Processing\r\n\r\n")
                await asyncio.sleep(0.15)
        writer.write(b"HTTP/1.1 201 Created\r\nContent-Length: 0\r\n\r\n")

    async with link_to(store, send_buffer_bytes=None) as (pool, url):
        ingest = Ingest(pool, Retrier(1))
        await ingest.put([url], "/projections/0", frame, {}, len(frame))
        await ingest.close()
    assert len(puts) == 1


async def test_a_long_download_that_is_dropped_is_tried_again(monkeypatch):
    monkeypatch.setattr("slicefarm.client.retries._QUIET_S", 0.1)
    pauses_s = [0.1, 0]

    async def store(_, reader, writer):
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 31\r\n\r\n")
        for _ in range(30 if (pause_s := pauses_s.pop(0)) else 31):
            writer.write(b"x")
            await asyncio.sleep(pause_s)

    async with link_to(store) as (pool, url):
        assert await Retrier(2).persist(lambda: pool.request("GET", url, "/")) == b"x" * 31
