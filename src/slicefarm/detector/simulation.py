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
from slicefarm.detector.joining import acquisition_of
from slicefarm.detector.prepared import PreparedFrames
from slicefarm.detector.report import Delivery
from slicefarm.detector.schedule import Exposure, Share, schedule
from slicefarm.detector.start import OPENING_LEAD_S, CommonStart
from slicefarm.detector.stream import FrameReader, stream
from slicefarm.model.scan import ScanSettings
from slicefarm.net.event_loop import run_loop
from slicefarm.net.memory_limit import free_bytes
from slicefarm.sources.source import read_frame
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
    acquisition: str,
) -> list[Delivery]:
    """A detector cannot wait out a refusal, so a 429 ends it."""
    await asyncio.sleep(start_at - OPENING_LEAD_S - time.time())
    await client.open(scan, settings, acquisition)
    return await stream(client, scan, settings, exposures, read, start_at)


def _send_share(
    simulation: Simulation, cores: int, agree_start: Callable[[], float], exposures: list[Exposure]
) -> tuple[float, list[Delivery]]:
    """With no `cores` for preparing, frames are made as they are needed."""
    read: FrameReader = functools.partial(read_frame, SyntheticScan(simulation.settings, simulation.seed))
    acquisition = acquisition_of(read("projections", 0))
    if cores:
        frames = PreparedFrames(simulation.settings, exposures)
        frames.fill(simulation.seed, cores)
        read = frames.read
    declared = replace(simulation.settings, center=None) if simulation.hides_center else simulation.settings
    start_at = agree_start()

    async def send() -> list[Delivery]:
        async with AsyncClient.from_file(simulation.cluster, simulation.patience_s) as client:
            return await open_and_stream(client, simulation.scan, declared, exposures, read, start_at, acquisition)

    return start_at, run_loop(send())
