"""Result files, which appear whole or not at all."""

import contextlib
import errno
import os
import secrets
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

import numpy as np
from numpy.typing import NDArray

from slicefarm.ledger.files import sync_directory
from slicefarm.model.errors import invalid
from slicefarm.model.paths import exists, is_dir, is_file


@contextlib.contextmanager
def whole_file(path: Path, mode: int = 0o666) -> Iterator[BinaryIO]:
    """Yields a new file that replaces `path` once the block has ended well."""
    with refusing_unwritable(path):
        if exists(path) and not is_file(path):
            raise invalid(f"Cannot write {path}, which is a folder or a device. Give the name of a file.")
        partial = path.with_name(f".{path.name[:50]}.{secrets.token_hex(4)}.partial")  # Fits wherever `path` does.
        with contextlib.ExitStack() as cleanup:
            partial.touch(mode, exist_ok=False)
            cleanup.callback(partial.unlink, missing_ok=True)
            yield (stream := cleanup.enter_context(partial.open("r+b")))
            stream.flush()
            os.fsync(stream.fileno())
            partial.replace(path)
        sync_result(path.parent)


def require_replaceable(path: Path, start: bytes, what: str) -> None:
    """A command replaces only an empty file, or one that starts as its own do."""
    with refusing_unwritable(path):
        if is_file(path):
            with path.open("rb") as stream:
                if stream.read(len(start)) not in (b"", start):
                    raise invalid(
                        f"{path} is not {what}, and was left as it is. Give another name, or remove the file."
                    )


def require_room(out: Path, folder: Path, size_bytes: int) -> None:
    """For writing `out`, which is made in `folder`."""
    if size_bytes > (free := shutil.disk_usage(folder).free):
        raise invalid(f"{out} needs another {size_bytes / 1e6:,.0f} MB, but {free / 1e6:,.0f} MB are free.")


def write_private(path: Path, content: bytes) -> None:
    """For its owner only."""
    with whole_file(path, 0o600) as stream:
        stream.write(content)


@contextlib.contextmanager
def refusing_unwritable(path: Path) -> Iterator[None]:
    """Even asking whether a path exists fails if its name is too long, or its folder is closed."""
    try:
        yield
    except OSError as error:
        raise invalid(f"Cannot write {path}: {error.strerror or error}.") from error


def sync_result(path: Path) -> None:
    """A file or a folder. People's folders may be unreadable, or on a file system that cannot sync one."""
    try:
        sync_directory(path)
    except OSError as error:
        if error.errno not in (errno.EINVAL, errno.EACCES) or not is_dir(path):
            raise


def write_volume(slices: Iterable[NDArray[np.float32]], shape: tuple[int, ...], path: Path) -> None:
    """Writes every slice to one `.npy` file of this shape, holding one of them at a time."""
    with whole_file(path) as stream:
        np.lib.format.write_array_header_1_0(stream, {"descr": "<f4", "fortran_order": False, "shape": shape})
        for image in slices:
            stream.write(np.ascontiguousarray(image, "<f4").data)
