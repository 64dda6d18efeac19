"""The one model of what a scan costs a worker. Scheduling, the judge and admission all go by it."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import accumulate

from slicefarm.coordinator.core.fleet import Worker
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.work import Work
from slicefarm.model.messages.workers import WorkerReport
from slicefarm.model.speed import CORE_BYTES_PER_S, Speed

LOOKAHEAD_S = 1.5
"""A worker gets its next task this long before it would run out of work."""
_BAND_S, _SLICE_S = 10e-6, 300e-6
"""What one takes a worker, however small it is."""
_SPARES = 2, 1.25, 4
"""A team is planned as if adding, fetching and closing took so many times as long, since machines and paths differ."""
_LIKELY = 1, 1.1, 0.25
"""What they took at full size with phase retrieval, whose closing `Speed` gives at its worst."""
_AS_SOON = 1.05
_WORTH_PARTS_S, _WORTH_PARTS_A_SLICE_S = 0.25, 0.0005
_PARTED_TAIL = 0.45
"""Of the time that whole slices take on the link."""
SAMPLED_SPEEDS = 8
"""So many workers stand for a larger crowd."""
USABLE = 0.85
"""Of a deadline. The rest is for what no estimate shows: last chunks, uneven shares, noticing a fault."""
DELAY_S = 2.0
"""The most that later scans may add to an earlier one's tail."""
AT_RISK = 0.5
"""Of the deadline. A share should take no more, since a late frame or a lost worker leaves all of it for the end."""
_WORTH_A_SHARE_S = 0.04
"""Each further share must take so much off the planned tail."""


@dataclass(frozen=True, slots=True)
class Costs:
    """In seconds, for one worker."""

    work: Work
    speed: Speed
    bytes_per_s: float

    @classmethod
    def of(cls, scan: Queued, worker: WorkerReport, link_bytes_per_s: float = math.inf) -> "Costs":
        """For a worker that has so much of the link, if it is behind it."""
        path_bytes_per_s = link_bytes_per_s if worker.behind_link else math.inf
        bytes_per_s = min(CORE_BYTES_PER_S * worker.cores, path_bytes_per_s)
        return cls(scan.work, worker.speed, bytes_per_s)

    def fetching_s(self, rows: int, angles: float) -> float:
        return angles * (_BAND_S + self.work.band_bytes(rows) / self.bytes_per_s)

    def summing_s(self, rows: int, angles: float) -> float:
        """Fetching and adding overlap."""
        return max(self.work.adding_s(self.speed, rows, angles), self.fetching_s(rows, angles))

    @property
    def finishing_s(self) -> float:
        return self.work.finishing_s(self.speed)

    @property
    def returning_s(self) -> float:
        return _SLICE_S + max(self.finishing_s, self.work.slice_bytes / self.bytes_per_s)


def task_bytes(scan: Queued, rows: int) -> int:
    """The memory that a task holds on its worker."""
    footprint = scan.footprint
    return footprint.margins_bytes + rows * footprint.row_bytes


def able_to_take(scan: Scan, workers: Iterable[Worker]) -> list[Worker]:
    """They run its engine, and have the memory for one row."""
    engine, row_bytes = scan.header.engine, task_bytes(scan, 1)
    return [worker for worker in workers if worker.report.runs(engine) and worker.report.memory_bytes >= row_bytes]


def fitting_rows(scan: Queued, memory_bytes: float) -> int:
    """In one task."""
    footprint = scan.footprint
    return max(1, int((memory_bytes - footprint.margins_bytes) / footprint.row_bytes))


def goes_in_parts(scan: Scan, returning_bytes_per_s: float) -> bool:
    """Whether sending parts before its last frame would shorten its tail by enough to be worth the work."""
    settings, slice_s = scan.settings, scan.settings.packed_slice_bytes / returning_bytes_per_s
    if not scan.in_sectors or scan.parts.have_room is False or scan.is_cold:
        return False
    if scan.placing:  # A series is short of cores, and packing pixels is a third of its work.
        return True
    is_worth_it = slice_s >= _WORTH_PARTS_A_SLICE_S and settings.slices * slice_s >= _WORTH_PARTS_S
    return is_worth_it and bool(scan.unsaved or scan.parts.in_order)  # Its last ones can go during the search.


def fewest_shares(
    scan: Queued, rows: int, most_rows: int, usual: WorkerReport, ahead_s: Sequence[float], link_bytes_per_s: float
) -> int:
    """The fewest equal shares, of at most `most_rows`, with which these rows are final about as soon as they can be.

    Each share costs the stores a band of every frame, and with phase retrieval it costs the link its margins too.
    `ahead_s` is what each worker has to do first, in the order in which they would be used. With more shares than
    workers, they take turns.
    """
    settings, left_s, is_cold = scan.volume_settings, scan.arrival.left_s, scan.is_cold
    alone, total_ahead_s = Costs.of(scan, usual), list(accumulate(ahead_s))
    returned = _PARTED_TAIL if isinstance(scan, Scan) and goes_in_parts(scan, link_bytes_per_s) else 1

    def tail_s(shares: int, spares: tuple[float, float, float] = _SPARES) -> float:
        spare_adding, spare_fetching, spare_returning = spares
        workers, height = min(shares, len(ahead_s)), math.ceil(rows / shares)
        turns, together = math.ceil(shares / workers), Costs.of(scan, usual, link_bytes_per_s / workers)
        adding_s = total_ahead_s[workers - 1] / workers + turns * alone.summing_s(height, settings.angles)
        fetching_s = spare_fetching * turns * together.fetching_s(height, settings.angles)
        staged = usual.staging_bytes / (turns * settings.band_rows(height) * settings.row_bytes * settings.frames)
        fetched_in_time_s = min(left_s, staged * fetching_s) if is_cold else left_s
        summed_s = max(0, spare_adding * adding_s - left_s * (not is_cold), fetching_s - fetched_in_time_s)
        crossing_s = _SLICE_S + settings.packed_slice_bytes / together.bytes_per_s
        return summed_s + turns * height * max(spare_returning * alone.returning_s, returned * crossing_s)

    at_risk_s = usual.speed.adding_s(settings, rows, settings.angles) if scan.unsaved and not is_cold else 0
    safe = math.ceil(at_risk_s / (AT_RISK * settings.deadline_s))
    fewest = max(math.ceil(rows / most_rows), min(safe, rows, len(ahead_s)))
    most = max(fewest, min(rows, len(ahead_s)))
    ratio = 1.05 if settings.margin_rows else 1.15
    counts = {math.ceil(fewest * ratio**step) for step in range(math.ceil(math.log(most / fewest, ratio)))}
    counts.add(most)
    if settings.margin_rows and scan.unsaved and not is_cold:  # Spare cores must not cost a link that is surely full.
        likely_s = {shares: tail_s(shares, _LIKELY) for shares in counts}
        least_s = min(likely_s.values())
        enough = max(shares for shares in counts if likely_s[shares] <= _AS_SOON * least_s)
        counts = {shares for shares in counts if shares <= enough}
    return min(sorted(counts), key=lambda shares: tail_s(shares) + shares * _WORTH_A_SHARE_S)
