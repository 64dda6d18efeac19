"""Viewers of a real cluster whose stores are slow, crowded or in trouble, and links that must end."""

import asyncio
import contextlib
import itertools
import random
import signal
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import aiohttp
import psutil
import pytest
import requests
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from slicefarm.access.tokens import UNBOUND
from slicefarm.blobs.protocol import ALSO_AT_HEADER
from slicefarm.blobs.strips import npy_header
from slicefarm.client.endpoints import Endpoints
from slicefarm.client.retries import Retrier
from slicefarm.coordinator.api import looking
from slicefarm.model.config import load_config
from slicefarm.model.credentials import Credentials, LinkKey
from slicefarm.model.looking import Box, Look, Shared
from slicefarm.model.nodes import Node
from slicefarm.net.accepting import accepting
from slicefarm.net.front import Front
from slicefarm.net.pool import Pool
from slicefarm.store.viewing.service import ViewService
from tests.system.commands import succeeds
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.viewing.reading import answer, link
from tests.waiting import eventually


def test_no_chunk_comes_once_any_answer_has_said_that_the_scan_is_deleted(farm):
    farm.run(scan := random_scan())
    at_a_store = answer(f"{link(farm, scan.name)}/0/0/0/0").url
    with ThreadPoolExecutor() as pool:
        pool.submit(farm.ask, "DELETE", scan_path(scan.name))
        eventually(lambda: farm.ask("GET", scan_path(scan.name)).status_code == 410)
        assert answer(at_a_store).status_code == 410


def test_each_of_the_operators_links_is_listed_and_can_be_revoked_alone(farm, client):
    farm.run(scan := random_scan())
    leaked, other, group = link(farm, scan.name), link(farm, scan.name), scan.name.partition("/")[0]
    urls = [f"{leaked}/.zattrs", f"{leaked}/0/0/0/0", answer(f"{leaked}/0/0/0/0").url, f"{other}/0/0/0/0"]
    (listed,) = (each for each in client.tokens(group) if f".{each.id}." in leaked)
    assert scan.name in listed.label
    client.revoke_token(group, listed.id)
    assert [answer(url).status_code for url in urls] == [401, 401, 401, 200]
    as_a_token = {"Authorization": f"Bearer {other.split('/')[-2]}"}
    assert farm.ask("GET", scan_path(scan.name), headers=as_a_token).status_code == 401


def test_the_operators_links_in_redirects_and_from_0_9_0_can_be_revoked_by_their_urls(farm):
    def sent_to(path):
        return farm.ask("GET", scan_path(scan.name) + path, allow_redirects=False).headers["Location"]

    farm.run(scan := random_scan())
    key = Credentials(load_config(farm.file.with_name("config.toml")).secret).links
    shared = Shared.from_text(link(farm, scan.name).split("/")[-3], 0)
    old, other = f"{farm.endpoints[0]}{shared.path('volumes', key)}/volume.zarr", sent_to("/slices/1")
    for more in [f"{old}/.zattrs", f"{old}/0/0/0/0"], []:
        leaked = [sent_to("/slices/0"), sent_to("/region"), *more]
        assert {answer(url).status_code for url in leaked} == {200}
        succeeds("revoke", scan.name.partition("/")[0], *leaked, "--cluster", farm.file)
        assert {answer(url).status_code for url in leaked} == {401}
    assert {answer(url).status_code for url in (other, sent_to("/slices/0"), sent_to("/region"))} == {200}


def test_all_the_operators_unlisted_links_can_be_revoked_without_their_urls(start_farm):
    def sent_to(path):
        return farm.ask("GET", scan_path(scan.name) + path, allow_redirects=False).headers["Location"]

    (farm := start_farm(workers=1)).run(scan := random_scan())
    key, kept = Credentials(load_config(farm.file.with_name("config.toml")).secret).links, link(farm, scan.name)
    old = f"{farm.endpoints[0]}{Shared.from_text(kept.split('/')[-3], 0).path('volumes', key)}/volume.zarr"
    for more in [f"{old}/.zattrs", f"{old}/0/0/0/0"], []:
        succeeds("revoke", "any", sent_to("/region"), "--cluster", farm.file)
        leaked = [sent_to("/slices/0"), sent_to("/region"), *more]
        assert {answer(url).status_code for url in leaked} == {200}
        (listed,) = (
            it for it in farm.get("/v1/tokens").json()["tokens"] if it["group"] == UNBOUND and not it["revoked_at"]
        )
        succeeds("revoke", UNBOUND, listed["id"] if more else "--all", "--cluster", farm.file)
        assert {answer(url).status_code for url in leaked} == {401}
    assert answer(f"{kept}/0/0/0/0").ok
    farm.check(scan)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_no_reader_of_a_chunk_is_sent_to_a_store_that_has_just_failed(start_farm, fault):
    (farm := start_farm(stores=2)).run(scan := random_scan())
    first = answer(chunk := f"{link(farm, scan.name)}/0/0/0/0")
    (home,) = (it for it in load_config(farm.file.with_name("config.toml")).stores if f"{it.url}/" in first.url)
    (store := psutil.Process(farm.nodes[home.name]["pid"])).send_signal(fault)
    try:
        assert f"{home.url}/" not in requests.get(chunk, allow_redirects=False, timeout=60).headers["Location"]
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            store.resume()


def test_an_overview_hands_out_no_link_that_was_revoked(farm):
    def first_picture():
        return farm.get(f"{scan_path(scan.name)}/overview").json()["rows"][0]["url"]

    farm.run(scan := random_scan())
    every = {first_picture() for _ in range(20)}  # Either holder may come first.
    succeeds("revoke", scan.name.partition("/")[0], *every, "--cluster", farm.file)
    assert answer(first_picture()).status_code == 200


