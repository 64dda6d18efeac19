"""Zarr, regions and links on a real cluster."""

import asyncio
import contextlib
import socket
import ssl
import subprocess
from urllib.parse import urlsplit

import aiohttp
import dask.array
import numpy as np
import psutil
import pytest
import zarr
from msgspec.structs import replace
from numcodecs import blosc
from ome_zarr_models import open_ome_zarr

from slicefarm.client.access import load_access
from slicefarm.export import export_slices_async
from slicefarm.model.config import load_config
from slicefarm.model.credentials import Credentials
from slicefarm.model.looking import Look, Shared
from tests.access.test_groups import member
from tests.system import test_series as series_tests
from tests.system.farm import problem_code, scan_path
from tests.system.scans import random_scan
from tests.viewing.reading import answer, link, means, patiently, region
from tests.waiting import eventually


def test_the_commands_link_opens_in_zarr_and_dask_and_is_valid_ome_zarr(farm, volume):
    url = subprocess.check_output(["slicefarm", "link", volume.name, "--cluster", farm.file], text=True).strip()
    group = patiently(lambda: zarr.open_group(url, mode="r"))
    (multiscale,) = open_ome_zarr(group).attributes.multiscales
    assert [each.coordinateTransformations[0].scale for each in multiscale.datasets] == [[2] * 3, [4] * 3, [8] * 3]
    for level in range(3):
        assert np.array_equal(patiently(lambda n=level: group[str(n)][...]), means(volume.reference, 2**level))
    cut = patiently(lambda: dask.array.from_zarr(url, component="0")[:, 200].compute())
    assert np.array_equal(cut, volume.reference[:, 200])


@pytest.mark.filterwarnings("ignore")
def test_a_link_opens_in_naparis_reader(farm, volume):
    from napari_ome_zarr._reader import napari_get_reader

    url = link(farm, volume.name)
    ((levels, _, kind),) = napari_get_reader(url)(url)
    assert kind == "image" and len(levels) == 3 and np.array_equal(levels[0][50], volume.reference[50])


def test_regions_are_cut_binned_and_made_grey_as_asked(farm, volume):
    voxels = volume.reference
    assert region(farm, volume.name, "").tobytes() == voxels.tobytes()
    assert np.array_equal(region(farm, volume.name, "z=-7:999&y=5:6&x=:-3"), voxels[-7:, 5:6, :-3])
    assert np.array_equal(region(farm, volume.name, "z=1:&y=2:&x=3:&bin=5"), means(voxels[1:, 2:, 3:], 5))
    low, high = np.percentile(voxels, [5, 95])
    for bits in 8, 16:
        levels = region(farm, volume.name, f"x=265:266&bits={bits}&grey_range={low}:{high}")
        exact = (voxels[..., 265:266].astype(float).clip(low, high) - low) / (high - low) * (2**bits - 1)
        assert levels.dtype == f"uint{bits}" and np.abs(levels - exact).max() < 0.51
        array = zarr.open_array(f"{link(farm, volume.name, bits=bits, grey_range=[low, high])}/0", mode="r")
        assert np.array_equal(patiently(lambda array=array: array[..., 265:266]), levels)


def test_the_client_reads_regions_and_only_what_is_indexed(client, volume):
    voxels = volume.reference
    assert np.array_equal(client.region(volume.name), voxels)
    assert np.array_equal(
        client.region(volume.name, slice(-20, None), x=slice(9), bin=3), means(voxels[-20:, :, :9], 3)
    )
    assert np.array_equal(client.array(volume.name)[::40, :, 77], voxels[::40, :, 77])
    lazy = dask.array.from_array(client.array(volume.name, bin=4))
    assert np.array_equal(lazy[3:, 60].compute(), means(voxels, 4)[3:, 60])


@pytest.mark.parametrize("settings", [{"tolerance": 0}, {"columns": 512, "angles": 128, "rows": 3}], ids=str)
def test_slices_of_the_other_stored_forms_are_exact_too(farm, settings):
    farm.run(scan := random_scan(**settings))
    assert region(farm, scan.name, "").tobytes() == scan.reference.tobytes()


def test_what_cannot_be_is_refused_by_name(farm, volume):
    path = scan_path(volume.name)
    for query in ["z=5", "z=9:3", "y=1:9:2", "x=600:", "bin=0", "bin=102", "bin=x", "bits=8", "bits=7", "t=1:2"]:
        assert problem_code(farm.ask("GET", f"{path}/region?{query}"), 422) == "invalid", query
    for query in ["grey_range=0:1", "bits=8&grey_range=1:0", "bits=8&grey_range=nan:1", "bits=8&grey_range=1"]:
        assert problem_code(farm.ask("GET", f"{path}/region?{query}"), 422) == "invalid", query
    for key in ["", "zarr.json", "3/.zarray", "0/3/0/0", "0/0/0", "0/0/0/-1", "labels/.zattrs"]:
        assert problem_code(farm.ask("GET", f"{path}/zarr/{key}"), 404) == "not_found", key
    for asked in [{"expires_s": 0}, {"expires_s": 1e9}, {"bits": 8}, {"expires": 5}]:
        assert problem_code(farm.ask("POST", f"{path}/links", json=asked), 422) == "invalid", asked


