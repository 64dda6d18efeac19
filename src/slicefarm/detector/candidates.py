"""What in a watched folder could be a scan, by its names alone."""

import fnmatch
import glob
import itertools
import re
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path, PurePath

from slicefarm.model.errors import Problem, invalid
from slicefarm.model.paths import is_dir, is_file
from slicefarm.sources.files import tiff
from slicefarm.sources.files.names import says_only
from slicefarm.sources.files.settling import own_stamps
from slicefarm.sources.files.stamps import Stamps

_HDF5 = (".h5", ".hdf5", ".hdf", ".nx", ".nxs")
_FILES = (*_HDF5, *tiff.SUFFIXES)
_MOST_NAMES = 10_000


def matching(folder: Path, parts: Sequence[str]) -> Iterator[tuple[Path, OSError | None]]:
    """As `glob`, but a folder on the way that cannot be listed comes too, with the error."""
    try:
        found = [path for path in folder.iterdir() if fnmatch.fnmatchcase(path.name, parts[0])]
    except NotADirectoryError:
        return
    except OSError as error:
        yield folder, error
        return
    for path in found:
        yield from matching(path, parts[1:]) if parts[1:] else [(path, None)]


def stamps_of(path: Path, inside: PurePath, linked: Iterable[str]) -> Stamps | str:
    """Of all files of a scan, or else why it is left out. That is empty if nobody would take it for a scan."""
    is_hidden = any(part.startswith(".") for part in inside.parts)
    try:
        if not is_dir(path) and (path.suffix.lower() not in _FILES or _has_a_master(path)):
            return ""
        stamps = own_stamps(path, linked)
        if is_dir(path) and not any(name.lower().endswith(tiff.SUFFIXES) for name in stamps):
            return _holding_scans(path, inside)
    except OSError as error:
        if is_hidden or path.name == "lost+found" or isinstance(error, FileNotFoundError):
            return ""
        raise unreadable(error) from error
    if is_hidden:
        return "It is left out, since it is hidden."
    for kind in ("flats", "darks"):
        if says_only(kind, PurePath(path.stem), PurePath()):
            return f"It is left out, since its name says that it holds only {kind}."
    return stamps


def unreadable(error: OSError) -> Problem:
    return invalid(f"It cannot be read: {error.strerror}.")


def _has_a_master(path: Path) -> bool:
    """As a Dectris data file has."""
    found = re.fullmatch(r"(.*)_data_[0-9]{6}", path.stem)
    return bool(found and is_file(path.with_stem(f"{found[1]}_master")))


def _holding_scans(folder: Path, inside: PurePath) -> str:
    found = itertools.chain(*(glob.iglob(depth, root_dir=folder) for depth in ("*", "*/*", "*/*/*")))  # noqa: PTH207
    for name in itertools.islice(found, _MOST_NAMES):
        if name.lower().endswith(_FILES):
            pattern = "/".join("*" * (len(inside.parts) + name.count("/") + name.lower().endswith(_HDF5)))
            return f"It is left out, since it is no scan itself. If it holds scans, give --match '{pattern}'."
    return ""
