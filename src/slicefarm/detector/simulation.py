"""The synthetic detector: one or several senders that stream a synthetic scan on its own clock."""

import asyncio
import functools
import logging
import os
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from slicefarm.client import AsyncClient
from slicefarm.client.access import load_access
from slicefarm.client.asynchronous import PATIENCE_S, scan_path
from slicefarm.detector.children import run_in_children
from slicefarm.detector.joining import saved_frames
from slicefarm.detector.prepared import PreparedFrames
from slicefarm.detector.report import Delivery
from slicefarm.detector.schedule import Exposure, Frame, Share, schedule
from slicefarm.detector.start import OPENING_LEAD_S, CommonStart
from slicefarm.detector.stream import FrameReader, stream
from slicefarm.model.scan import FrameKind, ScanSettings
from slicefarm.net.event_loop import run_loop
from slicefarm.net.memory_limit import free_bytes
from slicefarm.sources.source import Pixels, read_frame
from slicefarm.sources.synthetic import SyntheticScan

log = logging.getLogger(__name__)


@dataclass(frozen=True, kw_only=True)
class Simulation:
    cluster: Path
    scan: str
    settings: ScanSettings
    seed: int = 0
    flats_last: bool = False
    hides_center: bool = False
    """Then the cluster has to search for it."""
    start_at: float | None = None
    """Unix time. By default, shortly after the frames are ready."""
    patience_s: float = PATIENCE_S

    def __post_init__(self) -> None:
        """Preparing frames takes a while, so mistakes are found first."""
        scan_path(self.scan)
        load_access(self.cluster)


def run_senders(simulation: Simulation, shares: Sequence[Share]) -> tuple[float, list[Delivery]]:
    """Runs these senders here, each in a process. Returns when the scan started, and every frame's delivery."""
    schedules = [schedule(simulation.settings, share, simulation.flats_last) for share in shares]
    needed = sum(map(len, schedules)) * simulation.settings.frame_bytes
    if not (prepare := needed < free_bytes() / 2):
        log.warning("%.1f GB of frames do not fit in memory. They are made on the way, and may be late.", needed / 1e9)
    cores = max(1, len(os.sched_getaffinity(0)) // len(shares)) if prepare else 0
    send = functools.partial(_send_share, simulation, cores, CommonStart(len(shares), simulation.start_at))
    results = run_in_children([functools.partial(send, exposures) for exposures in schedules])
    return results[0][0], [delivery for _, deliveries in results for delivery in deliveries]


async def open_and_stream(
    client: AsyncClient,
    scan: str,
    settings: ScanSettings,
    exposures: Sequence[Exposure],
    read: FrameReader,
    start_at: float,
    read_any: FrameReader | None = None,
) -> list[Delivery]:
    """A detector cannot wait out a refusal, so a 429 ends it.

    `read_any` also gives other senders' frames. With it, a scan that holds another seed's is refused before any is
    added. Seeds differ in every frame, so one is enough to tell. Every sender begins with the same frame, so of
    two seeds that race, one loses there.
    """
    await asyncio.sleep(start_at - OPENING_LEAD_S - time.time())
    if not await client.open(scan, settings, is_share=True) and read_any:
        for kind, index in (await saved_frames(client, scan, settings))[-1:]:
            await client.put_frame(scan, kind, index, read_any(kind, index))
    if read_any:
        first: Frame = ("darks" if settings.darks else "projections", 0)  # Whenever its flats come.
        pixels = read_any(*first)
        await asyncio.sleep(start_at - time.time())
        await client.put_frame(scan, *first, pixels)
    return await stream(client, scan, settings, exposures, read, start_at)


def _send_share(
    simulation: Simulation, cores: int, agree_start: Callable[[], float], exposures: list[Exposure]
) -> tuple[float, list[Delivery]]:
    """With no `cores` for preparing, frames are made as they are needed."""
    read: FrameReader
    if cores:
        frames = PreparedFrames(simulation.settings, exposures)
        frames.fill(simulation.seed, cores)
        read = frames.read
    else:
        read = functools.partial(read_frame, SyntheticScan(simulation.settings, simulation.seed))
    declared = replace(simulation.settings, center=None) if simulation.hides_center else simulation.settings
    start_at = agree_start()

    def read_any(kind: FrameKind, index: int) -> Pixels:
        return read_frame(SyntheticScan(simulation.settings, simulation.seed), kind, index)

    async def send() -> list[Delivery]:
        async with AsyncClient.from_file(simulation.cluster, simulation.patience_s) as client:
            return await open_and_stream(client, simulation.scan, declared, exposures, read, start_at, read_any)

    return start_at, run_loop(send())
