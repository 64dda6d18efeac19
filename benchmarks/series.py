"""A series on a local cluster with etcd: its rates, each volume's tail, and whether memory and the ledger stay level.

python -m benchmarks.series --seconds 300 --fps 3200 --kill leader
python -m benchmarks.series --rows 500 --columns 1000 --window 300 --stride 900 --fps 1000 --batch 1 --workers 22
python -m benchmarks.series --seconds 180 --readers-per-s inf --read --second-fps 800 --scan-every-s 5 --kill store
"""

import argparse
import asyncio
import contextlib
import functools
import json
import math
import os
import random
import signal
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from benchmarks.flags import chosen, flag, parser_for, run
from benchmarks.usage import LocalNodes
from slicefarm import engine
from slicefarm.client import AsyncClient
from slicefarm.client.access import load_access
from slicefarm.client.asynchronous import scan_path, slice_digest
from slicefarm.detector.children import run_in_children
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.api import Accepted
from slicefarm.model.config import Capacities
from slicefarm.model.errors import Problem
from slicefarm.model.scan import FRAME_KINDS, FrameKind, ScanSettings, volume_name
from slicefarm.net.event_loop import run_loop
from slicefarm.net.pool import Pool
from slicefarm.net.tasks import all_of
from slicefarm.sources.synthetic import SyntheticScan, as_series, synthetic_settings

_CHECKED_ROWS, _LANES, _MOST_READERS = 8, 128, 1024
_MOST_TURNS, _TURNS_BYTES, _MOST_ROWS = 37, 1e7, 19
"""The frames repeat after some turns, and a frame's rows repeat too. Rows are packed one by one, so that saves none."""


@dataclass(frozen=True)
class Trial:
    name: str = flag("bench/series", "of the series")
    rows: int = flag(8, "of a frame")
    columns: int = flag(16, "of a frame")
    window: int = flag(16, "projections in a volume, over half a turn")
    stride: int = flag(16, "projections from one volume to the next")
    fps: float = flag(3200.0, "projections a second")
    declared_fps: float | None = flag(None, "what the series declares, if it is to outrun that", float)
    seconds: float = flag(20.0, "of the series")
    deadline_s: float = flag(60.0, "that the series asks for")
    batch: int = flag(64, "frames in a request. With 1, the Python client packs and sends them")
    senders: int = flag(1, "processes")
    workers: int = flag(4, "processes")
    worker_cores: int = flag(1, "of each")
    stores: int = flag(3, "processes")
    kill: str | None = flag(None, "worker, store or leader: it is killed after a third of the series", str)
    readers_per_s: float = flag(20.0, "so many volumes a second are awaited, and so timed. With inf, each is")
    read: bool = flag(False, "a reader then fetches a slice of its volume")
    second_fps: float | None = flag(None, "of a second series beside it, with the same frames and readers", float)
    scan_every_s: float | None = flag(None, "an ordinary scan of two seconds begins beside it so often", float)
    checked: int = flag(20, "volumes whose digests are compared with the engine's own")
    stated: bool = flag(False, "state ample capacities, in place of measuring them")
    data_in: Path = flag(Path("/dev/shm"), "where the cluster keeps its data", Path)

    @functools.cached_property
    def settings(self) -> ScanSettings:
        one = synthetic_settings(
            self.rows,
            self.columns,
            self.window,
            flats=4,
            darks=2,
            fps=self.declared_fps or self.fps,
            deadline_s=self.deadline_s,
        )
        return as_series(one, int(self.fps * self.seconds), self.window, self.stride)


class Figures(msgspec.Struct, kw_only=True):
    frames_per_s: int
    """Until the last was acknowledged."""
    volumes_per_s: float
    slices_per_s: int
    """Both until the series was complete."""
    acknowledgement_p99_s: float
    tails_s: dict[str, float]
    """From when a volume's last frame was due until a client is told that it is final. Only some are timed."""
    slow_until_s: float | None
    """After the kill, the last time at which a volume ended whose tail was over 2 s."""
    takeover_s: float | None
    cores: dict[str, float]
    resident_mb: list[dict[str, int]]
    """The largest process of each role, after each quarter of the series."""
    ledger_mb: list[int]
    counters: dict[str, int]
    wrong_slices: list[str]
    reads_s: dict[str, float] | None = None
    """From when a reader is told that its volume is final until it has a slice."""
    second_tails_s: dict[str, float] | None = None
    scan_tails_s: dict[str, float] | None = None


