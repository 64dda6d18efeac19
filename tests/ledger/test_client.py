"""Which member a caller turns to, with stand-ins for the members."""

import asyncio
import contextlib

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from slicefarm.ledger.client import Ledger
from slicefarm.ledger.mark import Mark
from slicefarm.ledger.protocol import Applied
from slicefarm.model.errors import Problem
from slicefarm.net.server import message_response


@contextlib.asynccontextmanager
async def caller_of(member, names):
    app = web.Application()
    app.router.add_route("*", "/{name}/{path}", member)
    async with TestServer(app) as server, aiohttp.ClientSession() as session:
        yield Ledger(session, [str(server.make_url(f"/{name}")) for name in names], "caller", Mark())


@pytest.mark.parametrize("silent", ["a", "b", "c"])
async def test_no_retry_is_spent_on_a_silent_member_while_the_others_elect_a_leader(silent, monkeypatch):
    monkeypatch.setattr("slicefarm.ledger.client._RETRY_FOR_S", 60)
    attempts = []

    async def member(request):
        name, is_attempt = request.match_info["name"], request.match_info["path"] == "txn"
        attempts.extend([name] * is_attempt)
        if name == silent:
            await asyncio.Event().wait()
        if is_attempt and len(attempts) < 8:
            return web.Response(status=503)
        return message_response(Applied(1, True, {"key": b"value"}))

    async with caller_of(member, "abc") as ledger:
        assert (await ledger.transact(read=["key"])).values == {"key": b"value"}
    assert set(attempts[1:]) == set("abc") - {silent}


async def test_a_call_fails_after_a_few_pings_when_every_member_is_silent():
    pings = []

    async def member(request):
        pings.extend([request.path] * request.path.endswith("ping"))
        await asyncio.Event().wait()

    async with caller_of(member, "abcde") as ledger:
        with pytest.raises(Problem, match="cannot be reached"):
            await ledger.transact(read=["key"])
    assert len(pings) <= 12


async def test_a_slow_ledger_gets_a_long_attempt_even_if_the_time_went_on_pings(monkeypatch):
    monkeypatch.setattr("slicefarm.ledger.client._RETRY_FOR_S", 0.55)
    monkeypatch.setattr("slicefarm.ledger.client._ELECTION_OVER_S", 0.5)
    monkeypatch.setattr("slicefarm.ledger.client._LONG_ATTEMPT_S", 60)

    async def member(_):
        await asyncio.sleep(0.6)
        return message_response(Applied(1, True, {}))

    async with caller_of(member, "abc") as ledger:
        assert (await ledger.transact()).succeeded
