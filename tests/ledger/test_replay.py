"""Whether a stopped etcd's database and log fit together: on a real etcd's files, and on logs that take rare timing."""

import contextlib
import struct
from types import SimpleNamespace

import pytest

from slicefarm.ledger.checksums import DamagedError, seal
from slicefarm.ledger.etcd import wal
from slicefarm.ledger.etcd.bolt import BoltFile
from slicefarm.ledger.etcd.disk import Disk
from slicefarm.ledger.etcd.keyspace import Keyspace
from slicefarm.ledger.etcd.layout import TICK, Contents
from slicefarm.ledger.etcd.replay import resumes_in_place
from slicefarm.ledger.etcd.revisions import check_database, fit_to_log
from slicefarm.ledger.etcd.wal import entries_backwards
from slicefarm.model.errors import Problem
from tests.ledger.rig import eventually, everything, write_records
from tests.ledger.test_revisions import lone_etcd

PLACE = b"consistent_index"


async def write(gateway, count):
    for number in range(count):
        await Keyspace(gateway).load(Contents(records={b"data/%d" % number: b""}))


async def flush(gateway):
    """Compacting forces all that etcd has applied into the file."""
    revision = (await gateway.read_own_copy((TICK, b""))).header.revision
    await gateway._post("kv/compaction", {"revision": revision, "physical": True}, dict)


def place(disk):
    with disk.database.open("rb") as file:
        return int.from_bytes(dict(BoltFile(file).bucket(b"meta"))[PLACE])


def move_place(disk, by):
    old, new = (PLACE + (place(disk) + offset).to_bytes(8) for offset in (0, by))
    disk.database.write_bytes(disk.database.read_bytes().replace(old, new))


@pytest.fixture
async def disk(tmp_path):
    """Its database lacks the last 20 writes of its log, as after a crash under load."""
    disk = Disk(tmp_path)
    async with lone_etcd(disk) as gateway:
        await write(gateway, 20)
        await flush(gateway)
    behind = disk.database.read_bytes()
    async with lone_etcd(disk) as gateway:
        await write(gateway, 20)
    disk.database.write_bytes(behind)
    check_database(disk.database, disk.log)
    return disk


@pytest.mark.parametrize("by", [-2, 8, 16])
async def test_a_place_from_which_etcd_would_repeat_or_skip_writes_is_damage(disk, by):
    move_place(disk, by)
    with pytest.raises(DamagedError, match="not that of its last change"):
        check_database(disk.database, disk.log)


async def test_a_place_beyond_the_log_gives_an_old_copy_that_ranks_as_such(disk):
    move_place(disk, 1024)
    assert await salvaged_revision(disk) == 1 + 20


async def salvaged_revision(disk):
    check_database(disk.database, disk.log)
    fit_to_log(disk.database, disk.log)
    assert place(disk) <= next(entries_backwards(disk.log)).index  # Or etcd panics, from 3.5.22 on.
    async with lone_etcd(disk) as gateway:
        return (await gateway.read_own_copy((TICK, b""))).header.revision


def cut_log(disk, records, sector_bytes=1):
    (segment,) = disk.log.glob("*.wal")
    content = segment.read_bytes()
    end = wal._starts(content)[-records] - wal._FRAME.size
    segment.write_bytes(content[: end - end % sector_bytes].ljust(len(content), b"\0"))


@pytest.mark.parametrize(("records", "sector_bytes"), [(9, 1), (90, 1), (31, 512), (60, 512)])
async def test_a_database_that_is_ahead_of_its_log_gives_all_its_writes_however_often_it_is_opened(
    tmp_path, records, sector_bytes
):
    async with lone_etcd(disk := Disk(tmp_path)) as gateway:
        await write(gateway, 60)
        await flush(gateway)
    cut_log(disk, records, sector_bytes)
    assert place(disk) > next(entries_backwards(disk.log)).index
    assert [await salvaged_revision(disk) for _ in range(3)] == [1 + 60] * 3


async def test_a_database_that_is_ahead_of_its_log_is_no_second_bad_disk(etcd):
    async with etcd.caller() as ledger:
        records = await write_records(ledger, "k", 20)
        disk = Disk(etcd.data_dir(1))
        written = next(entries_backwards(disk.log)).index
        while written_back(disk) < written:
            await eventually(lambda: ledger.transact(put=records))
        etcd.kill(*etcd.members)
        while (end := next(entries_backwards(disk.log)).index) >= place(disk):
            cut_log(disk, 10)
        etcd.wipe(2)
        seen = etcd.folder / "seen"
        etcd.wrap_etcd(1, f'case "$*" in *force-new-cluster*) cp -n {disk.database} {seen};; esac; exec $ETCD "$@"')
        etcd.start(*etcd.members)
        assert await everything(ledger) == records
    assert place(SimpleNamespace(database=seen)) <= end  # Whichever etcd this is, a later one could open the files.


