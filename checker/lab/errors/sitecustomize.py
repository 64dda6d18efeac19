"""With this folder on PYTHONPATH, a worker's tasks raise errors for as long as the file CHECKER_ERRORS exists.

The file names one step, and may add the only width of scan that it fails for.

The lab's scans are too small to be worth layers, so the worker is also made to cut each row of every other scan twice.
"""

import math
import os
import weakref
from pathlib import Path
from typing import Any

from slicefarm.worker import computing, conveyor, fetching, layering, node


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


_cuts = weakref.WeakKeyDictionary[conveyor.Job[Any], list[int]]()


def _next_cut(self: conveyor.Conveyor[Any], cores: int) -> tuple[conveyor.Job[Any], int] | None:
    for job in self.jobs.values():
        due = 3 * job.projections // job.scan.settings.angles * (int(job.scan.id, 16) % 2) * (not job.summed)
        for row in job.task.rows:
            if _cuts.setdefault(job, []).count(row) < due and row not in job.cutting:
                _cuts[job].append(row)
                job.cut_rows.add(row)
                job.cutting.add(row)
                return job, row
    return None


conveyor.Conveyor.next_cut = _next_cut  # type: ignore[method-assign]
layering._POOR_SHARE = math.inf
_break(fetching.Fetcher, "fetch", "fetch")
_break(computing.Computer, "add", "add")
_break(computing.Computer, "final_slice", "finish")
_break(node, "search", "search")
