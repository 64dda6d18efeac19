"""Every node's HTTP server. Its routes, handlers and answers are written as for aiohttp, on thinner connections.

A body stays in the kernel, or with a sender that said `Expect: 100-continue`, until its handler asks for it.
Only the small ones of convoys are read before that.
"""

import asyncio
import contextlib
import copy
import functools
import logging
import re
import socket
import time
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from email.utils import formatdate
from http import HTTPStatus
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any
from weakref import WeakValueDictionary

import httptools
from aiohttp import HttpVersion11, web
from aiohttp.typedefs import Handler
from multidict import CIMultiDict, CIMultiDictProxy
from yarl import URL

from slicefarm.model.acquisitions import PREFIX
from slicefarm.model.errors import Problem, invalid, unavailable
from slicefarm.net.browsers import allow_origin, preflight_answer
from slicefarm.net.connections import (
    CONTINUE,
    IDLE_S,
    PROCESSING,
    RECEIVING_HEADER,
    TICK_S,
    Body,
    Bytes,
    Connection,
    Connections,
    size_of,
)
from slicefarm.net.convoys import Convoys, Manner, Member, Sharing
from slicefarm.net.crowd import STRANGERS, UNPROVEN_NODES, Caller, Crowd
from slicefarm.net.server import CALLER, CALLER_LEFT, STATUSES, Wrapper, answer_handshake, own_fault, problem_response

log = logging.getLogger(__name__)

_BODY_SILENCE_S, _READER_SILENCE_S, _LINGER_S = 20, 30, 10
_READER_BYTES = 1 << 20
"""A reader must take so many in that time."""
_STOPPED, _NO_HTTP = "The body stopped arriving.", "This is no HTTP/1 request."
_REMEMBERED_BYTES = 1024
_BODILESS = 101, 204
_REQUEST_LINE = re.compile(rb"(?:\r\n)?([A-Z]+) ([^\0- \x7f]+) HTTP/1\.([01])\r\n")
_METHOD_SO_FAR, _BARE_LF = re.compile(rb"(?:\r\n)?[A-Z]+(?: |\Z)"), re.compile(rb"(?<!\r)\n")
_LAST_LENGTH = re.compile(rb"\r\nContent-Length: ([1-9][0-9]*)\r\n\r\n")
_STATUS_LINES = {status.value: f"HTTP/1.1 {status.value} {status.phrase}\r\n" for status in HTTPStatus}
_STATUS_LINES[CALLER_LEFT] = f"HTTP/1.1 {CALLER_LEFT} Client Closed Request\r\n"
_INTERIMS = [f"{_STATUS_LINES[102]}{field}\r\n".encode() for field in ("", f"{RECEIVING_HEADER}: true\r\n")]

if TYPE_CHECKING:
    from slicefarm.net.openssl import Context

    _Base = web.Request
    _Response = web.StreamResponse
else:
    _Base, _Response = dict, object


class _Fields:
    """A request's headers, which a sender repeats for every frame."""

    def __init__(self, text: bytes) -> None:
        self._found = CIMultiDict[str]()
        try:
            httptools.HttpRequestParser(self).feed_data(b"PUT / HTTP/1.1\r\n" + text)
        except httptools.HttpParserUpgrade:
            pass  # A server may ignore that wish.
        except httptools.HttpParserError as error:
            raise invalid(f"The headers are not valid: {error}.") from error
        self.headers = headers = CIMultiDictProxy(self._found)
        self.content_length = None if "Transfer-Encoding" in headers else _length_in(headers)
        self.awaits_continue = self.content_length != 0 and headers.get("Expect", "").lower() == "100-continue"
        wish = headers.get("Connection", "").lower()
        self.keep_alive, self.wants_interims = "close" not in wish, PROCESSING in wish

    def on_header(self, name: bytes, value: bytes) -> None:
        self._found.add(name.decode(), value.decode("latin-1").rstrip(" \t"))


def _length_in(headers: Mapping[str, str]) -> int:
    """The parser has bounded its value, but not its leading zeros, and `int` refuses too many digits."""
    return int(headers.get("Content-Length", "").lstrip("0") or 0)


