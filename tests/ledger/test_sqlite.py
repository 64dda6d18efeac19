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