def test_a_chunk_of_a_scan_that_the_ledger_has_forgotten_is_never_called_empty(farm, volume):
    key = Credentials(load_config(farm.file.with_name("config.toml")).secret).links
    at_a_store = farm.ask("GET", f"{scan_path(volume.name)}/zarr/0/0/0/0", allow_redirects=False).headers["Location"]
    store, _, rest = at_a_store.partition("/looks/")
    for name in ("tests/forgotten", volume.name):  # The second stands for a name that another scan has taken since.
        shared = Shared(name, "0" * 16, None, None)
        look = replace(Look.from_text(rest.split("/")[0], 0), scan=name, scan_id=shared.scan_id)
        urls = f"{farm.endpoints[0]}{shared.path('volumes', key)}/volume.zarr/0/0/0/0", store + look.path("looks", key)
        assert [answer(url).status_code for url in urls] == [409, 409]
    assert farm.ask("GET", f"{scan_path('tests/forgotten')}/zarr/0/0/0/0").status_code == 409
    assert farm.ask("GET", f"{scan_path('tests/forgotten')}/zarr/.zattrs").status_code == 404


def test_a_running_scan_has_its_shape_but_no_voxels_and_a_large_region_is_refused_at_once(farm):
    wide = random_scan(rows=300, columns=1000, angles=2, deadline_s=3600)
    farm.open(wide)
    url = link(farm, wide.name)
    assert answer(f"{url}/0/.zarray").json()["shape"] == [300, 1000, 1000]
    assert problem_code(answer(f"{url}/1/0/0/0"), 409) == "not_final"
    assert problem_code(farm.ask("GET", f"{scan_path(wide.name)}/region?z=:9"), 409) == "not_final"
    assert "1,073,741,824" in farm.ask("GET", f"{scan_path(wide.name)}/region").json()["detail"]
    farm.ask("DELETE", scan_path(wide.name))


def test_a_link_opens_one_volume_and_ends_with_its_time_its_token_or_its_scan(farm):
    def with_its_store(url):
        chunk = f"{url}/0/0/0/0"
        return [f"{url}/.zattrs", chunk, answer(chunk).url]

    with member(farm) as own:
        own.run(scan := random_scan(f"{own.group}/Müller & {{co}} 100%2F?#"))
        theirs, operators = with_its_store(link(own, scan.name)), with_its_store(link(farm, scan.name))
        assert [answer(url).status_code for url in theirs + operators] == [200] * 6
        forged = [theirs[2].replace("/looks/", "/links/"), theirs[0].replace("/volumes/", "/volumes/A")]
        forged.append(f"{farm.endpoints[0]}/volumes/{operators[2].partition('/looks/')[2]}/volume.zarr/.zattrs")
        assert [answer(url).status_code for url in forged] == [401] * 3
        farm.ask("DELETE", own.token_path)
        assert [answer(url).status_code for url in theirs + operators] == [401] * 3 + [200] * 3
    brief = with_its_store(link(farm, scan.name, expires_s=1))
    eventually(lambda: all("has expired" in answer(url).text for url in brief))
    answer(operators[2])
    farm.ask("DELETE", scan_path(scan.name))
    assert [answer(url).status_code for url in operators[::-1]] == [410] * 3


def test_a_link_at_a_standby_outlasts_any_store_a_lost_cache_and_archiving(start_farm, tmp_path):
    farm = start_farm(coordinators=2, archive_dir=tmp_path / "archive")
    farm.run(scan := random_scan(rows=100))
    eventually(lambda: farm.cluster()["health"]["roles"][0]["can_lose"], patience_s=60)
    array = patiently(lambda: zarr.open_array(f"{link(farm, scan.name)}/0", mode="r"))

    def check():
        assert np.array_equal(patiently(lambda: array[...]), scan.reference)

    check()
    for process in psutil.Process(farm.nodes["store-1"]["pid"]).children(recursive=True):
        if process.ppid() != farm.nodes["store-1"]["pid"]:
            process.kill()
    check()
    farm.ask("POST", f"{scan_path(scan.name)}/archive")
    eventually(lambda: farm.status(scan)["archive"] == "done", patience_s=120)
    for store in "store-0", "store-1":
        farm.kill(store)
    eventually(lambda: sum(store["healthy"] for store in farm.cluster()["stores"]) == 1)
    for url in farm.endpoints:  # That makes each ask the leader which stores are up.
        farm.ask("GET", f"{scan_path(scan.name)}/zarr/.zattrs", [url])
    check()


