"""Keeps the stores' declaration of a scan that has not ended up to date. Stores write the first one themselves."""

import contextlib
from collections.abc import Mapping

from msgspec.structs import replace

from slicefarm.blobs.batches import BlobBatch
from slicefarm.blobs.protocol import Listing
from slicefarm.blobs.sidecars import pack_declaration, pack_records
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.core.upkeep.repair import spares
from slicefarm.coordinator.term import Term
from slicefarm.model.errors import Problem
from slicefarm.model.segments import is_inner
from slicefarm.model.sidecars import Declaration, takes_frames
from slicefarm.net.hedging import Hedger


async def declare(term: Term, scan: Stored, listings: Mapping[str, Listing]) -> None:
    """What none of these listings has, one gets. The audit that asks then makes the other copies."""
    if not takes_frames(scan.header):
        return
    lacking, is_first_rest = list[BlobBatch](), scan.header.phase == "stalled" and not scan.header.is_labelled
    if scan.saved_frames and not is_inner(scan.id):
        declaration = _declaration_of(scan)
        if declaration.slot not in spares(listings, "declaration"):
            lacking.append(pack_declaration(declaration))
    if is_first_rest and (angles := {slot: it for slot, it in scan.records.items() if it.angle_deg is not None}):
        lacking.append(pack_records("angles", angles))  # Stores of 0.9.0 saved none.
    with contextlib.suppress(Problem):  # The stores may be full.
        for batch in lacking:
            await _write(term, scan, batch, listings)
        if is_first_rest and scan.header.phase == "stalled":
            term.farm.upkeep.scan_declared(scan)


def _declaration_of(scan: Stored) -> Declaration:
    declaration = Declaration.of(scan.name, scan.header, scan.declared)
    if not isinstance(scan, Series):
        return declaration
    checks = scan.checks.stored if scan.course.volumes.is_whole(0) else []
    return replace(declaration, search=scan.search, end=scan.course.end, checks=checks)


async def _write(term: Term, scan: Stored, batch: BlobBatch, listings: Mapping[str, Listing]) -> None:
    await term.settle()  # No store may tell of a centre or an end that the ledger will not have.
    stores = [*listings.keys() & term.farm.upkeep.spaces()]
    (store,) = await Hedger().ask(stores, lambda it: term.stores.put_copy(it, scan.id, batch), batch.size_bytes)
    term.farm.fleet.note_writes(scan.id, [store])
    listings[store].sound.update(batch.blobs)
