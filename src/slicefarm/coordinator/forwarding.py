"""A standby passes its clients' requests on to the leader, since a redirect would lose the token.

It says whose token it was shown, and the leader's guard does the rest, as for a request of its own.
All requests share one connection, which outlives those that are given up.
"""

import logging
from typing import NoReturn

import aiohttp
import msgspec
from aiohttp import web

from slicefarm.access.guard import CALLER, GUARD, Caller
from slicefarm.coordinator.api.requests import wait_s
from slicefarm.coordinator.leadership import Standby
from slicefarm.ledger.protocol import ROLLED_BACK
from slicefarm.model.config import ClusterConfig, node_named
from slicefarm.model.credentials import fingerprint
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.nodes import Node
from slicefarm.net.front import Request
from slicefarm.net.rpc import RpcConnection, serve_rpc
from slicefarm.net.server import BODY, ROLE, bearer_token, decode, matches, problem_response
from slicefarm.net.turns import Turns

log = logging.getLogger(__name__)

STANDBY_PATH = "/standby"
_ANSWER_S = 5.0
_RAW = "surrogateescape"


class _Asked(msgspec.Struct, array_like=True):
    method: str
    path: bytes
    query: bytes
    """Both are as they came, with their escapes."""
    caller: Caller
    body: bytearray


class _Answer(msgspec.Struct, array_like=True):
    status: int
    headers: dict[str, str]
    body: bytes


class Forwarder:
    def __init__(self, config: ClusterConfig, session: aiohttp.ClientSession, standby: Standby) -> None:
        self._members, self._session, self._standby = config.membership, session, standby
        self._connections: dict[Node, RpcConnection] = {}

    async def forward(self, request: web.Request) -> web.Response:
        leader, trouble = self._standby.leader, self._standby.trouble
        if not leader or ROLE in request or (trouble and trouble.code == ROLLED_BACK):  # None is passed on twice.
            raise unavailable(f"No coordinator leads just now. {trouble.detail if trouble else ''}".strip())
        if not (node := next((node for node in self._members.coordinators if node.name == leader), None)):
            raise unavailable(f"{leader} leads, but is not yet in this coordinator's configuration.")
        if node not in self._connections:
            self._connections[node] = RpcConnection(self._session, node.url + STANDBY_PATH)
        path, query = (
            part.encode(errors=_RAW) for part in (request.rel_url.raw_path, request.rel_url.raw_query_string)
        )
        asked = _Asked(request.method, path, query, request[CALLER], request.get(BODY, bytearray()))
        answer = await self._connections[node].call("", asked, _Answer, wait_s(request) + _ANSWER_S)
        return web.Response(status=answer.status, headers=answer.headers, body=answer.body)

    async def keep_following(self) -> NoReturn:
        """Fails the requests that wait for a coordinator that no longer leads."""
        try:
            while True:
                await self._standby.leader_changed.wait()
                for node, rpc in list(self._connections.items()):
                    if node.name != self._standby.leader:
                        await rpc.aclose()
        finally:
            for rpc in list(self._connections.values()):
                await rpc.aclose()


async def serve_standby(config: ClusterConfig, name: str, turns: Turns, connection: web.Request) -> web.StreamResponse:
    """Gives each request to the handler that would have had it from the client."""
    # While the secret changes, whoever shows the old one gets only links that end with it.
    old, host = config.credentials[0], node_named(config.coordinators, name).host
    shows_old = matches(bearer_token(connection), old.of("coordinator").token_for("coordinator", host))
    only_key = fingerprint(old.links.text) if shows_old else None

    async def handle(asked: _Asked) -> _Answer:
        assert isinstance(connection, Request)
        request = connection.passed_on(asked.method, (asked.path + b"?" + asked.query).decode(errors=_RAW))
        request[BODY] = asked.body
        caller = asked.caller._replace(key=only_key or asked.caller.key)
        try:
            response = await connection[GUARD].admit(caller, request, request.match_info.handler)
        except Problem as problem:
            if problem.status == 503:  # A standby that is taking over may answer it itself.
                raise
            response = problem_response(problem)
        except Exception as error:  # It must not end the connection that other requests share.
            log.exception("Error handling a request that a standby passed on")
            raise unavailable("The leading coordinator failed to answer. See its log.") from error
        assert isinstance(response, web.Response) and isinstance(response.body, bytes | None)
        headers = {str(name): value for name, value in response.headers.items()}
        return _Answer(response.status, headers, response.body or b"")

    async def answer(_: str, message: msgspec.Raw) -> _Answer:
        asked = decode(message, _Asked)
        holder = asked.caller.holder
        return await turns.run(holder.group if holder else None, lambda: handle(asked), asked.method)

    return await serve_rpc(connection, answer)
