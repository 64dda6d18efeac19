"""Exports and `Client.volume` keep only what came whole and unaltered, and ask again for the rest."""

import asyncio
import contextlib
import functools
import itertools
import shutil
import socket
import threading
import time
import tracemalloc
from collections import Counter

import aiohttp
import numpy as np
import pyfive
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from slicefarm import AsyncClient, Problem
from slicefarm.blobs.batches import LABEL_HEADER
from slicefarm.blobs.format import pack_blocks
from slicefarm.client.access import load_access
from slicefarm.export import export_frames_async, export_slices, export_slices_async
from slicefarm.export.formats import volume
from slicefarm.model.credentials import Credentials
from slicefarm.net.certificates import authority_pem
from slicefarm.net.pool import Pool, server_and_path
from tests.client.test_requests import npy
from tests.export.readers import OUTS, assert_holds, snapshot
from tests.system.commands import succeeds

FAULTS = [None, "altered", "altered at the end", "cut short", "too long", "refused", "silent", "unnamed"]


@contextlib.asynccontextmanager
async def through_proxy(cluster_file, answer_packed):
    """A client whose requests for packed blobs are answered by `answer_packed(request, label, body)`."""
    access = load_access(cluster_file)

    async def serve(request):
        async with session.get(access.endpoints[0] + request.path_qs) as reply:
            body, label = await reply.read(), reply.headers.get(LABEL_HEADER)
        return await answer_packed(request, label, body) if label else web.Response(status=reply.status, body=body)

    app = web.Application()
    app.router.add_get("/{path:.*}", serve)
    async with (
        aiohttp.ClientSession(headers={"Authorization": f"Bearer {access.token}"}) as session,
        Server(app) as proxy,
        AsyncClient([str(proxy.make_url(""))], access.token) as client,
    ):
        yield client


async def flawed_once(fault, blob, sent, request, label, body):
    """The first answer with that blob has the fault. `sent` gets the label of every answer."""
    flaw = fault if blob in label and not any(blob in earlier for earlier in sent) else None
    sent.append(label)
    response = web.StreamResponse(status=503 if flaw == "refused" else 200)
    response.content_length = len(body) + (flaw == "too long")
    if flaw != "unnamed":
        response.headers[LABEL_HEADER] = label
    if flaw != "silent":
        response.force_close()
    await response.prepare(request)
    bodies = {
        "altered": body[:200] + bytes([body[200] ^ 1]) + body[201:],
        "altered at the end": body[:-1] + bytes([body[-1] ^ 1]),
        "cut short": body[:-9],
        "too long": body + b"\0",
        "refused": b"",
        "silent": body[: len(body) // 2],
    }
    await response.write(bodies.get(flaw, body))
    return response


def assert_only_the_flawed_answer_came_again(fault, blob, sent):
    flawed = next(label for label in sent if blob in label).split(",") if fault else []
    times = Counter(name for label in sent for name in label.split(","))
    assert times == {name: 1 + (name in flawed) for name in times} and any(blob in name for name in times)


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("name", [*OUTS, "array"])
async def test_only_a_sound_download_is_kept(finished, cluster_file, tmp_path, name, fault):
    scan, sent = finished(rows=10, columns=520), []
    async with through_proxy(cluster_file, functools.partial(flawed_once, fault, "slices.1.", sent)) as client:
        if name == "array":
            assert (await client.volume(scan.name)).tobytes() == scan.reference.tobytes()
        else:
            await export_slices_async(client, scan.name, tmp_path / name)
            record = assert_holds(tmp_path / name, scan.reference)
            assert record["value_range"] == [scan.reference.min(), scan.reference.max()]
    assert_only_the_flawed_answer_came_again(fault, "slices.1.", sent)


@pytest.mark.parametrize("fault", FAULTS)
async def test_only_a_whole_frame_is_kept(finished, cluster_file, tmp_path, fault):
    scan, sent = finished(flats=0, darks=0, flat_value=60_000), []
    async with through_proxy(cluster_file, functools.partial(flawed_once, fault, "projections.3.", sent)) as client:
        await export_frames_async(client, scan.name, tmp_path / "raw.h5")
    assert_only_the_flawed_answer_came_again(fault, "projections.3.", sent)
    with pyfive.File(str(tmp_path / "raw.h5")) as file:
        assert file["exchange/data"][:].tobytes() == scan.frames["projections"].tobytes()


async def test_a_sound_blob_with_other_pixels_than_were_published_is_refused(finished, cluster_file):
    scan = finished(rows=1)

    async def other_pixels(_, label, __):
        blob = pack_blocks(label, npy(scan.reference[0] + 1), 1 << 20, 4)
        return web.Response(body=blob, headers={LABEL_HEADER: label})

    async with through_proxy(cluster_file, other_pixels) as client:
        for read in (client.volume, functools.partial(client.slice, row=0)):
            with pytest.raises(Problem, match=r"Slice 0 .* differed from its published digest"):
                await read(scan.name)


async def test_a_cancelled_export_does_not_wait_for_a_trickling_store(finished, cluster_file, tmp_path):
    scan, trickling, released = finished(rows=1, columns=520), threading.Event(), threading.Event()

    def trickle(server):
        with server.accept()[0] as connection, contextlib.suppress(ConnectionError):
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % (128 + scan.reference.nbytes))
            for _ in range(1000):
                connection.sendall(bytes(200))
                trickling.set()
                time.sleep(0.05)
            return
        released.set()

    async def link(*_):
        return web.Response(status=307, headers={"Location": f"http://127.0.0.1:{server.getsockname()[1]}/0"})

    with socket.create_server(("127.0.0.1", 0)) as server:
        store = asyncio.ensure_future(asyncio.to_thread(trickle, server))
        async with through_proxy(cluster_file, link) as client:
            export = asyncio.ensure_future(export_slices_async(client, scan.name, tmp_path / "stack"))
            await asyncio.to_thread(trickling.wait, 60)
            export.cancel()
            await asyncio.wait([export, store])
    assert export.cancelled() and released.is_set() and not list(tmp_path.iterdir())


