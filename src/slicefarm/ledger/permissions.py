"""What a store may change in the ledger: it adds the record of a frame to an open scan, and nothing else."""

import re

from slicefarm.ledger.protocol import Txn
from slicefarm.model.records import OPEN, ScanKeys
from slicefarm.model.roles import Role, forbidden

_FRAME_RECORD = re.compile(r"data/(?P<scan_id>[0-9a-f]+)/records/(projections|flats|darks)/[0-9]+")


def require_permitted(caller: Role, txn: Txn) -> None:
    if caller != "coordinator" and (txn.delete_prefixes or not all(_adds_a_frame(txn, key) for key in txn.put)):
        raise forbidden(caller, "change the ledger, except to add the record of a frame to an open scan")


def _adds_a_frame(txn: Txn, key: str) -> bool:
    if not (found := _FRAME_RECORD.fullmatch(key)):
        return False
    return txn.expect.get(key, b"") is None and txn.expect.get(ScanKeys(found["scan_id"]).open) == OPEN
