"""Which frames in a scan's folders a ledger may record, if it has lost their records."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping

from slicefarm.model.records import Record, blob_name, blob_slot
from slicefarm.model.scan import FRAME_KINDS

_Told = Iterable[Mapping[str, Record]]


def frames_among(
    holders: Mapping[str, list[str]], damaged: Collection[str], angles: _Told | None, winners: _Told
) -> tuple[dict[str, Record], set[str]]:
    """Returns the records, and the slots that stay in doubt. `angles` is None unless they are measured.

    A frame with no rival may never have been acknowledged. Its sender then knows no outcome, so either is right.
    """
    candidates, measured = defaultdict[str, set[tuple[str, float | None]]](set), _by_slot(angles or ())
    for blob in (blob for blob in (*holders, *damaged) if blob.startswith(FRAME_KINDS)):
        slot, digest = blob_slot(blob), blob.rpartition(".")[2]
        needs_angle = angles is not None and slot.startswith("projections/")
        candidates[slot] |= {it for it in measured[slot] if it[0] == digest} if needs_angle else {(digest, None)}
    candidates |= _by_slot(winners)
    records = {
        slot: Record(digest, tuple(holders[blob]), angle_deg=angle_deg)
        for slot, some in candidates.items()
        for digest, angle_deg in some
        if len(some) == 1 and (blob := blob_name(slot, digest)) in holders
    }
    return records, candidates.keys() - records.keys()


def _by_slot(told: _Told) -> defaultdict[str, set[tuple[str, float | None]]]:
    found = defaultdict[str, set[tuple[str, float | None]]](set)
    for records in told:
        for slot, record in records.items():
            found[slot].add((record.digest, record.angle_deg))
    return found
