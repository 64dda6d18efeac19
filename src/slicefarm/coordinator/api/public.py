"""The public HTTP interface of the leading coordinator.

These handlers read the farm, which may be ahead of the ledger. `node` holds each answer back until it is settled.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from aiohttp import web
from msgspec import UNSET
from msgspec.structs import replace

from slicefarm.blobs.sidecars import pack_sidecar
from slicefarm.coordinator.api.accounts import get_expiring, get_usage
from slicefarm.coordinator.api.events import get_events
from slicefarm.coordinator.api.handover import hand_over
from slicefarm.coordinator.api.listing import list_scans
from slicefarm.coordinator.api.members import get_members, join, leave
from slicefarm.coordinator.api.parts import get_layers
from slicefarm.coordinator.api.previews import get_overview, get_preview
from slicefarm.coordinator.api.reading import get_frame, get_packed, get_slice
from slicefarm.coordinator.api.requests import TermHandler, count, scan_of, token_of, volume_of, wait_s
from slicefarm.coordinator.api.series import finish_series, get_volume, get_volume_recipe
from slicefarm.coordinator.api.upgrades import finalize, get_versions, require_version
from slicefarm.coordinator.core.admitting.trials import UNDER_WAY
from slicefarm.coordinator.core.health.overview import cluster_status
from slicefarm.coordinator.core.health.verdict import judge
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.reruns import keeps_center
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.term import STATUS_LAG_S, Term
from slicefarm.coordinator.upkeep.archive_claim import begin_archive
from slicefarm.coordinator.upkeep.declarer import declare_at_once, declare_soon
from slicefarm.coordinator.upkeep.eraser import confirm_deletions, delete
from slicefarm.coordinator.upkeep.publications import make_lasting
from slicefarm.coordinator.upkeep.rebuilder import catch_up, catch_up_to_send, rebuild
from slicefarm.model import processing
from slicefarm.model.acquisitions import Opening, prefix_of
from slicefarm.model.api import Publications, ScanStatus
from slicefarm.model.errors import Problem, deleted_original, invalid, unavailable, unknown_scan
from slicefarm.model.health import Retirement
from slicefarm.model.old_formats import (
    has_stale_summary,
)
from slicefarm.model.recipe import Origin, Rerun
from slicefarm.model.scan import ScanSettings, scan_name
from slicefarm.model.steps import Step
from slicefarm.model.summaries import is_shortened, unpack_gaps
from slicefarm.model.versions import ACCOUNTS, ACQUISITIONS, BOUND_DRY_RUNS, CORRECTIONS, PARTS_OF_SERIES
from slicefarm.net.calls import handshake_of
from slicefarm.net.server import (
    GROUP,
    SCAN_PATH,
    json_response,
    parse,
    read_json,
    requested_scan,
    require_still_in_force,
)

_Asking = TypeVar("_Asking", ScanSettings, Rerun)

_PUBLICATIONS_A_PAGE = 2048
_ASKS_FOR_TRIALS, _TRIALS_EVERY_S = 50, 0.1
_REFUSING_EVERY_S = 0.1
_MANIFEST_WAIT_S = 2.0
"""A status must tell of lost or unreachable data also while the archive hangs."""
_UNLISTED = "Its missing frames cannot be listed, since its manifest is out of reach."


def _listing_refusals(handler: TermHandler) -> TermHandler:
    async def handle(term: Term, request: web.Request) -> web.Response:
        asked = request.match_info
        name = f"{asked['group']}/{asked.get('rerun', asked['name'])}"
        try:
            response = await handler(term, request)
        except Problem as problem:
            if problem.status < 500 and not _is_dry_run(request):
                term.farm.logbook.add("refused", name, problem.detail, problem.code, problem.extra)
                if term.farm.logbook.is_in_a_burst:  # Its answers leave together, so that one write settles many.
                    await asyncio.sleep(-time.monotonic() % _REFUSING_EVERY_S)
            raise
        if not _is_dry_run(request):
            term.farm.logbook.scan_accepted(name)
        return response

    return handle


def _as_asked(body: _Asking) -> _Asking:
    return replace(body, steps=tuple(Step.of(step).as_asked() for step in body.steps)) if body.steps else body


async def _once_steps_are_tried(term: Term, answer: Callable[[], Awaitable[web.Response]]) -> web.Response:
    for _ in range(_ASKS_FOR_TRIALS):
        try:
            return await answer()
        except Problem as problem:
            if problem.code != UNDER_WAY:
                raise
        await term.changed(UNDER_WAY, _TRIALS_EVERY_S)
    return await answer()


@_listing_refusals
async def put_scan(term: Term, request: web.Request) -> web.Response:
    name, opening = requested_scan(request), await read_json(request, Opening)
    settings = _as_asked(opening.settings)
    return await _once_steps_are_tried(term, lambda: _open_scan(term, request, name, settings, opening.acquisition))


async def _open_scan(
    term: Term, request: web.Request, name: str, settings: ScanSettings, acquisition: str | None
) -> web.Response:
    farm = term.farm
    if settings.earlier_projections or settings.absent_projections:
        require_version(term, PARTS_OF_SERIES, "A series with earlier_projections or absent_projections")
    await require_still_in_force(request)
    dry_run, tail_s, new = _is_dry_run(request), None, not await term.entry(name)
    if new and dry_run:
        tail_s = farm.accepting.dry_run_requested(name, settings)
    elif new:
        binds = handshake_of(term.stores.session).version >= ACQUISITIONS
        farm.accepting.scan_requested(name, settings, secrets.token_hex(8), time.time(), binds, token_of(request))
    elif (scan := await term.scan_or_series(name)).origin or not _is_a_repeat(scan.declared, settings):
        raise _name_taken(name)
    elif not dry_run:  # A sender that resumes asks for the status next.
        await term.look_for_frames(scan)
        await catch_up_to_send(term, scan)
    entry = farm.catalog.entry(name)
    if entry and new and not dry_run:
        await declare_soon(term, await term.scan_or_series(name))
    accepted = farm.placing.ingest(farm.catalog.in_memory(entry.header.id) if entry else None)
    # Senders of 0.10.0 renew their URLs by dry runs, and would change their acquisition each time.
    may_bind = not dry_run or handshake_of(term.stores.session).version >= BOUND_DRY_RUNS
    if may_bind and (not entry or entry.header.binds):
        acquisition = acquisition or secrets.token_hex(16)
        urls = [url + prefix_of(acquisition) for url in accepted.ingest]
        accepted = replace(accepted, ingest=urls, acquisition=acquisition)
    return json_response(replace(accepted, expected_tail_s=tail_s), 201 if new else 200)


@_listing_refusals
async def put_rerun(term: Term, request: web.Request) -> web.Response:
    name = scan_name(request.match_info["group"], request.match_info["rerun"])
    if _is_dry_run(request):
        raise invalid("A re-run has no dry run.")
    asked = _as_asked(await read_json(request, Rerun))
    asked.require_one_sweep()
    return await _once_steps_are_tried(term, lambda: _open_rerun(term, request, name, _for_all_nodes(term, asked)))


def _for_all_nodes(term: Term, asked: Rerun) -> Rerun:
    return asked.as_in_0_10() if handshake_of(term.stores.session).version < CORRECTIONS else asked


async def _open_rerun(term: Term, request: web.Request, name: str, asked: Rerun) -> web.Response:
    source, new = await scan_of(term, request), False
    keeps_lender = asked.flats_from is None
    centered = source if source.origin and keeps_center(source, asked) else None
    asked, source_id = (origin.then(asked), origin.scan_id) if (origin := source.origin) else (asked, source.id)
    asked = _for_all_nodes(term, asked)
    if not await term.entry(name):  # A repeat needs neither the original nor the lender, which may be deleted by now.
        source = await _original_of(term, origin) if origin else source
        if (
            origin
            and origin.lender
            and keeps_lender
            and (lender := await term.name_of(origin.lender, origin.lender_id)) != origin.lender
        ):
            raise Problem(
                409, "conflict", f"The lender of its flats is now called {lender!r}. Give that as flats_from."
            )
        new = await _accept_rerun(term, request, name, source, asked, centered, origin.volumes if origin else None)
    scan = await term.scan_or_series(name)
    if not scan.origin or scan.origin.scan_id != source_id or not _is_same_rerun(scan.origin.asked, asked, scan):
        raise _name_taken(name)
    if not (scan.header.ended or term.farm.catalog.indexes.may_lack_records(scan.header)):
        await declare_at_once(term, scan)
    (status,) = await term.with_sources(await term.status(name))
    return json_response(status, 201 if new else 200)


async def _original_of(term: Term, origin: Origin) -> Scan | Series:
    try:
        return await term.scan_or_series(await term.name_of(origin.scan, origin.scan_id))
    except Problem as problem:
        raise deleted_original(origin.scan) if problem.code == "deleted" else problem from None


async def _accept_rerun(
    term: Term,
    request: web.Request,
    name: str,
    source: Queued,
    asked: Rerun,
    centered: Queued | None,
    earlier_volumes: int | None,
) -> bool:
    """False if another request has taken the name meanwhile."""
    lender = await _lender(term, request, asked.flats_from) if asked.flats_from not in (None, source.name) else None
    for each in (sources := [source, lender] if lender else [source]):
        await catch_up_to_send(term, each)  # It would do without the frames that a restored ledger lacks.
        await term.look_for_frames(each)
    if isinstance(source, Series) and asked.incomplete:
        require_version(term, PARTS_OF_SERIES, "An incomplete re-run of a series")
        await term.series.learn_all_gaps(source)
    if (archived := [each for each in sources if each.header.in_archive]) and not term.farm.config.capacities:
        await term.archive_timer.require_rate(await term.series.with_projections(archived[0]))
    await require_still_in_force(request)
    new = not await term.entry(name)
    for each in sources:
        term.farm.catalog.header(each.name)  # It may have been deleted meanwhile.
        if term.farm.catalog.in_memory(each.id) is not each:
            raise unavailable(f"A rebuild has just brought back more of {each.name!r}.")
    if new:
        term.farm.accepting.rerun_requested(
            name, source, asked, secrets.token_hex(8), time.time(), lender, centered, earlier_volumes, token_of(request)
        )
    return new


async def _lender(term: Term, request: web.Request, name: str | None) -> Queued:
    """The refusal comes first, so that it does not tell whether another group's scan exists."""
    group, slash, own_name = (name or "").partition("/")
    if not slash:
        raise invalid(f"flats_from names a scan as GROUP/NAME, not as {group[:100]!r}.")
    if request[GROUP] not in (None, group):
        raise Problem(403, "forbidden", f"This token reaches only the flats of group {request[GROUP]!r}.")
    return await term.scan_or_series(scan_name(group, own_name))


