"""The lines that describe a pack's contents. One stands before each blob in the pack, and a copy is in the index:

    LABEL OFFSET SIZE BEFORE AFTER CRC

BEFORE and AFTER count the bytes around the blob that belong to it: its own line, and padding. Folder format 2 had
neither, and no lines in the pack. The label is the blob's name, or one of these:

    !NAME   The blob is torn or has rotted. It is listed as damaged until the ledger decides about it.
    ?       These bytes cannot be explained. They are kept until the scan is erased.
    -       Nothing is here, or nothing that is needed.
"""

import errno
import os
import re
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple

import numpy as np

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.format import Bytes, DamagedError

TORN, UNKNOWN, FREE = "!", "?", "-"
DIRECT_BYTES = 1 << 19
"""So large a blob passes the page cache, which would need fresh memory for it. Smaller ones are cut into bands so thin
that workers who have fallen behind would wait for the disk (journal/direct-writes.md)."""
PAGE_BYTES = 4096
"""Each append starts on a new page, so it never rewrites a block that holds synced blobs."""

_MAGIC = b"SFP1 "
_IN_THE_PACK = re.compile(_MAGIC + rb"([-.\w]+ \d{15} \d{9,} \d{4} \d{4} \w{8})\n")
_WINDOW_BYTES, _LONGEST_HEADER_BYTES = 1 << 14, 512

Read = Callable[[int, int], Bytes | None]
"""So many bytes of the pack at that offset. None if the medium fails."""


class Line(NamedTuple):
    label: str
    offset: int
    size: int
    start: int
    stop: int
    """With `start`, all that belongs to the blob."""
    at: int = 0
    length: int = 0
    """With `at`, where the index has this line."""

    @property
    def name(self) -> str:
        return self.label.removeprefix(TORN)


def page_after(offset: int) -> int:
    return -(-offset // PAGE_BYTES) * PAGE_BYTES


def lay_out(blobs: Mapping[str, Bytes], start: int, at: int) -> tuple[list[Bytes], bytes, list[Line]]:
    """What an append puts in the pack at `start` and in the index at `at`, and the lines that this makes."""
    pieces, texts, lines = list[Bytes](), [b"\n"], list[Line]()  # That ends a torn line.
    at += 1
    for name, blob in blobs.items():
        offset, size = start + _header_bytes(name, len(blob)), len(blob)
        if size >= DIRECT_BYTES:  # Pages of memory that are also pages of the file reach the disk without a copy.
            offset += (np.frombuffer(blob, np.uint8).ctypes.data - offset) % PAGE_BYTES
        stop = offset + size if len(texts) < len(blobs) else page_after(offset + size)
        texts.append(text := text_of(name, offset, size, start, stop))
        pieces += (_MAGIC + text).rjust(offset - start, b"\0"), blob
        lines.append(Line(name, offset, size, start, stop, at, len(text) - 1))
        start, at = stop, at + len(text)
    return pieces, b"".join(texts), lines


def heading(label: str, offset: int, size: int) -> tuple[bytes, int, Line]:
    """For a blob with pages of its own: what stands before it in the pack, where that starts, and its line."""
    start = (offset - _header_bytes(label, size)) // PAGE_BYTES * PAGE_BYTES
    line = Line(label, offset, size, start, page_after(offset + size))
    return (_MAGIC + text_of(*line[:5])).rjust(offset - start, b"\0"), start, line


def freed(line: Line) -> bytes:
    """What takes its place in the index, with the same length."""
    return signed((b"- %d %d 0 0" % (line.start, line.stop - line.start)).ljust(line.length - 9))


def parse(index: bytes, at: int = 0) -> Iterator[Line]:
    """Skips whatever is not a whole line."""
    for text in index.split(b"\n"):
        if words := unsigned(text):
            label, *numbers = words.split()
            offset, size, before, after = [*map(int, numbers), 0, 0][:4]
            yield Line(label.decode(), offset, size, offset - before, offset + size + after, at, len(text))
        at += len(text) + 1


def gaps(lines: Iterable[Line], size: int) -> Iterator[range]:
    """The parts of a pack of that size that no line covers."""
    end = 0
    for line in sorted(lines, key=lambda line: line.start):
        if end < min(line.start, size):
            yield range(end, min(line.start, size))
        end = max(end, page_after(line.stop) if line.start == line.offset and line.label != FREE else line.stop)
    if end < size:
        yield range(end, size)


def examine(pack: int, read: Read, gap: range, is_last: bool) -> Iterator[bytes]:
    """Lines for the index that cover the gap. Only in the pack's last gap may a blob have been cut off.

    Between two blobs, a stretch with a page that cannot be read gets no line, so it is examined again another time.
    """
    covered, position, label, was_read = gap.start, gap.start, FREE, True
    while (position := _next_data(pack, position, gap.stop)) < gap.stop:
        window, readable_bytes = _read_window(read, position)
        own_bytes, found = min(_WINDOW_BYTES, gap.stop - position), None
        for match in _IN_THE_PACK.finditer(window):
            line = next(parse(match[1]), None) if match.start() < own_bytes else None
            if line and line.offset == position + match.end() and (is_last or line.stop <= gap.stop):
                own_bytes, found = match.start(), line
                break
        if window.count(0, 0, own_bytes) < min(own_bytes, len(window)):
            label = UNKNOWN
        position, was_read = position + own_bytes, was_read and own_bytes <= readable_bytes
        if found:
            if covered < found.start and was_read:
                yield text_of(label, covered, found.start - covered, covered, found.start)
            is_torn = found.label != FREE and not _is_sound(read, found)
            yield text_of(TORN * is_torn + found.label, *found[1:5])
            covered, position, label, was_read = found.stop, found.stop, FREE, True
    if covered < gap.stop and was_read:
        yield text_of(label, covered, gap.stop - covered, covered, gap.stop)


def _read_window(read: Read, start: int) -> tuple[bytearray, int]:
    """With zeros for pages that cannot be read, and how far the first of those is. A longer read would stop there."""
    window, readable_bytes, stop = bytearray(), _WINDOW_BYTES, start + _WINDOW_BYTES + _LONGEST_HEADER_BYTES
    for at in (start, *range(page_after(start + 1), stop, PAGE_BYTES)):
        size = min(page_after(at + 1), stop) - at
        if (page := read(size, at)) is None:
            page, readable_bytes = bytes(size), min(readable_bytes, at - start)
        window += page
    return window, readable_bytes


def _next_data(pack: int, position: int, end: int) -> int:
    """Skips holes."""
    try:
        return os.lseek(pack, position, os.SEEK_DATA)
    except OSError as error:
        if error.errno != errno.ENXIO:
            raise
    return end


def _is_sound(read: Read, line: Line) -> bool:
    try:
        blob_format.verify(line.label, blob_format.in_memory(read(line.size, line.offset) or b""))
    except DamagedError:
        return False
    return True


def _header_bytes(label: str, size: int) -> int:
    return len(_MAGIC) + len(label) + 37 + len(b"%09d" % size)


def text_of(label: str, offset: int, size: int, start: int, stop: int) -> bytes:
    """Only a size of a gigabyte or more changes its length, on which the offset depends."""
    text = b"%s %015d %09d %04d %04d" % (label.encode(), offset, size, offset - start, stop - offset - size)
    return signed(text) + b"\n"


def signed(text: bytes) -> bytes:
    return b"%s %08x" % (text, zlib.crc32(text))


def unsigned(line: bytes) -> bytes:
    """Empty unless its checksum is right."""
    return line[:-9] if line[-9:] == b" %08x" % zlib.crc32(line[:-9]) else b""
