"""Three members' watch on etcd's lead, with a stand-in for etcd. The member under test has the seat 1."""

import asyncio
import contextlib
import math
import time

import pytest

from slicefarm.ledger.etcd.gateway import Committed, Header, Health, Metrics
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.etcd.lead import Lead
from slicefarm.ledger.protocol import Seat, Status
from slicefarm.model.errors import Problem


class Etcd:
    """It is also the launcher's child, and its peers."""

    def __init__(self):
        self.gateway, self.leader, self.sync_s, self.is_stuck = self, 1, 0.002, False
        self.silent, self.dead, self.prods, self.pauses = set(), set(), 0, 0
        self.echo_s = 0.002
        self.keyspace = Keyspace(self)
        self.lead = Lead(self, self.keyspace, self, lambda: [Seat(seat, "", True) for seat in (1, 2, 3)])

    @property
    def heard_at(self):
        return dict.fromkeys({2, 3} - self.dead, time.monotonic())

    async def commit(self, steps):
        await asyncio.sleep(1000 if self.is_stuck else self.sync_s)
        return Committed()

    async def health(self):
        return Health(self.leader, header=Header(member_id=1))

    async def metrics(self):
        syncs = time.monotonic() // max(0.05, self.sync_s)
        return Metrics(syncs * self.sync_s, syncs)

    async def hand_lead_to(self, seat):
        self.leader = seat

    @contextlib.contextmanager
    def paused(self):
        self.pauses, self.leader = self.pauses + 1, 2
        yield

    async def statuses(self):
        return {"b": Status(serving=True, seat_id=2, sync_s=0.002), "c": Status(serving=True, seat_id=3, sync_s=0.003)}

    async def prod(self, timeout_s):
        self.prods += 1

    async def time_large_packets(self, timeout_s):
        times_s = {seat: math.inf if seat in self.silent else self.echo_s for seat in (2, 3)}
        await asyncio.sleep(min(timeout_s, max(times_s.values())))
        return times_s

    async def be_prodded(self, seconds, usual_s=0.002):
        for _ in range(round(4 * seconds)):
            self.lead.prodded(usual_s)
            await asyncio.sleep(0.25)


@pytest.fixture
async def etcd():
    watching = asyncio.create_task((etcd := Etcd()).lead.keep_watch())
    await asyncio.sleep(0.01)
    yield etcd
    assert not watching.done()
    watching.cancel()


async def test_a_leader_whose_large_packets_are_lost_gives_up_the_lead_within_a_second(etcd):
    etcd.silent = {2, 3}
    await etcd.be_prodded(1)
    assert etcd.pauses == 1
    await etcd.be_prodded(2.5)
    assert etcd.pauses == 1


@pytest.mark.parametrize(("silent", "dead"), [((), ()), ((2,), ()), ((2, 3), (3,))])
async def test_it_keeps_the_lead_unless_the_others_could_do_without_it(etcd, silent, dead):
    etcd.silent, etcd.dead = {*silent}, {*dead}
    await etcd.be_prodded(2.5)
    assert etcd.leader == 1


async def test_members_that_are_too_busy_to_prod_it_do_not_pass_for_a_broken_path(etcd):
    etcd.silent = {2, 3}
    await etcd.be_prodded(0.25)
    await asyncio.sleep(2.5)
    assert etcd.leader == 1


@pytest.mark.parametrize(("usual_s", "leader"), [(0.002, 2), (0.1, 1)])
async def test_a_leader_hands_over_if_its_network_is_slow_and_the_others_is_not(etcd, usual_s, leader):
    etcd.echo_s = 0.21
    await etcd.be_prodded(1, usual_s)
    assert (etcd.leader, etcd.pauses) == (leader, 0)


async def test_a_leader_whose_disk_turns_slow_hands_over_within_a_second(etcd):
    etcd.sync_s = 0.15
    await etcd.be_prodded(1)
    assert (etcd.leader, etcd.pauses) == (2, 0)


async def test_a_commit_that_went_to_a_former_leader_is_refused_once_there_is_a_new_one(etcd):
    for _ in range(100):
        await etcd.keyspace.commit([])
    assert not etcd.prods
    etcd.leader, etcd.is_stuck = 2, True
    committing = asyncio.create_task(etcd.keyspace.commit([]))
    await asyncio.sleep(1)
    assert etcd.prods and not committing.done()
    etcd.leader = 3
    with pytest.raises(Problem, match="changed its leader"):
        await asyncio.wait_for(committing, 0.3)
