import asyncio
import contextlib
import json
from unittest.mock import AsyncMock

import msgspec
import pytest
from aiohttp import web

from slicefarm.local.ports import Ports
from slicefarm.model.credentials import Credentials
from slicefarm.model.nodes import Node
from slicefarm.model.recipe import Rerun
from slicefarm.model.scan import ScanSettings
from slicefarm.net import bodies
from slicefarm.net.keys import server_keys
from slicefarm.net.server import BODY, GROUP, RECHECK, unauthorized
from slicefarm.net.serving import serving


class Server:
    """The path is the group."""

    def __init__(self, port, closing):
        self.port, self.closing = port, closing

    async def send(self, group, body, **headers):
        reader, writer = await asyncio.open_connection("127.0.0.1", self.port)
        self.closing.callback(writer.close)
        lines = "".join(f"{name.replace('_', '-')}: {value}\r\n" for name, value in headers.items())
        writer.write(f"PUT /of/{group} HTTP/1.1\r\nHost: x\r\n{lines}\r\n".encode() + body)
        return reader, writer

    async def status(self, group, body, **headers):
        reader, _ = await self.send(group, body, **headers)
        return int((await reader.readline()).split()[1])


@pytest.fixture
async def server():
    async def by_path(request, handler):
        request[GROUP] = request.path
        if request.path == "/of/revoked":
            request[RECHECK] = AsyncMock(side_effect=unauthorized())
        return await handler(request)

    async def measure(request):
        return web.json_response(len(request[BODY]))

    with Ports() as ports, contextlib.ExitStack() as closing:
        node = Node(name="node", port=ports.claim_any(), data_dir="")
        keys = server_keys(Credentials("s" * 32), node.role, "")
        async with serving(node, keys, [web.put("/of/{group}", measure)], 100, by_path, inner=[bodies.Bodies()]):
            yield Server(node.port, closing)


async def test_a_body_is_refused_by_its_headers_before_it_is_sent(server):
    assert await server.status("a", b"", Content_Length=bodies.MAX_JSON_BYTES + 1) == 413
    assert await server.status("a", b"", Content_Length=9, Content_Encoding="gzip") == 422


@pytest.mark.parametrize("body", [b"", b"{}"])
async def test_no_change_is_begun_for_a_token_that_was_revoked_while_it_waited(server, body):
    assert await server.status("revoked", body, Content_Length=len(body)) == 401


async def test_a_body_without_a_length_is_refused_once_it_is_too_long(server):
    chunk = b"100000\r\n" + bytes(1 << 20) + b"\r\n"
    assert await server.status("a", chunk + b"0\r\n\r\n", Transfer_Encoding="chunked") == 200
    assert await server.status("a", chunk * 4, Transfer_Encoding="chunked") == 413


async def test_a_body_with_too_many_values_is_refused_before_it_is_decoded(server):
    assert await server.status("a", b"1," * 100_000, Content_Length=200_000) == 200
    assert await server.status("a", b"1," * 450_000, Content_Length=900_000) == 422


async def test_one_group_s_unfinished_bodies_leave_room_for_others_and_are_dropped(server, monkeypatch):
    monkeypatch.setattr(bodies, "_ARRIVAL_S", 2.0)
    whole = bytes(bodies.MAX_JSON_BYTES)
    stuck = [await server.send("a", b"{", Content_Length=len(whole)) for _ in range(8)]
    assert await server.status("a", whole, Content_Length=len(whole)) == 503
    assert await server.status("b", whole, Content_Length=len(whole)) == 200
    for reader, _ in stuck:
        await reader.readuntil(b"did not arrive")
    assert await server.status("a", whole, Content_Length=len(whole)) == 200


@pytest.mark.parametrize("field", ["skip_darks", "skip_flats", "skip_projections", "pick_projections"])
def test_a_list_of_frames_is_kept_without_its_repeats(field):
    asked = {field: [2, 0] * 50_000}
    scan = {"rows": 1, "columns": 8, "angles_deg": [0, 60, 120], "flats": 3, "darks": 3}
    for kind, body in ((Rerun, asked), (ScanSettings, scan | asked)):
        assert getattr(msgspec.json.decode(json.dumps(body), type=kind), field) == (2, 0)
