"""Which archive a folder is reopened with. Its scans are nowhere else, so it is not left behind or shared."""

import logging
from collections.abc import Mapping
from pathlib import Path

import msgspec

from slicefarm.archive.folder import FolderArchive
from slicefarm.archive.identity import Identity, identities_in
from slicefarm.blobs.protocol import ARCHIVE_DESCRIPTION, archive_identity
from slicefarm.ledger.places import LedgerPlaces
from slicefarm.local.folder import Folder, home_of, same_folder
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import invalid
from slicefarm.model.paths import exists, is_dir
from slicefarm.model.records import MANIFEST_SLOT, Header, blob_name

log = logging.getLogger(__name__)


class _Description(msgspec.Struct):
    blobs: dict[str, str]


def choose_archive(directory: Path, asked: Path | str | None, previous: ClusterConfig | None) -> str | None:
    """Unlike the other flags, this one is remembered: archived scans cannot be read without it."""
    archive = Path(asked).resolve() if asked is not None else _remembered(directory, previous)
    return str(archive) if archive else None


def create_archive(config: ClusterConfig, identity_name: str, holds_scans: bool) -> None:
    """Begins one in the cluster's own folder. Any other may lack its mount, so it waits for the operator's command."""
    archive, home = Path(config.archive_dir or ""), home_of(config).resolve()
    try:
        if (identity := Identity(FolderArchive(archive), identity_name)).is_there():
            return
        if holds_scans or archive.is_relative_to(home):
            archive.mkdir(parents=True, exist_ok=True)
            identity.create(LedgerPlaces(config.ledgers).current())
        else:
            log.warning(
                "To archive in %s, see that it exists and is mounted. Then run `slicefarm begin-archive`.", archive
            )
    except OSError as error:
        raise invalid(f"Cannot keep an archive in {archive}: {error.strerror}. Choose another folder.") from error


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
    archive, home = Path(previous.archive_dir), home_of(previous)
    if archive.is_relative_to(home) and is_dir(brought := directory / archive.relative_to(home)):
        return brought.resolve()  # If it is a link now, the copy shares its target.
    return archive


def refuse_to_share(config: ClusterConfig, previous: ClusterConfig) -> None:
    """The stores would refuse another ledger's archive too, but only once the cluster runs."""
    archive, home = Path(config.archive_dir or ""), home_of(previous)
    identity = Identity(FolderArchive(archive), archive_identity(config.secret))
    is_unowned = not (identity.is_there() and identity.owner())  # As earlier releases left it.
    is_copy = exists(Folder(home).config_file) and not same_folder(home, home_of(config))
    if is_unowned and is_copy and same_folder(archive, Path(previous.archive_dir or "")):
        raise identity.belongs_to(str(home))
    try:
        is_inside = is_dir(archive) and archive.is_relative_to(home_of(config))
        is_own = is_inside and archive.stat().st_dev == home_of(config).stat().st_dev  # A mount did not come with it.
        came_along = is_own and Path(previous.archive_dir or "/").is_relative_to(home)
        if came_along and len(found := identities_in(identity.archive)) == 1:
            (identity,) = found  # It is named after the first secret.
        check = identity.claim if identity.is_there() else identity.refuse_to_be_second
        check(LedgerPlaces(config.ledgers).current(), is_own)
        if is_own and not identity.is_there() and any(archive.iterdir()):  # A store makes it, once it finds the scans.
            identity.archive.put(identity.own_word, b"")
    except OSError as error:
        raise invalid(f"Cannot tell whose archive {archive} is: {error.strerror}.") from error
