"""A stage whose workers differ in speed, and share a link unevenly from moment to moment, as real connections do."""

import copy
import itertools
import math
import random
from collections import Counter, defaultdict
from dataclasses import dataclass

from slicefarm.model.messages.work import Progress
from slicefarm.model.messages.workers import Part, Usage
from slicefarm.model.noise import follows_noise
from slicefarm.model.scan import FRAME_PACKING
from slicefarm.model.sectors import BUNDLE, LAST_PART
from slicefarm.model.speed import CORE_BYTES_PER_S, Speed
from tests.coordinator.stage import HOLDERS, Stage

TICK_S = 0.1
_CHUNK = 32
_CARRIED = 0.85
"""Of the stated link."""
_CLOSING = 0.4
"""Of `Speed.finishing_s`, as measured on two-core workers at full size."""
_OF_NOISE = 0.33
"""Of `packed_slice_bytes`, as measured for slices that follow their noise."""
_LEAST_TRANSFER_BYTES, _MOST_BYTES = 2e6, 2 * CORE_BYTES_PER_S * TICK_S


@dataclass
class _Job:
    scan: object
    rows: list
    """Those that it has not returned."""
    band_bytes: float
    fetched: float = 0
    added: float = 0
    closed: float = 0
    returned: int = 0
    early_bytes: float = 0
    """Sent, of each row."""
    sent_bytes: float = 0
    """Of its next row."""

    @property
    def slice_bytes(self):
        return self.scan.settings.packed_slice_bytes * (_OF_NOISE if follows_noise(self.scan.settings) else 1)

    @property
    def ready_rows(self):
        """Sectors are corrected for a whole bundle before any of its rows is ready."""
        rows = int(self.closed + 1e-6)
        done = self.returned + rows
        return rows if rows == len(self.rows) or not self.scan.in_sectors else max(0, rows - done % BUNDLE)

    @property
    def is_summed(self):
        return self.added == self.scan.settings.frames

    @property
    def unfetched_bytes(self):
        saved = self.scan.settings.frames - len(self.scan.unsaved)
        return (saved - self.fetched) * self.band_bytes

    @property
    def unsent_sector_bytes(self):
        settings = self.scan.settings
        finished = self.scan.in_sectors * (1 - LAST_PART / 2) * self.added / settings.frames
        return max(0, finished * self.slice_bytes - self.early_bytes) * len(self.rows)

    @property
    def last_part_bytes(self):
        return self.slice_bytes - self.early_bytes


