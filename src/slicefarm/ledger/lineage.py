"""Which history a copy of the ledger belongs to. No I/O.

A *generation* is one etcd cluster, or one run of the SQLite node. It draws a random *token*, and continues one copy of
an earlier generation. Counts order what was written under one token, but a restore or a trial counts the same numbers
again. So each copy lists its ancestors, and how much of each it took over.
"""

from collections.abc import Iterable
from typing import NamedTuple, Protocol

import msgspec

LEGACY = "~"
"""Releases up to 0.7.0 drew no tokens. Their generations go by this one, followed by etcd's cluster id if known."""
BEYOND_ALL_STAMPS = 1 << 62


class Rank(NamedTuple):
    """Orders the copies of one history of an etcd ledger by age."""

    generation: int
    """Counts the etcd clusters that have held this ledger."""
    writes: int


VOUCHING = Rank(0, 0)
"""The rank of a disk that was cleared while all other voters held everything. It is empty, but no loss."""


class Ancestor(msgspec.Struct, frozen=True, array_like=True):
    """A generation, as far as the next one took it over."""

    token: str
    last_stamp: int
    rank: Rank | None = None
    """SQLite has none."""
    voters: tuple[str, ...] = ()
    """Its last ones. Each had to follow the next generation before that could open."""
    unused: str = ""
    """0.8.0 saved a value here."""
    is_put_back: bool = False
    """It was taken over from disks that had been put back from a copy, so it may have gone on for longer."""


class Lineage(msgspec.Struct, frozen=True):
    token: str = LEGACY
    ancestors: tuple[Ancestor, ...] = ()
    """The oldest first."""

    @property
    def tokens(self) -> list[str]:
        """Its ancestors', and then its own."""
        return [*(each.token for each in self.ancestors), self.token]

    def place_of(self, token: str) -> int | None:
        """Among `tokens`."""
        return max((place for place, each in enumerate(self.tokens) if _is_same(each, token)), default=None)

    def continued(self, token: str, last_stamp: int, rank: Rank | None = None, voters: Iterable[str] = ()) -> "Lineage":
        return Lineage(token, (*self.ancestors, Ancestor(self.token, last_stamp, rank, tuple(voters))))

    def from_disks_put_back(self) -> "Lineage":
        """The same, with a note on the generation that this one continues."""
        last = [msgspec.structs.replace(each, is_put_back=True) for each in self.ancestors[-1:]]
        return msgspec.structs.replace(self, ancestors=(*self.ancestors[:-1], *last))

    def last_stamps(self) -> dict[str, int]:
        """By token, how much it holds of each generation."""
        return {each.token: each.last_stamp for each in self.ancestors} | {self.token: BEYOND_ALL_STAMPS}

    def ancestor(self, token: str) -> Ancestor | None:
        return next((each for each in reversed(self.ancestors) if _is_same(each.token, token)), None)


class Copy(Protocol):
    @property
    def rank(self) -> Rank | None: ...

    @property
    def lineage(self) -> Lineage: ...


def contains(copy: Copy, other: Copy) -> bool:
    """Whether every write in `other` is in `copy`: see `is_guess`. A vouching disk is its generation's start."""
    token = other.lineage.token
    if other.rank is None or (other.rank, token) == (VOUCHING, LEGACY):
        return True
    ancestor = copy.lineage.ancestor(token)
    held = copy.rank if _is_same(copy.lineage.token, token) else ancestor.rank if ancestor else None
    return held is not None and held >= other.rank and other.rank.generation in (0, held.generation)


def is_guess(copy: Copy, other: Copy) -> bool:
    """Whether `contains` has only counts to go by. A copy that an earlier release salvaged names no cluster."""
    token = other.lineage.token
    match = copy.lineage.ancestor(token) or copy.lineage
    return other.rank not in (None, VOUCHING) and LEGACY in (token, match.token)


def may_descend(copy: Copy, other: Copy) -> bool:
    """Whether `other` could be one of the ancestors that a release without tokens did not record."""
    first = copy.lineage.ancestors[0] if copy.lineage.ancestors else Ancestor(copy.lineage.token, 0, copy.rank)
    are_legacy = first.token.startswith(LEGACY) and other.lineage.token.startswith(LEGACY)
    return bool(are_legacy and first.rank and other.rank and other.rank.generation < first.rank.generation)


def _is_same(token: str, other: str) -> bool:
    return token == other or (LEGACY in (token, other) and token.startswith(LEGACY) and other.startswith(LEGACY))