def test_a_store_without_the_ledger_trades_no_revoked_link_for_another(start_farm):
    def traded():
        return requests.get(leaked, allow_redirects=False, timeout=60).headers.get("Location")

    (farm := start_farm(stores=2, coordinators=1)).run(scan := random_scan())
    leaked = farm.ask("GET", f"{scan_path(scan.name)}/slices/0", allow_redirects=False).headers["Location"]
    succeeds("revoke", scan.name.partition("/")[0], leaked, "--cluster", farm.file)
    assert answer(leaked).status_code == 401
    farm.kill("ledger-0")
    onward = eventually(traded)
    farm.restart("ledger-0")
    assert answer(onward).status_code == 401


def test_viewers_are_sent_elsewhere_while_a_viewing_process_is_paused(start_farm):
    (farm := start_farm(stores=2)).run(scan := random_scan())
    first = answer(chunk := f"{link(farm, scan.name)}/0/0/0/0")
    (home,) = (it.name for it in load_config(farm.file.with_name("config.toml")).stores if f"{it.url}/" in first.url)
    (viewing,) = psutil.Process(farm.nodes[home]["pid"]).children()[0].children()
    viewing.suspend()
    try:
        assert answer(chunk).content == first.content
    finally:
        viewing.resume()
    eventually(lambda: answer(chunk).url == first.url)


def test_a_store_serves_viewers_again_whenever_all_its_children_are_killed(start_farm):
    (farm := start_farm(stores=2)).run(scan := random_scan())
    first = answer(f"{link(farm, scan.name)}/0/0/0/0")
    for _ in range(2):
        for store in "store-0", "store-1":
            for process in psutil.Process(farm.nodes[store]["pid"]).children(recursive=True):
                process.kill()
        assert answer(first.url).content == first.content


def test_a_crowd_waits_for_a_viewing_process_that_is_behind(start_farm):
    async def get(http):
        async with http.get(url) as reply:
            return await reply.text(errors="replace")

    async def crowd():
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
            for process in children:
                process.suspend()
                asyncio.get_running_loop().call_later(2, process.resume)
            return await asyncio.gather(*(get(http) for _ in range(400)))

    (farm := start_farm(stores=2)).run(scan := random_scan())
    url = answer(f"{link(farm, scan.name)}/0/0/0/0").url
    children = [it for k in (0, 1) for it in psutil.Process(farm.nodes[f"store-{k}"]["pid"]).children(recursive=True)]
    answers = asyncio.run(crowd())
    assert not [each for each in answers if "temporarily unavailable" in each]
    assert [each for each in answers if '"status"' not in each]


async def test_a_region_whose_bands_are_slow_is_never_silent(unused_tcp_port, monkeypatch):
    async def slow_band(*_):
        number = next(numbers)
        await asyncio.sleep(2)
        return bands[number]

    monkeypatch.setattr(ViewService, "_ask", slow_band)
    box, numbers = Box((0, 0, 0), (3, 1025, 1024)), itertools.count()
    bands = [random.Random(k).randbytes(4 * band.voxels) for k, band in enumerate(box.bands(1 << 20))]
    front = Front(ViewService(Mock(), Mock(), Mock(), Mock(), AsyncMock()).routes(), [])
    node, look = Node(name="n", port=unused_tcp_port, data_dir=""), Look("g/s", "ab", None, None, box, None)
    async with contextlib.aclosing(front), contextlib.aclosing(Pool(lambda _: "")) as pool:
        with accepting(node, lambda accepted: front.adopt(accepted, None)):
            body = await pool.request("GET", node.url, look.path("looks", LinkKey("k")), silence_s=1)
    assert bytes(body) == b"".join([npy_header(box.shape), *bands])


@pytest.mark.parametrize(
    ("reports", "fit"),
    [
        ({"a": ("", "bc"), "b": ("", "ac"), "c": ("", "ab")}, "abc"),
        ({"a": ("No ledger.", "bc"), "b": ("", "ac"), "c": ("", "ab")}, "bc"),
        ({"a": ("", ""), "b": ("", "c"), "c": ("", "b")}, "bc"),
        ({"a": ("No archive.", "b"), "b": ("No archive.", "a")}, "ab"),
    ],
)
def test_viewers_are_sent_to_the_stores_with_the_fewest_faults(reports, fit):
    stores = {
        name: SimpleNamespace(
            report=SimpleNamespace(trouble=trouble, reaches=frozenset(reaches), viewing_is_silent=False)
        )
        for name, (trouble, reaches) in reports.items()
    }
    fleet = SimpleNamespace(stores=stores, is_up=stores.__contains__, members=SimpleNamespace(in_zone=lambda _: "abc"))
    assert looking._fit_for_viewers(fleet) == set(fit)


async def test_the_client_leaves_a_store_that_refuses_and_shows_no_store_its_token_with_a_link():
    async def handle(request):
        if request.path == "/v1/region":
            return web.Response(status=307, headers={"Location": f"{url}/cut-off", ALSO_AT_HEADER: f"{url}/sound"})
        shown.append(request.headers.get("Authorization"))
        return web.Response(status=200 if request.path.startswith("/sound") else 503)

    shown = []
    async with RawTestServer(handle) as server, contextlib.aclosing(Pool(lambda _: "token")) as pool:
        url = str(server.make_url(""))
        assert (await Endpoints(pool, [""], Retrier(0)).ask("GET", f"{url}/sound")).status == 200 and shown == [None]
        assert (await Endpoints(pool, [url], Retrier(5)).ask("GET", "/v1/region")).status == 200
    assert shown == [None] * 3
