"""The leader's view of the cluster, for Prometheus. It is made anew for each scrape, so retired workers drop out."""

from collections.abc import Callable, Iterable, Iterator
from typing import get_args

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric, SummaryMetricFamily
from prometheus_client.registry import Collector

from slicefarm.coordinator.core.health.overview import cluster_status
from slicefarm.coordinator.term import Term
from slicefarm.model.records import Phase

# Each is a field of the status, and the name and help of its metric. A name that ends in _total is a counter's.
_OF_THE_CLUSTER = (
    ("admitting", "admitting", "1 while new scans are considered"),
    ("repairs_pending", "repairs_pending", "Scans that a fault may have cost a copy"),
    ("audits_pending", "audits_pending", "Scans whose copies are still to be checked, moved or tidied"),
    ("lost_scans", "lost_scans", "Scans with a frame or slice that has no sound copy left"),
    ("unreachable_scans", "unreachable_scans", "Scans with one whose stores are all down, or whose archive is"),
)
_OF_A_WORKER = (
    ("healthy", "worker_healthy", "1 while it reports and may get work"),
    ("cores", "worker_cores", "Cores that it computes on"),
    ("gups", "worker_gups", "Its measured speed, in 10^9 updates a second"),
    ("leased_rows", "worker_leased_rows", "Rows that it holds"),
    ("updates", "worker_updates_total", "Updates done"),
    ("compute_s", "worker_compute_seconds_total", "Time spent computing"),
    ("starved_s", "worker_starved_seconds_total", "Time spent waiting for frames that were being fetched"),
    ("fetched_bytes", "worker_fetched_bytes_total", "Frames fetched, as packed"),
    ("returned_bytes", "worker_returned_bytes_total", "Slices returned, as packed"),
)
_OF_A_STORE = (
    ("healthy", "store_healthy", "1 while it reports"),
    ("free_bytes", "store_free_bytes", "Space that it may count on"),
)


class ClusterFigures(Collector):
    def __init__(self, name: str, current_term: Callable[[], Term | None]) -> None:
        self._name, self._current_term = name, current_term

    def collect(self) -> Iterator[Metric]:
        term = self._current_term()
        leads = term is not None and term.fence.probably_leads
        yield _metric("leader", "1 on the coordinator that leads. Only it reports on the cluster", [], [([], leads)])
        if not term or not leads:
            return
        status = cluster_status(term.farm, self._name)
        for field, name, text in _OF_THE_CLUSTER:
            yield _metric(name, text, [], [([], getattr(status, field))])
        for label, nodes, figures in (("worker", status.workers, _OF_A_WORKER), ("store", status.stores, _OF_A_STORE)):
            for field, name, text in figures:
                yield _metric(name, text, [label], (([node.name], getattr(node, field)) for node in nodes))
        alarms = (([alarm.code, alarm.level], 1) for alarm in status.health.alarms)
        yield _metric("alarms", "1 for each thing that is wrong", ["code", "level"], alarms)
        margins = (([str(role.role)], role.can_lose) for role in status.health.roles)
        yield _metric("can_lose", "How many more nodes may fail at once", ["role"], margins)
        phases = (([each], term.farm.catalog.indexes.count(each)) for each in get_args(Phase))
        yield _metric("scans", "Scans ever accepted", ["phase"], phases)
        events = (([event], count) for event, count in status.counters.items())
        yield _metric("events_total", "Since this coordinator took over", ["event"], events)
        tails = term.farm.tails
        yield SummaryMetricFamily("slicefarm_tail_seconds", "Those that it has timed", tails.count, tails.sum_s)


def _metric(name: str, text: str, labels: list[str], samples: Iterable[tuple[list[str], float]]) -> Metric:
    kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
    metric = kind(f"slicefarm_{name}", text, labels=labels)
    for values, figure in samples:
        metric.add_metric(values, figure)
    return metric
