"""The rows of one scan that need a worker, and which of them go first."""

import copy
import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from slicefarm.coordinator.core.fleet import Lease, Worker
from slicefarm.coordinator.core.leases.pacing import FORGET_S, IN_VAIN_S
from slicefarm.coordinator.core.scan import Scan

_MOST_LEASES_A_ROW = 3
"""One whose transfers fail counts only if it ever got a frame, and only until it is forgotten."""


class WaitingRows:
    """Those that no worker holds, or only late ones. Runs and tasks begin and end with one."""

    def __init__(self, scan: Scan, leases: list[tuple[Worker, Lease]]) -> None:
        late, sound = list[Lease](), list[Lease]()
        for _, lease in leases:
            (late if lease.late else sound).append(lease)
        rows = scan.unpublished.difference(*(lease.rows for lease in sound))
        hopeful = (each for each in late if each.progress.failing_s <= (FORGET_S if each.fetched else IN_VAIN_S))
        tries = Counter(row for lease in hopeful for row in lease.rows)
        rows.difference_update(row for row, count in tries.items() if count >= _MOST_LEASES_A_ROW)
        self.held_by_late = {row for lease in late for row in lease.rows if row in rows}
        self._first = [row for row in scan.awaited if row in rows]
        self._middle, self._rows, self._runs = scan.settings.slices // 2, sorted(rows), list[range]()
        if rows:  # A gap that the margins would be read for anyway does not end a run.
            gaps = np.flatnonzero(np.diff(self._rows) > scan.settings.margin_rows + 1).tolist()
            ends = pairwise([-1, *gaps, len(rows) - 1])
            self._runs = [range(self._rows[before + 1], self._rows[last] + 1) for before, last in ends]

    def __len__(self) -> int:
        return sum(map(len, self._runs))

    def __iter__(self) -> Iterator[int]:
        return (row for run in self._runs for row in self._within(run.start, run.stop))

    def split_off(self, taken: range) -> "WaitingRows":
        """Takes these consecutive rows, all of which are waiting."""
        (own := copy.copy(self))._runs = [taken]
        self._runs.remove(run := next(run for run in self._runs if taken.start in run))
        parts = self._within(run.start, taken.start), self._within(taken.stop, run.stop)
        self._runs += [range(rows[0], rows[-1] + 1) for rows in parts if rows]
        return own

    def units(self, unit: int) -> int:
        return sum(math.ceil(len(run) / unit) for run in self._runs)

    def take(self, most: int) -> range:
        """Consecutive rows: round one that a reader waits for, or else as near the middle as there are any."""
        wanted = next((row for row in self._first if any(row in run for run in self._runs)), self._middle)
        run = min(self._runs, key=lambda run: max(run.start - wanted, wanted - run[-1]))
        wanted = min(self._within(run.start, run.stop), key=lambda row: abs(row - wanted)) if wanted in run else wanted
        start = min(run.start + max(0, wanted - run.start) // most * most, max(run.start, run.stop - most))
        stop = min(start + most, run.stop)
        parts = (self._within(*ends) for ends in ((start, stop), (run.start, start), (stop, run.stop)))
        taken, *rest = (range(rows[0], rows[-1] + 1) for rows in parts if rows)
        self._runs.remove(run)
        self._runs += rest
        return taken

    def _within(self, start: int, stop: int) -> list[int]:
        return self._rows[bisect_left(self._rows, start) : bisect_left(self._rows, stop)]
