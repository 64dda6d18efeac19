"""Damage to etcd's database file that passes every check."""

import contextlib

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.etcd.disk import Disk
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.etcd.layout import Contents
from tests.known_issues.expecting import open_bug, the_bug
from tests.ledger.test_hidden_damage import (
    lose_a_write_before_the_log,
    misname_a_deletion_that_is_being_compacted,
    salvaged_keys,
)
from tests.ledger.test_revisions import lone_etcd


@open_bug
async def test_a_database_that_lacks_its_last_changes_is_refused_if_no_confirmed_write_follows(tmp_path, monkeypatch):
    async def write_later(gateway):
        await Keyspace(gateway).load(Contents(records={b"data/unconfirmed": b""}))

    await lose_a_write_before_the_log(disk := Disk(tmp_path), monkeypatch, write_later)
    keys = await salvaged_keys(disk)
    with the_bug():
        assert keys != {"unconfirmed"}


@open_bug
async def test_a_joiner_notices_a_misnamed_deletion_that_was_being_compacted_away_as_it_was_sent(tmp_path):
    async def as_a_joiner_finds(name):
        (folder := tmp_path / name.decode()).mkdir()
        await misname_a_deletion_that_is_being_compacted(disk := Disk(folder), name)
        async with lone_etcd(disk) as gateway:
            with contextlib.suppress(DamagedError):
                await Keyspace(gateway).check_deletions()
                await Keyspace(gateway).audit()
                return (await Keyspace(gateway).count(0)).count
        return None

    sound, damaged = await as_a_joiner_finds(b"gone0"), await as_a_joiner_finds(b"fone0")
    assert sound
    with the_bug():
        assert damaged != sound