@functools.lru_cache(maxsize=1)
def _date_line(unix_s: int) -> str:
    return f"Date: {formatdate(unix_s, usegmt=True)}\r\n"


_remembered_fields = functools.lru_cache(maxsize=1024)(_Fields)


class Request(_Base):
    """Stands in for aiohttp's, as far as nodes use it."""

    method: Any
    path: Any
    headers: Any
    match_info: Any
    transport: Any
    content_length: Any
    body_exists: Any
    keep_alive: Any
    version: Any = HttpVersion11
    secure: Any = False
    """The connection cuts its own pieces for TLS."""
    total_bytes, is_answered, ticks = 0, False, 0
    most_message_bytes = 16_000_000
    find_route: Callable[["Request"], None]
    must_finish = False
    """Otherwise the handler is cancelled if the caller leaves."""
    sharing: Sharing | None = None
    """With it, its handler says that requests like it may form convoys, and answers those with `answer_each`."""

    def __init__(self, connection: Connection, head: Bytes) -> None:
        if not (line := _REQUEST_LINE.match(head)):
            raise invalid(_NO_HTTP)
        rest, length = bytes(head[line.end() :]), None
        if last := _LAST_LENGTH.search(rest, len(rest) - 40):  # Between nodes, nothing else differs.
            rest, length = rest[: last.start(1)] + b"1\r\n\r\n", int(last[1])
        fields = _remembered_fields(rest) if len(rest) < _REMEMBERED_BYTES else _Fields(rest)
        self.connection, self.transport, self.headers = connection, connection.transport, fields.headers
        try:
            self.method, self.target = line[1].decode(), line[2].decode()
        except UnicodeError as error:
            raise invalid("The URL is not UTF-8.") from error
        self.content_length, self.is_chunked = length or fields.content_length, fields.content_length is None
        self.body_exists = self.has_unread_body = fields.content_length != 0
        is_1_1 = line[3] == b"1"  # HTTP/1.0 knows no interim answers.
        self.awaits_continue, self.wants_interims = fields.awaits_continue and is_1_1, fields.wants_interims and is_1_1
        self.keep_alive = fields.keep_alive and is_1_1

    def passed_on(self, method: str, target: str) -> "Request":
        """Another request, which has come inside this one."""
        inner = copy.copy(self)
        inner.method, inner.target = method, target
        self.find_route(inner)
        return inner

    @property
    def rel_url(self) -> Any:
        """In a path, `#` and a leading `//` mean nothing special."""
        path, _, query = self.target.partition("?")
        is_path = path.startswith("/")
        return URL.build(path=path, query_string=query, encoded=True) if is_path else URL(self.target, encoded=True)

    @property
    def raw_path(self) -> Any:
        return self.target

    @property
    def query(self) -> Any:
        return self.rel_url.query

    @property
    def content(self) -> Any:
        return self

    @property
    def has_arrived(self) -> bool:
        """Whether the whole body is in memory already."""
        return not self.is_chunked and len(self.connection.unread) >= self.content_length

    async def read(self) -> Any:
        if (self.content_length or 0) > (most_bytes := self.most_message_bytes):
            raise Problem(413, "request_entity_too_large", f"A message may have at most {most_bytes} bytes.")
        return await self.read_body(most_bytes)

    def check_size(self, size_bytes: int, exactly: bool = False) -> None:
        """Refuses a body that is declared to be of another size, or to be larger."""
        if (length := self.content_length) is not None and (length > size_bytes or (exactly and length < size_bytes)):
            limit, over = "exactly" if exactly else "at most", "over " * (self.is_chunked and length > size_bytes)
            raise invalid(f"The body has {over}{length} bytes, but must have {limit} {size_bytes}.")

    async def read_body(self, size_bytes: int, exactly: bool = False) -> Bytes:
        self.check_size(size_bytes, exactly)
        connection = self.connection
        connection.allow(_BODY_SILENCE_S)
        if self.awaits_continue:
            self.awaits_continue = False
            await connection.send(CONTINUE)
        keep_alive, self.keep_alive = self.keep_alive, False  # After half a body, no request can be found.
        try:
            if self.is_chunked:
                body, has_overrun = await connection.read_chunks(size_bytes)
                self.content_length, keep_alive = len(body), keep_alive and not has_overrun
                self.check_size(size_bytes, exactly)
            else:
                body = await connection.read_exactly(self.content_length)
        except TimeoutError as error:
            raise unavailable(_STOPPED) from error
        self.keep_alive = keep_alive
        self.has_unread_body, self.total_bytes = False, len(body)
        return body

    def head_of(self, response: web.StreamResponse) -> bytes:
        self.is_answered = True
        allow_origin(self, response)
        answer_handshake(self, response)
        if not self.keep_alive:
            response.headers["Connection"] = "close"
        if response.status not in _BODILESS:
            response.headers["Content-Length"] = str(response.content_length or 0)
        lines = [f"{name}: {value}\r\n" for name, value in response.headers.items()]
        return "".join([_STATUS_LINES[response.status], _date_line(int(time.time())), *lines, "\r\n"]).encode()