def test_a_link_that_names_all_coordinators_outlasts_the_one_that_made_it(start_farm):
    """The viewer's resolver stands in for DNS. The certificates must have the name, and the first address is dead."""
    farm = start_farm(coordinators=2, tls=True)
    farm.run(scan := random_scan(rows=3))
    (config := farm.file.with_name("config.toml")).write_text(
        f'viewers_url = "https://localhost:1"\n{config.read_text()}'
    )
    for name in "coordinator-0", "coordinator-1":
        farm.kill(name)
        farm.restart(name)
    url = link(farm, scan.name)
    assert url.startswith("https://localhost:1/")
    farm.kill("coordinator-0")

    class Both(aiohttp.ThreadedResolver):
        async def resolve(self, host, port=0, family=0):
            address = {"hostname": host, "host": "127.0.0.1", "family": socket.AF_INET, "proto": 0, "flags": 0}
            return [address | {"port": urlsplit(endpoint).port} for endpoint in farm.endpoints]

    async def session(**_):
        trust = ssl.create_default_context(cadata=load_access(farm.file).authority)
        return aiohttp.ClientSession(connector=aiohttp.TCPConnector(resolver=Both(), ssl=trust))

    async def chunk():
        async with await session() as http, http.get(f"{url}/0/0/0/0") as reply:
            return reply.status == 200 and blosc.decompress(await reply.read())

    def read():
        with contextlib.suppress(aiohttp.ClientConnectionError):  # The other may still be starting.
            return asyncio.run(chunk())

    eventually(lambda: read() == scan.reference.tobytes())


def test_a_series_is_read_while_it_runs_and_a_volume_that_never_came_is_not_zeros(farm, client):
    series_tests.begin(farm, series := series_tests.random_series(40, rows=5))
    series_tests.send(farm, series, range(40))
    voxels, url = np.stack([series_tests.volume(series, k).reference for k in range(3)]), link(farm, series.name)
    eventually(lambda: farm.status(series)["final_volumes"] == 3)
    group = patiently(lambda: zarr.open_group(url, mode="r"))
    assert [axis.name for axis in open_ome_zarr(group).attributes.multiscales[0].axes] == [*"tzyx"]
    assert np.array_equal(patiently(lambda: group["0"][:3]), voxels) and group["0"].shape[0] == 6
    assert np.array_equal(patiently(lambda: group["1"][1]), means(voxels[1], 2))
    assert np.array_equal(region(farm, f"{series.name}/volumes/latest", "x=4:5"), voxels[2, ..., 4:5])
    assert np.array_equal(client.array(series.name)[:3, 2], voxels[:, 2])
    one = client.link(f"{series.name}/volumes/1")
    assert np.array_equal(patiently(lambda: zarr.open_group(one, mode="r")["0"][...]), voxels[1])
    assert "Name a volume" in farm.ask("GET", f"{scan_path(series.name)}/region").text
    assert problem_code(answer(f"{url}/0/3/0/0/0"), 409) == "not_final"

    series_tests.finish(farm, series, 40)
    assert answer(f"{url}/0/.zarray").json()["shape"] == [3, 5, 16, 16]
    assert [answer(f"{url}/0/{t}/0/0/0").status_code for t in (2, 3, 6)] == [200, 409, 404]
    at_a_store = answer(f"{url}/0/2/0/0/0").url
    farm.ask("DELETE", scan_path(series.name))
    assert answer(at_a_store).status_code == 410


@pytest.mark.parametrize("crop", [(), np.s_[:, :2, :]], ids=["whole", "cropped"])
def test_an_export_of_the_latest_volume_keeps_to_it_when_another_turns_final(farm, client, tmp_path, crop):
    series_tests.begin(farm, series := series_tests.random_series(24))
    series_tests.send(farm, series, range(12))
    eventually(lambda: farm.status(series)["final_volumes"])

    def go_on(done, _):
        if not done:
            series_tests.send(farm, series, range(12, 24))
            eventually(lambda: farm.status(series)["final_volumes"] == 2)

    name, out = f"{series.name}/volumes/latest", tmp_path / "out.npy"
    metadata = client.run(lambda own: export_slices_async(own, name, out, on_progress=go_on, crop=crop))
    assert metadata.request.scan == (first := series_tests.volume(series, 0)).name
    assert np.array_equal(np.load(out), first.reference[crop])
