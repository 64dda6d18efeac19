import asyncio
import io
import json
import subprocess
import sys

import numpy as np
import pytest
from aiohttp import web

from slicefarm import AsyncClient, Client, Problem, ScanSettings
from slicefarm.blobs.batches import LABEL_HEADER
from slicefarm.blobs.format import pack_blocks
from slicefarm.client.packed import slice_digest
from tests.client.fakes import problem, status

IMAGE = np.arange(16, dtype=np.float32).reshape(4, 4)


def npy(image):
    file = io.BytesIO()
    np.save(file, image)
    return file.getvalue()


def packed(image):
    name = f"slices.0.{slice_digest(image)}"
    return web.Response(body=pack_blocks(name, npy(image), 1 << 20, 4), headers={LABEL_HEADER: name})


async def test_it_moves_past_dead_refusing_and_paused_endpoints_and_stays_with_the_good_one(fakes):
    standby, paused, leader = [await fakes.coordinator() for _ in range(3)]
    standby.script = [problem(503, "unavailable")]
    paused.running.clear()
    async with AsyncClient([fakes.dead_url(), standby.url, paused.url, leader.url], "t") as client:
        for _ in range(3):
            assert (await client.status("g/s")).state == "complete"
    assert [len(node.requests) for node in (standby, paused, leader)] == [1, 1, 3]


async def test_requests_that_fail_together_move_on_by_one_endpoint(fakes):
    paused, leader, spare = [await fakes.coordinator() for _ in range(3)]
    paused.running.clear()
    async with AsyncClient([paused.url, leader.url, spare.url], "t") as client:
        await asyncio.gather(*(client.status("g/s") for _ in range(5)))
    assert (len(leader.requests), len(spare.requests)) == (5, 0)


async def test_an_endpoint_that_is_only_slow_gets_to_answer(fakes):
    async def slowly(_):
        await asyncio.sleep(1.2)
        return status("acquiring")

    async with AsyncClient([(await fakes.node(slowly)).url], "t", patience_s=20) as client:
        assert (await client.status("g/s")).state == "acquiring"


async def test_it_gives_up_with_a_503_that_names_the_address(fakes):
    url = fakes.dead_url()
    async with AsyncClient([url], "t", patience_s=0.2) as client:
        with pytest.raises(Problem, match=url) as caught:
            await client.status("g/s")
    assert caught.value.status == 503
    assert "Is the cluster up?" in caught.value.detail


async def test_a_cluster_that_answers_503_is_not_suspected_of_being_down(fakes):
    async def busy(_):
        return problem(503, "unavailable")

    async with AsyncClient([(await fakes.node(busy)).url], "t", patience_s=0) as client:
        with pytest.raises(Problem, match="Gave up") as caught:
            await client.status("g/s")
    assert "Is the cluster up?" not in caught.value.detail


async def test_a_refusal_is_raised_and_not_repeated(fakes):
    first, second = await fakes.coordinator(), await fakes.coordinator()
    first.script = [problem(404, "unknown_scan")]
    async with AsyncClient([first.url, second.url], "t") as client:
        with pytest.raises(Problem) as caught:
            await client.status("g/s")
    assert (caught.value.code, second.requests) == ("unknown_scan", [])


async def test_wait_lasts_until_the_scan_is_complete_or_cancelled_or_time_is_up(fakes):
    node = await fakes.coordinator()
    async with AsyncClient([node.url], "t") as client:
        node.script = [status("acquiring"), status("stalled"), status("reconstructing")]
        assert (await client.wait("g/s")).state == "complete"
        node.script = [status("acquiring")]
        assert (await client.wait("g/s", 0)).state == "acquiring"
        node.script = [status("acquiring"), status("cancelled")]
        with pytest.raises(Problem, match="cancelled"):
            await client.wait("g/s")


async def test_a_slice_is_asked_for_again_when_its_store_falls_silent_half_way(fakes):
    async def half(request):
        response = web.StreamResponse(headers={"Content-Length": str(len(packed(IMAGE).body))})
        await response.prepare(request)
        await response.write(packed(IMAGE).body[:40])
        await asyncio.Event().wait()

    async def whole(_):
        return packed(IMAGE)

    node, stores = await fakes.coordinator(), [await fakes.node(half), await fakes.node(whole)]
    node.script = [web.Response(status=307, headers={"Location": store.url}) for store in stores]
    async with AsyncClient([node.url], "t") as client:
        assert (await client.slice("g/s", 0)).tobytes() == IMAGE.tobytes()


async def test_waiting_for_a_slice_ends_when_it_is_final_or_the_scan_is_cancelled(fakes):
    node = await fakes.coordinator()
    async with AsyncClient([node.url], "t") as client:
        node.script = [problem(409, "not_final"), status("acquiring"), packed(IMAGE)]
        assert (await client.slice("g/s", 0, wait_s=60) == IMAGE).all()
        node.script = [problem(409, "not_final"), status("cancelled")]
        with pytest.raises(Problem, match="cancelled"):
            await client.slice("g/s", 0, wait_s=60)
        node.script = [problem(409, "not_final")]
        with pytest.raises(Problem, match="not_final"):
            await client.slice("g/s", 0)


