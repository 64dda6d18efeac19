"""Which archive a folder is reopened with. Its scans are nowhere else, so it is not left behind or shared."""

import contextlib
import logging
from collections.abc import Mapping
from pathlib import Path

import msgspec

from slicefarm.archive.folder import FolderArchive
from slicefarm.archive.identity import Identity, identities_in
from slicefarm.archive.objects import Archive
from slicefarm.archive.opening import open_archive
from slicefarm.blobs.protocol import ARCHIVE_DESCRIPTION, archive_identity
from slicefarm.ledger.places import LedgerPlaces
from slicefarm.local.folder import Folder, home_of, same_folder
from slicefarm.local.plan import LocalPlan
from slicefarm.model.buckets import check_archive_settings, is_url
from slicefarm.model.config import ClusterConfig
from slicefarm.model.errors import invalid
from slicefarm.model.paths import exists, is_dir
from slicefarm.model.records import MANIFEST_SLOT, Header, blob_name

log = logging.getLogger(__name__)


class _Description(msgspec.Struct):
    blobs: dict[str, str]


def choose_archive(directory: Path, plan: LocalPlan, previous: ClusterConfig | None) -> tuple[str | None, str | None]:
    """Its location and its `s3_access`. Unlike the other flags, these are remembered: archived scans need them."""
    archive = plan.archive_dir if plan.archive_dir is not None else _remembered(directory, previous)
    if plan.archive_dir is not None and not is_url(archive):
        archive = Path(plan.archive_dir).resolve()
    access = plan.s3_access or (previous.s3_access if previous and is_url(archive) else None)
    chosen = str(archive) if archive else None, str(Path(access).absolute()) if access else None
    try:
        check_archive_settings(*chosen)
    except ValueError as error:
        raise invalid(f"{error}.") from error
    return chosen


def create_archive(config: ClusterConfig, identity_name: str, holds_scans: bool) -> None:
    """Begins one in the cluster's own folder. Any other may lack its mount, so it waits for the operator's command."""
    archive, folder = open_archive(config), Path(config.archive_dir or "")
    try:
        if (identity := Identity(archive, identity_name)).is_there():
            return
        if is_inside := folder.is_relative_to(home_of(config).resolve()):
            folder.mkdir(parents=True, exist_ok=True)
        if holds_scans or is_inside:
            identity.create(LedgerPlaces(config.ledgers).current())
        else:
            log.warning(
                "%s is a new archive. %s If so, run `slicefarm begin-archive`.", archive.location, archive.question
            )
    except OSError as error:
        advice = " Choose another folder." * (not config.s3_access)
        raise invalid(f"Cannot keep an archive in {archive.location}: {error.strerror}.{advice}") from error


def refuse_to_strand(archived: Mapping[str, Header], old: str, new: Archive) -> None:
    """`archived` has the name and header of each scan that the ledger records as archived."""
    try:
        lacking = sorted(name for name, header in archived.items() if not _has_arrived(header, old, new))
    except OSError as error:
        raise invalid(f"Cannot read the archive {new.location}: {error.strerror}.") from error
    if lacking:
        some = ", ".join(lacking[:3]) + (f" and {len(lacking) - 3} more" if len(lacking) > 3 else "")
        raise invalid(
            f"{new.location} lacks all or part of the archived {some}. Move or copy there what {old} held, "
            f"or reopen with --archive-dir {old}. Scans that are lost for good can then be deleted."
        )


def _has_arrived(header: Header, old: str, new: Archive) -> bool:
    """With every blob. In a folder, each has its full size if the old one is still there to tell."""
    manifest = [blob_name(MANIFEST_SLOT, header.manifest.digest)] if header.manifest else []
    try:
        described = msgspec.json.decode(new.get(f"{header.id}/{ARCHIVE_DESCRIPTION}"), type=_Description)
        blobs = {*described.blobs.values(), *manifest}
        if is_url(new.location):
            return blobs.issubset(new.names(f"{header.id}/"))
        return all(
            Path(new.location, header.id, it).stat().st_size >= _size_bytes(Path(old, header.id, it)) for it in blobs
        )
    except (FileNotFoundError, NotADirectoryError, msgspec.DecodeError):
        return False


def _size_bytes(file: Path) -> int:
    return file.stat().st_size if exists(file) else 0


def _remembered(directory: Path, previous: ClusterConfig | None) -> Path | str | None:
    """An archive inside the folder was moved or copied with it."""
    if not previous or not previous.archive_dir:
        return None
    archive, home = Path(previous.archive_dir), home_of(previous)
    if archive.is_relative_to(home) and is_dir(brought := directory / archive.relative_to(home)):
        return brought.resolve()  # If it is a link now, the copy shares its target.
    return previous.archive_dir


def refuse_to_share(config: ClusterConfig, previous: ClusterConfig) -> None:
    """The stores would refuse another ledger's archive too, but only once the cluster runs."""
    if config.s3_access:
        with contextlib.suppress(OSError):  # An outage must not keep the cluster from starting.
            _claim(Identity(open_archive(config), archive_identity(config.secret)), config)
        return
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
        _claim(identity, config, is_own)
        if is_own and not identity.is_there() and any(archive.iterdir()):  # A store makes it, once it finds the scans.
            identity.archive.put(identity.own_word, b"")
    except OSError as error:
        raise invalid(f"Cannot tell whose archive {archive} is: {error.strerror}.") from error


def _claim(identity: Identity, config: ClusterConfig, is_in_own_folder: bool = False) -> None:
    check = identity.claim if identity.is_there() else identity.refuse_to_be_second
    check(LedgerPlaces(config.ledgers).current(), is_in_own_folder)
