"""Sending readers to the store that has a slice or a frame."""

import asyncio
import random
import time
from collections import Counter
from collections.abc import Mapping
from typing import Annotated

import msgspec
from aiohttp import web

from slicefarm.blobs.batches import blobs_a_read
from slicefarm.blobs.manifests import MANIFEST_MISSING
from slicefarm.blobs.protocol import ALSO_AT_HEADER, Link
from slicefarm.coordinator.api.requests import TermHandler, scan_of, volume_of, wait_s
from slicefarm.coordinator.core.catalog_view import Entry
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.series.volume import Volume
from slicefarm.coordinator.core.stored import Stored
from slicefarm.coordinator.term import Term
from slicefarm.model.api import FIRST_SLICE_HEADER, VOLUME_HEADER
from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.model.measured import ANGLES_HEADER
from slicefarm.model.records import Header, Record, blob_name
from slicefarm.model.scan import slot
from slicefarm.model.segments import frame_home, segment_name, slice_home, volumes_a_segment
from slicefarm.net.server import parse, requested_scan

RESTS_ON = web.ResponseKey[tuple[str, list[int]]]("rests_on")
"""A scan's id, and the published rows that an answer gives. Those never change, so nothing else has to be settled."""

_TURN_WITHIN_S = 1.0
_SHORT_OF_CPU = "The stores are short of CPU, and are saving frames. Ask again."
_Side = Annotated[int, msgspec.Meta(ge=1)]


def in_turn(handler: TermHandler) -> TermHandler:
    """Turns go by lot. In a queue, each would go to the reader who is about to give up."""

    async def handle(term: Term, request: web.Request) -> web.Response:
        until_s, readers = time.monotonic() + _TURN_WITHIN_S, term.farm.fleet.meters.readers
        if pause_s := readers.pause_s:
            is_let_in = readers.let_in()
            try:
                await asyncio.sleep(pause_s)
            finally:
                readers.pausing -= is_let_in
            if not is_let_in:
                raise unavailable(_SHORT_OF_CPU)
        while not term.farm.fleet.meters.take_reading_turn():
            if time.monotonic() > until_s:
                raise unavailable(_SHORT_OF_CPU)
            await asyncio.sleep(random.uniform(0, _TURN_WITHIN_S / 4))
        return await handler(term, request)

    return handle


def _also_without_manifest(handler: TermHandler) -> TermHandler:
    async def handle(term: Term, request: web.Request) -> web.Response:
        try:
            return await handler(term, request)
        except Problem as problem:
            asked, entry = request.match_info, await term.entry(requested_scan(request))
            if problem.code != MANIFEST_MISSING or not entry or "size" in request.query:
                raise
            place = f"slices/{asked['row']}" if "row" in asked else f"{asked['kind']}/{asked['index']}"
            home = entry
            if entry.header.is_series and (kept := _in_segment(entry.header, asked)):
                home, place = await term.entry(segment_name(entry.name, kept[0])) or entry, kept[1]
            if not (record := (await term.salvage.records(home.header, term.running_tier()[0])).get(place)):
                raise
            term.farm.catalog.header(entry.name)  # It may have been deleted meanwhile.
            return redirect(term, home, place, record)

    return handle


def _in_segment(series: Header, asked: Mapping[str, str]) -> tuple[str, str] | None:
    """The id of the segment that would have this projection or slice, and its slot there."""
    if asked.get("kind") == "projections" and asked["index"].isdecimal():
        return frame_home(series.id, place := slot("projections", int(asked["index"]))), place
    volume, row, rows = asked.get("volume", ""), asked.get("row", ""), series.summary.rows if series.summary else 0
    if not (volume.isdecimal() and row.isdecimal() and int(row) < rows):
        return None
    home = slice_home(series.id, series.segment_volumes or volumes_a_segment(rows), int(volume))
    return home, slot("slices", int(volume) * rows + int(row))


@in_turn
@_also_without_manifest
async def get_slice(term: Term, request: web.Request) -> web.Response:
    scan, row, size = await picture_of(term, request)
    scan = await _with_slice(term, request, scan, row)
    return redirect(term, scan, slot("slices", row), scan.records[slot("slices", row)], size=size)


@in_turn
async def get_packed(term: Term, request: web.Request) -> web.Response:
    """The first of the slices or frames, as it is stored, with those of the others that the same store holds."""
    kind = request.match_info["content"]
    scan: Stored
    if kind == "slices":
        volume, numbers = await volume_of(term, request), _numbers(request)
        places = [slot("slices", _checked_row(volume, row)) for row in numbers]
        scan, each_bytes = await _with_slice(term, request, volume, numbers[0]), volume.settings.slice_bytes
    else:
        whole = await scan_of(term, request)
        places = [whole.declared.frame_slot(kind, index) for index in _numbers(request)]
        scan, each_bytes = await _with_frame(term, request, whole, places[0]), whole.declared.frame_bytes
    others = {place: scan.records[place] for place in places[1 : blobs_a_read(each_bytes)] if place in scan.records}
    return redirect(term, scan, places[0], scan.records[places[0]], packed_with=others)


