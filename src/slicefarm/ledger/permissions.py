"""What a store may change in the ledger: it records an open scan's frames, with their acquisition, and nothing else."""

from slicefarm.ledger.protocol import Txn
from slicefarm.model.acquisitions import MOST_CHARACTERS
from slicefarm.model.record_set import scan_with_frames_at
from slicefarm.model.records import OPEN, ScanKeys
from slicefarm.model.roles import Role, forbidden
from slicefarm.model.segments import outer_id

_MOST_NAME_BYTES = 4 * MOST_CHARACTERS


def require_permitted(caller: Role, txn: Txn) -> None:
    if caller != "coordinator" and (txn.delete_prefixes or txn.put or not _only_adds_frames(txn)):
        raise forbidden(caller, "change the ledger, except to add the record of a frame to an open scan")


def _only_adds_frames(txn: Txn) -> bool:
    scan_ids = {scan_with_frames_at(key, entries) for key, entries in txn.add.items()}
    scans = [ScanKeys(outer_id(scan_id)) for scan_id in scan_ids if scan_id]
    are_open = None not in scan_ids and all((txn.expect.get(keys.open) or b"").startswith(OPEN) for keys in scans)
    bindings = {keys.acquisition for keys in scans}
    return are_open and all(key in bindings and len(name) <= _MOST_NAME_BYTES for key, name in txn.claim.items())
