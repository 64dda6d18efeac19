"""A node's figures, for Prometheus. Labels name routes and never paths, so no request can add one."""

import asyncio
import bisect
import itertools
import time
from collections import defaultdict
from collections.abc import Iterator

import msgspec
import prometheus_client as prometheus
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client.core import CounterMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector

from slicefarm.net.server import CALLER_LEFT, STATUSES

_BUCKETS_S = (0.001, 0.005, 0.025, 0.1, 0.25, 1.0, 2.5, 10.0, 60.0)


class RouteTotals(msgspec.Struct):
    """Plain numbers cost a fraction of the library's own counters."""

    statuses: dict[int, int] = {}
    buckets: dict[int, int] = {}
    received_bytes: int = 0
    sent_bytes: int = 0
    seconds: float = 0


class Meter(Collector):
    def __init__(self, *figures: Collector) -> None:
        self.totals = defaultdict[str, RouteTotals](RouteTotals)
        self._registry = prometheus.CollectorRegistry()
        self.add = self._registry.register
        for collector in (self, *figures):
            self.add(collector)
        prometheus.ProcessCollector(registry=self._registry)

    async def measure(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        began, status, sent_bytes, resource = time.monotonic(), 500, 0, request.match_info.route.resource
        try:
            response = await handler(request)
            status, sent_bytes = response.status, response.content_length or 0
            return response
        except asyncio.CancelledError:
            status = CALLER_LEFT
            raise
        finally:
            totals = self.totals[f"{request.method} {resource.canonical}" if resource else "unknown"]
            bucket = bisect.bisect_left(_BUCKETS_S, took_s := time.monotonic() - began)
            for each in (statuses := (status < 300 and request.get(STATUSES)) or [status]):
                totals.statuses[each] = totals.statuses.get(each, 0) + 1
            totals.buckets[bucket] = totals.buckets.get(bucket, 0) + len(statuses)
            totals.received_bytes += request.content.total_bytes if request.body_exists else 0
            totals.sent_bytes += sent_bytes
            totals.seconds += len(statuses) * took_s

    def collect(self) -> Iterator[Metric]:
        def counter(name: str, text: str, *labels: str) -> CounterMetricFamily:
            return CounterMetricFamily(f"slicefarm_http_{name}", text, labels=["route", *labels])

        requests = counter("requests", f"Requests that ended. {CALLER_LEFT}: the caller left first", "status")
        received = counter("received_bytes", "Bytes in the bodies of requests")
        sent = counter("sent_bytes", "Bytes in the bodies of answers")
        text = "From a request's headers to its answer, with any time that it asked to be held"
        seconds = HistogramMetricFamily("slicefarm_http_request_seconds", text, labels=["route"])
        for route, totals in self.totals.items():
            for status, count in totals.statuses.items():
                requests.add_metric([route, str(status)], count)
            received.add_metric([route], totals.received_bytes)
            sent.add_metric([route], totals.sent_bytes)
            counts = itertools.accumulate(totals.buckets.get(bucket, 0) for bucket in itertools.count())
            seconds.add_metric(
                [route], list(zip([*map(str, _BUCKETS_S), "+Inf"], counts, strict=False)), totals.seconds
            )
        yield from (requests, received, sent, seconds)

    async def report(self, _: web.Request) -> web.Response:
        headers = {"Content-Type": "text/plain; version=0.0.4; charset=utf-8"}
        return web.Response(body=prometheus.generate_latest(self._registry), headers=headers)
