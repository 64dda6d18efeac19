"""A single ledger has no other disk to fall back on, so it must not serve a damaged one."""

import contextlib
import itertools
import os
import re
import shutil

import pytest

from slicefarm.ledger import sqlite
from slicefarm.ledger.protocol import ACCEPT_LOSS_FILE, Page, Request, Txn
from slicefarm.model.errors import Problem


def apply(folder, **txn):
    with contextlib.closing(sqlite._open(folder)) as database:
        return sqlite._commit(database, [Request(caller="caller", floor=0, round=0, txn=Txn(**txn))])[0]


def test_a_record_whose_key_is_damaged_stops_the_start_until_the_loss_is_accepted(tmp_path):
    apply(tmp_path, put={"first": b"1", "second": b"2"})
    file = tmp_path / "ledger.sqlite"
    file.write_bytes(file.read_bytes().replace(b"second", b"secone"))
    with pytest.raises(Problem, match="'secone' fails its checksum"):
        apply(tmp_path, read=["second"])
    (tmp_path / ACCEPT_LOSS_FILE).touch()
    assert apply(tmp_path, read=["first", "second"]).values == {"first": b"1"}


@pytest.mark.parametrize(
    ("sound", "damaged"),
    [
        (b"sealed BLOB", b"sealee BLOB"),
        (b"stamp INTEGER", b"stamq INTEGER"),
        (b"CREATE TABLE records", b"CREATE \xd4ABLE records"),
        (b"format 3\0\x10\0\x02", b"format 3\0\x10\0\x03"),  # The version that may write to it.
    ],
)
def test_a_file_that_can_answer_nothing_stops_the_start_with_advice(tmp_path, sound, damaged):
    apply(tmp_path, put={"first": b"1"})
    file = tmp_path / "ledger.sqlite"
    file.write_bytes(file.read_bytes().replace(sound, damaged))
    with pytest.raises(Problem, match="restore it"):
        sqlite._open(tmp_path).close()


def answers(database, records):
    """Whether each read of a key or a page was right, or else the code of its refusal."""
    wanted = [(Txn(read=[key]), {key: value}) for key, value in records.items()]
    for prefix in sorted({key.partition("/")[0] + "/" for key in records}):
        wanted.append(
            (Txn(page=Page(prefix, prefix)), {k: value for k, value in records.items() if k.startswith(prefix)})
        )
    replies = sqlite._commit(database, [Request(caller="c", floor=0, round=0, txn=txn) for txn, _ in wanted])
    return {
        r.code if isinstance(r, Problem) else r.values == right for r, (_, right) in zip(replies, wanted, strict=True)
    }


def test_a_key_that_is_damaged_after_the_start_never_makes_an_answer_wrong(tmp_path):
    records = {f"key-{number // 100}/{number:03}": bytes(40) for number in range(300)}
    apply(tmp_path, put=records)
    sound = (file := tmp_path / "ledger.sqlite").read_bytes()
    for damaged, (place, bit) in itertools.product(list(records)[::7], [(0, 0x10), (4, 1), (8, 4)]):
        file.write_bytes(sound)
        with contextlib.closing(sqlite._open(tmp_path)) as database, file.open("r+b") as disk:
            for found in re.finditer(damaged.encode(), sound):
                os.pwrite(disk.fileno(), bytes([sound[found.start() + place] ^ bit]), found.start() + place)
            assert answers(database, records) == {True}