class _Callers(list[Member]):
    """Stands in for a convoy's transport."""

    def is_closing(self) -> bool:
        return all(member.connection.is_lost for member in self)


class Convoy(Request):
    """The joint request of several callers."""

    has_arrived = True

    def __init__(self, head: bytes, members: list[Member]) -> None:
        super().__init__(members[0].connection, head)
        self.transport, self.handling = _Callers(members), asyncio.current_task()
        self._members, self.answers = members, list[tuple[int, Bytes]]()

    @property
    def connections(self) -> list[Connection]:
        return [member.connection for member in self._members]

    def answer_each(self, statuses: list[int], bodies: list[Bytes]) -> "Pieces":
        """The bodies are JSON, and problem documents for refusals."""
        self[STATUSES], self.answers = statuses, [*zip(statuses, bodies, strict=True)]
        return Pieces(bodies)

    async def read_body(self, size_bytes: int, exactly: bool = False) -> Any:
        """A list of the callers' own."""
        self.total_bytes = self.content_length
        return [member.body for member in self._members]


class Streamed(web.StreamResponse):
    """An answer that this server sends piece by piece. It must be given its length."""

    least_bytes = 0
    """If set, it stands for `_READER_BYTES`."""
    _connection: Connection | None = None
    _behind_s = 0.0

    @property
    def prepared(self) -> bool:
        return self._connection is not None

    async def prepare(self, request: Any, first: Sequence[Bytes] = ()) -> None:
        self._connection = request.connection
        await self.write([request.head_of(self), *first])

    async def write(self, data: Body) -> None:
        assert self._connection
        self._connection.allow(_READER_SILENCE_S, self.least_bytes or _READER_BYTES, self._behind_s)
        await self._connection.send(b"", data)
        self._behind_s = self._connection.silent_s  # The time until the next piece is not the reader's fault.


class Pieces(_Response):
    """Stands in for aiohttp's answer, at a fraction of its cost. The body is sent from where it lies."""

    status: Any
    headers: Any
    content_length: Any
    prepared: Any = False

    def __init__(self, body: Body, status: int = 200, content_type: str = "application/octet-stream") -> None:
        self.body, self.content_length, self.status = body, size_of(body), status
        self.headers = {"Content-Type": content_type}


def route(method: str, path: str, handler: Callable[[Request], Awaitable[web.StreamResponse]]) -> web.RouteDef:
    """For a handler that only this server can run."""
    return web.route(method, path, handler)  # type: ignore[arg-type]


class _Match(dict[str, str]):
    http_exception: web.HTTPError | None = None
    route: Any = SimpleNamespace(resource=None)
    handler: Handler


