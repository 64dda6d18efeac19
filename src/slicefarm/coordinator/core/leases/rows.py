"""The rows of one scan that need a worker, and which of them go first."""

import math
from collections import Counter

from slicefarm.coordinator.core.fleet import Lease, Worker
from slicefarm.coordinator.core.scan import Scan

_MOST_LEASES_A_ROW = 3


class WaitingRows:
    """Those that no worker holds, or only late ones."""

    def __init__(self, scan: Scan, leases: list[tuple[Worker, Lease]]) -> None:
        late = Counter(row for worker, lease in leases if worker.late for row in lease.rows)
        rows = scan.unpublished.difference(*(lease.rows for worker, lease in leases if not worker.late))
        rows.difference_update(row for row, count in late.items() if count >= _MOST_LEASES_A_ROW)
        self.held_by_late = rows & late.keys()
        self._first = [row for row in scan.awaited if row in rows]
        self._middle, self._runs = scan.settings.slices // 2, list[range]()
        for row in sorted(rows):  # A gap that the margins would be read for anyway does not end a run.
            joins = self._runs and row - self._runs[-1].stop <= scan.settings.margin_rows
            self._runs.append(range(self._runs.pop().start if joins else row, row + 1))

    def __len__(self) -> int:
        return sum(map(len, self._runs))

    def units(self, unit: int) -> int:
        return sum(math.ceil(len(run) / unit) for run in self._runs)

    def take(self, most: int) -> range:
        """Consecutive rows: round one that a reader waits for, or else as near the middle as there are any."""
        wanted = next((row for row in self._first if any(row in run for run in self._runs)), self._middle)
        run = min(self._runs, key=lambda run: max(run.start - wanted, wanted - run[-1]))
        start = min(run.start + max(0, wanted - run.start) // most * most, max(run.start, run.stop - most))
        taken = range(start, min(start + most, run.stop))
        self._runs.remove(run)
        self._runs += filter(None, (range(run.start, start), range(taken.stop, run.stop)))
        return taken
