"""Making the files of a member that has learnt of its own removal readable.

To open files alone, etcd removes all other members. If their own member is removed too, it panics, and does so ever
after. Under a seat that it has never heard of, it first adds that seat, and then applies the same writes.
"""

import contextlib
import os
import struct
from pathlib import Path

from slicefarm.ledger.checksums import DamagedError
from slicefarm.ledger.etcd.bolt import BoltFile
from slicefarm.ledger.etcd.protobuf import fields
from slicefarm.ledger.etcd.revisions import place_of
from slicefarm.ledger.etcd.wal import requests_since, seat_in
from slicefarm.model.paths import exists

_OTHER_SEAT = bytes.fromhex("2636691c06")
"""The bits to flip in a seat's varint. They are a multiple of CRC-32C's polynomial, so the log's checksums hold or fail
as they did. None is a byte's top bit, so the varint keeps its length."""
_SECTOR_BYTES = 512
_CHANGE_KIND, _CHANGE_SEAT, _REMOVAL = 0x10, 0x18, 1


def leave_removed_seat(database: Path, log: Path) -> None:
    """For a database that has been checked. A segment takes one write in one sector, so a repeat finishes the job."""
    removed = _removed_seats(database, log)
    for path in log.glob("*.wal"):
        with path.open("r+b") as file:
            seat, at = seat_in(head := file.read(_SECTOR_BYTES))
            if seat in removed:
                os.pwrite(file.fileno(), bytes(head[at + k] ^ bits for k, bits in enumerate(_OTHER_SEAT)), at)
                os.fsync(file.fileno())


def _removed_seats(path: Path, log: Path) -> set[int]:
    """Also those whose removal is not committed: another seat does no harm."""
    removed, applied = set[int](), 0
    if exists(path) and path.stat().st_size:
        # No record depends on this bucket, so damage in it must not condemn the copy.
        with path.open("rb") as file, contextlib.suppress(DamagedError, ValueError, struct.error, RecursionError):
            applied = place_of(database := BoltFile(file))
            removed.update(int(name, 16) for name, _ in database.bucket(b"members_removed"))
    for request in requests_since(log, applied):
        with contextlib.suppress(IndexError, KeyError):  # Torn, or no change of members.
            _, numbers = fields(request)
            if numbers[_CHANGE_KIND] == _REMOVAL:
                removed.add(numbers[_CHANGE_SEAT])
    return removed