class Front:
    def __init__(self, routes: Iterable[web.RouteDef], wrappers: Sequence[Wrapper], crowd: Crowd | None = None) -> None:
        """A request passes each of `wrappers` in turn. A route's first part must be fixed."""
        self._crowd = crowd
        self._routes: dict[str, list[tuple[Any, Any, web.RouteDef]]] = {}
        for each in routes:
            resource = web.UrlDispatcher().add_resource(each.path)
            entry = (
                resource.get_info().get("pattern") or re.compile(re.escape(each.path)),
                SimpleNamespace(resource=SimpleNamespace(canonical=resource.canonical)),
                each,
            )
            self._routes.setdefault(each.path.split("/")[1], []).append(entry)
        self._handle: Any = lambda request: request.match_info.handler(request)
        for wrapper in reversed(wrappers):
            self._handle = functools.partial(wrapper, handler=self._handle)  # type: ignore[call-arg]
        self._connections = Connections(self._send_interims)
        self._handled: dict[Connection, Request | None] = {}
        """None while a convoy gathers."""
        self._convoys = Convoys(self._answer_together)
        self._tasks: set[asyncio.Task[None]] = set()
        self._turns = WeakValueDictionary[str | None, asyncio.Lock]()

    def adopt(self, accepted: socket.socket, context: "Context | None") -> None:
        self.let_in(caller := Caller(accepted), context)
        if self._crowd:
            self._crowd.add(caller)

    def let_in(self, caller: Caller, context: "Context | None") -> None:
        self._tasks.add(task := asyncio.create_task(self._serve(caller, context)))
        task.add_done_callback(self._tasks.discard)

    async def aclose(self) -> None:
        for task in (tasks := [*self._tasks, *self._convoys.tasks]):
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await self._connections.aclose()

    async def _serve(self, caller: Caller, context: "Context | None") -> None:
        connection = _Served(self._connections, self._handled)
        with contextlib.suppress(OSError):
            await connection.connect(caller.socket, context)
            with contextlib.closing(connection.transport):
                while await self._answer(connection, caller):
                    if connection.unread or caller.owner in (STRANGERS, UNPROVEN_NODES):
                        await self._take_turn(caller.owner)
                connection.transport.write_eof()
                await _discard(connection, 1 << 62)  # Or a sender would get a reset in place of the answer.

    async def _take_turn(self, owner: str | None) -> None:
        """Nothing else holds back requests that are pipelined, or that the guard refuses. Each owner has one queue."""
        async with self._turns.setdefault(owner, asyncio.Lock()):
            await asyncio.sleep(0)

    async def _answer(self, connection: Connection, caller: Caller) -> bool:
        """Returns whether another request may follow, or raises if the connection can be closed at once."""
        connection.allow(IDLE_S)
        try:
            head, self._handled[connection] = bytes(await connection.read_head(_check_beginning)), None
            caller.begin()
            try:
                shared = await self._convoys.answer(connection, caller, head, _BODY_SILENCE_S)
            except TimeoutError as error:
                raise unavailable(_STOPPED) from error
            finally:
                del self._handled[connection]
                caller.end()
            if shared and shared.answer:
                await connection.send(b"", shared.answer)
                if not shared.keeps_alive:
                    raise ConnectionAbortedError
                return True
            request = Request(connection, head)
            self._find_route(request)
        except Problem as problem:
            request = Request(connection, bytearray(b"GET / HTTP/1.0\r\n\r\n"))
            await _send(request, problem_response(problem))
            return False
        self._handled[connection], request[CALLER] = request, caller
        caller.begin()
        wishes = request.awaits_continue, request.keep_alive
        request.awaits_continue &= not shared
        if request.wants_interims:
            self._connections.keep_ticking()
        try:
            response = preflight_answer(request) or await self._handle(request)
        except Exception:
            log.exception("Cannot answer %s %s", request.method, request.path)
            if request.is_answered:
                raise ConnectionAbortedError from None
            response, request.keep_alive = problem_response(own_fault()), False
        finally:
            del self._handled[connection]
            caller.end()
        if request.sharing and not (request.wants_interims or request.is_chunked):
            self._convoys.welcome(head, Manner(request.sharing, caller.owner, *wishes))
        if response.prepared:
            is_forced = response.keep_alive is False  # Otherwise it is None.
            if is_forced or not (request.keep_alive or request.has_unread_body):
                raise ConnectionAbortedError
            return bool(request.keep_alive and not request.has_unread_body)
        is_withheld = request.awaits_continue and request.wants_interims
        if request.has_unread_body and not is_withheld and (request.awaits_continue or request.is_chunked):
            request.keep_alive = False  # There is no telling where the next request begins.
        await _send(request, response)
        if request.has_unread_body and not is_withheld and request.keep_alive:
            await _discard(connection, request.content_length)
        if not (request.keep_alive or request.has_unread_body):
            raise ConnectionAbortedError
        return bool(request.keep_alive)

    async def _answer_together(self, head: bytes, members: list[Member]) -> None:
        """A refusal may be due to any one of them, so then each is handled alone. Only a 503 holds for all."""
        if not (waiting := [member for member in members if member.connection in self._handled]):
            return
        self._find_route(convoy := Convoy(head, members))
        self._handled.update(dict.fromkeys([member.connection for member in waiting], convoy))
        try:
            response = await self._handle(convoy)
        except Exception:
            log.exception("Cannot answer %s %s", convoy.method, convoy.path)
            return
        if response.status >= 300:  # The guard may have overruled the handler.
            convoy.answers = [(503, response.body)] * len(members) if response.status == 503 else []
        heads = dict[tuple[int, int], bytes]()
        for member, (status, body) in zip(members, convoy.answers, strict=False):
            if (key := (status, len(body))) not in heads:
                kind = "application/json" if status < 300 else "application/problem+json"
                heads[key] = convoy.head_of(Pieces(body, status, kind))
            if not member.answer.done():
                member.answer.set_result([heads[key], body])

    def _find_route(self, request: Request) -> None:
        request.path = path = request.target.partition("?")[0]
        request.find_route = self._find_route
        if is_quoted := "%" in path or not path.startswith("/"):
            try:
                url = request.rel_url
            except ValueError as error:
                raise invalid(f"This is no URL: {error}.") from error
            request.path, path = url.path, url.path_safe
        request.match_info = match = _Match()
        if named := PREFIX.match(path):  # An ingest URL stands for its store, and so it may begin any path.
            match["acquisition"], path, request.path = named[1], path[named.end() :], request.path[named.end() :]
        allowed = []
        for pattern, found, each in self._routes.get(path[1:].partition("/")[0], ()):
            if parts := pattern.fullmatch(path):
                if request.method == each.method or (request.method, each.method) == ("HEAD", "GET"):
                    match.update(parts.groupdict())
                    for name, text in match.items() if is_quoted else ():
                        match[name] = text.replace("%2F", "/").replace("%25", "%")
                    match.route, match.handler = found, each.handler
                    return
                allowed += [each.method, "HEAD"] if each.method == "GET" else [each.method]
        match.http_exception = web.HTTPMethodNotAllowed(request.method, allowed) if allowed else web.HTTPNotFound()
        match.handler = _refuse

    def _send_interims(self) -> bool:
        """They tell a caller that waiting is not in vain, so it need not send its bytes elsewhere."""
        for request in filter(None, self._handled.values()):
            request.ticks += 1
            is_due = request.wants_interims and request.ticks > 1 and not request.is_answered
            if is_due and not request.transport.is_closing():
                request.transport.write(_INTERIMS[request.has_unread_body and request.connection.silent_s <= TICK_S])
        return bool(self._handled)


