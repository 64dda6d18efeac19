"""When each step of the last scan ended on each worker, as their logs have it."""

import json
import statistics
from collections.abc import Iterable, Mapping
from pathlib import Path

from slicefarm.worker.hops import EVENT

Timing = dict[str, float]
"""By the wall clock."""


def timings_in(log: Path) -> list[Timing]:
    return [json.loads(line)["hops"] for line in log.read_text().splitlines() if f'"event": "{EVENT}"' in line]


def timings_by_worker(folder: Path) -> dict[str, list[Timing]]:
    return {log.stem: timings_in(log) for log in folder.glob("worker*.log")}


def summary(by_worker: Mapping[str, Iterable[Timing]], due_at: float, tail_s: float) -> str:
    """Of the scan whose last frame was due then."""
    ends = dict[str, list[tuple[float, str]]]()
    for worker, timings in by_worker.items():
        for timing in (each for each in timings if due_at < each["stored"] and each["heard"] < due_at + tail_s):
            for hop, at in timing.items():
                ends.setdefault(hop, []).append((at - due_at, worker))
    middles = {hop: statistics.median(end for end, _ in own) for hop, own in ends.items()}
    lines = (
        f"  {hop}: {min(ends[hop])[0]:.2f}, {middles[hop]:.2f}, {max(ends[hop])[0]:.2f} ({max(ends[hop])[1]})"
        for hop in sorted(ends, key=middles.__getitem__)
    )
    return "\n".join(["Steps ended, on the first, the median and the last worker:", *lines]) if ends else ""
