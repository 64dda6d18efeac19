"""A single ledger has no other disk to fall back on, so it must not serve a damaged one."""

import contextlib

import pytest

from slicefarm.ledger import sqlite
from slicefarm.ledger.protocol import ACCEPT_LOSS_FILE, Request, Txn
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
