"""Streaming frames over many connections, with bounded memory.

Each stream takes the next frame of the schedule, reads it, waits until it is due, and keeps it until it is
acknowledged. While the cluster keeps up, the streams therefore read ahead. When it does not, frames that are due wait
unread in the source, which is the detector's buffer: the clock itself never waits.
"""

import asyncio
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

from slicefarm.client import AsyncClient
from slicefarm.detector.report import Delivery
from slicefarm.detector.schedule import Exposure
from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.net.tasks import all_of
from slicefarm.sources.source import Pixels

FrameReader = Callable[[FrameKind, int], Pixels]

_HELD_BYTES = 400 << 20
_STREAMS = range(4, 65)
_SMALL_FRAMES, _SMALL_FRAMES_BYTES = 512, 32 << 20
"""Up to 64 of them share a request, and several requests must be under way."""


async def stream(
    client: AsyncClient,
    scan: str,
    settings: ScanSettings,
    exposures: Sequence[Exposure],
    read: FrameReader,
    start_at: float,
    on_acknowledged: Callable[[], object] = lambda: None,
    readers: int = 1,
    measured_deg: Sequence[float] = (),
) -> list[Delivery]:
    """Sends frames of a scan that `client` has opened, and whose clock starts at the Unix time `start_at`."""
    loop, remaining = asyncio.get_running_loop(), iter(exposures)
    start = time.monotonic() + start_at - time.time()
    deliveries: list[Delivery] = []

    async def one_stream(reader: ThreadPoolExecutor) -> None:
        for kind, index, due_s in remaining:
            pixels = await loop.run_in_executor(reader, read, kind, index)
            await asyncio.sleep(start + due_s - time.monotonic())
            angle_deg = measured_deg[index] if measured_deg and kind == "projections" else None
            await client.put_frame(scan, kind, index, pixels, angle_deg)
            deliveries.append(Delivery(due_s, time.monotonic() - start))
            on_acknowledged()

    with ThreadPoolExecutor(readers) as reader:  # Only compressed frames gain from more than one.
        await all_of(one_stream(reader) for _ in range(frames_held(settings)))
    return deliveries


def frames_held(settings: ScanSettings) -> int:
    """How many a sender has on their way at once."""
    usual = min(max(_HELD_BYTES // settings.frame_bytes, _STREAMS[0]), _STREAMS[-1])
    return max(usual, min(_SMALL_FRAMES_BYTES // settings.frame_bytes, _SMALL_FRAMES))
