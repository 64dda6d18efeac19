"""Programs that use the Python client under one name, on real nodes."""

import asyncio
import contextlib
import random
import uuid
from unittest.mock import patch

import pytest

from slicefarm import AsyncClient, Problem
from slicefarm.client.sharing import Sender
from slicefarm.sources.source import read_frame
from tests.detector.test_one_name import FRAMES, PROJECTIONS, REFERENCES, SETTINGS, File, held, interrupted
from tests.system.farm import scan_path
from tests.system.scans import random_scan
from tests.system.test_series import begin, put, random_series
from tests.waiting import eventually

SLOW = SETTINGS.changed({"fps": 0.5})
"""So that a busy machine keeps within its frame intervals."""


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


async def send(client, scan, file, frames, manner, settings=SETTINGS):
    """It goes on after a refusal, and gives their codes."""
    codes = set()

    async def put(frame):
        try:
            await client.put_frame(scan, *frame, read_frame(file, *frame))
        except Problem as problem:
            codes.add(problem.code)

    await client.open(scan, settings)
    await manner(put, frames)
    return codes


@contextlib.asynccontextmanager
async def begun(cluster_file, frames, settings=SETTINGS):
    async with AsyncClient.from_file(cluster_file) as client:
        await interrupted(client, scan := f"senders/{uuid.uuid4().hex}", frames, settings)
        try:
            yield client, scan
        finally:
            await client.delete(scan)


@pytest.mark.parametrize("manner", [all_at_once, one_by_one, by_its_clock])
@pytest.mark.parametrize("differing", [FRAMES, PROJECTIONS], ids=["new flats", "the same flats"])
async def test_a_retake_adds_nothing_and_the_first_sender_resumes(cluster_file, manner, differing):
    async with begun(cluster_file, FRAMES[:80]) as (client, scan):
        assert await send(client, scan, File(differing), FRAMES, manner) == {"conflict"}
        assert await held(client, scan) == File().pixels(FRAMES[:80])
        assert not await send(client, scan, File(), FRAMES[80:], manner)
        assert await held(client, scan) == File().pixels()


@pytest.mark.parametrize("manner", [all_at_once, by_its_clock])
@pytest.mark.parametrize(
    ("saved", "order"),
    [(FRAMES[:80], FRAMES[::-1]), (REFERENCES + PROJECTIONS[1:], PROJECTIONS), (REFERENCES + PROJECTIONS[9:], FRAMES)],
    ids=["backwards", "one missing", "the first few missing"],
)
async def test_a_retake_that_begins_with_the_missing_frames_completes_nothing(cluster_file, manner, saved, order):
    async with begun(cluster_file, saved) as (client, scan):
        assert await send(client, scan, File(PROJECTIONS), order, manner) == {"conflict"}
        assert len(await held(client, scan)) < len(FRAMES)


@pytest.mark.parametrize("manner", [all_at_once, one_by_one])
@pytest.mark.parametrize(
    "rest", [FRAMES[:79:-1], random.Random(0).sample(FRAMES[70:], 85)], ids=["backwards", "shuffled, with repeats"]
)
async def test_one_acquisition_is_resumed_in_any_order(cluster_file, manner, rest):
    async with begun(cluster_file, FRAMES[:80]) as (client, scan):
        assert not await send(client, scan, File(), rest, manner)
        assert await held(client, scan) == File().pixels()


async def test_several_senders_share_a_scan(cluster_file):
    async def share(frames):
        async with AsyncClient.from_file(cluster_file) as own:
            return await send(own, scan, File(), frames, by_its_clock)

    async with begun(cluster_file, REFERENCES) as (client, scan):
        assert not any(await asyncio.gather(*(share(PROJECTIONS[first::3]) for first in range(3))))
        assert await held(client, scan) == File().pixels()


async def test_a_sender_goes_on_once_it_has_sent_the_right_frame_for_a_refused_one(cluster_file):
    async with begun(cluster_file, FRAMES[:80]) as (client, scan):
        assert await send(client, scan, File(FRAMES), FRAMES[79:80], one_by_one) == {"conflict"}
        for frame in FRAMES[79:81]:
            await client.put_frame(scan, *frame, read_frame(File(), *frame))
        assert await held(client, scan) == File().pixels(FRAMES[:81])


async def ending(client, scan):
    with contextlib.suppress(Problem):
        await client.wait(scan, 60)
    return (status := await client.status(scan)).state, status.final_slices


async def test_a_retake_that_awaits_each_frame_and_fills_the_gaps_first_gives_no_slice(cluster_file):
    async with begun(cluster_file, FRAMES[:80], SLOW) as (client, scan):
        assert await send(client, scan, File(PROJECTIONS), FRAMES[::-1], one_by_one, SLOW) == {"conflict"}
        assert await ending(client, scan) == ("failed", 0)
        assert "two acquisitions" in (await client.status(scan)).warnings[0]


