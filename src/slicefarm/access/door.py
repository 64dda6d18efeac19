"""How a coordinator listens: behind the guard, and measured."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterable

from aiohttp import web
from prometheus_client.registry import Collector

from slicefarm.access.guard import Guard
from slicefarm.access.proofs import publish_missing
from slicefarm.access.register import Register
from slicefarm.access.routes import NoteRevoked, token_routes
from slicefarm.access.tokens import Holder, unseal_with_any
from slicefarm.ledger.client import Ledger
from slicefarm.model.config import ClusterConfig
from slicefarm.model.nodes import Node
from slicefarm.net.handshake import Handshake
from slicefarm.net.keys import keys_of
from slicefarm.net.metrics import Meter
from slicefarm.net.server import Wrapper
from slicefarm.net.serving import serving


@contextlib.asynccontextmanager
async def serving_clients(
    config: ClusterConfig,
    node: Node,
    ledger: Ledger,
    routes: Iterable[web.RouteDef],
    max_body_bytes: int,
    figures: Collector,
    handshake: Handshake,
    note_revoked: NoteRevoked,
    inner: Iterable[Wrapper] = (),
) -> AsyncIterator[None]:
    """Adds `/metrics`, with its own `figures`, and the routes for tokens."""
    keys, meter = keys_of(config, node), Meter(figures)
    routes = [*routes, web.get("/metrics", meter.report)]

    async def unsealed(token: str) -> Holder | None:
        return unseal_with_any(config.credentials, token)

    async with contextlib.AsyncExitStack() as stack:
        register = await stack.enter_async_context(contextlib.aclosing(Register(ledger)))
        credentials = config.credentials
        guard = Guard(keys, register, unsealed, handshake, credentials[0] if config.previous_secret else None)
        routes += token_routes(credentials, register, ledger, note_revoked, handshake)
        stack.callback(asyncio.create_task(publish_missing(ledger, credentials)).cancel)
        async with serving(node, keys, routes, max_body_bytes, guard, meter.measure, inner, handshake):
            yield
