"""Which ledger an archive belongs to, as its identity file says.

A copy of a cluster's data names the same folders in the archive as its original, so deleting a scan in one would erase
it for both. The copy's ledger is in another place, though. The first cluster to use the file notes its places there.
"""

import contextlib
import os
import socket
from collections.abc import Iterable
from pathlib import Path

import msgspec

from slicefarm.model.config import LedgerNode, is_loopback
from slicefarm.model.errors import Problem, unavailable


class Owner(msgspec.Struct):
    archive: set[str]
    ledgers: set[str]
    """Each is known by its path and by its inode, since moving keeps one and replacing keeps the other."""


def owner_of(identity: Path, archive: Path) -> Owner | None:
    """None if the file names nobody, or was copied here with the rest of an archive."""
    with contextlib.suppress(msgspec.DecodeError):
        owner = msgspec.msgpack.decode(identity.read_bytes(), type=Owner)
        return owner if owner.archive & _places_of_archive(identity, archive) else None
    return None


def claim_archive(identity: Path, archive: Path, ledgers: Iterable[LedgerNode]) -> None:
    """Raises a 503 if it is another ledger's. One place in common is enough, so members can be moved one at a time."""
    own = Owner(_places_of_archive(identity, archive), {place for node in ledgers for place in _places(node)})
    if (owner := owner_of(identity, archive)) and owner.ledgers.isdisjoint(own.ledgers):
        raise belongs_to(min(owner.ledgers), archive / identity.name)
    if not (owner and owner.ledgers >= own.ledgers and str(archive) in owner.archive):
        # Nothing can be erased from a read-only archive. Writing in place keeps the inode, and the old owner till then.
        with contextlib.suppress(OSError), identity.open("r+b", buffering=0) as file:
            file.truncate(file.write(msgspec.msgpack.encode(own)))
            os.fsync(file.fileno())


def belongs_to(original: str, identity: Path) -> Problem:
    return unavailable(
        f"This cluster's data is a copy of {original}, and deleting a scan in one would erase it from the archive of "
        f"both. Copy {identity.parent} too, and use that. If this cluster replaces the other, remove that one, and "
        f"empty the file {identity}."
    )


def _places_of_archive(identity: Path, archive: Path) -> set[str]:
    return {str(archive), f"inode {identity.stat().st_ino}"}


def _places(node: LedgerNode) -> list[str]:
    if not is_loopback(node.host):
        return [f"{node.data_dir} on {node.host}"]
    places = [f"{Path(node.data_dir).absolute()} on {socket.gethostname()}"]
    with contextlib.suppress(OSError):  # It may not exist yet.
        places.append(f"inode {Path(node.data_dir).stat().st_ino}")
    return places
