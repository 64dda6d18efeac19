"""What a store may change in the ledger: it records an open scan's frames and refusals, and nothing else."""

from slicefarm.ledger.protocol import Txn
from slicefarm.model.joining import NOTED_REFUSALS
from slicefarm.model.record_set import scan_with_frames_at
from slicefarm.model.records import OPEN, ScanKeys
from slicefarm.model.roles import Role, forbidden
from slicefarm.model.segments import outer_id

_MOST_NOTE_BYTES = 512


def require_permitted(caller: Role, txn: Txn) -> None:
    if caller != "coordinator" and (txn.delete_prefixes or not (_only_adds_frames(txn) and _only_notes_refusals(txn))):
        raise forbidden(caller, "change the ledger, except to add the record of a frame to an open scan")


def _only_notes_refusals(txn: Txn) -> bool:
    def is_note(key: str, value: bytes) -> bool:
        keys = ScanKeys(key.partition("/")[2].partition("/")[0])
        has_a_place = key in (f"{keys.refused}{place}" for place in range(NOTED_REFUSALS))
        return has_a_place and len(value) <= _MOST_NOTE_BYTES and txn.expect.get(keys.open) == OPEN

    return all(is_note(*each) for each in txn.put.items())


def _only_adds_frames(txn: Txn) -> bool:
    scan_ids = {scan_with_frames_at(key, entries) for key, entries in txn.add.items()}
    return all(
        scan_id and (txn.expect.get(ScanKeys(outer_id(scan_id)).open) or b"").startswith(OPEN) for scan_id in scan_ids
    )
