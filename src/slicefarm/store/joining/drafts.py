"""Blobs that grow in room that their scan's pack has set aside, so that only their two ends remain to be written.

No listing names a draft until it is committed. A line in the pack marks its room as free, so a restart gives that
back, unless the new process claims it first. Everything here blocks, and raises a 503 if it fails.
"""

import contextlib
from collections.abc import Mapping
from typing import NamedTuple

from slicefarm.blobs.format import Bytes
from slicefarm.model.errors import unavailable
from slicefarm.store.keeping import lines
from slicefarm.store.keeping.blob_source import NoCopyError
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.keeping.lines import FREE, PAGE_BYTES, Line

_HEAD_BYTES = 1 << 16


class Ends(NamedTuple):
    name: str
    head: Bytes
    tail: Bytes


class Draft:
    """Only `read_at` may run beside another use of the same draft."""

    def __init__(self, disk: Disk, scan_id: str, room: int | Line, size: int = 0) -> None:
        """`room` is the bytes for all that is appended and the tail, or a room that was claimed after a restart."""
        self._disk, self._scan_id, self.size = disk, scan_id, size
        with disk.refusing():
            self._pack = disk.used_pack(scan_id) if size else disk.pack_to_write(scan_id)
            self.room = self._pack.reserve(_HEAD_BYTES + PAGE_BYTES, room) if isinstance(room, int) else room
        self._last_page: Bytes = b""

    @staticmethod
    def append(more: Mapping["Draft", Bytes]) -> None:
        """To drafts of one scan, with one sync."""
        pages = {draft: draft._pages(data) for draft, data in more.items()}
        marks = [draft._heading(FREE, b"", draft.room.size)[0] for draft in more if not draft.size]
        Draft._write(dict.fromkeys(more), [*marks, *pages.values()])
        for draft, data in more.items():
            draft.size += len(data)
            recent = b"".join([draft._last_page, data[-PAGE_BYTES:]])
            draft._last_page = recent[len(recent) - draft.size % PAGE_BYTES :]

    @staticmethod
    def commit(ends: Mapping["Draft", Ends]) -> None:
        """Returns once each blob of head, appended bytes and tail would survive a power loss. A sound copy stays."""
        blobs, runs = dict[Draft, Line | None](), list[list[Bytes | int]]()
        for draft, (name, head, tail) in ends.items():
            if not draft._gives_way_to_a_copy(name):  # The heading overwrites the line that marks the room as free.
                heading, blobs[draft] = draft._heading(name, head, len(head) + draft.size + len(tail))
                runs += draft._pages(tail), heading
        Draft._write(blobs, runs)

    def read_at(self, size: int, offset: int, head: bytes = b"") -> Bytes:
        """Of what was appended, after the `head`. It is not checked, and an abandoned draft may give zeros."""
        with self._disk.refusing():
            return self._pack.read(max(0, min(size, self.size - offset)), self.room.offset + offset, head)

    def abandon(self) -> None:
        """It does nothing after a commit."""
        with self._disk.refusing():
            self._pack.release(self.room)

    @staticmethod
    def _write(blobs: Mapping["Draft", Line | None], runs: list[list[Bytes | int]]) -> None:
        if not (first := next(iter(blobs), None)):
            return
        disk, pieces = first._disk, [piece for run in runs for piece in run]
        taking_room = disk.taking_room(sum(len(piece) for piece in pieces if not isinstance(piece, int)))
        with disk.refusing():
            first._pack.fill({draft.room: blob for draft, blob in blobs.items()}, pieces, taking_room)
        if names := [blob.label for blob in blobs.values() if blob]:
            disk.note_written(first._scan_id, names)

    def _pages(self, data: Bytes) -> list[Bytes | int]:
        """Direct writes are of whole pages, so the last one is written again."""
        if self.size + len(data) > self.room.size:
            raise unavailable("The draft has no room for that.")
        if (begun := self.size % PAGE_BYTES) and not self._last_page:
            self._last_page = self.read_at(begun, self.size - begun)
        return [self.room.offset + self.size - begun, self._last_page, data]

    def _heading(self, label: str, head: Bytes, size: int) -> tuple[list[Bytes | int], Line]:
        if len(head) > _HEAD_BYTES:
            raise unavailable("The draft has no room for so long an index.")
        before, start, line = lines.heading(label, self.room.offset - len(head), size)
        return [start, before, head], line

    def _gives_way_to_a_copy(self, name: str) -> bool:
        if self._disk.held(self._scan_id, [name]):
            with contextlib.suppress(NoCopyError):
                self._disk.write(self._scan_id, {name: self._disk.read_whole(self._scan_id, name)})
                self.abandon()
                return True
        return False
