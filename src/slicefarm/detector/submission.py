"""Sending a file. It has no clock, so it can wait for room, and goes as fast as the cluster takes it."""

import asyncio
import functools
import logging
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from slicefarm.client import AsyncClient
from slicefarm.client.reuse import Reuse
from slicefarm.detector.schedule import Share, schedule
from slicefarm.detector.stream import stream
from slicefarm.model.errors import Problem
from slicefarm.model.scan import MAX_DEADLINE_S
from slicefarm.sources.source import Source, read_frame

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
    """Returns once every frame is saved. Running it again carries on with the same scan.

    Frames that are saved already are sent too: only the stores can tell whether they came from this very file.
    """
    settings = msgspec.structs.replace(await reuse.settings(client, source.settings), deadline_s=MAX_DEADLINE_S)
    await when_there_is_room(lambda: client.open(scan, settings))
    await reuse.send_frames(client, scan, settings)
    at_once = [frame._replace(due_s=0.0) for frame in schedule(settings, Share()) if frame.kind not in reuse.lenders]
    read = functools.partial(read_frame, source)
    await stream(client, scan, settings, at_once, read, time.time(), on_acknowledged, readers)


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
