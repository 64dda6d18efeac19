"""Whether what lies at `second-copies/` is the archive's second tree, or only a mount point that lacks its mount.

Once a store has seen another file system there, that gets an identity file too, and the first tree a note that it must.
"""

import contextlib

from slicefarm.archive.identity import Identity
from slicefarm.blobs.protocol import ARCHIVE_SECOND_COPIES

_PREFIX = f"{ARCHIVE_SECOND_COPIES}/"


class SecondTree:
    def __init__(self, identity: Identity) -> None:
        self._archive, self._key = identity.archive, _PREFIX + identity.name
        self._note = identity.name.replace("identity", "two-file-systems")

    def shares_a_disk(self) -> bool:
        """With the first. What lies behind a server cannot be told."""
        return self._archive.is_on_a_local_disk() and not self._archive.is_apart(_PREFIX)

    def claim_if_new(self) -> None:
        """A full archive must still be read and erased from, so a failure is left to the next request."""
        with contextlib.suppress(OSError):
            if self._archive.is_apart(_PREFIX) and self._archive.modified_ns(self._note) is None:
                for key in (self._key, self._note):
                    self._archive.put(key, b"")
                    self._archive.sync(_PREFIX)

    def why_absent(self) -> str:
        """Empty if it is there. Otherwise nothing at its place is a copy, and nothing says what it holds."""
        archive = self._archive
        try:
            if archive.modified_ns(self._note) is None or archive.modified_ns(self._key) is not None:
                return ""
        except OSError as error:
            return f"Cannot use {archive.location}/{_PREFIX}: {error.strerror}."
        return (
            f"The archive's second file system lacks the file {archive.location}/{self._key}. Is it mounted? "
            "If it has been replaced, create that file, which may be empty."
        )
