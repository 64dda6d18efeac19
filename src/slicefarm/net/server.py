"""What handlers share: the token check, errors as problem documents, and bodies as msgspec structs."""

import hmac
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import Any, TypeVar

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from slicefarm.model.credentials import Keys
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.model.roles import GREETING, Role, require_route
from slicefarm.model.scan import scan_name
from slicefarm.net.crowd import STRANGERS, Caller
from slicefarm.net.handshake import VERSION_HEADER, Handshake

T = TypeVar("T")
Wrapper = Callable[[web.Request, Handler], Awaitable[web.StreamResponse]]

SCAN_PATH = "/v1/scans/{group:[^/]+}/{name:[^/]+}"
LINK_PATH = "/links/{link}/{signature}"
GROUP = web.RequestKey[str | None]("group")
"""The one group that the request's token reaches. None for the operator, who reaches all."""
BIND = web.RequestKey[Callable[[str], Awaitable[str]]]("bind")
"""Signs a link anew, so that it ends with the request's token. The operator has none."""
RECHECK = web.RequestKey[Callable[[], Awaitable[None]]]("recheck")
"""Raises a 401 if the request's token has been revoked meanwhile, or a 503 if its node has fallen out of date."""
HANDSHAKE = web.RequestKey[Handshake]("handshake")
"""This node's side of it, if another node is calling."""
ROLE = web.RequestKey[Role]("role")
"""That of the node which is calling."""
CALLER = web.RequestKey[Caller]("caller")
"""The connection, as its node's bound on connections knows it."""
STATUSES = web.RequestKey[list[int]]("statuses")
"""Of the requests for which a convoy stands, once it has succeeded."""
BODY = web.RequestKey[bytearray]("body")
"""Of a client's request to a coordinator, if it has one."""

CALLER_LEFT = 499
_ROUTING_CODES = {404: "not_found", 405: "method_not_allowed", 413: "request_entity_too_large"}
"""For the router's refusals. `HTTPStatus` names them differently from one Python to the next."""
_NO_VALID_TOKEN = (
    "The token is missing, wrong or revoked. Commands take it from cluster.json. "
    "Over HTTP, send it as `Authorization: Bearer TOKEN`."
)


def checks(guard: Wrapper) -> list[Wrapper]:
    """What every request passes."""
    return [_answering_problems, guard, _charging, _refusing_encodings]


def is_public(path: str) -> bool:
    return path in ("/", "/healthz") or path.startswith("/page/")


def charged_to(request: web.Request) -> str:
    """Whose share of the node a client's request takes, once it has passed the guard."""
    if group := request.get(GROUP):
        return f"group {group!r}"
    return STRANGERS if is_public(request.path) else "the operator"


def admit_node(request: web.Request, keys: Keys, handshake: Handshake) -> None:
    def peer() -> str:
        address = transport and transport.get_extra_info("peername")
        return f"a {caller} at {address[0]}" if address else f"a {caller}"

    async def shake_again() -> None:
        handshake.check(header, peer)

    transport, header = request.transport, request.headers.get(VERSION_HEADER)
    caller = keys.caller(bearer_token(request))
    if caller is None or caller == "operator":
        raise unauthorized()
    request[HANDSHAKE], request[RECHECK] = handshake, shake_again
    require_route(caller, keys.role, request.path)
    handshake.check(header, peer)
    request[ROLE] = caller


def answer_handshake(request: web.Request, response: web.StreamResponse) -> None:
    if handshake := request.get(HANDSHAKE):
        response.headers[VERSION_HEADER] = handshake.header


def health_route(is_fit: Callable[[], bool]) -> web.RouteDef:
    """Anyone may ask, so it tells no more than its status."""

    async def answer(_: web.Request) -> web.Response:
        if not is_fit():
            raise unavailable("This node cannot do its job just now.")
        return web.Response(body=b"ok\n", content_type="text/plain")

    return web.get("/healthz", answer)


def greeting_route() -> web.RouteDef:
    async def answer(request: web.Request) -> web.Response:
        await request.read()
        return message_response(None)

    return web.post(GREETING, answer)


def requested_scan(request: web.Request) -> str:
    return scan_name(request.match_info["group"], request.match_info["name"])


def parse(text: str, kind: Any, what: str) -> Any:
    """A number from a path or a query."""
    try:
        return msgspec.convert(text, kind, strict=False)
    except msgspec.ValidationError as error:
        raise invalid(f"{what} cannot be {text[:40]!r}: {error}.") from error


async def read_json(request: web.Request, kind: type[T]) -> T:
    try:
        return msgspec.json.decode(request.get(BODY, b""), type=kind)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise invalid(f"The body is not valid: {error}. Numbers must be finite.") from error
    except RecursionError as error:
        raise invalid("The body is nested too deeply.") from error


async def read_message(request: web.Request, kind: type[T]) -> T:
    return decode(await request.read(), kind)


def decode(message: bytes | bytearray | memoryview | msgspec.Raw, kind: type[T]) -> T:
    try:
        return msgspec.msgpack.decode(message, type=kind)
    except msgspec.DecodeError as error:
        raise invalid(f"The message is not valid: {error}.") from error


async def bound_link(request: web.Request, url: str) -> str:
    return await request[BIND](url) if BIND in request else url


async def require_still_in_force(request: web.Request) -> None:
    """For a request that has waited, before it changes anything."""
    if RECHECK in request:
        await request[RECHECK]()


def json_response(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")


def message_response(value: object) -> web.Response:
    return web.Response(body=msgspec.msgpack.encode(value), content_type="application/vnd.msgpack")


def bearer_token(request: web.Request) -> str:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    return token.strip() if scheme.lower() == "bearer" else ""


def matches(given: str, expected: str) -> bool:
    return given.isascii() and hmac.compare_digest(given, expected)


def unauthorized(detail: str = _NO_VALID_TOKEN) -> Problem:
    return Problem(401, "unauthorized", detail)


def own_fault() -> Problem:
    return unavailable("This node failed to answer, which is a bug. See its log.")


async def _answering_problems(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except web.HTTPError as error:
        answer = problem_response(Problem(error.status, _ROUTING_CODES.get(error.status, "invalid"), error.text or ""))
        if "Allow" in error.headers:
            answer.headers["Allow"] = error.headers["Allow"]
        return answer
    except Problem as problem:
        return problem_response(problem)
    except ConnectionResetError:
        if request.transport and not request.transport.is_closing():
            raise
        return web.Response(status=CALLER_LEFT)  # Nobody hears this, and it is no error of ours.


def _charging(request: web.Request, handler: Handler) -> Awaitable[web.StreamResponse]:
    if caller := request.get(CALLER):
        caller.owner = None if ROLE in request else charged_to(request)
    return handler(request)


def _refusing_encodings(request: web.Request, handler: Handler) -> Awaitable[web.StreamResponse]:
    if request.headers.get("Content-Encoding", "").lower() not in ("", "identity", "bslz4", "slicefarm-rows"):
        raise invalid("A body cannot be encoded, except that a frame may have `Content-Encoding: bslz4`.")
    return handler(request)


def problem_response(problem: Problem) -> web.Response:
    title = HTTPStatus(problem.status).phrase
    document = {"title": title, "status": problem.status, "code": problem.code, "detail": problem.detail}
    response = json_response(document | problem.extra, problem.status)
    response.content_type = "application/problem+json"
    if problem.status == 401:
        response.headers["WWW-Authenticate"] = "Bearer"
    if "retry_after_s" in problem.extra:
        response.headers["Retry-After"] = str(problem.extra["retry_after_s"])
    return response
