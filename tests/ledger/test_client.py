"""Which member a caller turns to, with stand-ins for the members."""

import asyncio
import contextlib
import functools
import tempfile
import threading
import time
from pathlib import Path

import pytest
from aiohttp import web

from slicefarm.ledger.client import Ledger
from slicefarm.ledger.marks import kept_mark
from slicefarm.ledger.protocol import Applied, foreign_mark
from slicefarm.model.errors import Problem, unavailable
from slicefarm.net.calls import open_session
from slicefarm.net.loops import run_together
from slicefarm.net.rpc import RPC_PATH, serve_rpc
from slicefarm.net.turns import Turns
from tests.net.listener import Listener


@contextlib.asynccontextmanager
async def caller_of(member, names, connections=None):
    """`member` gets its name, and whether the call is an attempt and not a ping."""

    async def answer(name, path, _):
        applied = await member(name, path == "/txn")
        return applied if path == "/txn" else None

    async def rpc(request):
        if connections is not None:
            connections.append(request.match_info["name"])
        return await serve_rpc(request, functools.partial(answer, request.match_info["name"]))

    with tempfile.TemporaryDirectory() as folder:
        async with (
            Listener(web.get("/members/{name}" + RPC_PATH, rpc)) as server,
            open_session("token") as session,
            kept_mark(Path(folder, "mark"), "caller") as mark,
        ):
            urls = [f"{server.url}/members/{name}" for name in names]
            async with contextlib.aclosing(Ledger(session, urls, "caller", mark)) as ledger:
                yield ledger


@pytest.mark.parametrize("silent", ["a", "b", "c"])
async def test_no_retry_is_spent_on_a_silent_member_while_the_others_elect_a_leader(silent, monkeypatch):
    monkeypatch.setattr("slicefarm.ledger.client._RETRY_FOR_S", 60)
    attempts = []

    async def member(name, is_attempt):
        attempts.extend([name] * is_attempt)
        if name == silent:
            await asyncio.Event().wait()
        if is_attempt and len(attempts) < 8:
            raise unavailable("No leader.")
        return Applied(1, "token", True, {"key": b"value"})

    async with caller_of(member, "abc") as ledger:
        assert (await ledger.transact(read=["key"])).values == {"key": b"value"}
    assert set(attempts[1:]) == set("abc") - {silent}


async def test_a_call_fails_after_a_few_pings_when_every_member_is_silent():
    pings = []

    async def member(name, is_attempt):
        pings.extend([name] * (not is_attempt))
        await asyncio.Event().wait()

    async with caller_of(member, "abcde") as ledger:
        with pytest.raises(Problem, match="cannot be reached"):
            await ledger.transact(read=["key"])
    assert len(pings) <= 12


async def test_a_slow_ledger_gets_a_long_attempt_even_if_the_time_went_on_pings(monkeypatch):
    monkeypatch.setattr("slicefarm.ledger.client._RETRY_FOR_S", 0.55)
    monkeypatch.setattr("slicefarm.ledger.client._ELECTION_OVER_S", 0.5)
    monkeypatch.setattr("slicefarm.ledger.client._LONG_ATTEMPT_S", 60)

    async def member(*_):
        await asyncio.sleep(0.6)
        return Applied(1, "token", True, {})

    async with caller_of(member, "abc") as ledger:
        assert (await ledger.transact()).succeeded


async def test_a_crowd_that_retries_through_an_election_opens_one_connection_a_member(monkeypatch):
    monkeypatch.setattr("slicefarm.ledger.client._RETRY_FOR_S", 60)
    attempts, connections = [], []

    async def member(name, is_attempt):
        attempts.extend([name] * is_attempt)
        if is_attempt and len(attempts) <= 120:
            await asyncio.Event().wait()
        return Applied(1, "token", True, {})

    async with caller_of(member, "abc", connections) as ledger:
        assert all(outcome.succeeded for outcome in await asyncio.gather(*(ledger.transact() for _ in range(40))))
    assert len(connections) == len(set(connections)) > 1


