"""Large slices come straight from a store, and by the client's own request if that goes wrong."""

import asyncio
import contextlib
import socket
import threading
import time
import tracemalloc

import numpy as np
import psutil
import pyfive
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from slicefarm import AsyncClient
from slicefarm.export import export_frames_async, export_slices, export_slices_async
from slicefarm.export.downloads import BrokenDownloadError, Downloads
from slicefarm.export.formats import volume
from slicefarm.model.credentials import Credentials
from slicefarm.net.certificates import authority_pem
from tests.export.readers import OUTS, assert_holds, snapshot
from tests.system.commands import succeeds

FAULTS = [None, "altered", "altered at the end", "cut short", "too long", "refused", "silent"]


@contextlib.asynccontextmanager
async def flawed_store(content, fault, flawed):
    """Gives the link to `content(number)`, which has the fault for the number `flawed`."""

    async def serve(request):
        file = await content(number := int(request.match_info["number"]))
        flaw = fault if number == flawed else None
        response = web.StreamResponse(status=503 if flaw == "refused" else 200)
        response.content_length = len(file) + (flaw == "too long")
        if flaw != "silent":
            response.force_close()
        await response.prepare(request)
        bodies = {
            "altered": file[:200] + bytes([file[200] ^ 1]) + file[201:],
            "altered at the end": file[:-1] + bytes([file[-1] ^ 1]),
            "cut short": file[:-9],
            "too long": file + b"\0",
            "refused": b"",
            "silent": file[: len(file) // 2],
        }
        with contextlib.suppress(ConnectionError):  # One flaw ends every download of its slab.
            await response.write(bodies.get(flaw, file))
        return response

    async def link(*call):
        return str(store.make_url(f"/{call[-1]}"))

    app = web.Application()
    app.router.add_get("/{number}", serve)
    async with Server(app) as store:
        yield link


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("name", OUTS)
async def test_only_a_sound_download_is_kept(finished, cluster_file, tmp_path, monkeypatch, name, fault):
    monkeypatch.setattr(volume, "_BAND_BYTES", 300_000)  # Some bands are on disk before the fault shows.
    scan, asked_again = finished(rows=10, columns=520), []
    async with AsyncClient.from_file(cluster_file) as client:
        slice_file = client.slice_file
        async with flawed_store(lambda row: slice_file(scan.name, row), fault, flawed=1) as client.slice_link:
            client.slice_file = lambda name, row: asked_again.append(row) or slice_file(name, row)
            await export_slices_async(client, scan.name, tmp_path / name)
    slab = list(range(8)) if name == "volume.zarr" else [1]
    assert sorted(asked_again) == (slab if fault else [])
    record = assert_holds(tmp_path / name, scan.reference)
    assert record["value_range"] == [scan.reference.min(), scan.reference.max()]


@pytest.mark.parametrize("fault", [fault for fault in FAULTS if "altered" not in str(fault)])  # They have no digest.
async def test_only_a_whole_frame_is_kept(finished, cluster_file, tmp_path, monkeypatch, fault):
    monkeypatch.setattr("slicefarm.export.frames._THREADED_BYTES", 0)
    scan, asked_again = finished(flats=0, darks=0, flat_value=60_000), []
    frames = scan.frames["projections"]

    async def content(index):
        return frames[index].tobytes()

    async with AsyncClient.from_file(cluster_file) as client, flawed_store(content, fault, 3) as client.frame_link:
        frame = client.frame
        client.frame = lambda *call: asked_again.append(call[2]) or frame(*call)
        await export_frames_async(client, scan.name, tmp_path / "raw.h5")
    assert asked_again == ([3] if fault else [])
    with pyfive.File(str(tmp_path / "raw.h5")) as file:
        assert file["exchange/data"][:].tobytes() == frames.tobytes()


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
        return f"http://127.0.0.1:{server.getsockname()[1]}/0"

    with socket.create_server(("127.0.0.1", 0)) as server:
        store = asyncio.ensure_future(asyncio.to_thread(trickle, server))
        async with AsyncClient.from_file(cluster_file) as client:
            client.slice_link = link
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
def test_streamed_slices_give_the_same_files_as_whole_ones(finished, client, tmp_path, monkeypatch, name, bits):
    scan = finished(rows=3, columns=1541)
    export_slices(client, scan.name, tmp_path / "streamed" / name, bits)
    monkeypatch.setattr("slicefarm.export.feed._THREADED_BYTES", 1 << 40)
    monkeypatch.setattr(volume, "_BAND_BYTES", 1 << 40)
    export_slices(client, scan.name, tmp_path / "whole" / name, bits)
    streamed, whole = (
        {path.relative_to(folder): found[0] for path, found in snapshot(folder).items() if found}
        for folder in (tmp_path / "streamed", tmp_path / "whole")
    )
    assert streamed and streamed == whole


def test_a_wide_slice_is_never_whole_in_memory(finished, client, tmp_path):
    scan = finished(rows=1, columns=3001)
    tracemalloc.start()
    try:
        export_slices(client, scan.name, tmp_path / "volume.h5")
        assert tracemalloc.get_traced_memory()[1] < scan.reference.nbytes / 2
    finally:
        tracemalloc.stop()
    assert_holds(tmp_path / "volume.h5", scan.reference)


async def test_an_export_trusts_the_clusters_own_authority(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, tls=True)
    succeeds("simulate", "--cluster", cluster, "--scan", "g/tls", "--rows", 2, "--columns", 520, "--angles", 9)
    async with AsyncClient.from_file(cluster) as client:
        expected = np.stack([await client.slice("g/tls", row) for row in range(2)])
        assert (await client.slice_link("g/tls", 0)).startswith("https://")
        client.slice_file, others = None, psutil.Process().children()  # Only the tunnels are left to read with.
        await export_slices_async(client, "g/tls", tmp_path / "stack")
        assert psutil.Process().children() == others
        link = await client.slice_link("g/tls", 0)
    assert_holds(tmp_path / "stack", expected)

    stranger = authority_pem(Credentials("another cluster's secret" * 2)).decode()
    for authority, url in [(stranger, link), (None, link), (client.authority, link.replace("127.0.0.1", "127.1"))]:
        with contextlib.closing(Downloads(authority)) as downloads, pytest.raises(BrokenDownloadError):
            downloads.start([url]).__enter__()
