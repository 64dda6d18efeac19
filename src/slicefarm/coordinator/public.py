"""The public HTTP interface of the leading coordinator.

These handlers read the farm, which may be ahead of the ledger. `node` holds each answer back until it is settled.
"""

import random
import secrets
from typing import Annotated

import msgspec
from aiohttp import web

from slicefarm.blobs.protocol import Link
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.term import Term
from slicefarm.model.api import PREVIEW_WAIT_S, Accepted, ClusterStatus, Publications
from slicefarm.model.credentials import Credentials
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.model.records import Record, blob_name
from slicefarm.model.scan import ScanSettings, slot
from slicefarm.net.server import SCAN_PATH, json_response, parse, read_json, requested_scan

MAX_WAIT_S = 300.0
_PUBLICATIONS_A_PAGE = 2048

_Seconds = Annotated[float, msgspec.Meta(ge=0)]
_Natural = Annotated[int, msgspec.Meta(ge=0)]


class PublicApi:
    def __init__(self, name: str, term: Term) -> None:
        self.term = term
        self._name, self._farm = name, term.farm
        self._credentials = Credentials(term.farm.config.secret)

    async def put_scan(self, request: web.Request) -> web.Response:
        name, settings = requested_scan(request), await read_json(request, ScanSettings)
        new = name not in self._farm.catalog.headers
        if new:
            self._farm.scan_requested(name, settings, secrets.token_hex(8))
        elif (await self.term.scan(name)).settings != settings:
            raise Problem(409, "conflict", f"Scan {name!r} exists with other settings. Choose another name.")
        tier = [store for store in self._farm.config.stores if store.zone == "tier"]
        tier.sort(key=lambda store: not self._farm.fleet.is_up(store.name))
        return json_response(Accepted([store.url for store in tier]), 201 if new else 200)

    async def get_scan(self, request: web.Request) -> web.Response:
        scan = await self._scan(request)
        await self.term.until(scan.id, lambda: scan.header.ended, wait_s(request))
        return await self._status(request)

    async def get_slice(self, request: web.Request) -> web.Response:
        scan, row = await self._scan_and_row(request)
        if wait_s(request) and not scan.published(row):
            self._farm.reader_waits(scan, row, wait_s(request))
            await self.term.until((scan.id, row), lambda: scan.published(row) or scan.header.ended, wait_s(request))
            scan = await self._scan(request)
        if not (record := scan.published(row)):
            raise Problem(409, "not_final", f"Slice {row} is not final: the scan is {scan.status().state}.")
        return self._redirect(scan, slot("slices", row), record, {})

    async def get_preview(self, request: web.Request) -> web.Response:
        farm, (scan, row) = self._farm, await self._scan_and_row(request)

        def ready() -> object:
            return scan.published(row) or scan.header.ended or farm.preview(scan, row, fresh=True)

        if not ready() and farm.preview_requested(scan, row):
            await self.term.until((scan.id, row), ready, PREVIEW_WAIT_S)
            scan = await self._scan(request)
        if record := scan.published(row):
            return self._redirect(scan, slot("slices", row), record, _marks(False, scan.settings.angles))
        if preview := farm.preview(scan, row, fresh=False):
            record = Record(preview.digest, (preview.store,))
            return self._redirect(scan, slot("previews", row), record, _marks(True, preview.projections))
        raise Problem(409, "no_preview", f"No worker has a running sum for slice {row} just now.")

    async def get_publications(self, request: web.Request) -> web.Response:
        scan, after = await self._scan(request), parse(request.query.get("after", "0"), _Natural, "after")
        return json_response(Publications(scan.publications[after : after + _PUBLICATIONS_A_PAGE]))

    async def cancel_scan(self, request: web.Request) -> web.Response:
        self._farm.scan_cancelled(await self._scan(request))
        return await self._status(request)

    async def delete_scan(self, request: web.Request) -> web.Response:
        self._farm.scan_deleted(await self._scan(request))
        return json_response({"state": "deleted"})

    async def get_cluster(self, _: web.Request) -> web.Response:
        farm, fleet = self._farm, self._farm.fleet
        workers, stores = fleet.worker_statuses(), fleet.store_statuses()
        pending = farm.audits.repairs_pending, farm.audits.pending
        return json_response(ClusterStatus(self._name, farm.admitting, workers, stores, *pending, farm.counters))

    async def _status(self, request: web.Request) -> web.Response:
        await self.term.catch_up_on_frames(await self._scan(request))
        return json_response((await self._scan(request)).status())

    async def _scan(self, request: web.Request) -> Scan:
        return await self.term.scan(requested_scan(request))

    async def _scan_and_row(self, request: web.Request) -> tuple[Scan, int]:
        scan, row = await self._scan(request), parse(request.match_info["row"], int, "The row")
        if not 0 <= row < scan.settings.rows:
            raise invalid(f"The scan has {scan.settings.rows} rows, counted from 0, so {row} is out of range.")
        return scan, row

    def _redirect(self, scan: Scan, place: str, record: Record, headers: dict[str, str]) -> web.Response:
        fleet = self._farm.fleet
        holders = [store for store in record.holders if fleet.is_up(store)]
        if not holders:
            raise unavailable("No store that holds this was heard from just now.")
        holders.sort(key=lambda store: (fleet.stores[store].node.zone != "tier", random.random()))
        path = Link(scan.id, blob_name(place, record.digest), holders, headers).path(self._credentials)
        url = self._farm.config.url(fleet.stores[holders[0]].node, "tier")
        return web.Response(status=307, headers={"Location": url + path, **headers})


ROUTES = [
    ("PUT", SCAN_PATH, PublicApi.put_scan),
    ("GET", SCAN_PATH, PublicApi.get_scan),
    ("DELETE", SCAN_PATH, PublicApi.delete_scan),
    ("POST", SCAN_PATH + "/cancel", PublicApi.cancel_scan),
    ("GET", SCAN_PATH + "/slices/{row}", PublicApi.get_slice),
    ("GET", SCAN_PATH + "/previews/{row}", PublicApi.get_preview),
    ("GET", SCAN_PATH + "/publications", PublicApi.get_publications),
    ("GET", "/v1/cluster", PublicApi.get_cluster),
]


def wait_s(request: web.Request) -> float:
    seconds: float = parse(request.query.get("wait", "0"), _Seconds, "wait")
    return min(seconds, MAX_WAIT_S)


def _marks(partial: bool, projections: int) -> dict[str, str]:
    return {"Slicefarm-Partial": str(partial).lower(), "Slicefarm-Projections": str(projections)}
