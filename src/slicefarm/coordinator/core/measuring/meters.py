"""The cluster's traffic over the last few seconds, and the capacities that it and the probes show."""

import math
from collections.abc import Sequence

from slicefarm.coordinator.core.measuring.archive import ArchiveSpeed
from slicefarm.coordinator.core.measuring.flows import Flows
from slicefarm.coordinator.core.measuring.gauge import Gauge, Stated, recovered
from slicefarm.coordinator.core.measuring.leader import LeaderLoad
from slicefarm.coordinator.core.measuring.packing import Packing
from slicefarm.coordinator.core.measuring.readers import ReadersPace
from slicefarm.coordinator.core.measuring.records import MOST_PER_S, RecordRate
from slicefarm.coordinator.core.measuring.starvation import HARDLY_ANY_CORES, Starvation
from slicefarm.model.config import ClusterConfig
from slicefarm.model.messages.probes import Rates
from slicefarm.model.messages.stores import StoreReport
from slicefarm.model.messages.workers import WorkerReport
from slicefarm.model.noise import USUAL_PACKING, follows_noise
from slicefarm.model.scan import FRAME_PACKING, ScanSettings
from slicefarm.model.speed import CORE_BYTES_PER_S, Speed

_ASSUMED_LINK_BYTES_PER_S, _ASSUMED_DISK_BYTES_PER_S = 125e6, 100e6
"""Gigabit Ethernet and a spinning disk."""
_FRAME_S, _BAND_S, _BYTE_S = 250e-6, 10e-6, 1e-9
_LEARNING_CPU_S, _LEAST_CORES = 0.5, 0.2
"""The stores' speed goes by about so much of their latest work. While they use less of a core, overheads hide it."""
_SCAN_S, _MOST_FOR_SCANS = 0.03, 0.25
"""Any scan costs the stores so much, for its files, manifest and audit. That hides their speed beyond this share."""
_SLOWEST_STORE = 0.1
_FRAMES_A_READ = 18
"""Stores with hardly any CPU are sent one reader in the time of so many frames. A read costs about two."""
_WORKERS_WINDOW_S, _STORES_WINDOW_S = 4.0, 2.0
_LINK_SETTLING_S = _WORKERS_WINDOW_S + 2
"""Transfers count only when they end, so a queue's first seconds read low."""
_MOSTLY, _OFTEN = 0.75, 0.5
"""Shares of the time, or of the nodes."""
_QUEUE_S = 2.5
"""A worker queues if it has more than this of its share waiting. One that keeps up with a detector has less."""
_SURPLUS, _FEWEST_TO_BLAME = 2, 4
"""Workers fill the link if they could move so many times its rate. Fewer than these may just have slow paths."""
_DUPLEX = 0.75
"""Both directions at once reach at least this share of the sum of their rates, unless they are one."""


def serving_s(frames: float, bands: float, moved_bytes: float) -> float:
    """A usual store's CPU time. Bytes count when they come from a detector, go to disk, or are fetched."""
    return frames * _FRAME_S + bands * _BAND_S + moved_bytes * _BYTE_S