class LinkStage(Stage):
    def __init__(self, workers, link_mb_s, spread=2, seed=0, unevenness=1):
        """The quickest worker is `spread` times as quick as the slowest. `unevenness` is the sigma of a path's luck."""
        self._unevenness = unevenness
        super().__init__(workers=workers, link_mb_s=link_mb_s)
        self._rate, self._chance = link_mb_s * 1e6, random.Random(seed)
        self.speeds = {name: 8e7 * spread ** (n / (workers - 1) - 0.5) for n, name in enumerate(self.workers)}
        self.workers = {name: {"speed": Speed(speed)} for name, speed in self.speeds.items()}
        self._jobs, self._usage = {name: {} for name in self.workers}, {name: Usage() for name in self.workers}
        self._streams, self._ended_s, self._luck, self._early = {}, {}, {}, Counter()
        self.tails_s, self._added_rows, self._parts = {}, Counter(), defaultdict(list)
        self.wait(TICK_S)

    def stream(self, name, settings):
        scan = self.accept(name, settings)
        slots = sorted(scan.unsaved, key=lambda slot: bool(settings.flats_last) and slot.startswith("flats"))
        self._streams[scan] = slots, self.farm.fleet.now_s
        return scan

    def busy_workers(self):
        return [name for name, jobs in self._jobs.items() if jobs]

    def slow_down(self, name, times):
        self.speeds[name] /= times
        self.workers[name]["speed"] = Speed(self.speeds[name])

    def repeated(self, scan):
        """As a share of its adding."""
        return self._added_rows[scan] / scan.settings.slices / scan.settings.frames - 1

    def run(self, seconds):
        """Or until every scan is complete."""
        for _ in range(round(seconds / TICK_S)):
            if not self.farm.catalog.active():
                return
            now_s = self.farm.fleet.now_s
            for scan, (slots, began_s) in self._streams.items():
                self.save(scan, slots[len(slots) - len(scan.unsaved) : round((now_s - began_s) * scan.settings.fps)])
                if not scan.unsaved:
                    self._ended_s.setdefault(scan, now_s)
            for name in self.workers:
                self._report(name)
                self._compute(name)
            self._draw_luck()
            self._share(self._fetching(), self._fetched)
            self._share(self._returning(), self._returned)
            for scan in self._ended_s.keys() - {*self.farm.catalog.active()}:
                self.tails_s.setdefault(scan.name, now_s - self._ended_s[scan])
            self.stores_report()
            self.tick(TICK_S)

    def _report(self, name):
        jobs, waiting, early, tasks = self._jobs[name], {}, Counter(), []
        for task, job in jobs.items():
            settings, (fetching, returning) = job.scan.settings, waiting.get(task.scan_id, (0, 0))
            left_bytes = settings.packed_slice_bytes * (LAST_PART if job.early_bytes else 1) * len(job.rows)
            left_bytes = job.last_part_bytes * len(job.rows) if job.returned else left_bytes
            waiting[task.scan_id] = fetching + job.unfetched_bytes, returning + left_bytes * job.is_summed
            early[task.scan_id] += int(job.unsent_sector_bytes) * (not job.is_summed)
            tasks.append(Progress(task, max(0, int(job.added) - settings.frames + settings.angles), self._staged(job)))
        usage = copy.copy(self._usage[name])
        self.workers[name] |= {"waiting_bytes": waiting, "early_bytes": dict(early), "usage": usage}
        self.workers[name]["parts"] = self._parts.pop(name, [])
        self._jobs[name] = {task: jobs.get(task) or self._begin(task) for task in self.report(name, tasks).tasks}

    def _begin(self, task):
        settings = (scan := self.farm.catalog.open[task.scan_id]).settings
        band_bytes = settings.band_rows(len(task.rows)) * settings.row_bytes * FRAME_PACKING
        return _Job(scan, list(task.rows), band_bytes, early_bytes=min(self._early[scan, row] for row in task.rows))

    def _staged(self, job):
        return int(job.fetched) if job.unfetched_bytes < 1 else int(job.fetched // _CHUNK * _CHUNK)

    def _compute(self, name):
        left_s, speed = TICK_S, Speed(self.speeds[name])
        for task, job in self._jobs[name].items():
            job.rows = [row for row in job.rows if row in job.scan.unpublished]
            frame_s = speed.adding_s(job.scan.settings, len(task.rows), 1)
            added = min(self._staged(job), job.added + left_s / frame_s * (not job.scan.is_cold))
            left_s -= (added - job.added) * frame_s
            self._added_rows[job.scan] += (added - job.added) * len(task.rows)
            job.added, row_s = added, _CLOSING * speed.finishing_s(job.scan.settings)
            closed = job.is_summed * max(0, min(len(job.rows) - job.closed, left_s / row_s))
            job.closed, left_s = job.closed + closed, left_s - closed * row_s
        self._usage[name].starved_s += left_s * any(job.unfetched_bytes > 1 for job in self._jobs[name].values())

    def _windows(self, name, job):
        return self.farm.fleet.windows_of(job.scan, self.farm.fleet.workers[name])

    def _fetching(self):
        for name, jobs in self._jobs.items():
            for job in jobs.values():
                yield name, job, job.unfetched_bytes, self._windows(name, job).fetching

    def _fetched(self, name, job, size_bytes):
        job.fetched = round(job.fetched + size_bytes / job.band_bytes, 6)
        self._usage[name].fetched_bytes += int(size_bytes)

    def _returning(self):
        for name, jobs in self._jobs.items():
            for job in jobs.values():
                windows, closed_bytes = self._windows(name, job), job.ready_rows * job.last_part_bytes
                ready_bytes = max(job.unsent_sector_bytes, closed_bytes - job.sent_bytes)
                yield name, job, ready_bytes, max(windows.early, windows.returning * job.is_summed)

    def _returned(self, name, job, size_bytes):
        self._usage[name].returned_bytes += int(size_bytes)
        early_bytes = min(size_bytes, job.unsent_sector_bytes)
        self._parts[name] += [Part(job.scan.id, job.rows[0], "d", "", HOLDERS)] * bool(early_bytes)
        job.early_bytes += early_bytes / len(job.rows)
        for row in job.rows:
            self._early[job.scan, row] = job.early_bytes
        job.sent_bytes += size_bytes - early_bytes
        while job.rows and job.sent_bytes > job.last_part_bytes - 1:
            job.sent_bytes, job.closed = job.sent_bytes - job.last_part_bytes, job.closed - 1
            if job.scan.header.phase == "active":
                self.result(name, job.scan, job.rows[0])
            job.returned += 1
            del job.rows[0]

    def _share(self, wishes, crossed):
        """By what each has under way, and by its luck. A worker's part for a scan goes to its jobs in their order."""
        queues, weights = defaultdict(list), {}
        for name, job, size_bytes, window_bytes in wishes:
            if size_bytes > 0.5 and window_bytes and job.rows:
                queues[name, job.scan].append((job, size_bytes))
                weights[name, job.scan] = max(window_bytes, _LEAST_TRANSFER_BYTES) * self._luck[name, crossed]
        most_bytes = {key: min(sum(size for _, size in queue), _MOST_BYTES) for key, queue in queues.items()}
        left_bytes, total = _CARRIED * self._rate * TICK_S, math.fsum(weights.values())
        for key in sorted(weights, key=lambda key: most_bytes[key] / weights[key]):
            own_bytes = min(most_bytes[key], left_bytes * weights[key] / total)
            left_bytes, total = left_bytes - own_bytes, max(total - weights[key], 1e-9)
            for job, size_bytes in queues[key]:
                crossed(key[0], job, min(own_bytes, size_bytes))
                own_bytes = max(0, own_bytes - size_bytes)

    def _draw_luck(self):
        """That of each path changes about every two seconds, whether it is used or not."""
        for path in itertools.product(self.workers, (self._fetched, self._returned)):
            if path not in self._luck or self._chance.random() < TICK_S / 2:
                self._luck[path] = self._chance.lognormvariate(0, self._unevenness)
