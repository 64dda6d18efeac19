"""The copies on a store's disk, read and damaged from outside, with none of the store's own code."""

import os
import random
import re
import zlib
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from checker.lab.medium import BLOCK_BYTES

UNREADABLE = b"unreadable"
_LINE = re.compile(rb"^(!?(\w\S+) (\d+) (\d+)(?: (\d+) \d+)?) ([0-9a-f]{8})$", re.MULTILINE)
_UNDESCRIBED = re.compile(rb"^(\? (\d+) (\d+) \d+ \d+) ([0-9a-f]{8})$", re.MULTILINE)


@dataclass(frozen=True, order=True)
class StoredCopy:
    """It is handled like a file, whether it is one or lies in its scan's pack."""

    folder: Path
    name: str

    @property
    def store(self) -> str:
        """The name of its store's data_dir."""
        return self.folder.parents[1].name

    def read_bytes(self) -> bytes:
        """Empty if it is gone, and `UNREADABLE` if its medium fails."""
        return _read(*self._place(), on_error=UNREADABLE)

    def write_bytes(self, content: bytes) -> None:
        """In a pack it keeps its size. A copy that is not there becomes a loose file."""
        file, offset, size = self._place()
        with file.open("r+b" if file.name == "pack" else "wb") as opened:
            opened.seek(offset)
            opened.write(content[:size].ljust(size, b"\0") if file.name == "pack" else content)
            opened.flush()
            os.fsync(opened.fileno())

    def unlink(self) -> None:
        if not (line := _lines(self.folder).get(self.name)):
            return (self.folder / self.name).unlink()
        with (self.folder / "index").open("r+b") as index, (self.folder / "pack").open("r+b") as pack:
            pack.seek(int(line[3]) - (before := int(line[5] or 0)))  # The store would find it by its line there.
            pack.write(bytes(before + int(line[4])))
            pack.flush()
            index.seek(line.start())
            index.write(b" " * len(line[0]))
        return None

    def _place(self) -> tuple[Path, int, int]:
        return _place(self.folder, self.name, _lines(self.folder))


def copies_in(data_dir: Path) -> list[StoredCopy]:
    """A pack that holds nothing is listed under its files' own names, since it should not be there."""
    return [StoredCopy(folder, name) for folder, name, _ in _walk(data_dir)]


def contents_in(data_dir: Path) -> Iterator[tuple[StoredCopy, bytes]]:
    return ((StoredCopy(folder, name), _read(*place)) for folder, name, place in _walk(data_dir))


def is_undescribed(copy: StoredCopy) -> bool:
    """Whether this is a file of a pack that is kept for bytes that nothing describes. Zeros are no reason."""
    if copy.name not in ("pack", "index"):
        return False
    marks = _UNDESCRIBED.finditer(_read(*_place(copy.folder, "index", {})))
    places = [(int(mark[2]), int(mark[3])) for mark in marks if zlib.crc32(mark[1]) == int(mark[4], 16)]
    return any(any(_read(copy.folder / "pack", *place)) for place in places)


def flip_bits(data_dir: Path, rng: random.Random, at_most: int) -> dict[StoredCopy, bytes]:
    """Flips one bit in each of some copies, in place. Returns their damaged contents.

    A pack with only drafts or undescribed bytes holds no copy, and nothing could mend it. See `flip_lines`.
    """
    found, damaged = sorted(each for each in _walk(data_dir) if each[1] not in ("pack", "index")), {}
    for folder, name, place in rng.sample(found, min(at_most, len(found))):
        if content := _flip(*place, rng):
            damaged[StoredCopy(folder, name)] = content
    return damaged


def flip_lines(data_dir: Path, rng: random.Random, at_most: int) -> None:
    """Flips a bit in some copies' lines, in the index, the pack or both, and in each file of a pack with no copy."""
    blobless = [place for _, name, place in _walk(data_dir) if name in ("pack", "index")]
    found = [(folder, line) for folder in sorted(_listed(data_dir / "blobs")) for line in _lines(folder).values()]
    for folder, line in rng.sample(found, min(at_most, len(found))):
        size = len(line[0])
        both = [(folder / "index", line.start(), size), (folder / "pack", int(line[3]) - size - 1, size)]
        for place in rng.sample(both, rng.randint(1, 2)):
            _flip(*place, rng)
    for place in blobless:
        _flip(*place, rng)


def choose_sectors(data_dir: Path, rng: random.Random, at_most: int) -> dict[StoredCopy, tuple[Path, int]]:
    """A byte in each of some copies. The copies that share its block are listed with it."""
    found = sorted(each for each in _walk(data_dir) if each[1] not in ("pack", "index") and each[2][2])
    chosen = {}
    for *_, (bad_file, start, length) in rng.sample(found, min(at_most, len(found))):
        at = start + rng.randrange(length)
        for folder, name, (file, offset, size) in found:
            if file == bad_file and offset // BLOCK_BYTES <= at // BLOCK_BYTES <= (offset + size - 1) // BLOCK_BYTES:
                chosen[StoredCopy(folder, name)] = file, at
    return chosen


def _flip(file: Path, offset: int, size: int, rng: random.Random) -> bytes:
    """Returns the damaged bytes, or none if they have gone."""
    with suppress(FileNotFoundError), file.open("r+b") as opened:
        if content := bytearray(os.pread(opened.fileno(), size, offset)):
            at = rng.randrange(len(content))
            content[at] ^= 1 << rng.randrange(8)
            os.pwrite(opened.fileno(), content[at : at + 1], offset + at)
            os.fsync(opened.fileno())
        return bytes(content)
    return b""


def _walk(data_dir: Path) -> Iterator[tuple[Path, str, tuple[Path, int, int]]]:
    for folder in _listed(data_dir / "blobs"):
        lines, files = _lines(folder), {file.name for file in _listed(folder)}
        for name in sorted((files - {"pack", "index"}) | lines.keys() if lines else files):
            yield folder, name, _place(folder, name, lines)


def _lines(folder: Path) -> dict[str, re.Match[bytes]]:
    found = _LINE.finditer(_read(*_place(folder, "index", {})))
    return {line[2].decode(): line for line in found if zlib.crc32(line[1]) == int(line[6], 16)}


def _place(folder: Path, name: str, lines: dict[str, re.Match[bytes]]) -> tuple[Path, int, int]:
    if line := lines.get(name):
        return folder / "pack", int(line[3]), int(line[4])
    with suppress(OSError):
        return folder / name, 0, (folder / name).stat().st_size
    return folder / name, 0, 0


def _read(file: Path, offset: int, size: int, on_error: bytes = b"") -> bytes:
    """A running store may remove a file at any moment, and a disk without power cannot be read."""
    with suppress(OSError), file.open("rb") as opened:
        with suppress(OSError):
            content = os.pread(opened.fileno(), size, offset)
            return content + os.pread(opened.fileno(), size - len(content), offset + len(content))  # It may be short.
        return on_error
    return b""


def _listed(folder: Path) -> list[Path]:
    with suppress(FileNotFoundError):
        return list(folder.iterdir())
    return []
