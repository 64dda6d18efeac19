"""What it costs to make batches of small blobs safe from a power loss, in three layouts. Give it a folder on a disk."""

import contextlib
import os
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from slicefarm.ledger.files import sync_directory
from slicefarm.store.keeping.pack import Pack

_BATCHES, _BLOBS, _BLOB = 40, 32, os.urandom(6000)


def files(folder: Path, blobs: dict[str, bytes]) -> None:
    """A file for each blob, as in folder format 1."""
    with contextlib.ExitStack() as stack:
        drafts = [stack.enter_context((folder / f"{name}.draft").open("wb", buffering=0)) for name in blobs]
        for draft, blob in zip(drafts, blobs.values(), strict=True):
            draft.write(blob)
            os.posix_fadvise(draft.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        for draft in drafts:
            os.fsync(draft.fileno())
    for name in blobs:
        (folder / f"{name}.draft").replace(folder / name)
    sync_directory(folder)


def links(folder: Path, blobs: dict[str, bytes]) -> None:
    """One file, and a symbolic link for each blob whose text says where it lies. The folder is the index."""
    with (folder / "pack").open("ab", buffering=0) as file:
        offset = file.tell()
        file.write(b"".join(blobs.values()))
        os.fdatasync(file.fileno())
    for name, blob in blobs.items():
        (folder / name).symlink_to(f"{offset} {len(blob)}")
        offset += len(blob)
    sync_directory(folder)


def measure(layout: str, folder: Path) -> str:
    pack = Pack(folder, print)
    ways: dict[str, Callable[[Path, dict[str, bytes]], None]] = {"files": files, "links": links}
    write = ways.get(layout, lambda _, blobs: pack.append(blobs, contextlib.nullcontext))
    began = time.monotonic(), time.process_time()
    for batch in range(_BATCHES):
        write(folder, {f"projections.{batch * _BLOBS + place}.{'0' * 32}": _BLOB for place in range(_BLOBS)})
    each = 1e6 / (_BATCHES * _BLOBS)
    took, spent = each * (time.monotonic() - began[0]), each * (time.process_time() - began[1])
    return f"{layout}: {took:.0f} microseconds a blob, {spent:.0f} of CPU"


if __name__ == "__main__":
    for layout in ("files", "links", "pack") * 3:
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name:
            print(measure(layout, Path(name)))
