"""What the cluster can do and has to do just now, in the forecast's terms.

There is an outlook for each kind of bad luck. In the first, the fastest worker and one store are lost now, and scans
are like those seen lately. The second is the same, but each scan loses that worker's sums only at its last frame. In
the third all machines run, but whatever is not known of a scan turns out badly: its first missing frame comes last,
its data packs no better than it must, and a slow detector picks up its declared rate.
With no luck at all, everything goes on as it does now. That outlook counts on early parts.
One more shows only what scans may cost each other. It is like that one, but all scans' busiest worker is the same.
"""

import math
import statistics
from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import replace
from typing import Literal, NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
from msgspec import UNSET, structs

from slicefarm.coordinator.core.admitting.forecast import Demand, Forecast, Supply
from slicefarm.coordinator.core.admitting.timetable import Timetable
from slicefarm.coordinator.core.costs import (
    DELAY_S,
    LOOKAHEAD_S,
    SAMPLED_SPEEDS,
    USABLE,
    fewest_shares,
    fitting_rows,
    goes_in_parts,
    task_bytes,
)
from slicefarm.coordinator.core.fleet import Fleet, Worker
from slicefarm.coordinator.core.measuring.archive import reading_bytes
from slicefarm.coordinator.core.measuring.leader import FULL
from slicefarm.coordinator.core.measuring.records import (
    FRAMES_A_SLICE,
    FRAMES_A_TASK,
    FRAMES_A_VOLUME,
    FRAMES_A_WORKER_S,
)
from slicefarm.coordinator.core.queued import Queued
from slicefarm.coordinator.core.scan import Scan
from slicefarm.coordinator.core.series.series import Series
from slicefarm.engine import sum_bytes
from slicefarm.model.api import Resource
from slicefarm.model.config import ClusterConfig
from slicefarm.model.messages.workers import WorkerReport
from slicefarm.model.output import MAX_SIDE
from slicefarm.model.placement import rack_to_spare
from slicefarm.model.scan import ScanSettings
from slicefarm.model.sectors import LAST_PART, MOST_SHIFT, assumed_center

Luck = Literal["lost_now", "lost_at_the_end", "bad_data", "same_worker"]
LUCKS: tuple[Luck | None, ...] = "lost_now", "lost_at_the_end", "bad_data", None
"""Those with which a scan must meet its deadline."""
Shortage = tuple[float, float, str]
"""What is needed, what is available, and their unit."""

_SEARCH_S = 2.0
_REFILL_S = 0.1
"""A worker whose memory is full idles from its last sum until the slices are published and the next frames are here."""
_SLOW_REFILL_S, _MOST_DOUBTED = 0.3, 0.55
"""On full cores that takes longer. It may not happen, so it counts for at most this share of a scan's computing,
and work that takes half the deadline is still accepted."""
_SAVING, _LEAST_SAVING_S = 0.2, 8.0
"""A detector may have to hold frames for this share of its deadline, or for as long as an ordinary burst needs."""
_SURELY_SAVED_S, _SURELY_RECORDED_S = 6.0, 30.0
"""A store's CPU and the ledger serve all frames alike, in no order of scans. So beside a scan that is still sending,
frames may wait for them only `DELAY_S`, unless all the work takes under these times, and so must be accepted."""
_SERIES_MARGIN, _LEAST_LEFT = 1.5, 0.1
"""A series that costs a little more than was thought falls ever further behind. Costs were seen to be this far off."""
_SERIES_MARGINS: dict[Supply, float] = {"stores": _SERIES_MARGIN, "ledger": 1 / FULL}


class _Sharing(NamedTuple):
    """The seconds of all the workers' machines that go to a second of all workers, and to one of a store's CPU time."""

    workers: float = 0
    stores: float = 0

    @classmethod
    def of(cls, workers: list[WorkerReport], fleet: Fleet) -> "_Sharing":
        """A machine with stores is taken to lose a core to the ledger and the leader."""
        machines = {worker.cpus for worker in workers if worker.cpus}
        beside = [store.report.cpus in machines for store in fleet.tier_in_use() if store.report]
        cores = max(1, sum(count for _, count in machines) - any(beside))
        used = sum(min(worker.cores, worker.cpus[1]) for worker in workers if worker.cpus)
        return cls(used / cores, sum(beside) / max(1, len(beside)) / cores)


