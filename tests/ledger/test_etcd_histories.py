"""A disk from another history counts as one bad disk, and no copy is cleared on a guess."""

import shutil

import pytest

from slicefarm.ledger.protocol import ACCEPT_LOSS_FILE, MARK_FILE
from tests.ledger.rig import ALL, eventually, everything, write_records
from tests.ledger.test_etcd_disks import assert_every_member_has, assert_not_served
from tests.ledger.test_rollback import assert_refused, forget_marks, restart


async def write(rig, prefix):
    async with rig.caller() as ledger:
        return await write_records(ledger, prefix, 3)


async def leave_a_trial_behind(rig):
    """It has counted further than the ledger that follows it. Returns its records."""
    await restart(rig)
    records = await write(rig, "trial")
    await restart(rig, lambda *members: rig.shelve("trial", *members))
    forget_marks(rig)
    return records


@pytest.mark.parametrize("restarted", [ALL, (2,)], ids=["at a start of all", "while the others serve"])
async def test_a_trial_s_disk_is_set_aside_and_can_still_be_opened(etcd, restarted):
    trial = await leave_a_trial_behind(etcd)
    records = await write(etcd, "real")
    etcd.kill(*restarted)
    etcd.unshelve("trial", 2)
    etcd.start(*restarted)
    await assert_every_member_has(etcd, records)
    assert [len(etcd.set_aside(member)) for member in ALL] == [0, 0, 1]

    etcd.kill(*ALL)
    etcd.shelve("real", *ALL)
    for member in ALL:
        shutil.copytree(next(etcd.folder.glob("shelved-real-2/set-aside/*")), etcd.data_dir(member))
    forget_marks(etcd)
    etcd.start(*ALL)
    await assert_every_member_has(etcd, trial)


async def test_a_trial_that_went_on_from_a_copy_of_this_very_ledger_does_not_win(etcd):
    records = await write(etcd, "real")
    etcd.kill(*ALL)
    etcd.shelve("real", *ALL)
    etcd.unshelve("real", *ALL)
    etcd.start(*ALL)
    await etcd.serving()
    async with etcd.caller("trial") as ledger:
        await eventually(lambda: ledger.transact(delete_prefixes=["real"]))
    await restart(etcd, lambda *_: etcd.unshelve("real", 0, 1))
    await assert_every_member_has(etcd, records)


async def test_one_disk_against_another_waits_and_both_are_kept(etcd):
    await leave_a_trial_behind(etcd)
    records = await write(etcd, "real")
    await assert_every_member_has(etcd, records)
    etcd.kill(*ALL)
    etcd.wipe(1)
    etcd.unshelve("trial", 2)
    (etcd.data_dir(2) / ACCEPT_LOSS_FILE).touch()
    etcd.start(*ALL)
    await etcd.says(0, "The disks hold different histories")
    await assert_not_served(etcd)
    assert not any(map(etcd.set_aside, ALL))

    etcd.kill(2)
    etcd.wipe(2)
    etcd.start(2)
    (etcd.data_dir(0) / ACCEPT_LOSS_FILE).touch()
    await assert_every_member_has(etcd, records)


async def test_a_member_that_was_written_off_returns_and_overwrites_nothing(etcd):
    records = await write(etcd, "backed up")
    etcd.copy_disks(0, 1)
    for _ in range(2):
        await restart(etcd)
    await write(etcd, "given up")
    etcd.kill(*ALL)
    etcd.put_copies_back(0, 1)
    (etcd.folder / "caller" / MARK_FILE).unlink()
    (etcd.data_dir(0) / ACCEPT_LOSS_FILE).write_text("ledger-2")
    etcd.start(0, 1)
    records |= await write(etcd, "since")
    await etcd.serving(0, 1)
    etcd.kill(0, 1)
    etcd.start(2, 0, 1)
    await assert_every_member_has(etcd, records)
    assert etcd.set_aside(2)


async def test_the_right_disks_win_when_they_are_put_back_after_an_alarm(etcd):
    records = await write(etcd, "early")
    etcd.copy_disks(0, 1)
    etcd.kill(2)
    records |= await write(etcd, "late")
    etcd.kill(0, 1)
    etcd.shelve("right", 0, 1)
    for member in (0, 1):
        (etcd.folder / f"copy-{member}").rename(etcd.data_dir(member))
    etcd.start(*ALL)
    await etcd.serving()
    async with etcd.caller() as ledger:
        await assert_refused(ledger)
        await restart(etcd, lambda *_: etcd.unshelve("right", 0, 1))
        assert await everything(ledger) == records


async def test_one_right_disk_is_enough_after_an_alarm_if_every_member_gets_a_copy_of_it(etcd):
    etcd.copy_disks(*ALL)
    records = await write(etcd, "k")
    await assert_every_member_has(etcd, records)
    etcd.kill(*ALL)
    shutil.copytree(etcd.data_dir(1), right := etcd.folder / "shelved-right")
    etcd.put_copies_back(*ALL)
    etcd.start(*ALL)
    async with etcd.caller() as ledger:
        await assert_refused(ledger)
        etcd.kill(*ALL)
        etcd.wipe(*ALL)
        for member in ALL:
            shutil.copytree(right, etcd.data_dir(member))
        etcd.start(*ALL)
        assert await everything(ledger) == records


async def test_ordinary_restarts_and_an_old_disk_set_nothing_aside(etcd):
    records = await write(etcd, "early")
    etcd.copy_disks(2)
    await restart(etcd)
    for restarted in [(1,), (2,), ALL]:
        etcd.kill(*restarted)
        if restarted == (2,):
            etcd.put_copies_back(2)
        etcd.start(*restarted)
        await etcd.serving()
    await assert_every_member_has(etcd, records)
    assert not any(map(etcd.set_aside, ALL))


async def test_a_copy_that_cannot_be_read_is_set_aside_when_a_new_cluster_starts_without_it(etcd):
    records = await write(etcd, "k")
    await assert_every_member_has(etcd, records)
    etcd.kill(*ALL)
    assert etcd.flip_bits(0, inside=b"value of")
    etcd.start(*ALL)
    await assert_every_member_has(etcd, records)
    assert {path.name for path in etcd.set_aside(0)[0].iterdir()} == {"etcd", "receipt"}
