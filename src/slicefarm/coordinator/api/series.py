"""The requests that only a series has. A volume's slices and previews are read like any scan's."""

from aiohttp import web
from msgspec.structs import replace

from slicefarm.coordinator.api.requests import scan_of, scan_or_volume, wait_s
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.core.series.volume import Volume
from slicefarm.coordinator.term import STATUS_LAG_S, Term
from slicefarm.coordinator.upkeep.declarer import declare_at_once
from slicefarm.coordinator.upkeep.rebuilder import catch_up
from slicefarm.model.api import Finish
from slicefarm.model.errors import invalid
from slicefarm.net.server import json_response, read_json


async def finish_series(term: Term, request: web.Request) -> web.Response:
    await catch_up(term, await scan_of(term, request))
    asked, series = await read_json(request, Finish), await scan_of(term, request)
    if not isinstance(series, Series) or series.origin:
        kind = "a re-run" if series.origin else "no series"
        raise invalid(f"{series.name!r} is {kind}. It needs no finishing, and ends by itself.")
    await term.series.finish(series, asked.projections)
    await declare_at_once(term, series)
    return json_response(await term.status(series.name))


async def get_volume_recipe(term: Term, request: web.Request) -> web.Response:
    volume = await scan_of(term, request)
    assert isinstance(volume, Volume)
    await term.series.recall_frames(volume, must_know=True)
    return json_response(volume.recipe())


async def get_volume(term: Term, request: web.Request) -> web.Response:
    awaited = await scan_of(term, request)
    assert isinstance(awaited, Volume)
    await term.until(awaited.id, lambda: awaited.header.ended, wait_s(request))
    volume = await scan_or_volume(term, awaited.series.name, str(awaited.number))  # The series may end before it now.
    assert isinstance(volume, Volume) and isinstance(volume.series, Series)
    series = volume.series
    await term.series.recall_frames(volume)
    missing = await term.series.missing_from(series, volume, STATUS_LAG_S)
    status = term.farm.statuses.of(volume, listing_frames=False)
    is_active = volume.header.phase == "active"
    status = replace(
        status,
        state=("acquiring" if missing else "reconstructing") if is_active else status.state,
        saved_frames=status.frames - sum(map(len, missing.values())),
        missing_frames={} if is_active else missing,
        archive="asked" if series.id in term.farm.catalog.errands else series.header.archive,
        volume=volume.number,
    )
    return json_response(status)
