import asyncio
import collections
import types

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from slicefarm.model.errors import Problem
from slicefarm.net import turns
from slicefarm.net.server import GROUP
from slicefarm.net.turns import Turns


@pytest.fixture
def clock(monkeypatch):
    """Work takes only the time that a test adds."""
    clock = types.SimpleNamespace(now_s=0.0, thread_time=lambda: clock.now_s, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(turns, "time", clock)
    monkeypatch.setattr("slicefarm.net.cores.time", clock)
    return clock


def working(clock, step_s, steps, done=None, name=None):
    async def work():
        for _ in range(steps):
            clock.now_s += step_s
            await asyncio.sleep(0)
        if done is not None:
            done.append(name)

    return work


@pytest.mark.parametrize("groups", [1, 3, 10])
async def test_however_many_requests_wait_a_turn_of_the_loop_stays_short(clock, groups):
    shared, longest_s = Turns(), 0.0
    crowd = asyncio.gather(*(shared.run(str(k % groups), working(clock, 1e-4, 3)) for k in range(2000)))
    while not crowd.done():
        before_s = clock.now_s
        await asyncio.sleep(0)
        longest_s = max(longest_s, clock.now_s - before_s)
    assert clock.now_s == pytest.approx(0.6) and longest_s < 0.005


async def test_a_group_s_requests_end_in_order_and_its_dear_ones_do_not_hold_up_another_s(clock):
    shared, done = Turns(), []
    dear = [shared.run("a", working(clock, 0.02, 2, done, k)) for k in range(8)]
    await asyncio.gather(*dear, shared.run("b", working(clock, 1e-4, 5, done, "cheap")))
    assert done == ["cheap", *range(8)]


async def test_a_request_that_waited_too_long_is_refused_before_it_begins(clock):
    shared, done = Turns(), []
    requests = [asyncio.create_task(shared.run("a", working(clock, 0.003, 1, done, k))) for k in range(2)]
    await asyncio.sleep(0)
    clock.now_s += 2
    first, second = await asyncio.gather(*requests, return_exceptions=True)
    assert (done, first, second.status) == ([0], None, 503)


async def test_errors_time_limits_and_cancellations_reach_a_request_also_while_it_waits(clock):
    shared, ended = Turns(), []

    async def endless(limit_s):
        try:
            async with asyncio.timeout(limit_s):
                await working(clock, 0.003, 10**9)()
        except TimeoutError:
            raise Problem(409, "late", "") from None
        finally:
            ended.append(limit_s)

    with pytest.raises(Problem) as caught:
        await shared.run("a", lambda: endless(0.001))
    assert caught.value.code == "late"
    given_up = asyncio.create_task(shared.run("b", lambda: endless(None)))
    await asyncio.sleep(0.001)
    given_up.cancel()
    await asyncio.wait([given_up])
    assert given_up.cancelled() and ended == [0.001, None]
    await shared.run("b", working(clock, 0, 1))


async def test_polls_that_wait_together_share_an_answer_that_was_begun_after_they_came():
    shared, begun, going_on = Turns(), [], asyncio.Event()

    async def handler(request):
        begun.append(request.path_qs)
        number = len(begun)
        await going_on.wait()
        return web.Response(text=str(number))

    def ask(path, group="g"):
        (request := make_mocked_request("GET", path))[GROUP] = group
        return asyncio.create_task(shared(request, handler))

    leaving, *early = [ask("/v1/scans/g/a") for _ in range(50)]
    await asyncio.sleep(0)
    leaving.cancel()
    await asyncio.sleep(0.05)
    others = [ask("/v1/scans/g/a"), ask("/v1/scans/g/a", None), ask("/v1/scans/g/b")]
    others += [ask(path) for path in 2 * ["/v1/scans/g/a?wait=1", "/v1/scans/g/a/slices/0"]]
    await asyncio.sleep(0.05)
    going_on.set()
    assert {answer.text for answer in await asyncio.gather(*early)} == {"1"}
    assert sorted(answer.text for answer in await asyncio.gather(*others)) == list("2345678")


async def test_a_poll_does_not_get_the_refusal_of_another_token_of_its_group():
    shared, asked = Turns(), []

    async def passing_on(request):
        asked.append(token := request.headers["Authorization"])
        return web.Response(status=401 if token == "Bearer revoked" else 200)

    def ask(token):
        (request := make_mocked_request("GET", "/v1/scans/g/a", {"Authorization": f"Bearer {token}"}))[GROUP] = "g"
        return shared(request, passing_on)

    answers = await asyncio.gather(*map(ask, 2 * ["revoked", "main"]))
    assert [answer.status for answer in answers] == [401, 200, 401, 200]
    assert len(asked) == 2


async def test_the_long_steps_of_many_groups_leave_the_loop_turns_for_a_write_between_them(clock):
    shared, turns_after = Turns(), collections.Counter()
    crowd = asyncio.gather(*(shared.run(group, working(clock, 1, 1)) for group in "abcd"))
    while not crowd.done():
        turns_after[clock.now_s] += 1
        await asyncio.sleep(0)
    assert min(turns_after[steps] for steps in (1, 2, 3)) > 20


async def test_a_declaration_does_not_wait_behind_the_readers_of_its_group(clock):
    shared, done = Turns(), []

    def ask(method, path):
        (request := make_mocked_request(method, path))[GROUP] = "g"
        return shared(request, lambda _: working(clock, 0.001, 2, done, method)())

    await asyncio.gather(*(ask("GET", "/v1/scans/g/a/slices/0") for _ in range(200)), ask("PUT", "/v1/scans/g/b"))
    assert done.index("PUT") < 10
