"""Nothing acknowledged is lost, whatever is on the disk of a member that restarts."""

import asyncio
import contextlib
import io
import os
import re
import signal
import struct

import pytest

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.etcd.bolt import BoltFile
from slicefarm.ledger.etcd.gateway import Gateway
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.protocol import ACCEPT_LOSS_FILE
from slicefarm.model.errors import Problem
from tests.ledger.rig import ALL, TIMEOUT_S, eventually, everything, running_rig, write_records

FATES = ["intact", "empty", "old", "flipped"]
KEPT_ENTRIES = 5000
"""etcd sends its database to a member that lags further than this behind its last snapshot."""


def befall(rig, member, fate):
    if fate == "empty":
        rig.wipe(member)
    elif fate == "old":
        rig.put_copies_back(member)
    elif fate == "flipped":
        assert rig.flip_bits(member, inside=b"value of")


async def assert_every_member_has(rig, records):
    await rig.serving()
    for member in ALL:
        async with rig.caller(f"reader-{member}", through=member) as reader:
            assert await everything(reader) == records


async def written_to_database(rig, content, *members):
    """etcd writes that file every 0.1 s, unless the disk is slow. It syncs the pages before it makes them count."""

    def is_in_force(member):
        with contextlib.suppress(DamagedError, struct.error):  # It is being written.
            file = BoltFile(io.BytesIO((rig.data_dir(member) / "etcd/member/snap/db").read_bytes()))
            return any(content in name + value for name, value in file.bucket(b"key"))

    async with asyncio.timeout(TIMEOUT_S):
        while not all(map(is_in_force, members)):
            await asyncio.sleep(0.02)


async def assert_not_served(rig):
    async with rig.caller("reader") as reader:
        with pytest.raises(Problem) as refusal:
            await reader.read_prefix("")
    assert refusal.value.code == "unavailable"


@pytest.mark.parametrize("fate", FATES)
async def test_each_member_in_turn_rejoins_the_healthy_two(etcd, fate):
    cluster = (await etcd.status(0)).cluster
    async with etcd.caller() as ledger:
        records = {}
        for member in ALL:  # The founder leads, so this covers a leader and a follower.
            etcd.copy_disks(member)
            records |= await write_records(ledger, f"before {member}/", 10)
            etcd.kill(member)
            befall(etcd, member, fate)
            records |= await write_records(ledger, f"without {member}/", 3)
            etcd.start(member)
            await etcd.serving()
    await assert_every_member_has(etcd, records)
    assert (await etcd.status(0)).cluster == cluster


@pytest.mark.parametrize("fate", FATES)
async def test_a_member_and_one_that_lagged_wait_for_the_third(etcd, fate):
    lagging, victim, third = ALL
    async with etcd.caller() as ledger:
        records = await write_records(ledger, "early", 10)
        etcd.copy_disks(victim)
        etcd.kill(lagging)
        records |= await write_records(ledger, "late", 50)
    etcd.kill(victim, third)
    befall(etcd, victim, fate)
    etcd.start(lagging, victim)
    await etcd.says(victim, "Waiting for ledger-2, whose disk may be the newest")
    await assert_not_served(etcd)

    etcd.start(third)
    await assert_every_member_has(etcd, records)


@pytest.mark.parametrize("lost", ALL)
async def test_the_very_last_write_survives_all_three_dying_and_one_disk_going(etcd, lost):
    async with etcd.caller() as ledger:
        records = await write_records(ledger, "k", 5)
        etcd.signal(signal.SIGSTOP, *ALL)  # Killing takes long enough for etcd to flush what it had not synced.
    etcd.kill(*ALL)
    etcd.wipe(lost)
    etcd.start(*ALL)
    await assert_every_member_has(etcd, records)


async def test_a_disk_from_an_earlier_generation_is_not_taken_for_the_newest(etcd):
    async with etcd.caller() as ledger:
        records = await write_records(ledger, "many", 60)
        etcd.copy_disks(0)
        etcd.kill(*ALL)
        etcd.start(*ALL)
        await etcd.serving()
        records |= await write_records(ledger, "few", 1)
    etcd.kill(*ALL)
    etcd.put_copies_back(0)
    etcd.start(*ALL)
    await assert_every_member_has(etcd, records)


