import asyncio
import gc
import threading
import weakref

import numpy as np
import pytest

from slicefarm.net.threads import Threads


async def test_waiting_work_goes_by_rank_and_is_never_begun_once_its_caller_has_left():
    done, go_on = [], threading.Event()
    with Threads(1) as threads:
        first = asyncio.create_task(threads.run(go_on.wait))
        others = {rank: asyncio.create_task(threads.run(lambda r=rank: done.append(r), rank)) for rank in (3, 1, 0, 2)}
        await asyncio.sleep(0)
        others[1].cancel()
        go_on.set()
        await asyncio.wait([first, *others.values()])
    assert done == [0, 2, 3]


async def test_closing_leaves_nobody_waiting():
    with Threads(1) as threads:
        begun, waiting = (asyncio.create_task(threads.run(lambda: 7)) for _ in range(2))
        await asyncio.sleep(0)
    await asyncio.wait([begun, waiting])
    assert begun.result() == 7 and waiting.cancelled()


@pytest.mark.parametrize("fails", [False, True])
async def test_the_bytes_of_ended_work_are_freed_without_a_collection(fails):
    async def work_on(body):
        with Threads(1) as threads:
            try:
                return await threads.run(lambda: len(body) // (not fails))
            except ZeroDivisionError:
                return 0

    gc.disable()
    try:
        working, body = work_on(array := np.empty(9)), weakref.ref(array)
        del array
        assert await working == 9 * (not fails)
        await asyncio.sleep(0)
        assert body() is None
    finally:
        gc.enable()


@pytest.mark.parametrize(("is_calm", "took_s", "is_here"), [(1, 0.002, True), (0, 0.002, False), (1, 1, False)])
async def test_brief_work_stays_on_the_loop_only_while_the_process_is_calm(monkeypatch, is_calm, took_s, is_here):
    monkeypatch.setattr("slicefarm.net.threads.is_calm", lambda: is_calm)
    with Threads(1) as threads:
        assert (await threads.run_briefly(threading.get_ident, took_s) == threading.get_ident()) == is_here
