"""When each step of the last scan ended on each worker, as their logs have it."""

import json
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

import numpy as np

from slicefarm.worker.hops import EVENT

Timing = dict[str, float]
"""By the wall clock."""


class Spread(NamedTuple):
    """When a step had ended on half of the workers, on 90% of them, and on all."""

    half_s: float
    most_s: float
    last_s: float
    last_worker: str


def timings_in(log: Path) -> list[Timing]:
    return [json.loads(line)["hops"] for line in log.read_text().splitlines() if f'"event": "{EVENT}"' in line]


def timings_by_worker(folder: Path) -> dict[str, list[Timing]]:
    return {log.stem: timings_in(log) for log in folder.glob("worker*.log")}


def of_scan(by_worker: Mapping[str, Iterable[Timing]], due_at: float, tail_s: float) -> dict[str, Timing]:
    """By worker: the steps of the scan whose last frame was due then, in seconds from that moment."""
    return {
        worker: {hop: at - due_at for hop, at in timing.items()}
        for worker, timings in by_worker.items()
        for timing in timings
        if due_at < timing["stored"] and timing["heard"] < due_at + tail_s
    }


def spreads(by_worker: Mapping[str, Timing]) -> dict[str, Spread]:
    """By step, in the order in which half of the workers had ended them."""
    found = {}
    for hop in {hop for timing in by_worker.values() for hop in timing}:
        ends = {worker: timing[hop] for worker, timing in by_worker.items() if hop in timing}
        times_s = np.quantile([*ends.values()], [0.5, 0.9, 1], method="inverted_cdf").tolist()
        found[hop] = Spread(*times_s, max(ends, key=ends.__getitem__))
    return dict(sorted(found.items(), key=lambda item: item[1]))


def summary(by_worker: Mapping[str, Timing]) -> str:
    lines = [
        f"  {hop}: {it.half_s:.2f}, {it.most_s:.2f}, {it.last_s:.2f} ({it.last_worker})"
        for hop, it in spreads(by_worker).items()
    ]
    return "\n".join(["Steps ended, on half of the workers, on 90% and on the last:", *lines]) if lines else ""
