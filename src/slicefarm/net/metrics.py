"""A node's figures, for Prometheus. Labels name routes and never paths, so no request can add one."""

import asyncio
import functools
import time

import prometheus_client as prometheus
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client.registry import Collector

from slicefarm.net.server import CALLER_LEFT

_BUCKETS_S = (0.001, 0.005, 0.025, 0.1, 0.25, 1, 2.5, 10, 60)


class Meter:
    def __init__(self, figures: Collector) -> None:
        prometheus.disable_created_metrics()  # type: ignore[no-untyped-call]
        registry = self._registry = prometheus.CollectorRegistry()
        registry.register(figures)
        prometheus.ProcessCollector(registry=registry)

        def counter(name: str, text: str, *labels: str) -> prometheus.Counter:
            return prometheus.Counter(f"slicefarm_http_{name}", text, ["route", *labels], registry=registry)

        self._requests = counter("requests", f"Requests that ended. {CALLER_LEFT}: the caller left first", "status")
        self._received = counter("received_bytes", "Bytes in the bodies of requests")
        self._sent = counter("sent_bytes", "Bytes in the bodies of answers")
        self._seconds = prometheus.Histogram(
            "slicefarm_http_request_seconds",
            "From a request's headers to its answer, with any time that it asked to be held",
            ["route"],
            buckets=_BUCKETS_S,
            registry=registry,
        )
        self._labelled = functools.cache(lambda metric, *labels: metric.labels(*labels))
        """Looking up labels costs more than counting."""

    async def measure(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        began, status, resource = time.monotonic(), 500, request.match_info.route.resource
        route = f"{request.method} {resource.canonical}" if resource else "unknown"
        try:
            response = await handler(request)
            status = response.status
            self._labelled(self._sent, route).inc(response.content_length or 0)
            return response
        except asyncio.CancelledError:
            status = CALLER_LEFT
            raise
        finally:
            self._labelled(self._requests, route, status).inc()
            self._labelled(self._received, route).inc(request.content.total_bytes if request.body_exists else 0)
            self._labelled(self._seconds, route).observe(time.monotonic() - began)

    async def report(self, _: web.Request) -> web.Response:
        headers = {"Content-Type": "text/plain; version=0.0.4; charset=utf-8"}
        return web.Response(body=prometheus.generate_latest(self._registry), headers=headers)
