"""What a store may change in the ledger: it adds the record of a frame to an open scan, and nothing else."""

from slicefarm.ledger.protocol import Txn
from slicefarm.model.record_set import scan_with_frames_at
from slicefarm.model.records import OPEN, ScanKeys
from slicefarm.model.roles import Role, forbidden
from slicefarm.model.segments import outer_id


def require_permitted(caller: Role, txn: Txn) -> None:
    if caller != "coordinator" and (txn.put or txn.delete_prefixes or not _only_adds_frames(txn)):
        raise forbidden(caller, "change the ledger, except to add the record of a frame to an open scan")


def _only_adds_frames(txn: Txn) -> bool:
    scan_ids = {scan_with_frames_at(key, entries) for key, entries in txn.add.items()}
    return all(
        scan_id and (txn.expect.get(ScanKeys(outer_id(scan_id)).open) or b"").startswith(OPEN) for scan_id in scan_ids
    )