class _Served(Connection):
    def __init__(self, among: Connections, handled: Mapping[Connection, Request | None]) -> None:
        super().__init__(among)
        self._handled, self._task = handled, asyncio.current_task()

    def lost(self) -> None:
        super().lost()
        request = self._handled.get(self)
        if self._task and self in self._handled and not (request and request.must_finish):
            self._task.cancel()
            if isinstance(request, Convoy) and request.handling and request.transport.is_closing():
                request.handling.cancel()
        self._task = None


def _check_beginning(connection: Connection, new_from: int) -> None:
    """A broken head may never end. An empty line may follow a body, and begins no request."""
    if b"\r\n".startswith(part := connection.unread):
        return
    if not _METHOD_SO_FAR.match(part) or _BARE_LF.search(part, new_from):
        raise invalid(_NO_HTTP)
    connection.allow(_BODY_SILENCE_S)


def _send(request: Request, response: Any) -> Awaitable[None]:
    request.connection.allow(_READER_SILENCE_S, _READER_BYTES)
    return request.connection.send(request.head_of(response), (request.method != "HEAD" and response.body) or b"")


async def _refuse(request: web.Request) -> web.StreamResponse:
    raise request.match_info.http_exception  # type: ignore[misc]


async def _discard(connection: Connection, left_bytes: int) -> None:
    async with asyncio.timeout(_LINGER_S):
        while left_bytes:
            left_bytes -= len(await connection.read_some(left_bytes))
