"""A blob that grows in room that its scan's pack has set aside, so that only its two ends remain to be written.

No listing names it until it is committed. A line in the pack marks its room as free, so a restart gives that back.
"""

import contextlib

from slicefarm.blobs.format import Bytes
from slicefarm.model.errors import unavailable
from slicefarm.store.keeping import lines
from slicefarm.store.keeping.blob_source import NoCopyError
from slicefarm.store.keeping.disk import Disk
from slicefarm.store.keeping.lines import FREE, PAGE_BYTES

_HEAD_BYTES = 1 << 16


class Draft:
    """Every method blocks, and raises a 503 if it fails. Only `read_at` may run beside another."""

    def __init__(self, disk: Disk, scan_id: str, room_bytes: int) -> None:
        """The room is for all that is appended, and the tail."""
        self._disk, self._scan_id = disk, scan_id
        with disk.refusing():
            self._pack = disk.pack_to_write(scan_id)
            self._room = self._pack.reserve(_HEAD_BYTES + PAGE_BYTES, room_bytes)
        self._last_page, self.size = b"", 0

    def append(self, data: Bytes) -> None:
        if self.size + len(data) > self._room.size:
            raise unavailable("The draft has no room for that.")
        if self.size:  # Direct writes are of whole pages.
            before, start = self._last_page, self._room.offset + self.size - len(self._last_page)
        else:
            before, start, _ = lines.heading(FREE, self._room.offset, self._room.size)
        with self._disk.refusing():
            self._pack.fill(self._room, [before, data], start, self._disk.taking_room(len(data)))
        self.size += len(data)
        recent = self._last_page + bytes(data[-PAGE_BYTES:])
        self._last_page = recent[len(recent) - self.size % PAGE_BYTES :]

    def read_at(self, size: int, offset: int) -> Bytes:
        """Of what was appended. It is not checked, and an abandoned draft may give zeros."""
        with self._disk.refusing():
            return self._pack.read(max(0, min(size, self.size - offset)), self._room.offset + offset)

    def commit(self, name: str, head: Bytes, tail: Bytes) -> None:
        """Returns once the blob of head, appended bytes and tail would survive a power loss. A sound copy stays."""
        assert len(head) <= _HEAD_BYTES
        if self._disk.held(self._scan_id, [name]):
            with contextlib.suppress(NoCopyError):
                self._disk.write(self._scan_id, {name: self._disk.read_whole(self._scan_id, name)})
                return self.abandon()
        self.append(tail)
        before, start, line = lines.heading(name, self._room.offset - len(head), len(head) + self.size)
        with self._disk.refusing():  # This overwrites the line that marks the room as free.
            self._pack.fill(self._room, [before, head], start, self._disk.taking_room(len(head)), line)
        return self._disk.note_written(self._scan_id, [name])

    def abandon(self) -> None:
        """It does nothing after a commit."""
        with self._disk.refusing():
            self._pack.release(self._room)
