"""Checking every entry of a stopped etcd's database, before etcd is asked what it holds.

etcd rebuilds its index from these entries, and passes over any that it cannot place. So one flipped bit can hide a
record, or a deletion, where no read through etcd would meet a wrong checksum.
"""

import bisect
import itertools
import os
import struct
from collections import defaultdict
from pathlib import Path

import msgspec

from slicefarm.ledger.checksums import DamagedError, unseal
from slicefarm.ledger.etcd.bolt import BoltFile, require
from slicefarm.ledger.etcd.layout import DATA, DELETED, TICK
from slicefarm.ledger.etcd.protobuf import fields
from slicefarm.ledger.etcd.replay import SHORT_LOG, Anchor, anchor_of, has_writes_after, resumes_in_place
from slicefarm.ledger.etcd.wal import entries_backwards, last_index, requests_since
from slicefarm.ledger.protocol import key_range
from slicefarm.model.paths import exists

_REVISION = struct.Struct(">QcQ")
"""The transaction's revision, a separator, and the place of the change in it. A deletion has a suffix."""
_DELETION = b"t"
_PLACE = b"consistent_index"
_KEY, _CREATED, _MODIFIED, _VERSION, _VALUE = 0x0A, 0x10, 0x18, 0x20, 0x2A
"""The tags of the protobuf message `KeyValue`."""
_TAGS = {_KEY, _CREATED, _MODIFIED, _VERSION, _VALUE}


def check_database(path: Path, log: Path) -> None:
    """Raises `DamagedError` or `OSError`. Without a database, etcd makes one from its log, which has checksums."""
    if exists(path) and path.stat().st_size:
        with path.open("rb") as file:
            try:
                database = BoltFile(file)
                _check_place(database, *_check_history(database), log)
            except (struct.error, IndexError, RecursionError) as error:
                raise DamagedError(f"etcd's database is damaged: {error}.") from error


def fit_to_log(path: Path, log: Path) -> None:
    """For a database that has been checked. If it is ahead of its log, its place is moved back to the log's end.

    From 3.5.22 on, etcd takes that place for committed, and panics if the log is shorter. No entry is applied to the
    database either way, so it gives the same copy.
    """
    if exists(path) and path.stat().st_size:
        with path.open("r+b") as file:
            if 0 < (end := last_index(log)) < place_of(database := BoltFile(file)):
                os.pwrite(file.fileno(), end.to_bytes(8), database.offset_of(b"meta", _PLACE))
                os.fsync(file.fileno())


def place_of(database: BoltFile) -> int:
    return int.from_bytes(dict(database.bucket(b"meta")).get(_PLACE, b""))


def find_anchor(log: Path) -> Anchor | None:
    """None unless the log is short, and begins after its cluster did."""
    entries = list(itertools.islice(entries_backwards(log), SHORT_LOG))[::-1]
    is_short = 0 < len(entries) < SHORT_LOG and entries[0].index > 1
    return anchor_of(entries, requests_since(log, entries[0].index)) if is_short else None


def _check_history(database: BoltFile) -> tuple[int, bytes | None]:
    """Returns the last revision and tick. Up to the last compaction there are gaps. After it, every change is there."""
    scheduled = dict(database.bucket(b"meta")).get(b"scheduledCompactRev")
    compacted = _REVISION.unpack(scheduled)[0] if scheduled else 1
    versions, last, tick = dict[bytes, int](), (compacted, 0), None
    old = _OldChanges()
    for name, message in database.bucket(b"key"):
        revision, separator, place = _REVISION.unpack_from(name)
        suffix, (texts, numbers) = name[_REVISION.size :], fields(message)
        require(_TAGS.issuperset([*texts, *numbers]), "An entry has a field of no known kind")
        require(separator == b"_" and suffix in (b"", _DELETION), f"{name!r} is no revision")
        if is_recent := revision > compacted:
            require((revision, place) in ((last[0], last[1] + 1), (last[0] + 1, 0)), f"A change after {last} is lost")
            last = revision, place
        key = texts.get(_KEY, b"")
        version_before = versions.pop(key, 0)
        if suffix:
            require(version_before > 0 or not is_recent, f"{key[:200]!r} is deleted, but did not exist")
        else:
            versions[key] = numbers.get(_VERSION, 0)
            require(versions[key] == version_before + 1 or not is_recent, f"A change of {key[:200]!r} is lost")
            require(numbers.get(_MODIFIED) == revision, f"{key[:200]!r} is under another revision than its own")
            unseal(key, texts.get(_VALUE, b""))
            if key == TICK:
                tick = texts[_VALUE]
        if not is_recent:
            old.add(revision, key, None if suffix else texts[_VALUE])
    old.check_deletions()
    return last[0], tick


class _OldChanges:
    """Those up to the last compaction, which may be unfinished. etcd no longer answers for their revisions."""

    def __init__(self) -> None:
        self._put_at: dict[bytes, int] = {}
        self._deleted_at = defaultdict[int, list[bytes]](list)
        self._prefixes_at: dict[int, tuple[bytes, ...]] = {}

    def add(self, revision: int, key: bytes, sealed: bytes | None) -> None:
        if sealed is None:
            self._put_at.pop(key, None)
            self._deleted_at[revision] += [key] * key.startswith(DATA)
        elif key == DELETED:
            self._prefixes_at[revision] = msgspec.msgpack.decode(unseal(key, sealed), type=tuple[bytes, ...])
        else:
            self._put_at[key] = revision

    def check_deletions(self) -> None:
        """A compaction removes changes in their order, so never a deletion before what it deleted."""
        keys = sorted(self._put_at)
        for revision, prefixes in self._prefixes_at.items():
            strays = [key for key in self._deleted_at[revision] if not key.startswith(prefixes)]
            require(not strays, f"The deletion at revision {revision} names another key")
            for start, end in map(key_range, prefixes):
                left = keys[bisect.bisect_left(keys, start) : bisect.bisect_left(keys, end)]
                is_whole = all(self._put_at[key] > revision for key in left)
                require(is_whole, f"The deletion of {start[:200]!r} has missed a key")


def _check_place(database: BoltFile, revision: int, tick: bytes | None, log: Path) -> None:
    applied = place_of(database)
    # Each revision after the first took an entry of the log. This is all that can be told of what 0.3.0 wrote.
    require(
        applied >= revision - 1 or not has_writes_after(applied, entries_backwards(log)),  # See `fit_to_log`.
        "Its place in the log is before its last change",
    )
    # From an alarm on, such as for a full quota, etcd refuses the writes in its log, also when it starts again.
    require(
        resumes_in_place(applied, tick, entries_backwards(log)) or any(database.bucket(b"alarm")),
        "Its place in the log is not that of its last change",
    )
