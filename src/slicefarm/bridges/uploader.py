"""Getting scans to the cluster, however long it is away or full. It reads the assembly, and never holds it up."""

import asyncio
import functools
import itertools
import logging
import time
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from slicefarm.bridges.assembly import DAMAGED, NOT_HELD, LiveScan
from slicefarm.bridges.choices import Choices, dark_level
from slicefarm.bridges.pixels import Packed, UnusableError
from slicefarm.bridges.report import Report
from slicefarm.bridges.spool import Spool
from slicefarm.client import AsyncClient, Problem, Reuse, ScanSettings
from slicefarm.client.tasks import together
from slicefarm.model.scan import FRAME_KINDS, MAX_DEADLINE_S, FrameKind
from slicefarm.net.loops import Bell

T = TypeVar("T")
log = logging.getLogger(__name__)

_WARN_EVERY_S = 15.0
_LONGEST_WAIT_S = 5.0
_UNPACKED_IN_PLACE_BYTES = 1 << 17
"""Smaller frames cost less to unpack than to hand to a thread."""


class Uploader:
    def __init__(self, client: AsyncClient, choices: Choices, spool: Spool, report: Report, changed: Bell) -> None:
        self._client, self._choices, self._spool, self._report, self._changed = client, choices, spool, report, changed
        self._scans = spool.state.assembly.scans
        self._restored = list(self._scans)
        self._refused: list[LiveScan] = []
        """They stay in the spool, for a start with other choices."""
        self._next_warning_s = 0.0

    def next_scan(self) -> LiveScan | None:
        return next((scan for scan in self._scans if not any(scan is other for other in self._refused)), None)

    async def run(self) -> None:
        """One scan at a time, oldest first, as the cluster itself serves them."""
        for scan in self._restored:
            scan.queue = [(kind, index) for kind, index, _ in scan.unsaved()]
        while True:
            await self._deliver(await self._changed.until(self.next_scan))
            self._changed.ring()

    async def _deliver(self, scan: LiveScan) -> None:
        try:
            await self._changed.until(lambda: not scan.uncounted or None)
            settings = await self._open(scan)
            await self._send(scan, settings)
            if self._spool.after_crash and any(scan is other for other in self._restored):
                await self._strike_saved_from_lost(scan, settings)
        except Problem as problem:
            is_unwanted = scan.settings and problem.code in ("cancelled", "deleted") and await self._is_over(scan)
            log.error("%s: %s%s", scan.name, problem, "" if is_unwanted else " Its frames are kept in the spool.")
            if not is_unwanted:
                await self._changed.until(lambda: scan.ended or None)
                self._refused.append(scan)
                self._report.scans += 1
                return
            await self._changed.until(lambda: self._drop_frames(scan) or None)
            self._report.abandoned(scan, problem.detail)
        else:
            self._report.delivered(scan)
            self._spool.state.previous |= dict.fromkeys(_lends(scan, settings), scan.name)
        self._scans[:] = [other for other in self._scans if other is not scan]

    async def _open(self, scan: LiveScan) -> ScanSettings:
        if accepted := scan.settings:
            await self._retrying(lambda: self._client.open(scan.name, accepted))
            return accepted
        choices, previous = self._choices, self._spool.state.previous
        settings = await self._retrying(lambda: choices.settings(self._client, scan, previous))
        scan.name, settings = await self._declare(scan.name, settings)
        scan.settings, scan.lenders = settings, choices.reuse(scan, previous).lenders
        await self._spool.save()  # Before any frame, so that a restart finds the scan that they went to.
        log.info("%s: Began, with %d projections of %s.", scan.name, settings.angles, scan.shape)
        return settings

    async def _declare(self, wanted_name: str, settings: ScanSettings) -> tuple[str, ScanSettings]:
        """A scan's notes name its source, so its settings never equal another's, and it never joins one."""
        names = itertools.chain([wanted_name], (f"{wanted_name}.{number}" for number in itertools.count(2)))
        name = next(names)
        while True:
            try:
                await self._retrying(functools.partial(self._client.open, name, settings), wait_for_room=False)
                return name, settings
            except Problem as problem:
                if problem.code in ("conflict", "deleted"):
                    name = next(names)
                elif problem.status != 429:
                    raise
                elif settings.deadline_s < MAX_DEADLINE_S:  # Late slices on the cluster beat frames in one folder.
                    log.warning("%s: %s Asking again without a deadline.", name, problem)
                    settings = replace(settings, deadline_s=MAX_DEADLINE_S)
                else:
                    await self._wait_out(problem)

    async def _send(self, scan: LiveScan, settings: ScanSettings) -> None:
        reuse = Reuse(flats_from=scan.lenders.get("flats"), darks_from=scan.lenders.get("darks"))
        room = asyncio.Semaphore(min(max(self._spool.buffer.under_way_bytes // settings.frame_bytes, 4), 64))
        async with together() as senders:
            senders.create_task(self._retrying(lambda: reuse.send_frames(self._client, scan.name, settings)))
            senders.create_task(self._send_dark_value(scan, settings))
            while await self._changed.until(lambda: scan.queue or scan.ended or None) and scan.queue:
                batch, scan.queue = scan.queue, []
                for kind, index in batch:
                    await room.acquire()
                    senders.create_task(self._send_frame(scan, kind, index)).add_done_callback(lambda _: room.release())
        for slots in scan.lost.values():
            slots[:] = [(kind, index) for kind, index in slots if kind not in scan.lenders]

    async def _send_dark_value(self, scan: LiveScan, settings: ScanSettings) -> None:
        if settings.darks and not scan.counts["darks"] and "darks" not in scan.lenders:
            dark = np.full((settings.rows, settings.columns), dark_level(scan), settings.dtype)
            await self._retrying(lambda: self._client.put_frame(scan.name, "darks", 0, dark))

    async def _send_frame(self, scan: LiveScan, kind: FrameKind, index: int) -> None:
        serial, buffer = scan.placed[kind][index], self._spool.buffer
        assert serial is not None
        try:
            if (packed := await buffer.get(serial)) is None:
                scan.lose(NOT_HELD, kind, index)
            elif kind not in scan.lenders:
                await self._put(scan.name, kind, index, packed)
        except UnusableError as error:
            self._report.refused(str(error))
            scan.lose(DAMAGED, kind, index)
        except Problem as problem:
            if problem.code != "conflict":
                raise
            scan.lose("differ from what another sender saved", kind, index)
        scan.placed[kind][index] = None
        buffer.release(serial)

    async def _put(self, name: str, kind: FrameKind, index: int, packed: Packed) -> None:
        """Stores unpack Dectris's usual codec. If they refuse a frame, unpacking it here shows any damage."""
        if packed.codec == "bslz4hdf5":
            try:
                await self._retrying(lambda: self._client.put_bslz4_frame(name, kind, index, packed.data))
                return
            except Problem as problem:
                if problem.status != 422:
                    raise
        pixels = await _unpack(packed)
        await self._retrying(lambda: self._client.put_frame(name, kind, index, pixels))

    async def _strike_saved_from_lost(self, scan: LiveScan, settings: ScanSettings) -> None:
        """The cluster may have acknowledged frames after the state was last written."""
        for slots in scan.lost.values():
            for kind, index in list(slots):
                if await self._is_saved(scan, kind, index, settings):
                    slots.remove((kind, index))

    async def _is_saved(self, scan: LiveScan, kind: FrameKind, index: int, settings: ScanSettings) -> bool:
        try:
            await self._retrying(lambda: self._client.frame(scan.name, kind, index, settings))
        except Problem as problem:
            if problem.code != "not_saved":
                log.warning("%s: Cannot tell whether %s %d is saved. %s", scan.name, kind, index, problem)
            return False
        return True

    async def _is_over(self, scan: LiveScan) -> bool:
        """Whether it is this scan that someone cancelled or deleted, and not one that lends it frames."""
        try:
            return (await self._retrying(lambda: self._client.status(scan.name))).state in ("cancelled", "failed")
        except Problem as problem:
            return problem.code == "deleted"

    def _drop_frames(self, scan: LiveScan) -> bool:
        """Says whether those were the last."""
        for kind, index, serial in scan.unsaved():
            scan.placed[kind][index] = None
            self._spool.buffer.release(serial)
        return scan.ended

    async def _retrying(self, request: Callable[[], Awaitable[T]], wait_for_room: bool = True) -> T:
        while True:
            try:
                return await request()
            except Problem as problem:
                if problem.status != 503 and not (problem.status == 429 and wait_for_room):
                    raise
                await self._wait_out(problem)

    async def _wait_out(self, problem: Problem) -> None:
        if time.monotonic() > self._next_warning_s:
            self._next_warning_s = time.monotonic() + _WARN_EVERY_S
            held = sum(len(scan.unsaved()) for scan in self._scans)
            log.warning("Holding %d frames, and still trying. %s", held, problem.__cause__ or problem)
        await asyncio.sleep(min(problem.extra.get("retry_after_s", 0), _LONGEST_WAIT_S))


def _lends(scan: LiveScan, settings: ScanSettings) -> list[str]:
    """What later scans can reuse. No centre is searched for in a scan that has lost frames."""
    lost = {kind for slots in scan.lost.values() for kind, _ in slots}
    whole = list[str](
        kind for kind in FRAME_KINDS[:2] if (scan.counts[kind] or kind in scan.lenders) and kind not in lost
    )
    return whole if lost and settings.center is None else [*whole, "center"]


async def _unpack(packed: Packed) -> NDArray[Any]:
    is_quick = not packed.codec or packed.shape.size <= _UNPACKED_IN_PLACE_BYTES
    return packed.unpack() if is_quick else await asyncio.to_thread(packed.unpack)
