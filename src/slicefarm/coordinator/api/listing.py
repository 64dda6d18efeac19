"""Listing scans. One that is stalled or ended long ago costs its header, and is not brought into memory."""

import asyncio

from aiohttp import web
from msgspec.structs import asdict, replace

from slicefarm.coordinator.api.requests import count
from slicefarm.coordinator.core.scan_values import UNLOADABLE
from slicefarm.coordinator.term import Term
from slicefarm.model.api import MAX_LISTED_SCANS, Refusal, ScanList, ScanState, ScanStatus
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.records import Header
from slicefarm.model.scan import group_of
from slicefarm.model.summaries import shortened
from slicefarm.net.server import GROUP, json_response

_REFUSALS = 20


async def list_scans(term: Term, request: web.Request) -> web.Response:
    group, text = request.match_info.get("group", request[GROUP]), request.query.get("match", "").casefold()
    skip, limit = count(request, "skip", 0), count(request, "limit", 50)
    if limit > MAX_LISTED_SCANS:
        raise invalid(f"limit is at most {MAX_LISTED_SCANS}. Page with skip.")

    def wanted(name: str) -> bool:
        return group in (None, group_of(name)) and text in name.casefold()

    await term.settle()
    names = await term.history.names(group, text, skip, limit + 1)
    statuses = await _statuses(term, headers := await term.history.headers(names[:limit]))
    sizes = {status.name: round(headers[status.name].size_bytes) for status in statuses}
    refused = [each for each in term.farm.logbook.recent("refused") if wanted(each.name)]
    chosen = set(sorted(refused, key=lambda each: not each.is_overload)[:_REFUSALS])
    refusals = [Refusal(**asdict(each)) for each in refused if each in chosen]
    return json_response(ScanList(statuses, len(names) > limit, refusals, sizes, len(refused) - len(refusals)))


async def _statuses(term: Term, headers: dict[str, Header]) -> list[ScanStatus]:
    statuses, resuming = [], term.farm.frames.resuming()
    for name, header in headers.items():
        if status := term.farm.statuses.stored(header):
            has_resumed = status.state == "stalled" and header.id in resuming
            statuses.append(shortened(replace(status, state="acquiring") if has_resumed else status))
        else:
            try:
                statuses.append(shortened(await term.status(name, listing_frames=False)))
            except Problem as problem:
                if problem.code == UNLOADABLE:
                    statuses.append(_bare_status(name, header, problem.detail))
                elif problem.code != "deleted":
                    raise
            await asyncio.sleep(0)  # A status with thousands of bad frames takes a tenth of a second.
    return await term.with_sources(*statuses)


def _bare_status(name: str, header: Header, why: str) -> ScanStatus:
    """All that its header says."""
    state: ScanState = "stalled" if header.phase == "active" or header.phase == "deleted" else header.phase
    return ScanStatus(state, 0, 0, 0, 0, 0, {}, name, header.accepted_at, warnings=[why])
