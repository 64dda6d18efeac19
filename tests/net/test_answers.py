"""What a coordinator's server does with unread answers, too many connections and awkward requests."""

import asyncio
import contextlib
import json
import socket

import pytest
from aiohttp import web

from slicefarm.local.ports import Ports
from slicefarm.model.credentials import Credentials
from slicefarm.model.nodes import Node
from slicefarm.net import accepting
from slicefarm.net.bodies import Bodies
from slicefarm.net.keys import server_keys
from slicefarm.net.server import GROUP
from slicefarm.net.serving import serving

LARGE_BYTES = 30 << 20


class Connection:
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer

    async def ask(self, line, rest=b"\r\n"):
        """The status. The body stays unread."""
        self.writer.write(line.replace(b" /", b" /of/", 1) + b" HTTP/1.1\r\nHost: x\r\n" + rest)
        self.head = await self.reader.readuntil(b"\r\n\r\n")
        return int(self.head.split()[1])

    async def body(self):
        return await self.reader.readexactly(int(self.head.partition(b"Content-Length: ")[2].split()[0]))


@pytest.fixture
async def connect(monkeypatch):
    """To a server whose paths are `/GROUP/BYTES`."""
    monkeypatch.setattr(accepting, "MOST_CLIENTS", 40)

    async def by_path(request, handler):
        request[GROUP] = request.match_info["group"]
        return await handler(request)

    async def zeros(request):
        return web.Response(body=bytes(int(request.match_info["bytes"])))

    async def connect():
        (own := socket.socket()).setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        own.connect(("127.0.0.1", node.port))
        connection = Connection(*await asyncio.open_connection(sock=own))
        closing.callback(connection.writer.close)
        return connection

    with Ports() as ports:
        node = Node(name="node", port=ports.claim_any(), data_dir="")
        keys = server_keys(Credentials("s" * 32), node.role, "")
        routes = [route("/of/{group}/{bytes}", zeros) for route in (web.get, web.put)]
        async with serving(node, keys, routes, 100, by_path, inner=[Bodies()]):
            with contextlib.ExitStack() as closing:
                yield connect


async def test_one_groups_unread_answers_are_bounded_and_leave_room_for_others(connect):
    large, stuck = b"GET /a/%d" % LARGE_BYTES, [await connect() for _ in range(6)]
    assert [await each.ask(large) for each in stuck] == [200] * 4 + [503] * 2
    assert [await (await connect()).ask(line) for line in (b"GET /a/9", large.replace(b"/a", b"/b"))] == [200, 200]
    for each in stuck[:4]:
        assert await each.body() == bytes(LARGE_BYTES)
    assert [await stuck[0].ask(line) for line in (large.replace(b"GET", b"HEAD"), large)] == [200, 200]


async def test_a_caller_who_takes_nothing_is_dropped(connect, monkeypatch):
    monkeypatch.setattr("slicefarm.net.front._READER_SILENCE_S", 0.01)
    stuck, later, only_one = await connect(), await connect(), b"GET /a/%d" % (4 * LARGE_BYTES)
    assert await stuck.ask(only_one) == 200
    while await later.ask(only_one) == 503:
        await later.body()
    with pytest.raises((asyncio.IncompleteReadError, ConnectionError)):
        await stuck.body()


async def test_one_groups_idle_connections_close_none_of_anothers(connect):
    assert await (oldest := await connect()).ask(b"GET /b/0") == 200
    leaked = []
    for _ in range(60):
        leaked.append(await connect())
        assert await leaked[-1].ask(b"GET /a/0") == 200
    assert await leaked[0].reader.read() == b""
    assert await oldest.ask(b"GET /b/0") == 200


@pytest.mark.parametrize(
    ("line", "rest", "status"),
    [
        ("GET /a/0?match=é".encode(), b"\r\n", 422),
        (b"GET /a/0?" + b"1," * 5000, b"\r\n", 422),
        (b"GET /a/0", b"No colon\r\n\r\n", 422),
        (b"PUT /a/0", b"Expect: more\r\nContent-Length: 1\r\n\r\n", 422),
        (b"PUT /a/0", b"Transfer-Encoding: chunked\r\n\r\nno size\r\n", 422),
        (b"GET /a/a-bug", b"\r\n", 503),
    ],
    ids=["unescaped", "long", "header", "expect", "chunk", "bug"],
)
async def test_every_error_has_the_documented_form(connect, line, rest, status):
    assert await (connection := await connect()).ask(line, rest) == status
    assert b"application/problem+json" in connection.head
    assert json.loads(await connection.body())["code"] == {422: "invalid", 503: "unavailable"}[status]
