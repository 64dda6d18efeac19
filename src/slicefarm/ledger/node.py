"""A ledger node: the same HTTP shell around either back end."""

import functools
from pathlib import Path

import msgspec
from aiohttp import web

from slicefarm.ledger.archive_owner import Places
from slicefarm.ledger.etcd.launcher import Launcher
from slicefarm.ledger.formats import claim_folder
from slicefarm.ledger.marks import MarkJudge
from slicefarm.ledger.permissions import require_permitted
from slicefarm.ledger.places import PLACES_CALL, places_of
from slicefarm.ledger.protocol import MAX_BYTES, Reply, Request
from slicefarm.ledger.sqlite import SqliteLedger
from slicefarm.model.config import ClusterConfig, node_named
from slicefarm.model.errors import unavailable
from slicefarm.model.roles import Role
from slicefarm.net.expiry import Expiry
from slicefarm.net.keys import keys_of
from slicefarm.net.rpc import RPC_PATH, serve_rpc
from slicefarm.net.server import ROLE, decode, message_response, read_message, serving


class _Sent(Request, frozen=True, kw_only=True):
    token: str = ""
    """A node of an earlier release sends none, and would save its next stamp as one of another history."""


async def run_ledger(config: ClusterConfig, name: str) -> None:
    """Runs until cancelled."""
    node = node_named(config.ledgers, name)
    back_end = Launcher(config, node) if config.uses_etcd else SqliteLedger(Path(node.data_dir))
    expiry = Expiry(node, config.authority)
    marks, places = MarkJudge(config, back_end), Places(set())

    async def apply(caller: Role, request: Request) -> Reply:
        require_permitted(caller, request.txn)
        if not request.token:
            raise unavailable(f"{request.caller} runs an earlier release than the ledger. Upgrade it.")
        request.txn.checked_size()
        if request.replicated and not config.uses_etcd:
            raise unavailable(f"The configuration of {name} lists one ledger, and that of {request.caller} several.")
        return await back_end.apply(await marks.vetted(request))

    async def answer(caller: Role, path: str, message: msgspec.Raw) -> Reply | Places | None:
        if path == PLACES_CALL:
            lineage = back_end.lineage()  # Only a member that serves has a place.
            return msgspec.structs.replace(places, generations=lineage.last_stamps())
        return None if path == "/ping" else await apply(caller, decode(message, _Sent))

    async def rpc(request: web.Request) -> web.StreamResponse:
        return await serve_rpc(request, functools.partial(answer, request[ROLE]))

    async def txn(request: web.Request) -> web.Response:
        return message_response(await apply(request[ROLE], await read_message(request, _Sent)))

    async def status(_: web.Request) -> web.Response:
        return message_response(msgspec.structs.replace(await back_end.status(), expired=expiry.has_passed()))

    routes = [web.get(RPC_PATH, rpc), web.post("/txn", txn), web.post("/status", status), *back_end.routes()]
    # The port is taken first, so that a second copy of this node stops before it touches the disk.
    async with serving(node, keys_of(config, node), routes, 2 * MAX_BYTES):
        with claim_folder(Path(node.data_dir)):
            places = places_of(node)
            await back_end.run()