_Frames = dict[FrameKind, NDArray[Any]]


def _frames(folder: Path) -> _Frames:
    return {kind: np.asarray(np.load(folder / f"{kind}.npy", mmap_mode="r")) for kind in FRAME_KINDS}


def make_frames(trial: Trial, folder: Path) -> None:
    settings, turn = msgspec.structs.replace(trial.settings, rows=min(trial.rows, _MOST_ROWS)), 2 * trial.window
    most = turn * max(1, min(_MOST_TURNS, int(_TURNS_BYTES / turn / settings.frame_bytes)))
    for kind in FRAME_KINDS:
        band = SyntheticScan(settings).read_band(kind, range(min(most, settings.count(kind))), range(settings.rows))
        np.save(folder / f"{kind}.npy", band)


def _band(made: NDArray[Any], indexes: Sequence[int], rows: range) -> NDArray[Any]:
    return made[np.mod(indexes, len(made))].take(np.arange(rows.start, rows.stop) % made.shape[1], 1)


def send_share(trial: Trial, cluster: Path, frames_in: Path, start_at: float, share: int) -> list[tuple[float, float]]:
    """When each request was due, and when it was acknowledged."""
    settings, frames, times = trial.settings, _frames(frames_in), list[tuple[float, float]]()
    access, path, projections = load_access(cluster), scan_path(trial.name), frames["projections"]
    rows = range(trial.rows)

    async def put_batch(pool: Pool, urls: list[str], indexes: range) -> None:
        body, turn = _band(projections, indexes, rows).tobytes(), indexes.start // trial.batch
        while True:
            try:
                url = urls[turn % len(urls)]
                await pool.request("PUT", url, f"{path}/projections/{','.join(map(str, indexes))}", body)
                return
            except Problem as problem:
                if problem.status != 503:
                    raise
                turn += 1
                await asyncio.sleep(0.02)

    async def lane(client: AsyncClient, pool: Pool, urls: list[str], starts: Iterator[int]) -> None:
        for start in starts:
            indexes = range(start, min(start + trial.batch, settings.angles))
            await asyncio.sleep((due_at := start_at + indexes[-1] / trial.fps) - time.time())
            if trial.batch == 1:
                await client.put_frame(trial.name, "projections", start, _band(projections, indexes, rows)[0])
            else:
                await put_batch(pool, urls, indexes)
            times.append((due_at, time.time()))

    async def send() -> None:
        async with (
            AsyncClient.from_file(cluster) as client,
            contextlib.aclosing(Pool(lambda _: access.token, access.authority)) as pool,
        ):
            await client.open(trial.name, settings, "benchmark")
            opening = msgspec.json.encode(msgspec.to_builtins(settings) | {"acquisition": "benchmark"})
            accepted = await pool.request("PUT", access.endpoints[0], path, opening)
            urls = msgspec.json.decode(accepted, type=Accepted).ingest
            for kind in FRAME_KINDS[:2]:
                references = _band(frames[kind], range(settings.count(kind)), rows)
                await all_of(client.put_frame(trial.name, kind, *each) for each in enumerate(references))
            starts = iter(range(share * trial.batch, settings.angles, trial.senders * trial.batch))
            await all_of(lane(client, pool, urls, starts) for _ in range(_LANES))

    run_loop(send())
    return times


