"""Reading checked blobs from a folder that has one for each scan: a store's own disk, or the archive."""

import abc
import contextlib
import errno
import logging
from collections.abc import Callable, Iterator
from pathlib import Path

from slicefarm.blobs import bands
from slicefarm.blobs import format as blob_format
from slicefarm.blobs.bands import Band, Place
from slicefarm.blobs.format import Bytes, DamagedError, ReadAt, RowShape
from slicefarm.model.records import digest_of_all
from slicefarm.net.complaints import Complaints

log = logging.getLogger(__name__)

_SHORTAGES = {errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOBUFS, errno.EAGAIN}


def is_a_shortage(error: Exception) -> bool:
    """Such an error says nothing about the file. Any other may: drivers and file systems have many codes for damage."""
    return isinstance(error, OSError) and error.errno in _SHORTAGES


class NoCopyError(Exception):
    """This disk has no sound copy. That says nothing about other disks."""


class BlobSource(abc.ABC):
    """Every method blocks, and any thread may call it."""

    def __init__(self, folder: Path, on_bad_copy: Callable[[str], None]) -> None:
        self._blobs, self._on_bad_copy = folder, on_bad_copy
        self._damaged: set[tuple[str, str]] = set()
        self.complaints = Complaints(log)

    @abc.abstractmethod
    def opened(self, scan_id: str, name: str) -> contextlib.AbstractContextManager[ReadAt]:
        """Neither entering nor leaving it waits. No read may be under way when it is left."""

    @contextlib.contextmanager
    def judging(self, scan_id: str, name: str) -> Iterator[None]:
        """Turns a missing copy, or damage found inside the block, into `NoCopyError`."""
        try:
            yield
        except (OSError, DamagedError) as error:
            if isinstance(error, FileNotFoundError):
                self._on_bad_copy(scan_id)
            elif is_a_shortage(error):
                self.complaints.add("Cannot read a copy", error)
            else:  # The copy is kept: its other blocks may be the only sound ones left.
                if (scan_id, name) not in self._damaged:
                    log.warning("Damaged copy in scan %s: %s", scan_id, error, extra={"event": "damaged_copy"})
                self._note_damaged(scan_id, name)
            raise NoCopyError(name) from error

    @contextlib.contextmanager
    def reading(self, scan_id: str, name: str) -> Iterator[ReadAt]:
        with self.judging(scan_id, name), self.opened(scan_id, name) as read_at:
            yield read_at

    @abc.abstractmethod
    def has(self, scan_id: str, name: str) -> bool: ...

    def is_damaged(self, scan_id: str, name: str) -> bool:
        return (scan_id, name) in self._damaged

    def read_bands(self, scan_id: str, names: list[str], shape: RowShape, rows: range) -> list[Band | None]:
        """Checked. None where it has no sound copy of those rows."""
        found = [band for file in self._places(scan_id, names) for band in bands.read_bands(*file, shape, rows)]
        return [band or self._read_band(scan_id, name, shape, rows) for name, band in zip(names, found, strict=True)]

    def read_whole(self, scan_id: str, name: str, prove: bool = False, uncached: bool = False) -> Bytes:
        """With `prove`, a slice must also have the digest in its name, since any worker can make checksums.

        That implies `uncached`, since the page cache can hold sound bytes long after the medium has lost them.
        """
        prove |= self.is_damaged(scan_id, name)
        with self.judging(scan_id, name):
            blob = self._whole(scan_id, name, uncached or prove)
            index = blob_format.verify(name, in_memory := blob_format.in_memory(blob))
            is_doubted = prove and name.startswith("slices.")
            if is_doubted and not name.endswith(digest_of_all(blob_format.unpack(name, in_memory, index))):
                raise DamagedError(f"{name} does not have the digest in its name")
        if prove:
            self._note_sound(scan_id, name)  # The error has passed, or the operator has put the file back.
        return blob

    def _whole(self, scan_id: str, name: str, uncached: bool) -> Bytes:
        with self.opened(scan_id, name) as read_at:
            return read_at(blob_format.read_index(name, read_at).offsets[-1], 0)

    def _places(self, scan_id: str, names: list[str]) -> list[tuple[str, list[Place]]]:
        """The files that the blobs are probably in, in their order."""
        return [(f"{self._blobs}/{scan_id}/{name}", [(name, 0, blob_format.MAX_BLOB_BYTES)]) for name in names]

    def _read_band(self, scan_id: str, name: str, shape: RowShape, rows: range) -> Band | None:
        """This way is slower, but it reads every layout, and reports a bad copy so that it is repaired."""
        with contextlib.suppress(NoCopyError), self.reading(scan_id, name) as read_at:
            return bands.read_band(name, read_at, shape, rows)
        return None

    @abc.abstractmethod
    def _note_damaged(self, scan_id: str, name: str) -> None: ...

    @abc.abstractmethod
    def _note_sound(self, scan_id: str, name: str) -> None: ...