async def get_scan(term: Term, request: web.Request) -> web.Response:
    entry = await term.entry(requested_scan(request))
    status = term.farm.statuses.stored(entry.header) if entry and entry.header.ended else None
    whole = entry and status and status.saved_frames == status.frames and not has_stale_summary(entry.header)
    if entry and status and (whole or status.lost or status.unreachable):
        return json_response((await term.with_sources(await _in_full(term, status, entry.header.gaps)))[0])
    scan = await scan_of(term, request)
    await term.until(scan.id, lambda: scan.header.ended, wait_s(request))
    return await _status(term, request)


async def _in_full(term: Term, stored: ScanStatus, gaps: bytes | None) -> ScanStatus:
    """It needs no store, but only the manifest has long warnings whole."""
    lacks_frames = stored.state != "complete" and stored.saved_frames < stored.frames and not stored.rerun_of
    if gaps is not None:
        stored, lacks_frames = replace(stored, missing_frames=unpack_gaps(gaps)), False
    try:
        async with asyncio.timeout(_MANIFEST_WAIT_S if stored.lost or stored.unreachable else None):
            if not (lacks_frames or is_shortened(stored)):
                return stored
            await term.series.learn_gaps(scan := await term.scan(stored.name))
            return term.farm.statuses.of(scan)
    except (Problem, TimeoutError) as error:
        if isinstance(error, Problem) and error.status < 500:
            raise
        return replace(stored, warnings=[*stored.warnings, _UNLISTED]) if lacks_frames else stored


