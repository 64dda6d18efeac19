"""A client's calls for looking at a scan: regions, links, previews and overviews."""

import asyncio
import contextlib
import statistics
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from slicefarm.blobs.batches import LABEL_HEADER
from slicefarm.blobs.protocol import DRAWS_STREAKS
from slicefarm.blobs.strips import npy_image
from slicefarm.client.calling import as_json, scan_path
from slicefarm.client.endpoints import Endpoints
from slicefarm.client.packed import checked_slice
from slicefarm.client.regions import range_text, read_box, volume_shape
from slicefarm.client.retries import Retrier
from slicefarm.client.scans import Scans
from slicefarm.client.volumes import POLL_S
from slicefarm.model.api import (
    OVERVIEW_SIZE,
    PREVIEW_WAIT_S,
    Overview,
    OverviewRow,
)
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.looking import Box, Grey, Links, Tally, box_in, grey_of
from slicefarm.net.connections import PROCESSING, Bytes
from slicefarm.net.tasks import all_of

_OVERVIEW_STREAMS = 8
_ALL = slice(None)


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


class Viewing(Scans):
    async def region(
        self,
        scan: str,
        z: slice = _ALL,
        y: slice = _ALL,
        x: slice = _ALL,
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
        return (await self.box_and_tally(scan, box, grey))[0]

    async def box_and_tally(self, scan: str, box: Box, grey: Grey | None) -> tuple[NDArray[Any], Tally]:
        """The tally is empty unless `grey` asks for it."""

        async def get(query: str) -> Bytes:
            path = f"{scan_path(scan)}/region?{query}"
            return (await self._bulk.ask("GET", path, headers={"Connection": PROCESSING})).body

        return await read_box(get, box, grey)

    async def link(
        self, scan: str, expires_s: float = 86400, bits: int = 32, grey_range: tuple[float, float] | None = None
    ) -> str:
        """The URL of the volume as OME-Zarr. Whoever has it can read this volume, until it expires."""
        asked = as_json({"expires_s": expires_s, "bits": bits, "grey_range": grey_range})
        return (await self._ask(Links, "POST", f"{scan_path(scan)}/links", data=asked)).zarr

    async def preview(self, scan: str, row: int) -> Preview:
        """The slice so far. Raises 409 `no_preview` if there is none, as before the first projections."""
        path = f"{scan_path(scan)}/previews/{row}?packed=true"
        answer = await self._endpoints.ask("GET", path, PREVIEW_WAIT_S, headers=DRAWS_STREAKS)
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
            is_mixed = len({each.image.shape for each in images.values()}) > 1  # As when the centre has been found.
            if (len(images) == len(rows) and not is_mixed) or time.monotonic() >= deadline:
                break
            if is_mixed:
                images.clear()
            await asyncio.sleep(POLL_S)
        if not images:
            raise unavailable(f"No store gave a row of the overview of {scan!r}.")
        shape = statistics.mode(each.image.shape for each in images.values())
        images = {row: each for row, each in images.items() if each.image.shape == shape}
        volume = np.stack([images[row].image if row in images else np.full(shape, np.nan, "f4") for row in rows])
        partial = len(images) < len(rows) or any(each.partial for each in images.values())
        assumed = list(dict.fromkeys(sentence for each in images.values() for sentence in each.assumed))
        return Preview(volume, partial, min(each.projections for each in images.values()), assumed, rows)
