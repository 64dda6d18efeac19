"""A single ledger has no other disk to fall back on, so it must not serve a damaged one."""

import contextlib
import itertools
import os
import re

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


def test_a_key_that_is_damaged_after_the_start_never_makes_an_answer_wrong(tmp_path):
    records = {f"key-{number // 100}/{number:03}": bytes(40) for number in range(300)}
    apply(tmp_path, put=records)
    sound, refused = (file := tmp_path / "ledger.sqlite").read_bytes(), 0
    for damaged, (place, bit) in itertools.product(list(records)[::7], [(0, 0x10), (4, 1), (8, 4)]):
        file.write_bytes(sound)
        with contextlib.closing(sqlite._open(tmp_path)) as database, file.open("r+b") as disk:
            for found in re.finditer(damaged.encode(), sound):
                os.pwrite(disk.fileno(), bytes([sound[found.start() + place] ^ bit]), found.start() + place)
            database.execute("PRAGMA shrink_memory")
            wanted = [(Txn(read=[key]), {key: value}) for key, value in records.items()]
            for prefix in ("key-0/", "key-1/", "key-2/"):
                under = {key: value for key, value in records.items() if key.startswith(prefix)}
                wanted.append((Txn(page=Page(prefix, prefix)), under))
            replies = sqlite._commit(database, [Request(caller="c", floor=0, round=0, txn=txn) for txn, _ in wanted])
        for reply, (_, values) in zip(replies, wanted, strict=True):
            assert reply.code == "ledger_damaged" if isinstance(reply, Problem) else reply.values == values
        refused += any(isinstance(reply, Problem) for reply in replies)
    assert refused > 100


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