class _Held(NamedTuple):
    """Shares of one scan."""

    added: list[float]
    """Of its adding, in each worker's sums."""
    busiest: float
    """Of its rows, on one worker."""


class Holdings:
    """What the workers have. It takes a pass over a scan's leases, so all outlooks of one moment share it."""

    def __init__(self, fleet: Fleet) -> None:
        self.leases, self._held = fleet.leases_by_scan(), dict[str, _Held]()

    def of(self, scan: Queued) -> _Held:
        if not isinstance(scan, Scan):
            return _Held([], 0)
        if scan.id not in self._held:
            added, rows, settings = Counter[Worker](), Counter[Worker](), scan.settings
            for worker, lease in self.leases[scan.id]:
                rows[worker] += len(lease.rows)
                if not lease.late:
                    added[worker] += len(scan.unpublished.intersection(lease.rows)) * lease.projections
            shares = [each / settings.angles / settings.slices for each in added.values()]
            self._held[scan.id] = _Held(shares, max(rows.values(), default=0) / settings.slices)
        return self._held[scan.id]


class Outlook:
    """It remembers its forecasts, so each further question about the same queue is cheap."""

    def __init__(
        self,
        fleet: Fleet,
        config: ClusterConfig,
        workers: list[WorkerReport],
        queue: list[Queued],
        holdings: Holdings,
        luck: Luck | None,
    ) -> None:
        self._luck = luck
        self.bad_data, self._loses = luck == "bad_data", luck in ("lost_now", "lost_at_the_end")
        if self._loses and (rack := rack_to_spare(worker.rack for worker in workers)):  # One more is lost below.
            workers = [it for it in workers if it.rack != rack] + [next(it for it in workers if it.rack == rack)]
        self.usable = 0.95 if self.bad_data else USABLE
        """Of a deadline."""
        self._meters, self._slices_reach_tier = fleet.meters, config.slices_reach_tier
        self._workers = sorted(workers, key=lambda worker: worker.speed.gups(columns=2048))
        self._least_memory_bytes = min(worker.memory_bytes for worker in workers)
        self._memories = Counter(self._left_of(sorted(worker.memory_bytes for worker in workers)))
        self._memory_bytes = sum(self._memories.elements())
        self._staging_bytes = sum(self._left_of(sorted(worker.staging_bytes for worker in workers)))
        self._stores = max(2, len(fleet.tier_in_use()) - fleet.stores_in_a_rack() * self._loses)
        self._store_cores = self._stores * statistics.fmean(fleet.store_cores() or [1]) * fleet.meters.store_cores.rate
        self._sharing = _Sharing() if config.capacities else _Sharing.of(workers, fleet)
        self._holdings, self._leases = holdings, holdings.leases
        self._sending = [scan for scan in queue if scan.unsaved and scan.arrival.flowing]
        self._demands = WeakKeyDictionary[Queued, Demand]()
        self._idle: dict[float, Forecast] = {}
        self._after = WeakKeyDictionary[Queued, dict[Forecast, Forecast]]()

    def forecasts(self, scans: Iterable[Queued], share: float = 1) -> list[Forecast]:
        """For each of these scans in this order, on this share of the cluster. The idle cluster's comes first."""
        forecasts = [self._idle.get(share) or self._idle.setdefault(share, Forecast.idle(share))]
        for scan in scans:
            after, before = self._after.setdefault(scan, {}), forecasts[-1]
            if before not in after:
                after[before] = before.then(self.demand(scan))
            forecasts.append(after[before])
        return forecasts

    def tail_s(self, scans: Iterable[Queued], share: float = 1) -> float:
        """The last one's."""
        return self.forecasts(scans, share)[-1].tail_s

    def late_s(self, scans: list[Queued], waited_s: float = 0) -> float:
        """By how much the last one would be too late, with its slices or with saving its frames."""
        (tail_s, most_tail_s), (saving_s, most_saving_s) = self._limits_s(scans)
        return max(waited_s + tail_s - most_tail_s, saving_s - most_saving_s)

    def holds_up_frames(self, scans: list[Queued]) -> bool:
        """Whether the last one's would wait too long to be saved."""
        waiting_s, most_s = self._limits_s(scans)[1]
        return waiting_s > most_s

    def may_fit_once_probed(self, scan: Queued) -> bool:
        """Whether it would meet its deadline alone, if all that probes can correct turned out to cost nothing."""
        lacks_cores = self._meters.starvation.holds or self._meters.store_cores.rate < 1
        sure = ["ledger"] if lacks_cores else ["ledger", "stores"]
        demand = self.demand(scan)
        saving, fetching, returning = (
            {supply: cost_s for supply, cost_s in costs.items() if supply in sure}
            for costs in (demand.saving, demand.fetching, demand.returning)
        )
        at_best = Forecast.idle().then(replace(demand, saving=saving, fetching=fetching, returning=returning))
        return all(needed_s <= allowed_s for needed_s, allowed_s in self._limits_s([scan], at_best))

    def scarcest(self, scans: list[Queued]) -> tuple[Resource, Shortage]:
        """What makes the last one late."""
        (*_, before, forecast), (tail, saving) = self.forecasts(scans), self._limits_s(scans)
        waits_s, short = forecast.saving_waits_s, saving
        if saving[0] <= saving[1]:
            at_once = replace(self.demand(scans[-1]), refilling_s=0)
            roomy = replace(before, free_memory=before.free_memory + math.inf).then(at_once)
            waits_s, short = roomy.waits_s if roomy.tail_s > tail[1] else {"memory": forecast.tail_s}, tail
        return max(waits_s, key=lambda resource: waits_s[resource]), (*short, "s")

    def _limits_s(
        self, scans: list[Queued], forecast: Forecast | None = None
    ) -> tuple[tuple[float, float], tuple[float, float]]:
        """The last one's tail and its frames' wait, each with its limit. With a machine lost, frames may wait."""
        forecast, deadline_s = forecast or self.forecasts(scans)[-1], scans[-1].declared.deadline_s
        saving_s = max(_LEAST_SAVING_S, _SAVING * deadline_s) if self.bad_data else math.inf
        waits_s = dict(forecast.saving_waits_s)
        if waits_s.get("ledger") and self._work_s(scans, "ledger") <= _SURELY_RECORDED_S:
            del waits_s["ledger"]
        waiting_s = min(1e9, sum(waits_s.values()))
        if self.bad_data and self._crowds_others(scans, waits_s):
            saving_s = DELAY_S
        return (forecast.tail_s, self.usable * deadline_s), (waiting_s, saving_s)

    def _crowds_others(self, scans: list[Queued], waits_s: Mapping[Resource, float]) -> bool:
        at_stores = waits_s.get("stores", 0) > DELAY_S and self._work_s(scans, "stores") > _SURELY_SAVED_S
        is_crowded = at_stores or waits_s.get("ledger", 0) > DELAY_S
        return is_crowded and any(scan.unsaved and scan.arrival.flowing for scan in scans[:-1])

    def _work_s(self, scans: list[Queued], supply: Supply) -> float:
        return sum(self.demand(scan).work_of(supply) for scan in scans)

    def archive_s(self, scan: Queued) -> float:
        """What is left of its reading, if that is from the archive."""
        settings = scan.volume_settings
        tasks, read, _ = self._tasks(scan, (demand := self.demand(scan)).computing_s)
        frames = settings.frames - settings.angles * (not (scan.source and scan.source.header.in_archive))
        whole_bytes = demand.volumes * reading_bytes(tasks * frames, read * settings.frame_bytes / tasks)
        return (1 - demand.computed) * whole_bytes / self._meters.archive.rate

    def _kept(self, scan: Queued) -> float:
        """The share of its adding that need not be done again."""
        held = self._holdings.of(scan).added
        return sum(held) - (self._loses and len(self._workers) > 1) * max(held, default=0)

    def demand(self, scan: Queued) -> Demand:
        if scan not in self._demands:
            self._demands[scan] = self._of_series(scan) if isinstance(scan, Series) else self._demand(scan)
        return self._demands[scan]

    def _of_series(self, series: Series) -> Demand:
        one, settings = self._demand(series), series.volume_settings
        timetable, opening_s = Timetable.of(series, one.acquiring_s), FRAMES_A_VOLUME / self._meters.records_per_s
        one = replace(one, returning={**one.returning, "ledger": one.returning["ledger"] + opening_s})
        unsaved = 0 if series.has_stopped else len(series.unsaved) / settings.frames
        one = self._doubted(one, unsaved) if self.bad_data else one
        finishing = 1 if timetable.due > 1 else min(1, (one.computing_s + LOOKAHEAD_S) / timetable.stride_s)
        returned = sum(volume.final_slices for volume in series.open.values()) / settings.slices
        computed = returned + one.early * sum(self._kept(volume) for volume in series.open.values())
        is_like_a_scan = timetable.count == 1 and timetable.last_end_s >= timetable.acquiring_s
        return replace(
            one,
            acquiring_s=timetable.acquiring_s,
            saved=0,
            computed=min(1, computed / max(1, timetable.count)),
            returned=min(1, returned / max(1, timetable.count)),
            saving={supply: cost_s * unsaved for supply, cost_s in one.saving.items()},
            timetable=None if is_like_a_scan else timetable,
            open_volumes=timetable.growing + finishing,
        )

    def _doubted(self, volume: Demand, unsaved: float) -> Demand:
        """Its CPU time with a margin. Where nodes share cores, it has what saving its `unsaved` share leaves."""
        saving, fetching, returning = (
            {supply: _SERIES_MARGINS.get(supply, 1) * cost_s for supply, cost_s in costs.items()}
            for costs in (volume.saving, volume.fetching, volume.returning)
        )
        computing_s, sharing = _SERIES_MARGIN * volume.computing_s, self._sharing
        at_stores = sharing.stores * self._store_cores
        taking_s = _SERIES_MARGIN * at_stores * unsaved * saving["stores"]  # Its sender is likely to be there too.
        left = max(_LEAST_LEFT, 1 - taking_s / max(1, volume.acquiring_s))
        shared_s = sharing.workers * computing_s + at_stores * (fetching["stores"] + returning["stores"])
        computing_s = max(computing_s, shared_s / left)
        return replace(volume, saving=saving, fetching=fetching, returning=returning, computing_s=computing_s)

    def _demand(self, scan: Queued) -> Demand:
        """A full turn without a centre may turn out to be a half acquisition, unless its centre was guessed."""
        may_widen = self.bad_data and scan.volume_settings.center_guess is UNSET
        settings, meters = scan.volume_settings if may_widen else _as_guessed(scan.volume_settings), self._meters
        raw_bytes = settings.frames * settings.frame_bytes
        frame_packing = (scan.source or scan).frame_packing.seen or (1 if self.bad_data else meters.frame_packing)
        slice_packing = scan.slice_packing.seen or max(self.bad_data, meters.slice_packing(settings))
        frames_bytes = raw_bytes * frame_packing
        slices_bytes = settings.slices * settings.packed_slice_bytes * slice_packing * self._slices_reach_tier
        computing_s, unevenness, adding = self._computing(scan, settings)
        sweep = scan.sweep
        tasks, read, crowding = self._tasks(scan, computing_s)
        fetched_bytes, workers = frames_bytes * read, len(self._workers)
        is_redone = self.bad_data and settings.center is None  # A centre far from the guess means new sums.
        if self.bad_data and _has_two_passes_in_its_tail(scan):
            is_redone, computing_s = True, computing_s * (1 + adding)
        ready, final = (scan.ready_angles, scan.final_slices) if isinstance(scan, Scan) else (0, 0)
        in_order = 0 if scan.is_cold or is_redone else ready / settings.angles if self.bad_data else 1
        loses_sums = workers > 1 and self._loses
        lost = 1 / min(tasks, workers) if loses_sums and self._luck == "lost_at_the_end" else 0
        staged = min(1, tasks / workers) * self._staging_bytes / fetched_bytes
        added = 0 if is_redone else self._kept(scan)
        returned = final / settings.slices
        # Frames that busy stores keep waiting look like a slow detector's, but will come as soon as they can.
        as_declared = self.bad_data or meters.stores_are_busy
        searches = len(set(sweep.values)) if sweep and sweep.moves_center else 1
        fills = tasks * task_bytes(scan, math.ceil(settings.slices / tasks)) / self._memory_bytes
        counts_parts = self._luck in (None, "same_worker")
        is_parted = counts_parts and isinstance(scan, Scan) and goes_in_parts(scan, meters.returning.rate)
        if self._luck == "same_worker" and isinstance(scan, Scan):
            computing_s *= max(unevenness, crowding, workers / tasks, workers * self._holdings.of(scan).busiest)
            unevenness = crowding = 1
        back: Supply = "fetching" if meters.link_is_shared else "returning"
        held_s = 0 if isinstance(scan, Series) else (min(tasks, workers) - 1) * settings.frames / settings.fps
        return Demand(
            acquiring_s=len(scan.unsaved) / settings.fps if as_declared else scan.arrival.left_s * bool(scan.unsaved),
            saved=1 - len(scan.unsaved) / settings.frames,
            computed=min(1, returned + adding * added),
            returned=returned,
            saving={
                **self._writing(frames_bytes, settings.frames, raw_bytes),
                **self._recording(settings.frames + FRAMES_A_WORKER_S * held_s),
            },
            fetching={
                "stores": self._serving_s(0, tasks * settings.frames, fetched_bytes),
                "fetching": fetched_bytes / meters.fetching.rate,
            },
            computing_s=computing_s,
            workers=max(1, workers - loses_sums),
            returning={
                back: slices_bytes / meters.returning.rate,
                **self._writing(slices_bytes),
                **self._recording(FRAMES_A_SLICE * settings.slices + FRAMES_A_TASK * (tasks - 1)),
            },
            unevenness=unevenness,
            crowding=crowding,
            early=adding * (1 - lost),
            in_order=in_order,
            parted=(1 - LAST_PART) * is_parted,
            stageable=in_order + staged,
            search_s=_SEARCH_S * searches * (settings.center is None),
            room_in_s=self._room_in_s(scan),
            sums=self._share_of_memory(scan, tasks),
            refilling_s=max(_REFILL_S * fills, min(_SLOW_REFILL_S * fills, _MOST_DOUBTED * computing_s)),
        )

    def _room_in_s(self, scan: Queued) -> tuple[float, ...]:
        """For each worker that is full of the sums of detectors which end later: how long until the first ends.

        The forecast itself sees to a cluster whose every worker is full, and to memory that is lent.
        """
        if self._leases[scan.id]:
            return ()
        held_bytes, ends_s = Counter[Worker](), dict[Worker, float]()
        for other in (other for other in self._sending if other.arrival.left_s > scan.arrival.left_s):
            for worker, lease in self._leases[other.id]:
                held_bytes[worker] += task_bytes(other, len(lease.rows))
                ends_s[worker] = min(ends_s.get(worker, math.inf), other.arrival.left_s)
        row_bytes = task_bytes(scan, 1)
        full = tuple(
            ends_s[w] for w, size_bytes in held_bytes.items() if w.report.memory_bytes - size_bytes < row_bytes
        )
        return full if len(full) < len(self._workers) else ()

    def _share_of_memory(self, scan: Queued, tasks: int) -> float:
        """As the scheduler allots it: with flats, darks and margins, and only whole rows on each worker."""
        rows = scan.volume_settings.slices
        room_rows = sum(count * fitting_rows(scan, size_bytes) for size_bytes, count in self._memories.items())
        return max(rows / room_rows, (task_bytes(scan, rows) + (tasks - 1) * task_bytes(scan, 0)) / self._memory_bytes)

    def _tasks(self, scan: Queued, computing_s: float) -> tuple[int, float, float]:
        """How many it is cut into, how many times over they read the frames, and their crowding."""
        settings, usual, workers = scan.volume_settings, self._workers[len(self._workers) // 2], len(self._workers)
        most, link = fitting_rows(scan, usual.memory_bytes), self._meters.fetching.rate
        tasks = fewest_shares(scan, settings.slices, most, usual, [0] * workers, link)
        if not settings.margin_rows:  # A busier cluster would give it more workers, at no cost to the link.
            return tasks, 1, 1
        height = math.ceil(settings.slices / tasks)
        longest_s = math.ceil(tasks / workers) * usual.speed.on(scan.sweep).adding_s(settings, height, settings.angles)
        return tasks, _read_rows(scan, tasks) / settings.rows, max(1, longest_s / computing_s)

    def _writing(self, size_bytes: float, frames: int = 0, raw_bytes: float = 0) -> dict[Supply, float]:
        return {
            "stores": self._serving_s(frames, 0, raw_bytes + 2 * size_bytes),
            "disk": 2 * size_bytes / (self._stores * self._meters.disk.rate),
        }

    def _recording(self, records: float) -> dict[Supply, float]:
        return {"ledger": records / self._meters.records_per_s}

    def _serving_s(self, frames: int, bands: int, moved_bytes: float) -> float:
        return self._meters.cpu_s(frames, bands, moved_bytes) / self._store_cores

    def _computing(self, scan: Queued, settings: ScanSettings) -> tuple[float, float, float]:
        """Its time on all workers, how unevenly its rows go to them, and the share of it that is adding."""
        able, row_bytes = self._workers, sum_bytes(settings, 1)
        if row_bytes > self._least_memory_bytes:
            able = [worker for worker in able if worker.memory_bytes >= row_bytes] or able
        count = max(1, len(able) - self._loses)
        sample = [worker.speed for worker in able[: count : math.ceil(count / SAMPLED_SPEEDS)]]
        is_usual = settings is scan.volume_settings  # The other outlooks then ask the same.
        times_s = [scan.whole_s(it) if is_usual else it.on(scan.sweep).whole_scan_s(settings) for it in sample]
        one_worker_s, usual = len(sample) / sum(1 / each for each in times_s), len(sample) // 2
        adding = sample[usual].on(scan.sweep).adding_s(settings, settings.slices, settings.angles) / times_s[usual]
        return one_worker_s / count, count * math.ceil(settings.slices / count) / settings.slices, adding

    def _left_of(self, ascending: list[float]) -> list[float]:
        return ascending[:-1] or ascending if self._loses else ascending


def _read_rows(scan: Queued, tasks: int) -> float:
    """By so many equal tasks together. Margins end at the detector's edges, and a sweep's slices share one row."""
    settings, origin = scan.volume_settings, scan.origin
    if helix := settings.helix:  # Each row is in some of the projections, and each task has all of the flats.
        shares = settings.angles * helix.seen_share / settings.frames, 1 - settings.angles / settings.frames
        return tasks * (shares[0] * settings.band_rows(settings.slices / tasks) + shares[1] * settings.rows)
    first = origin.asked.row_range[0] // settings.bin if origin and origin.asked.row_range else 0
    starts = first + (height := settings.slices / tasks) * np.arange(tasks)
    if scan.sweep:
        starts, height = np.full(tasks, scan.sweep.row // settings.bin), 1
    stops = np.minimum(starts + height + settings.margin_rows, (origin or settings).rows // settings.bin)
    return settings.bin * float((stops - np.maximum(0, starts - settings.margin_rows)).sum())


def _has_two_passes_in_its_tail(scan: Queued) -> bool:
    """Under phase retrieval, closing flats need the exact pass as often as not. Other late corrections seldom do."""
    is_likely = isinstance(scan, Scan) and scan.settings.margin_rows and scan.late_flats
    return bool(is_likely and (scan.origin or scan.is_cold))


def is_wider_than_guessed(scan: Queued) -> bool:
    """Its centre has been found so far from its guess that its slices take longer than was forecast."""
    declared, settings = scan.declared, scan.volume_settings
    if declared.center is not None or settings.center is None or declared.center_guess is UNSET:
        return False
    return settings.slice_columns > _as_guessed(declared.first_volume if declared.is_series else declared).slice_columns


def _as_guessed(settings: ScanSettings) -> ScanSettings:
    """With the width that its slices have if its axis is about where it is assumed to be."""
    if settings.knows_slice_columns or (guess := assumed_center(settings)) is None:
        return settings
    widest = max(settings.view_columns_about(guess + way * MOST_SHIFT * settings.columns) for way in (-1, 1))
    return structs.replace(settings, slice_width=min(widest, 2 * settings.columns, MAX_SIDE))
