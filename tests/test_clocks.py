"""The virtual time of asynchronous tests."""

import asyncio
import hashlib
import select
import subprocess
import threading
import time

import pytest


def stall(seconds):
    select.select([], [], [], seconds)


async def test_a_stall_of_the_process_takes_no_time():
    async with asyncio.timeout(0.1) as limit:
        stall(0.3)
        await asyncio.sleep(0.01)
    assert not limit.expired()


async def test_a_thread_that_computes_takes_little_time():
    began_s, real_s = time.monotonic(), time.perf_counter()
    await asyncio.to_thread(hashlib.pbkdf2_hmac, "sha256", b"a", b"b", 2_000_000)
    assert time.monotonic() - began_s < (time.perf_counter() - real_s) / 4


async def test_a_step_that_computes_for_long_in_the_loop_runs_into_the_timeout():
    with pytest.raises(TimeoutError):
        async with asyncio.timeout(0.5):
            until_s = time.thread_time() + 0.7
            while time.thread_time() < until_s:
                time.monotonic()
            await asyncio.sleep(0.01)


async def test_a_thread_that_hangs_runs_into_the_timeout():
    released = threading.Event()
    with pytest.raises(TimeoutError):
        async with asyncio.timeout(0.05):
            await asyncio.to_thread(released.wait)
    released.set()


async def test_a_sleep_in_any_thread_takes_its_time():
    began_s = time.monotonic()
    time.sleep(0.05)
    await asyncio.to_thread(time.sleep, 0.05)
    assert time.monotonic() - began_s >= 0.1


async def test_time_is_real_once_another_process_has_started():
    subprocess.run(["true"], check=True)
    began_s = time.monotonic()
    stall(0.1)
    assert time.monotonic() - began_s >= 0.1
