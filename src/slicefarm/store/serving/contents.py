"""What a reader is sent: a blob's file, or blobs as they are stored. Everything here blocks.

Damage usually shows before the first byte, while the reader can still be sent elsewhere. Checking a huge blob takes
longer than readers wait, so unless it is known to be damaged, each piece is only checked before it goes.
"""

import bisect
import contextlib
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.batches import READ_BYTES
from slicefarm.blobs.format import HUGE_BYTES, Bytes, Index, ReadAt
from slicefarm.blobs.forms import FORMS
from slicefarm.blobs.parts import KIND, above, renamed
from slicefarm.blobs.protocol import Link
from slicefarm.blobs.slices import pack_slice, unpack_slice
from slicefarm.model.records import blob_slot
from slicefarm.net.connections import size_of
from slicefarm.store.keeping.blob_source import BlobSource, NoCopyError

PIECE_BYTES = 1 << 20


class Content(NamedTuple):
    size_bytes: int
    first: list[Bytes]
    others: Iterator[Bytes] = iter(())
    label: str = ""


class Copy(NamedTuple):
    link: Link
    source: BlobSource
    read_at: ReadAt

    def read_index(self) -> Index:
        return blob_format.read_index(self.link.blob, self.read_at)

    def unpacked(self, index: Index) -> Content:
        self._check_first(index)
        blocks = blob_format.unpack(self.link.blob, self.read_at, index)
        return Content(index.payload_bytes, next_pieces(blocks), blocks)

    def index_if_streaked(self) -> Index | None:
        return _index_if_streaked(self.link.blob, self.read_at)

    def repacked(self, index: Index) -> Content:
        """The link's slice alone, as plain pixels in a blob of the same name."""
        name = self.link.blob
        image = unpack_slice(name, self.read_at(index.offsets[-1], 0))
        return _whole([name], [pack_slice(blob_slot(name), image).blob])

    def packed(self, base: str | None, rests: Sequence[tuple[str, str]] = (), draws: bool = True) -> Content:
        """Only the link's own blob has to be there. `rests` are other slices, each with the reader's base.

        Unless the reader `draws` streaks, it must ask again for others that have some.
        """
        (link, source, read_at), index, beside = self, self.read_index(), dict[str, Bytes]()
        head, start = (base and above(link.blob, read_at, index, base)) or (b"", 0)
        name, size_bytes = renamed(link.blob, KIND) if head else link.blob, len(head) + index.offsets[-1] - start
        if size_bytes <= READ_BYTES and not head:  # A blob that is read whole may pass the page cache.
            read_at = blob_format.in_memory(read_at(size_bytes, 0))
        first = [head or read_at(index.offsets[0], 0)]
        blocks = blob_format.checked_pieces(link.blob, read_at, index, bisect.bisect_left(index.offsets, start))
        if size_bytes > READ_BYTES:
            self._check_first(index)
            return Content(size_bytes, [*first, next(blocks)], blocks, name)
        first += blocks
        for other in link.packed_with or ():
            with contextlib.suppress(NoCopyError):  # The reader asks for it again.
                if source.has(link.scan_id, other):
                    blob = source.read_whole(link.scan_id, other)
                    if draws or not _index_if_streaked(other, blob_format.in_memory(blob)):
                        beside[other] = blob
        for other, its_base in rests:
            with contextlib.suppress(NoCopyError):
                if source.has(link.scan_id, other):
                    beside |= self._rest(other, its_base, READ_BYTES - size_of([*first, *beside.values()]))
        return _whole([name, *beside], [*first, *beside.values()])

    def _rest(self, name: str, base: str, most_bytes: int) -> dict[str, Bytes]:
        """Empty unless the slice has parts after that base, and they fit."""
        with self.source.reading(self.link.scan_id, name) as read_at:
            head, start = above(name, read_at, index := blob_format.read_index(name, read_at), base) or (b"", 0)
            if not head or len(head) + index.offsets[-1] - start > most_bytes:
                return {}
            blocks = blob_format.checked_pieces(name, read_at, index, bisect.bisect_left(index.offsets, start))
            return {renamed(name, KIND): b"".join([head, *blocks])}

    def _check_first(self, index: Index) -> None:
        if index.offsets[-1] <= HUGE_BYTES or self.source.is_damaged(self.link.scan_id, self.link.blob):
            blob_format.verify(self.link.blob, self.read_at)


def early_parts(names: Sequence[str], read: Callable[[str], Bytes]) -> Content:
    """Those that it has, until the answer is full."""
    found, size_bytes = dict[str, Bytes](), 0
    for name in names:
        with contextlib.suppress(NoCopyError):
            if size_bytes < READ_BYTES:
                found[name] = read(name)
                size_bytes += len(found[name])
    if not found:
        raise NoCopyError(names[0])
    return _whole(list(found), list(found.values()))


def next_pieces(blocks: Iterator[Bytes]) -> list[Bytes]:
    """Small blocks, as frames have, go several at a time. Empty at the end."""
    taken, size = [], 0
    while size < PIECE_BYTES and (block := next(blocks, None)):
        taken.append(block)
        size += len(block)
    return taken


def _index_if_streaked(name: str, read_at: ReadAt) -> Index | None:
    form = FORMS.get((index := blob_format.read_index(name, read_at)).magic)
    with blob_format.decoding(name):
        return index if form and form.has_streaks(blob_format.blocks_of(name, read_at, index)) else None


def _whole(names: list[str], pieces: list[Bytes]) -> Content:
    return Content(size_of(pieces), pieces, label=",".join(names))
