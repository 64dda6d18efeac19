"""Members that stay away lose their votes, and the rest can then restart."""

import asyncio
import os
import signal

import pytest

from slicefarm.ledger.backups import serve_without
from slicefarm.ledger.protocol import ACCEPT_LOSS_FILE
from tests.ledger.rig import ALL, eventually, everything, nothing_lost_under_load, running_rig, write_records
from tests.ledger.test_etcd_disks import assert_every_member_has, assert_not_served, befall


@pytest.fixture
async def impatient(tmp_path):
    with running_rig(tmp_path, 3, ledger_dead_after_s=1.0) as rig:
        await rig.serving()
        yield rig


async def test_with_one_member_long_dead_the_others_restart_on_any_disk_and_it_returns(impatient):
    rig = impatient
    rig.copy_disks(1)  # On a busy machine, this pause can cost it its vote.
    async with rig.caller(through=1) as ledger:
        await eventually(lambda: ledger.read_prefix(""))
    await rig.until(0, lambda status: sum(seat.votes for seat in status.seats) == 3)
    rig.kill(2)
    await rig.voters_become(0, 1)
    async with rig.caller() as ledger:
        records = {}
        for members, fate in [([1], "old"), ([0], "empty"), ([0, 1], "intact")]:
            records |= await write_records(ledger, fate, 3)
            await rig.serving(0, 1)
            rig.kill(*members)
            befall(rig, members[0], fate)
            rig.start(*members)
            assert await everything(ledger) == records
    rig.start(2)
    await assert_every_member_has(rig, records)


HANGING_SYNCS = """
import os, time

def fsync(descriptor, real=os.fsync):
    while os.path.exists(os.path.join(os.path.dirname(__file__), "hangs")):
        time.sleep(0.05)
    real(descriptor)

os.fsync = fsync
"""


