"""The bytes that a workload needs on the link, if nothing crosses twice."""

import asyncio
from pathlib import Path

import numpy as np

from benchmarks.readers import read_slices
from benchmarks.workload import Scan, Workload
from slicefarm.blobs.bands import pack_frame, row_shape
from slicefarm.client import AsyncClient
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.sources.source import read_frame
from slicefarm.sources.synthetic import SyntheticScan

_SAMPLED_FRAMES = 8


def needed_bytes(cluster: Path, workload: Workload) -> tuple[float, float]:
    """Of slices, which are all read and weighed, and of frames, of which a few of each kind are packed."""

    async def weigh_slices() -> int:
        sizes = list[int]()
        async with AsyncClient.from_file(cluster) as client:
            await asyncio.gather(
                *(read_slices(client, scan.name, range(scan.settings.rows), sizes.append) for scan in workload.series)
            )
        return sum(sizes)

    return asyncio.run(weigh_slices()), sum(map(_frames_bytes, workload.series))


def _frames_bytes(scan: Scan) -> float:
    settings, source, total = scan.settings, SyntheticScan(scan.settings, scan.seed), 0.0
    for kind in filter(settings.count, FRAME_KINDS):
        indexes = np.linspace(0, settings.count(kind), _SAMPLED_FRAMES, endpoint=False, dtype=int).tolist()
        frames = (read_frame(source, kind, index).data.cast("B") for index in indexes)
        blobs = (pack_frame("frame", frame, row_shape(settings)) for frame in frames)
        total += settings.count(kind) * np.mean(list(map(len, blobs)))
    return float(total)
