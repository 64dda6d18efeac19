"""A bundle: one object with many blobs of one kind. It is never changed.

    "SFB1" | the index's size, 4 bytes | its XXH3, 8 bytes | the index, in MessagePack | blob | blob | ...

Its name is `bundle-KIND-FIRST-LAST-GENERATION-RANDOM`. So a listing tells which few bundles may have a slot.
"""

import itertools
import re
import secrets
import struct
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import msgspec
import xxhash

from slicefarm.blobs.format import Bytes, DamagedError, ReadAt

_MAGIC, _HEADER = b"SFB1", struct.Struct("<4sIQ")
_NAME = re.compile("bundle-([a-z]+)-([0-9]+)-([0-9]+)-([0-9]+)-[0-9a-f]+")
_USUAL_INDEX_BYTES = 1 << 15


class Bundle(NamedTuple):
    generation: int
    """Where several have a blob, the highest counts."""
    name: str
    kind: str
    first: int
    last: int

    @classmethod
    def named(cls, name: str) -> "Bundle | None":
        found = _NAME.fullmatch(name)
        return cls(int(found[4]), name, found[1], int(found[2]), int(found[3])) if found else None


class Index(NamedTuple):
    places: dict[str, range]
    """Each blob's bytes in the bundle."""
    given_up: list[str]
    """Earlier bundles that the server could no longer read. This one was written in their place."""


def kind_and_number(blob: str) -> tuple[str, int]:
    kind, number, _ = blob.split(".")
    return kind, int(number)


def pack_bundle(blobs: Mapping[str, Bytes], generation: int, given_up: Iterable[str]) -> tuple[str, bytes]:
    """Its name and content."""
    names = sorted(blobs, key=kind_and_number)
    (kind, first), (_, last) = kind_and_number(names[0]), kind_and_number(names[-1])
    index = msgspec.msgpack.encode(({name: len(blobs[name]) for name in names}, sorted(given_up)))
    header = _HEADER.pack(_MAGIC, len(index), xxhash.xxh3_64_intdigest(index))
    name = f"bundle-{kind}-{first}-{last}-{generation}-{secrets.token_hex(8)}"
    return name, b"".join([header, index, *map(blobs.__getitem__, names)])


def read_index(read_at: ReadAt) -> Index:
    head = bytes(read_at(_USUAL_INDEX_BYTES, 0))
    magic, size, checksum = _HEADER.unpack_from(head.ljust(_HEADER.size))
    if magic == _MAGIC and _HEADER.size + size > len(head):
        head += read_at(_HEADER.size + size - len(head), len(head))
    if magic != _MAGIC or xxhash.xxh3_64_intdigest(index := head[_HEADER.size :][:size]) != checksum:
        raise DamagedError("A bundle has a damaged index")
    sizes, given_up = msgspec.msgpack.decode(index, type=tuple[dict[str, int], list[str]])
    edges = itertools.accumulate(sizes.values(), initial=_HEADER.size + size)
    return Index(dict(zip(sizes, itertools.starmap(range, itertools.pairwise(edges)), strict=True)), given_up)