@pytest.mark.parametrize("step", [1, -1])
def test_a_retake_over_plain_http_gives_no_slice(farm, step):
    farm.open(scan := random_scan(angles=20, fps=SLOW.fps))
    farm.send(scan, [slot for slot in scan.slots if slot[0] != "projections" or slot[1] < 10])
    farm.ask("PUT", scan_path(scan.name), json=scan.settings)
    for index in range(20)[::step]:
        pixels = (scan.frames["projections"][index] + 1).tobytes()
        reply = farm.ask("PUT", f"{scan_path(scan.name)}/projections/{index}", farm.ingest, data=pixels)
        assert reply.status_code == (409 if index < 10 else 201)
    farm.wait(scan, "failed")
    assert farm.status(scan)["final_slices"] == 0


def test_a_series_that_is_retaken_through_its_refusals_gives_no_mixed_volume(farm):
    begin(farm, series := random_series(30, fps=SLOW.fps, max_projections=30))
    assert put(farm, series, range(6)).ok
    assert farm.declare(series).status_code == 200
    series.frames["projections"] += 1
    assert [put(farm, series, [index]).status_code for index in range(30)] == [409] * 6 + [201] * 24
    eventually(lambda: farm.status(series)["state"] in ("failed", "complete"))
    assert farm.status(series)["final_slices"] == 0


def test_nor_does_a_rerun_that_was_following_it_but_a_later_one_is_made(farm):
    def rerun(name):
        assert farm.ask("PUT", f"{scan_path(series.name)}/reruns/{name.partition('/')[2]}", json={"filter": "hann"}).ok
        return lambda: farm.get(scan_path(name)).json()

    begin(farm, series := random_series(30, fps=SLOW.fps, max_projections=30))
    assert put(farm, series, range(6)).ok
    following = rerun(f"{series.name}-following")
    assert farm.declare(series).status_code == 200
    series.frames["projections"] += 1
    assert [put(farm, series, [index]).status_code for index in range(30)] == [409] * 6 + [201] * 24
    eventually(lambda: following()["state"] in ("failed", "complete"))
    assert (following()["state"], following()["final_slices"]) == ("failed", 0)
    assert "two acquisitions" in following()["warnings"][0]
    later = rerun(f"{series.name}-later")
    eventually(lambda: later()["state"] == "complete")


async def test_two_live_acquisitions_that_meet_give_no_slice(cluster_file):
    async with begun(cluster_file, FRAMES[:20], SLOW) as (first, scan), AsyncClient.from_file(cluster_file) as second:
        await second.open(scan, SLOW)
        await one_by_one(lambda it: first.put_frame(scan, *it, read_frame(File(), *it)), FRAMES[20:90])
        with pytest.raises(Problem, match="Other pixels"):
            await one_by_one(lambda it: second.put_frame(scan, *it, read_frame(File(FRAMES), *it)), FRAMES[::-1])
        assert await ending(first, scan) == ("failed", 0)


async def test_a_stray_client_of_0_9_fails_no_scan(cluster_file):
    async with begun(cluster_file, FRAMES[:80], SLOW) as (first, scan), AsyncClient.from_file(cluster_file) as stray:
        with patch.object(Sender, "put", lambda self, kind, index, send: send({})):
            assert await send(stray, scan, File(FRAMES), PROJECTIONS[:4], all_at_once, SLOW) == {"conflict"}
        await one_by_one(lambda it: first.put_frame(scan, *it, read_frame(File(), *it)), FRAMES[80:])
        assert await ending(first, scan) == ("complete", 2)


@pytest.mark.parametrize(("manner", "step"), [(one_by_one, 1), (one_by_one, -1), (all_at_once, 1)])
async def test_a_retake_by_the_client_of_0_9_gives_no_slice(cluster_file, manner, step):
    async with begun(cluster_file, FRAMES[:80], SLOW) as (first, scan), AsyncClient.from_file(cluster_file) as old:
        with patch.object(Sender, "put", lambda self, kind, index, send: send({})):
            assert await send(old, scan, File(FRAMES), FRAMES[::step], manner, SLOW) == {"conflict"}
        assert await ending(first, scan) == ("failed", 0)


@pytest.mark.parametrize("fps", [0.5, 100])
async def test_one_that_opened_it_empty_tries_its_first_projection_alone(cluster_file, fps):
    async def put(frame):
        with pytest.raises(Problem) as refusal:
            await second.put_frame(scan, *frame, read_frame(File(FRAMES), *frame))
        assert refusal.value.code == "conflict"

    settings = SETTINGS.changed({"fps": fps})
    async with begun(cluster_file, [], settings) as (first, scan), AsyncClient.from_file(cluster_file) as second:
        await second.open(scan, settings)
        await all_at_once(lambda it: first.put_frame(scan, *it, read_frame(File(), *it)), FRAMES[:80])
        await all_at_once(put, PROJECTIONS)
        assert await held(first, scan) == File().pixels(FRAMES[:80])
        await all_at_once(lambda it: first.put_frame(scan, *it, read_frame(File(), *it)), FRAMES[80:])
        assert await ending(first, scan) == ("complete", 2)
        assert await held(first, scan) == File().pixels()


