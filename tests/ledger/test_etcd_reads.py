"""A read takes one write to etcd's log, and still shows only what is current and can no longer be lost."""

import asyncio
import contextlib
import functools
from types import SimpleNamespace

import pytest

from slicefarm.ledger.batching import Batcher
from slicefarm.ledger.etcd.bundles import pack
from slicefarm.ledger.etcd.disk import Disk
from slicefarm.ledger.etcd.gateway import only
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.etcd.layout import CONFIRMING_TICK, TICK, unsealed
from slicefarm.ledger.etcd.replay import SHORT_LOG
from slicefarm.ledger.protocol import Page, Request, Txn
from slicefarm.model.errors import Problem
from tests.ledger.rig import eventually, everything, write_records
from tests.ledger.test_hidden_damage import FOUNDING
from tests.ledger.test_revisions import lone_etcd


def request(caller="reader", floor=0, may_wait_s=0, **txn):
    token = FOUNDING.lineage.token
    return Request(caller=caller, floor=floor, token=token, round=0, may_wait_s=may_wait_s, txn=Txn(**txn))


@pytest.fixture
async def gateway(tmp_path):
    async with lone_etcd(Disk(tmp_path)) as gateway:
        yield gateway


@pytest.fixture
async def member(gateway):
    batcher = Batcher(functools.partial(Keyspace(gateway).apply, founding=FOUNDING))
    running = asyncio.create_task(batcher.run())
    yield SimpleNamespace(apply=lambda request: batcher.submit(request, request.may_wait_s))
    running.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await running


async def revision(gateway):
    return (await gateway.read_own_copy(only(TICK))).header.revision


async def test_reads_share_one_write_and_each_gets_its_own_keys(gateway, member):
    put = {"a/1": b"1", "a/2": b"2", "b": b"3"}
    written = await member.apply(request("writer", put=put))
    before = await revision(gateway)
    asked = [request(read=["b", "absent"]), request("other", page=Page("a/", "a/")), request(read=["a/2"])]
    replies = await asyncio.gather(*map(member.apply, asked))
    assert [reply.values for reply in replies] == [{"b": b"3"}, {"a/1": b"1", "a/2": b"2"}, {"a/2": b"2"}]
    assert {reply.seen for reply in replies} == {written.stamp}
    assert await revision(gateway) == before + 1


async def test_a_write_whose_member_died_before_it_confirmed_it_is_confirmed_before_it_is_shown(gateway, member):
    await member.apply(request("writer", put={"key": b"old"}))
    (bundle,) = pack([request("writer", put={"key": b"new"})])
    unconfirmed = (await Keyspace(gateway).commit(bundle.steps(FOUNDING))).header.revision
    assert (await member.apply(request(read=["key"]))).values == {"key": b"new"}
    last = await gateway.read_own_copy(only(TICK))
    assert CONFIRMING_TICK.unpack(unsealed(last.kvs)[TICK])[1] >= unconfirmed


async def test_many_reads_leave_a_confirmation_where_a_salvage_looks_for_one(gateway, member):
    await member.apply(request("writer", put={"key": b""}))
    for _ in range(SHORT_LOG + 1):
        await member.apply(request(read=["key"]))
    last = await revision(gateway)
    ticks = [await gateway.read_own_copy(only(TICK), revision=last - back) for back in range(SHORT_LOG)]
    assert any(len(unsealed(tick.kvs)[TICK]) == CONFIRMING_TICK.size for tick in ticks)


async def test_a_read_by_a_caller_whose_call_is_lost_raises_the_alarm_for_all_readers(member):
    for asked in (request(floor=FOUNDING.stamp(99), read=["key"]), request("other", read=["key"])):
        with pytest.raises(Problem, match="has lost writes"):
            await member.apply(asked)


async def test_calls_that_may_wait_share_the_next_commit_and_see_its_writes(gateway, member):
    before = await revision(gateway)
    patient = [request(may_wait_s=3600, read=["beat"]), request("store", may_wait_s=3600, put={"frame": b""})]
    read, *_ = await asyncio.gather(*map(member.apply, [*patient, request("leader", put={"beat": b"1"})]))
    assert read.values == {"beat": b"1"}
    assert await revision(gateway) == before + 2


async def test_a_member_without_a_majority_answers_no_read(etcd):
    async with etcd.caller(through=0) as ledger:
        assert await write_records(ledger, "k", 1) == await everything(ledger)
        etcd.kill(1, 2)
        with pytest.raises(Problem):
            await ledger.transact(read=["k0"])


async def test_every_member_reads_each_write_as_soon_as_it_is_acknowledged(etcd):
    async with contextlib.AsyncExitStack() as stack:
        callers = [await stack.enter_async_context(etcd.caller(f"c{it}", through=it)) for it in etcd.members]
        for number in range(30):
            put, writer = {"key": b"%d" % number}, callers[number % 3]
            await eventually(lambda put=put, writer=writer: writer.transact(put=put))
            assert await asyncio.gather(*map(everything, callers)) == [put] * 3
