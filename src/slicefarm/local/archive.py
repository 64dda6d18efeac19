"""Which archive a folder is reopened with. Its scans are nowhere else, so it is not left behind or shared."""

import contextlib
import os
from collections.abc import Mapping
from pathlib import Path

import msgspec

from slicefarm.blobs.protocol import ARCHIVE_DESCRIPTION, archive_identity
from slicefarm.ledger.files import sync_directory, write_synced
from slicefarm.local.folder import Folder
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import invalid
from slicefarm.model.paths import exists, is_dir
from slicefarm.model.records import MANIFEST_SLOT, Header, blob_name


class _Description(msgspec.Struct):
    blobs: dict[str, str]


def choose_archive(directory: Path, asked: Path | str | None, previous: ClusterConfig | None) -> str | None:
    """Unlike the other flags, this one is remembered: archived scans cannot be read without it."""
    archive = Path(asked).resolve() if asked is not None else _remembered(directory, previous)
    if archive and previous:
        _refuse_to_share(directory, archive, previous)
    return str(archive) if archive else None


def create_archive(archive: Path, secret: str) -> None:
    try:
        archive.mkdir(parents=True, exist_ok=True)
        if not exists(identity := archive / archive_identity(secret)):
            write_synced(identity, b"")
            sync_directory(archive)
    except OSError as error:
        raise invalid(f"Cannot keep an archive in {archive}: {error.strerror}. Choose another folder.") from error


def note_owner(directory: Path, config: ClusterConfig) -> None:
    """In the archive's identity file. Moving a file or a folder keeps its inode, and copying it does not."""
    if config.archive_dir:
        identity = Path(config.archive_dir, archive_identity(config.secret))
        with contextlib.suppress(OSError):  # It is not mounted, or read-only. Then nothing can be erased there either.
            write_synced(identity, b"%d %d %s" % (identity.stat().st_ino, directory.stat().st_ino, bytes(directory)))


def refuse_to_strand(archived: Mapping[str, Header], old: Path, new: Path) -> None:
    """`archived` has the name and header of each scan that the ledger records as archived."""
    if lacking := sorted(name for name, header in archived.items() if not _has_arrived(header, old, new)):
        some = ", ".join(lacking[:3]) + (f" and {len(lacking) - 3} more" if len(lacking) > 3 else "")
        raise invalid(
            f"{new} lacks all or part of the archived {some}. Move or copy there what {old} held, "
            f"or reopen with --archive-dir {old}. Scans that are lost for good can then be deleted."
        )


def _has_arrived(header: Header, old: Path, new: Path) -> bool:
    """With every file, and at its full size if the old one is still there to tell."""
    old, new = old / header.id, new / header.id
    manifest = [blob_name(MANIFEST_SLOT, header.manifest.digest)] if header.manifest else []
    try:
        described = msgspec.json.decode((new / ARCHIVE_DESCRIPTION).read_bytes(), type=_Description)
        return all(
            (new / blob).stat().st_size >= _size_bytes(old / blob) for blob in [*described.blobs.values(), *manifest]
        )
    except (FileNotFoundError, NotADirectoryError, msgspec.DecodeError):
        return False


def _size_bytes(file: Path) -> int:
    return file.stat().st_size if exists(file) else 0


def _remembered(directory: Path, previous: ClusterConfig | None) -> Path | None:
    """An archive inside the folder was moved or copied with it."""
    if not previous or not previous.archive_dir:
        return None
    archive, home = Path(previous.archive_dir), _home(previous)
    if archive.is_relative_to(home) and is_dir(brought := directory / archive.relative_to(home)):
        return brought.resolve()  # If it is a link now, the copy shares its target.
    return archive


def _refuse_to_share(directory: Path, archive: Path, previous: ClusterConfig) -> None:
    """A copy has the ids of its original's scans, so deleting one there would erase it for both."""
    identity, noted = archive / archive_identity(previous.secret), list[str]()
    with contextlib.suppress(FileNotFoundError, NotADirectoryError):
        noted = os.fsdecode(identity.read_bytes()).split(" ", 2)
    if len(noted) == 3:
        owner = Path(noted[2])
        is_taken = noted[0] == str(identity.stat().st_ino) and noted[1] != str(directory.stat().st_ino)
    else:  # Release 0.5.0 noted no owner.
        owner = _home(previous)
        is_taken = _same_folder(archive, Path(previous.archive_dir or "")) and exists(Folder(owner).config_file)
    if is_taken and not _same_folder(owner, directory):
        raise invalid(
            f"{directory} is a copy of {owner}, and deleting a scan in one would erase it from the archive of both. "
            f"Copy {archive} too and give that as --archive-dir. If this folder replaces the other, remove that one, "
            f"and empty the file {identity}."
        )


def _home(config: ClusterConfig) -> Path:
    """Where the folder was when `up` last started it."""
    return Path(config.ledgers[0].data_dir).parent


def _same_folder(one: Path, other: Path) -> bool:
    with contextlib.suppress(OSError):
        return one.samefile(other)
    return os.path.realpath(one) == os.path.realpath(other)