class Meters:
    def __init__(self, config: ClusterConfig) -> None:
        self._config = config
        gauge, link, disk = Gauge, _ASSUMED_LINK_BYTES_PER_S, _ASSUMED_DISK_BYTES_PER_S
        if stated := config.capacities:
            gauge, link, disk = Stated, stated.link_mb_s * 1e6, stated.disk_mb_s * 1e6
        link = config.link_mb_s * 1e6 if config.link_mb_s else link
        self.fetching, self.returning = (gauge(link, settling_s=_LINK_SETTLING_S) for _ in range(2))
        """The link's two directions, in bytes a second."""
        self.link_is_shared = config.link_shared
        self.disk = gauge(disk)
        """Bytes a second on the average store of the tier, while all of them write."""
        self.archive, self.records = ArchiveSpeed(), RecordRate(gauge)
        self.leader = LeaderLoad()
        self.store_cores = gauge(1, settling_s=_STORES_WINDOW_S)
        """The share of their cores that the stores get to use."""
        self.store_speed = gauge(1)
        """The seconds of `serving_s` that they do in a second of CPU time."""
        self.starvation = Starvation()
        self._left_by_readers = 1.0
        """The share of that speed which they have had beside readers, if there are any just now."""
        self.inherited = False
        """The rates are an earlier leader's."""
        self.frame_packing, self._slice_packing = FRAME_PACKING, {False: 1.0, True: USUAL_PACKING}
        """Of the last few scans. Those that are rounded by their noise say nothing about the others' slices."""
        self.workers, self.stores = Flows(_WORKERS_WINDOW_S), Flows(_STORES_WINDOW_S)
        self._lately = Flows(1.0)
        self.stores_are_busy = False
        self.readers = ReadersPace()
        self._reading_gap_s = self._since_reading_s = 0.0

    @property
    def rates(self) -> Rates:
        rates = (gauge.rate if gauge.measured else None for gauge in self._gauges)
        return Rates(tuple(rates), self.link_is_shared, self._config.link_mb_s)

    @property
    def serving_speed(self) -> float:
        return self.store_speed.rate * self._left_by_readers

    @property
    def records_per_s(self) -> float:
        """What both the ledger and the leader can take."""
        return min(self.records.gauge.rate, MOST_PER_S * self.leader.core_share)

    def cpu_s(self, frames: float, bands: float, moved_bytes: float) -> float:
        """What these stores take for that."""
        cost = self.starvation.request_cost
        return serving_s(cost * frames, cost * bands, moved_bytes) / self.serving_speed

    def take_reading_turn(self) -> bool:
        """A starved store pays for taking a reader's call, even if it then keeps that reader waiting."""
        if is_due := self._since_reading_s >= self._reading_gap_s:
            self._since_reading_s = 0
        return is_due

    def speed_of(self, report: WorkerReport) -> Speed:
        if not (stated := self._config.capacities):
            return report.speed
        return Speed(stated.core_megapixels_s * 1e6 * report.cores, (self._config.workers.gups or math.inf) * 1e9)

    def worker_reported(self, before: WorkerReport, report: WorkerReport) -> None:
        self.workers.add_growth(before.usage, report.usage, "compute_s")
        if report.behind_link:
            self.workers.add_growth(before.usage, report.usage, "fetched_bytes", "returned_bytes")
            self.workers.add_growth(before, report, "cpu_s")
            self._lately.add_growth(before.usage, report.usage, "fetched_bytes", "returned_bytes")

    def store_reported(self, before: StoreReport | None, report: StoreReport) -> None:
        """For a store of the tier. `before` is the last report of the same process."""
        if before:
            self.stores.add_growth(before, report, "frames", "frame_bytes", "bands", "band_bytes", "disk_bytes")
            self.stores.add_growth(before, report, "cpu_s", "disk_busy_s", "held_back_s", "reads", "runnable_s")
        elif report.rates and not any(gauge.measured for gauge in self._gauges):
            self._inherit(report.rates)
            self.starvation.told(self.store_cores.rate * report.cores)

    def slice_packing(self, settings: ScanSettings) -> float:
        return self._slice_packing[follows_noise(settings)]

    def scan_ended(self, settings: ScanSettings, frames: Packing, slices: Packing) -> None:
        self.stores.add("scans", 1)
        self.frame_packing = frames.blended_into(self.frame_packing)
        self._slice_packing[follows_noise(settings)] = slices.blended_into(self.slice_packing(settings))

    def link_probed(self, fetching: float, returning: float, both: float) -> None:
        self.link_is_shared = self._config.link_shared or both < _DUPLEX * (fetching + returning)
        self.fetching.set(fetching)
        self.returning.set(returning)

    def disks_probed(self, bytes_per_s: float) -> None:
        self.disk.set(bytes_per_s)

    def cores_probed(self, each: float, cores_each: float) -> None:
        """One thread of the average store got so much of a core. A good part of one says nothing about the others."""
        was_starved = self.starvation.holds
        self.starvation.told(each)
        if self.starvation.holds or was_starved:
            self.store_cores.set(each / cores_each if self.starvation.holds else 1)

    def link_flows(self, lately: bool = False) -> tuple[float, float]:
        """What counts against `fetching` and against `returning`, over some seconds or just the last."""
        flows = self._lately if lately else self.workers
        fetched, returned = flows["fetched_bytes"], flows["returned_bytes"]
        returned *= self._config.slices_reach_tier
        return (fetched + returned, fetched + returned) if self.link_is_shared else (fetched, returned)

    def time_passed(self, elapsed_s: float, workers: Sequence[WorkerReport], cores: list[int], troubled: bool) -> None:
        """`cores` are those of each store. `troubled` says that a silent store or the archive may slow transfers."""
        for flows in self.workers, self.stores, self._lately:
            flows.time_passed(elapsed_s)
        self.records.time_passed(elapsed_s)
        self._since_reading_s += elapsed_s
        if cores:
            self._observe_stores(elapsed_s, len(cores), sum(cores), troubled)
        self._observe_link(elapsed_s, workers, troubled)

    @property
    def _gauges(self) -> tuple[Gauge, ...]:
        return self.fetching, self.returning, self.disk, self.store_cores, self.store_speed

    def _inherit(self, rates: Rates) -> None:
        """A newly stated link overrules what was measured before."""
        same_link = rates.stated_link_mb_s == self._config.link_mb_s
        for gauge, rate in zip(self._gauges, rates.measured, strict=True):
            if rate and (same_link or (gauge is not self.fetching and gauge is not self.returning)):
                gauge.set(rate)
                self.inherited = True
        self.link_is_shared |= rates.link_is_shared and self.fetching.measured

    def _observe_stores(self, elapsed_s: float, stores: int, cores: int, troubled: bool) -> None:
        flow = self.stores
        held_back, writing = flow["held_back_s"] / stores, flow["disk_busy_s"] / stores
        computing = flow["cpu_s"] / cores
        starvation = self.starvation
        cores_each = starvation.observe(elapsed_s, flow["cpu_s"] / stores, flow["runnable_s"] / stores)
        self.stores_are_busy = held_back > _OFTEN or computing > _MOSTLY or starvation.is_seen
        if self._config.capacities:
            return
        queueing = held_back > _MOSTLY and not troubled and not starvation.is_seen
        for_disk = queueing and writing > _MOSTLY and computing < _OFTEN * self.store_cores.rate
        self.disk.observe(flow["disk_bytes"] / stores, for_disk, elapsed_s)
        self.store_cores.observe(computing, queueing and not for_disk, elapsed_s)
        at_ease = starvation.holds and flow["cpu_s"] > _MOSTLY * flow["runnable_s"]
        self.store_cores.rate = recovered(self.store_cores.rate, 1, elapsed_s)
        if at_ease and computing > _MOSTLY * self.store_cores.rate:  # They use that reading, and hardly wait for it.
            self.store_cores.rate = recovered(self.store_cores.rate, 1, elapsed_s, _STORES_WINDOW_S)
        moved_bytes = flow["frame_bytes"] + flow["disk_bytes"] + flow["band_bytes"]
        work_s = serving_s(flow["frames"], flow["bands"], moved_bytes)
        if cores_each:
            self.store_cores.set(cores_each * stores / cores)
            if flow["frames"]:
                left_s = flow["cpu_s"] * self.serving_speed - serving_s(0, 0, moved_bytes)
                starvation.requests_took(
                    left_s / serving_s(flow["frames"], flow["bands"], 0), elapsed_s, flow["frames"]
                )
        starvation.believed(believed := self.store_cores.rate * cores / stores)
        is_pressed = starvation.holds and believed < HARDLY_ANY_CORES and flow["frames"]
        self._reading_gap_s = min(1, self.cpu_s(_FRAMES_A_READ, 0, 0) / believed / stores) if is_pressed else 0
        self.readers.observe(elapsed_s, flow, troubled)
        self._left_by_readers = recovered(self._left_by_readers, 1, elapsed_s) if flow["reads"] else 1
        is_telling = flow["scans"] * _SCAN_S <= _MOST_FOR_SCANS * work_s and not starvation.holds
        if is_telling and flow["cpu_s"] > _LEAST_CORES * self.store_cores.rate * stores:
            # Other things take CPU time too, so a reading counts by the work that was done.
            weight = -math.expm1(-elapsed_s * work_s / stores / _LEARNING_CPU_S)
            speed = max(_SLOWEST_STORE, self.serving_speed + weight * (work_s / flow["cpu_s"] - self.serving_speed))
            if not flow["reads"] or speed > self.store_speed.rate:
                self.store_speed.set(speed)
            self._left_by_readers = speed / self.store_speed.rate

    def _observe_link(self, elapsed_s: float, workers: Sequence[WorkerReport], troubled: bool) -> None:
        """The link is to blame only if enough workers queue to fill it, and neither they nor the stores are busy."""
        busy = [worker for worker in workers if worker.waiting_bytes]
        idle = self.workers["cpu_s"] < _OFTEN * sum(worker.cores for worker in busy)
        to_blame = idle and not troubled and not self.stores_are_busy

        def queues(way: int, gauge: Gauge, flow: float) -> bool:
            waiting = [size for w in busy if (size := sum(sizes[way] for sizes in w.waiting_bytes.values()))]
            enough = min(_MOSTLY * len(workers), _SURPLUS * gauge.rate / CORE_BYTES_PER_S / busy[0].cores)
            count = sum(size > _QUEUE_S * flow / len(waiting) for size in waiting)
            return count >= max(enough, min(len(workers), _FEWEST_TO_BLAME))

        fetched, returned = self.link_flows()
        fetching = to_blame and queues(0, self.fetching, fetched)
        returning = to_blame and self._config.slices_reach_tier and queues(1, self.returning, returned)
        if self.link_is_shared:
            fetching = returning = fetching or returning
        self.fetching.observe(fetched, fetching, elapsed_s)
        self.returning.observe(returned, returning, elapsed_s)
