"""How a folder becomes the cluster's archive: it gets an identity file, and the ledger notes that file's name.

Nothing tells an empty folder from a mount point that lacks its mount, whose scans the mount would hide.
So a folder gets the file only on the operator's command, or if it is seen to hold the scans that were archived.
"""

from slicefarm.coordinator.term import Term

_SCANS_TO_KNOW_IT_BY = 21


async def claim_archive(term: Term, may_be_empty: bool) -> None:
    """Raises a 409 if the folder lacks most archived scans, and a 503 unless all running stores then see the file."""
    archived, stores = await _some_archived(term), term.stores
    tier = sorted(term.running_tier())
    if archived or may_be_empty:
        await stores.claim_archive(tier[0], archived)  # Always the same, or each would claim what it sees.
    for store in tier:
        await stores.list_archived_blobs(store, "0")
    if not term.farm.catalog.archive_identity:
        term.farm.upkeep.archive_claimed(stores.archive_identity)


async def _some_archived(term: Term) -> list[str]:
    scan_ids, indexes = list[str](), term.farm.catalog.indexes
    if indexes.pages("list", None) != indexes.pages("stored", None):
        async for _, header in term.history.shuffled("list"):
            scan_ids += [header.id] * header.in_archive
            if len(scan_ids) == _SCANS_TO_KNOW_IT_BY:
                break
    return scan_ids
