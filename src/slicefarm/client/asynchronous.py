"""The client for asyncio programs."""

import asyncio
import builtins
import contextlib
import functools
import math
import operator
import os
import re
import secrets
import statistics
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, Self, TypeVar
from urllib.parse import quote, urlencode

import msgspec
import numpy as np
from numpy.typing import NDArray

from slicefarm.access.tokens import TRUST_S, IssuedToken, Scope, TokenList, TokenRecord, TokenRequest
from slicefarm.blobs.bands import row_shape
from slicefarm.blobs.batches import LABEL_HEADER
from slicefarm.blobs.strips import npy_image
from slicefarm.client.access import Access, load_access
from slicefarm.client.early import EarlyParts
from slicefarm.client.endpoints import Endpoints
from slicefarm.client.homes import IngestUrls
from slicefarm.client.ingest import Ingest
from slicefarm.client.packed import Fetcher, checked_slice, slice_digest
from slicefarm.client.regions import range_text, read_box, volume_shape
from slicefarm.client.retries import Retrier
from slicefarm.client.volumes import POLL_S, SliceReader, require_hope
from slicefarm.model.api import (
    OVERVIEW_SIZE,
    PREVIEW_WAIT_S,
    Accepted,
    ClusterStatus,
    Finish,
    Overview,
    OverviewRow,
    PartLinks,
    Publication,
    Publications,
    ScanList,
    ScanStatus,
)
from slicefarm.model.changes import Members, Nodes
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.model.events import Event, Events
from slicefarm.model.labels import Rebuilt
from slicefarm.model.looking import Box, Grey, Links, box_in, grey_of
from slicefarm.model.measured import ANGLES_HEADER
from slicefarm.model.recipe import Recipe, Rerun
from slicefarm.model.report import Report
from slicefarm.model.scan import FrameKind, ScanSettings, scan_name, slot, volume_name
from slicefarm.model.versions import Versions
from slicefarm.net.connections import PROCESSING, Bytes
from slicefarm.net.pool import Answer, Pool
from slicefarm.net.tasks import all_of
from slicefarm.net.tls import trusting

__all__ = ["PATIENCE_S", "AsyncClient", "Preview", "scan_path", "slice_digest"]

T = TypeVar("T")

PATIENCE_S = 60.0
_OVERVIEW_STREAMS = 8
_VOLUME = re.compile(r"([^/]+/[^/]+)(/volumes/(?:[0-9]+|latest))")
_ALL = slice(None)
_HELD_S = 0.5  # A long wait is many short ones, since a paused coordinator looks like one that is holding its answer.


@dataclass(frozen=True)
class Preview:
    image: NDArray[np.float32]
    partial: bool
    """False once the image is the final slice."""
    projections: int
    """How many projections are in the image. For an overview, the fewest in any of its rows."""
    assumed: list[str] = field(default_factory=list)
    """What stands in for a centre, flats or darks that are still to come, as sentences."""
    rows: list[int] = field(default_factory=list)
    """Those that the image shows."""


@dataclass(frozen=True)
class _OpenScan:
    settings: ScanSettings
    ingest_urls: IngestUrls


