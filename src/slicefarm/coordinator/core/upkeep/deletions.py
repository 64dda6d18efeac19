"""When the stores that attended a deletion may speak for those that did not. See `model/moments.py`."""

from collections.abc import Set

from slicefarm.model.membership import Membership


def speak_for_a_machine(members: Membership, attended: Set[str]) -> bool:
    """Even if all these are a trial's, only one real machine erases, and everything has a copy on a second."""
    tier = set(members.in_zone("tier"))
    return members.machines(tier - attended) <= 1 < members.machines(tier & attended)


def speak_for_the_archive(members: Membership, attended: Set[str]) -> bool:
    """It has the only copies. If every store is a trial's, its identity file keeps them out."""
    return attended >= set(members.in_zone("tier"))
