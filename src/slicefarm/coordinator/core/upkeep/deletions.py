"""When the stores that attended a deletion may speak for those that did not. See `model/moments.py`."""

from collections.abc import Set

from slicefarm.model.labels import Tombstone
from slicefarm.model.membership import Membership
from slicefarm.model.records import Header


def speak_for_a_machine(members: Membership, attended: Set[str]) -> bool:
    """Even if all these are a trial's, only one real machine erases, and everything has a copy on a second."""
    tier = set(members.in_zone("tier"))
    return members.machines(tier - attended) <= 1 < members.machines(tier & attended)


def speak_for_the_archive(members: Membership, attended: Set[str]) -> bool:
    """It has the only copies. If every store is a trial's, its identity file keeps them out."""
    return attended >= set(members.in_zone("tier"))


def inherited(members: Membership, name: str, deleted: Header, witnesses: Set[str]) -> Tombstone:
    """For a disk that has neither the scan nor a tombstone of it. With the moment, it vouches while it lacks the scan.

    That lets no second real machine erase: one that erased on others' word has a tombstone without the moment.
    It never speaks for the archive, since no store has an archived scan.
    """
    is_proven = members.machines(witnesses) >= 2
    return Tombstone(deleted.id, name, None, deleted.deleted_at if is_proven else None)
