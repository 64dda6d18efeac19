"""Which of a worker's cores sum which rows. Pure."""

import math
from collections import Counter
from collections.abc import Collection
from typing import Any

from slicefarm.engine.footprint import Footprint
from slicefarm.model.config import WorkerSettings
from slicefarm.model.sectors import BUNDLE
from slicefarm.worker.job import Job

_STEP_ROWS = 4
"""A row costs half as much again in a bundle of so few, and over twice as much alone."""
MOST_RUN_BYTES = 1 << 25
"""Of one frame's rows, for one seat."""
_LEAST_HEIGHT = 0.75
"""Of a margin. Lower runs would mostly filter their margins."""
_MOST_REPEATED = 0.1
"""Of the memory for sums. The leader plans each task's margins only once."""


def seat_bundles(job: Job[Any], jobs: Collection[Job[Any]], settings: WorkerSettings) -> None:
    """If there are rows for most cores. A cap on updates holds for all cores, so it keeps them in a team.

    Each core has a seat, which gets an even share of the rows of all jobs, in bundles that are as large as can be.
    A re-run's first job gets all cores, since the link idles until its slices are made.
    """
    cores, unsummed = settings.cores or 1, [each for each in jobs if each.can_be_split and not each.summed]
    opens = job.scan.origin and not any(each.seats for each in jobs) and _steps(job.task.rows) >= cores
    steps = sum(_steps(each.task.rows) for each in ([job] if opens else unsummed))
    is_split = job.can_be_split and (cores == 1 or (2 * steps > cores and not settings.gups))
    job.seats, taken = {}, Counter[int]()
    for rows, seat in (pair for each in unsummed for pair in each.seats.items()):
        taken[seat] += _steps(rows)
    tall_rows = _tall_rows(job, jobs, settings, steps / cores) if is_split and job.settings.margin_rows else None
    rest = job.task.rows if is_split and tall_rows != 0 else range(0)
    while rest:
        seat = min(range(cores), key=taken.__getitem__)
        room = max(1, math.ceil(steps / cores) - taken[seat])
        rows = rest[: tall_rows or min(BUNDLE, room * _STEP_ROWS)]
        job.seats[rows], rest = seat, rest[len(rows) :]
        taken[seat] += _steps(rows)


def _tall_rows(job: Job[Any], jobs: Collection[Job[Any]], settings: WorkerSettings, steps_a_core: float) -> int:
    """Each run of its rows repeats the margins, so a core gets only one. It is 0 if a team would be better."""
    steps = _steps(job.task.rows)
    runs = max(1, round(steps / max(1, steps_a_core)))
    rows, memory_bytes = _STEP_ROWS * math.ceil(steps / runs), (settings.memory_mb or math.inf) * 1e6
    more_bytes = (runs - 1) * Footprint.of(job.scan.settings, job.scan.origin).margins_bytes
    fits = runs == 1 or more_bytes <= min(_MOST_REPEATED * memory_bytes, memory_bytes - planned_bytes(jobs))
    is_tall = runs == 1 or rows >= _LEAST_HEIGHT * job.settings.margin_rows
    return rows * (
        fits
        and is_tall
        and max(job.settings.band_rows(rows), len(job.band) * bool(job.settings.helix)) * job.settings.row_bytes
        <= MOST_RUN_BYTES
    )


def planned_bytes(jobs: Collection[Job[Any]]) -> float:
    """For their sums, as the leader counts them, and any repeated margins. Those that spill have all the memory."""
    if any(job.scan.spills for job in jobs):
        return math.inf
    sizes = {scan: Footprint.of(scan.settings, scan.origin) for scan in {job.scan for job in jobs}}
    return sum(
        sizes[job.scan].margins_bytes * (len(job.seats) if job.seats and job.settings.margin_rows else 1)
        + sizes[job.scan].row_bytes * len(job.task.rows)
        for job in jobs
    )


def _steps(rows: range) -> int:
    return math.ceil(len(rows) / _STEP_ROWS)
