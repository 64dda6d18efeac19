"""Which ledger an archive belongs to, as its identity file says.

A copy of a cluster's data names the same folders in the archive as its original, so deleting a scan in one would erase
it for both. The copy's ledger is in other places, though. The first cluster to use the file notes its places there.
Another may take the file over only in what is shown to be a copy of the archive.

That is enough to read and to add. Erasing takes more: a clone has the same places, and an archive of an earlier release
may have been claimed by the copy. A clone has other *seals*, or else a ledger that lacks the *mark* which the original
has left in the file since. Where such a copy is not ruled out, erasing waits for the operator's word.
"""

import contextlib
import errno
import random
import re
import secrets
import tempfile
import time
from pathlib import Path

import msgspec

from slicefarm.ledger.files import sync_directory, write_synced
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.paths import exists

_LONGEST_BACK_OFF_S = 1.0
_REFUSALS = {errno.EPERM, errno.EACCES, errno.EROFS}
_IDENTITIES = "identity-*"
_SOLE_OWNER_FILE = "sole-owner"
"""An operator creates it in the archive to say that no copy of this cluster needs the scans there."""

Seals = dict[str, set[str]]
"""By member or store. Each stands for its very folder on its very machine. A restored or cloned one has others."""


class Mark(msgspec.Struct, frozen=True):
    """A call that the ledger has acknowledged."""

    token: str
    stamp: int
    loss_at: float = 0
    """When the operator had last accepted a loss. A ledger that is restored from a backup lacks the mark too."""


class Places(msgspec.Struct):
    """Where the ledger's members are."""

    paths: set[str]
    seals: Seals = {}
    generations: dict[str, int] = {}
    """By token, the last stamp that the ledger holds of each."""
    mark: Mark | None = None
    nodes: set[str] = set()
    """The names of all members and stores, if a store tells."""


class Owner(msgspec.Struct):
    archive: set[str]
    """The path by which it knows the archive. 0.7.0 also noted an inode."""
    ledgers: set[str]
    seals: Seals = {}
    is_inherited: bool = True
    """The archive was there before it had seals, so it may hold another cluster's scans."""
    mark: Mark | None = None
    spent_words: set[int] = set()
    """The times of the operator's files that have been noted, and could not be removed."""


def owner_of(identity: Path) -> Owner | None:
    """None if the file names no ledger. `up` of 0.6.0 noted two inodes and its folder there."""
    if not (content := identity.read_bytes()).strip() or re.match(rb"\d+ \d+ ", content):
        return None
    try:
        return msgspec.msgpack.decode(content, type=Owner)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return Owner(set(), {"a cluster that its damaged identity file no longer names"})


def claim_archive(identity: Path, archive: Path, places: Places, is_in_own_folder: bool = False) -> OSError | None:
    """Raises a 503 if it is another ledger's. One place in common is enough, so members can be moved one at a time.

    An archive inside a cluster's own folder came with it, even if the original is out of sight.
    Returns what kept the claim from being noted. The archive can be read all the same.
    """
    if rival := _rival(identity, places, is_in_own_folder):
        raise belongs_to(rival, archive / identity.name)
    word = _operators_word(identity) if places.seals else None
    if (failure := _note(identity, archive, places, is_proven=is_in_own_folder or bool(word))) or not word:
        return failure
    try:
        word.unlink(missing_ok=True)  # It must not speak for a later clone.
    except OSError:  # It is another account's, in a folder with the sticky bit.
        return _note(identity, archive, places, spent_word=_time_of(word))
    return None


def create_identity(identity: Path, archive: Path, places: Places) -> None:
    """In a folder with no scans, there are none to inherit."""
    is_new = not any(re.fullmatch("[0-9a-f]+", each.name) for each in identity.parent.iterdir())
    write_synced(identity, b"")
    sync_directory(identity.parent)
    if is_new:
        _note(identity, archive, places, is_proven=True)


def why_not_to_add(identity: Path, archive: Path, failure: OSError | None) -> str | None:
    """After a claim with that `failure`. In an archive with no owner, a copy of the cluster could become the first."""
    return _cannot_note(archive / identity.name, failure) if failure and not owner_of(identity) else None