class AsyncClient:
    """Talks to one cluster. Create it inside a running event loop, and use it with `async with`.

    A scan is named `GROUP/NAME`. Every refusal is raised as a `Problem`. A request that meets silence or a 503 is
    repeated, wherever else it may succeed, for `patience_s` seconds. `authority` is the certificate, as PEM text, that
    a cluster's own are signed by.
    """

    def __init__(
        self, endpoints: Sequence[str], token: str, patience_s: float = PATIENCE_S, authority: str | None = None
    ) -> None:
        if not endpoints or isinstance(endpoints, str):
            raise invalid("Give a list of at least one endpoint URL.")
        try:
            self.access = msgspec.convert(
                {"endpoints": list(endpoints), "token": token, "authority": authority}, Access
            )
        except msgspec.ValidationError as error:
            raise invalid(f"Give endpoints as URLs, and a token without spaces: {error}.") from error
        if authority:
            trusting(authority)  # That refuses a text which is no certificate.
        self._pool = Pool(lambda _: token, authority)
        retrier = Retrier(patience_s)
        self._endpoints = Endpoints(self._pool, endpoints, retrier)
        self._bulk = Endpoints(self._pool, endpoints, retrier)
        """For pixels, whose slow answers must not make other requests more patient."""
        self._ingest = Ingest(self._pool, retrier)
        self._open_scans: dict[str, _OpenScan] = {}

    @classmethod
    def from_file(cls, cluster_json: Path | str | None = None, patience_s: float = PATIENCE_S) -> Self:
        """The file defaults to the one that `SLICEFARM_CLUSTER` names."""
        access = load_access(cluster_json)
        return cls(access.endpoints, access.token, patience_s, access.authority)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._ingest.close()
        await self._pool.aclose()

    async def open(self, scan: str, settings: ScanSettings) -> bool:
        """Declares a scan, or joins one that has the same settings. A 429 carries `extra["retry_after_s"]`.

        True if the scan is new. Otherwise it may hold frames.
        """

        async def ask_again() -> Accepted:
            return await self._ask(Accepted, "PUT", f"{path}?dry_run=true", data=_json(settings))

        answer = await self._endpoints.ask("PUT", path := scan_path(scan), data=_json(settings))
        self._open_scans[scan] = _OpenScan(
            settings, IngestUrls(_decoded(answer.body, Accepted, f"PUT {path}"), ask_again)
        )
        return answer.status == 201

    async def dry_run(self, scan: str, settings: ScanSettings) -> float | None:
        """Raises what `open` would, and creates nothing. Returns the expected tail, or None if the scan exists."""
        answer = await self._ask(Accepted, "PUT", f"{scan_path(scan)}?dry_run=true", data=_json(settings))
        return answer.expected_tail_s

    async def rerun(self, scan: str, name: str, changes: Rerun) -> ScanStatus:
        """Reconstructs the frames of `scan` again, as the scan `name` of the same group. It can be refused with 429."""
        group, _, own_name = name.rpartition("/")
        if group not in ("", scan.partition("/")[0]):
            raise invalid(f"A re-run of {scan} stays in its group, so it cannot be named {name!r}.")
        scan_name(scan.partition("/")[0], own_name)
        return await self._ask(ScanStatus, "PUT", f"{scan_path(scan)}/reruns/{quote(own_name)}", data=_json(changes))

    async def put_frame(
        self, scan: str, kind: FrameKind, index: int, pixels: NDArray[Any], angle_deg: float | None = None
    ) -> None:
        """Returns once the frame, (row, column), is synced on two machines. Leave `pixels` unchanged until then.

        `angle_deg` is for the projections of a scan with `measured_angles`.
        """
        settings, urls = (opened := self._opened(scan)).settings, opened.ingest_urls
        body = _frame_bytes(pixels, settings)
        await self._ingest.put_pixels(
            urls, scan_path(scan), slot(kind, index), body, row_shape(settings), _angle(angle_deg)
        )

    async def put_bslz4_frame(
        self, scan: str, kind: FrameKind, index: int, chunk: bytes | memoryview, angle_deg: float | None = None
    ) -> None:
        """Like `put_frame`, for pixels that are packed as Dectris sends them, or as HDF5's bitshuffle filter does."""
        opened, path = self._opened(scan), f"{scan_path(scan)}/{slot(kind, index)}"
        body, headers = bytes(chunk), {"Content-Encoding": "bslz4", **_angle(angle_deg)}
        await self._ingest.put(opened.ingest_urls, path, body, headers, opened.settings.frame_bytes)

    async def finish(self, scan: str, projections: int) -> ScanStatus:
        """Gives a series its length. Some frames may still be on their way. Raises 409 if a later one is saved."""
        return await self._ask(ScanStatus, "POST", f"{scan_path(scan)}/finish", data=_json(Finish(projections)))

    async def frame(self, scan: str, kind: FrameKind, index: int, settings: ScanSettings) -> NDArray[Any]:
        """A saved frame, (row, column). `settings` are those of the scan's recipe. Raises 409 `not_saved`."""
        body = (await self._endpoints.ask("GET", f"{scan_path(scan)}/{slot(kind, index)}")).body
        return np.frombuffer(body, np.dtype(settings.dtype).newbyteorder("<")).reshape(settings.rows, settings.columns)

    async def scans(self, group: str | None = None, match: str = "", limit: int = 50, skip: int = 0) -> ScanList:
        """The newest scans whose names contain `match`: of one group, or of all that the token reaches."""
        path = "/v1/scans" if group is None else f"/v1/scans/{quote(group, safe='')}"
        return await self._ask(ScanList, "GET", f"{path}?{urlencode({'match': match, 'limit': limit, 'skip': skip})}")

    async def events(self, after: int | None = None, wait_s: float = 0.0) -> list[Event]:
        """The next events after that `seq`, or the oldest that are kept. It is empty if none comes within `wait_s`.

        Raises 410 `events_missed` if the next one is no longer kept.
        """
        query = "" if after is None else f"&after={operator.index(after)}"
        for held_s in _short_waits(wait_s):
            if found := (await self._ask(Events, "GET", f"/v1/events?wait={held_s}{query}", held_s=held_s)).events:
                break
        return found

    async def recipe(self, scan: str) -> Recipe:
        return await self._ask(Recipe, "GET", f"{scan_path(scan)}/recipe")

    async def report(self, scan: str) -> Report:
        """What the frames themselves show. It grows during the scan, and is whole once the scan is complete."""
        return await self._ask(Report, "GET", f"{scan_path(scan)}/report")

    async def status(self, scan: str) -> ScanStatus:
        return await self._ask(ScanStatus, "GET", scan_path(scan))

    async def pinned(self, scan: str) -> str:
        """With a number in place of `latest`, for work that takes several requests."""
        return (await self.status(scan)).name if scan.endswith("/volumes/latest") else scan

    async def wait(self, scan: str, wait_s: float = math.inf) -> ScanStatus:
        """The status as soon as the scan is complete, or after `wait_s`. Raises a 409 if it never will be."""
        for held_s in _short_waits(wait_s):
            require_hope(scan, status := await self._held_status(scan, held_s))
            if status.state == "complete":
                break
        return status

    async def slice(self, scan: str, row: int, wait_s: float = 0.0) -> NDArray[np.float32]:
        """The final slice, (y, x). Raises 409 `not_final` if there is none within `wait_s`."""
        images, ask = [], functools.partial(self._when_final, scan, wait_s=wait_s)
        with contextlib.closing(Fetcher(ask, scan, "slices", 1)) as fetcher:
            await fetcher.fetch([row], lambda _, name, blob: images.append(checked_slice(name, blob)))
        return images[0]

    async def slice_file(self, scan: str, row: int, wait_s: float = 0.0) -> bytes:
        """Like `slice`, as the `.npy` file whose digest is in the publication."""
        return bytes((await self._when_final(scan, f"slices/{row}", wait_s)).body)

    async def volume(
        self,
        scan: str,
        rows: Iterable[int] | None = None,
        wait_s: float = math.inf,
        out: NDArray[np.float32] | None = None,
    ) -> NDArray[np.float32]:
        """All slices, or those of `rows`, as one (row, y, x) array. Each is fetched as soon as it is final.

        Raises a 409 if one never will be, or is not within `wait_s`. It fills and returns `out`, if that is given.
        """
        if isinstance(rows, tuple) and len(rows) == 2:
            raise invalid(f"rows={rows} could mean range{rows}, or only the two rows {list(rows)}. Give one of those.")
        deadline, status = time.monotonic() + wait_s, await self.status(scan)
        if status.volumes not in (None, 1):
            raise invalid(f"{scan!r} is a series. Use `volumes`, or name one, as in {volume_name(scan, 0)!r}.")
        scan = status.name if status.volume is not None else scan  # The latest one may change meanwhile.
        chosen = range(status.rows) if rows is None else list(map(operator.index, rows))
        if len(set(chosen).intersection(range(status.rows))) < len(chosen):
            raise invalid(f"The rows of {scan!r} are 0 to {status.rows - 1}. Give only those, and each at most once.")

        def check(status: ScanStatus) -> None:
            require_hope(scan, status)
            if time.monotonic() >= deadline:
                final = f"{status.final_slices:,} of {status.rows:,} slices of {scan!r} are final"
                raise Problem(409, "not_final", f"After {wait_s:g} s, {final}: the scan is {status.state}.")

        side = await self.slice_columns(scan, status, check)
        volume = _room_for_volume((len(chosen), side, side), out)
        with contextlib.closing(self.slice_reader(scan, 4 * side**2)) as reader:
            await reader.fill(volume, chosen, check, fresh=out is None and status.state != "complete")
        return volume

    async def volumes(
        self,
        scan: str,
        numbers: Iterable[int] | None = None,
        rows: Iterable[int] | None = None,
        wait_s: float = math.inf,
        out: NDArray[np.float32] | None = None,
    ) -> NDArray[np.float32]:
        """Like `volume`, for these volumes of a series, as (volume, row, y, x). For all, it waits for its end."""
        deadline, status = (
            time.monotonic() + wait_s,
            await (self.wait(scan, wait_s) if numbers is None else self.status(scan)),
        )
        if status.volumes is None:
            raise invalid(f"{scan!r} is no series. Use `volume`.")

        def check(status: ScanStatus) -> None:
            require_hope(scan, status)
            if status.state != "complete" and time.monotonic() >= deadline:
                raise Problem(409, "not_final", f"After {wait_s:g} s, the series {scan!r} is {status.state}.")

        if numbers is None:
            check(status)
        chosen = range(status.volumes) if numbers is None else list(map(operator.index, numbers))
        rows = range(status.rows) if rows is None else rows if isinstance(rows, tuple) else list(rows)
        side = await self.slice_columns(scan, status, check) if chosen else status.slice_columns or 0
        series = _room_for_volume((len(chosen), len(rows), side, side), out)

        async def fill(left: Iterator[tuple[int, int]]) -> None:
            for place, number in left:
                await self.volume(volume_name(scan, number), rows, max(0, deadline - time.monotonic()), series[place])

        left = enumerate(chosen)
        await all_of(fill(left) for _ in range(_OVERVIEW_STREAMS))
        return series

    async def region(
        self,
        scan: str,
        z: builtins.slice = _ALL,
        y: builtins.slice = _ALL,
        x: builtins.slice = _ALL,
        bin: int = 1,
        bits: int = 32,
        grey_range: tuple[float, float] | None = None,
    ) -> NDArray[Any]:
        """That part of the volume as (z, y, x), with the means of cubes of `bin` a side. Raises 409 `not_final`.

        With 8 or 16 `bits`, `grey_range` has the values of the lowest and the highest level.
        """
        grey, ranges, status = grey_of(bits, grey_range), [*map(range_text, (z, y, x))], await self.status(scan)
        return await self.box(status.name, box_in(volume_shape(status), ranges, bin, status.is_sweep), grey)

    async def box(self, scan: str, box: Box, grey: Grey | None = None) -> NDArray[Any]:
        """Like `region`, for a box that is known to lie in the volume."""

        async def get(query: str) -> Bytes:
            path = f"{scan_path(scan)}/region?{query}"
            return (await self._bulk.ask("GET", path, headers={"Connection": PROCESSING})).body

        return await read_box(get, box, grey)

    async def link(
        self, scan: str, expires_s: float = 86400, bits: int = 32, grey_range: tuple[float, float] | None = None
    ) -> str:
        """The URL of the volume as OME-Zarr. Whoever has it can read this volume, until it expires."""
        asked = _json({"expires_s": expires_s, "bits": bits, "grey_range": grey_range})
        return (await self._ask(Links, "POST", f"{scan_path(scan)}/links", data=asked)).zarr

    async def slice_columns(self, scan: str, status: ScanStatus, check: Callable[[ScanStatus], None]) -> int:
        """Waits for it if the scan is a full turn whose centre is not found yet. `check` may raise to give up."""
        while status.slice_columns is None:
            check(status)
            status = await self._held_status(scan, POLL_S)
        return status.slice_columns

    def slice_reader(self, scan: str, slice_bytes: int) -> SliceReader:
        """What `volume` and exports read with."""
        status, feed = functools.partial(self._held_status, scan), functools.partial(self.publications, scan)
        stores = Endpoints(self._pool, [""], Retrier(0))
        early = EarlyParts(lambda after: self._ask(PartLinks, "GET", f"{scan_path(scan)}/layers?after={after}"), stores)
        return SliceReader(self.fetcher(scan, "slices", slice_bytes), status, feed, early)

    def fetcher(self, scan: str, kind: FrameKind | Literal["slices"], unpacked_bytes: int) -> Fetcher:
        endpoints, path = self._bulk, scan_path(scan)
        return Fetcher(lambda what, **rest: endpoints.ask("GET", f"{path}/{what}", **rest), scan, kind, unpacked_bytes)

    async def is_saved(self, scan: str, kind: FrameKind, index: int) -> bool:
        try:
            await self.frame_link(scan, kind, index)
        except Problem as problem:
            if problem.code != "not_saved":
                raise
            return False
        return True

    async def frame_link(self, scan: str, kind: FrameKind, index: int) -> str:
        """A URL at a store that serves a saved frame, and needs no token. Raises 409 `not_saved`."""
        path = f"{scan_path(scan)}/{slot(kind, index)}"
        return (await self._endpoints.ask("GET", path, follow=False)).headers["Location"]

    async def preview(self, scan: str, row: int) -> Preview:
        """The slice so far. Raises 409 `no_preview` if there is none, as before the first projections."""
        answer = await self._endpoints.ask("GET", f"{scan_path(scan)}/previews/{row}?packed=true", PREVIEW_WAIT_S)
        image = await asyncio.to_thread(checked_slice, answer.headers[LABEL_HEADER], answer.body)
        partial, projections = answer.headers["Slicefarm-Partial"], answer.headers["Slicefarm-Projections"]
        assumed = msgspec.json.decode(answer.headers.get("Slicefarm-Assumed", "[]"), type=list[str])
        return Preview(image, partial != "false", int(projections), assumed, [row])

    async def overview(self, scan: str, size: int = OVERVIEW_SIZE, wait_s: float = 10.0) -> Preview:
        """The whole volume so far as (z, y, x), at most `size` a side: evenly spaced rows, each reduced by block means.

        A row that is not there after `wait_s` is NaN. Raises 409 `no_preview` if none is.
        """
        deadline, path = time.monotonic() + wait_s, f"{scan_path(await self.pinned(scan))}/overview?size={size}"
        stores, images = Endpoints(self._pool, [""], Retrier(0)), dict[int, Preview]()

        async def fetch(rows: Iterator[OverviewRow], assumed: list[str]) -> None:
            for each in rows:
                with contextlib.suppress(Problem):  # The next answer has another link.
                    image = npy_image((await stores.ask("GET", each.url)).body)
                    images[each.row] = Preview(image, each.partial, each.projections, assumed * each.partial)

        while True:
            listed = await self._ask(Overview, "GET", path, held_s=PREVIEW_WAIT_S)
            rows = sorted([*listed.missing_rows, *(each.row for each in listed.rows)])
            new = (each for each in listed.rows if each.row not in images)
            await all_of(fetch(new, listed.assumed) for _ in range(_OVERVIEW_STREAMS))
            if len(images) == len(rows) or time.monotonic() >= deadline:
                break
            await asyncio.sleep(POLL_S)
        if not images:
            raise unavailable(f"No store gave a row of the overview of {scan!r}.")
        shape = statistics.mode(each.image.shape for each in images.values())  # It can change when the centre is found.
        images = {row: each for row, each in images.items() if each.image.shape == shape}
        volume = np.stack([images[row].image if row in images else np.full(shape, np.nan, "f4") for row in rows])
        partial = len(images) < len(rows) or any(each.partial for each in images.values())
        assumed = list(dict.fromkeys(sentence for each in images.values() for sentence in each.assumed))
        return Preview(volume, partial, min(each.projections for each in images.values()), assumed, rows)

    async def publications(self, scan: str, after: int = 0) -> list[Publication]:
        """Every publication so far whose `seq` is above `after`."""
        feed: list[Publication] = []
        path = f"{scan_path(await self.pinned(scan))}/publications"
        while page := (await self._ask(Publications, "GET", f"{path}?after={after}")).publications:
            feed += page
            after = page[-1].seq
        return feed

    async def cancel(self, scan: str) -> None:
        """Stops the work and keeps the data."""
        await self._endpoints.ask("POST", f"{scan_path(scan)}/cancel")

    async def delete(self, scan: str) -> None:
        """Removes the data for good. The name cannot be used again."""
        try:
            await self._endpoints.ask("DELETE", scan_path(scan))
        except Problem as problem:
            if problem.status != 410:  # An earlier try may have landed although its answer was lost.
                raise
        self._open_scans.pop(scan, None)

    async def archive(self, scan: str) -> ScanStatus:
        """Has an ended scan moved to the archive, in the background. Its status then says `archive: "done"`."""
        return await self._ask(ScanStatus, "POST", f"{scan_path(scan)}/archive")

    async def begin_archive(self) -> ClusterStatus:
        """Says that the folder at `archive_dir` is the archive, and no mount point that lacks its mount."""
        return await self._ask(ClusterStatus, "PUT", "/v1/cluster/archive")

    async def confirm_deletions(self) -> ClusterStatus:
        """Says that the scans which health lists under `unconfirmed_deletions` were truly deleted."""
        return await self._ask(ClusterStatus, "POST", "/v1/cluster/confirm-deletions")

    async def drain(self, node: str, draining: bool = True) -> ClusterStatus:
        """Empties a worker or a store so that it can be stopped, or with False puts it back in use."""
        path = f"/v1/cluster/draining/{quote(node, safe='')}"
        return await self._ask(ClusterStatus, "PUT" if draining else "DELETE", path)

    async def rebuild(self) -> Rebuilt:
        """Brings the ended scans on the stores and in the archive back into a ledger that is new or restored."""
        while not (progress := await self._ask(Rebuilt, "POST", "/v1/cluster/rebuild")).done:
            pass
        return progress

    async def members(self) -> Members:
        """The cluster's ledger members, coordinators and stores."""
        return await self._ask(Members, "GET", "/v1/cluster/members")

    async def join(self, nodes: Nodes) -> Members:
        """Adds stores and coordinators, or gives members another address or rack."""
        return await self._ask(Members, "POST", "/v1/cluster/members", data=_json(nodes))

    async def leave(self, node: str) -> Members:
        """Removes a coordinator, or a store that is drained."""
        return await self._ask(Members, "DELETE", f"/v1/cluster/members/{quote(node, safe='')}")

    async def retire(self, workers: list[str]) -> ClusterStatus:
        """Stops missing workers that are gone for good."""
        return await self._ask(ClusterStatus, "POST", "/v1/cluster/retire", data=_json({"workers": workers}))

    async def versions(self) -> Versions:
        """The cluster version, and the release that each node runs."""
        return await self._ask(Versions, "GET", "/v1/cluster/versions")

    async def finalize(self) -> Versions:
        """Ends an upgrade. New formats are written from now on, and no node can go back to the earlier release."""
        return await self._ask(Versions, "POST", "/v1/cluster/finalize")

    async def cluster(self) -> ClusterStatus:
        return await self._ask(ClusterStatus, "GET", "/v1/cluster")

    async def issue_token(
        self, group: str, label: str = "", scope: Scope = "full", expires_s: float | None = None
    ) -> IssuedToken:
        """The id is chosen here, so that a repeat after silence cannot make a second token."""
        path = f"{_tokens_path(group)}/{secrets.token_hex(5)}"
        return await self._ask(IssuedToken, "PUT", path, data=_json(TokenRequest(label, scope, expires_s)))

    async def tokens(self, group: str | None = None) -> list[TokenRecord]:
        return (await self._ask(TokenList, "GET", "/v1/tokens" if group is None else _tokens_path(group))).tokens

    async def revoke_token(self, group: str, token_id: str) -> None:
        """Returns once no node accepts the token, or a link that was made for it."""
        await self._endpoints.ask("DELETE", f"{_tokens_path(group)}/{quote(token_id, safe='')}", TRUST_S)

    async def _held_status(self, scan: str, held_s: float) -> ScanStatus:
        return await self._ask(ScanStatus, "GET", f"{scan_path(scan)}?wait={held_s}", held_s=held_s)

    async def _when_final(self, scan: str, what: str, wait_s: float, **options: Any) -> Answer:
        for held_s in _short_waits(wait_s):
            asked_at = time.monotonic()
            try:
                return await self._endpoints.ask("GET", f"{scan_path(scan)}/{what}?wait={held_s}", held_s, **options)
            except Problem as problem:
                if problem.code != "not_final":
                    raise
                refusal = problem
            if time.monotonic() - asked_at < held_s / 2:
                await self.wait(scan, 0)  # An early refusal means that the scan has ended, and this raises that.
        raise refusal

    def _opened(self, scan: str) -> _OpenScan:
        if (opened := self._open_scans.get(scan)) is None:
            raise invalid(f"Open {scan!r} with this client before you send it frames.")
        return opened

    async def _ask(self, answer: type[T], method: str, path: str, **options: Any) -> T:
        return _decoded((await self._endpoints.ask(method, path, **options)).body, answer, f"{method} {path}")


