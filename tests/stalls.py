"""A plugin that stops each test's event loop a few times, as a crowded machine does: pytest -p tests.stalls"""

import asyncio
import itertools
import random
import select

import pytest


@pytest.fixture(autouse=True)
def _stalls(request):
    chance, turns, run_once = random.Random(request.node.name), itertools.count(), asyncio.BaseEventLoop._run_once
    stalls_s = {round(3000 ** chance.uniform(0.2, 1)): chance.uniform(0.3, 2) for _ in range(6)}

    def turn(loop):
        select.select([], [], [], stalls_s.get(next(turns), 0))
        run_once(loop)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(asyncio.BaseEventLoop, "_run_once", turn)
        yield
