import asyncio
import time

import pytest

from slicefarm.client.homes import IngestUrls
from slicefarm.client.ingest import Ingest
from slicefarm.model.api import Accepted
from slicefarm.model.errors import Problem, unavailable


async def outrun(stragglers, *plans):
    """How many attempts were begun. Each takes so many seconds, and fails if that is negative."""

    async def attempt(_):
        await asyncio.sleep(abs(plan := left.pop(0)))
        if plan < 0:
            raise unavailable("Refused.")

    left = list(plans)
    await stragglers.ask(["a", "b"], attempt, 1 << 20, patience_s=0)
    return len(plans) - len(left)


@pytest.fixture
async def stragglers():
    learnt = Ingest(None, None)._hedger
    for _ in range(32):
        await outrun(learnt, 0)
    return learnt


@pytest.mark.parametrize(("plans", "begun"), [((0.01, 0), 1), ((60, 0), 2), ((0.4, -0.01), 2), ((-0.3, 0.3), 2)])
async def test_a_straggler_is_sent_again_and_either_answer_will_do(stragglers, plans, begun):
    began_s, tasks = time.monotonic(), asyncio.all_tasks()
    assert await outrun(stragglers, *plans) == begun
    assert time.monotonic() - began_s < 1 and asyncio.all_tasks() == tasks


@pytest.mark.parametrize("plans", [(-0.01, -0.01), (-0.3, -0.01)])
async def test_it_fails_once_no_attempt_is_left(stragglers, plans):
    with pytest.raises(Problem, match="Refused"):
        await outrun(stragglers, *plans)


async def test_stores_that_are_all_slow_get_little_more_to_do(stragglers):
    assert sum(await asyncio.gather(*(outrun(stragglers, 0.8, 0.8) for _ in range(200)))) <= 204


def test_a_run_of_frames_leaves_a_store_that_does_not_keep_up():
    urls = IngestUrls(Accepted(["a", "b"], preferred=2), None)
    turns = [("ab", True), ("ba", True), ("ba", False)]
    assert [urls.in_turn([*order], 1, lambda _, does=does: does)[0] for order, does in turns] == ["a", "a", "b"]