async def test_a_member_whose_disk_hangs_is_done_without_like_a_dead_one_and_it_returns(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(HANGING_SYNCS)
    with running_rig(tmp_path, 3, start=False, ledger_dead_after_s=1.0) as rig:
        rig.environments[2] = os.environ | {"PYTHONPATH": str(tmp_path)}
        rig.start(*ALL)
        await rig.serving()
        async with rig.caller() as ledger:
            records = await write_records(ledger, "before", 3)
            (tmp_path / "hangs").touch()
            rig.children(2)[0].suspend()
            await rig.voters_become(0, 1)
            rig.kill(1)
            rig.start(1)
            records |= await write_records(ledger, "after", 3)
        (tmp_path / "hangs").unlink()
        await assert_every_member_has(rig, records)


async def test_a_trial_s_disk_waits_for_a_witness_and_the_copy_that_it_replaces_is_kept(impatient):
    rig = impatient
    async with rig.caller("real") as ledger:
        await write_records(ledger, "real", 3)
    rig.kill(*ALL)
    rig.shelve("real", *ALL)
    rig.unshelve("real", *ALL)
    rig.start(*ALL)
    await rig.serving()
    rig.kill(2)
    await rig.voters_become(0, 1)
    rig.kill(0, 1)
    rig.unshelve("real", 1)
    rig.start(0, 1)
    await rig.says(1, "The disks hold different histories")
    await assert_not_served(rig)
    (rig.data_dir(0) / ACCEPT_LOSS_FILE).write_text("ledger-2")
    await rig.serving(0, 1)
    assert [{path.name for path in place.iterdir()} for place in rig.set_aside(1)] == [{"salvaged", "receipt"}]


async def test_a_member_that_wakes_without_its_vote_serves_nothing_stale_and_then_counts_again(impatient):
    rig = impatient
    rig.signal(signal.SIGSTOP, 2)
    await rig.voters_become(0, 1)
    rig.copy_disks(0)  # It says that the first two are the only voters.
    async with rig.caller() as ledger, rig.caller("reader", through=2) as reader:
        records = await write_records(ledger, "asleep", 3)
        rig.signal(signal.SIGCONT, 2)
        assert await everything(reader) == records
        await rig.until(0, lambda status: sum(seat.votes for seat in status.seats) == 3)
        await rig.serving()
        rig.kill(1)
        records |= await write_records(ledger, "on the first and the third", 3)
    rig.kill(0, 2)
    rig.put_copies_back(0)
    rig.start(0, 1)
    await rig.says(0, "Waiting for ledger-2, whose disk may be the newest")
    await assert_not_served(rig)
    rig.start(2)
    await assert_every_member_has(rig, records)


async def test_five_members_go_on_without_two_and_then_survive_a_restart_of_the_rest(tmp_path):
    with running_rig(tmp_path, 5, ledger_dead_after_s=1.0) as rig:
        await rig.serving()
        async with nothing_lost_under_load(rig):
            rig.kill(0, 4)
            await rig.voters_become(1, 2, 3)
            rig.kill(1, 2, 3)
            rig.start(1, 2, 3)
            await rig.serving(1, 2, 3)
            rig.start(0, 4)


async def test_of_five_members_others_restart_in_turn_while_a_dead_one_still_has_its_vote(tmp_path):
    with running_rig(tmp_path, 5, ledger_dead_after_s=3600) as rig:
        await rig.serving()
        async with nothing_lost_under_load(rig):
            rig.kill(4)
            for member in (0, 1):
                rig.kill(member)
                rig.start(member)
                await rig.serving(member)
            rig.start(4)


async def test_five_members_serve_without_two_that_the_operator_names_in_turn(tmp_path):
    with running_rig(tmp_path, 5) as rig:
        await rig.serving()
        async with rig.caller() as ledger:
            records = await write_records(ledger, "k", 3)
            rig.kill(*rig.members)
            rig.start(0, 1, 2)
            for name in ("ledger-3", "ledger-4"):
                await serve_without(rig.config, [name])
            assert await everything(ledger) == records


async def test_of_five_members_a_second_may_restart_while_the_first_rejoins(tmp_path):
    with running_rig(tmp_path, 5) as rig:
        await rig.serving()
        async with nothing_lost_under_load(rig):
            cluster = (await rig.status(2)).cluster
            rig.kill(0)
            rig.start(0)
            await rig.until(0, lambda status: status.seat_id)
            rig.kill(1)
            rig.start(1)
        assert (await rig.status(2)).cluster == cluster


async def test_a_member_that_died_just_before_a_second_restart_can_be_written_off(etcd):
    async with etcd.caller() as ledger:
        records = await write_records(ledger, "k", 3)
        etcd.kill(1, 2)
        (etcd.data_dir(1) / ACCEPT_LOSS_FILE).write_text("ledger-2")
        etcd.start(1)
        assert await everything(ledger) == records


async def test_the_oldest_etcd_founds_the_cluster_although_its_disk_is_blank(etcd):
    async with etcd.caller() as ledger:
        records = await write_records(ledger, "k", 3)
    etcd.kill(*ALL)
    etcd.wipe(2)
    for member, version in enumerate(["3.5.16", "3.5.16", "3.4.23"]):
        etcd.wrap_etcd(member, f'[ "$1" = --version ] && echo etcd Version: {version} || exec $ETCD "$@"')
    etcd.start(*ALL)
    await assert_every_member_has(etcd, records)
    assert "Founding an etcd cluster from this disk: 3 keys" in etcd.log(2)


async def test_a_member_whose_etcd_was_upgraded_too_far_says_so_and_keeps_its_disk(etcd):
    etcd.kill(2)
    etcd.wrap_etcd(2, '[ "$1" = --version ] && echo etcd Version: 3.6.4 || exec $ETCD "$@"')
    etcd.start(2)
    assert await asyncio.to_thread(etcd.processes.pop(2).wait)
    assert "The etcd on PATH is 3.6.4. The ledger needs" in etcd.log(2)
    assert (etcd.data_dir(2) / "etcd" / "votes").exists()
    async with etcd.caller() as ledger:
        assert await write_records(ledger, "k", 3) == await everything(ledger)


async def test_a_quota_alarm_ends_by_itself(etcd):
    etcd.kill(*ALL)
    for member in ALL:
        etcd.wrap_etcd(
            member, '[ "$1" = --version ] && exec $ETCD "$1" || exec $ETCD "$@" --quota-backend-bytes=4000000'
        )
    etcd.start(*ALL)
    await etcd.serving()
    async with etcd.caller() as ledger:
        records = await write_records(ledger, "before", 3)
        for _ in range(60):
            await eventually(lambda: ledger.transact(put={"churn": bytes(100_000)}))
            await asyncio.sleep(0.01)  # etcd learns its size only every 0.1 s.
        records |= await write_records(ledger, "after", 3)
    await assert_every_member_has(etcd, records | {"churn": bytes(100_000)})
    assert any("over a quota" in etcd.log(member) for member in ALL)


@pytest.mark.parametrize("fault", ["none", "blank", "old"])
async def test_five_members_serve_again_once_two_of_three_that_died_together_are_back(tmp_path, fault):
    with running_rig(tmp_path, 5) as rig:
        await rig.serving()
        rig.copy_disks(0)
        async with rig.caller() as ledger:
            records = await write_records(ledger, "k", 3)
            rig.kill(0, 1, 4)
            {"none": id, "blank": rig.wipe, "old": rig.put_copies_back}[fault](0)
            rig.start(0, 1)
            assert await everything(ledger) == records
            rig.start(4)
            await rig.serving()
