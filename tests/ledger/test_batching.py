import asyncio

import pytest

from slicefarm.ledger.batching import Batcher
from slicefarm.net.loops import run_together


async def test_a_step_begins_when_the_first_wait_is_over_and_takes_all_who_wait():
    now, steps = asyncio.get_running_loop().time, []

    async def step(items):
        steps.append((now() - began, items))
        return items

    async def submit_all():
        assert await asyncio.gather(batcher.submit("late", 9), batcher.submit("soon", 2)) == ["late", "soon"]
        await batcher.submit("at once")

    batcher, began = Batcher(step), now()
    await run_together(batcher.run(), submit_all())
    assert steps == [(pytest.approx(2, abs=0.1), ["soon", "late"]), (pytest.approx(2, abs=0.1), ["at once"])]
