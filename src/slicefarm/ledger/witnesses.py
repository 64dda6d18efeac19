"""Which nodes a ledger must hear after a restart, to be sure that it was not reverted to a snapshot. No I/O.

Every node that it serves is a *witness*. One that stays away while others are served is *excused*, so that a dead node
holds up no later restart. If it comes back, the ledger notes that, and serves it only once a witness has seen the note.
So whichever state the ledger is reverted to, a witness of that state has a mark beyond it, or no node has.

A note is a call under a name that no node can have. `journal/ledger-snapshots.md` has the proof.
"""

import math
from collections import Counter
from collections.abc import Iterable

from slicefarm.ledger.attendance import Stamps
from slicefarm.ledger.lineage import Lineage
from slicefarm.ledger.protocol import ACCEPTER, EXCUSED

_BACK, _READS = "back\0", "reads\0"
_KEPT = "witnesses\0"
"""Each generation that keeps witnesses notes that."""
_ROUND_S = 1.0
_SILENT_ROUNDS = 5
"""They pass only while a node is served, so a ledger that pauses excuses nobody."""
_STILL_A_WITNESS_S = 3.0
"""No member can have excused a node so soon after a call."""


class Witnesses:
    """What one member knows of them in one generation, beyond the stamps. etcd gives none for a read."""

    def __init__(self) -> None:
        self._served_at, self._given = dict[str, float](), Counter[str]()
        self._at_last_round, self._silent_rounds = dict[str, int](), Counter[str]()
        self._round_at, self._first_given = -math.inf, 0

    def served(self, name: str, asked_at: float, stamp: int) -> None:
        self._served_at[name], self._given[name] = asked_at, max(self._given[name], stamp)
        self._first_given = self._first_given or stamp

    def is_surely_one(self, name: str, now: float) -> bool:
        return now - self._served_at.get(name, -math.inf) < _STILL_A_WITNESS_S

    def begins_round(self, now: float) -> bool:
        if is_due := now - self._round_at >= _ROUND_S:
            self._round_at = now
        return is_due

    def excuses_due(self, names: Iterable[str], stamps: Stamps) -> list[str]:
        """The notes that end a round."""
        notes = [_KEPT] * (stamps.get(_KEPT, 0) < self._first_given)
        for name in names:
            last = max(stamps.get(kind + name, 0) for kind in ("", _BACK, _READS))
            self._silent_rounds[name] = self._silent_rounds[name] + 1 if self._at_last_round.get(name) == last else 0
            self._at_last_round[name] = last
            if _is_excused(name, stamps):
                self._served_at.pop(name, None)
            elif self._silent_rounds[name] >= _SILENT_ROUNDS // 2 and self._given[name] > last:
                notes.append(_READS + name)  # The other members cannot tell.
            elif self._silent_rounds[name] >= _SILENT_ROUNDS and not self.is_surely_one(name, self._round_at):
                notes.append(EXCUSED + name)
        return notes

    def awaited_for(self, name: str, others: Iterable[str], stamps: Stamps) -> list[str]:
        """The witnesses of which one must see that this node is back, before it is served."""
        given = {each: max(stamps.get(each, 0), self._given[each]) for each in (name, *others)}
        if max(given.values()) >= stamps.get(_BACK + name, 0):
            return []
        return [
            each
            for each, stamp in given.items()
            if is_witness(each, stamps) and stamp >= max(stamps.get(_BACK + each, 0), stamps.get(ACCEPTER, 0))
        ]


def were_kept(last_call: int, lineage: Lineage, stamps: Stamps) -> bool:
    """By the generation that served this call. 0.9.0 excused nobody."""
    return _KEPT in stamps and not any(stamps[_KEPT] <= each.last_stamp < last_call for each in lineage.ancestors)


def is_witness(name: str, stamps: Stamps) -> bool:
    return max(stamps.get(name, 0), stamps.get(_BACK + name, 0)) > stamps.get(EXCUSED + name, 0)


def note_of_return(name: str, stamps: Stamps) -> str | None:
    return _BACK + name if _is_excused(name, stamps) else None


def _is_excused(name: str, stamps: Stamps) -> bool:
    return EXCUSED + name in stamps and not is_witness(name, stamps)