async def test_two_lost_disks_are_not_taken_for_a_first_start(etcd):
    async with etcd.caller() as ledger:
        records = await write_records(ledger, "k", 3)
        await assert_every_member_has(etcd, records)
    etcd.kill(*ALL)
    etcd.wipe(0, 1)
    etcd.start(*ALL)
    await etcd.says(2, "The disks of ledger-0 and ledger-1 are blank or damaged")
    await assert_not_served(etcd)

    (etcd.data_dir(2) / ACCEPT_LOSS_FILE).touch()
    await assert_every_member_has(etcd, records)


async def test_an_operator_can_carry_on_without_the_third_member(etcd):
    async with etcd.caller() as ledger:
        records = await write_records(ledger, "k", 3)
        etcd.kill(*ALL)
        (etcd.data_dir(1) / ACCEPT_LOSS_FILE).write_text("ledger-0\n")
        etcd.start(1, 2)
        records |= await write_records(ledger, "two", 3)
    etcd.start(0)
    await assert_every_member_has(etcd, records)


async def test_a_member_with_a_full_disk_holds_nobody_up_and_returns_when_there_is_room(etcd):
    async with etcd.caller() as ledger:
        records = await write_records(ledger, "before", 3)
        etcd.limit_files(0, size=0)
        records |= await write_records(ledger, "full", 10)
        await etcd.until(0, lambda status: not status.serving)

        etcd.kill(1, 2)
        etcd.start(1, 2)
        records |= await write_records(ledger, "still full", 3)
    etcd.limit_files(0)
    await assert_every_member_has(etcd, records)


async def test_a_stale_disk_founds_nothing_while_newer_ones_are_only_full(etcd):
    async with etcd.caller() as ledger:
        records = await write_records(ledger, "early", 3)
        etcd.kill(2)
        records |= await write_records(ledger, "late", 3)
    for member in (0, 1):
        (child,) = etcd.children(member)
        child.suspend()  # Or it could meet the limit, and be gone before it is killed.
        etcd.limit_files(member, size=0)
        child.kill()
        await etcd.until(member, lambda status: not status.serving)
    etcd.start(2)
    await etcd.says(2, "Waiting to read a disk that may be the newest")
    assert ACCEPT_LOSS_FILE not in etcd.log(2)
    (etcd.data_dir(2) / ACCEPT_LOSS_FILE).touch()
    await etcd.until(2, lambda status: status.disk and status.disk.written_off == [])
    await assert_not_served(etcd)

    for member in (0, 1):
        etcd.limit_files(member)
    await assert_every_member_has(etcd, records)


async def test_bits_that_flip_under_a_running_member_are_never_served(etcd):
    async with etcd.caller() as ledger:
        records = await write_records(ledger, "k", 10)
    await written_to_database(etcd, b"value of k9", 1)
    seat_id = (await etcd.status(1)).seat_id
    assert etcd.flip_bits(1, inside=b"value of")

    await assert_every_member_has(etcd, records)
    await etcd.until(1, lambda status: status.serving and status.seat_id != seat_id)


@pytest.mark.parametrize("hidden", ["record", "deletion", "both"])
async def test_a_disk_on_which_a_flipped_bit_hides_something_from_etcd_founds_nothing(etcd, hidden):
    async with etcd.caller() as ledger:
        records = await write_records(ledger, "k", 10)
        records |= await write_records(ledger, "fone", 1)
        await write_records(ledger, "gone", 1)
        await eventually(lambda: ledger.transact(delete_prefixes=["gone"]))
    await written_to_database(etcd, b"t\x0a\x0adata/gone0", *ALL)  # With equal disks, the first member founds.
    etcd.kill(*ALL)
    database = etcd.data_dir(0) / "etcd/member/snap/db"
    sound, flipped = {
        "record": (b"\x0a\x07data/k3", b"\x4a\x07data/k3"),
        "deletion": (b"t\x0a\x0adata/gone0", b"t\x0a\x0adata/gone1"),
        "both": (b"t\x0a\x0adata/gone0", b"t\x0a\x0adata/fone0"),
    }[hidden]
    assert sound in database.read_bytes()
    database.write_bytes(database.read_bytes().replace(sound, flipped))
    etcd.start(*ALL)
    await assert_every_member_has(etcd, records)


