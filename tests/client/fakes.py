"""Small servers that stand in for nodes, and can be made to refuse or to hang."""

import asyncio
import contextlib
import socket

import msgspec
import pytest
from aiohttp import web

from slicefarm.blobs import format as blob_format
from slicefarm.model.api import ScanStatus
from slicefarm.model.records import blob_name
from slicefarm.model.scan import ScanSettings
from slicefarm.store.receiving.frames import Layout

SETTINGS = ScanSettings(rows=2, columns=4, angles_deg=(0, 60, 120), center=1.5, flats=1, darks=1)


def problem(status, code, **extra):
    document = {"status": status, "code": code, "detail": f"Refused as {code}."} | extra
    return web.json_response(document, status=status, content_type="application/problem+json")


def status(state):
    return web.Response(body=msgspec.json.encode(ScanStatus(state, 2, 4, 0, 5, 0, {})))


def pixels_of(frame):
    name, read_at = blob_name(frame.slot, frame.digest), blob_format.in_memory(frame.blob)
    return b"".join(blob_format.unpack(name, read_at, blob_format.read_index(name, read_at)))


class FakeNode:
    """Answers from `script` while that lasts, and then with `answer`."""

    def __init__(self, answer):
        self.answer, self.script, self.url = answer, [], None
        self.requests, self.bodies, self.settings = [], {}, SETTINGS
        self.running = asyncio.Event()
        self.running.set()

    async def handle(self, request):
        self.requests.append(f"{request.method} {request.path_qs}")
        await self.running.wait()
        if request.method == "HEAD":
            return web.Response(status=404)
        if "Expect" in request.headers:
            await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        body = await request.read()
        response = self.script.pop(0) if self.script else await self.answer(request)
        if response.status < 300:
            stem, _, last = request.path.rpartition("/")
            bodies = [body]
            if "Content-Encoding" in request.headers:
                slots = [f"{stem.rpartition('/')[2]}/{index}" for index in last.split(",")]
                bodies = map(pixels_of, Layout(self.settings, len(slots), request.headers).packed(slots, body))
            self.bodies |= {f"{stem}/{index}": each for index, each in zip(last.split(","), bodies, strict=False)}
        return response


class FakeNodes(contextlib.AsyncExitStack):
    async def node(self, answer):
        node = FakeNode(answer)
        runner = web.ServerRunner(web.Server(node.handle, handler_cancellation=True), shutdown_timeout=0.1)
        await runner.setup()
        self.push_async_callback(runner.cleanup)
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        node.url = f"http://127.0.0.1:{runner.addresses[0][1]}"
        return node

    def dead_url(self):
        """A port of our own on which nothing listens."""
        held = self.enter_context(socket.socket())
        held.bind(("127.0.0.1", 0))
        return f"http://127.0.0.1:{held.getsockname()[1]}"

    async def store(self):
        async def take(_):
            return web.Response(status=201)

        return await self.node(take)

    async def coordinator(self, ingest_urls=()):
        async def answer(request):
            accepted = web.json_response({"ingest": list(ingest_urls)}, status=201)
            return accepted if request.method == "PUT" else status("complete")

        return await self.node(answer)


@pytest.fixture
async def fakes():
    async with FakeNodes() as nodes:
        yield nodes
