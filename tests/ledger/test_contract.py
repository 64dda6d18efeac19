"""What both back ends promise."""

import asyncio
import functools
import os
import uuid

import aiohttp
import pytest

from slicefarm.ledger.client import Outcome
from slicefarm.ledger.protocol import MAX_BYTES, MAX_KEYS, PAGE_KEYS, Applied, Reply, Request, Superseded, Txn
from slicefarm.model.blocks import Block
from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import Problem
from tests.ledger.rig import eventually, running_rig


@pytest.fixture(scope="module", params=[1, 3], ids=["sqlite", "etcd"])
def rig(request, tmp_path_factory):
    with running_rig(tmp_path_factory.mktemp("ledger"), request.param, host="localhost") as rig:
        yield rig


@pytest.fixture
async def ledger(rig):
    await rig.serving()
    async with rig.caller(uuid.uuid4().hex) as ledger:
        await eventually(lambda: ledger.transact(delete_prefixes=[""]))
        yield ledger


async def test_a_transaction_reads_its_own_writes_and_leaves_out_absent_keys(ledger):
    outcome = await ledger.transact(put={"a": b"1", "empty": b""}, read=["a", "empty", "absent", "a"])
    assert outcome == Outcome(True, {"a": b"1", "empty": b""})


@pytest.mark.parametrize(
    "expect", [{"a": None}, {"a": b"2"}, {"a": b""}, {"absent": b""}, {"empty": None}, {"a": b"1", "absent": b"1"}]
)
async def test_a_false_expectation_writes_nothing_and_still_reads(ledger, expect):
    before = {"a": b"1", "empty": b"", "dir/x": b"x"}
    await ledger.transact(put=before)
    outcome = await ledger.transact(expect=expect, put={"a": b"9", "b": b"9"}, delete_prefixes=["dir/"], read=["a"])
    assert outcome == Outcome(False, {"a": b"1"})
    assert await ledger.read_prefix("") == before


async def test_true_expectations_let_every_write_through(ledger):
    await ledger.transact(put={"a": b"1", "empty": b"", "dir/x": b"x", "dir/y/z": b"z", "dir": b"d", "dir0": b"d"})
    await ledger.transact(
        expect={"a": b"1", "empty": b"", "absent": None}, put={"a": b"2"}, delete_prefixes=["dir/", "dir/y/"]
    )
    assert await ledger.read_prefix("") == {"a": b"2", "empty": b"", "dir": b"d", "dir0": b"d"}


async def test_any_text_is_a_key(ledger):
    keys = ["", "\0", "a\0b", "a%", "a_", "é", "\uffff", "\U0010ffff", "\U0010ffff/x", "../alarm", "alarm", "k" * 5000]
    records = {key: os.urandom(8) for key in keys}
    await ledger.transact(put=records)
    for prefix in keys:
        assert await ledger.read_prefix(prefix) == {k: v for k, v in records.items() if k.startswith(prefix)}


@pytest.mark.parametrize("count", [PAGE_KEYS, 2 * PAGE_KEYS + 1])
async def test_a_prefix_is_read_whole_across_pages(ledger, count):
    records = {f"p/{index}": b"%d" % index for index in range(count)}
    await ledger.transact(put=records | {"p": b"", "p0": b""})
    assert await ledger.read_prefix("p/") == records


async def test_large_values_come_in_small_pages(ledger, monkeypatch):
    records, sizes, apply = {f"p/{index}": os.urandom(100_000) for index in range(60)}, [], ledger._apply
    await eventually(lambda: ledger.transact(put=records))

    async def measured(*call):
        sizes.append(sum(map(len, (applied := await apply(*call)).values.values())))
        return applied

    monkeypatch.setattr(ledger, "_apply", measured)
    assert await ledger.read_prefix("p/") == records
    assert max(sizes) < 2e6


async def test_a_transaction_holds_a_thousand_puts_and_four_mebibytes(ledger):
    records = {f"big/{index}": os.urandom(4200) for index in range(1000)}
    outcome = await eventually(lambda: ledger.transact(expect=dict.fromkeys(records), put=records, read=list(records)))
    assert outcome.values == records


