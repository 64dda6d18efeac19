"""Several senders under one name, on real nodes."""

import asyncio
import contextlib
import random
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from slicefarm import AsyncClient, Problem
from slicefarm.sources.source import read_frame
from tests.detector.test_one_name import FIRST, FRAMES, PROJECTIONS, REFERENCES, SETTINGS, File, held, interrupted
from tests.simulated import simulated
from tests.system.farm import ACQUISITION, problem_code, scan_path
from tests.system.scans import random_scan
from tests.system.test_series import begin, put, random_series
from tests.waiting import eventually


async def all_at_once(put, frames):
    await asyncio.gather(*map(put, frames))


async def one_by_one(put, frames):
    for frame in frames:
        await put(frame)


async def by_its_clock(put, frames):
    async with asyncio.TaskGroup() as group:
        for frame in frames:
            group.create_task(put(frame))
            await asyncio.sleep(0)


async def put_all(client, scan, file, frames, manner):
    """It goes on after a refusal, and gives their codes."""
    codes = set()

    async def put(frame):
        try:
            await client.put_frame(scan, *frame, read_frame(file, *frame))
        except Problem as problem:
            codes.add(problem.code)

    await manner(put, frames)
    return codes


async def send(client, scan, file, frames, manner, acquisition=None):
    await client.open(scan, SETTINGS, acquisition)
    return await put_all(client, scan, file, frames, manner)


@contextlib.asynccontextmanager
async def begun(cluster_file, frames):
    async with AsyncClient.from_file(cluster_file) as client:
        await interrupted(client, scan := f"senders/{uuid.uuid4().hex}", frames)
        try:
            yield client, scan
        finally:
            await client.delete(scan)


@pytest.mark.parametrize("manner", [all_at_once, one_by_one, by_its_clock])
@pytest.mark.parametrize(
    ("saved", "order", "differing", "name"),
    [
        (FRAMES[:80], FRAMES, FRAMES, None),
        (FRAMES[:80], FRAMES, PROJECTIONS, "retake"),
        (FRAMES[:80], FRAMES[::-1], PROJECTIONS, None),
        (FRAMES[:80], FRAMES[80:], FRAMES, None),
        (FRAMES[:-1], FRAMES[-1:], [], None),
        (REFERENCES + PROJECTIONS[9:], FRAMES, PROJECTIONS, None),
        (REFERENCES, FRAMES, FRAMES, None),
    ],
    ids=["new flats", "the same flats", "backwards", "the gaps", "one gap", "the first few missing", "only flats"],
)
async def test_a_retake_adds_nothing_and_the_first_sender_resumes(cluster_file, manner, saved, order, differing, name):
    async with begun(cluster_file, saved) as (client, scan):
        assert await send(client, scan, File(differing), order, manner, name) == {"conflict"}
        assert await held(client, scan) == File().pixels(saved)
        assert not await send(client, scan, File(), FRAMES, manner, (await client.status(scan)).acquisition)
        assert (await client.wait(scan)).acquisition == FIRST
        assert await held(client, scan) == File().pixels()


async def test_a_retake_that_opens_the_scan_again_after_each_refusal_is_no_resumption(cluster_file):
    async with begun(cluster_file, FRAMES[:80]) as (client, scan):
        for frame in FRAMES[75:90]:
            assert await send(client, scan, File(FRAMES), [frame], one_by_one) == {"conflict"}
        assert await held(client, scan) == File().pixels(FRAMES[:80])


@pytest.mark.parametrize("manner", [all_at_once, one_by_one])
@pytest.mark.parametrize(
    "rest", [FRAMES[:79:-1], random.Random(0).sample(FRAMES[70:], 85)], ids=["backwards", "shuffled, with repeats"]
)
async def test_one_acquisition_is_resumed_in_any_order(cluster_file, manner, rest):
    async with begun(cluster_file, FRAMES[:80]) as (client, scan):
        assert not await send(client, scan, File(), rest, manner, FIRST)
        assert await held(client, scan) == File().pixels()


async def test_several_senders_share_a_scan(cluster_file):
    async def share(frames):
        async with AsyncClient.from_file(cluster_file) as own:
            return await send(own, scan, File(), frames, by_its_clock, "a/b ü")

    async with begun(cluster_file, []) as (client, scan):
        assert not any(await asyncio.gather(*(share(FRAMES[first::3]) for first in range(3))))
        assert await held(client, scan) == File().pixels()


async def test_a_sender_goes_on_once_it_has_sent_the_right_frame_for_a_refused_one(cluster_file):
    async with begun(cluster_file, FRAMES[:80]) as (client, scan):
        assert await put_all(client, scan, File(FRAMES), FRAMES[79:80], one_by_one) == {"conflict"}
        assert not await put_all(client, scan, File(), FRAMES[79:81], one_by_one)
        assert await held(client, scan) == File().pixels(FRAMES[:81])


@pytest.mark.parametrize("manner", [all_at_once, by_its_clock])
async def test_the_first_frame_binds_a_scan_and_not_its_creator(cluster_file, manner):
    async with begun(cluster_file, []) as (creator, scan), AsyncClient.from_file(cluster_file) as second:
        assert not await send(second, scan, File(), FRAMES[:80], manner)
        assert await put_all(creator, scan, File(FRAMES), PROJECTIONS, manner) == {"conflict"}
        assert not await put_all(second, scan, File(), FRAMES[80:], manner)
        assert (await second.wait(scan)).final_slices == 2
        assert await held(second, scan) == File().pixels()


