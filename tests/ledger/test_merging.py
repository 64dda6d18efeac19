"""Additions to blocks, at members that share a back end which is slow, reorders and loses answers."""

import asyncio
import contextlib
import random

import pytest

from slicefarm.ledger.merging import Merger
from slicefarm.ledger.protocol import Admitted, Applied, Request, Superseded, Txn
from slicefarm.model.acquisitions import QUERY
from slicefarm.model.blocks import Block
from slicefarm.model.errors import Problem, unavailable


class BackEnd:
    def __init__(self):
        self.values, self.applied, self.chance, self.losing = {}, [], random.Random(0), 0
        self.most_wait_s, self.written_at = 0, {}

    async def apply(self, request):
        await asyncio.sleep(self.chance.uniform(0, self.most_wait_s))
        if request.token != "now":
            return Admitted("now")
        if request.round < 0:
            return Superseded(0)
        self.applied.append(txn := request.txn)
        if succeeded := all(self.values.get(key) == value for key, value in txn.expect.items()):
            self.values |= txn.put
            for key, value in (each for each in txn.put.items() if each[0] != "claimed"):
                self.written_at = {(key, n): len(self.applied) for n in Block.decode(value).entries} | self.written_at
        if self.chance.random() < self.losing:
            raise unavailable("The answer is lost.")
        return Applied(len(self.applied), "now", succeeded, {k: self.values[k] for k in txn.read if k in self.values})

    def entries(self, key="b"):
        return Block.decode(self.values.get(key)).entries


@pytest.fixture
def back_end():
    return BackEnd()


@pytest.fixture
async def members(back_end):
    mergers = [Merger(back_end.apply, place) for place in range(3)]
    running = [asyncio.create_task(merger.run()) for merger in mergers]
    for place, merger in enumerate(mergers):
        await merger.apply(adding({0: b""}, f"first-{place}"))
    back_end.applied.clear()
    yield mergers
    for task in running:
        task.cancel()


def adding(entries, key="b", expect=(), claim=None, **fields):
    txn = Txn(add={key: entries}, expect=dict(expect), claim={"claimed": claim} if claim else {})
    return Request(**{"caller": "store", "floor": 0, "round": 0, "token": "now", "txn": txn} | fields)


async def test_many_callers_share_one_write_of_a_block_and_the_first_of_each_entry_wins(back_end, members):
    for first in 0, 10:
        requests = [adding({n: b"mine", n + 1: b"next"}) for n in range(first, first + 10)]
        replies = await asyncio.gather(*map(members[0].apply, requests))
    assert [reply.taken for reply in replies] == [{"b": {n: b"next"}} for n in range(10, 20)]
    assert back_end.entries() == {0: b"mine"} | dict.fromkeys(range(1, 21), b"next")
    assert sum(txn != Txn() for txn in back_end.applied) == 2


@pytest.mark.parametrize("order", [1, -1])
async def test_a_caller_that_is_refused_adds_nothing_and_holds_up_no_other(back_end, members, order):
    back_end.values["open"] = b"yes"
    requests = [
        adding({0: b""}, expect={"open": b"no"}),
        adding({1: b""}, expect={"open": b"yes"}),
        adding({2: b""}, expect={"open": b"yes", "ended": b"no"}),
        adding({3: b""}, token="from another history"),
        adding({4: b""}),
    ]
    replies = (await asyncio.gather(*map(members[0].apply, requests[::order])))[::order]
    assert [getattr(reply, "succeeded", None) for reply in replies] == [False, True, False, None, True]
    assert back_end.entries().keys() == {1, 4}


async def test_another_request_carries_the_write_if_the_first_is_superseded(back_end, members):
    late, other = await asyncio.gather(*map(members[0].apply, [adding({0: b"a"}, round=-1), adding({0: b"b"})]))
    assert (late, other.taken, back_end.entries()) == (Superseded(0), {}, {0: b"b"})


async def test_no_answer_rests_on_a_remembered_block(back_end, members):
    await members[0].apply(adding({0: b"a"}))
    del back_end.values["b"]
    assert (await members[0].apply(adding({0: b"b"}))).taken == {}
    assert back_end.entries() == {0: b"b"}


async def test_callers_are_pointed_only_to_an_earlier_member_that_is_seen_to_serve(members):
    turns = [0, 1, 0, 1, 2, 1]
    replies = [await members[place].apply(adding({n: b""})) for n, place in enumerate(turns)]
    assert [reply.rival for reply in replies] == [None, None, None, 0, None, None]