async def test_calls_for_a_group_s_requests_hold_up_neither_the_node_s_own_nor_another_group_s():
    attempts, release, turns = [], asyncio.Event(), Turns()

    async def member(*_):
        attempts.append(None)
        if len(attempts) <= 4:
            await release.wait()
        return Applied(1, "token", True, {})

    async with caller_of(member, "a") as ledger:
        read = functools.partial(ledger.transact, read=["key"])
        crowd = asyncio.gather(*(turns.run("a", read) for _ in range(200)))
        while len(attempts) < 4:
            await asyncio.sleep(0.001)
        await asyncio.gather(read(), turns.run("b", read))
        assert len(attempts) == 6
        release.set()
        await crowd


@pytest.mark.parametrize("refusing", ["a", "ab", "abc"])
async def test_a_member_on_another_secret_counts_as_down(refusing):
    async def member(name, _):
        if name in refusing:
            raise Problem(401, "unauthorized", f"{name} goes by another secret.")
        return Applied(1, "token", True, {})

    async with caller_of(member, "abc") as ledger:
        if refusing != "abc":
            assert (await ledger.transact()).succeeded
        else:
            with pytest.raises(Problem, match="another secret") as refusal:
                await ledger.transact()
            assert refusal.value.status == 503


async def test_a_loop_is_stopped_for_as_long_as_the_caller_s_mark_is_refused():
    refusals, running = [], asyncio.Queue()

    async def member(*_):
        if refusals:
            raise refusals[0]
        return Applied(1, "token", True, {})

    async def loop():
        try:
            running.put_nowait(True)
            await asyncio.Event().wait()
        finally:
            running.put_nowait(False)

    async with caller_of(member, "a") as ledger, asyncio.TaskGroup() as tasks:
        both = tasks.create_task(run_together(ledger.run_unless_refused(loop), ledger.keep_checking_mark()))
        assert await running.get()
        refusals.append(foreign_mark("caller"))
        assert not await running.get()
        refusals.clear()
        assert await running.get()
        both.cancel()


async def test_a_member_whose_answers_are_of_an_earlier_release_is_passed_over():
    async def member(name, _):
        without_token = {"type": "Applied", "stamp": 1, "succeeded": True, "values": {}}
        return without_token if name == "a" else Applied(1, "token", True, {})

    async with caller_of(member, "abc") as ledger:
        assert (await ledger.transact()).succeeded


async def test_an_addition_that_queues_at_a_serving_member_is_not_taken_to_another():
    attempts = []

    async def member(name, is_attempt):
        attempts.extend([name] * is_attempt)
        await asyncio.sleep(5 * (len(attempts) == 1))
        return Applied(1, "token", True, {})

    async with caller_of(member, "abc") as ledger:
        assert await ledger.add({"block": {0: b"record"}}, {}) == {}
    assert set(attempts) == {"a"}


@pytest.mark.parametrize("answers_pings", [False, True])
@pytest.mark.parametrize("serves_s", [0, 3])
async def test_an_addition_soon_leaves_a_member_that_serves_no_more(answers_pings, serves_s):
    attempts, began_s = [], time.monotonic()

    async def member(name, is_attempt):
        attempts.extend([name] * is_attempt)
        is_stuck = len(attempts) == 1 or time.monotonic() - began_s > serves_s
        if name == "a" and is_stuck and (is_attempt or not answers_pings):
            await asyncio.Event().wait()
        return Applied(1, "token", True, {})

    async with caller_of(member, "abc") as ledger:
        assert await ledger.add({"block": {0: b"record"}}, {}) == {}
        assert time.monotonic() - began_s < serves_s + 1.5


async def test_no_write_is_confirmed_while_the_callers_mark_waits_for_its_disk(monkeypatch):
    stamps, is_free = iter(range(1, 9)), threading.Event()

    async def member(*_):
        return Applied(next(stamps), "token", True, {})

    monkeypatch.setattr("slicefarm.ledger.marks.overwrite_file", lambda *_: is_free.wait(60))
    monkeypatch.setattr("slicefarm.ledger.marks._DISK_HANGS_AFTER_S", 0)
    async with caller_of(member, "a") as ledger:
        try:
            with pytest.raises(Problem, match="slow to save"):
                await ledger.transact(put={"key": b"value"})
            assert ledger.disk_hangs and (await ledger.transact(read=["key"])).succeeded
        finally:
            is_free.set()
        monkeypatch.setattr("slicefarm.ledger.marks._DISK_HANGS_AFTER_S", 60)
        while ledger.disk_hangs:
            await asyncio.sleep(0.01)
        assert (await ledger.transact(put={"key": b"value"})).succeeded
