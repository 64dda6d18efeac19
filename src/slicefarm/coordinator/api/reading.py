"""Sending readers to the store that has a slice, a preview or a frame."""

import random
from typing import Annotated

import msgspec
from aiohttp import web

from slicefarm.blobs.protocol import Link
from slicefarm.coordinator.api.requests import scan_of, wait_s
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.term import Term
from slicefarm.model.api import PREVIEW_WAIT_S
from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.model.records import Record, blob_name
from slicefarm.model.scan import slot
from slicefarm.net.server import parse

_Side = Annotated[int, msgspec.Meta(ge=1)]


async def get_slice(term: Term, request: web.Request) -> web.Response:
    scan, row, size = await _picture(term, request)
    if wait_s(request) and not scan.published(row):
        term.farm.reader_waits(scan, row, wait_s(request))
        await term.until((scan.id, row), lambda: scan.published(row) or scan.header.ended, wait_s(request))
        scan = await scan_of(term, request)
    if not (record := scan.published(row)):
        raise Problem(409, "not_final", f"Slice {row} is not final: the scan is {scan.state}.")
    return _redirect(term, scan, slot("slices", row), record, {}, size)


async def get_preview(term: Term, request: web.Request) -> web.Response:
    farm, (scan, row, size) = term.farm, await _picture(term, request)
    side = size or scan.settings.columns

    def ready() -> object:
        return scan.published(row) or scan.header.ended or farm.preview(scan, row, side, fresh=True)

    if not ready() and farm.preview_requested(scan, row, side):
        await term.until((scan.id, row), ready, PREVIEW_WAIT_S)
        scan = await scan_of(term, request)
    if record := scan.published(row):
        return _redirect(term, scan, slot("slices", row), record, _marks(False, scan.settings.angles), size)
    if preview := farm.preview(scan, row, side, fresh=False):
        record = Record(preview.digest, (preview.store,))
        return _redirect(term, scan, slot("previews", row), record, _marks(True, preview.projections), size)
    raise Problem(409, "no_preview", f"No worker has a running sum for slice {row} just now.")


async def get_frame(term: Term, request: web.Request) -> web.Response:
    scan = await scan_of(term, request)
    if scan.origin:
        raise invalid(f"{scan.name!r} is a re-run. Its frames are those of {scan.origin.scan!r}.")
    place = scan.settings.frame_slot(request.match_info["kind"], parse(request.match_info["index"], int, "The index"))
    if place in scan.unsaved:
        await term.look_for_frames(scan)
        scan = await scan_of(term, request)
    if place in scan.unsaved:
        raise Problem(409, "not_saved", f"{place} of {scan.name!r} is not saved.")
    return _redirect(term, scan, place, scan.records[place], {}, None)


async def _picture(term: Term, request: web.Request) -> tuple[Scan, int, int | None]:
    """The scan, the row and the size to reduce to."""
    scan, row = await scan_of(term, request), parse(request.match_info["row"], int, "The row")
    if not 0 <= row < scan.settings.rows:
        raise invalid(f"The scan has {scan.settings.rows} rows, counted from 0, so {row} is out of range.")
    size = parse(request.query.get("size", str(scan.settings.columns)), _Side, "size")
    return scan, row, size if size < scan.settings.columns else None


def _redirect(
    term: Term, scan: Scan, place: str, record: Record, headers: dict[str, str], size: int | None
) -> web.Response:
    config, fleet = term.farm.config, term.farm.fleet
    term.farm.losses.check_readable(scan.name, place)
    holders = [store for store in record.holders if fleet.is_up(store)] if record.holders else term.running_tier()[:2]
    if not holders:
        raise unavailable("No store that holds this was heard from just now.")
    holders.sort(key=lambda store: (fleet.stores[store].node.zone != "tier", random.random()))
    link = Link(scan.id, blob_name(place, record.digest), holders, headers, size, archived=not record.holders)
    url = config.url(fleet.stores[holders[0]].node, "tier")
    return web.Response(status=307, headers={"Location": url + link.path(Credentials(config.secret).links), **headers})


def _marks(partial: bool, projections: int) -> dict[str, str]:
    return {"Slicefarm-Partial": str(partial).lower(), "Slicefarm-Projections": str(projections)}
