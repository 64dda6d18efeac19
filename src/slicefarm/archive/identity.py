"""Which ledger an archive belongs to, as its identity file says.

A copy of a cluster's data names the same folders in the archive as its original, so deleting a scan in one would erase
it for both. The copy's ledger is in other places, though. The first cluster to use the file notes its places there.
Another may take the file over only in what is shown to be a copy of the archive.

That is enough to read and to add. Erasing takes more: a clone has the same places, and an archive of an earlier release
may have been claimed by the copy. A clone has other *seals*, or else a ledger that lacks the *mark* which the original
has left in the file since. Where such a copy is not ruled out, erasing waits for the operator's word.
"""

import errno
import random
import re
import time
from collections import Counter

import msgspec

from slicefarm.archive.objects import Archive
from slicefarm.blobs.protocol import SCAN_ID_PATTERN
from slicefarm.ledger.places import Mark, Places, Seals
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.moments import LedgerMoment, has_attended

_LONGEST_BACK_OFF_S, _MOST_TRIES = 1.0, 20
_REFUSALS = {errno.EPERM, errno.EACCES, errno.EROFS}
_SOLE_OWNER_FILE = "sole-owner"
"""An operator creates it in the archive to say that no copy of this cluster needs the scans there."""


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
    attended: dict[str, int] = {}
    """By generation, the stamp from which the store that first used the archive in it had been served."""


class Identity:
    """One cluster's file in an archive. Unrelated clusters that share the archive have one each."""

    def __init__(self, archive: Archive, name: str) -> None:
        self.archive, self.name, self._shown = archive, name, f"{archive.location}/{name}"
        self.own_word = name.replace("identity", _SOLE_OWNER_FILE)
        """The operator's file that speaks for this identity alone."""
        self._failure: OSError | None = None
        """What kept the last claim from being noted. The archive can be read all the same."""

    def is_there(self) -> bool:
        return self.archive.modified_ns(self.name) is not None

    def owner(self) -> Owner | None:
        return _owner_in(self.archive.get(self.name))

    def create(self, places: Places) -> None:
        """In an archive with no scans, there are none to inherit."""
        is_new = not any(re.fullmatch(SCAN_ID_PATTERN, name) for name in self.archive.names())
        self.archive.put(self.name, b"")
        self.archive.sync("")
        if is_new:
            self.note(places, is_proven=True)

    def claim(self, places: Places, is_in_own_folder: bool = False) -> None:
        """Raises a 503 if it is another ledger's. One place in common is enough, so members can move one at a time.

        An archive inside a cluster's own folder came with it, even if the original is out of sight.
        """
        if rival := self._rival(places, is_in_own_folder):
            raise self.belongs_to(rival)
        word = self._operators_word() if places.seals else None
        self._failure = self.note(places, is_proven=is_in_own_folder or bool(word))
        if word and not self._failure:
            try:
                self.archive.delete(word)  # It must not speak for a later clone.
            except OSError:  # It is another account's, in a folder with the sticky bit.
                self._failure = self.note(places, spent_word=self.archive.modified_ns(word))

    def refuse_to_be_second(self, places: Places, is_in_own_folder: bool = False) -> None:
        """The file is named after the secret, so a copy with another one would get a file beside the original's."""
        for other in identities_in(self.archive):
            if rival := other._rival(places, is_in_own_folder):
                raise unavailable(
                    f"The archive {self.archive.location} belongs to {rival}. If this cluster's data is a copy of that "
                    "one's, deleting a scan would erase it for both, so copy the archive too. If it is not, create the "
                    f"empty file {self._shown}."
                )

    def belongs_to(self, original: str) -> Problem:
        return unavailable(
            f"This cluster's data is a copy of {original}, and deleting a scan in one would erase it from the archive "
            f"of both. Copy {self.archive.location} too, and use that. If this is such a copy already, or this cluster "
            f"replaces the other and that one is removed, empty the file {self._shown}."
        )

    def why_not_to_add(self) -> str | None:
        """After a claim. In an archive with no owner, a copy of the cluster could become the first."""
        return self._cannot_note(self._failure) if self._failure and not self.owner() else None

    def why_not_to_erase(self, places: Places, is_of_earlier_release: bool) -> str | None:
        """After a claim."""
        if self._failure and self._failure.errno in _REFUSALS:
            return self._cannot_note(self._failure)  # It is out of date, and the operator's word would count for ever.
        if self._operators_word():  # A full archive cannot note it.
            return None
        owner = self.owner()
        if is_of_earlier_release and (not owner or owner.is_inherited):
            doubt = "They are from an earlier release, and this cluster may be a copy of the one that archived them."
        elif not owner:
            doubt = "The identity file names no cluster, and cannot be written."
        elif (owner.seals and not places.seals) or (owner.mark and not places.mark):
            raise unavailable("The ledger has not said where it is yet.")
        elif _has_other_seals(owner, places):
            doubt = (
                "The ledger and the stores are on other disks or machines than the archive has noted, as in a clone."
            )
        elif _has_forked(owner, places):
            doubt = "The archive has been used by a clone of this cluster, or by the original of which this is one."
        else:
            return None
        return (
            f"{doubt} If no other cluster needs these scans, create the empty file "
            f"{self.archive.location}/{_SOLE_OWNER_FILE}, or {self.own_word} if that folder has several identity files."
        ) + " If it is there from an earlier time, touch it." * bool(owner and owner.spent_words)

    def has_attended(self, moment: LedgerMoment | None, places: Places) -> bool:
        """After a claim, which a full archive cannot note."""
        return has_attended(places.attending | (owner.attended if (owner := self.owner()) else {}), moment)

    def note(self, places: Places, is_proven: bool = False, spent_word: int | None = None) -> OSError | None:
        """Returns why the file is not up to date."""
        tries = Counter[bytes]()  # By the file's content, since losing to another store is no fault of the archive.
        while True:
            owner, began = _owner_in(content := self.archive.get(self.name)), time.monotonic()
            noted = _noted(owner, self.archive.location, places, is_proven, spent_word)
            try:
                if noted == owner or self.archive.put_if(self.name, content, msgspec.msgpack.encode(noted)):
                    return None
                tries[content] += 1
                if tries[content] == _MOST_TRIES:
                    raise OSError(errno.EPERM, "Every attempt to replace it was turned down")
            except OSError as error:
                # Its owner must be able to make room in a full archive. Nothing can be erased from a read-only one.
                if error.errno != errno.EROFS and owner and owner.ledgers.isdisjoint(places.paths):
                    raise
                return error
            time.sleep(random.uniform(0, min(time.monotonic() - began, _LONGEST_BACK_OFF_S)))  # Both may have lost.

    def _rival(self, places: Places, is_in_own_folder: bool) -> str | None:
        owner = self.owner()
        if not owner or not owner.ledgers.isdisjoint(places.paths):
            return None
        answers = {self.archive.is_copy_of(location, self.name) for location in owner.archive} - {None}
        is_copy = all(answers) if answers else is_in_own_folder
        return None if is_copy else min(owner.ledgers, default="another cluster")

    def _operators_word(self) -> str | None:
        """Where unrelated clusters share the archive, the plain name would not say which of them is meant."""
        if self._is_unspent(_SOLE_OWNER_FILE) and len(identities_in(self.archive)) == 1:
            return _SOLE_OWNER_FILE
        return self.own_word if self._is_unspent(self.own_word) else None

    def _is_unspent(self, word: str) -> bool:
        if (time_ns := self.archive.modified_ns(word)) is None:
            return False
        return not (owner := self.owner()) or time_ns not in owner.spent_words

    def _cannot_note(self, failure: OSError) -> str:
        return (
            f"The stores cannot replace {self._shown}: {failure.strerror}. It keeps copies of a cluster out of its "
            "archive. Unless this cluster is such a copy, give the file to the stores' account, and let them write in "
            "its folder."
        )


