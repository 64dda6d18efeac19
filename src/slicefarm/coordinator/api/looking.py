"""Zarr, regions and links: telling viewers a volume's shape, and sending them to a store for its voxels.

Any coordinator does that, by a *guide* from the leader. For chunks it keeps the guide for a second. That is safe,
since the store finds out for itself what is final, and whether the scan is still there.
"""

import asyncio
import random
import time

import aiohttp
import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from slicefarm.access.guard import CALLER, GUARD
from slicefarm.blobs.protocol import ALSO_AT_HEADER
from slicefarm.coordinator.api.requests import scan_of, scan_or_volume
from slicefarm.coordinator.core.fleet import Fleet
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.series import Series
from slicefarm.coordinator.term import Term
from slicefarm.model.config import ClusterConfig
from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import Problem, unavailable, unknown_scan
from slicefarm.model.looking import (
    LEASE_S,
    Held,
    LinkRequest,
    Links,
    Locate,
    Located,
    Look,
    Shared,
    grey_of,
    home_of,
    name_a_volume,
    region_in,
    width_unknown,
)
from slicefarm.model.pyramid import Pyramid, is_chunk, never_empty
from slicefarm.model.records import blob_name
from slicefarm.model.scan import slot, volume_name
from slicefarm.model.segments import outer_id
from slicefarm.net.calls import greet
from slicefarm.net.server import (
    BODY,
    ROLE,
    SCAN_PATH,
    json_response,
    message_response,
    read_json,
    requested_scan,
    require_still_in_force,
)

_GUIDE_S, _GREETING_S = 1.0, 2.0
_MOST_KEPT = 1024


class _Guide(msgspec.Struct, frozen=True):
    scan: str
    scan_id: str
    pyramid: Pyramid | None
    stores: list[str]
    """The URLs of the tier's stores. That of one which viewers should pass over is empty."""
    endpoint: str
    """What links should name: all coordinators if they share an address, or else a standby if there is one."""

    @property
    def shaped(self) -> Pyramid:
        if not self.pyramid:
            raise width_unknown(self.scan)
        return self.pyramid


async def give_guide(term: Term, request: web.Request) -> web.Response:
    shared, farm = _shared_in(request), term.farm
    with never_empty(_asks_for_a_chunk(request)):
        scan = await (_named(term, shared.scan) if shared else scan_of(term, request))
    series = scan if isinstance(scan, Series) else None
    settings, pyramid = scan.volume_settings, None
    if settings.knows_slice_columns:
        pyramid = Pyramid(
            title="INCOMPLETE " * (settings.lost_frames > 0) + scan.name,
            shape=(settings.slices, settings.slice_columns, settings.slice_columns),
            volumes=series.course.volumes.limit if series else None,
            declared_volumes=scan.declared.windowing.count,
            is_sweep=bool(scan.origin and scan.origin.asked.sweep),
            bin=settings.bin,
            corner=settings.slice_corner,
            first_row=scan.origin.first_row // settings.bin * settings.bin if scan.origin else 0,
            size_um=settings.pixel_size_um,
        )
    members, leader = farm.fleet.members, term.fence.coordinator
    tier, fit = members.in_zone("tier"), _fit_for_viewers(farm.fleet)
    stores = [farm.config.url(members[name], "tier") if name in fit else "" for name in tier]
    urls = {node.name: node.url for node in members.coordinators}
    standbys = [url for name, url in urls.items() if name != leader and name in farm.roll_call.coordinators]
    endpoint = random.choice(standbys) if standbys else urls.get(leader) or next(iter(urls.values()))
    return message_response(_Guide(scan.name, outer_id(scan.id), pyramid, stores, farm.config.viewers_url or endpoint))


def _fit_for_viewers(fleet: Fleet) -> set[str]:
    """The tier's stores with the fewest faults. A viewer's store needs the ledger and the other stores."""
    up = set(filter(fleet.is_up, fleet.members.in_zone("tier")))
    faults = dict.fromkeys(up, 0)
    for name in up:
        if report := fleet.stores[name].report:
            faults[name] = bool(report.trouble) + (0 if report.reaches is None else len(up - {name} - report.reaches))
            faults[name] += report.viewing_is_silent
    fewest = min(faults.values(), default=0)
    return {name for name in up if faults[name] == fewest}


async def locate(term: Term, asked: Locate) -> Located:
    try:
        scan, fleet = await _named(term, asked.scan), term.farm.fleet
        if isinstance(scan, Series) or outer_id(scan.id) != asked.scan_id:
            raise unknown_scan(asked.scan)
    except Problem as problem:
        await term.settle()
        if problem.code == "invalid":  # The series has ended since the store's viewer was sent there.
            raise Problem(409, "not_final", problem.detail) from problem
        raise
    if len(term.viewed_at) > _MOST_KEPT:
        term.viewed_at = {name: at for name, at in term.viewed_at.items() if time.monotonic() - at < 2 * LEASE_S}
    term.viewed_at["/".join(asked.scan.split("/")[:2])] = time.monotonic()
    known = asked.known if asked.term == term.fence.term else 0
    slices = [_held(scan, each.row) for each in scan.publications[known:]]
    down, side = {name for name in fleet.stores if not fleet.is_up(name)}, scan.settings.slice_columns
    answer = Located(term.fence.term, known, slices, [*fleet.members.in_zone("tier")], down, scan.state, side)
    if known < scan.settings.slices or not term.vouches_for(asked.scan_id, ()):
        await term.settle()
    return answer


