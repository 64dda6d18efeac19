"""How a coordinator or a ledger listens. It takes its callers in turn, and bounds what their answers hold."""

import contextlib
import functools
from collections.abc import AsyncIterator, Iterable

from aiohttp import web
from aiohttp.typedefs import Handler

from slicefarm.model.credentials import Keys
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.nodes import Node
from slicefarm.net.accepting import accepting_in_turn
from slicefarm.net.answers import Answers
from slicefarm.net.crowd import STRANGERS, UNPROVEN_NODES
from slicefarm.net.front import Front, Request
from slicefarm.net.handshake import Handshake
from slicefarm.net.openssl import answering
from slicefarm.net.server import CALLER, Wrapper, admit_node, checks, greeting_route, problem_response

_MOST_URL_BYTES = 8190


@contextlib.asynccontextmanager
async def serving(
    node: Node,
    keys: Keys,
    routes: Iterable[web.RouteDef],
    max_body_bytes: int,
    guard: Wrapper | None = None,
    meter: Wrapper | None = None,
    inner: Iterable[Wrapper] = (),
    handshake: Handshake | None = None,
) -> AsyncIterator[None]:
    """Listens as `node`. By default only other nodes get in, each to the routes of its role.

    A request passes `meter`, `guard` and then each of `inner`. No body is inflated, since its size would be unbounded.
    """
    handshake, answers = handshake or Handshake(), Answers()

    async def nodes_only(request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.path != "/healthz":
            admit_node(request, keys, handshake)
        return await handler(request)

    async def bounded(request: web.Request, handler: Handler) -> web.StreamResponse:
        assert isinstance(request, Request)
        request.most_message_bytes, request.wants_interims, caller = max_body_bytes, False, request[CALLER]
        if caller.owner in (None, UNPROVEN_NODES):  # Until the guard has seen this request's token.
            caller.owner = STRANGERS
        try:
            _require_ordinary(request)
            return await answers.send(request, await handler(request), caller.owner)
        except Problem as problem:
            return problem_response(problem)

    wrappers = [*filter(None, [meter]), bounded, *checks(guard or nodes_only), *inner]
    context = answering(node, keys) if node.uses_tls else None
    async with contextlib.aclosing(Front([*routes, greeting_route()], wrappers)) as front:
        with accepting_in_turn(node, functools.partial(front.let_in, context=context)):
            yield


def _require_ordinary(request: Request) -> None:
    if not request.target.isascii() or len(request.target) > _MOST_URL_BYTES:
        raise invalid(
            f"A URL must be ASCII, with other letters escaped, and may have at most {_MOST_URL_BYTES:,} bytes."
        )
    if request.headers.get("Expect", "").lower() not in ("", "100-continue"):
        raise invalid("`Expect` can only be `100-continue`.")
    if "acquisition" in request.match_info:
        raise Problem(404, "not_found", "Only a store's ingest URL names an acquisition.")
