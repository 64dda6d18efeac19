"""Keeps the stores' declaration of a scan that has not ended up to date. Stores write the first one themselves."""

import contextlib
from collections.abc import Mapping

from msgspec.structs import replace

from slicefarm.blobs.protocol import Listing
from slicefarm.blobs.sidecars import pack_declaration
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.repair import spares
from slicefarm.coordinator.term import Term
from slicefarm.model.errors import Problem
from slicefarm.model.sidecars import Declaration, takes_frames
from slicefarm.net.hedging import Hedger


async def declare(term: Term, scan: Stored, listings: Mapping[str, Listing]) -> None:
    """If none of these listings has it, one gets it. The audit that asks then makes the other copies."""
    if not takes_frames(scan.header):
        return
    declaration = Declaration.of(scan.name, scan.header, scan.declared)
    if isinstance(scan, Series):
        declaration = replace(declaration, search=scan.search, end=scan.course.end)
    is_declared = not scan.saved_frames or declaration.slot in spares(listings, "declaration")
    if not is_declared:
        batch, stores = pack_declaration(declaration), [*listings.keys() & term.farm.upkeep.spaces()]
        await term.settle()  # No store may tell of a centre or an end that the ledger will not have.
        with contextlib.suppress(Problem):  # The stores may be full.
            (store,) = await Hedger().ask(stores, lambda it: term.stores.put_copy(it, scan.id, batch), batch.size_bytes)
            term.farm.fleet.note_writes(scan.id, [store])
            listings[store].sound.update(batch.blobs)
            is_declared = True
    if is_declared and not scan.header.is_labelled and scan.header.phase == "stalled":
        term.farm.upkeep.scan_declared(scan)