@pytest.mark.parametrize(
    "txn",
    [
        {"put": {"a": bytes(MAX_BYTES + 1)}},
        {"put": dict.fromkeys(map(str, range(MAX_KEYS + 1)), b"")},
        {"put": {"a/b": b""}, "delete_prefixes": ["a/"]},
        {"put": {"\ud800": b""}},
    ],
)
async def test_a_transaction_beyond_the_limits_is_refused(ledger, txn):
    with pytest.raises(Problem) as refusal:
        await ledger.transact(**txn)
    assert refusal.value.status == 422
    assert await ledger.read_prefix("") == {}


async def test_racing_callers_agree_on_one_winner_for_each_key(rig, ledger):
    keys = [f"race/{index}" for index in range(30)]

    async def compete(name, member):
        async with rig.caller(name, through=member) as rival:

            async def claim(key):
                return await eventually(
                    lambda: rival.transact(expect={key: None}, put={key: name.encode()}, read=[key])
                )

            return {
                key: value for each in await asyncio.gather(*map(claim, keys)) for key, value in each.values.items()
            }

    views = await asyncio.gather(*(compete(f"rival-{index}", index % len(rig.members)) for index in range(6)))
    winners = await ledger.read_prefix("race/")
    assert set(winners) == set(keys)
    assert views == [winners] * 6


async def test_cancelled_calls_do_not_disturb_the_others(ledger):
    calls = [asyncio.create_task(ledger.transact(put={f"k{index}": b"v"})) for index in range(40)]
    for doomed in calls[::2]:
        await asyncio.sleep(0.001)
        doomed.cancel()
    await asyncio.wait(calls)
    assert all(survivor.result().succeeded for survivor in calls[1::2])
    assert set(await ledger.read_prefix("k")) >= {f"k{index}" for index in range(1, 40, 2)}


async def test_an_attempt_that_was_given_up_cannot_land_after_its_retry(rig, ledger):
    def attempt(round_, value):
        return rig.post(0, "/txn", Request(caller="slow", floor=0, round=round_, txn=Txn(put={"k": value})), Reply)

    assert isinstance(await attempt(17, b"new"), Applied)
    assert await attempt(16, b"late") == Superseded(17)
    assert await ledger.read_prefix("k") == {"k": b"new"}
    async with rig.caller("slow") as restarted:
        assert (await restarted.transact(put={"k": b"next"})).succeeded


@pytest.mark.parametrize("path", ["/txn", "/status", "/seats/add", "/seats/remove", "/seats/promote"])
async def test_only_the_node_token_is_let_in(rig, ledger, path):
    operator = {"Authorization": f"Bearer {Credentials(rig.config.secret).operator_token}"}
    async with aiohttp.ClientSession() as session:
        for headers in ({}, operator):
            async with session.post(rig.config.ledgers[0].url + path, headers=headers) as response:
                assert response.status == 401


async def test_concurrent_transactions_that_overlap_act_as_if_one_at_a_time(rig, ledger):
    async def claim_if_other_is_free(caller, mine, other):
        outcome = await caller.transact(expect={other: None}, put={mine: b"claimed"}, read=[mine])
        return mine in outcome.values

    async with rig.caller("second") as second:
        pairs = [
            asyncio.gather(
                claim_if_other_is_free(ledger, f"left{index}", f"right{index}"),
                claim_if_other_is_free(second, f"right{index}", f"left{index}"),
                second.transact(put={"shared": b"%d" % index}),
                ledger.transact(delete_prefixes=["shared"]),
            )
            for index in range(10)
        ]
        assert [left + right for left, right, *_ in await asyncio.gather(*pairs)] == [1] * 10


async def test_overlapping_additions_through_every_member_agree_on_one_winner_for_each_entry(rig, ledger):
    await ledger.transact(put={"open": b"yes"})

    async def add(number):
        name, lasting = uuid.uuid4().hex, {}
        async with rig.caller(name, through=number % len(rig.config.ledgers)) as caller:
            for first in range(number, 30, 4):
                entries = dict.fromkeys(range(first, first + 4), name.encode())
                _, before = caller.last_call
                taken = await eventually(functools.partial(caller.add, {"block": entries}, {"open": b"yes"}))
                assert caller.last_call[1] > before, "Only its stamp lets a caller show that this write was lost."
                lasting |= entries | taken.get("block", {})
        return lasting

    told = await asyncio.gather(*map(add, range(6)))
    assert await ledger.add({"block": {99: b""}}, {"open": b"no"}) is None
    block = Block.decode((await ledger.read_prefix("block"))["block"]).entries
    assert block.keys() == set(range(33)) and all(lasting.items() <= block.items() for lasting in told)
