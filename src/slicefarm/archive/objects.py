"""What slicefarm needs of the place that holds an archive. It is no more than an object store offers.

A key is a path with slashes, and a prefix is empty or ends in one. Every method blocks, and fails with an `OSError`.
"""

from collections.abc import Mapping
from contextlib import AbstractContextManager
from typing import Protocol

from slicefarm.blobs.format import Bytes, ReadAt


class UnreadableError(OSError):
    """Reading it keeps failing. It may still be sound, but putting it again would not destroy it."""


class Archive(Protocol):
    location: str
    """By which the operator knows it."""
    reads_at_once: int = 4
    question: str = "Is it mounted?"
    """For an operator who finds it empty."""

    def opened(self) -> AbstractContextManager["Archive"]:
        """It stays the same place, even if another is mounted at its location meanwhile."""

    def try_out(self, key: str) -> None:
        """Puts an object, and fails if this place lacks something that is asked for here."""
        self.put(key, b"")

    def put(self, key: str, content: Bytes) -> None:
        """Readers see all of it or none. Once its prefix is synced, they do see it, and it outlasts a power cut."""

    def put_all(self, contents: Mapping[str, Bytes]) -> dict[str, OSError]:
        """Puts each by its key, and returns why some could not be put."""
        failures = {}
        for key, content in contents.items():
            try:
                self.put(key, content)
            except OSError as error:
                failures[key] = error
        return failures

    def get(self, key: str) -> bytes:
        """As the medium has had it since `opened`. Raises `FileNotFoundError` if there is no such object."""

    def get_range(self, key: str, size: int, offset: int) -> bytes: ...

    def reader(self, key: str) -> ReadAt:
        """For several ranges of one object."""
        return lambda size, offset: self.get_range(key, size, offset)

    def names(self, prefix: str = "") -> list[str]:
        """Lists what lies directly under it. Never takes what it cannot read for empty."""

    def is_empty(self, prefix: str) -> bool:
        return not self.names(prefix)

    def delete(self, key_or_prefix: str) -> None:
        """It need not exist."""

    def modified_ns(self, key: str) -> int | None:
        """None if there is no such object."""

    def put_if(self, key: str, old: bytes, new: bytes) -> bool:
        """Compare-and-swap, synced. It may also fail because another writer tried at the same time."""

    def sync(self, *prefixes: str) -> None: ...

    def abort_puts(self, prefix: str) -> None:
        """Clears away what writers that died have left. One that is alive begins again."""

    def is_on_a_local_disk(self) -> bool:
        return False

    def is_apart(self, prefix: str) -> bool:
        """Whether it is on another file system."""
        return False

    def is_copy_of(self, location: str, key: str) -> bool | None:
        """False if that is this archive by another name. None if no archive with this key can be seen there."""
