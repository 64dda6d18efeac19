"""A stage whose detectors stream and whose workers do what they are told, as a fluid."""

import math
from collections import Counter

from slicefarm.model.messages.workers import Usage
from tests.coordinator.stage import Stage

TICK_S = 0.1


class BusyStage(Stage):
    def __init__(self, workers, gups, memory_gb=8, **fields):
        super().__init__(workers=workers, **fields)
        self.workers = {name: {"gups": gups, "memory_gb": memory_gb} for name in self.workers}
        self.link_bytes_per_s = fields.get("link_mb_s", math.inf) * 1e6
        """What it really carries."""
        self.computing, self.returning = {}, {}
        """By worker, where that is not 1: its true speed over the one that it reports."""
        self.tails_s, self.updates = {}, 0.0
        self._streams, self._ended_s, self._added, self._sent = {}, {}, Counter(), Counter()
        self._returned, self._sent_frames = Counter(), Counter()
        self.fetching = {}
        """By worker: the bytes of pixels that its path brings in a second, if that is a limit."""
        self.starting_s, self._heard_s = 0.0, {}
        """How long a new task waits for its first frames."""
        self.wait(TICK_S)

    @property
    def backups(self):
        return self.farm.counters["backup_leases"]

    def stream(self, name, settings, fps=None, flats_last=False):
        return self.begin(self.accept(name, settings), fps, flats_last)

    def begin(self, scan, fps=None, flats_last=False, last=None):
        slots = sorted(scan.unsaved, key=lambda slot: slot == last or (flats_last and slot.startswith("flats")))
        self._streams[scan] = slots, self.farm.fleet.now_s, fps or scan.settings.fps
        return scan

    def again(self, name, source, **asked):
        scan = self.rerun(name, source, **asked)
        self._ended_s[scan] = self.farm.fleet.now_s
        self.settle()
        return scan

    def begin_sums_again(self, scan):
        self._added = Counter({key: count for key, count in self._added.items() if key[1].scan_id != scan.id})

    def run(self, seconds):
        """Or until every scan is complete."""
        for _ in range(round(seconds / TICK_S)):
            if not self.farm.catalog.active():
                return
            now_s = self.farm.fleet.now_s
            for scan, (slots, began_s, fps) in self._streams.items():
                due = slots[: round((now_s - began_s) * fps)]
                self.save(scan, due[self._sent_frames[scan] :])
                self._sent_frames[scan] = len(due)
                if not scan.unsaved:
                    self._ended_s.setdefault(scan, now_s)
            self._return([(name, slices) for name in self.workers if (slices := self._compute(name))])
            for scan in self._ended_s.keys() - {*self.farm.catalog.active()}:
                self.tails_s.setdefault(scan.name, now_s - self._ended_s[scan])
            self.stores_report()
            self.tick(TICK_S)

    def _compute(self, name):
        """Returns the slices that are ready to go."""
        tasks = self.report(name, [(task, int(self._added[name, task])) for task in self.tasks(name)]).tasks
        for lost in [key for key in self._added if key[0] == name and key[1] not in tasks]:
            del self._added[lost]
        updates, ready = self.workers[name]["gups"] * 1e9 * self.computing.get(name, 1) * TICK_S, []
        fetching_s, byte_s = TICK_S, 1 / self.fetching.get(name, 1e15)
        for task in tasks:
            if self.farm.fleet.now_s - self._heard_s.setdefault((name, task), self.farm.fleet.now_s) < self.starting_s:
                continue
            scan = self.farm.catalog.open[task.scan_id]
            each = scan.settings.updates(len(task.rows), 1)
            band_s = len(task.rows) * scan.settings.row_bytes * byte_s
            added = min(scan.ready_angles, self._added[name, task] + min(updates / each, fetching_s / band_s))
            fetching_s -= (added - self._added[name, task]) * band_s
            spent = (added - self._added[name, task]) * each
            self._added[name, task], updates, self.updates = added, updates - spent, self.updates + spent
            if added == scan.settings.angles:
                ready += [(scan, row) for row in task.rows if row in scan.unpublished]
        waiting = Counter(scan for scan, _ in ready)
        sizes = {scan.id: (0, count * scan.settings.packed_slice_bytes) for scan, count in waiting.items()}
        self.workers[name] |= {"waiting_bytes": sizes, "usage": Usage(returned_bytes=self._returned[name])}
        return [(scan, row) for scan, row in ready if self.farm.fleet.windows_of(scan).returning]

    def _return(self, queues):
        for name, slices in queues:
            rate = min(150e6, self.link_bytes_per_s / len(queues)) * self.returning.get(name, 1)
            self._sent[name] += rate * TICK_S
            for scan, row in slices:
                if self._sent[name] < scan.settings.packed_slice_bytes:
                    break
                self._sent[name] -= scan.settings.packed_slice_bytes
                self._returned[name] += scan.settings.packed_slice_bytes
                self.result(name, scan, row)
            else:
                self._sent[name] = 0
