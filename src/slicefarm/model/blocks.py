"""A block is one ledger value with many numbered entries. The ledger adds entries to it, and never changes one."""

from collections.abc import Mapping

import msgspec
import zstandard

from slicefarm.model.clocks import Moment

Entries = dict[int, bytes]


class Block(msgspec.Struct, frozen=True, array_like=True):
    entries: Entries = {}
    writer: int | None = None
    """The place of the ledger member that last added to it."""
    added_at: Moment = {}
    """When a store asked for that."""

    @classmethod
    def decode(cls, value: bytes | None) -> "Block":
        return msgspec.msgpack.decode(zstandard.decompress(value), type=cls) if value else cls()

    def encode(self) -> bytes:
        return zstandard.compress(msgspec.msgpack.encode(self), 1)


def add_entries(entries: Entries, more: Mapping[int, bytes]) -> Entries:
    """The first entry of each number wins. Returns those that were there already."""
    taken = {number: entries[number] for number in entries.keys() & more.keys()}
    entries.update(more)
    entries.update(taken)
    return taken