def test_pages_that_lose_records_after_the_start_are_not_read_until_they_are_checked_again(tmp_path):
    records = {f"key-{number // 500}/{number:04}": bytes(900) for number in range(4000)}  # Beyond the usual cache.
    apply(tmp_path, put=records)
    with contextlib.closing(sqlite._open(tmp_path)) as database, (tmp_path / "ledger.sqlite").open("r+b") as disk:
        content = disk.read()
        leaves = [at for at in range(4096, len(content), 4096) if content[at] == 10 and content[at + 4] > 1]
        for at in leaves:
            os.pwrite(disk.fileno(), bytes([content[at + 4] - 1]), at + 4)  # Its count of records.
        assert len(leaves) > 500
        assert answers(database, records) == {True}
        database.execute("PRAGMA wal_checkpoint(RESTART)")
        assert answers(database, records) == {True}

        database.execute("PRAGMA query_only = 1")
        assert answers(database, records) == {"unavailable"}
        database.executescript("PRAGMA query_only = 0; PRAGMA shrink_memory")  # As after an error of the disk.
        assert answers(database, records) == {"ledger_damaged"}


def test_a_caller_s_stamp_from_an_earlier_release_is_kept_and_gets_a_checksum(tmp_path):
    with contextlib.closing(sqlite._open(tmp_path)) as database:
        database.execute("INSERT INTO callers VALUES ('caller', 0x4142, 0)")
    assert [apply(tmp_path).stamp for _ in range(2)] == [0x4143, 0x4144]
    file = tmp_path / "ledger.sqlite"
    file.write_bytes(file.read_bytes().replace(b"DA\0\0", b"EA\0\0"))
    with pytest.raises(Problem, match="fails its checksum"):
        apply(tmp_path)
    (tmp_path / ACCEPT_LOSS_FILE).touch()
    assert apply(tmp_path).stamp == 1


MANY = {f"key-{number // 100}/{number:03}": b"%100d" % number for number in range(600)}


def test_a_backup_under_a_later_log_is_refused(tmp_path):
    apply(live := tmp_path / "live", put=MANY)
    backup = (live / "ledger.sqlite").read_bytes()
    apply(live, put={"key-0/000": b"%100d" % -1})
    with contextlib.closing(sqlite._open(live)) as database:
        sqlite._commit(database, [Request(caller="caller", floor=0, round=0, txn=Txn())])
        restored = shutil.copytree(live, tmp_path / "restored")
    (restored / "ledger.sqlite").write_bytes(backup)
    with pytest.raises(Problem, match="from different times"):
        apply(restored)


def test_no_page_that_missed_a_write_passes(tmp_path):
    apply(tmp_path, put=MANY)
    old = (file := tmp_path / "ledger.sqlite").read_bytes()
    apply(tmp_path, put={"key-0/000": b"%100d" % -1}, delete_prefixes=["key-3/333"])
    new = file.read_bytes()
    changed = [at for at in range(4096, len(old), 4096) if old[at : at + 4096] != new[at : at + 4096]]
    assert len(changed) >= 3
    for at in changed:
        file.write_bytes(new[:at] + old[at : at + 4096] + new[at + 4096 :])
        with pytest.raises(Problem, match="restore it"):
            apply(tmp_path)


@pytest.mark.parametrize("blanked", [[0], [5], [-1], [3, 4], [2, 12]], ids=str)
def test_accepting_the_loss_of_pages_keeps_every_other_record_and_the_damaged_file(tmp_path, blanked):
    apply(tmp_path, put=MANY)
    content = bytearray((file := tmp_path / "ledger.sqlite").read_bytes())
    leaves = [at for at in range(4096, len(content), 4096) if content[at] == 10 and b"key-" in content[at : at + 4096]]
    for at in (leaves[index] for index in blanked):
        content[at : at + 4096] = bytes(4096)
    file.write_bytes(content)
    (tmp_path / ACCEPT_LOSS_FILE).touch()
    kept = apply(tmp_path, page=Page("key-", "key-")).values
    assert kept.items() <= MANY.items()
    assert len(MANY) > len(kept) >= len(MANY) - len(blanked) * (4096 // 117 + 2)
    assert apply(tmp_path, page=Page("key-", "key-")).values == kept
    assert [path.read_bytes()[4096:] for path in tmp_path.glob("set-aside/*/*")] == [content[4096:]]
