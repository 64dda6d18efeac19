"""With this folder on PYTHONPATH, a worker's tasks raise errors for as long as the file CHECKER_ERRORS exists.

The file names one step, and may add the only width of scan that it fails for.

A campaign's scans are too small to be worth layers, so with CHECKER_LAYERS each row of every other scan is cut twice.
The worker's own choice of cuts still runs after that.
That costs cores which admission does not know of, so the checks of deadlines leave it unset.
"""

import math
import os
import random
import time
import weakref
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from slicefarm.engine.rounding import Rounded, rounded
from slicefarm.model.messages.workers import ScanNews
from slicefarm.model.sectors import in_sectors
from slicefarm.worker import computing, conveyor, fetching, layering, node
from slicefarm.worker.job import Job
from slicefarm.worker.known_scan import KnownScan


def _break(owner: object, name: str, step: str) -> None:
    sound = getattr(owner, name)

    def broken(*arguments: Any) -> Any:
        try:
            wanted, *widths = Path(os.environ["CHECKER_ERRORS"]).read_text().split()
        except (FileNotFoundError, ValueError):
            return sound(*arguments)
        subject = arguments[0 if step == "search" else 1]
        subject = getattr(subject, "job", subject)
        if wanted == step and widths in ([], [str(getattr(subject, "scan", subject).settings.columns)]):
            raise ArithmeticError(f"The checker broke the step {step}.")
        return sound(*arguments)

    setattr(owner, name, broken)


_HOLD_S = 0.3
_cuts = weakref.WeakKeyDictionary[Job[Any], list[int]]()
_summed_at = weakref.WeakKeyDictionary[Job[Any], float]()
_rows_to_return, _estimate = Job.rows_to_return, computing.Computer.estimate
_own_next_cut, _updated_scan = conveyor.Conveyor.next_cut, conveyor.Conveyor._updated_scan


def _cuts_due(job: Job[Any]) -> int:
    if job.in_sectors:
        return 0
    return min(2, 3 * job.projections // job.scan.settings.angles) * (int(job.scan.id, 16) % 2)


def _next_cut(self: conveyor.Conveyor[Any], cores: int) -> conveyor.Cut[Any] | None:
    for job in self.jobs.values():
        for row in set(job.task.rows) - job.cutting - job.started_rows:
            if _cuts.setdefault(job, []).count(row) < _cuts_due(job):
                _cuts[job].append(row)
                job.cut_rows.add(row)
                job.cutting.add(row)
                return conveyor.Cut(job, row)
    return _own_next_cut(self, cores)


def _rows_after_cuts(job: Job[Any]) -> list[int]:
    """Most jobs are summed at once, so their rows wait a moment for the cuts."""
    if (rows := _rows_to_return(job)) and time.monotonic() < _summed_at.setdefault(job, time.monotonic()) + _HOLD_S:
        return [row for row in rows if _cuts.get(job, []).count(row) >= _cuts_due(job) and row not in job.cutting]
    return rows


def _any_estimate(self: computing.Computer, job: Job[Any], row: int) -> Rounded:
    return rounded(_estimate(self, job, row).image * random.uniform(0.7, 1), job.scan.settings.rms_tolerance)


def _with_an_early_window(self: conveyor.Conveyor[Any], news: ScanNews) -> KnownScan | None:
    """Behind so quick a link, no scan would be given one."""
    if (scan := _updated_scan(self, news)) and in_sectors(scan.settings):
        scan.windows = replace(scan.windows, early=1e5)
    return scan


if os.environ.get("CHECKER_LAYERS"):
    conveyor.Conveyor._updated_scan = _with_an_early_window  # type: ignore[method-assign]
    conveyor.Conveyor.next_cut = _next_cut  # type: ignore[method-assign]
    Job.rows_to_return = _rows_after_cuts  # type: ignore[method-assign, assignment]
    computing.Computer.estimate = _any_estimate  # type: ignore[method-assign]
    layering._POOR_SHARE = math.inf
_break(fetching.Fetcher, "fetch", "fetch")
_break(computing.Computer, "add", "add")
_break(computing.Computer, "final_slice", "finish")
_break(node, "search", "search")