def identities_in(archive: Archive) -> list[Identity]:
    return [Identity(archive, name) for name in archive.names() if name.startswith("identity-")]


def follow_move(archive: Archive, places: Places) -> None:
    """Notes the ledger's present places, if the archive is already its own. Another may have had the same path."""
    for identity in identities_in(archive):
        if (owner := identity.owner()) and owner.ledgers & places.paths and _share_a_seal(owner, places):
            identity.note(places)


def _owner_in(content: bytes) -> Owner | None:
    """None if the file names no ledger. `up` of 0.6.0 noted two inodes and its folder there."""
    if not content.strip() or re.match(rb"\d+ \d+ ", content):
        return None
    try:
        return msgspec.msgpack.decode(content, type=Owner)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return Owner(set(), {"a cluster that its damaged identity file no longer names"})


def _share_a_seal(owner: Owner, places: Places) -> bool:
    return any(noted & present for noted in owner.seals.values() for present in places.seals.values())


def _has_other_seals(owner: Owner, places: Places) -> bool:
    return bool(owner.seals) and not _share_a_seal(owner, places)


def _has_forked(owner: Owner, places: Places) -> bool:
    if not (noted := owner.mark) or not places.mark:
        return False
    return noted.stamp > places.generations.get(noted.token, 0) and noted.loss_at >= places.mark.loss_at


def _noted(owner: Owner | None, location: str, places: Places, is_proven: bool, spent_word: int | None) -> Owner:
    """Places that it has already stay, since a store may not have heard from every member."""
    new = Owner({location}, places.paths, places.seals, not (owner or is_proven), places.mark)
    new.spent_words = {each for each in (spent_word, *(owner.spent_words if owner else ())) if each is not None}
    new.attended = places.attending | (owner.attended if owner else {})
    if not owner or owner.ledgers.isdisjoint(places.paths):  # The second is a copy of the archive.
        return new
    if owner.ledgers >= new.ledgers:
        new.ledgers = owner.ledgers
    is_stranger = _has_other_seals(owner, places) or _has_forked(owner, places)
    if is_stranger and not is_proven:
        new.seals, new.mark, new.attended = owner.seals, owner.mark, owner.attended
    elif not is_stranger:
        staying = {name: seals for name, seals in owner.seals.items() if name in places.nodes or not places.nodes}
        new.seals = staying | places.seals  # A disk that has been retired may be given a copy of the cluster.
        marks = [mark for mark in (None if is_proven else owner.mark, places.mark) if mark]
        new.mark = max(marks, key=lambda mark: (mark.loss_at, mark.stamp), default=None)
    new.is_inherited = owner.is_inherited and not is_proven
    return new
