"""A slice so far, and a small copy of the whole volume, which is the previews of evenly spaced rows."""

import asyncio
import contextlib
import json
import math
import time
from collections.abc import Sequence
from typing import Annotated

import msgspec
from aiohttp import web

from slicefarm.coordinator.api.reading import in_turn, picture_of, redirect
from slicefarm.coordinator.api.requests import volume_of
from slicefarm.coordinator.core.previews import FRESH_S, KEPT_S
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.series.volume import Volume
from slicefarm.coordinator.term import Term
from slicefarm.model.api import MAX_OVERVIEW_SIZE, OVERVIEW_SIZE, PREVIEW_WAIT_S, Overview, OverviewRow
from slicefarm.model.errors import Problem
from slicefarm.model.messages.work import Preview
from slicefarm.model.messages.workers import Lent, StandIns
from slicefarm.model.records import Record
from slicefarm.model.scan import FRAME_KINDS, FrameKind, slot
from slicefarm.net.server import bound_link, json_response, parse

_EARLIER_SCANS = 10
_MOST_LENT = 5
_LOADING_S = PREVIEW_WAIT_S / 2
_OverviewSize = Annotated[int, msgspec.Meta(ge=1, le=MAX_OVERVIEW_SIZE)]


@in_turn
async def get_preview(term: Term, request: web.Request) -> web.Response:
    scan, row, size = await picture_of(term, request)
    await _have_made(term, scan, [row], size, FRESH_S)
    scan = await volume_of(term, request)
    if not (found := _best(term, scan, row, size)):
        raise Problem(409, "no_preview", f"Slice {row} has no preview: {_why_none(term, scan)}.")
    place, record, projections, assumed, columns = found
    marks = {"Slicefarm-Partial": str(not record.seq).lower(), "Slicefarm-Projections": str(projections)}
    marks |= {"Slicefarm-Columns": str(columns)}
    marks |= {"Slicefarm-Assumed": json.dumps(assumed)} if assumed else {}
    packed = parse(request.query.get("packed", "false"), bool, "packed") and not size
    return redirect(term, scan, place, record, marks, size=size, packed_with={} if packed else None)


