"""Damage to a stopped etcd's database that neither its log nor etcd's own history shows."""

import asyncio
import contextlib
import random

import pytest

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.etcd import revisions
from slicefarm.ledger.etcd.disk import Disk
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.etcd.layout import DATA, Founding
from slicefarm.ledger.etcd.wal import entries_backwards
from slicefarm.ledger.protocol import Request, Txn
from tests.ledger.test_replay import flush, move_place, place
from tests.ledger.test_revisions import lone_etcd

FOUNDING = Founding(1, {})


async def apply(gateway, **txn):
    """Returns the revision."""
    request = Request(caller="caller", floor=0, round=0, txn=Txn(**txn))
    (applied,) = await Keyspace(gateway).apply([request], FOUNDING)
    return applied.stamp - FOUNDING.stamp(0)


async def salvaged_keys(disk):
    """None if the copy is refused."""
    with contextlib.suppress(DamagedError):
        revisions.check_database(disk.database, disk.log)
        async with lone_etcd(disk) as gateway:
            return {key.removeprefix(DATA).decode() for key in (await Keyspace(gateway).dump()).records}
    return None


async def lose_a_write_before_the_log(disk, monkeypatch, write_later):
    """As if the file had just been sent to this member, and had then lost its last changes."""
    async with lone_etcd(disk) as gateway:
        await Keyspace(gateway).open(FOUNDING)
        await flush(gateway)
    behind = disk.database.read_bytes()
    async with lone_etcd(disk) as gateway:
        await apply(gateway, put={"hidden": b""})
        await flush(gateway)
        sent_at = place(disk)
        await write_later(gateway)
    disk.database.write_bytes(behind)
    move_place(disk, sent_at - place(disk))

    def since_it_was_sent(log):
        return (entry for entry in entries_backwards(log) if entry.index > sent_at)

    monkeypatch.setattr(revisions, "entries_backwards", since_it_was_sent)


async def test_a_database_that_lacks_its_last_changes_is_refused_just_after_it_was_sent(tmp_path, monkeypatch):
    async def write_later(gateway):
        await apply(gateway, put={"later": b""})
        await Keyspace(gateway).commit([])

    await lose_a_write_before_the_log(disk := Disk(tmp_path), monkeypatch, write_later)
    assert await salvaged_keys(disk) is None


async def misname_a_deletion_that_is_being_compacted(disk, name):
    def scheduled(revision):
        return b"scheduledCompactRev" + revision.to_bytes(8)

    async with lone_etcd(disk) as gateway:
        await Keyspace(gateway).open(FOUNDING)
        written = await apply(gateway, put={"fone0": b"", "gone0": b""})
        deleted = await apply(gateway, delete_prefixes=["gone"])
        await gateway._post("kv/compaction", {"revision": written, "physical": True}, dict)
    content, deletion = disk.database.read_bytes(), b"t\x0a\x0adata/"
    for old, new in ((scheduled(written), scheduled(deleted + 1)), (deletion + b"gone0", deletion + name)):
        assert old in content
        content = content.replace(old, new)
    disk.database.write_bytes(content)


@pytest.mark.parametrize(("name", "keys"), [(b"gone0", {"fone0"}), (b"fone0", None), (b"gone1", None)])
async def test_a_deletion_that_names_another_key_is_noticed_while_it_is_being_compacted_away(tmp_path, name, keys):
    await misname_a_deletion_that_is_being_compacted(disk := Disk(tmp_path), name)
    assert await salvaged_keys(disk) == keys


async def test_a_sound_copy_passes_when_etcd_is_killed_amid_concurrent_writes_deletions_and_a_compaction(tmp_path):
    disk, rng = Disk(tmp_path), random.Random(0)

    async def churn(gateway, lane):
        for _ in range(6):
            await apply(gateway, put={f"{lane}/{number}": b"" for number in range(rng.randrange(1, 400))})
            await apply(gateway, delete_prefixes=[f"{lane}/{rng.choice(['', '1', '2'])}"])
        return await apply(gateway)

    for _ in range(4):
        async with lone_etcd(disk) as gateway:
            await Keyspace(gateway).open(FOUNDING)
            revision = max(await asyncio.gather(*(churn(gateway, lane) for lane in range(4))))
            await gateway._post("kv/compaction", {"revision": revision - rng.randrange(30)}, dict)
            await asyncio.sleep(rng.uniform(0, 0.05))
        assert await salvaged_keys(disk) is not None
