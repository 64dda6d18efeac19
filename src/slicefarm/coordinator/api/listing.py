"""Listing scans. One that ended long ago costs a small value in the ledger, and is not brought into memory."""

import msgspec
from aiohttp import web

from slicefarm.coordinator.api.requests import count
from slicefarm.coordinator.term import Term
from slicefarm.model.api import MAX_LISTED_SCANS, ScanList, ScanStatus
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.records import ScanKeys
from slicefarm.model.scan import group_of
from slicefarm.net.server import GROUP, json_response

_REFUSALS = 20


async def list_scans(term: Term, request: web.Request) -> web.Response:
    group, text = request.match_info.get("group", request[GROUP]), request.query.get("match", "").casefold()
    skip, limit = count(request, "skip", 0), count(request, "limit", 50)
    if limit > MAX_LISTED_SCANS:
        raise invalid(f"limit is at most {MAX_LISTED_SCANS}. Page with skip.")

    def wanted(name: str) -> bool:
        return group in (None, group_of(name)) and text in name.casefold()

    headers = term.farm.catalog.headers
    names = [name for name, header in headers.items() if header.phase != "deleted" and wanted(name)]
    names.sort(key=lambda name: -headers[name].order)
    statuses = await _statuses(term, names[skip : skip + limit])
    refusals = [refusal for refusal in term.farm.admission.refusals if wanted(refusal.name)]
    return json_response(ScanList(statuses, len(names) > skip + limit, refusals[:_REFUSALS]))


async def _statuses(term: Term, names: list[str]) -> list[ScanStatus]:
    catalog, statuses = term.farm.catalog, []
    ids = {name: catalog.headers[name].id for name in names}
    keys = {name: ScanKeys(scan_id).summary for name, scan_id in ids.items() if not catalog.in_memory(scan_id)}
    summaries = await term.read(list(keys.values()))
    for name in names:
        if summary := summaries.get(keys.get(name, "")):
            status = msgspec.msgpack.decode(summary, type=ScanStatus)
            statuses.append(msgspec.structs.replace(status, archive=catalog.headers[name].archive))
        else:
            try:
                statuses.append(term.farm.status(await term.scan(name), listing_frames=False))
            except Problem as problem:
                if problem.code != "deleted":
                    raise
    return statuses
