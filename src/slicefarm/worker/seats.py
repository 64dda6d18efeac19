"""Which of a worker's cores sum which rows. Pure."""

import math
from collections import Counter
from collections.abc import Collection
from typing import Any

from slicefarm.model.config import WorkerSettings
from slicefarm.model.sectors import BUNDLE
from slicefarm.worker.job import Job

_STEP_ROWS = 4
"""A row costs half as much again in a bundle of so few, and over twice as much alone."""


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
    rest = job.task.rows if is_split else range(0)
    while rest:
        seat = min(range(cores), key=taken.__getitem__)
        room = max(1, math.ceil(steps / cores) - taken[seat])
        rows = rest[: min(BUNDLE, room * _STEP_ROWS)]
        job.seats[rows], rest = seat, rest[len(rows) :]
        taken[seat] += _steps(rows)


def _steps(rows: range) -> int:
    return math.ceil(len(rows) / _STEP_ROWS)