async def get_recipe(term: Term, request: web.Request) -> web.Response:
    return json_response((await scan_of(term, request)).recipe())


async def get_report(term: Term, request: web.Request) -> web.Response:
    return json_response((await scan_of(term, request)).report())


async def get_publications(term: Term, request: web.Request) -> web.Response:
    scan, after = await volume_of(term, request), count(request, "after", 0)
    if page := scan.publications[after : after + _PUBLICATIONS_A_PAGE]:
        try:
            await make_lasting(term, scan, after + len(page))
        finally:
            term.farm.catalog.header(scan.queued.name)  # It may have been deleted meanwhile.
    return json_response(Publications(page))


async def cancel_scan(term: Term, request: web.Request) -> web.Response:
    await catch_up(term, await scan_of(term, request))
    term.farm.lifecycle.scan_cancelled(await scan_of(term, request), token_of(request))
    if (scan := await scan_of(term, request)).header.phase == "cancelled":
        await term.manifests.require_on_stores(scan)
    return await _status(term, request, frames_lag_s=0)


async def delete_scan(term: Term, request: web.Request) -> web.Response:
    await delete(term, requested_scan(request), token_of(request))
    return json_response({"state": "deleted"})


async def archive_scan(term: Term, request: web.Request) -> web.Response:
    is_news = not (scan := await scan_of(term, request)).header.archive
    term.farm.upkeep.archiving_requested(scan, token_of(request))
    if is_news:
        with contextlib.suppress(Problem):  # Archiving must work on disks that take nothing more.
            await term.manifests.write_sidecar(scan, pack_sidecar("archiving", None))
    return await _status(term, request)