async def _watch(trial: Trial, cluster: Path, frames_in: Path, start_at: float) -> dict[str, Any]:
    windowing, nodes, seen = trial.settings.windowing, LocalNodes(cluster), dict[str, Any](takeover_s=None)
    killed_at, ends = start_at + trial.seconds / 3, list[tuple[float, float]]()

    async def time_volume(number: int) -> None:
        await asyncio.sleep((due_at := start_at + windowing.projections_of(number)[-1] / trial.fps) - time.time())
        async with waiting:
            await client.wait(name := volume_name(trial.name, number))
            ends.append(((final_at := time.time()) - due_at, final_at))
            if trial.read:
                await client.slice(name, number % trial.settings.slices)
                reads_s.append(time.time() - final_at)

    async def kill() -> None:
        name = (await client.cluster()).leader if trial.kill == "leader" else f"{trial.kill}-0"
        await asyncio.sleep(killed_at - time.time())
        if trial.kill == "worker":
            name = max((await client.cluster()).workers, key=lambda worker: worker.updates).name
        os.killpg(
            next(n["pid"] for n in json.loads(cluster.read_bytes())["nodes"] if n["name"] == name), signal.SIGKILL
        )
        if trial.kill == "leader":
            await client.status(trial.name)
            seen["takeover_s"] = round(time.time() - killed_at, 2)

    async def weigh() -> None:
        await asyncio.sleep(start_at - time.time())
        before, seen["resident_mb"], seen["ledger_mb"] = nodes.cpu_s(), [], []
        for _ in range(4):
            await asyncio.sleep(trial.seconds / 4)
            seen["resident_mb"].append(nodes.resident_mb())
            seen["ledger_mb"].append(
                round(sum(db.stat().st_size for db in cluster.parent.glob("ledger-0/**/db")) / 1e6)
            )
        seen["cores"] = {
            role: round((cpu_s - before[role]) / trial.seconds, 2) for role, cpu_s in nodes.cpu_s().items()
        }

    waiting, reads_s = asyncio.Semaphore(_MOST_READERS), list[float]()
    async with AsyncClient.from_file(cluster) as client:
        await client.open(trial.name, trial.settings)  # The senders may be later.
        timed = random.sample(range(windowing.count), int(min(windowing.count, trial.readers_per_s * trial.seconds)))
        await asyncio.gather(weigh(), *map(time_volume, timed), *([kill()] if trial.kill else []))
        status, took_s = await client.wait(trial.name), time.time() - start_at
        assert status.final_volumes == windowing.count
        seen["counters"] = {name: count for name, count in (await client.cluster()).counters.items() if count}
        seen["wrong_slices"] = await _wrong_slices(client, trial, _frames(frames_in))
    slow_until_s = max((at - killed_at for tail_s, at in ends if tail_s > 2), default=0)
    return seen | {
        "volumes_per_s": round(windowing.count / took_s, 1),
        "slices_per_s": round(status.final_slices / took_s),
        "tails_s": _spread([tail_s for tail_s, _ in ends]),
        "reads_s": _spread(reads_s) if reads_s else None,
        "slow_until_s": round(slow_until_s, 1) if trial.kill else None,
    }


def _spread(times_s: list[float]) -> dict[str, float]:
    return dict(zip(("median", "p99", "worst"), np.percentile(times_s, [50, 99, 100]).round(2).tolist(), strict=True))


async def _scan_beside(trial: Trial, cluster: Path, start_at: float) -> tuple[dict[str, float], list[str]]:
    """The scans' tails with the number of those that were refused, and the names of any with a wrong slice."""
    assert trial.scan_every_s
    source = SyntheticScan(settings := synthetic_settings(32, 128, 200, flats=4, darks=2, fps=100))
    frames = [
        (kind, index, frame)
        for kind in FRAME_KINDS
        for index, frame in enumerate(source.read_band(kind, range(settings.count(kind)), range(settings.rows)))
    ]
    with engine.Threads(1) as threads:
        right, wrong = dict(enumerate(map(slice_digest, engine.reconstruct(settings, source.read_band, threads)))), []

    async def put(name: str, due_at: float, kind: FrameKind, index: int, frame: NDArray[Any]) -> None:
        await asyncio.sleep(due_at - time.time())
        await client.put_frame(name, kind, index, frame)

    async def take(number: int, at: float) -> float:
        await asyncio.sleep(at - time.time())
        try:
            await client.open(name := f"{trial.name}-scan-{number}", settings)
        except Problem as problem:
            if problem.status != 429:
                raise
            return math.nan
        await all_of(put(name, at + place / settings.fps, *each) for place, each in enumerate(frames))
        await client.wait(name)
        tail_s = time.time() - at - (len(frames) - 1) / settings.fps
        if {each.row: each.digest for each in await client.publications(name)} != right:
            wrong.append(name)
        return tail_s

    async with AsyncClient.from_file(cluster) as client:
        starts = enumerate(start_at + np.arange(0, trial.seconds, trial.scan_every_s))
        tails_s = await asyncio.gather(*(take(*each) for each in starts))
    accepted = [tail_s for tail_s in tails_s if not math.isnan(tail_s)]
    return _spread(accepted or [math.nan]) | {"refused": len(tails_s) - len(accepted)}, wrong


