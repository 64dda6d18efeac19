"""The demo: a small scan through a real cluster on this machine."""

import asyncio
import functools
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import typer
from numpy.typing import NDArray

from slicefarm import engine
from slicefarm.cli.demo_picture import draw
from slicefarm.cli.progress import follow, progress_bars
from slicefarm.client import AsyncClient, Preview
from slicefarm.detector.report import SendReport, summarise
from slicefarm.detector.schedule import Share, last_due_s, schedule
from slicefarm.detector.stream import stream
from slicefarm.local.cluster import LocalPlan, local_cluster
from slicefarm.model.errors import Problem
from slicefarm.net.cpus import usable_cores
from slicefarm.net.event_loop import run_loop
from slicefarm.sources.output import require_replaceable, whole_file
from slicefarm.sources.source import Source, read_frame
from slicefarm.sources.synthetic import SyntheticScan, synthetic_settings

_SCAN = "demo/seed-pod"
_PLAN = LocalPlan(workers=3, worker_cores=1)
_PREVIEW_EVERY_S = 0.3


@dataclass(frozen=True)
class _Outcome:
    sent: SendReport
    tail_s: float
    previews: list[Preview]
    volume: NDArray[np.float32]


def run_demo(picture: Path) -> None:
    require_replaceable(picture, b"\x89PNG", "a PNG picture")
    source = SyntheticScan(synthetic_settings(rows=160, columns=384, angles=600))
    settings = source.settings
    typer.echo(f"Starting a ledger, a coordinator, {_PLAN.stores} stores and {_PLAN.workers} workers.")
    with tempfile.TemporaryDirectory(prefix="slicefarm-") as folder, local_cluster(Path(folder), _PLAN) as cluster:
        typer.echo(
            f"Streaming {settings.frames} frames of {settings.rows} x {settings.columns} pixels, "
            f"{settings.fps:g} a second."
        )
        outcome = run_loop(_scan(cluster, source))
    typer.echo(f"{outcome.sent}.")
    typer.echo(f"All {settings.rows} slices were final {outcome.tail_s:.2f} s after the last frame.")
    _check(outcome.volume, source)
    typer.echo("Every slice has the same bytes as a reconstruction on one machine.")
    with whole_file(picture) as picture_file:
        draw(source, outcome.previews, outcome.volume).save(picture_file, "PNG")
    typer.echo(f"Saved {picture}.")


async def _scan(cluster: Path, source: Source) -> _Outcome:
    settings, previews = source.settings, list[Preview]()
    async with AsyncClient.from_file(cluster) as client:
        await client.open(_SCAN, settings)
        with progress_bars() as bars:
            count_frame = functools.partial(bars.advance, bars.add_task("Frames saved", total=settings.frames))
            summed = bars.add_task("Projections in the preview", total=settings.angles)

            async def watch_previews() -> None:
                while not previews or previews[-1].partial:
                    await asyncio.sleep(_PREVIEW_EVERY_S)
                    if preview := await _preview(client, settings.rows // 2):
                        previews.append(preview)
                        bars.update(summed, completed=preview.projections)

            async def completion_time() -> float:
                await follow(client, _SCAN, bars)
                return time.time()

            start_at, read = time.time() + 0.2, functools.partial(read_frame, source)
            deliveries, complete_at, _ = await asyncio.gather(
                stream(client, _SCAN, settings, schedule(settings, Share()), read, start_at, count_frame),
                completion_time(),
                watch_previews(),
            )
        volume = np.stack([await client.slice(_SCAN, row) for row in range(settings.rows)])
    return _Outcome(summarise(deliveries), complete_at - start_at - last_due_s(settings), previews, volume)


async def _preview(client: AsyncClient, row: int) -> Preview | None:
    try:
        return await client.preview(_SCAN, row)
    except Problem as problem:
        if problem.code != "no_preview":
            raise
        return None


def _check(volume: NDArray[np.float32], source: Source) -> None:
    with engine.Threads(usable_cores()) as threads:
        for row, expected in enumerate(engine.reconstruct(source.settings, source.read_band, threads)):
            if volume[row].tobytes() != expected.tobytes():
                raise Problem(500, "wrong_slice", f"Slice {row} differs from the reference. This is a bug.")