def misname_deletions(rig, member, named, misnamed):
    """A running member does not read them again, but sends them to others. Returns how many there were."""
    with (rig.data_dir(member) / "etcd/member/snap/db").open("r+b") as file:
        deletions = re.finditer(b"t\x0a\x0adata/(%s)" % named, file.read())
        return len([os.pwrite(file.fileno(), misnamed, found.start(1)) for found in deletions])


async def test_a_joiner_that_is_sent_a_copy_waits_for_no_timeout_and_refuses_hidden_damage(tmp_path):
    with running_rig(tmp_path, 3) as rig:
        await rig.serving()
        rig.kill(*ALL)
        for member in ALL:  # A joiner is sent the database file only once the log has been cut.
            rig.wrap_etcd(
                member, 'exec $ETCD "$@" --snapshot-count=1000 --auto-compaction-retention=0 --log-level=warn'
            )
        rig.start(*ALL)
        await rig.serving()
        async with rig.caller() as ledger:
            await write_records(ledger, "fone", 1)
            await write_records(ledger, "gone", 1)
            await eventually(lambda: ledger.transact(delete_prefixes=["gone"]))

            async def lengthen_the_log():
                for _ in range(400):
                    await eventually(lambda: ledger.transact(put={"filler": b""}))

            await asyncio.gather(*(lengthen_the_log() for _ in range(8)))
        for _ in range(4):
            rig.kill(2)
            rig.start(2)
            await rig.serving()
        assert "failed to publish" not in rig.log(2)

        named = b"gone0"
        for misnamed, finding in ((b"gone1", "where another member's has"), (b"fone0", "has missed a key")):
            rig.kill(2)
            for member in (0, 1):
                misname_deletions(rig, member, named, misnamed)
            rig.start(2)
            await rig.says(2, finding)
            assert not (await rig.status(2)).serving
            named = misnamed


async def test_a_voter_that_is_sent_a_copy_with_as_many_keys_but_others_answers_nothing_from_it(tmp_path):
    def last_snapshot(member):
        files = rig.data_dir(member).glob("etcd/member/snap/*.snap")
        return max((int(file.stem.partition("-")[2], 16) for file in files), default=0)

    async def lengthen_the_log(gateway):
        while min(map(last_snapshot, (0, 1))) < KEPT_ENTRIES + 1000:
            with contextlib.suppress(Problem):
                await Keyspace(gateway).commit([])

    async def fill_pages(ledger, name):
        filler = {f"{name}-{number:03}": bytes(100) for number in range(200)}
        await eventually(lambda: ledger.transact(put=filler))
        files = [rig.data_dir(member) / "etcd/member/snap/db" for member in (0, 1)]
        async with asyncio.timeout(TIMEOUT_S):
            while not all(max(filler).encode() in file.read_bytes() for file in files):
                await asyncio.sleep(0.02)
        return filler

    with running_rig(tmp_path, 3, start=False, ledger_dead_after_s=3600) as rig:
        for member in ALL:
            rig.wrap_etcd(member, 'exec $ETCD "$@" --snapshot-count=1000 --auto-compaction-retention=0')
        rig.start(*ALL)
        await rig.serving()
        rig.signal(signal.SIGSTOP, 2)
        gateway = Gateway(f"/proc/{rig.children(0)[0].pid}/cwd/client:0")
        async with contextlib.aclosing(gateway), rig.caller(through=0) as ledger:
            await asyncio.gather(*(lengthen_the_log(gateway) for _ in range(32)))
            records = await write_records(ledger, "fone", 1)
            await write_records(ledger, "gone", 1)
            await eventually(lambda: ledger.transact(delete_prefixes=["gone"]))
            for key in ("second", "third"):  # The deletion's page is then never written again.
                records |= await fill_pages(ledger, key)
        rig.signal(signal.SIGSTOP, 0, 1)
        assert all(misname_deletions(rig, member, b"gone0", b"fone0") for member in (0, 1))
        rig.signal(signal.SIGCONT, *ALL)
        async with rig.caller(through=2) as reader, asyncio.timeout(TIMEOUT_S):
            while "where another member's has others" not in rig.log(2):
                with contextlib.suppress(Problem):
                    assert await reader.read_prefix("") == records
