"""The cluster's traffic over the last few seconds, and the capacities that it and the probes show."""

from collections.abc import Sequence

from slicefarm.coordinator.core.measuring.flows import Flows
from slicefarm.coordinator.core.measuring.gauge import Gauge
from slicefarm.coordinator.core.measuring.packing import Packing
from slicefarm.model.config import ClusterConfig
from slicefarm.model.messages import Rates, StoreReport, WorkerReport
from slicefarm.model.scan import FRAME_PACKING

_ASSUMED_LINK_BYTES_PER_S, _ASSUMED_DISK_BYTES_PER_S = 125e6, 100e6
"""Gigabit Ethernet and a spinning disk."""
_FRAME_S, _BYTE_S = 250e-6, 0.5e-9
_WORKERS_WINDOW_S, _STORES_WINDOW_S = 4.0, 2.0
_LINK_SETTLING_S = 2.0
"""Transfers count only when they end, so a queue's first seconds read low."""
_ALWAYS, _MOSTLY, _OFTEN = 0.9, 0.75, 0.5
"""Shares of the time, or of the nodes."""
_DUPLEX = 0.75
"""Both directions at once reach at least this share of the sum of their rates, unless they are one."""


def serving_s(frames: float, moved_bytes: float) -> float:
    """What a usual store's event loop takes. Bytes count when they come from a detector, go to disk, or are fetched."""
    return frames * _FRAME_S + moved_bytes * _BYTE_S


class Meters:
    def __init__(self, config: ClusterConfig) -> None:
        self._config = config
        link = config.link_mb_s * 1e6 if config.link_mb_s else _ASSUMED_LINK_BYTES_PER_S
        self.fetching, self.returning = (Gauge(link, settling_s=_LINK_SETTLING_S) for _ in range(2))
        """The link's two directions, in bytes a second."""
        self.link_is_shared = config.link_shared
        self.disk = Gauge(_ASSUMED_DISK_BYTES_PER_S)
        """Bytes a second on the average store of the tier, while all of them write."""
        self.store = Gauge(1)
        """How many seconds of `serving_s` that store does in a second."""
        self.inherited = False
        """The rates are an earlier leader's."""
        self.frame_packing, self.slice_packing = FRAME_PACKING, 1.0
        """Of the last few scans."""
        self.workers, self.stores = Flows(_WORKERS_WINDOW_S), Flows(_STORES_WINDOW_S)
        self.stores_are_busy = self.stores_lack_cpu = False

    @property
    def rates(self) -> Rates:
        rates = (gauge.rate if gauge.measured else None for gauge in self._gauges)
        return Rates(tuple(rates), self.link_is_shared, self._config.link_mb_s)

    def worker_reported(self, before: WorkerReport, report: WorkerReport) -> None:
        self.workers.add_growth(before.usage, report.usage, "compute_s", "starved_s", "fetched_bytes", "returned_bytes")
        self.workers.add_growth(before, report, "cpu_s")

    def store_reported(self, before: StoreReport | None, report: StoreReport) -> None:
        """For a store of the tier. `before` is the last report of the same process."""
        if before:
            self.stores.add_growth(before, report, "frames", "frame_bytes", "disk_bytes")
            self.stores.add_growth(before, report, "loop_cpu_s", "lagging_s", "disk_busy_s", "held_back_s")
        elif report.rates and not any(gauge.measured for gauge in self._gauges):
            self._inherit(report.rates)

    def scan_ended(self, frames: Packing, slices: Packing) -> None:
        self.frame_packing = frames.blended_into(self.frame_packing)
        self.slice_packing = slices.blended_into(self.slice_packing)

    def link_probed(self, fetching: float, returning: float, both: float) -> None:
        self.link_is_shared = self._config.link_shared or both < _DUPLEX * (fetching + returning)
        self.fetching.set(fetching)
        self.returning.set(returning)

    def disks_probed(self, bytes_per_s: float) -> None:
        """No probe shows what stores can serve, so a low reading of that gets a fresh start here."""
        self.disk.set(bytes_per_s)
        self.store.rate = max(1, self.store.rate)

    @property
    def link_flows(self) -> tuple[float, float]:
        """What counts against `fetching` and against `returning`."""
        fetched, returned = self.workers["fetched_bytes"], self.workers["returned_bytes"]
        returned *= self._config.placement == "tier"
        return (fetched + returned, fetched + returned) if self.link_is_shared else (fetched, returned)

    @property
    def serving_flow(self) -> float:
        moved_bytes = self.stores["frame_bytes"] + self.stores["disk_bytes"] + self.workers["fetched_bytes"]
        return serving_s(self.stores["frames"], moved_bytes)

    def time_passed(self, elapsed_s: float, workers: Sequence[WorkerReport], stores: int, troubled: bool) -> None:
        """`troubled` says that transfers may be slow for a passing reason, such as a silent store or the archive."""
        self.workers.add("queueing_s", elapsed_s * sum(worker.returning for worker in workers))
        self.workers.time_passed(elapsed_s)
        self.stores.time_passed(elapsed_s)
        if stores:
            self._observe_stores(elapsed_s, stores, troubled)
        if workers:
            self._observe_link(elapsed_s, workers, troubled)

    @property
    def _gauges(self) -> tuple[Gauge, ...]:
        return self.fetching, self.returning, self.disk, self.store

    def _inherit(self, rates: Rates) -> None:
        """A newly stated link overrules what was measured before."""
        same_link = rates.stated_link_mb_s == self._config.link_mb_s
        for gauge, rate in zip(self._gauges, rates.measured, strict=True):
            if rate and (same_link or gauge is self.disk or gauge is self.store):
                gauge.set(rate)
                self.inherited = True
        self.link_is_shared |= rates.link_is_shared and self.fetching.measured

    def _observe_stores(self, elapsed_s: float, stores: int, troubled: bool) -> None:
        held_back, writing, serving = (self.stores[s] / stores for s in ("held_back_s", "disk_busy_s", "loop_cpu_s"))
        lagging = self.stores["lagging_s"] > _MOSTLY * stores
        self.stores_lack_cpu = serving > _ALWAYS or lagging
        self.stores_are_busy = held_back > _OFTEN or serving > _MOSTLY or lagging
        queueing = held_back > _MOSTLY and not troubled
        for_disk = queueing and writing > _MOSTLY and serving < _OFTEN and not lagging
        self.disk.observe(self.stores["disk_bytes"] / stores, for_disk, elapsed_s)
        self.store.observe(self.serving_flow / stores, self.stores_lack_cpu or (queueing and not for_disk), elapsed_s)

    def _observe_link(self, elapsed_s: float, workers: Sequence[WorkerReport], troubled: bool) -> None:
        """The link is to blame only if most workers wait, and neither they nor the stores are busy."""
        flow, most = self.workers, _MOSTLY * len(workers)
        idle = flow["cpu_s"] < _OFTEN * sum(worker.cores for worker in workers)
        to_blame = idle and not troubled and not self.stores_are_busy
        starved = to_blame and flow["starved_s"] >= _ALWAYS * len(workers)
        queueing = to_blame and min(flow["queueing_s"], sum(worker.returning for worker in workers)) >= most
        queueing &= self._config.placement == "tier"
        if self.link_is_shared:
            starved = queueing = starved or queueing
        fetched, returned = self.link_flows
        self.fetching.observe(fetched, starved, elapsed_s)
        self.returning.observe(returned, queueing, elapsed_s)
