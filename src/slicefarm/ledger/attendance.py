"""Whether what the ledger did without a node was done in that node's own cluster. No I/O.

The ledger of a trial on copied disks holds every real node's mark, and the trial's deletions too. What gives it away
is that it has served nodes in a generation which no real node remembers. So a node saves a generation's token before
its first call there, and the ledger keeps two *notes* on each generation: that it has served a node, and that a node
which remembers it has been served by a later one. A note is a call under a name that no node can have.

`journal/wrong-ledger-disks.md` has the proof.
"""

from collections.abc import Mapping

from slicefarm.ledger.lineage import Lineage
from slicefarm.ledger.protocol import Request

Stamps = Mapping[str, int]
"""By caller, that of its last call."""


def notes_due(request: Request, lineage: Lineage, stamps: Stamps) -> list[str]:
    """What must be noted, in this order, before an admitted node is first served."""
    remembered = lineage.tokens[lineage.place_of(request.token) : -1] if request.floor else []
    notes = [_served(lineage.token), *(_remembered(token) for token in remembered if _served(token) in stamps)]
    return [note for note in notes if note not in stamps]


def doubt(
    request: Request, lineage: Lineage, stamps: Stamps, present: set[str], stores: Mapping[str, str | None]
) -> str | None:
    """Why a node cannot be admitted yet, although the ledger holds its mark.

    `present` has the other nodes that were served since this one began to ask. `stores` has each store's machine.
    """
    if not request.floor:
        return None
    known = max(lineage.place_of(token) or 0 for token in (request.token, request.admitted))
    if any(_served(token) in stamps and _remembered(token) not in stamps for token in lineage.tokens[known + 1 : -1]):
        return "it has served nodes in a run that none of those here remembers"
    if stamps.get(request.caller, 0) > lineage.ancestors[known].last_stamp:
        # Its word stands against the ledger's. The ledger may share a wrong disk with coordinators and with a store.
        others = {machine for machine in stores.values() if machine != request.machine}
        needed = min(len(others), 2 if len({*stores.values()}) > 2 else 1)
        if len(others & {stores[name] for name in present if name in stores}) < needed:
            return "it has served that name in a run which this node does not remember, and too few stores bear it out"
    if _served(lineage.token) in stamps and not present:
        return "none of the nodes that it has served since it started is calling"
    return None


def _served(token: str) -> str:
    return f"served\0{token}"


def _remembered(token: str) -> str:
    return f"remembered\0{token}"
