"""Whether what the ledger did without a node was done in that node's own cluster. No I/O.

The ledger of a trial on copied disks holds every real node's mark, and the trial's deletions too. What gives it away
is that it has changed scans in a generation which no real node remembers. So a node saves a generation's token before
its first call there, and the ledger keeps *notes* on each generation: that it has changed a scan, that it has served
a store, and that a node or a store has remembered it since. A note is a call under a name that no node can have, so
its stamp shows which generation made it.

`journal/wrong-ledger-disks.md` has the proof.
"""

import bisect
from collections.abc import Mapping

from slicefarm.ledger.lineage import Lineage
from slicefarm.ledger.protocol import Request, Txn
from slicefarm.model.records import HEADERS_PREFIX

Stamps = Mapping[str, int]
"""By caller, that of its last call."""

_CHANGED, _SERVED_A_STORE = "changed", "served a store"
_A_NODE_REMEMBERS, _A_STORE_REMEMBERS = "a node remembers", "a store remembers"


def note_before(txn: Txn, token: str) -> str | None:
    """Whatever begins, ends, moves or deletes a scan writes its header."""
    return _note(_CHANGED, token) if any(key.startswith(HEADERS_PREFIX) for key in txn.put) else None


def notes_due(request: Request, lineage: Lineage, stamps: Stamps) -> list[str]:
    """What must be noted before an admitted node is first served. It speaks for all that its admission has checked."""
    notes = [note for note in [_note(_SERVED_A_STORE, lineage.token)] if request.is_store and note not in stamps]
    if request.floor:
        own, *since = lineage.tokens[lineage.place_of(request.token) : -1]
        remembered = [own, *(token for token in since if _note(_CHANGED, token) in stamps)]
        for kind in [_A_NODE_REMEMBERS] + [_A_STORE_REMEMBERS] * request.is_store:
            known = _borne_out(kind, lineage, stamps)
            notes += [_note(kind, token) for token in remembered if token not in known]
    return notes


def doubt(
    request: Request, lineage: Lineage, stamps: Stamps, present: set[str], stores: Mapping[str, str | None]
) -> str | None:
    """Why a node cannot be admitted yet, although the ledger holds its mark.

    `present` has the other nodes that were served since this one began to ask. `stores` has each store's machine.
    """
    if not request.floor:
        return None
    known = max(lineage.place_of(token) or 0 for token in (request.token, request.admitted))
    missed = {token for token in lineage.tokens[known + 1 :] if _note(_CHANGED, token) in stamps}
    if missed and not (present and missed <= _borne_out(_A_NODE_REMEMBERS, lineage, stamps)):
        return "it has changed scans in a run that no running node remembers"
    # A coordinator may share the wrong disk, so a store takes its word only for what was done without any store.
    missed = {token for token in missed if _note(_SERVED_A_STORE, token) in stamps and request.is_store}
    machines = {stores[name] for name in present if name in stores}
    if missed and not (machines and missed <= _borne_out(_A_STORE_REMEMBERS, lineage, stamps)):
        return "it has changed scans in a run with other stores, and no running store remembers that"
    if stamps.get(request.caller, 0) > lineage.ancestors[known].last_stamp:
        # Its word stands against the ledger's, and one store may share the wrong disk too.
        others = {machine for machine in stores.values() if machine != request.machine}
        if len(others & machines) < min(len(others), 2 if len({*stores.values()}) > 2 else 1):
            return "it has served that name in a run which this node does not remember, and too few stores bear it out"
    return None


def _borne_out(kind: str, lineage: Lineage, stamps: Stamps) -> set[str]:
    """The generations that are real if the running one is. A note is worth only as much as the one that made it."""
    tokens, ends = lineage.tokens, [ancestor.last_stamp for ancestor in lineage.ancestors]
    real = {lineage.token}
    for token in reversed(tokens[:-1]):
        if (stamp := stamps.get(_note(kind, token))) and tokens[bisect.bisect_left(ends, stamp)] in real:
            real.add(token)
    return real


def _note(kind: str, token: str) -> str:
    return f"{kind}\0{token}"