@in_turn
@_also_without_manifest
async def get_frame(term: Term, request: web.Request) -> web.Response:
    scan, index = await scan_of(term, request), parse(request.match_info["index"], int, "The index")
    place = scan.declared.frame_slot(request.match_info["kind"], index)
    keeper = await _with_frame(term, request, scan, place)
    return redirect(term, keeper, place, keeper.records[place])


def _numbers(request: web.Request) -> list[int]:
    return list(dict.fromkeys(parse(text, int, "A number") for text in request.match_info["numbers"].split(",")))


async def _with_slice(term: Term, request: web.Request, scan: Scan, row: int) -> Scan:
    """The scan, once this slice is published."""
    if wait_s(request) and not scan.published(row):
        term.farm.publishing.reader_waits(scan, row, wait_s(request))
        await term.until((scan.id, row), lambda: scan.published(row) or scan.header.ended, wait_s(request))
        scan = await volume_of(term, request)
    if not scan.published(row):
        raise Problem(409, "not_final", f"Slice {row} is not final: the scan is {scan.state}.")
    return scan


async def _with_frame(term: Term, request: web.Request, scan: Queued, place: str) -> Stored:
    """The scan or its segment, once that knows of this frame."""
    if scan.origin:
        raise invalid(f"{scan.name!r} is a re-run. Its frames are those of {scan.origin.scan!r}.")
    kind, _, index = place.partition("/")
    keeper: Stored | None = scan
    if isinstance(scan, Series) and kind == "projections":
        keeper = await term.series.look_for_projection(scan, int(index))
    if keeper and place not in keeper.records:
        await term.look_for_frames(keeper)
    term.farm.catalog.header(scan.name)  # It may have been deleted meanwhile.
    if not keeper or place not in keeper.records:
        raise Problem(409, "not_saved", f"{place} of {scan.name!r} is not saved.")
    return keeper


async def picture_of(term: Term, request: web.Request) -> tuple[Scan, int, int | None]:
    """The scan, the row and the size to reduce to."""
    scan = await volume_of(term, request)
    row = _checked_row(scan, parse(request.match_info["row"], int, "The row"))
    size = parse(request.query.get("size", str(scan.settings.slice_columns)), _Side, "size")
    return scan, row, size if size < scan.settings.slice_columns else None


def _checked_row(scan: Scan, row: int) -> int:
    if not 0 <= row < scan.settings.slices:
        raise invalid(f"The scan has {scan.settings.slices} rows, counted from 0, so {row} is out of range.")
    return row


def redirect(
    term: Term,
    scan: Stored | Entry,
    place: str,
    record: Record,
    headers: Mapping[str, str] = {},
    *,
    size: int | None = None,
    packed_with: dict[str, Record] | None = None,
) -> web.Response:
    config, fleet, others = term.farm.config, term.farm.fleet, packed_with or {}
    scan_id, scan_name = scan.header.id, scan.name
    if record.angle_deg is not None and packed_with is None:
        headers = {**headers, ANGLES_HEADER: repr(record.angle_deg)}
    if isinstance(scan, Volume):
        (scan_id, place), scan_name = scan.stored_as(place), scan.home_name
        others = {scan.stored_as(other)[1]: record for other, record in others.items()}
        headers = {**headers, VOLUME_HEADER: str(scan.number), FIRST_SLICE_HEADER: str(scan.placing.first_slice)}
    term.farm.losses.check_readable(scan_name, place)
    holders = [store for store in record.holders if fleet.is_up(store)] if record.holders else term.running_tier()[:2]
    if not holders:
        raise unavailable("No store that holds this was heard from just now.")
    held = Counter(store for other in others.values() for store in other.holders)

    def rank(name: str) -> tuple[bool, bool, int, float]:
        is_doubtful = fleet.is_doubtful(name, beside=holders)
        return fleet.stores[name].node.zone != "tier", is_doubtful, -held[name], random.random()

    holders = sorted(holders, key=rank)
    beside = [blob_name(p, r.digest) for p, r in others.items() if holders[0] in r.holders or not r.holders]
    name, archived = blob_name(place, record.digest), not record.holders
    link = Link(scan_id, name, holders, dict(headers), size, archived, None if packed_with is None else beside)
    first, *rest = (config.url(fleet.stores[store].node, "tier") for store in holders)
    url = first + link.path(Credentials(config.secret).links)
    response = web.Response(status=307, headers={"Location": url, ALSO_AT_HEADER: " ".join(rest), **headers})
    if record.seq:
        response[RESTS_ON] = scan_id, [int(each.removeprefix("slices/")) for each in (place, *others)]
    return response
