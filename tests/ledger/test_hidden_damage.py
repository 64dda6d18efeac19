"""Damage to a stopped etcd's database that neither its log nor etcd's own history shows."""

import asyncio
import contextlib
import random
from dataclasses import replace

import pytest

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.etcd import revisions, wal
from slicefarm.ledger.etcd.disk import Disk
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.etcd.layout import DATA, TICK, Contents, Founding, sealed_put
from slicefarm.ledger.etcd.protobuf import fields
from slicefarm.ledger.etcd.wal import entries_backwards
from slicefarm.ledger.lineage import Lineage
from slicefarm.ledger.protocol import Request, Txn
from tests.ledger.test_replay import flush, move_place, place
from tests.ledger.test_revisions import lone_etcd

FOUNDING = Founding(1, {}, Lineage("token"))


async def apply(gateway, **txn):
    """Returns the revision."""
    request = Request(caller="caller", floor=0, round=0, txn=Txn(**txn))
    (applied,) = await Keyspace(gateway).apply([request], FOUNDING)
    return applied.stamp - FOUNDING.stamp(0)


async def salvaged_keys(disk):
    """None if the copy is refused."""
    with contextlib.suppress(DamagedError):
        revisions.check_database(disk.database, disk.log)
        anchor = revisions.find_anchor(disk.log)
        revisions.fit_to_log(disk.database, disk.log)
        async with lone_etcd(disk) as gateway:
            return {key.removeprefix(DATA).decode() for key in (await Keyspace(gateway).dump(anchor)).records}
    return None


async def write_after_it_was_sent(disk, monkeypatch, write_later, is_sound=False, founding=FOUNDING):
    """As if the file had just been sent to this member. Unless it is sound, it has then lost its last changes."""
    async with lone_etcd(disk) as gateway:
        await Keyspace(gateway).open(founding)
        await flush(gateway)
    behind = disk.database.read_bytes()
    async with lone_etcd(disk) as gateway:
        await apply(gateway, put={"hidden": b""})
        await flush(gateway)
        sent_at, sent = place(disk), disk.database.read_bytes()
        await write_later(gateway)
        await gateway.commit([sealed_put(TICK, b"")])  # Only a later entry syncs the last one's commit.
    disk.database.write_bytes(sent if is_sound else behind)
    move_place(disk, sent_at - place(disk))

    def since_it_was_sent(log):
        return (entry for entry in entries_backwards(log) if entry.index > sent_at)

    monkeypatch.setattr(revisions, "entries_backwards", since_it_was_sent)


async def test_a_database_that_lacks_its_last_changes_is_refused_just_after_it_was_sent(tmp_path, monkeypatch):
    async def write_later(gateway):
        await apply(gateway, put={"later": b""})
        await Keyspace(gateway).commit([])

    await write_after_it_was_sent(disk := Disk(tmp_path), monkeypatch, write_later)
    assert await salvaged_keys(disk) is None


@pytest.mark.parametrize(
    ("is_sound", "founding", "keys"),
    [(False, FOUNDING, set()), (True, FOUNDING, {"hidden"}), (True, Founding(1, {}), {"hidden", "unconfirmed"})],
    ids=["damaged", "sound", "of 0.7.0"],
)
async def test_unconfirmed_writes_are_not_added_to_a_file_that_was_just_sent(
    tmp_path, monkeypatch, is_sound, founding, keys
):
    async def write_later(gateway):
        await Keyspace(gateway).load(Contents(records={b"data/unconfirmed": b""}))

    await write_after_it_was_sent(disk := Disk(tmp_path), monkeypatch, write_later, is_sound, founding)
    assert await salvaged_keys(disk) == keys


def forget_commits_from(disk, index):
    """As if etcd had been killed before it learnt of them."""
    (segment,) = disk.log.glob("*.wal")
    with segment.open("r+b") as file:
        content = file.read()
        for start in wal._starts(content):
            (size,) = wal._FRAME.unpack_from(content, start - wal._FRAME.size)
            texts, numbers = fields(content[start : start + size])
            if numbers[wal._KIND] == wal._STATE and fields(texts[wal._CONTENT])[1].get(wal._STATE_COMMIT, 0) >= index:
                file.seek(start - wal._FRAME.size)
                file.write(bytes(len(content) - file.tell()))
                return


@pytest.mark.parametrize(("is_sound", "keys"), [(False, None), (True, {"hidden", "later"})])
async def test_a_confirmation_that_etcd_drops_still_counts_also_in_a_second_salvage(
    tmp_path, monkeypatch, is_sound, keys
):
    async def write_later(gateway):
        await apply(gateway, put={"later": b""})

    await write_after_it_was_sent(disk := Disk(tmp_path), monkeypatch, write_later, is_sound)
    _, confirmation, *_ = entries_backwards(disk.log)
    forget_commits_from(disk, confirmation.index)
    assert next(entries_backwards(disk.log)) == replace(confirmation, is_committed=False)
    assert [await salvaged_keys(disk) for _ in range(2)] == [keys] * 2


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


async def test_a_copy_that_was_sent_with_such_a_deletion_differs_from_another_in_its_keys(tmp_path):
    async def as_a_member_finds(name):
        async def note(probe, listing):
            assert await Keyspace(gateway).listing(probe) == listing
            listings.append(listing)

        (folder := tmp_path / name.decode()).mkdir(exist_ok=True)
        await misname_a_deletion_that_is_being_compacted(disk := Disk(folder), name)
        async with lone_etcd(disk) as gateway:
            await Keyspace(gateway).audit(note)

    listings = []
    for name in (b"gone0", b"fone0"):
        await as_a_member_finds(name)
    sound, damaged = listings
    assert sound.keys == damaged.keys and sound != damaged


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
