"""Changes on their way to the ledger."""

from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field

import msgspec

from slicefarm.coordinator.core.scan import Scan
from slicefarm.model.records import (
    FORMAT,
    FORMAT_KEY,
)

FORMAT_MARK = {FORMAT_KEY: msgspec.msgpack.encode(FORMAT)}


@dataclass(frozen=True)
class Write:
    """Lands whole or not at all."""

    put: dict[str, bytes]
    delete_prefixes: list[str] = field(default_factory=list)
    keeps: list[object] = field(default_factory=list, compare=False)
    """What must stay in memory until then."""


@dataclass(frozen=True)
class Flush:
    """All writes that were waiting at one time, and what waits for them to land."""

    writes: Sequence[Write]
    reruns: set[str]
    ending: set[Scan]


def take_batch(writes: deque[Write], max_puts: int = 500, max_bytes: int = 1_000_000) -> Write:
    """Merges the oldest writes into one with the same effect."""
    batch, size_bytes = Write({}), 0
    while writes and len(batch.put) + len(batch.delete_prefixes) < max_puts:
        size_bytes += (next_bytes := sum(map(len, writes[0].put.values())))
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
    return batch