def why_not_to_erase(
    identity: Path, archive: Path, places: Places, is_of_earlier_release: bool, failure: OSError | None = None
) -> str | None:
    """For the cluster that has just claimed the archive, with that `failure`."""
    if failure and failure.errno in _REFUSALS:  # The file is out of date, and the operator's word would count for ever.
        return _cannot_note(archive / identity.name, failure)
    if _operators_word(identity):  # A full archive cannot note it.
        return None
    owner = owner_of(identity)
    if is_of_earlier_release and (not owner or owner.is_inherited):
        doubt = "They are from an earlier release, and this cluster may be a copy of the one that archived them."
    elif not owner:
        doubt = "The identity file names no cluster, and cannot be written."
    elif (owner.seals and not places.seals) or (owner.mark and not places.mark):
        raise unavailable("The ledger has not said where it is yet.")
    elif _has_other_seals(owner, places):
        doubt = "The ledger and the stores are on other disks or machines than the archive has noted, as in a clone."
    elif _has_forked(owner, places):
        doubt = "The archive has been used by a clone of this cluster, or by the original of which this is one."
    else:
        return None
    return (
        f"{doubt} If no other cluster needs these scans, create the empty file {archive / _SOLE_OWNER_FILE}, or "
        f"{own_word(identity).name} if that folder has several identity files."
        + " If it is there from an earlier time, touch it."
        * bool(owner and owner.spent_words)
    )


def _cannot_note(identity: Path, failure: OSError) -> str:
    return (
        f"The stores cannot replace {identity}: {failure.strerror}. It keeps copies of a cluster out of its archive. "
        "Unless this cluster is such a copy, give the file to the stores' account, and let them write in its folder."
    )


def own_word(identity: Path) -> Path:
    """The operator's file that speaks for this identity alone."""
    return identity.with_name(identity.name.replace("identity", _SOLE_OWNER_FILE))


def _operators_word(identity: Path) -> Path | None:
    """Where unrelated clusters share the folder, the plain name would not say which of them is meant."""
    plain = identity.with_name(_SOLE_OWNER_FILE)
    if _is_unspent(plain, identity) and len(list(identity.parent.glob(_IDENTITIES))) == 1:
        return plain
    return word if _is_unspent(word := own_word(identity), identity) else None


def _is_unspent(word: Path, identity: Path) -> bool:
    if (time_ns := _time_of(word)) is None:
        return False
    return not (owner := owner_of(identity)) or time_ns not in owner.spent_words


def _time_of(word: Path) -> int | None:
    with contextlib.suppress(FileNotFoundError):
        return word.stat().st_mtime_ns
    return None


def refuse_second_identity(identity: Path, archive: Path, places: Places, is_in_own_folder: bool = False) -> None:
    """The file is named after the secret, so a copy with another one would get a file beside the original's."""
    for other in identity.parent.glob(_IDENTITIES):
        if rival := _rival(other, places, is_in_own_folder):
            raise unavailable(
                f"The archive {archive} belongs to {rival}. If this cluster's data is a copy of that one's, deleting a "
                f"scan would erase it for both, so copy the archive too. If it is not, create the empty file "
                f"{archive / identity.name}."
            )


def follow_move(archive: Path, places: Places) -> None:
    """Notes the ledger's present places, if the archive is already its own. Another may have had the same path."""
    for identity in archive.glob(_IDENTITIES):
        if (owner := owner_of(identity)) and owner.ledgers & places.paths and _share_a_seal(owner, places):
            _note(identity, archive, places)


def belongs_to(original: str, identity: Path) -> Problem:
    return unavailable(
        f"This cluster's data is a copy of {original}, and deleting a scan in one would erase it from the archive of "
        f"both. Copy {identity.parent} too, and use that. If this is such a copy already, or this cluster replaces the "
        f"other and that one is removed, empty the file {identity}."
    )


def _rival(identity: Path, places: Places, is_in_own_folder: bool) -> str | None:
    owner = owner_of(identity)
    if not owner or not owner.ledgers.isdisjoint(places.paths):
        return None
    originals = [Path(path) for path in owner.archive if exists(Path(path) / identity.name)]
    is_copy = all(_are_apart(identity.parent, each) for each in originals) if originals else is_in_own_folder
    return None if is_copy else min(owner.ledgers, default="another cluster")


