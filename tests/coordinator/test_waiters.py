import asyncio

from slicefarm.coordinator.waiters import TOPICS_A_TURN, Waiters

CROWD = [f"w{n}" for n in range(10 * TOPICS_A_TURN)]


async def waiting(waiters, topics, woken):
    async def wait(topic):
        await waiters.wait(topic, 600)
        woken.append(topic)

    tasks = [asyncio.create_task(wait(topic)) for topic in topics]
    await asyncio.sleep(0)
    return tasks


async def test_a_crowd_is_woken_in_order_and_other_work_gets_in_between():
    waiters, woken = Waiters(), []
    tasks = await waiting(waiters, CROWD, woken)
    for topic in CROWD:
        waiters.wake(topic)
    await asyncio.sleep(0)
    assert woken == CROWD[:TOPICS_A_TURN]
    await asyncio.gather(*tasks)
    assert woken == CROWD


async def test_a_waiter_that_leaves_before_its_turn_holds_up_nobody():
    waiters, woken = Waiters(), []
    tasks = await waiting(waiters, CROWD, woken)
    for topic in CROWD:
        waiters.wake(topic)
    tasks.pop(-2).cancel()
    await asyncio.gather(*tasks)
    assert woken == CROWD[:-2] + CROWD[-1:]


async def test_news_reaches_all_who_wait_for_it_and_nobody_else():
    waiters, woken = Waiters(), []
    waiters.wake("other")
    *tasks, other = await waiting(waiters, ["row", "row", "other"], woken)
    waiters.wake("row")
    await asyncio.gather(*tasks)
    await waiters.wait("other", 0)
    assert woken == ["row", "row"]
    waiters.wake_all()
    await other
    assert woken == ["row", "row", "other"]


async def test_a_crowd_that_calls_at_once_is_heard_in_order_and_other_work_gets_in_between():
    async def call(name):
        await waiters.take_turn()
        heard.append(name)

    waiters, heard = Waiters(), []
    tasks = [asyncio.create_task(call(name)) for name in CROWD]
    await asyncio.sleep(0)
    assert heard == CROWD[:TOPICS_A_TURN]
    await asyncio.gather(*tasks)
    assert heard == CROWD
