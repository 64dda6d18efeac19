"""A store's own figures, for Prometheus."""

from collections.abc import Iterator

from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from slicefarm.store.disk import Disk


class StoreFigures(Collector):
    def __init__(self, disk: Disk) -> None:
        self._disk = disk

    def collect(self) -> Iterator[Metric]:
        yield GaugeMetricFamily(
            "slicefarm_disk_free_bytes", "Free for this store, above the reserve", self._disk.last_free_bytes
        )
