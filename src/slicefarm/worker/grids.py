"""Memory for the exact pass of a scan whose sums are on disk. Pure.

The leader has given out more rows than the memory holds, so those that turn out to need whole grids take turns.
"""

from collections.abc import Collection

from slicefarm.engine.footprint import Footprint
from slicefarm.worker.job import Job, Pixels

_LEAST_SHARE = 1 / 8
"""Of the memory. Every pass reads the frames again, so one may borrow this from what is set aside for returning."""


def give_grids(jobs: Collection[Job[Pixels]], memory_bytes: float) -> None:
    """To the most urgent first. One job of each scan always goes on, with as many of its rows as fit."""
    if not (waiting := [job for job in jobs if job.awaits_memory and job.scan.is_settled]):
        return
    sizes = {scan: Footprint.of(scan.settings, scan.origin) for scan in {job.scan for job in jobs}}

    def held_bytes(job: Job[Pixels]) -> int:
        size, is_on_disk = sizes[job.scan], job.scan.spills and not job.has_memory
        return size.margins_bytes + len(job.summed_rows) * (size.resident_bytes if is_on_disk else size.row_bytes)

    free_bytes = memory_bytes - sum(map(held_bytes, jobs))
    for job in waiting:
        free_bytes += held_bytes(job)
        size, is_first = sizes[job.scan], not any(other.has_memory for other in jobs if other.scan is job.scan)
        rows = (max(free_bytes, _LEAST_SHARE * memory_bytes if is_first else 0) - size.margins_bytes) / size.row_bytes
        if is_first or rows >= len(job.summed_rows):
            job.take_memory(int(max(1, min(rows, len(job.summed_rows)))))
        free_bytes -= held_bytes(job)
