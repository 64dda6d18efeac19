"""Small scans behind a large one that has all its frames: their tails, and what the large one loses.

python -m benchmarks.small_scans --small 4 --small-s 0.35
"""

import argparse
import asyncio
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec

from benchmarks.flags import chosen, flag, parser_for, run
from slicefarm import engine
from slicefarm.client import AsyncClient
from slicefarm.client.asynchronous import slice_digest
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.scan import FRAME_KINDS
from slicefarm.net.event_loop import run_loop
from slicefarm.net.tasks import all_of
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings


@dataclass(frozen=True)
class Trial:
    workers: int = flag(3, "processes of one core")
    gups: float = flag(0.5, "the cap of each")
    columns: int = flag(512, "of every frame")
    angles: int = flag(300, "of every scan")
    large_s: float = flag(16.0, "the large scan's work, on all workers")
    small_s: float = flag(0.35, "each small scan's")
    small: int = flag(4, "how many small scans")
    every_s: float = flag(2.5, "from one to the next")


class Figures(msgspec.Struct):
    small_tails_s: list[float]
    large_alone_s: float
    large_beside_them_s: float
    wrong_slices: list[str]


class _Made:
    def __init__(self, trial: Trial, work_s: float) -> None:
        rows = round(work_s * trial.workers * trial.gups * 1e9 / trial.angles / trial.columns**2)
        self.settings = settings = synthetic_settings(max(1, rows), trial.columns, trial.angles, 4, 2, fps=1000)
        self.source = SyntheticScan(settings)
        self._frames = {
            kind: self.source.read_band(kind, range(settings.count(kind)), range(settings.rows)) for kind in FRAME_KINDS
        }

    async def send(self, client: AsyncClient, name: str) -> None:
        await client.open(name, self.settings)
        for kind, frames in self._frames.items():
            await all_of(client.put_frame(name, kind, *each) for each in enumerate(frames))


async def _tail_s(client: AsyncClient, name: str) -> float:
    sent_s = time.monotonic()
    await client.wait(name)
    return round(time.monotonic() - sent_s, 2)


async def _play(trial: Trial, cluster: Path, large: _Made, small: _Made) -> Figures:
    async def small_tail_s(number: int) -> float:
        await asyncio.sleep((number + 0.5) * trial.every_s)
        await small.send(client, names[number])
        return await _tail_s(client, names[number])

    async def digests(name: str) -> dict[int, str]:
        return {each.row: each.digest for each in await client.publications(name)}

    names = [f"bench/small-{number}" for number in range(trial.small)]
    async with AsyncClient.from_file(cluster) as client:
        await large.send(client, "bench/alone")
        alone_s = await _tail_s(client, "bench/alone")
        await large.send(client, "bench/large")
        beside_s, *small_s = await asyncio.gather(_tail_s(client, "bench/large"), *map(small_tail_s, range(len(names))))
        with engine.Threads(1) as threads:
            own = dict(
                enumerate(map(slice_digest, engine.reconstruct(small.settings, small.source.read_band, threads)))
            )
        right = dict.fromkeys(names, own) | {"bench/large": await digests("bench/alone")}
        return Figures(small_s, alone_s, beside_s, [name for name in right if await digests(name) != right[name]])


def measure(flags: argparse.Namespace) -> Figures:
    trial = chosen(Trial, flags)
    large, small = _Made(trial, trial.large_s), _Made(trial, trial.small_s)
    plan = LocalPlan(workers=trial.workers, worker_cores=1, gups=trial.gups)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder, local_cluster(Path(folder) / "farm", plan) as cluster:
        return run_loop(_play(trial, cluster, large, small))


if __name__ == "__main__":
    run(parser_for(__doc__, Trial), measure)
