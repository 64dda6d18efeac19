"""Telling readers of slices' early parts, so that only the last ones are left to fetch when the scan ends."""

from aiohttp import web

from slicefarm.blobs.parts import KIND
from slicefarm.blobs.protocol import Link
from slicefarm.coordinator.api.requests import count, scan_of
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.term import Term
from slicefarm.model.api import PARTS_A_PAGE, PartLink, PartLinks
from slicefarm.model.credentials import Credentials
from slicefarm.model.records import blob_name
from slicefarm.model.scan import slot
from slicefarm.net.server import bound_link, json_response


async def get_layers(term: Term, request: web.Request) -> web.Response:
    scan, after, config = await scan_of(term, request), count(request, "after", 0), term.farm.config
    key, links = Credentials(config.secret).links, []
    row, parts = count(request, "row", 0), []
    if isinstance(scan, Scan) and not scan.placing:
        parts = scan.parts.of_row(row) if "row" in request.query else scan.parts.in_order
    for part in parts[after : after + PARTS_A_PAGE]:
        name = blob_name(slot(KIND, part.row), part.digest)
        path = Link(scan.id, name, list(part.holders), {}, packed_with=[]).path(key)
        url = config.url(term.farm.fleet.stores[part.holders[0]].node, "tier") + path
        links.append(PartLink(part.row, part.digest, part.base, await bound_link(request, url)))
    return json_response(PartLinks(links))
