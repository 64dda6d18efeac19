import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from slicefarm.model.errors import unavailable
from slicefarm.model.membership import Membership
from slicefarm.net.greeter import Greeter


async def test_a_peer_is_out_of_reach_only_while_greetings_keep_failing_and_it_is_not_down(monkeypatch):
    clock, is_down, answers, asked = Mock(return_value=0.0), Mock(return_value=False), asyncio.Queue(), asyncio.Queue()

    rests, wakes = asyncio.Queue(), asyncio.Queue()

    async def greet(_):
        asked.put_nowait(None)
        if not await answers.get():
            raise unavailable("No answer.")

    async def is_reached_after(took_s, is_answered=False):
        clock.return_value += took_s
        answers.put_nowait(is_answered)
        await asyncio.wait_for(rests.get(), 20)
        outcome = "s0" in greeter.reached
        clock.return_value += 0.6
        wakes.put_nowait(None)
        await asyncio.wait_for(asked.get(), 20)
        return outcome

    async def rest(*_):
        rests.put_nowait(None)
        await wakes.get()

    monkeypatch.setattr("slicefarm.net.greeter.time", Mock(monotonic=clock))
    monkeypatch.setattr("slicefarm.net.greeter.Bell", lambda: Mock(wait=rest))
    greeter = Greeter(["s0"], greet, is_down)
    greeting = asyncio.create_task(greeter.keep_greeting(Membership([]), lambda: ["s0"], every_s=0.5))
    await asked.get()
    assert not greeter.answering
    assert await is_reached_after(600)  # It was paused.
    assert not await is_reached_after(1)
    assert await is_reached_after(1, is_answered=True) and greeter.answering == {"s0"}
    assert [await is_reached_after(0.4) for _ in range(3)] == [True, True, False] and not greeter.answering
    is_down.side_effect = [True, True, False]
    assert await is_reached_after(1)
    greeting.cancel()


async def test_a_peer_that_was_down_is_greeted_as_soon_as_it_is_back_however_seldom_greetings_are():
    is_down, asked = Mock(return_value=False), asyncio.Queue()
    greeter = Greeter(["s0"], asked.put, is_down)
    greeting = asyncio.create_task(greeter.keep_greeting(Membership([]), lambda: ["s0"], every_s=3600))
    await asked.get()
    assert greeter.answering == {"s0"}
    is_down.return_value = True
    assert not greeter.answering
    await asyncio.sleep(0.05)
    is_down.return_value = False
    await asyncio.wait_for(asked.get(), 1)
    assert greeter.answering == {"s0"}
    greeting.cancel()


@pytest.mark.parametrize(("peers", "greeted"), [(32, 32), (100, 8)])
async def test_one_of_a_crowd_greets_only_a_few_of_many_peers_and_blames_no_other(peers, greeted):
    names, greet = [f"s{number}" for number in range(peers)], AsyncMock(side_effect=unavailable("No answer."))
    greeter = Greeter(names, greet)
    greeting = asyncio.create_task(greeter.keep_greeting_some(Membership([]), lambda: names))
    await asyncio.sleep(5)
    greeting.cancel()
    asked = {call.args[0] for call in greet.call_args_list}
    assert len(asked) == greeted and greeter.reached == greeter.answering == set(names) - asked


@pytest.mark.parametrize("fate", ["silent", "slow", "refusing"])
async def test_only_a_peer_that_falls_silent_under_a_request_is_shunned_and_only_until_it_answers(fate):
    async def greet(_):
        if now == "silent":
            await asyncio.sleep(2)
            raise unavailable("No answer.") from TimeoutError()
        if now == "refusing":
            raise unavailable("Connection refused.")

    now, greeter = "sound", Greeter(["s0"], greet)
    greeting = asyncio.create_task(greeter.keep_greeting(Membership([]), lambda: ["s0"], every_s=600))
    await asyncio.sleep(1)
    now = fate
    greeter.expect_answer("s0")
    await asyncio.sleep(2.6)
    assert greeter.unreached == ({"s0"} if fate == "silent" else set())
    now = "sound"
    await asyncio.sleep(4)
    assert not greeter.unreached and greeter.answering == greeter.reached == {"s0"}
    greeting.cancel()
