"""How small files come to survive a power loss. They are replaced whole and carry a checksum, or they only grow."""

import contextlib
import os
import tempfile
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO, TypeVar

import msgspec

from slicefarm.ledger.checksums import seal, unseal
from slicefarm.model.paths import exists

T = TypeVar("T")


def file_bytes(name: str, content: object) -> bytes:
    return seal(name.encode(), msgspec.msgpack.encode(content))


def write_file(path: Path, content: object) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    draft = path.with_suffix(".draft")
    write_synced(draft, file_bytes(path.name, content))
    draft.replace(path)
    sync_directory(path.parent)


def overwrite_file(path: Path, content: object) -> None:
    """For content that keeps its size and fits a sector. It takes one sync, and no more room on a full disk."""
    if is_new := not exists(path):
        path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb" if is_new else "r+b") as file:
        file.write(file_bytes(path.name, content))
        file.truncate()
        os.fsync(file.fileno())
    if is_new:
        sync_directory(path.parent)


def read_file(path: Path, kind: type[T]) -> T:
    """Raises `OSError` or `DamagedError`."""
    return msgspec.msgpack.decode(unseal(path.name.encode(), path.read_bytes()), type=kind)


def write_synced(path: Path, content: bytes | bytearray | memoryview) -> None:
    with path.open("wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())


@contextlib.contextmanager
def appending(path: Path) -> Iterator[BinaryIO]:
    """What the block writes is synced at its end. The name is synced first, so a file with any bytes keeps it."""
    with path.open("ab") as file:
        if not file.tell():
            sync_directory(path.parent)
        yield file
        file.flush()
        os.fdatasync(file)


def append_lines(path: Path, entries: Iterable[object]) -> None:
    """One line of JSON for each."""
    with appending(path) as file:
        file.writelines(b"\n" + msgspec.json.encode(entry) for entry in entries)  # The last line may be torn.


def read_lines(path: Path, kind: type[T]) -> list[T]:
    """Skips torn lines. A missing file has none."""
    entries = []
    with contextlib.suppress(FileNotFoundError):
        for line in path.read_bytes().splitlines():
            with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                entries.append(msgspec.json.decode(line, type=kind))
    return entries


def place_aside(data_dir: Path) -> Path:
    """A new folder for a copy that the ledger goes on without."""
    (folder := data_dir / "set-aside").mkdir(exist_ok=True)
    place = Path(tempfile.mkdtemp(prefix=time.strftime("%Y%m%dT%H%M%SZ-", time.gmtime()), dir=folder))
    for directory in (folder, data_dir):
        sync_directory(directory)
    return place


def sync_directory(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
