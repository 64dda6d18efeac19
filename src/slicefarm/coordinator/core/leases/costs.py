"""What a scan's rows cost a worker, and how many of them make a task."""

import math
from dataclasses import dataclass

from slicefarm.model.scan import FRAME_PACKING, ScanSettings
from slicefarm.model.speed import Speed

KEEPING_UP = 0.8
"""A worker keeps up with a scan if it needs at most this share of the time left. Being quicker gains nothing."""
_TASK_S = 0.5
"""Saved frames are cut into tasks of about this long. Workers end together, and return one while the next runs."""
_LEAST_TASK_S, _LEAST_TASK_END_S = 0.25, 0.05
"""Each task reads a band of every frame. So it takes this long in all, or else this long after the last frame."""
_MOST_BAND_BYTES = 1 << 18
_GROUP_ROWS = 8
"""The engine adds this many rows together for less than they would cost apart."""
_ONE_WORKER_BYTES_PER_S = 150e6
_BAND_S, _SLICE_S = 10e-6, 300e-6
"""What one takes however small it is. Like the rate above, these are guesses that only compare and size tasks."""


def link_share(link_bytes_per_s: float, users: int) -> float:
    return min(_ONE_WORKER_BYTES_PER_S, link_bytes_per_s / max(1, users))


@dataclass(frozen=True, slots=True)
class Costs:
    """In seconds, for a worker with this speed and this share of the link."""

    settings: ScanSettings
    speed: Speed
    bytes_per_s: float

    def fetching_s(self, rows: int, angles: float) -> float:
        return angles * (
            _BAND_S + self.settings.band_rows(rows) * self.settings.row_bytes * FRAME_PACKING / self.bytes_per_s
        )

    def summing_s(self, rows: int, angles: float) -> float:
        """Fetching and adding overlap."""
        return max(self.speed.adding_s(self.settings, rows, angles), self.fetching_s(rows, angles))

    @property
    def returning_s(self) -> float:
        """For one slice. Inverting and packing a pixel costs about as much as adding a sample."""
        computing_s = self.settings.slice_columns**2 / self.speed.samples_per_s
        return _SLICE_S + max(computing_s, self.settings.packed_slice_bytes / self.bytes_per_s)

    def least_rows(self, left_s: float) -> int:
        """The unit in which a scan is shared out, if its last frame comes in `left_s`."""
        angles, rows = self.settings.angles, _GROUP_ROWS
        row_s = self.speed.adding_s(self.settings, 1, angles)
        while rows > 1 and (rows * row_s > max(_TASK_S, left_s / 4) or rows * self.returning_s > _TASK_S):
            rows //= 2
        worth_a_task = min(_LEAST_TASK_S / row_s, _LEAST_TASK_END_S / self.returning_s)
        return rows if worth_a_task < 2 * _GROUP_ROWS else _GROUP_ROWS * int(worth_a_task / _GROUP_ROWS)

    def cheap_rows(self) -> int:
        """A task reads a band of every frame however few rows it has. Where fetching is the limit, that counts most."""
        return _GROUP_ROWS if self.fetching_s(1, 1) > self.speed.adding_s(self.settings, 1, 1) else 1

    def most_rows(self, angles_at_once: int) -> int:
        """Of a task that finds this many projections waiting. Those that trickle in cost no time at the end."""
        group_s = self.speed.adding_s(self.settings, _GROUP_ROWS, angles_at_once)
        group_s += self.fetching_s(_GROUP_ROWS, angles_at_once)
        by_time = _TASK_S / group_s if group_s else math.inf
        return _GROUP_ROWS * max(1, int(min(by_time, _MOST_BAND_BYTES / _GROUP_ROWS / self.settings.row_bytes)))