def scan_path(scan: str) -> str:
    """Checks a scan's name and gives its place in the interface."""
    if volume := _VOLUME.fullmatch(scan):
        return scan_path(volume[1]) + volume[2]
    group, slash, name = scan.partition("/")
    if not slash:
        raise invalid(f"A scan is named GROUP/NAME, such as g01/tooth, not {scan!r}.")
    return f"/v1/scans/{quote(scan_name(group, name))}"


def _tokens_path(group: str) -> str:
    scan_name(group, "any")
    return f"/v1/tokens/{quote(group)}"


def _room_for_volume(shape: tuple[int, ...], out: NDArray[np.float32] | None) -> NDArray[np.float32]:
    if out is None:
        if (size := 4 * math.prod(shape)) > (memory := os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")):
            advice = "Ask for fewer `rows`, give a memory-mapped file as `out`, or export the scan."
            raise invalid(f"The volume has {size / 1e9:,.1f} GB, and this machine {memory / 1e9:,.1f} GB. {advice}")
        return np.empty(shape, np.float32)
    if not (out.shape == shape and out.dtype == "<f4" and out.flags.c_contiguous and out.flags.writeable):
        raise invalid(f"`out` must be a writable, C-contiguous float32 array of shape {shape}.")
    return out


def _decoded(body: Bytes, answer: type[T], request: str) -> T:
    try:
        return msgspec.json.decode(body, type=answer)
    except msgspec.DecodeError as error:
        raise invalid(f"The answer to {request} is not slicefarm's: {error}. Check the endpoints.") from error


def _json(value: object) -> bytes:
    return msgspec.json.encode(value, enc_hook=_plain)


def _plain(value: object) -> object:
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist()
    if isinstance(value, range):
        return list(value)
    raise invalid(f"A setting cannot be a {type(value).__name__}. Give numbers, text, lists, ranges or arrays.")


def _angle(angle_deg: float | None) -> dict[str, str]:
    return {} if angle_deg is None else {ANGLES_HEADER: repr(float(angle_deg))}


def _frame_bytes(pixels: NDArray[Any], settings: ScanSettings) -> memoryview:
    if pixels.shape != (settings.rows, settings.columns) or pixels.dtype.newbyteorder("=") != settings.dtype:
        raise invalid(
            f"The frame is {pixels.dtype.name} {pixels.shape}, "
            f"but the scan has {settings.dtype} {(settings.rows, settings.columns)}."
        )
    return np.ascontiguousarray(pixels, pixels.dtype.newbyteorder("<")).reshape(-1).view(np.uint8).data


def _short_waits(wait_s: float) -> Iterator[float]:
    """Splits a wait into at least one short one, and ends when its time is up."""
    deadline = time.monotonic() + wait_s
    while True:
        yield round(max(0.0, min(_HELD_S, deadline - time.monotonic())), 3)
        if time.monotonic() >= deadline:
            return