@in_turn
async def get_overview(term: Term, request: web.Request) -> web.Response:
    scan, side = (
        await volume_of(term, request),
        parse(request.query.get("size", str(OVERVIEW_SIZE)), _OverviewSize, "size"),
    )
    step, size = math.ceil(scan.settings.slices / side), side if side < scan.settings.slice_columns else None
    rows = [(start + min(start + step, scan.settings.slices)) // 2 for start in range(0, scan.settings.slices, step)]
    # A reader who asks again gets the rows that were late, and is not made to wait for the others anew.
    age_s = KEPT_S if scan.unsaved else min(KEPT_S, term.farm.fleet.now_s - scan.silent_since_s + FRESH_S)
    await _have_made(term, scan, rows, size, age_s)
    scan, pictures, all_assumed = await volume_of(term, request), [], list[str]()
    trouble: Problem | None = None
    for row in rows:
        try:
            if found := _best(term, scan, row, size):
                place, record, projections, assumed, _ = found
                url = await bound_link(request, redirect(term, scan, place, record, size=size).headers["Location"])
                pictures.append(OverviewRow(row, not record.seq, projections, url))
                all_assumed += assumed
        except Problem as problem:  # A slice that cannot be read just now is among the missing.
            trouble = problem
    if not pictures:
        raise trouble or Problem(409, "no_preview", f"There is no overview: {_why_none(term, scan)}.")
    missing = sorted(set(rows).difference(picture.row for picture in pictures))
    return json_response(Overview(pictures, missing, list(dict.fromkeys(all_assumed))))


async def _have_made(term: Term, scan: Scan, rows: Sequence[int], size: int | None, age_s: float) -> None:
    """Waits a moment for previews of those rows that have neither a slice nor a preview under this age."""
    farm, side, deadline = term.farm, size or scan.settings.slice_columns, time.monotonic() + PREVIEW_WAIT_S
    since_s = farm.fleet.now_s - age_s
    if isinstance(scan, Volume) and isinstance(scan.series, Series):
        farm.volumes.preview_requested(scan.series, scan)

    def is_ready(row: int) -> object:
        return scan.published(row) or scan.header.ended or _fitting(term, scan, row, side, since_s)

    if (rows := [row for row in rows if not is_ready(row)]) and scan.can_be_sketched and not scan.previews.stand_ins:
        farm.previewing.stand_ins_found(scan, await _stand_ins(term, scan))
    for row in farm.previewing.previews_requested(scan, rows, side):
        await term.until((scan.id, row), lambda row=row: is_ready(row), deadline - time.monotonic())  # type: ignore[misc]


def _fitting(term: Term, scan: Scan, row: int, side: int, since_s: float) -> Preview | None:
    """One that was made larger will do, unless reducing it twice gives another shape than reducing it once."""
    preview, whole = term.farm.previewing.preview(scan, row, side, since_s), scan.settings.slice_columns
    if preview and scan.settings.knows_slice_columns and preview.columns != whole:
        return None  # It is from before the centre was found.
    return preview if preview and _side(_side(whole, preview.size), side) == _side(whole, side) else None


def _side(columns: int, most: int) -> int:
    return math.ceil(columns / math.ceil(columns / most))


def _best(term: Term, scan: Scan, row: int, size: int | None) -> tuple[str, Record, int, list[str], int] | None:
    """The picture's slot and record, its number of projections, what was assumed for it, and its unreduced side."""
    if record := scan.published(row):
        return slot("slices", row), record, scan.settings.angles, [], scan.settings.slice_columns
    if preview := _fitting(term, scan, row, size or scan.settings.slice_columns, term.farm.fleet.now_s - KEPT_S):
        record = Record(preview.digest, (preview.store,))
        return slot("previews", row), record, preview.projections, preview.assumed, preview.columns
    return None


def _why_none(term: Term, scan: Scan) -> str:
    if scan.header.ended:
        return f"the scan is {scan.state}"
    if scan.saved_projections < 2:
        return "the scan's projections have not begun to come"
    if not term.farm.fleet.workers_in_use():
        return "no worker is running"
    return "no worker has got to it yet. Ask again"


async def _stand_ins(term: Term, scan: Scan) -> StandIns:
    """The centre, flats and darks of the group's latest scans from such a detector, as far as this one lacks them."""
    own, references = scan.settings, dict[FrameKind, Lent]()
    center = (own.center_guess, "the scan's guess") if own.center_guess else None
    lacking = {kind for kind in FRAME_KINDS[:2] if own.count(kind) and scan.unsaved and not _lent(scan, kind).records}
    names = await term.history.names(scan.group, "", 0, _EARLIER_SCANS) if lacking or own.center is None else ()
    loaded_by = asyncio.get_running_loop().time() + _LOADING_S
    for name in names:
        with contextlib.suppress(Problem, TimeoutError):  # It may be deleted, or out of reach, as in a hung archive.
            async with asyncio.timeout_at(loaded_by):
                theirs = (other := await term.scan_or_series(name)).volume_settings
            if other.origin or other is scan or (theirs.rows, theirs.columns) != (own.rows, own.columns):
                continue
            if not center and theirs.center is not None and theirs.is_full_turn == own.is_full_turn:
                center = theirs.center, f"that of {name}"
            for kind in lacking - references.keys() if theirs.dtype == own.dtype else ():
                references |= {kind: lent} if (lent := _lent(other, kind)).records else {}
        if (center or own.center is not None) and lacking <= references.keys():
            break
    return StandIns(*center or ((own.columns - 1) / 2, "the detector's middle"), references)


def _lent(scan: Queued, kind: FrameKind) -> Lent:
    saved = [place for index in scan.volume_settings.used(kind) if (place := slot(kind, index)) in scan.records]
    return Lent(scan.name, scan.id, {place: scan.records[place] for place in saved[-_MOST_LENT:]})
