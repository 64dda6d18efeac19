"""How coordinators and stores listen: behind the guard, and measured."""

import contextlib
from collections.abc import AsyncIterator, Iterable

from aiohttp import web
from prometheus_client.registry import Collector

from slicefarm.access.guard import Guard
from slicefarm.access.register import Register
from slicefarm.access.routes import token_routes
from slicefarm.ledger.client import Ledger
from slicefarm.model.config import ClusterConfig, Node
from slicefarm.model.credentials import Credentials
from slicefarm.net.metrics import Meter
from slicefarm.net.server import serving


@contextlib.asynccontextmanager
async def serving_clients(
    config: ClusterConfig,
    node: Node,
    ledger: Ledger,
    routes: Iterable[web.AbstractRouteDef],
    max_body_bytes: int,
    figures: Collector,
) -> AsyncIterator[None]:
    """Adds `/metrics`, with the role's own `figures`, and on a coordinator the routes for tokens."""
    credentials, meter = Credentials(config.secret), Meter(figures)
    async with contextlib.aclosing(Register(ledger)) as register:
        routes = [*routes, web.get("/metrics", meter.report)]
        if node in config.coordinators:
            routes += token_routes(credentials, register)
        guard = Guard(credentials, register)
        async with serving(node, credentials, routes, max_body_bytes, config.aliases(node), guard, meter.measure):
            yield
