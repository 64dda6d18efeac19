"""Joining a slice's parts into one blob, and taking the later ones from it. It works alike for every stored form.

A part travels as a blob named `KIND.ROW.DIGEST`. Its digest stands for itself and all parts before it, so each part
names its base by content. A slice's last part has the slice's own digest.
"""

import itertools
import re
import struct
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Final, NamedTuple

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.format import CHECKSUM_BYTES, Bytes, DamagedError, Index, ReadAt
from slicefarm.blobs.forms import FORMS, HEAD_BYTES
from slicefarm.blobs.slices import Parts

KIND: Final = "layers"
"""Readers know parts by this word, whatever their form."""
JOINS: Final = "joins"
"""The route of last parts. That of early ones is `KIND`."""
NO_DRAFT = "no_draft"
"""The code of a 503 for parts that must be sent again from their rows' first."""
BASE_HEADER = "Slicefarm-Base"
"""With it, a reader of a packed slice names the last part that it has, and may get only those after it."""
REST = re.compile(r"(slices\.[0-9]{1,12}\.[0-9a-f]+):([0-9a-f]+)")


class Kept(NamedTuple):
    """A store's answer for one part."""

    holders: tuple[str, ...] = ()
    top: str = ""
    """If it was refused: the digest of the last part that the store has of that row."""


class Piece(NamedTuple):
    """A part as small as it can be, without its bytes."""

    base: str
    digest: str
    sizes: tuple[int, ...]
    """Of its blocks."""


@dataclass(frozen=True, eq=False)
class Split:
    """A part as it travels, which may be several pieces that were joined."""

    name: str
    row: int
    blob: Bytes
    index: Index
    pieces: Sequence[Piece]

    @classmethod
    def of(cls, name: str, blob: Bytes) -> "Split":
        """Raises `DamagedError` unless it is a part."""
        (_, row, digest), index = name.split("."), blob_format.read_index(name, read_at := blob_format.in_memory(blob))
        bases, sizes = list[str](), list[list[int]]()
        for place, (start, stop) in enumerate(itertools.pairwise(index.offsets)):
            if (base := _base(name, read_at, index, place)) is not None and [base] != bases[-1:]:
                bases.append(base)
                sizes.append([])
            if not bases or not is_part(name):
                raise DamagedError(f"{name} is no part of a slice")
            sizes[-1].append(stop - start)
        return cls(name, int(row), blob, index, list(map(Piece, bases, [*bases[1:], digest], map(tuple, sizes))))

    @property
    def base(self) -> str:
        return self.pieces[0].base

    @property
    def digest(self) -> str:
        return self.pieces[-1].digest

    def tail(self, size: int) -> memoryview:
        return memoryview(self.blob)[len(self.blob) - size :]


class Assembly:
    """The early parts of one slice, at a reader."""

    def __init__(self) -> None:
        self.digest = ""
        """Of all its parts."""
        self._packed: list[tuple[str, Bytes]] = []

    def add(self, name: str, blob: Bytes) -> None:
        """Its base must be `digest`."""
        self.digest = name.rpartition(".")[2]
        self._packed = [*self._packed, (name, blob)]  # A copy of this assembly keeps its own.

    def completed(self, name: str) -> Parts:
        """For a blob that a store has sent as the slice: the earlier parts to unpack it with."""
        return self._packed if is_part(name) else ()


def is_part(name: str) -> bool:
    return name.startswith(f"{KIND}.")


def renamed(name: str, kind: str, digest: str = "") -> str:
    """The name of another blob of the same row."""
    _, row, own_digest = name.split(".")
    return f"{kind}.{row}.{digest or own_digest}"


def rest_of(row: int, digest: str, base: str) -> str:
    """How a reader asks for the parts of a further slice that follow its base. `REST` reads that."""
    return f"slices.{row}.{digest}:{base}"


def room_bytes(first: Index) -> int:
    """The most that this part and all later ones may take."""
    return FORMS[first.magic].room_bytes(first.offsets[-1], first.payload_bytes)


def joint_index(name: str, parts: Sequence[Index]) -> bytes:
    """For a blob of these parts' blocks end to end."""
    sizes = (stop - start for part in parts for start, stop in itertools.pairwise(part.offsets))
    ends = list(itertools.accumulate(sizes))
    return blob_format.pack_index(name, parts[0].magic, parts[0].payload_bytes, struct.pack(f"<{len(ends)}I", *ends))


def joined(parts: Parts, kind: str = KIND) -> tuple[str, Bytes]:
    """Consecutive parts as one part, or all of them as one of the `slices`. Each comes with its name."""
    name = renamed(parts[-1][0], kind)
    if len(parts) == 1 and name == parts[0][0]:
        return parts[0]
    indexes = [blob_format.read_index(own, blob_format.in_memory(blob)) for own, blob in parts]
    blocks = (memoryview(blob)[index.offsets[0] :] for (_, blob), index in zip(parts, indexes, strict=True))
    return name, b"".join([joint_index(name, indexes), *blocks])


def above(name: str, read_at: ReadAt, index: Index, base: str) -> tuple[bytes, int] | None:
    """For the parts after the one with this digest: an index of their own, and where they start."""
    first = None
    for place in reversed(range(index.blocks)):  # A reader seldom lacks more than the last few.
        if (own := _base(name, read_at, index, place)) == base:
            first = place
        elif first is not None and own is not None:
            break
    if first is None:
        return None
    later = replace(index, offsets=index.offsets[first:])
    return joint_index(renamed(name, KIND), [later]), later.offsets[0]


def as_part(name: str, blob: Bytes, base: str) -> bytes:
    """A joined slice's parts after the one with this digest, or else all of them."""
    index = blob_format.read_index(name, read_at := blob_format.in_memory(blob))
    head, start = above(name, read_at, index, base) or (joint_index(renamed(name, KIND), [index]), index.offsets[0])
    return b"".join([head, memoryview(blob)[start:]])


def _base(name: str, read_at: ReadAt, index: Index, place: int) -> str | None:
    """It reads only the head of the block, and so checks nothing."""
    if not (form := FORMS.get(index.magic)):
        return None
    start = index.offsets[place] + CHECKSUM_BYTES
    with blob_format.decoding(name):
        return form.base(memoryview(read_at(max(0, min(HEAD_BYTES, index.offsets[place + 1] - start)), start)))
