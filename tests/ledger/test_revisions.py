"""The check of etcd's database file, on files that a real etcd wrote."""

import asyncio
import contextlib
import io
import mmap
import os
import random
import re

import pytest

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.etcd import gateway as etcd
from slicefarm.ledger.etcd import revisions
from slicefarm.ledger.etcd.bolt import BoltFile
from slicefarm.ledger.etcd.disk import Disk
from slicefarm.ledger.etcd.layout import TICK, sealed_put
from slicefarm.ledger.etcd.process import Spawner
from slicefarm.ledger.etcd.protobuf import fields
from slicefarm.ledger.etcd.revisions import _KEY, _VALUE, check_database
from slicefarm.ledger.protocol import key_range
from slicefarm.model.credentials import Keys
from slicefarm.model.nodes import LedgerNode


@contextlib.asynccontextmanager
async def lone_etcd(disk):
    """It is killed afterwards."""
    node = LedgerNode(name="alone", port=1, data_dir="")
    async with Spawner(node, Keys(role="ledger", role_key="x"), disk.etcd_dir).salvager() as child:
        await child.answers()
        yield child.gateway


async def churn(gateway, rng, commits, most_keys, sizes):
    for _ in range(commits):
        prefix = b"%016x/" % random.Random(rng.randrange(9)).getrandbits(64)  # Like scans' ids, never one bit apart.
        puts = [sealed_put(b"%s%d" % (prefix, k), rng.randbytes(rng.choice(sizes))) for k in range(most_keys)]
        steps = [etcd.delete(key_range(prefix))] if rng.random() < 0.3 else puts[: rng.randint(1, most_keys)]
        committed = await gateway.commit([sealed_put(TICK, b""), *steps])
    return committed.header.revision


def history(content):
    texts = ((name, fields(message)[0]) for name, message in BoltFile(io.BytesIO(content)).bucket(b"key"))
    return [(name, found.get(_KEY), found.get(_VALUE)) for name, found in texts]


@pytest.mark.parametrize("seed", range(3))
async def test_a_sound_file_passes_whenever_etcd_is_killed_even_while_it_compacts(tmp_path, seed):
    disk, rng = Disk(tmp_path), random.Random(seed)
    check_database(disk.database, disk.log)
    for commits in (0, 1, 40, 40, 40, 40, 40):
        async with lone_etcd(disk) as gateway:
            if commits:
                revision = await churn(gateway, rng, commits, 300, sizes=[0] * 50 + [100] * 49 + [20_000])
                await gateway._post("kv/compaction", {"revision": revision - rng.randrange(commits)}, dict)
                await asyncio.sleep(rng.uniform(0, 0.05))
        check_database(disk.database, disk.log)
    assert len(history(disk.database.read_bytes())) > 300


async def test_no_flipped_bit_changes_a_record_or_a_deletion_unnoticed(tmp_path):
    disk, rng = Disk(tmp_path), random.Random(1)
    async with lone_etcd(disk) as gateway:
        revision = await churn(gateway, rng, 40, 8, sizes=[0, 10])
        await gateway._post("kv/compaction", {"revision": revision - 30, "physical": True}, dict)
    sound, refused = disk.database.read_bytes(), 0
    expected = history(sound)
    with disk.database.open("r+b", buffering=0) as file:
        for at in rng.sample(range(2 * 4096, len(sound.rstrip(b"\0"))), 3000):
            file.seek(at)
            file.write(bytes([sound[at] ^ 1 << rng.randrange(8)]))
            try:
                check_database(disk.database, tmp_path / "no log")
            except DamagedError:
                refused += 1
            else:
                assert [entry[1:] for entry in history(disk.database.read_bytes())] == [e[1:] for e in expected]
            file.seek(at)
            file.write(sound[at : at + 1])
    assert refused > 100


@pytest.fixture
async def disk(tmp_path):
    """Sound, and with all that was written in the file itself."""
    disk = Disk(tmp_path)
    async with lone_etcd(disk) as gateway:
        revision = await churn(gateway, random.Random(1), 70, 2, sizes=[100])
        await gateway._post("kv/compaction", {"revision": revision - 60, "physical": True}, dict)
    check_database(disk.database, disk.log)
    return disk


async def test_a_flipped_bit_cannot_have_half_of_the_log_applied_again_so_that_the_copy_looks_newest(disk):
    content = bytearray(disk.database.read_bytes())
    for found in re.finditer(b"consistent_index", bytes(content)):
        content[found.end() + 7] &= ~64
    disk.database.write_bytes(content)
    with pytest.raises(DamagedError, match="place in the log"):
        check_database(disk.database, disk.log)


async def test_a_page_that_the_disk_cannot_give_is_damage_and_does_not_kill_the_node(disk, monkeypatch):
    """To a process that maps the file, a page beyond its end is like a bad sector: SIGBUS."""
    monkeypatch.setattr(revisions, "unseal", lambda *_: os.truncate(disk.database, 0))
    with pytest.raises(DamagedError):
        check_database(disk.database, disk.log)


async def test_a_sound_file_passes_on_a_machine_with_larger_pages(disk, monkeypatch):
    expected = history(disk.database.read_bytes())
    monkeypatch.setattr(mmap, "PAGESIZE", 1 << 16)
    os.truncate(disk.database, len(disk.database.read_bytes().rstrip(b"\0")) + 2 * 4096)  # Without the room to grow.
    check_database(disk.database, disk.log)
    assert history(disk.database.read_bytes()) == expected