@pytest.mark.parametrize("seed", range(10))
async def test_each_entry_has_one_winner_for_ever_and_every_stamp_covers_it(back_end, members, seed):
    back_end.chance, back_end.losing, back_end.most_wait_s = (chance := random.Random(seed)), 0.05, 0.01
    told = []

    async def store(name):
        for turn in range(30):
            key, first = f"b{chance.randrange(4)}", chance.randrange(200)
            entries = dict.fromkeys(range(first, first + chance.randint(1, 5)), f"{name} {turn}".encode())
            try:
                reply = await chance.choice(members).apply(adding(entries, key))
            except Problem:
                continue
            told.extend((key, n, value, reply.stamp) for n, value in (entries | reply.taken.get(key, {})).items())

    await asyncio.gather(*map(store, range(8)))
    assert len(told) > 400
    for key, number, value, stamp in told:
        assert back_end.entries(key)[number] == value and stamp >= back_end.written_at[key, number]


async def test_a_flood_is_gathered_for_longer_and_only_then_do_other_writes_wait_for_it(back_end):
    waits_s = []

    async def apply(request):
        waits_s.append(request.may_wait_s)
        return await back_end.apply(request)

    async def wait_s(**txn):
        await member.apply(adding({}, txn=Txn(**txn)))
        return waits_s[-1]

    running, beat = asyncio.create_task((member := Merger(apply, 0, 0.01)).run()), {"leader": Block().encode()}
    assert (await member.apply(adding({0: b""}))).gathers_s == 0.01
    assert await wait_s(put=beat) == 0
    gathers_s = (await member.apply(adding(dict.fromkeys(range(64), b""), may_wait_s=1))).gathers_s
    assert waits_s[-1] == 0
    assert 0.01 < gathers_s < await wait_s(put=beat) < 0.1
    assert await wait_s(read=["leader"]) == 0
    await asyncio.sleep(0.1)
    assert await wait_s(put=beat) == 0
    running.cancel()


@pytest.fixture
def short_memory(monkeypatch):
    monkeypatch.setattr("slicefarm.ledger.merging._REMEMBERED_S", 0.05)


async def test_a_member_forgets_idle_blocks_and_their_entries_still_win(short_memory, back_end, members):
    await members[0].apply(adding({0: b"first"}))
    await asyncio.sleep(0.1)
    back_end.applied.clear()
    assert (await members[0].apply(adding({0: b"late", 1: b"new"}))).taken == {"b": {0: b"first"}}
    assert back_end.applied[0].expect == {"b": None}
    assert back_end.entries() == {0: b"first", 1: b"new"}


async def test_a_write_that_etcd_has_dropped_holds_up_the_next_additions_only_briefly(back_end, members):
    back_end.most_wait_s = 1e6
    dropped = asyncio.create_task(members[0].apply(adding({0: b""}, replicated=True)))
    await asyncio.sleep(0.1)
    back_end.most_wait_s = 0
    async with asyncio.timeout(2.5):
        assert (await members[0].apply(adding({1: b""}, replicated=True))).succeeded
    with pytest.raises(Problem, match="not answered"):
        await dropped


@pytest.mark.parametrize("seed", range(20))
async def test_of_callers_that_claim_one_key_only_those_with_the_winning_value_add_anything(back_end, members, seed):
    async def add(number):
        await asyncio.sleep(back_end.chance.uniform(0, 0.02))
        request = adding({number: (own := b"%d" % (number % 4))}, f"b{number % 2}", claim=own)
        while True:
            with contextlib.suppress(Problem):
                return (await members[number % 3].apply(request)).succeeded

    back_end.chance, back_end.most_wait_s, back_end.losing = random.Random(seed), 0.01, 0.1
    succeeded = await asyncio.gather(*map(add, range(24)))
    own = range(int(won := back_end.values["claimed"]), 24, 4)
    assert back_end.entries("b0") | back_end.entries("b1") == dict.fromkeys(own, won)
    assert succeeded == [number in own for number in range(24)]


async def test_a_claim_costs_no_transaction_of_its_own_however_long_its_scan_lasts(back_end, members):
    for number in range(10):
        assert (await members[0].apply(adding({number: b""}, claim=b"a"))).succeeded
        await asyncio.sleep(10)
    assert len(back_end.applied) == 10


async def test_a_claim_wipes_a_query_off_its_own_value_alone(back_end, members):
    await members[0].apply(adding({0: b""}, claim=b"a"))
    back_end.values["claimed"] = queried = b"a" + QUERY + b"1"
    assert not (await members[1].apply(adding({1: b""}, claim=b"b"))).succeeded
    assert back_end.values["claimed"] == queried
    assert (await members[0].apply(adding({1: b""}, claim=b"a"))).succeeded
    assert back_end.values["claimed"] == b"a"


async def test_no_refusal_rests_on_a_remembered_claim(back_end, members):
    await members[0].apply(adding({0: b""}, claim=b"a"))
    del back_end.values["claimed"]
    assert (await members[0].apply(adding({1: b""}, claim=b"b"))).succeeded