async def change_keeping(term: Term, request: web.Request) -> web.Response:
    require_version(term, ACCOUNTS, "Keeping a scan")
    if not (entry := await term.entry(name := requested_scan(request))):
        raise unknown_scan(name)
    term.farm.upkeep.keeping_requested(entry, request.method == "PUT")
    return await get_scan(term, request)


async def change_draining(term: Term, request: web.Request) -> web.Response:
    term.farm.upkeep.draining_requested(request.match_info["node"], request.method == "PUT")
    return await get_cluster(term, request)


async def put_archive(term: Term, request: web.Request) -> web.Response:
    await begin_archive(term, parse(request.query.get("redundant", "false"), bool, "redundant"))
    return await get_cluster(term, request)


async def post_deletions(term: Term, request: web.Request) -> web.Response:
    await confirm_deletions(term)
    return await get_cluster(term, request)


async def post_rebuild(term: Term, _: web.Request) -> web.Response:
    return json_response(await rebuild(term))


async def get_cluster(term: Term, _: web.Request) -> web.Response:
    return json_response(cluster_status(term.farm, term.fence.coordinator))


async def get_health(term: Term, _: web.Request) -> web.Response:
    return json_response(judge(term.farm, term.fence.coordinator))


async def retire_workers(term: Term, request: web.Request) -> web.Response:
    term.farm.upkeep.retirement_requested((await read_json(request, Retirement)).workers)
    return await get_cluster(term, request)


async def _status(term: Term, request: web.Request, frames_lag_s: float = STATUS_LAG_S) -> web.Response:
    await term.look_for_frames(await scan_of(term, request), frames_lag_s)
    (status,) = await term.with_sources(await term.status(requested_scan(request)))
    return json_response(status)


def _is_a_repeat(declared: ScanSettings, settings: ScanSettings) -> bool:
    """Two fields are only hints. A repeat without a tolerance takes the scan's."""
    settings = replace(settings, tolerance=declared.tolerance) if settings.tolerance is UNSET else settings
    hints = {"flats_last": settings.flats_last, "blank_projections": settings.blank_projections}
    return declared.skip_projections == settings.skip_projections and replace(declared, **hints) == settings


