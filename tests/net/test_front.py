"""The thin server and its caller, against each other and against raw bytes."""

import asyncio
import contextlib
import functools
import itertools
import os
import socket
import time
from email.utils import parsedate_to_datetime
from unittest.mock import Mock, patch

import pytest
from aiohttp import web

from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.nodes import Node
from slicefarm.net.accepting import accepting
from slicefarm.net.certificates import authority_pem
from slicefarm.net.connections import _SWEEP_S, IDLE_S, TICK_S, Connection, Connections
from slicefarm.net.front import Front, Pieces, Streamed, route
from slicefarm.net.keys import server_keys
from slicefarm.net.loops import run_together
from slicefarm.net.openssl import answering
from slicefarm.net.pool import Answer, Pool
from slicefarm.net.server import BODY, CALLER_LEFT, checks, read_json
from slicefarm.net.tasks import all_of
from slicefarm.net.tls import trusting

MOST_BYTES = 5 << 20
SECRET = Credentials("s" * 32)
KEYS = server_keys(SECRET, "store", "127.0.0.1", ["127.0.0.1"])


class Server:
    def __init__(self, node):
        self.node, self.accepted, self.cancelled, self.go_on = node, 0, asyncio.Event(), asyncio.Event()
        self.go_on.set()

    async def echo(self, request):
        if request.match_info["word"] == "refuse":
            raise unavailable("Busy.")
        assert request.match_info["word"] != "crash"
        if request.match_info["word"] == "left":
            return web.Response(status=CALLER_LEFT)
        try:
            await self.go_on.wait()
        except asyncio.CancelledError:
            self.cancelled.set()
            raise
        body = bytes(await request.read_body(MOST_BYTES))
        if request.match_info["word"] == "streamed":
            (response := Streamed()).content_length = len(body)
            await response.prepare(request, [body])
            return response
        return web.Response(body=request.match_info["word"].encode() + body)

    async def raw(self, sent):
        """All that comes back before the server hangs up, or falls silent."""
        reader, writer = await asyncio.open_connection(self.node.host, self.node.port)
        received = b""
        with contextlib.closing(writer), contextlib.suppress(TimeoutError):
            writer.write(sent)
            while True:
                async with asyncio.timeout(0.3 if received else 20):
                    if not (piece := await reader.read(1 << 20)):
                        break
                received += piece
        return received


@pytest.fixture
async def server(request, unused_tcp_port):
    server = Server(Node(name="n", port=unused_tcp_port, data_dir="", tls=getattr(request, "param", False)))
    front = Front([route("PUT", "/echo/{word}", server.echo)], checks(lambda request, handler: handler(request)))

    def take(accepted):
        server.accepted += 1
        front.adopt(accepted, answering(server.node, KEYS) if server.node.tls else None)

    async with contextlib.aclosing(front):
        with accepting(server.node, take):
            yield server


@pytest.fixture
async def put(server):
    async with contextlib.aclosing(Pool(lambda _: "token", authority_pem(SECRET).decode())) as pool:
        yield lambda word, *body, **options: pool.request(
            "PUT", server.node.url, f"/echo/{word}", *body, **{"timeout_s": 20} | options
        )


@pytest.mark.parametrize("server", [False, True], indirect=True)
@pytest.mark.parametrize("awaits_turn", [False, True])
async def test_bodies_of_any_size_and_refusals_share_one_connection(server, put, awaits_turn):
    for size in (1, 1000, 65_000, 65_536, 70_000, 300_000, MOST_BYTES):
        body = os.urandom(size)
        assert bytes(await put("a%20b%2F", body, awaits_turn=awaits_turn)) == b"a b/" + body
        with pytest.raises(Problem, match="Busy"):
            await put("refuse", body, awaits_turn=awaits_turn)
    with pytest.raises(Problem, match="must have at most"):
        await put("a", bytes(MOST_BYTES + 1), awaits_turn=awaits_turn)
    assert (await put("a"), server.accepted) == (b"a", 1)


