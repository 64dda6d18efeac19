"""Three members' watch on etcd's lead, mostly with a stand-in for etcd. The member under test has the seat 1."""

import asyncio
import contextlib
import time

import pytest

from slicefarm.ledger.etcd import lead
from slicefarm.ledger.etcd.campaigns import start_campaign
from slicefarm.ledger.etcd.gateway import Committed, Gateway, Header, Health, Metrics
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.etcd.lead import Lead
from slicefarm.ledger.protocol import Seat, Status
from slicefarm.model.errors import Problem
from slicefarm.net.keys import keys_of
from tests.ledger.rig import TIMEOUT_S, eventually, everything, write_records


class Etcd:
    """It is also the launcher's child, and its peers."""

    def __init__(self):
        self.gateway, self.leader, self.sync_s, self.is_stuck, self.keys = self, 1, 0.002, False, None
        self.seats, self.outrun, self.behind, self.campaigns = {"b": 2, "c": 3}, set(), set(), []
        self.keyspace = Keyspace(self)
        self.lead = Lead(self, self.keyspace, self, lambda: [Seat(seat, "", True) for seat in (3, 2, 1)])

    async def commit(self, steps):
        await asyncio.sleep(1000 if self.is_stuck else self.sync_s)
        return Committed()

    async def health(self):
        return Health(self.leader, header=Header(member_id=1, raft_term=len(self.campaigns)))

    async def metrics(self):
        syncs = time.monotonic() // max(0.05, self.sync_s)
        return Metrics(syncs * self.sync_s, syncs)

    async def hand_lead_to(self, seat):
        self.leader = seat

    async def start_campaign(self, seat, *_):
        self.campaigns.append(seat.id)
        self.leader = 0 if seat.id in self.behind else seat.id

    async def statuses(self):
        return {
            name: Status(serving=True, seat_id=seat, sync_s=seat / 1000, lags=name in self.outrun)
            for name, seat in self.seats.items()
        }

    async def be_doubted(self, seconds):
        for _ in range(round(4 * seconds)):
            self.lead.doubt()
            await asyncio.sleep(0.25)


@pytest.fixture
async def member(monkeypatch):
    watching = asyncio.create_task((member := Etcd()).lead.keep_watch())
    monkeypatch.setattr(lead, "start_campaign", member.start_campaign)
    await asyncio.sleep(0.01)
    yield member
    assert not watching.done()
    watching.cancel()


@pytest.mark.parametrize(("leader", "behind", "campaigns"), [(2, [], [1]), (2, [1], [1, 3]), (3, [], []), (1, [], [])])
async def test_the_others_stand_for_election_in_turn_if_the_leader_is_outrun(member, leader, behind, campaigns):
    member.leader, member.behind = leader, behind
    await member.be_doubted(0.5)
    member.lead.take_over_from("b")
    await asyncio.sleep(0.3)
    assert member.campaigns == campaigns and member.leader != 2
    await member.be_doubted(3)
    assert member.campaigns == campaigns


async def test_late_commits_alone_do_not_move_the_lead(member):
    await member.be_doubted(2.5)
    assert (member.leader, member.campaigns) == (1, [])


@pytest.mark.parametrize(("outrun", "leader"), [([], 2), (["b"], 3)])
async def test_a_leader_whose_disk_turns_slow_hands_over_to_a_sound_member_within_a_second(member, outrun, leader):
    member.sync_s, member.outrun = 0.15, outrun
    await member.be_doubted(1)
    assert (member.leader, member.campaigns) == (leader, [])


async def test_a_commit_that_went_to_a_former_leader_is_refused_once_there_is_a_new_one(member):
    member.leader, member.is_stuck = 2, True
    committing = asyncio.create_task(member.keyspace.commit([]))
    await member.be_doubted(1)
    assert not committing.done()
    member.leader = 3
    with pytest.raises(Problem, match="changed its leader"):
        await asyncio.wait_for(committing, 0.3)


async def test_a_real_etcd_takes_the_lead_when_it_is_told_to_stand_and_loses_no_write(etcd):
    async def make_lead(gateway, keys):
        """A member that lacks the latest entry loses, and stands again."""
        while not (health := await eventually(gateway.health)).leads:
            seat = next(it for it in await eventually(gateway.seats) if it.id == health.header.member_id)
            await eventually(lambda: start_campaign(seat, health, keys))  # noqa: B023
            await asyncio.sleep(1)

    async with etcd.caller() as ledger, asyncio.timeout(3 * TIMEOUT_S):
        records = {}
        for member in (1, 2, 0):
            records |= await write_records(ledger, f"before-{member}", 3)
            async with contextlib.aclosing(Gateway(f"/proc/{etcd.children(member)[0].pid}/cwd/client:0")) as gateway:
                await make_lead(gateway, keys_of(etcd.config, etcd.config.ledgers[member]))
        assert await everything(ledger) == records
