"""A scan in the archive: its blobs as stores keep them, and a `scan.json` that says what they are.

It is there twice, in two trees. Checking a blob makes a bad or missing copy from the other, so one step serves to
archive, to scrub, and to protect what was archived with a single copy.
"""

import contextlib
import errno
import itertools
import logging
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator

from slicefarm.archive.objects import Archive, UnreadableError
from slicefarm.blobs import format as blob_format
from slicefarm.blobs.format import DamagedError
from slicefarm.blobs.protocol import ARCHIVE_DESCRIPTION, ARCHIVE_SECOND_COPIES, ArchiveCheck
from slicefarm.model.records import MANIFEST_SLOT, blob_slot

log = logging.getLogger(__name__)

_TREES = "", f"{ARCHIVE_SECOND_COPIES}/"
_BAD_MEDIA = {errno.EIO, errno.EBADMSG, errno.EUCLEAN, errno.ENODATA, errno.EILSEQ}
"""A network file system gives other errors in passing, and a file is not replaced for those."""


def prefixes_of(scan_id: str) -> list[str]:
    return [f"{tree}{scan_id}/" for tree in _TREES]


def names_in_either_tree(archive: Archive, prefix: str = "") -> set[str]:
    """A scan's folder with its description, which is written last, stands in for one that cannot be listed."""
    names, failure = set[str](), None
    for tree in _TREES:
        try:
            names.update(archive.names(tree + prefix))
        except OSError as error:
            failure = error
    if failure and ARCHIVE_DESCRIPTION not in names:
        raise failure
    return names


def read_sound(archive: Archive, key: str, description: bytes | None = None) -> bytes | None:
    """None if it is missing, damaged or not this `description`. Errors that say nothing about it are raised."""
    name = key.rpartition("/")[2]
    try:
        content = archive.get(key)
        if name == ARCHIVE_DESCRIPTION:
            return content if content == description else None
        blob_format.verify(name, blob_format.in_memory(content))
    except (FileNotFoundError, DamagedError):
        return None
    except OSError as error:
        if error.errno not in _BAD_MEDIA:
            raise
        return None
    return content


def needs_writing(archive: Archive, key: str) -> bool:
    with contextlib.suppress(UnreadableError):
        return read_sound(archive, key) is None
    return True


def in_growing_groups(blobs: Iterable[str]) -> Iterator[list[str]]:
    """Each group is about as large as all before it, so one that is begun in time ends in twice that time."""
    left, size = iter(blobs), 1
    while group := list(itertools.islice(left, size)):
        yield group
        size *= 2


def check_and_mend(
    archive: Archive,
    scan_id: str,
    blobs: Iterable[str],
    description: bytes | None,
    why_second_is_absent: Callable[[], str] = str,
) -> ArchiveCheck:
    """What cannot be read, such as another account's file, may be sound. So it stays, and holds up nothing else."""
    absence = why_second_is_absent()
    check = _check_under(archive, prefixes_of(scan_id)[: 1 if absence else None], blobs, description)
    if not (absence := absence or why_second_is_absent()):
        return check
    copies = {blob: min(1, count) for blob, count in check.copies.items()}
    return ArchiveCheck(copies, check.mended, absence, {blob: absence for blob in copies if not copies[blob]})


def _check_under(
    archive: Archive, prefixes: list[str], blobs: Iterable[str], description: bytes | None
) -> ArchiveCheck:
    check = _Check(archive)
    sound_under = dict[str, set[str]]()
    for group in in_growing_groups(blobs):
        sound_under |= {blob: check.mend(blob, prefixes) for blob in group}
        check.put_mended()
    is_all_written = description or MANIFEST_SLOT in map(blob_slot, sound_under)
    synced = set[str]()
    for prefix in prefixes:
        with check.noting("read", key := prefix + ARCHIVE_DESCRIPTION):
            if description and not read_sound(archive, key, description):
                check.unwritten[key] = description
                check.put_mended()
        with check.noting("use", prefix):
            if is_all_written:
                archive.abort_puts(prefix)
            archive.sync(prefix)  # Also for what was there already: its writer may have died before its own sync.
            synced.add(prefix)
            for blob in check.read_back(prefix, description) & sound_under.keys():
                sound_under[blob].add(prefix)
                check.mended += 1
    copies = {blob: len(under & synced) or min(1, len(under)) for blob, under in sound_under.items()}
    return ArchiveCheck(copies, check.mended, check.trouble, check.forbidden, check.replaceable)


class _Check:
    def __init__(self, archive: Archive) -> None:
        self._archive, self.mended, self.trouble, self.forbidden = archive, 0, "", dict[str, str]()
        self.replaceable = list[str]()
        self.unwritten, self._written = dict[str, bytes](), defaultdict[str, list[str]](list)

    def mend(self, blob: str, prefixes: list[str]) -> set[str]:
        """Returns those under which it was sound already."""
        contents, unreadable = dict[str, bytes | None](), dict[str, str]()
        for prefix in prefixes:
            with self.noting("read", prefix + blob):
                try:
                    contents[prefix] = read_sound(self._archive, prefix + blob)
                except UnreadableError as error:
                    unreadable[prefix] = self._cannot("read", prefix + blob, error)
        if not (sound := next(filter(None, contents.values()), None)):
            if len(contents) < len(prefixes):
                self.forbidden[blob] = min(unreadable.values(), default=self.trouble)
                self.replaceable += [blob] * (len(contents) + len(unreadable) == len(prefixes))
            return set()
        for prefix in [*unreadable, *(prefix for prefix, content in contents.items() if not content)]:
            if prefix in (prefixes[0], *unreadable) or self._archive.modified_ns(prefix + blob) is not None:
                shown = f"{self._archive.location}/{prefix}{blob}"
                log.warning("Mending %s from its other copy.", shown, extra={"event": "archive_damaged"})
            self.unwritten[prefix + blob] = sound
        return {prefix for prefix, content in contents.items() if content}

    def put_mended(self) -> None:
        failures = self._archive.put_all(self.unwritten)
        for key in self.unwritten:
            if error := failures.get(key):
                self.trouble = self._cannot("write", key, error)
            else:
                folder, _, name = key.rpartition("/")
                self._written[f"{folder}/"].append(name)
        self.unwritten = {}

    def read_back(self, prefix: str, description: bytes | None) -> set[str]:
        """What was put there and is sound."""
        sound = set[str]()
        for name in self._written[prefix]:
            with self.noting("write", prefix + name):
                if read_sound(self._archive, prefix + name, description) is None:
                    raise OSError(errno.EIO, "It reads back damaged")
                sound.add(name)
        return sound

    @contextlib.contextmanager
    def noting(self, action: str, key: str) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            self.trouble = self._cannot(action, key, error)

    def _cannot(self, action: str, key: str, error: OSError) -> str:
        return f"Cannot {action} {self._archive.location}/{key}: {error.strerror}."
