import asyncio
import contextlib
import multiprocessing
import signal
import threading

import numpy as np
import pytest

from slicefarm import AsyncClient, Client, Problem
from tests.client.fakes import SETTINGS, problem

FRAME = np.arange(8, dtype="<u2").reshape(2, 4)


@contextlib.asynccontextmanager
async def opened(fakes, ingest_urls):
    async with AsyncClient([(await fakes.coordinator(ingest_urls)).url], "t") as client:
        await client.open("g/s", SETTINGS)
        yield client


@pytest.mark.parametrize("together", [False, True])
async def test_frames_are_spread_evenly(fakes, together, monkeypatch):
    monkeypatch.setattr("slicefarm.client.ingest._SMALL_BYTES", 0)
    stores = [await fakes.store() for _ in range(3)]
    async with opened(fakes, [store.url for store in stores]) as client:
        puts = [client.put_frame("g/s", "projections", index, FRAME) for index in range(30)]
        for batch in [puts] if together else [[put] for put in puts]:
            await asyncio.gather(*batch)
    assert min(len(store.requests) for store in stores) >= 8


async def test_small_frames_share_a_request_and_go_alone_to_find_which_is_at_fault(fakes):
    store = await fakes.store()
    async with opened(fakes, [store.url]) as client:
        await asyncio.gather(*(client.put_frame("g/s", "projections", index, FRAME + index) for index in range(70)))
        assert store.bodies == {f"/v1/scans/g/s/projections/{n}": (FRAME + n).tobytes() for n in range(70)}
        assert len(store.requests) == 2
        store.script = [problem(409, "conflict"), problem(409, "conflict")]
        puts = (client.put_frame("g/s", "flats", index, FRAME) for index in range(3))
        outcomes = await asyncio.gather(*puts, return_exceptions=True)
    assert sorted(map(bool, outcomes)) == [False, False, True]


async def test_dead_and_paused_stores_are_passed_over_and_then_avoided(fakes):
    paused, good = await fakes.store(), await fakes.store()
    paused.running.clear()
    async with opened(fakes, [fakes.dead_url(), paused.url, good.url]) as client, asyncio.timeout(20):
        for index in range(40):
            await client.put_frame("g/s", "projections", index, FRAME)
    assert len(good.bodies) == 40
    assert 1 <= len(paused.requests) <= 3


async def test_a_paused_store_gets_no_more_frames_until_it_answers_again(fakes):
    paused, good = await fakes.store(), await fakes.store()
    paused.running.clear()
    async with opened(fakes, [paused.url, good.url]) as client:
        for index in range(40):  # For longer than a store is avoided after one failure.
            await client.put_frame("g/s", "projections", index, FRAME)
            await asyncio.sleep(0.1)
        assert sum(request.startswith("PUT") for request in paused.requests) == 1
        paused.running.set()
        async with asyncio.timeout(20):
            while FRAME.tobytes() not in paused.bodies.values():
                await client.put_frame("g/s", "flats", 0, FRAME)


async def test_a_store_that_refused_is_asked_again_while_another_is_paused(fakes):
    paused, busy = await fakes.store(), await fakes.store()
    paused.running.clear()
    busy.script = [problem(503, "unavailable")]
    async with opened(fakes, [paused.url, busy.url]) as client, asyncio.timeout(20):  # An attempt times out at 30.
        await client.put_frame("g/s", "flats", 0, FRAME)
    assert busy.bodies == {"/v1/scans/g/s/flats/0": FRAME.tobytes()}


async def test_a_conflict_is_raised_and_not_taken_elsewhere(fakes):
    first, second = await fakes.store(), await fakes.store()
    first.script, second.script = [problem(409, "conflict")], [problem(409, "conflict")]  # Either may be asked.
    async with opened(fakes, [first.url, second.url]) as client:
        with pytest.raises(Problem, match="conflict"):
            await client.put_frame("g/s", "flats", 0, FRAME)
    assert len(first.requests + second.requests) == 1


@pytest.mark.parametrize("pixels", [FRAME.astype(">u2"), np.asfortranarray(FRAME)])
async def test_pixels_go_out_little_endian_and_row_by_row(fakes, pixels):
    store = await fakes.store()
    async with opened(fakes, [store.url]) as client:
        await client.put_frame("g/s", "darks", 0, pixels)
    assert list(store.bodies.values()) == [FRAME.tobytes()]


@pytest.mark.parametrize(("scan", "pixels"), [("g/s", FRAME.T), ("g/s", FRAME.astype("i2")), ("g/unopened", FRAME)])
async def test_mistakes_that_a_store_could_not_see_are_refused(fakes, scan, pixels):
    store = await fakes.store()
    async with opened(fakes, [store.url]) as client:
        with pytest.raises(Problem) as caught:
            await client.put_frame(scan, "darks", 0, pixels)
    assert (caught.value.status, store.requests) == (422, [])


async def test_senders_do_not_all_begin_with_the_same_store(fakes):
    stores = [await fakes.store() for _ in range(8)]
    for index in range(12):
        async with opened(fakes, [store.url for store in stores]) as client:
            await client.put_frame("g/s", "projections", index, FRAME)
    assert sum(bool(store.bodies) for store in stores) > 1


async def test_a_cancelled_put_never_reads_its_buffer_again(fakes):
    store, buffer = await fakes.store(), FRAME.copy()
    async with opened(fakes, [store.url]) as client:
        puts = [asyncio.create_task(client.put_frame("g/s", "flats", *put)) for put in enumerate([FRAME, buffer])]
        await asyncio.sleep(0)  # Both are in one batch, which has not left.
        puts[1].cancel()
        buffer[:] = 999
        await puts[0]
    assert set(store.bodies.values()) == {FRAME.tobytes()}


def test_a_call_is_over_when_ctrl_c_reaches_its_caller(request):
    over, inherited = [], signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job ignores it.
    request.addfinalizer(lambda: signal.signal(signal.SIGINT, inherited))

    async def work(_):
        try:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
            await asyncio.sleep(60)
        finally:
            await asyncio.sleep(0.2)
            over.append(True)

    async def later(client):
        await asyncio.sleep(0.2)
        await work(client)

    with Client(["http://127.0.0.1:1"], "t") as client:
        with pytest.raises(KeyboardInterrupt):
            client.run(later)
        assert over


def test_a_call_that_comes_while_the_client_closes_is_refused(monkeypatch):
    def call():
        with pytest.raises(Problem, match="closed"):
            client.run(lambda _: asyncio.sleep(3600))
        refused.set()

    async def close_slowly(self):
        threading.Thread(target=call, daemon=True).start()
        await asyncio.to_thread(refused.wait, 20)
        await close(self)

    refused, close, client = threading.Event(), AsyncClient.close, Client(["http://127.0.0.1:1"], "t")
    monkeypatch.setattr(AsyncClient, "close", close_slowly)
    client.close()
    assert refused.is_set()


@pytest.mark.timeout(60)
@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_client_refuses_calls_that_could_never_be_answered():
    def in_a_child():
        with client, pytest.raises(Problem, match="another process"):
            client.status("g/s")

    async def in_a_callback(_):
        with pytest.raises(Problem, match="callback"):
            client.status("g/s")

    with Client(["http://127.0.0.1:1"], "t", patience_s=0) as client:
        (child := multiprocessing.get_context("fork").Process(target=in_a_child, daemon=True)).start()
        child.join(30)
        child.kill()
        assert child.exitcode == 0
        client.run(in_a_callback)
