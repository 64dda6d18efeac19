"""The disk of a member that has learnt of its own removal is read like any other."""

import asyncio
import shutil
import struct

import pytest

from slicefarm.ledger.etcd import wal
from slicefarm.ledger.etcd.disk import Disk
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.etcd.layout import Contents
from slicefarm.ledger.etcd.process import Spawner
from slicefarm.ledger.etcd.protobuf import fields
from slicefarm.ledger.etcd.salvage import salvage
from slicefarm.model.credentials import Keys
from slicefarm.model.nodes import LedgerNode
from tests.ledger.test_replay import flush
from tests.ledger.test_revisions import lone_etcd

BEFORE, AFTER = {b"data/before": b"1"}, {b"data/after": b"2"}
WRITE, CHANGE = 0, 1


def varint(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + varint(value >> 7)


def message(*values):
    """Its fields are numbered from 1."""
    return b"".join(
        bytes([8 * field]) + varint(value)
        if isinstance(value, int)
        else bytes([8 * field + 2]) + varint(len(value)) + value
        for field, value in enumerate(values, 1)
    )


def crc32c(content, crc):
    crc ^= 0xFFFFFFFF
    for byte in content:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def receive(disk, entries):
    """Commits them in a second segment of the log, as if a leader had sent them."""
    (first,) = disk.log.glob("*.wal")
    content = first.read_bytes()
    spans = [(at, at + wal._FRAME.unpack_from(content, at - 8)[0]) for at in wal._starts(content)]
    first.write_bytes(content[: spans[-1][1] + -spans[-1][1] % 8])
    records = [fields(content[start:end]) for start, end in spans]
    last = {numbers[0x08]: texts.get(0x1A) for texts, numbers in records}
    term, index = map(fields(last[2])[1].get, (0x10, 0x18))
    added = [(2, message(kind, term, index + k, request)) for k, (kind, request) in enumerate(entries, 1)]
    crc, segment = records[-1][1][0x10], b""
    for kind, each in [(4, b""), (1, last[1]), *added, (3, message(term, 0, index + len(entries)))]:
        body = message(kind, crc := crc32c(each, crc), each)
        padding = -len(body) % 8
        segment += struct.pack("<I3xB", len(body), padding and 0x80 | padding) + body + bytes(padding)
    (disk.log / f"{1:016x}-{index + 1:016x}.wal").write_bytes(segment)


@pytest.mark.parametrize("has_panicked", [False, True])
@pytest.mark.parametrize("reach", ["log", "database", "snapshot"])
async def test_a_removed_members_disk_gives_every_write_however_often_it_is_opened(
    tmp_path, monkeypatch, reach, has_panicked
):
    disk = Disk(tmp_path / "member")
    spawner = Spawner(LedgerNode(name="alone", port=1, data_dir=""), Keys(role="ledger", role_key="x"), disk.etcd_dir)
    async with lone_etcd(leader := Disk(tmp_path / "leader")) as gateway:
        await Keyspace(gateway).load(contents := Contents(records=BEFORE))
        await Keyspace(gateway).open(contents.next_founding("cluster"))
        await flush(gateway)
        (seat,) = await gateway.seats()
    shutil.copytree(leader.etcd_dir, disk.etcd_dir, ignore=shutil.ignore_patterns("*.tmp"))
    async with lone_etcd(leader) as gateway:
        await Keyspace(gateway).load(Contents(records=AFTER))
    writes = [(WRITE, request) for request in wal.requests_since(leader.log, wal.last_index(disk.log) + 1)][::-1]
    other = message(1, 0, 7, b'{"id":7,"peerURLs":["unix://other:0"]}')
    receive(disk, [(CHANGE, other), (CHANGE, message(2, 1, seat.id)), *writes])
    await disk.note_voting("cluster")
    if reach != "log":
        flags = ("--listen-peer-urls=unix://peer:0", *["--snapshot-count=1"] * (reach == "snapshot"))
        async with asyncio.timeout(60), spawner._running(flags, ()) as child:
            await child.process.wait()  # It stops once it has applied its removal.
        assert disk.has_snapshot() == (reach == "snapshot")
    if has_panicked:
        with monkeypatch.context() as patch:  # As 0.8.0 opened it.
            patch.setattr("slicefarm.ledger.etcd.salvage.leave_removed_seat", lambda *_: None)
            for _ in range(2):
                assert (await salvage(disk, spawner)).unopenable

    async def cut_short(_):
        raise OSError("cut short")

    with monkeypatch.context() as patch:
        patch.setattr(disk, "keep_salvaged", cut_short)
        assert (await salvage(disk, spawner)).obstacle == "cut short"
    assert (await salvage(disk, spawner)).keys == 2
    assert (await disk.salvaged()).records == BEFORE | AFTER
