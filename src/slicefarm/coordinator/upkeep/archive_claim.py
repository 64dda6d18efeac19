"""How a folder becomes the cluster's archive: it gets an identity file, and the ledger notes that file's name.

Nothing tells an empty folder from a mount point that lacks its mount, whose scans the mount would hide.
So a folder gets the file only on the operator's command, or if it is seen to hold the scans that were archived.
"""

import contextlib
import secrets

from slicefarm.blobs.protocol import ArchiveProbe
from slicefarm.coordinator.core.upkeep.archiving import require_archive
from slicefarm.coordinator.term import Term
from slicefarm.model.errors import Problem, unavailable

_SCANS_TO_KNOW_IT_BY = 21


async def begin_archive(term: Term, is_redundant: bool) -> None:
    """On the operator's command. It leaves nothing behind unless all running stores see one and the same folder."""
    require_archive(term.farm.config)
    if term.farm.fleet.members.machines(tier := sorted(term.running_tier())) < 2:
        raise unavailable("No second machine can check the archive just now.")
    name, stores = f".probe-{secrets.token_hex(8)}", term.stores
    try:
        await stores.probe_archive(tier[0], ArchiveProbe(name, "put"))
        apart = [store for store in tier if not await stores.probe_archive(store, ArchiveProbe(name, "find"))]
    finally:
        with contextlib.suppress(Problem):
            await stores.probe_archive(tier[0], ArchiveProbe(name, "delete"))
    if apart:
        detail = f"{tier[0]} sees another folder at archive_dir than {', '.join(apart)}. Mount the archive on all."
        raise Problem(409, "conflict", detail)
    if not (is_redundant or term.farm.catalog.archive_identity or term.farm.catalog.indexes.archived):
        await _refuse_one_disk(term, tier)
    await claim_archive(term, begun_by=tier[0])


async def _refuse_one_disk(term: Term, tier: list[str]) -> None:
    """Unless the stores share one disk too, as under `up`. They are on one machine if the archive is local to all."""
    seen = {store: await term.stores.archive_disks(store) for store in tier}
    hosts = [store for store in tier if seen[store].is_on_one]
    if hosts and len({*seen.values()}) > 1:
        detail = (
            f"Both copies in the archive would be on one file system, on the machine of {hosts[0]}, and the stores "
            "erase theirs. Mount another at second-copies/ within it. If it outlasts the loss of a disk, as a RAID "
            "does, say so with --redundant."
        )
        raise Problem(409, "conflict", detail)


async def claim_archive(term: Term, begun_by: str = "") -> None:
    """Raises a 409 if the folder lacks most archived scans, and a 503 unless all running stores then see the file."""
    archived, stores = await _some_archived(term), term.stores
    tier = sorted(term.running_tier())
    if archived or begun_by:
        await stores.claim_archive(begun_by or tier[0], archived)  # Always the same, or each would claim what it sees.
    for store in tier:
        await stores.list_archived_blobs(store, "0")
    if not term.farm.catalog.archive_identity:
        term.farm.upkeep.archive_claimed(stores.archive_identity)


async def _some_archived(term: Term) -> list[str]:
    scan_ids = list[str]()
    if term.farm.catalog.indexes.archived:
        async for _, header in term.history.shuffled("list"):
            scan_ids += [header.id] * header.in_archive
            if len(scan_ids) == _SCANS_TO_KNOW_IT_BY:
                break
    return scan_ids
