"""Draws what each worker fetched, computed and returned over time, from a run's --record file."""

import argparse
import asyncio
import contextlib
import time
from pathlib import Path

import msgspec
import numpy as np

from slicefarm.client import AsyncClient, Problem
from slicefarm.model.api import ClusterStatus

_EVERY_S = 0.5
_STAGES = [
    ("fetched_bytes", "Fetch, MB/s", 1e-6, "Blues"),
    ("compute_s", "Compute, share of time", 1, "Oranges"),
    ("returned_bytes", "Return, MB/s", 1e-6, "Greens"),
]


class Moment(msgspec.Struct, frozen=True):
    at_s: float
    """From when the first scan's last frame was due."""
    status: ClusterStatus


class _Record(msgspec.Struct):
    timeline: list[Moment]


async def keep_recording(cluster: Path, last_due_at: float, timeline: list[Moment]) -> None:
    async with AsyncClient.from_file(cluster) as client:
        while True:
            with contextlib.suppress(Problem):
                status = await client.cluster()
                timeline.append(Moment(time.time() - last_due_at, status))
            await asyncio.sleep(_EVERY_S)


def draw(timeline: list[Moment], picture: Path) -> None:
    from matplotlib.figure import Figure

    timeline = timeline[::2]  # Counters move in steps of a heartbeat, so finer bins show only that.
    times_s, names = np.array([moment.at_s for moment in timeline]), [w.name for w in timeline[0].status.workers]
    by_name = [{worker.name: worker for worker in moment.status.workers} for moment in timeline]
    figure = Figure(figsize=(9, 6), layout="constrained")
    for axes, (counter, title, scale, colours) in zip(figure.subplots(3, sharex=True), _STAGES, strict=True):
        totals = np.array([[getattr(workers.get(name), counter, np.nan) for workers in by_name] for name in names])
        rates = np.diff(totals) / np.diff(times_s) * scale
        top = 1 if counter == "compute_s" else np.nanquantile(rates, 0.995)
        mesh = axes.pcolormesh(times_s, range(len(names) + 1), rates, cmap=colours, vmin=0, vmax=top)
        figure.colorbar(mesh, label=title)
        axes.axvline(0, color="black", linewidth=1)
        axes.set_ylabel("Worker")
    axes.set_xlabel("Seconds after the last frame was due")
    figure.savefig(picture, dpi=90)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("picture", type=Path)
    flags = parser.parse_args()
    draw(msgspec.json.decode(flags.record.read_bytes(), type=_Record).timeline, flags.picture)
