"""Sending a file. It has no clock, so it can wait for room, and goes as fast as the cluster takes it."""

import asyncio
import functools
import logging
import time
from collections.abc import Callable

import msgspec

from slicefarm.client import AsyncClient
from slicefarm.detector.schedule import Share, schedule
from slicefarm.detector.stream import stream
from slicefarm.model.errors import Problem
from slicefarm.model.scan import MAX_DEADLINE_S, ScanSettings
from slicefarm.sources.source import Source, read_frame

log = logging.getLogger(__name__)


async def send_file(
    client: AsyncClient, scan: str, source: Source, on_acknowledged: Callable[[], object] = lambda: None
) -> None:
    """Returns once every frame is saved. Running it again carries on with the same scan.

    Frames that are saved already are sent too: only the stores can tell whether they came from this very file.
    """
    settings = msgspec.structs.replace(source.settings, deadline_s=MAX_DEADLINE_S)
    await _open_when_there_is_room(client, scan, settings)
    at_once = [exposure._replace(due_s=0.0) for exposure in schedule(settings, Share())]
    await stream(client, scan, settings, at_once, functools.partial(read_frame, source), time.time(), on_acknowledged)


async def _open_when_there_is_room(client: AsyncClient, scan: str, settings: ScanSettings) -> None:
    while True:
        try:
            return await client.open(scan, settings)
        except Problem as problem:
            if problem.status != 429:
                raise
            retry_after_s = problem.extra["retry_after_s"]
            log.warning("%s Asking again in %g s.", problem, retry_after_s)
        await asyncio.sleep(retry_after_s)