def _are_apart(folder: Path, other: Path) -> bool:
    """Two mounts of one network file system need not agree on devices or inodes, but a new file shows in both."""
    if folder.samefile(other):
        return False
    try:
        with tempfile.NamedTemporaryFile(prefix=".probe-", dir=folder) as probe:
            return not exists(other / Path(probe.name).name)
    except OSError as error:
        if error.errno != errno.EROFS:
            raise
        return True  # Nothing can be erased from it.


def _share_a_seal(owner: Owner, places: Places) -> bool:
    return any(noted & present for noted in owner.seals.values() for present in places.seals.values())


def _has_other_seals(owner: Owner, places: Places) -> bool:
    return bool(owner.seals) and not _share_a_seal(owner, places)


def _has_forked(owner: Owner, places: Places) -> bool:
    if not (noted := owner.mark) or not places.mark:
        return False
    return noted.stamp > places.generations.get(noted.token, 0) and noted.loss_at >= places.mark.loss_at


def _noted(owner: Owner | None, archive: Path, places: Places, is_proven: bool, spent_word: int | None) -> Owner:
    """Places that it has already stay, since a store may not have heard from every member."""
    new = Owner({str(archive.absolute())}, places.paths, places.seals, not (owner or is_proven), places.mark)
    new.spent_words = {each for each in (spent_word, *(owner.spent_words if owner else ())) if each is not None}
    if not owner or owner.ledgers.isdisjoint(places.paths):  # The second is a copy of the archive.
        return new
    if owner.ledgers >= new.ledgers:
        new.ledgers = owner.ledgers
    is_stranger = _has_other_seals(owner, places) or _has_forked(owner, places)
    if is_stranger and not is_proven:
        new.seals, new.mark = owner.seals, owner.mark
    elif not is_stranger:
        staying = {name: seals for name, seals in owner.seals.items() if name in places.nodes or not places.nodes}
        new.seals = staying | places.seals  # A disk that has been retired may be given a copy of the cluster.
        marks = [mark for mark in (None if is_proven else owner.mark, places.mark) if mark]
        new.mark = max(marks, key=lambda mark: (mark.loss_at, mark.stamp), default=None)
    new.is_inherited = owner.is_inherited and not is_proven
    return new


def _note(
    identity: Path, archive: Path, places: Places, is_proven: bool = False, spent_word: int | None = None
) -> OSError | None:
    """Returns why the file is not up to date."""
    while (noted := _noted(owner := owner_of(identity), archive, places, is_proven, spent_word)) != owner:
        began = time.monotonic()
        try:
            if _swap(identity, owner, noted):
                break
        except OSError as error:
            # Its owner must be able to make room in a full archive. Nothing can be erased from a read-only one.
            if error.errno != errno.EROFS and owner and owner.ledgers.isdisjoint(places.paths):
                raise
            return error
        time.sleep(random.uniform(0, min(time.monotonic() - began, _LONGEST_BACK_OFF_S)))  # Both may have lost.
    return None


def _swap(identity: Path, old: Owner | None, new: Owner) -> bool:
    """Compare-and-swap, with no lock that a paused store could hold. Each writer removes the others' drafts."""
    drafts = identity.with_name(f".draft-{identity.name}")  # The archive's own folder may be slow to list.
    draft = drafts / secrets.token_hex(8)
    with contextlib.suppress(FileExistsError):
        drafts.mkdir()
    try:
        write_synced(draft, msgspec.msgpack.encode(new))
        if draft not in (found := {*drafts.iterdir()}) or owner_of(identity) != old:
            return False  # Losers that removed drafts would keep each other from ever winning.
        for other in found - {draft}:
            other.unlink(missing_ok=True)
        if owner_of(identity) != old:
            return False
        draft.replace(identity)
    except FileNotFoundError:
        return False
    finally:
        with contextlib.suppress(OSError):  # Another writer has a draft there.
            draft.unlink(missing_ok=True)
            drafts.rmdir()
    sync_directory(identity.parent)
    return True
