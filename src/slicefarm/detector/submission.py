"""Sending a file. It has no clock, so it can wait for room, and goes as fast as the cluster takes it.

The first pixels in a slot stay for good, and only a store can say whether they are a file's own: it refuses others.
So a file goes in *rounds*, each acknowledged whole before the next begins:

1. The frames that are saved already. Another file is refused here, having added nothing.
2. The first missing projection, flat and dark, one by one. Of two files that race, one loses here.
3. All the rest but one.
4. The last. Every other frame is known to be this file's by now, so a scan never completes as a mixture.
"""

import asyncio
import functools
import logging
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from slicefarm.client import AsyncClient
from slicefarm.client.reuse import Reuse
from slicefarm.detector.joining import saved_frames, until_quiet
from slicefarm.detector.schedule import Exposure, Frame, frames_of
from slicefarm.detector.stream import stream
from slicefarm.engine.check import check_scan, refuse_mixed_up_frames, refuse_wrong_angles, report_of
from slicefarm.model.errors import Problem
from slicefarm.model.scan import FRAME_KINDS, MAX_DEADLINE_S, FrameKind, ScanSettings
from slicefarm.sources.source import Pixels, Source, read_frame

log = logging.getLogger(__name__)
T = TypeVar("T")
_NOTHING = Reuse()


async def send_file(
    client: AsyncClient,
    scan: str,
    source: Source,
    on_acknowledged: Callable[[], object] = lambda: None,
    readers: int = 1,
    reuse: Reuse = _NOTHING,
) -> None:
    """Returns once every frame is saved. Running it again carries on with the same scan."""
    settings = await declared_settings(client, source, reuse)
    saved: list[Frame] = []
    if not await when_there_is_room(lambda: client.open(scan, settings)):
        await until_quiet(client, scan)
        saved = await saved_frames(client, scan, settings)
    read = functools.partial(read_frame, source)
    for frames in _rounds(frames_of(settings), saved):
        await reuse.send_frames(client, scan, settings, only=set(frames))
        own = [Exposure(kind, index, due_s=0.0) for kind, index in frames if kind not in reuse.lenders]
        await stream(client, scan, settings, own, read, time.time(), on_acknowledged, readers)


async def declared_settings(client: AsyncClient, source: Source, reuse: Reuse) -> ScanSettings:
    return msgspec.structs.replace(await reuse.settings(client, source.settings), deadline_s=MAX_DEADLINE_S)


async def vet_frames(client: AsyncClient, source: Source, packed: bool, reuse: Reuse, trust_angles: bool) -> None:
    """Refuses frames that contradict their kinds or angles, before they take a name. One lent flat or dark will do."""
    settings = await reuse.settings(client, source.settings)
    firsts = {kind: settings.used(kind)[:1] for kind in reuse.lenders}
    lent = {kind: await client.frame(reuse.lenders[kind], kind, k, settings) for kind in firsts for k in firsts[kind]}
    settings = settings.without({kind: set(range(settings.count(kind))).difference(firsts[kind]) for kind in firsts})

    def read_band(kind: FrameKind, frames: range, rows: range) -> Pixels:
        return lent[kind][None, rows.start : rows.stop] if kind in lent else source.read_band(kind, frames, rows)

    checks = await asyncio.to_thread(check_scan, settings, read_band, None, packed)
    refuse_mixed_up_frames(checks, settings)
    if not trust_angles:
        refuse_wrong_angles(report_of(checks, settings))


def _rounds(frames: list[Frame], saved: list[Frame]) -> list[list[Frame]]:
    known = set(saved)
    missing = [frame for frame in frames if frame not in known]
    early, last = missing[:-1], missing[-1:]
    # The projection leads, since different files often share their flats and darks.
    firsts = [[frame for frame in early if frame[0] == kind][:1] for kind in reversed(FRAME_KINDS)]
    rest = [frame for frame in early if [frame] not in firsts]
    return [some for some in (saved, *firsts, rest, last) if some]


async def when_there_is_room(ask: Callable[[], Awaitable[T]]) -> T:
    """Asks again after each 429, as late as that says, unless the scan would be too much even for an idle cluster."""
    while True:
        try:
            return await ask()
        except Problem as problem:
            if problem.status != 429 or problem.extra.get("waiting_may_help") is False:
                raise
            retry_after_s = problem.extra["retry_after_s"]
            log.warning("%s Asking again in %g s.", problem, retry_after_s)
        await asyncio.sleep(retry_after_s)