async def ending_if_its_creator_fills_anothers_gaps(cluster_file, settings):
    async def put(frame):
        with contextlib.suppress(Problem):
            await first.put_frame(scan, *frame, read_frame(File(FRAMES), *frame))

    async with begun(cluster_file, [], settings) as (first, scan), AsyncClient.from_file(cluster_file) as second:
        await send(second, scan, File(), FRAMES[:80], all_at_once, settings)
        await all_at_once(put, PROJECTIONS)
        return await ending(first, scan)


async def test_one_that_created_it_owns_up_if_it_fills_anothers_gaps(cluster_file):
    assert await ending_if_its_creator_fills_anothers_gaps(cluster_file, SLOW) == ("failed", 0)


@pytest.mark.parametrize("fps", [0.5, 100])
async def test_two_acquisitions_that_opened_an_empty_scan_give_no_slice(cluster_file, fps):
    async def put(frame):
        with contextlib.suppress(Problem):
            await second.put_frame(scan, *frame, read_frame(File(FRAMES), *frame))

    settings = SETTINGS.changed({"fps": fps})
    async with begun(cluster_file, [], settings) as (first, scan), AsyncClient.from_file(cluster_file) as second:
        await second.open(scan, settings)
        await all_at_once(lambda it: first.put_frame(scan, *it, read_frame(File(), *it)), FRAMES[:80])
        await one_by_one(put, PROJECTIONS[::-1])
        assert await ending(first, scan) == ("failed", 0)


async def test_one_that_opened_it_empty_and_got_nothing_in_fails_no_scan(cluster_file):
    async with begun(cluster_file, [], SLOW) as (first, scan), AsyncClient.from_file(cluster_file) as second:
        await second.open(scan, SLOW)
        await all_at_once(lambda it: first.put_frame(scan, *it, read_frame(File(), *it)), FRAMES[:80])
        puts = [second.put_frame(scan, *it, read_frame(File(FRAMES), *it)) for it in PROJECTIONS[:20]]
        assert {each.code for each in await asyncio.gather(*puts, return_exceptions=True)} == {"conflict"}
        await all_at_once(lambda it: first.put_frame(scan, *it, read_frame(File(), *it)), FRAMES[80:])
        assert await ending(first, scan) == ("complete", 2)


@pytest.mark.parametrize("manner", [all_at_once, by_its_clock])
async def test_one_that_opened_it_empty_adds_no_projection_to_anothers_flats(cluster_file, manner):
    async def put(frame):
        with contextlib.suppress(Problem):
            await second.put_frame(scan, *frame, read_frame(File(FRAMES), *frame))

    async with begun(cluster_file, []) as (first, scan), AsyncClient.from_file(cluster_file) as second:
        await second.open(scan, SETTINGS)
        await all_at_once(lambda it: first.put_frame(scan, *it, read_frame(File(), *it)), REFERENCES)
        await manner(put, FRAMES)
        assert await held(first, scan) == File().pixels(REFERENCES)


def send_two_at_once(farm, fps, they_meet):
    farm.open(scan := random_scan(angles=20, fps=fps))
    farm.ask("PUT", scan_path(scan.name), json=scan.settings)
    farm.send(scan, [slot for slot in scan.slots if slot[0] != "projections"])
    for turn in range(11 if they_meet else 20):
        for take in (turn % 2, 1 - turn % 2):
            index = 19 - turn if take and they_meet else turn
            pixels = (scan.frames["projections"][index] + take).tobytes()
            farm.ask("PUT", f"{scan_path(scan.name)}/projections/{index}", farm.ingest, data=pixels)
    return scan


@pytest.mark.parametrize("fps", [0.5, 100])
def test_two_acquisitions_at_once_over_plain_http_give_no_slice(farm, fps):
    farm.wait(scan := send_two_at_once(farm, fps, they_meet=False), "failed")
    assert farm.status(scan)["final_slices"] == 0


def test_one_sender_of_a_series_may_open_it_again_and_retake_scattered_frames(farm):
    begin(farm, series := random_series(30, fps=SLOW.fps, max_projections=30))
    assert put(farm, series, range(20)).ok and farm.declare(series).status_code == 200 and put(farm, series, [20]).ok
    series.frames["projections"][:20] += 1
    assert {put(farm, series, [index]).status_code for index in (0, 3, 4, 5, 7, 8, 10, 12, 13, 15)} == {409}
    assert put(farm, series, range(21, 30)).ok
    eventually(lambda: farm.status(series)["state"] in ("failed", "complete"))
    assert farm.status(series)["state"] == "complete"
