"""A reader of etcd's log, from its end backwards, so that only the segments that are needed are read.

It checks no CRC. etcd does, and refuses to start on a log that fails one anywhere but at a torn end.
"""

import contextlib
import struct
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from slicefarm.ledger.etcd.protobuf import fields

_FRAME = struct.Struct("<I4x")
"""The size of the record that follows, which is padded to a multiple of 8 bytes."""
_KIND, _CONTENT = 0x08, 0x1A
_METADATA, _ENTRY, _STATE, _SNAPSHOT = 1, 2, 3, 5
_METADATA_SEAT = 0x08
_ENTRY_TERM, _ENTRY_INDEX, _ENTRY_REQUEST = 0x10, 0x18, 0x22
_STATE_COMMIT = 0x18
_SNAPSHOT_INDEX, _SNAPSHOT_TERM = 0x08, 0x10


@dataclass(frozen=True)
class Entry:
    index: int
    is_committed: bool
    """As far as this log knows. A salvage drops the others."""
    request: bytes


def entries_backwards(directory: Path) -> Iterator[Entry]:
    """Ends at the first gap: a purged segment, or a snapshot that was sent in place of entries."""
    commit, lowest, snapshot_terms = 0, 0, dict[int, int]()
    for kind, texts, numbers in _records_backwards(directory):
        if kind == _STATE:
            commit = commit or numbers.get(_STATE_COMMIT, 0)
        elif kind == _SNAPSHOT:
            snapshot_terms[numbers.get(_SNAPSHOT_INDEX, 0)] = numbers.get(_SNAPSHOT_TERM, 0)
        elif kind == _ENTRY and (index := numbers.get(_ENTRY_INDEX)):
            if 0 < lowest <= index:
                continue  # A later leader has replaced it.
            term = numbers.get(_ENTRY_TERM, 0)
            if index < lowest - 1 or (index <= commit and snapshot_terms.get(index, term) != term):
                return
            yield Entry(lowest := index, index <= commit, texts.get(_ENTRY_REQUEST, b""))


def requests_since(directory: Path, first_index: int) -> Iterator[bytes]:
    """Also of entries that were replaced, as a salvage does with those that are not known to be committed."""
    for kind, texts, numbers in _records_backwards(directory):
        if kind == _ENTRY:
            if numbers.get(_ENTRY_INDEX, 0) < first_index:
                return
            yield texts.get(_ENTRY_REQUEST, b"")


def last_index(directory: Path) -> int:
    """How far etcd will find the log to go, at least. It is not below the last entry that is known to be committed."""
    last = dict[int, int]()
    for kind, _, numbers in _records_backwards(directory, unless_torn=True):
        if kind in (_ENTRY, _STATE):
            last.setdefault(kind, numbers.get(_ENTRY_INDEX if kind == _ENTRY else _STATE_COMMIT, 0))
            if len(last) == 2:
                break
    return max(last.values(), default=0)


def seat_in(head: bytes) -> tuple[int | None, int]:
    """Whose log a segment that begins so is of, and where that varint starts."""
    for start in _starts(head):
        (size,) = _FRAME.unpack_from(head, start - _FRAME.size)
        with contextlib.suppress(IndexError, KeyError):
            texts, numbers = fields(head[start : start + size])
            if numbers[_KIND] == _METADATA:  # The content ends its record, and begins with the seat's tag.
                return fields(texts[_CONTENT])[1][_METADATA_SEAT], start + size - len(texts[_CONTENT]) + 1
    return None, 0


def _records_backwards(
    directory: Path, unless_torn: bool = False
) -> Iterator[tuple[int, dict[int, bytes], dict[int, int]]]:
    for path in sorted(directory.glob("*.wal"), reverse=True):
        segment = path.read_bytes()
        for start in reversed(_starts(segment)):
            (size,) = _FRAME.unpack_from(segment, start - _FRAME.size)
            if unless_torn and not any(segment[start + size - 1 : start + size]):  # What was never written is zero.
                continue
            with contextlib.suppress(IndexError, KeyError):  # Torn, or without content.
                texts, numbers = fields(segment[start : start + size])
                yield numbers[_KIND], *fields(texts[_CONTENT])


def _starts(segment: bytes) -> list[int]:
    """Of its records, up to the zeros that etcd has yet to fill."""
    starts, at, unpack, frame_bytes = list[int](), 0, _FRAME.unpack_from, _FRAME.size
    with contextlib.suppress(struct.error):
        while size := unpack(segment, at)[0]:
            starts.append(at := at + frame_bytes)
            at += size + -size % 8
    return starts