def written_back(disk):
    """The place of a database that is in use."""
    with contextlib.suppress(DamagedError, struct.error):
        return place(disk)
    return 0


async def test_writes_that_were_refused_for_lack_of_space_are_not_missed(tmp_path):
    disk = Disk(tmp_path)

    async def refused(gateway):
        for _ in range(5):
            with pytest.raises(Problem, match="space exceeded"):
                await write(gateway, 1)

    async with lone_etcd(disk) as gateway:
        await write(gateway, 5)
        await gateway._post("maintenance/alarm", {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": 1}, dict)
        await refused(gateway)
        await flush(gateway)
    behind = disk.database.read_bytes()
    async with lone_etcd(disk) as gateway:
        await refused(gateway)
    disk.database.write_bytes(behind)
    move_place(disk, 4)  # Among the refused writes, where a snapshot leaves it.
    check_database(disk.database, disk.log)


def text(tag, content):
    return bytes([tag, len(content)]) + content


def record(kind, content):
    body = bytes([0x08, kind, 0x10, 0]) + text(0x1A, content)
    padding = -len(body) % 8
    return struct.pack("<I3xB", len(body), padding and 0x80 | padding) + body + bytes(padding)


def entry(index, tick=None, term=1):
    put = text(0x12, text(0x12, text(0x0A, TICK) + text(0x12, seal(TICK, tick or b""))))
    request = b"" if tick is None else text(0x22, text(0x32, put))
    return record(2, bytes([0x08, 0, 0x10, term, 0x18, index]) + request)


def commit(index):
    return record(3, bytes([0x18, index]))


def snapshot(index, term):
    return record(5, bytes([0x08, index, 0x10, term]))


ABC = entry(1, b"a") + entry(2, b"b") + entry(3, b"c")
STORIES = {
    "in place": (2, b"b", [ABC + commit(3)], True),
    "a stale last page": (2, b"a", [ABC + commit(3)], False),
    "a stale last page, a segment back": (4, b"b", [ABC, entry(4) + entry(5, b"d") + commit(5)], False),
    "a purged segment": (4, b"c", [entry(4) + entry(5, b"d") + commit(5)], True),
    "a new leader's entries": (2, b"x", [ABC, entry(2, b"x", 2) + entry(3, b"y", 2) + commit(3)], True),
    "ahead of the log": (5, b"e", [ABC + commit(3)], True),
    "ahead of entries that were never committed": (2, b"x", [ABC + commit(1)], True),
    "ahead, and salvaged once": (3, b"c", [ABC + entry(2) + entry(3) + entry(4) + commit(4)], True),
    "a snapshot after a gap": (9, b"x", [ABC + snapshot(9, 1) + entry(10, b"y") + commit(10)], True),
    "a snapshot over stale entries": (3, b"x", [ABC + snapshot(3, 2) + entry(4, b"y", 2) + commit(4)], True),
    "its own snapshot": (3, b"b", [ABC + snapshot(3, 1) + entry(4, b"d") + commit(4)], False),
    "a repeat after a snapshot": (9, b"y", [snapshot(9, 1) + entry(10, b"y") + commit(10)], False),
    "the empty ticks of 0.3.0": (9, b"", [snapshot(9, 1) + entry(10, b"") + commit(10)], True),
    "a torn end": (2, b"b", [ABC + commit(3) + entry(4, b"d")[:20]], True),
    "a skip before a torn end": (2, b"a", [ABC + commit(3) + entry(4, b"d")[:12] + bytes(512)], False),
}


@pytest.mark.parametrize(("applied", "tick", "segments", "is_sound"), STORIES.values(), ids=STORIES)
def test_only_a_database_that_writes_would_be_misapplied_to_is_refused(tmp_path, applied, tick, segments, is_sound):
    for number, segment in enumerate(segments):
        (tmp_path / f"{number:016x}-{0:016x}.wal").write_bytes(segment)
    assert resumes_in_place(applied, seal(TICK, tick), entries_backwards(tmp_path)) == is_sound
