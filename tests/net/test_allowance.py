import asyncio
import contextlib

import pytest
from hypothesis import given
from hypothesis import strategies as st

from slicefarm.model.errors import Problem
from slicefarm.net.allowance import Allowance


def take_all(stack, allowance, owner, size_bytes=10):
    """As a slow owner does. Returns how much it got."""
    taken = 0
    while allowance.admits(owner, size_bytes):
        stack.enter_context(allowance.holding(owner, size_bytes))
        taken += size_bytes
    return taken


def test_each_greedy_owner_leaves_room_for_the_next_and_all_of_it_comes_back():
    allowance = Allowance(3600)
    for _ in range(2):
        with contextlib.ExitStack() as stack:
            taken = [take_all(stack, allowance, f"g{index}") for index in range(60)]
            assert (taken[:3], min(taken)) == ([1800, 600, 200], 10)
            with pytest.raises(Problem, match="of g0") as refusal, allowance.holding("g0", 10):
                pass
            assert refusal.value.status == 503


def test_a_request_larger_than_the_limit_goes_alone():
    allowance = Allowance(100)
    with allowance.holding("a", 500):
        assert not allowance.admits("a", 1) and not allowance.admits("b", 1)
    assert allowance.admits("b", 500)


@given(st.lists(st.tuples(st.integers(0, 30), st.integers(1, 200))), st.floats(0, 100))
def test_the_limit_is_passed_by_one_request_at_most(requests, ratio):
    allowance, held = Allowance(1000, ratio), 0
    with contextlib.ExitStack() as stack:
        for owner, size_bytes in requests:
            with contextlib.suppress(Problem):
                stack.enter_context(allowance.holding(str(owner), size_bytes))
                assert held < 1000
                held += size_bytes


def test_a_small_container_lowers_the_limit(monkeypatch):
    monkeypatch.setattr("slicefarm.net.allowance.allowed_bytes", lambda: 800e6)
    with (allowance := Allowance()).holding("a", 40_000_000):
        assert allowance.admits("a", 1_000_000) and not allowance.admits("a", 40_000_000)


@pytest.fixture
async def crawl(monkeypatch):
    """Takes all that an owner can get, for requests that never end. Returns how much it then holds."""
    for name, value in {"_CRAWLING_S": 0, "_LOOK_EVERY_S": 0, "_STARVED_FOR_S": 3600}.items():
        monkeypatch.setattr(f"slicefarm.net.allowance.{name}", value)
    allowance, tasks = Allowance(3600), {}

    async def request(owner):
        with contextlib.suppress(Problem), allowance.holding(owner, 10) as hold:
            async with allowance.giving_way(hold):
                await asyncio.Event().wait()

    async def crawl(owner):
        tasks.setdefault(owner, []).extend(asyncio.create_task(request(owner)) for _ in range(200))
        for _ in range(10):
            await asyncio.sleep(0)
        return crawl.held(owner)

    crawl.held = lambda owner: 10 * sum(not task.done() for task in tasks[owner])
    yield crawl
    for each in tasks.values():
        for task in each:
            task.cancel()
        await asyncio.wait(each)


async def test_crawling_requests_are_left_alone_while_nobody_is_starved(crawl):
    assert [await crawl("a"), await crawl("b"), await crawl("b"), crawl.held("a")] == [1800, 600, 600, 1800]


async def test_five_greedy_owners_give_way_to_a_sixth_and_the_greediest_first(crawl):
    for owner in "abcde":
        await crawl(owner)
    held = {owner: crawl.held(owner) for owner in "bcde"}
    assert [await crawl("f") for _ in range(3)][-1] >= 3600 / 16
    assert {owner: crawl.held(owner) for owner in "bcde"} == held
    assert crawl.held("a") > 600


async def test_work_that_holds_nothing_yet_can_wait_for_room():
    async def work():
        await allowance.wait_for_room("a", 400)
        with allowance.holding("a", 400):
            assert not allowance.admits("a", 400)
            await asyncio.sleep(0.01)

    allowance = Allowance(1000)
    await asyncio.gather(*(work() for _ in range(5)))
