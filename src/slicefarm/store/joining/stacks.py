"""One scan's drafts, and the parts in each.

After each write, the parts are noted in a file, from which a restart finds the drafts again. That file is only a hint,
and is not synced: the pack must confirm each room, and a draft's bytes are checked before it is used again.
"""

import contextlib
import itertools
import threading
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec.structs import replace

from slicefarm.blobs import format as blob_format
from slicefarm.blobs.format import Bytes, DamagedError, Index
from slicefarm.blobs.parts import KIND, Piece, Split, as_part, joined, joint_index, renamed, room_bytes
from slicefarm.model.errors import Problem, unavailable
from slicefarm.store.joining.drafts import Draft, Ends
from slicefarm.store.keeping import lines
from slicefarm.store.keeping.blob_source import NoCopyError
from slicefarm.store.keeping.disk import Disk


class _Note(msgspec.Struct, frozen=True, array_like=True):
    row: int
    room: lines.Line
    magic: bytes
    payload_bytes: int
    pieces: tuple[Piece, ...] = ()

    @property
    def top(self) -> str:
        return self.pieces[-1].digest if self.pieces else ""

    def lacks(self, part: Split) -> Sequence[Piece] | None:
        """The last so many of the part's pieces. None if the part does not belong here."""
        if (part.index.magic, part.index.payload_bytes) != (self.magic, self.payload_bytes):
            return None
        if part.digest != self.top and self.top in (bases := [piece.base for piece in part.pieces]):
            new = part.pieces[bases.index(self.top) :]
            return new if _size(self.pieces) + _size(new) <= self.room.size else None
        return () if any(piece.digest == part.digest for piece in self.pieces) else None

    def head(self, name: str, pieces: Iterable[Piece]) -> bytes:
        offsets = itertools.accumulate((size for piece in pieces for size in piece.sizes), initial=0)
        return joint_index(name, [Index(self.magic, self.payload_bytes, list(offsets))])


@dataclass(eq=False)
class _Stack:
    note: _Note
    draft: Draft
    is_checked: bool = True
    joined_as: str = ""
    """The slice's digest. Its parts can still be passed on to another store, and its last part be repeated."""

    def takes(self, part: Split, is_last: bool) -> bool:
        if self.joined_as:
            return is_last and part.digest == self.joined_as
        new = self.note.lacks(part)
        return bool(new) or (new is not None and (not is_last or part.digest == self.note.top))


