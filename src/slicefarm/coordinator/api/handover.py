"""Passing a scan to a sender that has found every saved frame to be its own. That shuts out the earlier sender.

Stores record frames without the leader, so no frame may slip in between its count and its write. It therefore puts a
query on the ledger's name first, which the next frame's claim wipes off.
Before it answers, the stores have what a rebuild needs to leave out the earlier sender's later frames.
"""

import secrets

from aiohttp import web

from slicefarm.blobs.sidecars import pack_sidecar
from slicefarm.coordinator.api.requests import scan_of
from slicefarm.coordinator.term import Term
from slicefarm.coordinator.upkeep.binding import saved_runs
from slicefarm.coordinator.upkeep.rebuilder import catch_up
from slicefarm.model.acquisitions import QUERY, Handover, bound_name, is_successor, successor
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.records import ScanKeys
from slicefarm.model.sidecars import Offer
from slicefarm.net.server import json_response, read_json


async def hand_over(term: Term, request: web.Request) -> web.Response:
    await catch_up(term, await scan_of(term, request))
    asked, scan = await read_json(request, Handover), await scan_of(term, request)
    key = ScanKeys(scan.id).acquisition

    async def swap(old: bytes, new: bytes) -> None:
        if not (await term.ledger.transact(expect={key: old}, put={key: new})).succeeded:
            raise unavailable(f"{scan.name!r} is getting frames. Ask again.")

    value = (await term.ledger.transact(read=[key])).values.get(key, b"")
    if (bound := bound_name(value)) not in (asked.bound, successor(asked.bound, asked.acquisition)):
        raise Problem(409, "conflict", f"Scan {scan.name!r} holds the acquisition {bound!r}.")
    if bound == asked.bound:
        if is_successor(asked.bound):
            raise Problem(409, "conflict", f"Scan {scan.name!r} has been handed over once, which is the most.")
        await swap(value, queried := asked.bound.encode() + QUERY + secrets.token_bytes(8))
        saved = await saved_runs(term, scan)
        if scan.saved_frames != asked.saved_frames:
            raise Problem(409, "conflict", f"{scan.name!r} has {scan.saved_frames} frames, not {asked.saved_frames}.")
        await term.manifests.write_sidecar(scan, pack_sidecar("offers", Offer(asked.bound, {}, saved)))
        await swap(queried, (bound := successor(asked.bound, asked.acquisition)).encode())
    term.farm.frames.bound(scan, bound)
    await term.manifests.write_sidecar(scan, pack_sidecar("offers", Offer(bound or "", {})))
    return json_response(await term.status(scan.name))
