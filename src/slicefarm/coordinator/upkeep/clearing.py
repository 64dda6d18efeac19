"""A scan that is running in a restored ledger may have ended after the backup.

Workers would publish its slices anew, in another order. So it gets no leases until the stores and the archive have
shown that they have no fuller manifest of it. If they have, it waits for the rebuild. If they only have more of its
publications, it gets those first.
"""

import asyncio
import logging
from typing import NoReturn

from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.archiving import how_far
from slicefarm.coordinator.salvage import manifests_among
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.declarer import end_as_declared, read_declaration
from slicefarm.coordinator.upkeep.publications import stores_know_more
from slicefarm.coordinator.upkeep.rebuilder import catch_up
from slicefarm.net.complaints import Complaints

_EVERY_S = 0.5


async def keep_clearing(term: Term) -> NoReturn:
    staffing, complaints = term.farm.staffing, Complaints(logging.getLogger(__name__))
    while True:
        await asyncio.sleep(_EVERY_S)
        for scan in [scan for scan in term.farm.catalog.active() if staffing.may_have_ended(scan)]:
            with complaints.noting(f"Cannot tell whether {scan.name!r} ended before the restore", Exception):
                if await _never_ended(term, scan):
                    declaration = await read_declaration(term, scan.id, await term.salvage.listings(scan.header))
                    if declaration and declaration.is_mixed:
                        term.farm.upkeep.found_mixed(scan)
                    if isinstance(scan, Series):
                        await end_as_declared(term, scan, declaration)
                    if await stores_know_more(term, scan):
                        for each in (*scan.sources, scan):
                            await catch_up(term, each)
                    staffing.scan_cleared(scan)


async def _never_ended(term: Term, scan: Stored) -> bool:
    """Or not in a way that a rebuild could bring back. A manifest is on two machines, so one may be silent."""
    fleet, listings = term.farm.fleet, await term.salvage.listings(scan.header)
    archived = await term.salvage.archived(scan.header) if term.farm.catalog.archive_identity else set[str]()
    unheard = {*fleet.members.in_zone("tier")} - listings.keys() - term.farm.catalog.surely_draining
    if archived is None or fleet.members.machines(unheard) > 1:
        return False
    for manifest in manifests_among(listings, archived):
        if found := await term.salvage.labelled(scan.id, manifest):
            is_beginning = scan.agrees_with(ended := found[1]) and scan.records.keys() <= ended.records.keys()
            if is_beginning and (how_far(ended), ended.header.ended) > (how_far(scan), False):
                return False
    return True