class Looking:
    def __init__(self, config: ClusterConfig, session: aiohttp.ClientSession, ask_leader: Handler) -> None:
        """`ask_leader` has the leader answer a request with `give_guide`."""
        self._key, self._ask_leader = Credentials(config.secret).links, ask_leader
        self._guides: dict[str, tuple[float, _Guide]] = {}
        self._session, self._greetings = session, dict[str, asyncio.Task[bool]]()

    def routes(self) -> list[web.RouteDef]:
        return [
            web.get(SCAN_PATH + "/zarr/{key:.*}", self._handle),
            web.get(SCAN_PATH + "/region", self._handle),
            web.post(SCAN_PATH + "/links", self._handle),
            web.get(SCAN_PATH + "/volumes/{volume}/region", self._handle),
            web.post(SCAN_PATH + "/volumes/{volume}/links", self._handle),
            web.get("/volumes/{link}/{signature}/volume.zarr{key:(?:/.*)?}", self._handle),
        ]

    async def _handle(self, request: web.Request) -> web.StreamResponse:
        if ROLE in request:  # A standby has passed it on, and wants only the guide.
            return await self._ask_leader(request)
        await require_still_in_force(request)
        shared, key = _shared_in(request), request.match_info.get("key")
        key = key and key.removeprefix("/")
        name, now = shared.scan if shared else requested_scan(request), time.monotonic()
        asked_at, guide = self._guides.get(name, (0, None))
        if not (guide and _asks_for_a_chunk(request) and guide.pyramid and now - asked_at < _GUIDE_S):
            answer = await self._ask_leader(request)
            if answer.status != 200:
                self._guides.pop(name, None)
                return answer
            assert isinstance(answer, web.Response) and isinstance(answer.body, bytes)
            if len(self._guides) > _MOST_KEPT:
                self._guides.clear()
            guide = msgspec.msgpack.decode(answer.body, type=_Guide)
            self._guides[guide.scan] = now, guide
        if shared and shared.scan_id != guide.scan_id:
            with never_empty(_asks_for_a_chunk(request)):
                raise unknown_scan(name)
        if request.method == "POST":
            return await self._link(request, guide)
        if key is not None:
            return await self._zarr(guide, key, shared or Shared(name, guide.scan_id, None, None))
        box, grey = region_in(guide.shaped.shape, request.query, guide.shaped.is_sweep)
        if guide.shaped.volumes not in (None, 1):
            raise name_a_volume(name)
        name = volume_name(name, 0) if guide.shaped.volumes else guide.scan
        return await self._redirect(guide, Look(name, guide.scan_id, grey, None, box, None))

    async def _link(self, request: web.Request, guide: _Guide) -> web.Response:
        asked = await read_json(request, LinkRequest) if request.get(BODY) else LinkRequest()
        expires_at = time.time() + asked.expires_s
        shared = Shared(guide.scan, guide.scan_id, grey_of(asked.bits, asked.grey_range), expires_at)
        url = f"{guide.endpoint}{shared.path('volumes', self._key)}/volume.zarr"
        url = await request[GUARD].revocable(request[CALLER], url, guide.scan, asked.expires_s)
        return json_response(Links(url, expires_at), 201)

    async def _zarr(self, guide: _Guide, key: str, shared: Shared) -> web.Response:
        if not is_chunk(key):
            document = msgspec.json.encode(guide.shaped.document(key, shared.grey))
            return web.Response(body=document, content_type="application/octet-stream")
        volume, box, chunk = guide.shaped.chunk(key)
        name = guide.scan if volume is None else volume_name(guide.scan, volume)
        look = Look(name, guide.scan_id, shared.grey, shared.expires_at, box, chunk)
        return await self._redirect(guide, look)

    async def _redirect(self, guide: _Guide, look: Look) -> web.Response:
        row = random.choice(look.box.rows)
        first = home_of(look.scan, row, guide.stores) if guide.stores else 0
        urls = list(filter(None, guide.stores[first:] + guide.stores[:first]))
        while urls and look.chunk and not await self._answers(urls[0]):
            del urls[0]
        if not urls:
            raise unavailable("No store of the tier was heard from just now.")
        headers = {"Location": urls[0] + look.path("looks", self._key), ALSO_AT_HEADER: " ".join(urls[1:3])}
        return web.Response(status=307, headers=headers)

    async def _answers(self, store: str) -> bool:
        """Just now. zarr-python 2 would take a store that is down for a chunk of zeros."""

        async def ask() -> bool:
            try:
                await greet(self._session, store, _GREETING_S)
            except Problem:
                return False
            return True

        if store not in self._greetings or self._greetings[store].done():
            self._greetings[store] = asyncio.create_task(ask())
        return await asyncio.shield(self._greetings[store])


async def _named(term: Term, name: str) -> Scan | Series:
    group, own, *volume = name.split("/")
    return await scan_or_volume(term, f"{group}/{own}", volume[-1] if volume else None)


def _held(scan: Scan, row: int) -> Held:
    record, (folder, place) = scan.records[slot("slices", row)], scan.stored_as(slot("slices", row))
    return Held(row, folder, blob_name(place, record.digest), record.holders)


def _asks_for_a_chunk(request: web.Request) -> bool:
    return is_chunk(request.match_info.get("key", "").removeprefix("/"))


def _shared_in(request: web.Request) -> Shared | None:
    return Shared.from_text(request.match_info["link"], time.time()) if "link" in request.match_info else None
