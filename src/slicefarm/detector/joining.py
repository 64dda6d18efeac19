"""What a scan holds already, for a sender that did not create it."""

import asyncio
import logging

from slicefarm.client import AsyncClient
from slicefarm.detector.schedule import Frame, frames_of
from slicefarm.model.scan import ScanSettings

log = logging.getLogger(__name__)

_QUIET_S = 2.5  # A status may trail acknowledgements by 2 s.
_ASKED_AT_ONCE = 64


async def until_quiet(client: AsyncClient, scan: str) -> None:
    """Returns once nobody seems to be adding frames."""
    seen: list[int] = []
    while (status := await client.status(scan)).state == "acquiring" and status.saved_frames not in seen:
        seen.append(status.saved_frames)
        if len(seen) == 2:
            log.warning("Another sender is adding frames to %s. Waiting until it has finished.", scan)
        await asyncio.sleep(_QUIET_S)


async def saved_frames(client: AsyncClient, scan: str, settings: ScanSettings) -> list[Frame]:
    """A running scan's status only counts them, so they are asked for in order until that many are found."""
    frames = frames_of(settings)
    if (await client.status(scan)).saved_frames == len(frames):
        return frames
    await client.is_saved(scan, *frames[-1])  # Asking for a missing frame brings the status up to date.
    status = await client.status(scan)
    missing = {(kind, index) for kind, indexes in status.missing_frames.items() for index in indexes}
    if missing and len(missing) + status.saved_frames == len(frames):  # A series lists only some.
        return [frame for frame in frames if frame not in missing]
    saved: list[Frame] = []
    for first in range(0, len(frames), _ASKED_AT_ONCE):
        if len(saved) >= status.saved_frames and len(saved) >= (status := await client.status(scan)).saved_frames:
            break
        batch = frames[first : first + _ASKED_AT_ONCE]
        answers = await asyncio.gather(*(client.is_saved(scan, *frame) for frame in batch))
        saved += [frame for frame, is_saved in zip(batch, answers, strict=True) if is_saved]
    return saved