class Stacks:
    """Any thread may call it. All but `can_take` and `top` block, and raise a 503 if the disk fails."""

    def __init__(self, disk: Disk, scan_id: str, notes: Path) -> None:
        self._disk, self._scan_id, self._notes = disk, scan_id, notes
        self._rows: dict[int, tuple[_Stack, ...]] = {}
        """The newest first. A row has several only if workers made different parts of it."""
        self._locks: dict[int, threading.Lock] = {}
        self._bases: dict[tuple[int, str], str] = {}
        """By row and digest: where each part began when it came."""
        self.touched_s = time.monotonic()

    @property
    def held_bytes(self) -> int:
        return sum(stack.draft.size for row in list(self._rows.values()) for stack in row if not stack.joined_as)

    def recover(self) -> None:
        """It must come before any other use of the scan's pack. That may be gone, and drafts only save time."""
        with contextlib.suppress(OSError, msgspec.DecodeError):
            texts = filter(None, map(lines.unsigned, self._notes.read_bytes().split(b"\n")))
            notes = {note.room: note for note in (msgspec.json.decode(text, type=_Note) for text in texts)}
            sizes = {room: _size(note.pieces) for room, note in notes.items()}
            for room in self._disk.used_pack(self._scan_id).claim(sizes):
                self._put(_Stack(notes[room], Draft(self._disk, self._scan_id, room, sizes[room]), is_checked=False))

    def can_take(self, part: Split, is_last: bool) -> bool:
        return not part.base or any(stack.takes(part, is_last) for stack in self._rows.get(part.row, ()))

    def top(self, row: int) -> str:
        """The digest of the row's last part here, or else empty."""
        return next((stack.note.top for stack in self._rows.get(row, ()) if not stack.joined_as), "")

    def add(self, parts: Sequence[Split], are_last: bool) -> dict[Split, int]:
        """They are of different rows, and last ones make slices. Returns the synced ones, with their drafts' sizes."""
        with self._holding(part.row for part in parts):
            stacks = dict[Split, _Stack]()
            try:
                stacks.update((part, stack) for part in parts if (stack := self._stack_for(part, are_last)))
                self._commit(stacks) if are_last else self._append(stacks)
            except Problem:
                self._drop(stacks.values())
                raise
        return {part: stack.draft.size or len(part.blob) for part, stack in stacks.items()}

    def early_part(self, row: int, digest: str) -> Bytes:
        """As it came, for a reader."""
        stack, stop = self._find(row, digest)
        if stack.joined_as:
            raise unavailable("The slice is whole by now.")
        return self._checked(stack, self._bases.get((row, digest), stack.note.pieces[stop - 1].base), stop)[1]

    def since(self, digest: str, part: Split) -> Bytes:
        """This part, joined with all that lie between that digest and it, or else with all before it."""
        if any(stack.joined_as == part.digest for stack in self._rows.get(part.row, ())):
            with contextlib.suppress(NoCopyError):
                return as_part(name := renamed(part.name, "slices"), self._disk.read_whole(self._scan_id, name), digest)
        stack, stop = self._find(part.row, part.base)
        try:
            return joined([self._checked(stack, digest, stop), (part.name, part.blob)])[1]
        except DamagedError as error:
            with self._holding([part.row]):
                self._drop([stack])
            raise unavailable(f"An early part was lost: {error}.") from error

    def close(self) -> None:
        """Gives back the room of the parts that no slice has used."""
        with self._holding(rows := list(self._rows)):
            self._drop([stack for row in rows for stack in self._rows[row]])
        with contextlib.suppress(OSError):
            self._notes.unlink()

    def _append(self, stacks: Mapping[Split, _Stack]) -> None:
        new = {part: pieces for part, stack in stacks.items() if (pieces := stack.note.lacks(part))}
        Draft.append({stacks[part].draft: part.tail(_size(pieces)) for part, pieces in new.items()})
        texts = [b""]  # That ends a torn line.
        for part, pieces in new.items():
            stacks[part].note = note = replace(stacks[part].note, pieces=(*stacks[part].note.pieces, *pieces))
            texts.append(lines.signed(msgspec.json.encode(note)))
        self._bases.update({(part.row, part.digest): part.base for part in stacks})
        if new:
            with contextlib.suppress(OSError), self._notes.open("ab", buffering=0) as file:
                file.write(b"\n".join(texts))

    def _commit(self, stacks: Mapping[Split, _Stack]) -> None:
        ends = {}
        for part, stack in stacks.items():
            name, new = renamed(part.name, "slices"), stack.note.lacks(part) or ()
            ends[stack.draft] = Ends(name, stack.note.head(name, [*stack.note.pieces, *new]), part.tail(_size(new)))
        Draft.commit(ends)
        for part, stack in stacks.items():
            stack.joined_as = part.digest

    def _stack_for(self, part: Split, is_last: bool) -> _Stack | None:
        for stack in (stack for stack in self._rows.get(part.row, ()) if stack.takes(part, is_last)):
            with contextlib.suppress(DamagedError):
                stack.is_checked = stack.is_checked or bool(self._checked(stack, "", len(stack.note.pieces)))
                return stack
            self._drop([stack])
        if part.base:
            return None
        draft = Draft(self._disk, self._scan_id, max(len(part.blob), room_bytes(part.index)))
        return self._put(_Stack(_Note(part.row, draft.room, part.index.magic, part.index.payload_bytes), draft))

    def _find(self, row: int, digest: str) -> tuple[_Stack, int]:
        for stack in self._rows.get(row, ()):
            if digest in (digests := [piece.digest for piece in stack.note.pieces]):
                return stack, digests.index(digest) + 1
        raise unavailable(f"This store has no draft with the part {digest}.")

    def _checked(self, stack: _Stack, since: str, stop: int) -> tuple[str, Bytes]:
        note, pieces = stack.note, stack.note.pieces[:stop]
        start = next((place for place, piece in enumerate(pieces) if piece.base == since), 0)
        name = f"{KIND}.{note.row}.{pieces[-1].digest}"
        blob = stack.draft.read_at(_size(pieces[start:]), _size(pieces[:start]), note.head(name, pieces[start:]))
        blob_format.verify(name, blob_format.in_memory(blob))
        return name, blob

    def _put(self, stack: _Stack) -> _Stack:
        self._rows[stack.note.row] = (stack, *self._rows.get(stack.note.row, ()))
        return stack

    def _drop(self, stacks: Iterable[_Stack]) -> None:
        for stack in stacks:
            self._rows[stack.note.row] = tuple(other for other in self._rows[stack.note.row] if other is not stack)
            with contextlib.suppress(Problem):
                stack.draft.abandon()

    @contextlib.contextmanager
    def _holding(self, rows: Iterable[int]) -> Iterator[None]:
        with contextlib.ExitStack() as held:
            for row in sorted(rows):
                held.enter_context(self._locks.setdefault(row, threading.Lock()))
            yield


def _size(pieces: Iterable[Piece]) -> int:
    return sum(sum(piece.sizes) for piece in pieces)
