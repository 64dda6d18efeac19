"""Gives each store the tombstones that it lacks, so that deletions outlast the disks that took part in them."""

import asyncio
import logging
from typing import NoReturn

from slicefarm.coordinator.broadcast import Broadcast
from slicefarm.coordinator.core.upkeep.deletions import inherited
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.revocations import share_revocations
from slicefarm.model.labels import Tombstone
from slicefarm.model.records import HEADERS_PREFIX
from slicefarm.model.segments import is_inner, outer_id
from slicefarm.net.complaints import Complaints

log = logging.getLogger(__name__)

_LOOK_S, _RETRY_S = 0.25, 15.0


async def learn_of_later_deletions(term: Term) -> None:
    """Before any audit, which would call those scans lost. Only a rebuild may act on them."""
    if (indexes := term.farm.catalog.indexes).feed_start and not indexes.is_rebuilt:
        listed, _ = await Broadcast(term.farm.fleet).ask("list its tombstones", term.stores.list_tombstones)
        term.farm.losses.buried = {each.scan_id for some in listed.values() for each in some}


async def keep_spreading_tombstones(term: Term) -> NoReturn:
    """Whenever a store has started or come back, since its disk may be new."""
    fleet, complaints, served = term.farm.fleet, Complaints(log), set[str]()
    pause_s = _LOOK_S
    while True:
        boots = {store.report.boot for store in fleet.stores.values() if store.report and not store.lost}
        if not boots <= served:
            with complaints.noting("Cannot give the stores their tombstones just now", Exception):
                served = boots if all([await share_revocations(term), await spread_tombstones(term)]) else served
        served &= boots
        await asyncio.sleep(pause_s := _LOOK_S if boots == served else min(2 * pause_s, _RETRY_S))


async def spread_tombstones(term: Term) -> bool:
    """False if a store did not answer. Folders are listed first, since a tombstone is written before they go."""
    stores, broadcast, complaints = term.stores, Broadcast(term.farm.fleet), Complaints(log)
    if not (deleted := term.farm.catalog.indexes.count("deleted")):
        return True
    folders, all_listed = await broadcast.ask("list its scans", stores.list_scans)
    listed, all_told = await broadcast.ask("list its tombstones", stores.list_tombstones)
    if not (all_listed and all_told and folders.keys() == listed.keys()):
        return False
    had = {store: set(some) for store, some in listed.items()}
    known = {store: {each.scan_id for each in some} for store, some in had.items()}
    passed = {store: ids.union(map(outer_id, folders[store])) for store, ids in known.items() if len(ids) != deleted}
    if not passed:
        return True
    async for name, header in term.history.indexed(HEADERS_PREFIX):
        if header.phase == "deleted" and not is_inner(header.id):
            dated = Tombstone(header.id, name, header.deleted_at), Tombstone(header.id, name, None, header.deleted_at)
            witnesses = {store for store in had if not had[store].isdisjoint(dated)}
            for store in [store for store, ids in passed.items() if header.id not in ids]:
                ids = passed.pop(store)
                with complaints.noting(f"Store {store} takes no tombstones"):  # Its disk may be read-only.
                    await stores.bury(store, inherited(stores.members, name, header, witnesses))
                    passed[store] = ids
    return True
