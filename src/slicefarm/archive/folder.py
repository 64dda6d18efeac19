"""An archive in a folder that every store of the tier has mounted. Each object is a file."""

import contextlib
import errno
import os
import re
import secrets
import tempfile
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from slicefarm.archive.objects import Archive
from slicefarm.blobs.format import Bytes
from slicefarm.ledger.files import sync_directory, write_synced
from slicefarm.model.paths import exists, remove_folder

_DRAFT = re.compile("draft-[0-9a-f]+")

_SYNCS_AT_ONCE = 8
"""Each waits for the disk or the file server, however little is left to write."""


class FolderArchive(Archive):
    def __init__(self, location: Path | str, root: Path | None = None) -> None:
        """`root` is another way to the same folder."""
        self.location, self._root = str(Path(location).absolute()), root or Path(location)

    @contextlib.contextmanager
    def opened(self) -> Iterator[Archive]:
        descriptor = os.open(self._root, os.O_RDONLY | os.O_DIRECTORY)
        try:
            yield FolderArchive(self.location, Path(f"/proc/self/fd/{descriptor}"))
        finally:
            os.close(descriptor)

    def put(self, key: str, content: Bytes) -> None:
        draft = self._new_draft(key)
        draft.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        try:
            while True:
                write_synced(draft, content)
                with contextlib.suppress(FileNotFoundError):  # Another store has taken it for abandoned.
                    draft.replace(self._root / key)
                    return
        finally:
            draft.unlink(missing_ok=True)

    def put_all(self, contents: Mapping[str, Bytes]) -> dict[str, OSError]:
        """All are on their way to the disk before the first is synced, and several are synced at once.

        After any error, the rest are put one by one.
        """
        left, drafts = dict(contents), {}
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            for folder in {key.rpartition("/")[0] for key in contents}:
                (self._root / folder).mkdir(mode=0o700, parents=True, exist_ok=True)
            for key, content in contents.items():
                stack.callback((draft := self._new_draft(key)).unlink, missing_ok=True)
                drafts[key] = draft, (file := stack.enter_context(draft.open("wb")))
                file.write(content)
                file.flush()
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # It starts the writing.
            pool = stack.enter_context(ThreadPoolExecutor(_SYNCS_AT_ONCE))
            syncs = [pool.submit(os.fsync, file.fileno()) for _, file in drafts.values()]
            for (key, (draft, file)), sync in zip(drafts.items(), syncs, strict=True):
                with file:
                    sync.result()
                draft.replace(self._root / key)
                del left[key]
        return super().put_all(left)

    def _new_draft(self, key: str) -> Path:
        return (self._root / key).with_name(f"draft-{secrets.token_hex(8)}")

    def get(self, key: str) -> bytes:
        with (self._root / key).open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            return file.read()

    def get_range(self, key: str, size: int, offset: int) -> bytes:
        with (self._root / key).open("rb") as file:
            file.seek(offset)
            return file.read(size)

    def names(self, prefix: str = "") -> list[str]:
        try:
            return [file.name for file in (self._root / prefix).iterdir()]
        except (FileNotFoundError, NotADirectoryError):
            return []

    def delete(self, key_or_prefix: str) -> None:
        path = self._root / key_or_prefix
        if key_or_prefix.endswith("/"):
            remove_folder(path)
        else:
            path.unlink(missing_ok=True)
        if path.parent != self._root:
            with contextlib.suppress(OSError):  # It goes with the last thing in it, unless it is a mount point.
                path.parent.rmdir()

    def modified_ns(self, key: str) -> int | None:
        try:
            return (self._root / key).stat().st_mtime_ns
        except (FileNotFoundError, NotADirectoryError):
            return None

    def put_if(self, key: str, old: bytes, new: bytes) -> bool:
        """It takes no lock that a paused store could hold. Instead each writer removes the others' drafts."""
        file = self._root / key
        drafts = file.with_name(f".draft-{file.name}")  # The archive's own folder may be slow to list.
        draft = drafts / secrets.token_hex(8)
        with contextlib.suppress(FileExistsError):
            drafts.mkdir()
        try:
            write_synced(draft, new)
            if draft not in (found := {*drafts.iterdir()}) or self.get(key) != old:
                return False  # Losers that removed drafts would keep each other from ever winning.
            for other in found - {draft}:
                other.unlink(missing_ok=True)
            if self.get(key) != old:
                return False
            draft.replace(file)
        except FileNotFoundError:
            return False
        finally:
            with contextlib.suppress(OSError):  # Another writer has a draft there.
                draft.unlink(missing_ok=True)
                drafts.rmdir()
        sync_directory(file.parent)
        return True

    def sync(self, *prefixes: str) -> None:
        folders = {folder for prefix in map(Path, prefixes) for folder in (prefix, *prefix.parents)}
        for folder in sorted(folders, reverse=True):
            with contextlib.suppress(FileNotFoundError):  # Nothing was written there.
                sync_directory(self._root / folder)

    def abort_puts(self, prefix: str) -> None:
        for name in filter(_DRAFT.fullmatch, self.names(prefix)):
            with contextlib.suppress(OSError):
                (self._root / prefix / name).unlink()

    def is_on_a_local_disk(self) -> bool:
        folder = self._root.resolve()
        above = (Path(each.mountpoint) for each in psutil.disk_partitions() if folder.is_relative_to(each.mountpoint))
        return any(each.stat().st_dev == self._root.stat().st_dev for each in above)

    def is_apart(self, prefix: str) -> bool:
        return exists(folder := self._root / prefix) and folder.stat().st_dev != self._root.stat().st_dev

    def is_copy_of(self, location: str, key: str) -> bool | None:
        """Two mounts of one network file system need not agree on devices or inodes, but a new file shows in both."""
        if not exists((other := Path(location)) / key):
            return None
        if self._root.samefile(other):
            return False
        try:
            with tempfile.NamedTemporaryFile(prefix=".probe-", dir=self._root) as probe:
                return not exists(other / Path(probe.name).name)
        except OSError as error:
            if error.errno != errno.EROFS:
                raise
            return True  # Nothing can be erased from it.
