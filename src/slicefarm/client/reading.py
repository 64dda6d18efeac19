"""A client's calls that read final slices and saved frames."""

import contextlib
import functools
import math
import operator
import os
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Literal

import numpy as np
from numpy.typing import NDArray

from slicefarm.blobs.parts import Assembly
from slicefarm.client.calling import frame_path, scan_path, short_waits
from slicefarm.client.early import EarlyParts, rest_of_slice
from slicefarm.client.endpoints import Endpoints
from slicefarm.client.packed import Fetcher
from slicefarm.client.retries import Retrier
from slicefarm.client.scans import NEVER, Scans
from slicefarm.client.volumes import POLL_S, SliceReader, require_hope
from slicefarm.engine.sums_memory import aligned
from slicefarm.model.api import PartLinks, ScanStatus
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.scan import FrameKind, ScanSettings, volume_name
from slicefarm.net.pool import Answer
from slicefarm.net.tasks import all_of

_VOLUMES_AT_ONCE = 8


class Reading(Scans):
    async def slice(self, scan: str, row: int, wait_s: float = 0.0) -> NDArray[np.float32]:
        """The final slice, (y, x). Raises 409 `not_final` if there is none within `wait_s`.

        While it waits, it fetches the slice's early parts.
        """
        early, held_s = None, 0.0
        with contextlib.ExitStack() as stack:
            fetcher = Fetcher(lambda what, **rest: self._when_final(scan, what, held_s, **rest), scan, "slices", 1)
            stack.callback(fetcher.close)
            for turn, held_s in enumerate(short_waits(wait_s)):
                if turn and held_s and not early:
                    early = stack.enter_context(contextlib.closing(self._early_parts(scan, f"&row={row}")))
                    early.follow([row], fetcher)
                try:
                    return await rest_of_slice(row, early.so_far(row) if early else Assembly(), fetcher)
                except Problem as problem:
                    if problem.code != "not_final" or problem.extra.get(NEVER):
                        raise
                    refusal = problem
        raise refusal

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
        deadline, scan = time.monotonic() + wait_s, await self.pinned(scan, wait_s)
        status = await self.status(scan)
        if status.volumes not in (None, 1):
            raise invalid(f"{scan!r} is a series. Use `volumes`, or name one, as in {volume_name(scan, 0)!r}.")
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
        chosen = range(status.volumes) if numbers is None else list(map(operator.index, numbers))

        def check(status: ScanStatus) -> None:
            require_hope(scan, status)
            if beyond := [
                number for number in (() if numbers is None else chosen) if not 0 <= number < (status.volumes or 0)
            ]:
                raise invalid(f"The series has {status.volumes} volumes at most, so {beyond[0]} is out of range.")
            if status.state != "complete" and time.monotonic() >= deadline:
                raise Problem(409, "not_final", f"After {wait_s:g} s, the series {scan!r} is {status.state}.")

        if numbers is None:
            check(status)
        rows = range(status.rows) if rows is None else rows if isinstance(rows, tuple) else list(rows)
        side = await self.slice_columns(scan, status, check) if chosen else status.slice_columns or 0
        series = _room_for_volume((len(chosen), len(rows), side, side), out)

        async def fill(left: Iterator[tuple[int, int]]) -> None:
            for place, number in left:
                await self.volume(volume_name(scan, number), rows, max(0, deadline - time.monotonic()), series[place])

        left = enumerate(chosen)
        await all_of(fill(left) for _ in range(_VOLUMES_AT_ONCE))
        return series

    async def slice_columns(self, scan: str, status: ScanStatus, check: Callable[[ScanStatus], None]) -> int:
        """Waits for it if the scan is a full turn whose centre is not found yet. `check` may raise to give up."""
        while status.slice_columns is None:
            check(status)
            status = await self._held_status(scan, POLL_S)
        return status.slice_columns

    def slice_reader(self, scan: str, slice_bytes: int) -> SliceReader:
        """What `volume` and exports read with."""
        status, feed = functools.partial(self._held_status, scan), functools.partial(self._next_publications, scan)
        return SliceReader(self.fetcher(scan, "slices", slice_bytes), status, feed, self._early_parts(scan))

    def _early_parts(self, scan: str, query: str = "") -> EarlyParts:
        path, stores = f"{scan_path(scan)}/layers", Endpoints(self._pool, [""], Retrier(0))
        return EarlyParts(lambda after: self._ask(PartLinks, "GET", f"{path}?after={after}{query}"), stores)

    def fetcher(self, scan: str, kind: FrameKind | Literal["slices"], unpacked_bytes: int) -> Fetcher:
        endpoints, path = self._bulk, scan_path(scan)
        return Fetcher(lambda what, **rest: endpoints.ask("GET", f"{path}/{what}", **rest), scan, kind, unpacked_bytes)

    async def frame(self, scan: str, kind: FrameKind, index: int, settings: ScanSettings) -> NDArray[Any]:
        """A saved frame, (row, column). `settings` are those of the scan's recipe. Raises 409 `not_saved`."""
        body = (await self._endpoints.ask("GET", frame_path(scan, kind, index))).body
        return np.frombuffer(body, np.dtype(settings.dtype).newbyteorder("<")).reshape(settings.rows, settings.columns)

    async def _when_final(self, scan: str, what: str, wait_s: float, **options: Any) -> Answer:
        for held_s in short_waits(wait_s):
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


def _room_for_volume(shape: tuple[int, ...], out: NDArray[np.float32] | None) -> NDArray[np.float32]:
    if out is None:
        if (size := 4 * math.prod(shape)) > (memory := os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")):
            advice = "Ask for fewer `rows`, give a memory-mapped file as `out`, or export the scan."
            raise invalid(f"The volume has {size / 1e9:,.1f} GB, and this machine {memory / 1e9:,.1f} GB. {advice}")
        return aligned(*shape)
    if not (out.shape == shape and out.dtype == "<f4" and out.flags.c_contiguous and out.flags.writeable):
        raise invalid(f"`out` must be a writable, C-contiguous float32 array of shape {shape}.")
    return out
