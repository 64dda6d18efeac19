"""A plugin that holds up each test's loop and threads, as a crowded machine does: pytest -p tests.stalls

STALLS=N in the environment chooses other moments.
"""

import asyncio
import concurrent.futures.thread
import itertools
import os
import random
import select

import pytest

from tests import clocks


def _chance(request):
    return random.Random(request.node.name + os.getenv("STALLS", ""))


@pytest.fixture(autouse=True)
def _late_threads(request):
    """Half of the first jobs begin late, and fewer of the later ones. The clock takes them to wait for a core."""
    chance, jobs, waiting = _chance(request), itertools.count(), list[object]()
    run, others_are_busy = concurrent.futures.thread._WorkItem.run, clocks._others_are_busy

    def run_late(job, *arguments):
        if chance.random() < 5 / (10 + next(jobs)):
            waiting.append(job)
            select.select([], [], [], chance.uniform(0.005, 0.08))
            waiting.remove(job)
        run(job, *arguments)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(concurrent.futures.thread._WorkItem, "run", run_late)
        patch.setattr(clocks, "_others_are_busy", lambda: bool(waiting) or others_are_busy())
        yield


@pytest.fixture(autouse=True)
def _stalls(request):
    chance, turns, run_once = _chance(request), itertools.count(), asyncio.BaseEventLoop._run_once
    stalls_s = {round(3000 ** chance.uniform(0.2, 1)): chance.uniform(0.3, 2) for _ in range(6)}

    def turn(loop):
        select.select([], [], [], stalls_s.get(next(turns), 0))
        run_once(loop)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(asyncio.BaseEventLoop, "_run_once", turn)
        yield
