import asyncio
import functools
import json
import os
import time

import psutil
import pytest

from slicefarm import AsyncClient, Problem
from slicefarm.detector.children import run_in_children
from slicefarm.detector.prepared import PreparedFrames
from slicefarm.detector.schedule import Share, schedule
from slicefarm.detector.simulation import Simulation, open_and_stream, run_senders
from slicefarm.detector.submission import send_file
from slicefarm.model.scan import scan_name
from slicefarm.sources.source import read_frame
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings
from tests.client.fakes import problem

SOURCE = SyntheticScan(synthetic_settings(rows=2, columns=8, angles=197, flats=2, darks=1, fps=500), seed=4)
EXPOSURES = schedule(SOURCE.settings, Share())
FRAMES = {f"/v1/scans/g/s/{kind}/{i}": read_frame(SOURCE, kind, i).tobytes() for kind, i, _ in EXPOSURES}


@pytest.fixture
async def store(fakes):
    store = await fakes.store()
    store.settings = SOURCE.settings
    return store


@pytest.fixture
async def coordinator(fakes, store):
    return await fakes.coordinator([store.url])


@pytest.fixture
async def client(coordinator):
    async with AsyncClient([coordinator.url], "t") as client:
        yield client


def streaming(client, start_at, read=None):
    read = read or functools.partial(read_frame, SOURCE)
    return asyncio.create_task(open_and_stream(client, "g/s", SOURCE.settings, EXPOSURES, read, start_at, "a"))


async def test_no_frame_goes_before_it_is_due(client, store):
    deliveries = await streaming(client, time.time() + 0.2)
    assert store.bodies == FRAMES
    assert all(acknowledged_s >= due_s for due_s, acknowledged_s in deliveries)


async def test_the_clock_runs_on_through_an_outage_while_memory_stays_bounded(client, store, monkeypatch):
    monkeypatch.setattr("slicefarm.detector.stream._SMALL_FRAMES", 64)  # This scan has fewer than a sender holds.
    held = []

    def read(kind, index):
        held.append((kind, index))
        return read_frame(SOURCE, kind, index)

    store.running.clear()
    sending = streaming(client, time.time(), read)
    await asyncio.sleep(1)
    assert len(held) <= 64
    store.script = [problem(503, "unavailable") for _ in range(100)]
    store.running.set()
    deliveries = await sending
    assert store.bodies == FRAMES
    assert sorted(due_s for due_s, _ in deliveries) == [k / 500 for k in range(200)]
    assert min(acknowledged_s - due_s for due_s, acknowledged_s in deliveries) > 0.5


async def test_a_sender_holds_at_most_512_small_frames_through_an_outage(client, store):
    source = SyntheticScan(synthetic_settings(rows=2, columns=8, angles=797, flats=2, darks=1, fps=2000), seed=4)
    store.settings, held = source.settings, []

    def read(kind, index):
        held.append((kind, index))
        return read_frame(source, kind, index)

    store.running.clear()
    exposures = schedule(source.settings, Share())
    sending = asyncio.create_task(open_and_stream(client, "g/s", source.settings, exposures, read, time.time(), "a"))
    await asyncio.sleep(1)
    assert len(held) <= 512
    store.running.set()
    assert len(await sending) == len(store.bodies) == 800


async def test_one_refused_frame_stops_every_stream(client, store):
    store.script = [problem(409, "conflict")]
    with pytest.raises(Problem, match="conflict"):
        await streaming(client, time.time() + 0.1)
    await asyncio.sleep(0.6)
    assert len(store.bodies) < len(FRAMES)


async def test_a_file_waits_out_a_full_cluster_and_says_why(client, coordinator, store, caplog):
    coordinator.script = [problem(429, "overloaded", retry_after_s=0.01) for _ in range(2)]
    await send_file(client, "g/s", SOURCE)
    assert store.bodies == FRAMES
    assert caplog.text.count("Refused as overloaded") == 2
    assert json.loads(coordinator.bodies["/v1/scans/g/s"])["deadline_s"] >= 3600


async def test_a_file_that_could_never_fit_is_refused_at_once(client, coordinator, store):
    coordinator.script = [problem(429, "overloaded", retry_after_s=60, waiting_may_help=False)]
    with pytest.raises(Problem, match="overloaded"):
        await send_file(client, "g/s", SOURCE)
    assert not store.bodies


async def test_several_sender_processes_send_one_scan(coordinator, store, tmp_path):
    (tmp_path / "cluster.json").write_text(json.dumps({"endpoints": [coordinator.url], "token": "t"}))
    simulation = Simulation(cluster=tmp_path / "cluster.json", scan="g/s", settings=SOURCE.settings, seed=SOURCE.seed)
    _, deliveries = await asyncio.to_thread(run_senders, simulation, [Share(number, 3) for number in range(3)])
    assert (store.bodies, len(deliveries)) == (FRAMES, len(FRAMES))


def test_frames_prepared_by_several_processes_are_the_scans_own():
    settings = synthetic_settings(rows=1024, columns=1024, angles=70, flats=2, darks=1)
    exposures, source = schedule(settings, Share(1, 2)), SyntheticScan(settings, seed=5)
    frames = PreparedFrames(settings, exposures)
    frames.fill(source.seed, cores=2)
    assert all((frames.read(kind, i) == read_frame(source, kind, i)).all() for kind, i, _ in exposures)


@pytest.mark.parametrize(
    ("failing", "words"), [(functools.partial(scan_name, "", ""), "name"), (functools.partial(os._exit, 1), "died")]
)
def test_a_child_that_fails_ends_the_others(failing, words):
    def running():
        return {child.pid for child in psutil.Process().children() if "spawn_main" in " ".join(child.cmdline())}

    before = running()
    with pytest.raises(Problem, match=words):
        run_in_children([functools.partial(time.sleep, 1000), failing])
    assert running() == before