def ingest_of(farm, scan, query="", **named):
    reply = farm.ask("PUT", scan_path(scan.name) + query, json=scan.settings | named)
    assert reply.ok, reply.text
    return reply.json()["ingest"]


def offer(farm, scan, urls, kind, index, take=0):
    pixels, first = (scan.frames[kind][index] + take).tobytes(), (index + take) % len(urls)
    return farm.ask("PUT", f"{scan_path(scan.name)}/{kind}/{index}", urls[first:] + urls[:first], data=pixels)


@pytest.mark.parametrize("step", [1, -1])
@simulated()
def test_a_retake_over_plain_http_adds_nothing(farm, step):
    farm.open(scan := random_scan(angles=20))
    farm.send(scan, scan.slots[:-10])
    urls = ingest_of(farm, scan)
    assert {problem_code(offer(farm, scan, urls, *slot, take=1), 409) for slot in scan.slots[::step]} == {"conflict"}
    assert eventually(lambda: farm.status(scan)["acquisition"], patience_s=2) == ACQUISITION
    assert {farm.put(scan, *slot).status_code for slot in scan.slots[-10:]} == {201}
    farm.check(scan)


@pytest.mark.parametrize("they_meet", [True, False])
def test_of_two_acquisitions_at_once_over_plain_http_one_gets_every_frame(farm, they_meet):
    def send(take):
        slots = scan.slots[:: -1 if take and they_meet else 1]
        with ThreadPoolExecutor(4) as senders:
            return {
                it.status_code for it in senders.map(lambda slot: offer(farm, scan, urls[take], *slot, take), slots)
            }

    scan = random_scan(angles=20)
    urls = ingest_of(farm, scan), ingest_of(farm, scan)
    with ThreadPoolExecutor() as both:
        answers = [statuses - {200} for statuses in both.map(send, range(2))]
    assert sorted(answers, key=min) == [{201}, {409}]
    for kind, index in scan.slots:
        assert offer(farm, scan, urls[won := answers.index({201})], kind, index, won).status_code == 200


def test_a_sender_that_names_nothing_may_repeat_its_requests(farm):
    ingest_of(farm, scan := random_scan())
    urls = ingest_of(farm, scan)
    assert [offer(farm, scan, each, *scan.slots[0]).status_code for each in (urls, urls)] == [201, 200]
    assert offer(farm, scan, ingest_of(farm, scan), *scan.slots[0]).status_code == 200
    assert {offer(farm, scan, urls, *slot).status_code for slot in scan.slots[1:]} == {201}
    farm.check(scan)


def test_a_dry_runs_urls_let_no_second_acquisition_in(farm):
    early = ingest_of(farm, scan := random_scan(), "?dry_run=true")
    farm.open(scan)
    farm.send(scan, scan.slots[:-1])
    for urls in early, ingest_of(farm, scan, "?dry_run=true"):
        assert problem_code(offer(farm, scan, urls, *scan.slots[-1], take=1), 409) == "conflict"
    own = ingest_of(farm, scan, "?dry_run=true", acquisition=ACQUISITION)
    assert offer(farm, scan, own, *scan.slots[-1]).status_code == 201
    farm.check(scan)


def test_frames_at_a_stores_bare_address_are_taken_and_bind_nothing(farm):
    farm.open(scan := random_scan())
    bare = [url.partition("/acquisitions/")[0] for url in ingest_of(farm, scan)]
    assert offer(farm, scan, bare, *scan.slots[0]).status_code == 201
    assert farm.status(scan)["acquisition"] is None
    farm.send(scan, scan.slots[1:-1])
    assert offer(farm, scan, bare, *scan.slots[-1]).status_code == 201
    farm.check(scan)


@pytest.mark.parametrize("name", ["", "a" * 201, 7])
def test_a_name_that_is_no_short_text_is_refused(farm, name):
    reply = farm.ask("PUT", scan_path((scan := random_scan()).name), json=scan.settings | {"acquisition": name})
    assert problem_code(reply, 422) == "invalid" and "acquisition" in reply.text


def test_a_series_that_is_retaken_in_large_batches_gets_nothing_and_nor_does_its_rerun(farm):
    begin(farm, series := random_series(30, max_projections=30))
    assert put(farm, series, range(6)).ok
    assert farm.ask("PUT", f"{scan_path(series.name)}/reruns/{series.name.partition('/')[2]}-again", json={}).ok
    own, farm.ingest = farm.ingest, ingest_of(farm, series)
    series.frames["projections"] += 1
    assert {put(farm, series, batch).status_code for batch in (range(16), range(16, 30), [29])} == {409}
    series.frames["projections"] -= 1
    farm.ingest = own
    assert {put(farm, series, [index]).status_code for index in range(6, 30)} == {201}
    for name in series.name, f"{series.name}-again":
        eventually(lambda name=name: farm.get(scan_path(name)).json()["state"] == "complete")


def test_one_sender_of_a_series_may_open_it_again_and_retake_scattered_frames(farm):
    begin(farm, series := random_series(30, max_projections=30))
    assert put(farm, series, range(20)).ok and farm.declare(series).status_code == 200 and put(farm, series, [20]).ok
    series.frames["projections"][:20] += 1
    assert {put(farm, series, [index]).status_code for index in (0, 3, 4, 5, 7, 8, 10, 12, 13, 15)} == {409}
    assert put(farm, series, range(21, 30)).ok
    farm.wait(series)