def _is_same_rerun(earlier: Rerun, asked: Rerun, rerun: Queued) -> bool:
    """The first request may have come before cluster version 8. That makes no odds if it gave no correction."""
    is_plain = all(getattr(rerun.declared, it) in (UNSET, None, (), "average", 0) for it in processing.CORRECTIONS)
    return earlier == asked or (is_plain and earlier == asked.as_in_0_10())


def _is_dry_run(request: web.Request) -> bool:
    return bool(parse(request.query.get("dry_run", "false"), bool, "dry_run"))


def _name_taken(name: str) -> Problem:
    return Problem(409, "conflict", f"Scan {name!r} exists with other settings. Choose another name.")


VOLUME_PATH = SCAN_PATH + "/volumes/{volume}"
ROUTES = [
    ("GET", "/v1/events", get_events),
    ("GET", "/v1/usage", get_usage),
    ("GET", "/v1/expiring", get_expiring),
    ("GET", "/v1/scans", list_scans),
    ("GET", "/v1/scans/{group:[^/]+}", list_scans),
    ("PUT", SCAN_PATH, put_scan),
    ("GET", SCAN_PATH, get_scan),
    ("DELETE", SCAN_PATH, delete_scan),
    ("POST", SCAN_PATH + "/handover", hand_over),
    ("POST", SCAN_PATH + "/cancel", cancel_scan),
    ("POST", SCAN_PATH + "/archive", archive_scan),
    ("PUT", SCAN_PATH + "/keep", change_keeping),
    ("DELETE", SCAN_PATH + "/keep", change_keeping),
    ("PUT", SCAN_PATH + "/reruns/{rerun:[^/]+}", put_rerun),
    ("GET", SCAN_PATH + "/recipe", get_recipe),
    ("GET", SCAN_PATH + "/report", get_report),
    ("GET", SCAN_PATH + "/slices/{row}", get_slice),
    ("GET", SCAN_PATH + "/packed/{content:slices|projections|flats|darks}/{numbers}", get_packed),
    ("GET", SCAN_PATH + "/previews/{row}", get_preview),
    ("GET", SCAN_PATH + "/overview", get_overview),
    ("GET", SCAN_PATH + "/{kind:projections|flats|darks}/{index}", get_frame),
    ("GET", SCAN_PATH + "/publications", get_publications),
    ("GET", SCAN_PATH + "/layers", get_layers),
    ("POST", SCAN_PATH + "/finish", finish_series),
    ("GET", VOLUME_PATH, get_volume),
    ("GET", VOLUME_PATH + "/recipe", get_volume_recipe),
    ("GET", VOLUME_PATH + "/slices/{row}", get_slice),
    ("GET", VOLUME_PATH + "/packed/{content:slices}/{numbers}", get_packed),
    ("GET", VOLUME_PATH + "/previews/{row}", get_preview),
    ("GET", VOLUME_PATH + "/overview", get_overview),
    ("GET", VOLUME_PATH + "/publications", get_publications),
    ("GET", VOLUME_PATH + "/layers", get_layers),
    ("GET", "/v1/cluster", get_cluster),
    ("GET", "/v1/cluster/health", get_health),
    ("GET", "/v1/cluster/members", get_members),
    ("POST", "/v1/cluster/members", join),
    ("DELETE", "/v1/cluster/members/{node:[^/]+}", leave),
    ("GET", "/v1/cluster/versions", get_versions),
    ("POST", "/v1/cluster/finalize", finalize),
    ("PUT", "/v1/cluster/archive", put_archive),
    ("POST", "/v1/cluster/confirm-deletions", post_deletions),
    ("POST", "/v1/cluster/rebuild", post_rebuild),
    ("POST", "/v1/cluster/retire", retire_workers),
    ("PUT", "/v1/cluster/draining/{node:[^/]+}", change_draining),
    ("DELETE", "/v1/cluster/draining/{node:[^/]+}", change_draining),
]
