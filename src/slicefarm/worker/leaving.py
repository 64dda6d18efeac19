"""What a worker that is told to stop still finishes. Others would have to fetch and sum those rows from the start."""

import asyncio
import time
from collections.abc import Callable, Iterable

from slicefarm.model.speed import Speed
from slicefarm.worker.conveyor import Pixels
from slicefarm.worker.job import Job

_NEARLY_DONE_S, _GRACE_S = 4.0, 7.0
"""A node ends within 10 s."""
_IN_VAIN_S, _LOOK_S = 2.0, 0.05


def nearly_done(jobs: Iterable[Job[Pixels]], speed: Speed) -> list[Job[Pixels]]:
    """The most urgent first, for as long as the time lasts."""
    chosen, busy_s = [], 0.0
    for job in jobs:
        settings = job.scan.settings
        adding_s = speed.adding_s(job.as_summed, len(job.task.rows), settings.angles - job.projections)
        if 2 * job.position > settings.frames and max(job.scan.left_s, busy_s + adding_s) < _NEARLY_DONE_S:
            chosen.append(job)
            busy_s += adding_s
    return chosen


async def while_they_move(jobs: Callable[[], Iterable[Job[Pixels]]]) -> None:
    """Their frames may have stopped, or the whole cluster may be stopping."""
    began_s = moved_s = time.monotonic()
    before: object = None
    while marks := [
        (job.progress.fetched, job.position, len(job.started_rows), len(job.scan.published)) for job in jobs()
    ]:
        before, moved_s = marks, moved_s if marks == before else time.monotonic()
        if time.monotonic() > min(began_s + _GRACE_S, moved_s + _IN_VAIN_S):
            return
        await asyncio.sleep(_LOOK_S)
