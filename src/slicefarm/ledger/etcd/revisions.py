"""Checking every entry of a stopped etcd's database, before etcd is asked what it holds.

etcd rebuilds its index from these entries, and passes over any that it cannot place. So one flipped bit can hide a
record, or a deletion, where no read through etcd would meet a wrong checksum.
"""

import struct
from pathlib import Path

from slicefarm.ledger.checksums import DamagedError, unseal
from slicefarm.ledger.etcd.bolt import BoltFile, require

_REVISION = struct.Struct(">QcQ")
"""The transaction's revision, a separator, and the place of the change in it. A deletion has a mark after it."""
_DELETION = b"t"
_KEY, _CREATED, _MODIFIED, _VERSION, _VALUE = 0x0A, 0x10, 0x18, 0x20, 0x2A
"""The tags of the protobuf message `KeyValue`."""


def check_database(path: Path) -> None:
    """Raises `DamagedError` or `OSError`. Without a database, etcd makes one from its log, which has checksums."""
    if path.exists() and path.stat().st_size:
        with path.open("rb") as file:
            try:
                _check_history(BoltFile(file))
            except (struct.error, IndexError, RecursionError) as error:
                raise DamagedError(f"etcd's database is damaged: {error}.") from error


def _check_history(database: BoltFile) -> None:
    """Up to the last compaction there are gaps. After it, every change is there."""
    meta = dict(database.bucket(b"meta"))
    scheduled = meta.get(b"scheduledCompactRev")
    compacted = _REVISION.unpack(scheduled)[0] if scheduled else 1
    versions, last = dict[bytes, int](), (compacted, 0)
    for name, message in database.bucket(b"key"):
        revision, separator, place = _REVISION.unpack_from(name)
        mark, (texts, numbers) = name[_REVISION.size :], _fields(message)
        require(separator == b"_" and mark in (b"", _DELETION), f"{name!r} is no revision")
        if is_recent := revision > compacted:
            require((revision, place) in ((last[0], last[1] + 1), (last[0] + 1, 0)), f"A change after {last} is lost")
            last = revision, place
        key = texts.get(_KEY, b"")
        version_before = versions.pop(key, 0)
        if mark:
            require(version_before > 0 or not is_recent, f"{key[:200]!r} is deleted, but did not exist")
        else:
            versions[key] = numbers.get(_VERSION, 0)
            require(versions[key] == version_before + 1 or not is_recent, f"A change of {key[:200]!r} is lost")
            require(numbers.get(_MODIFIED) == revision, f"{key[:200]!r} is under another revision than its own")
            unseal(key, texts.get(_VALUE, b""))
    # Each revision after the first took an entry of the log. etcd would apply again all that follow this one.
    applied = int.from_bytes(meta.get(b"consistent_index", b""))
    require(applied >= last[0] - 1, "Its place in the log is before its last change")


def _fields(message: bytes) -> tuple[dict[int, bytes], dict[int, int]]:
    texts, numbers, at = dict[int, bytes](), dict[int, int](), 0
    while at < len(message):
        tag, (number, at) = message[at], _varint(message, at + 1)
        if tag in (_KEY, _VALUE):
            texts[tag] = message[at : (at := at + number)]
        else:
            require(tag in (_CREATED, _MODIFIED, _VERSION), "An entry has a field of no known kind")
            numbers[tag] = number
    require(at == len(message), "An entry is cut short")
    return texts, numbers


def _varint(message: bytes, at: int) -> tuple[int, int]:
    number = shift = 0
    while message[at] & 0x80:
        number, shift, at = number | (message[at] & 0x7F) << shift, shift + 7, at + 1
    return number | message[at] << shift, at + 1
