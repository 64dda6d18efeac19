"""Simulated threads, clocks and deaths, and that a seed repeats."""

import asyncio
import logging
import os
import secrets
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from checker.sim.cluster import run_on
from checker.sim.kernel import Process, kernel
from checker.sim.launch import first_difference, simulate
from checker.sim.network import network
from tests.simulated import simulated

LOCK = threading.Lock()


def start(name, main):
    (process := Process(name, network.machine(name))).start(main)
    return process


@simulated()
async def test_a_thread_that_hangs_holds_up_only_those_who_wait_for_it():
    freed = threading.Event()
    with ThreadPoolExecutor(2) as pool:
        hung = asyncio.wrap_future(pool.submit(freed.wait))
        await asyncio.wrap_future(pool.submit(time.sleep, 3600))
        assert 3600 < kernel.now < 3601 and not hung.done()
        freed.set()
        assert await hung


@simulated()
async def test_a_killed_process_tidies_nothing_up_and_its_locks_are_its_own():
    steps = []

    def main():
        try:
            with LOCK:
                steps.append("began")
                time.sleep(2)
        finally:
            steps.append("tidied")

    one, _ = start("one", main), start("other", main)
    await asyncio.sleep(1)
    assert steps == ["began"] * 2
    one.kill()
    await asyncio.sleep(5)
    assert steps == ["began", "began", "tidied"]


@simulated()
async def test_a_paused_process_runs_late():
    woken = []
    process = start("sleeper", lambda: (time.sleep(2), woken.append(kernel.now)))
    await asyncio.sleep(1)
    process.pause()
    await asyncio.sleep(9)
    process.resume()
    await asyncio.sleep(1)
    assert woken == [pytest.approx(10, abs=0.1)]


@simulated()
async def test_machines_have_clocks_and_processes_have_chance_of_their_own():
    async def look():
        return time.monotonic() - kernel.now, time.time() - kernel.now, secrets.token_hex()

    one, other, again = [await run_on(machine, "looker", look) for machine in ("one", "other", "one")]
    assert abs(one[0] - other[0]) > 1 and abs(one[1] - other[1]) > 0.001
    assert again[:2] == pytest.approx(one[:2], abs=1e-5) and again[2] != one[2]


async def race():
    order = []
    with ThreadPoolExecutor(3) as pool:
        await asyncio.gather(*(asyncio.wrap_future(pool.submit(order.append, job)) for job in range(3)))
    kernel.note(str(order))


def test_seeds_run_threads_in_different_orders():
    orders = {outcome.story[0].split(maxsplit=1)[1] for outcome in simulate(range(40), f"{__name__}:race")}
    assert len(orders) >= 3


async def go_wrong():
    async def fail():
        _in_a_cycle = asyncio.current_task()
        raise KeyError("a task's")

    match kernel.seed:
        case 0:
            raise KeyError("the scenario's")
        case 1:
            start("node", lambda: {}["a node's"])
        case 2:
            threading.Thread(target=lambda: {}["a thread's"]).start()
        case 3:
            asyncio.get_running_loop().call_soon(lambda: {}["a callback's"])
        case 4:
            asyncio.create_task(fail())  # noqa: RUF006
        case 5:
            logging.getLogger("slicefarm").error("It failed.", exc_info=KeyError("a logged"))
        case 6:
            await asyncio.Event().wait()
    await asyncio.sleep(1)


def test_every_unhandled_error_fails_its_seed():
    causes = "the scenario's", "a node's", "a thread's", "a callback's", "a task's", "a logged", "has not ended"
    *failed, sound = simulate(range(8), f"{__name__}:go_wrong", jobs=2)
    assert not sound.failures
    for outcome, cause in zip(failed, causes, strict=True):
        assert cause in outcome.told() and outcome.told().startswith(f"seed {outcome.seed} FAILED")


async def hash_things():
    async def idle():
        pass

    class_of = {Hashed(): number for number in range(50)}
    tasks = {asyncio.create_task(idle()): number for number in range(50)}
    records = {(None, str(number)): number for number in range(50)}
    structs = {Struct(number): number for number in range(50)}
    kernel.note(str([[each[key] for key in set(each)] for each in (class_of, tasks, records, structs)]))
    await asyncio.wait(tasks)


class Hashed:
    pass


class Struct(msgspec.Struct, frozen=True):
    number: int


def test_sets_have_the_same_order_in_every_process():
    assert first_difference(0, f"{__name__}:hash_things") is None


async def leak():
    kernel.note("The same.")
    kernel.note(f"Process {os.getpid()}.")


def test_the_first_difference_between_two_runs_is_shown():
    *before, one, other = first_difference(0, f"{__name__}:leak").splitlines()
    assert "The same." in before[-1] and "Process" in one and "Process" in other