async def test_large_frames_come_straight_from_the_stores(finished, cluster_file, tmp_path):
    scan = finished(rows=4096, columns=128, angles=3, dtype="float32")
    async with AsyncClient.from_file(cluster_file) as client:
        client.frame = None
        await export_frames_async(client, scan.name, tmp_path / "raw.h5")
    with pyfive.File(str(tmp_path / "raw.h5")) as file:
        for kind, name in {"projections": "data", "flats": "data_white", "darks": "data_dark"}.items():
            assert file["exchange"][name][:].tobytes() == scan.frames[kind].tobytes()


@pytest.mark.parametrize("bits", [16, 32])
@pytest.mark.parametrize("name", OUTS)
def test_bands_give_the_same_files_as_whole_slices(finished, client, tmp_path, monkeypatch, name, bits):
    scan = finished(rows=3, columns=1541)
    export_slices(client, scan.name, tmp_path / "streamed" / name, bits)
    monkeypatch.setattr(volume, "_BAND_BYTES", 1 << 40)
    export_slices(client, scan.name, tmp_path / "whole" / name, bits)
    streamed, whole = (
        {path.relative_to(folder): found[0] for path, found in snapshot(folder).items() if found}
        for folder in (tmp_path / "streamed", tmp_path / "whole")
    )
    assert streamed and streamed == whole


def test_memory_does_not_grow_with_the_rows(finished, client, tmp_path, monkeypatch):
    """With room for only two slabs, no format may hold more than a few. A slab of Zarr is eight of these slices."""
    monkeypatch.setattr("slicefarm.export.feed._HELD_BYTES", 0)
    monkeypatch.setattr("slicefarm.export.slices._THREADS", 1)
    scan = finished(rows=192, columns=520)
    for name, bits in itertools.product(OUTS, (16, 32)):
        tracemalloc.start()
        try:
            export_slices(client, scan.name, tmp_path / str(bits) / name, bits)
            peak_slices = tracemalloc.get_traced_memory()[1] / scan.reference[0].nbytes
        finally:
            tracemalloc.stop()
        assert peak_slices < 8 * (8 if name.endswith(".zarr") else 1), (name, bits)
        if bits == 32:
            assert_holds(tmp_path / "32" / name, scan.reference)
        shutil.rmtree(tmp_path / str(bits))


def test_nor_does_it_with_every_thread(finished, client, tmp_path, monkeypatch):
    monkeypatch.setattr("slicefarm.export.feed._HELD_BYTES", 0)
    scan = finished(rows=192, columns=520)
    tracemalloc.start()
    try:
        export_slices(client, scan.name, tmp_path / "volume.h5")
        assert tracemalloc.get_traced_memory()[1] < 16 * scan.reference[0].nbytes
    finally:
        tracemalloc.stop()
    assert_holds(tmp_path / "volume.h5", scan.reference)


async def test_an_export_trusts_the_clusters_own_authority(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, tls=True)
    succeeds("simulate", "--cluster", cluster, "--scan", "g/tls", "--rows", 2, "--columns", 520, "--angles", 9)
    async with AsyncClient.from_file(cluster) as client:
        expected = np.stack([await client.slice("g/tls", row) for row in range(2)])
        await export_slices_async(client, "g/tls", tmp_path / "stack")
        assert (await client.volume("g/tls")).tobytes() == expected.tobytes()
        link = await client.frame_link("g/tls", "flats", 0)
        assert link.startswith("https://")
    assert_holds(tmp_path / "stack", expected)

    own, stranger = load_access(cluster).authority, authority_pem(Credentials("another cluster's secret" * 2)).decode()

    async def status(authority, url):
        async with contextlib.aclosing(Pool(lambda _: "", authority)) as pool:
            return (await pool.exchange("GET", *server_and_path(url))).status

    assert await status(own, link) == 200
    assert await status(stranger * (200_000 // len(stranger)) + own, link) == 200  # As large as a system's bundle.
    for authority, url in [(stranger, link), (None, link), (own, link.replace("127.0.0.1", "localhost"))]:
        with pytest.raises(Problem, match="certificate verify failed"):
            await status(authority, url)