async def test_publications_are_read_page_by_page(fakes):
    node = await fakes.coordinator()
    pages = [[3, 4], [9], []]
    node.script = [
        web.json_response({"publications": [{"seq": seq, "row": seq, "digest": "d"} for seq in page]}) for page in pages
    ]
    async with AsyncClient([node.url], "t") as client:
        assert [entry.seq for entry in await client.publications("g/s", after=2)] == [3, 4, 9]
    assert [request.rpartition("=")[2] for request in node.requests] == ["2", "4", "9"]


async def test_a_deletion_whose_answer_was_lost_still_succeeds(fakes):
    node = await fakes.coordinator()
    node.script = [problem(503, "unavailable"), problem(410, "deleted")]
    async with AsyncClient([node.url], "t") as client:
        await client.delete("g/s")
    assert node.requests == ["DELETE /v1/scans/g/s"] * 2


async def test_awkward_names_and_numpy_numbers_arrive_unchanged(fakes):
    node, name = await fakes.coordinator(), "g 1/50%2F é?#"
    settings = ScanSettings(rows=np.int64(1), columns=4, angles_deg=np.arange(3.0), center=np.float32(1.5), flats=1)
    async with AsyncClient([node.url], "t") as client:
        await client.open(name, settings)
    sent = json.loads(node.bodies[f"/v1/scans/{name}"])
    assert (sent["rows"], sent["angles_deg"], sent["center"]) == (1, [0, 1, 2], 1.5)


@pytest.mark.parametrize("name", ["tooth", "g/../x", "g/", "/s", "../s"])
async def test_a_bad_name_is_never_sent(fakes, name):
    node = await fakes.coordinator()
    async with AsyncClient([node.url], "t") as client:
        with pytest.raises(Problem) as caught:
            await client.status(name)
    assert (caught.value.status, node.requests) == (422, [])


@pytest.mark.parametrize(
    "text", [None, "{", "{}", '{"endpoints": [], "token": "t"}', '{"endpoints": ["x"], "token": "t"}']
)
def test_a_bad_cluster_file_is_named(tmp_path, text):
    if text is not None:
        (tmp_path / "cluster.json").write_text(text)
    with pytest.raises(Problem, match=f"Cannot use {tmp_path}"):
        Client.from_file(tmp_path / "cluster.json")


async def test_the_blocking_client_works_from_threads_and_beside_a_running_loop(fakes):
    node = await fakes.coordinator()
    with Client([node.url], "t") as client:
        answers = await asyncio.gather(*(asyncio.to_thread(client.wait, "g/s", wait_s=5) for _ in range(4)))
    assert [answer.state for answer in answers] == ["complete"] * 4


def test_importing_the_package_and_its_commands_loads_nothing_heavy():
    code = "import sys, slicefarm.cli; print(sorted({'numpy', 'h5py', 'aiohttp', 'PIL'} & set(sys.modules)))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "[]"


async def test_while_nothing_is_answered_many_requests_retry_little_more_than_one_would(fakes):
    async def busy(_):
        return problem(503, "unavailable")

    node, loop = await fakes.node(busy), asyncio.get_running_loop()
    async with AsyncClient([node.url], "t") as client:
        polls = asyncio.gather(*(client.status("g/s") for _ in range(100)))
        began = loop.time()
        await asyncio.sleep(1)
        assert len(node.requests) < 110 + 40 * (loop.time() - began)
        node.script = [status("complete") for _ in range(100)]
        assert {each.state for each in await polls} == {"complete"}


async def test_a_reader_that_cannot_reach_a_store_takes_the_other_copy(fakes):
    async def whole(_):
        return packed(IMAGE)

    async def to_the_silent_one(_):
        return web.Response(status=307, headers={"Location": f"{cut.url}/links/a/b", "Slicefarm-Also-At": other.url})

    cut, other = await fakes.node(whole), await fakes.node(whole)
    cut.running.clear()
    async with AsyncClient([(await fakes.node(to_the_silent_one)).url], "t", patience_s=10) as client:
        for _ in range(3):
            assert (await client.slice("g/s", 0)).tobytes() == IMAGE.tobytes()
    assert (len(cut.requests), other.requests) == (1, ["GET /links/a/b"] * 3)


async def test_an_overview_asks_again_for_rows_from_before_the_slices_got_wider(fakes):
    def listing(*sides):
        rows = [{"row": k, "partial": True, "projections": 9, "url": f"{store.url}/{it}"} for k, it in enumerate(sides)]
        return web.json_response({"rows": rows, "missing_rows": [2][len(sides) - 2 :], "assumed": []})

    async def picture(request):
        return web.Response(body=npy(np.ones((int(request.path[1:]),) * 2, np.float32)))

    store, leader = await fakes.node(picture), await fakes.coordinator()
    leader.script = [listing(4, 4), listing(6, 6, 6), listing(6, 6, 6)]
    async with AsyncClient([leader.url], "t") as client:
        assert np.array_equal((await client.overview("g/s")).image, np.ones((3, 6, 6)))
