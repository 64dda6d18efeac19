"""Large slices come straight from a store, and by the client's own request if that goes wrong."""

import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from slicefarm import AsyncClient
from slicefarm.export import export_slices_async
from tests.export.readers import assert_holds
from tests.system.commands import succeeds


@pytest.mark.parametrize("fault", [None, "altered", "cut short", "refused"])
async def test_only_a_sound_download_is_used(finished, cluster_file, tmp_path, fault):
    scan, asked_again = finished(rows=3, columns=520), []
    async with AsyncClient.from_file(cluster_file) as client:
        slice_file = client.slice_file

        async def serve(request):
            file = await slice_file(scan.name, row := int(request.match_info["row"]))
            flaw = fault if row == 1 else None
            response = web.StreamResponse(status=503 if flaw == "refused" else 200)
            response.content_length = len(file)
            response.force_close()
            await response.prepare(request)
            await response.write({"altered": file[:-1] + b"\1", "cut short": file[:-9], "refused": b""}.get(flaw, file))
            return response

        async def link(_, row):
            return str(store.make_url(f"/{row}"))

        app = web.Application()
        app.router.add_get("/{row}", serve)
        async with Server(app) as store:
            client.slice_link = link
            client.slice_file = lambda name, row: asked_again.append(row) or slice_file(name, row)
            await export_slices_async(client, scan.name, tmp_path / "stack")
    assert asked_again == ([1] if fault else [])
    assert_holds(tmp_path / "stack", scan.reference)


async def test_downloads_trust_the_clusters_own_authority(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, tls=True)
    succeeds("simulate", "--cluster", cluster, "--scan", "g/tls", "--rows", 2, "--columns", 520, "--angles", 9)
    async with AsyncClient.from_file(cluster) as client:
        expected = np.stack([await client.slice("g/tls", row) for row in range(2)])
        assert (await client.slice_link("g/tls", 0)).startswith("https://")
        client.slice_file = None
        await export_slices_async(client, "g/tls", tmp_path / "stack")
    assert_holds(tmp_path / "stack", expected)
