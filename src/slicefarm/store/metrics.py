"""A store's own figures, for Prometheus."""

from collections.abc import Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from slicefarm.store.copies import CopyWriter
from slicefarm.store.disk import Disk


class StoreFigures(Collector):
    def __init__(self, disk: Disk, writer: CopyWriter) -> None:
        self._disk, self._writer = disk, writer

    def collect(self) -> Iterator[Metric]:
        yield GaugeMetricFamily(
            "slicefarm_disk_free_bytes", "Free on this store's file system", self._disk.free_bytes()
        )
        yield CounterMetricFamily("slicefarm_disk_written_bytes", "Synced to this disk", self._writer.written_bytes)
        yield CounterMetricFamily("slicefarm_disk_writing_seconds", "Spent on writing them", self._writer.writing_s)
