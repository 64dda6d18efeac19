"""A node whose worker cuts each row a second time, shortly before the last frame. It lost (journal/crowding.md).

Run it with `python -m benchmarks.machines --node-module experiments.early.second_cut`. Set OPENBLAS_NUM_THREADS=1,
since this module loads numpy before the command can.
"""

import math
from typing import Any
from weakref import WeakKeyDictionary

from slicefarm.cli import main
from slicefarm.engine.estimates import FIRST_LAYER, first_cut
from slicefarm.model.messages.workers import WINDOW_S
from slicefarm.model.speed import CORE_BYTES_PER_S
from slicefarm.worker.conveyor import Conveyor, Cut
from slicefarm.worker.job import Job

_SECOND_LAYER, _PACE, _END_S, _LEAST_GAIN = 0.35, 0.75, 0.9, 0.1
_cut_once = WeakKeyDictionary[Job[Any], dict[int, int]]()
"""The rows that have had only their first cut, each with the projections that were in it."""


def _next_cut(self: Conveyor[Any], cores: int) -> Cut[Any] | None:
    """First cuts go first, so a worker that falls behind gives up second ones."""
    jobs = [job for job in self.jobs.values() if job.computable]
    if self.returns or any(job.is_behind for job in jobs):
        return None
    for scan in (scan for scan in self.scans.values() if scan.windows.early and scan.left_s):
        own, slice_bytes = [job for job in jobs if job.scan is scan], scan.settings.packed_slice_bytes
        uncut = [(job, row) for job in own for row in job.task.rows if row not in job.cut_rows]
        once = [(at, job, row) for job in own for row, at in _cut_once.setdefault(job, {}).items()]
        to_send = len(uncut) * (FIRST_LAYER + _SECOND_LAYER) + len(once) * _SECOND_LAYER
        bytes_per_s = min(_PACE * scan.windows.early / WINDOW_S, cores * CORE_BYTES_PER_S / 2)
        under_way = sum(len(job.cutting) for job in own) * (FIRST_LAYER if uncut else _SECOND_LAYER)
        if to_send * slice_bytes / bytes_per_s < scan.left_s - _END_S or under_way * slice_bytes >= scan.windows.early:
            continue
        for job, row in uncut:
            if job.projections >= (first_cut(scan.settings) or math.inf):
                _cut_once[job][row] = job.projections
                job.cut_rows.add(row)
                job.cutting.add(row)
                return Cut(job, row)
        for at, job, row in sorted(once, key=lambda each: each[0]) if not uncut and scan.left_s > _END_S else ():
            if row not in job.cutting and job.projections - at > _LEAST_GAIN * scan.settings.angles:
                del _cut_once[job][row]
                job.cutting.add(row)
                return Cut(job, row)
    return None


if __name__ == "__main__":
    Conveyor.next_cut = _next_cut  # type: ignore[method-assign]
    main()