async def _wrong_slices(client: AsyncClient, trial: Trial, frames: _Frames) -> list[str]:
    settings, wrong = trial.settings, list[str]()

    def read(number: int, kind: FrameKind, indexes: Any, rows: range) -> NDArray[Any]:
        first = settings.windowing.projections_of(number).start * (kind == "projections")
        return _band(frames[kind], [first + index for index in indexes], rows)

    with engine.Threads(1) as threads:
        for number in random.sample(range(count := settings.windowing.count), min(count, trial.checked)):
            published = {each.row: each.digest for each in await client.publications(volume_name(trial.name, number))}
            rows = range(settings.slices)[random.randint(0, max(0, settings.slices - _CHECKED_ROWS)) :][:_CHECKED_ROWS]
            images = engine.reconstruct(settings.volume(number), functools.partial(read, number), threads, rows)
            wrong += [
                f"{number}/{r}" for r, image in zip(rows, images, strict=True) if slice_digest(image) != published[r]
            ]
    return wrong


def watch_alone(trial: Trial, cluster: Path, frames_in: Path, start_at: float) -> dict[str, Any]:
    return run_loop(_watch(trial, cluster, frames_in, start_at))


def scan_beside(trial: Trial, cluster: Path, start_at: float) -> tuple[dict[str, float], list[str]]:
    return run_loop(_scan_beside(trial, cluster, start_at))


async def _until_measured(cluster: Path) -> None:
    async with AsyncClient.from_file(cluster) as client:
        while (await client.cluster()).measuring:
            await asyncio.sleep(0.2)


def figures_of(trial: Trial, seen: dict[str, Any], sent: list[Any]) -> Figures:
    times = np.concatenate(sent)
    return Figures(
        frames_per_s=round(trial.settings.angles / (times.max() - times.min() + trial.batch / trial.fps)),
        acknowledgement_p99_s=round(float(np.percentile(np.diff(times), 99)), 3),
        **seen,
    )


@contextlib.contextmanager
def cluster_and_frames(trial: Trial) -> Iterator[tuple[Path, Path]]:
    capacities = Capacities(link_mb_s=10_000, disk_mb_s=2000, core_megapixels_s=200) if trial.stated else None
    plan = LocalPlan(
        workers=trial.workers,
        worker_cores=trial.worker_cores,
        stores=trial.stores,
        coordinators=3,
        capacities=capacities,
    )
    with tempfile.TemporaryDirectory(dir=trial.data_in) as name:
        make_frames(trial, folder := Path(name))
        with local_cluster(folder / "cluster", plan) as cluster:
            run_loop(_until_measured(cluster))
            yield cluster, folder


def play(trial: Trial, cluster: Path, frames_in: Path) -> Figures:
    places = cluster, frames_in, (start_at := time.time() + 4)
    jobs: dict[object, Callable[[], Any]] = {"seen": functools.partial(watch_alone, trial, *places)}
    jobs |= {share: functools.partial(send_share, trial, *places, share) for share in range(trial.senders)}
    if trial.second_fps:
        second = replace(trial, name=f"{trial.name}-2", fps=trial.second_fps, declared_fps=None, senders=1, kill=None)
        jobs["second"] = functools.partial(watch_alone, second, *places)
        jobs["its sender"] = functools.partial(send_share, second, *places, 0)
    if trial.scan_every_s:
        jobs["scans"] = functools.partial(scan_beside, trial, cluster, start_at)
    outcomes = dict(zip(jobs, run_in_children(list(jobs.values())), strict=True))
    figures = figures_of(trial, outcomes["seen"], [outcomes[share] for share in range(trial.senders)])
    if trial.second_fps:
        figures.second_tails_s = outcomes["second"]["tails_s"]
        figures.wrong_slices += outcomes["second"]["wrong_slices"]
    if trial.scan_every_s:
        figures.scan_tails_s, wrong = outcomes["scans"]
        figures.wrong_slices += wrong
    return figures


def measure(flags: argparse.Namespace) -> Figures:
    with cluster_and_frames(trial := chosen(Trial, flags)) as places:
        return play(trial, *places)


if __name__ == "__main__":
    run(parser_for(__doc__, Trial), measure)