@pytest.mark.parametrize("server", [False, True], indirect=True)
async def test_a_caller_who_says_close_is_hung_up_on_after_a_streamed_answer(server, monkeypatch):
    monkeypatch.setattr("slicefarm.net.front._LINGER_S", 3600)
    context = trusting(authority_pem(SECRET).decode()) if server.node.tls else None
    reader, writer = await asyncio.open_connection(server.node.host, server.node.port, ssl=context)
    with contextlib.closing(writer):
        body = os.urandom(MOST_BYTES)
        writer.write(b"PUT /echo/streamed HTTP/1.1\r\nConnection: close\r\nContent-Length: %d\r\n\r\n" % len(body))
        writer.write(body)
        assert (await asyncio.wait_for(reader.read(), 20)).endswith(body)


@pytest.mark.parametrize("server", [False, True], indirect=True)
async def test_a_large_body_that_trickles_in_is_not_taken_for_silence(server, monkeypatch):
    monkeypatch.setattr("slicefarm.net.front._BODY_SILENCE_S", 1)
    context = trusting(authority_pem(SECRET).decode()) if server.node.tls else None
    reader, writer = await asyncio.open_connection(server.node.host, server.node.port, ssl=context)
    with contextlib.closing(writer):
        writer.write(b"PUT /echo/a HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % MOST_BYTES)
        for _ in range(20):
            await asyncio.sleep(0.1)
            writer.write(b"x")
        writer.write(bytes(MOST_BYTES - 20))
        assert await reader.readline() == b"HTTP/1.1 200 OK\r\n"


async def test_an_upload_that_a_relay_has_swallowed_outlasts_its_timeout_while_the_server_gets_more(server):
    async def relay(reader, writer):
        async def carry(source, target, pause_s):
            while piece := await source.read(1000):
                target.write(piece)
                await asyncio.sleep(pause_s)

        far_reader, far_writer = await asyncio.open_connection(server.node.host, server.node.port)
        with contextlib.closing(writer), contextlib.closing(far_writer), contextlib.suppress(ConnectionError):
            await run_together(carry(reader, far_writer, 0.05), carry(far_reader, writer, 0))
        ended.set()

    ended, body = asyncio.Event(), os.urandom(40_000)
    async with await asyncio.start_server(relay, "127.0.0.1", 0) as listener:
        url = f"http://127.0.0.1:{listener.sockets[0].getsockname()[1]}"
        async with contextlib.aclosing(Pool(lambda _: "")) as pool:
            assert await pool.request("PUT", url, "/echo/a", body, timeout_s=1, may_trickle=True) == b"a" + body
        await ended.wait()


async def test_the_status_for_a_caller_that_has_left_can_be_written(server):
    assert (await server.raw(b"PUT /echo/left HTTP/1.1\r\nHost: h\r\n\r\n")).startswith(b"HTTP/1.1 499 ")


async def test_a_caller_waits_beyond_its_timeouts_for_a_turn_and_sends_nothing_meanwhile(server, put):
    server.go_on.clear()
    body = bytearray(b"early")
    waiting = asyncio.create_task(put("a", body, awaits_turn=True, timeout_s=1, silence_s=1))
    await asyncio.sleep(2)
    body[:] = b"later"
    server.go_on.set()
    assert await waiting == b"alater"


async def test_a_handler_is_cancelled_when_its_caller_leaves(server, put):
    server.go_on.clear()
    with pytest.raises(Problem, match="No answer"):
        await put("a", b"body", timeout_s=0.2)
    await server.cancelled.wait()


async def test_no_message_quotes_a_signed_link(server):
    async with contextlib.aclosing(Pool(lambda _: "")) as pool:
        with pytest.raises(Problem, match="No answer from") as silence:
            await pool.request("GET", server.node.url, "/links/what/signature", timeout_s=0)
    with pytest.raises(Problem, match="answered 502") as proxy:
        Answer(502, {}, b"", 0).checked(server.node.url + "/links/what/signature")
    assert "signature" not in f"{silence.value} {proxy.value}"


PUT = b"PUT /echo/a HTTP/1.1\r\n"


@pytest.mark.parametrize("sent", [PUT + b"Connection: close\r\n\r\n", b"nonsense\r\n\r\n"])
async def test_the_server_hangs_up_first_on_a_caller_who_reads_to_the_end(server, sent, monkeypatch):
    monkeypatch.setattr("slicefarm.net.front._LINGER_S", 3600)
    reader, writer = await asyncio.open_connection(server.node.host, server.node.port)
    with contextlib.closing(writer):
        writer.write(sent)
        assert b"Connection: close" in await reader.read()


@pytest.mark.parametrize(
    ("sent", "statuses", "ending"),
    [
        (PUT + b"Content-Length: 2\r\n\r\nxy" + PUT + b"Content-Length: 1\r\n\r\nz", [200, 200], b"az"),
        (PUT + b"Transfer-Encoding: chunked\r\n\r\n2\r\nxy\r\n1\r\nz\r\n0\r\n\r\n", [200], b"axyz"),
        (
            (PUT + b"Transfer-Encoding: chunked\r\n\r\n2\r\nxy\r\n0\r\n\r\n") * 2,
            [200],
            b"close\r\nContent-Length: 3\r\n\r\naxy",
        ),
        (b"PUT /echo/\xe9 HTTP/1.1\r\n\r\n", [422], b"}"),
        (b"PUT /echo/crash HTTP/1.1\r\n\r\n", [503], b"}"),
        (PUT + b"Transfer-Encoding: chunked\r\n\r\nno size\r\n", [422], b"}"),
        (PUT + b"Connection: Upgrade\r\nUpgrade: h2c\r\nContent-Length: 1\r\n\r\nz", [200], b"az"),
        (PUT + b"Expect: 100-continue\r\nContent-Length: 1\r\n\r\nz", [100, 200], b"az"),
        (PUT + b"Content-Length: 1\r\nContent-Length: 2\r\n\r\nz" + PUT + b"\r\n", [422], b"}"),
        (PUT + b"Content-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", [422], b"}"),
        (PUT + b"Content-Length: -1\r\n\r\n", [422], b"}"),
        (PUT + b"Content-Encoding: gzip\r\nContent-Length: 1\r\n\r\nz" + PUT + b"\r\n", [422, 200], b"a"),
        (PUT + b"Long: " + b"x" * 200_000, [422], b"}"),
        (b"\r\n\r\n", [422], b"}"),
        (b"PUT /echo/a HTTP/1.1\nHost: h\n\n", [422], b"}"),
        (PUT + b"Host: h\n\n", [422], b"}"),
        (b"\x16\x03\x01\x02\x00\x01", [422], b"}"),
        (
            b"PUT /echo/refuse HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 24\r\n\r\n" + PUT + b"\r\n",
            [503],
            b"}",
        ),
        (b"GET /echo/a HTTP/1.1\r\n\r\nHEAD /other HTTP/1.1\r\n\r\n", [405, 404], b"\r\n\r\n"),
        (b"PUT http://host/echo/a?b HTTP/1.0\r\n\r\n" + PUT + b"\r\n", [200], b"a"),
    ],
    ids=itertools.count(),
)
async def test_what_other_clients_may_send(server, sent, statuses, ending):
    received = await server.raw(sent)
    assert [int(answer[:3]) for answer in received.split(b"HTTP/1.1 ")[1:]] == statuses
    assert received.endswith(ending)


@pytest.mark.parametrize(("sent", "is_dropped"), [(PUT + b"Host", True), (b"", False), (b"\r\n", False)])
async def test_a_sender_that_stops_within_its_head_is_dropped_and_an_idle_one_is_not(
    server, monkeypatch, sent, is_dropped
):
    monkeypatch.setattr("slicefarm.net.front._BODY_SILENCE_S", 1)
    reader, writer = await asyncio.open_connection(server.node.host, server.node.port)
    with contextlib.closing(writer):
        writer.write(sent)
        await asyncio.sleep(0.5)
        assert not reader.at_eof()
        await asyncio.sleep(1.5)
        assert reader.at_eof() == is_dropped


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("share_of_least_rate", [0.6, 1.2])
async def test_a_reader_is_dropped_only_below_the_least_rate(is_streamed, share_of_least_rate, monkeypatch):
    async def give(request):
        if not is_streamed:
            return Pieces(bytes(MOST_BYTES))
        (response := Streamed()).content_length = MOST_BYTES
        with contextlib.suppress(TimeoutError):
            await response.prepare(request)
            for _ in range(20):
                await response.write(bytes(MOST_BYTES // 20))
        return response

    monkeypatch.setattr("slicefarm.net.front._READER_SILENCE_S", 1)
    (near, far), taken = socket.socketpair(), 0
    near.setblocking(False)
    far.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 20_000)
    async with contextlib.aclosing(Front([route("GET", "/large", give)], [])) as front:
        with near:
            front.adopt(far, None)
            near.send(b"GET /large HTTP/1.0\r\n\r\n")
            began_at = time.monotonic()
            while piece := await asyncio.get_running_loop().sock_recv(near, 50_000):
                taken += len(piece)
                await asyncio.sleep(began_at + taken / 2**20 / share_of_least_rate - time.monotonic())
    assert (taken > MOST_BYTES) == (share_of_least_rate > 1)


async def test_a_reader_is_credited_with_what_leaves_the_kernels_buffer(monkeypatch):
    async def give(_):
        return Pieces(bytes(600_000))

    monkeypatch.setattr("slicefarm.net.front._READER_SILENCE_S", 2)
    monkeypatch.setattr("slicefarm.net.front._READER_BYTES", 100_000)
    (near, far), taken = socket.socketpair(), 0
    near.setblocking(False)
    far.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 200_000)
    async with contextlib.aclosing(Front([route("GET", "/large", give)], [])) as front:
        with near:
            front.adopt(far, None)
            near.send(b"GET /large HTTP/1.0\r\n\r\n")
            while piece := await asyncio.get_running_loop().sock_recv(near, 10_000):
                taken += len(piece)
                await asyncio.sleep(len(piece) / 70_000)
    assert taken > 600_000


async def test_idle_connections_cost_a_tick_nothing_and_still_time_out():
    among, looks = Connections(), []
    idle, busy = Connection(among), Connection(among)
    for connection, timeout_s in (idle, IDLE_S), (busy, 20):
        connection.transport = Mock(**{"is_closing.return_value": False})
        among.add(connection)
        connection.allow(timeout_s)
        connection.look_at_upload = functools.partial(looks.append, connection)
    reading = asyncio.create_task(idle.read_some())
    for sweeps in IDLE_S // _SWEEP_S, 1:
        await asyncio.sleep(0)
        assert not reading.done()
        for _ in range(sweeps):
            for _ in range(int(_SWEEP_S / TICK_S)):
                among._ticking.cancel()
                among._tick()
            among._sweeping.cancel()
            among._sweep()
    among._ticking.cancel(), among._sweeping.cancel()
    assert looks.count(idle) < looks.count(busy) / 50
    with pytest.raises(TimeoutError):
        await reading


@pytest.mark.parametrize("connections", [1, 30])
async def test_pipelined_requests_give_others_a_turn_each(server, connections):
    request, turns, handled_in, find = b"PUT /none HTTP/1.1\r\n\r\n", [0], [], Front._find_route

    async def count_turns():
        while True:
            await asyncio.sleep(0)
            turns[0] += 1

    def noting(front, request):
        handled_in.append(turns[0])
        find(front, request)

    with patch.object(Front, "_find_route", noting):
        asking = (server.raw(request * 200 + b"PUT /none HTTP/1.0\r\n\r\n") for _ in range(connections))
        answers = await run_together(all_of(asking), count_turns())
    assert b"".join(answers).count(b"HTTP/1.1 404") == 201 * connections
    assert len(set(handled_in)) >= 200 * connections, "Only a connection's first request may share its turn."


async def test_a_length_may_have_any_number_of_leading_zeros(server):
    answer = await server.raw(b"PUT /echo/a HTTP/1.1\r\nContent-Length: " + b"0" * 5000 + b"1\r\n\r\nb")
    assert answer.endswith(b"\r\n\r\nab")


async def test_answers_have_a_date_and_a_405_says_what_is_allowed(server):
    head = (await server.raw(b"POST /echo/a HTTP/1.1\r\nConnection: close\r\n\r\n")).decode().partition("\r\n\r\n")[0]
    status, *lines = head.split("\r\n")
    fields = dict(line.split(": ", 1) for line in lines)
    assert (status, fields["Allow"]) == ("HTTP/1.1 405 Method Not Allowed", "PUT")
    assert abs(parsedate_to_datetime(fields["Date"]).timestamp() - time.time()) < 600


async def test_a_caller_of_http_1_0_gets_no_interim_answer(server):
    answer = await server.raw(b"PUT /echo/a HTTP/1.0\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\nb")
    assert answer.startswith(b"HTTP/1.1 200 OK\r\n") and answer.endswith(b"ab")


async def test_json_that_is_nested_too_deeply_is_refused_for_good():
    with pytest.raises(Problem, match="nested too deeply") as caught:
        await read_json({BODY: b"[" * 100_000 + b"]" * 100_000}, list)
    assert caught.value.status == 422
