"""Changes on their way to the ledger."""

from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field

import msgspec

from slicefarm.coordinator.core.queued import Queued
from slicefarm.model.blocks import Block, Entries
from slicefarm.model.record_set import RecordSet
from slicefarm.model.records import (
    FORMAT,
    FORMAT_KEY,
    Record,
)

FORMAT_MARK = {FORMAT_KEY: msgspec.msgpack.encode(FORMAT)}


@dataclass
class Run:
    """The records of some slices that have just been published."""

    scan_id: str
    entries: Entries = field(default_factory=dict)
    size_bytes: int = 0

    def add(self, row: int, record: Record) -> None:
        self.entries[row] = entry = msgspec.msgpack.encode(record)
        self.size_bytes += len(entry)


@dataclass(frozen=True)
class Write:
    """Lands whole or not at all."""

    put: dict[str, bytes]
    delete_prefixes: list[str] = field(default_factory=list)
    keeps: list[object] = field(default_factory=list, compare=False)
    """What must stay in memory until then."""
    run: Run | None = None
    """`take_batch` joins those of a scan, and puts them under one key."""

    @property
    def size_bytes(self) -> int:
        return sum(map(len, self.put.values())) + (self.run.size_bytes if self.run else 0)


@dataclass(frozen=True)
class Flush:
    """All writes that were waiting at one time, and what waits for them to land."""

    writes: Sequence[Write]
    reruns: set[str]
    ending: set[Queued]
    taken_s: float
    searches: set[Queued]


def take_batch(writes: deque[Write], max_puts: int = 500, max_bytes: int = 1_000_000) -> Write:
    """Merges the oldest writes into one with the same effect."""
    batch, size_bytes, runs = Write({}), 0, dict[str, tuple[str, Entries]]()
    while writes and len(batch.put) + len(batch.delete_prefixes) < max_puts:
        size_bytes += (next_bytes := writes[0].size_bytes)
        if size_bytes > max(max_bytes, next_bytes):
            break  # A large write goes alone.
        if any(key.startswith(tuple(batch.delete_prefixes)) for key in writes[0].put):
            break  # One transaction cannot put a key that it deletes.
        write = writes.popleft()
        if write.delete_prefixes:
            for key in [key for key in batch.put if key.startswith(tuple(write.delete_prefixes))]:
                del batch.put[key]
        batch.put.update(write.put)
        batch.delete_prefixes.extend(write.delete_prefixes)
        batch.keeps.extend(write.keeps)
        if run := write.run:
            key, entries = runs.setdefault(run.scan_id, (RecordSet(run.scan_id).run_key(min(run.entries)), {}))
            entries |= run.entries
            batch.put[key] = b""  # A later write may delete it.
    batch.put.update({key: Block(entries).encode() for key, entries in runs.values() if key in batch.put})
    return batch
