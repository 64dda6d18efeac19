"""A ledger node: the same HTTP shell around either back end."""

import asyncio
import functools
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn, Protocol

import msgspec
from aiohttp import web

from slicefarm.ledger.backups import BACKUP_PATH
from slicefarm.ledger.etcd.launcher import Launcher
from slicefarm.ledger.etcd.lead import Lead
from slicefarm.ledger.formats import claim_folder, stamp_folder
from slicefarm.ledger.joining import keep_stamped, wait_for_company
from slicefarm.ledger.merging import Merger
from slicefarm.ledger.permissions import require_permitted
from slicefarm.ledger.places import PLACES_CALL, Places, places_of
from slicefarm.ledger.protocol import MAX_BYTES, Reply, Request, Status
from slicefarm.ledger.remembering import remembering
from slicefarm.ledger.sqlite import SqliteLedger
from slicefarm.ledger.trials import Trials
from slicefarm.ledger.vetting import BackEnd, Vetter
from slicefarm.model.changes import Changes
from slicefarm.model.config import ClusterConfig, node_named
from slicefarm.model.errors import unavailable
from slicefarm.model.nodes import LedgerNode
from slicefarm.model.roles import Role
from slicefarm.net.expiry import Expiry
from slicefarm.net.handshake import Handshake
from slicefarm.net.keys import keys_of
from slicefarm.net.loops import run_together
from slicefarm.net.rpc import RPC_PATH, serve_rpc
from slicefarm.net.server import ROLE, decode, health_route, message_response, read_message
from slicefarm.net.serving import serving

_GATHER_S = 0.01
"""While frames come quickly, writes to etcd are at least so far apart. Each costs it about 12 ms of CPU."""


class Served(BackEnd, Protocol):
    def routes(self) -> list[web.RouteDef]: ...

    async def status(self, is_fresh: bool = False) -> Status: ...

    async def backup(self) -> dict[str, bytes]: ...

    async def run(self) -> None: ...


async def run_ledger(config: ClusterConfig, name: str) -> None:
    """Runs until cancelled."""
    node = node_named(config.ledgers, name)
    if config.uses_etcd:
        await serve_ledger(config, node, launcher := Launcher(config, node), launcher.lead)
    else:
        await serve_ledger(config, node, SqliteLedger(Path(node.data_dir)))


async def serve_ledger(
    config: ClusterConfig, node: LedgerNode, back_end: Served, lead: Callable[[], Lead | None] = lambda: None
) -> None:
    def doubt_lead() -> None:
        if running := lead():
            running.doubt()

    async def keep_refusing() -> NoReturn:
        """The calls that wait here when this member is outrun."""
        while True:
            await trials.next_verdict()
            if running := lead():
                running.give_up_commits()

    def take_over_from(outrun: str) -> None:
        if running := lead():
            running.take_over_from(outrun)

    trials = Trials(config, node.name, lambda: config.membership.ledgers, back_end.lineage, doubt_lead, take_over_from)
    expiry, handshake, coordinator_called = Expiry(node, config.authority), Handshake(), asyncio.Event()
    vetter, places = Vetter(config, back_end), Places(set())
    merger = Merger(vetter.apply, config.ledgers.index(node), _GATHER_S if config.uses_etcd else 0)

    def require_sound() -> None:
        if trials.is_outrun:
            raise unavailable(f"The network of {node.name} is far slower than that of the other members.")

    async def apply(caller: Role, request: Request) -> Reply:
        require_permitted(caller, request.txn)
        if caller == "coordinator":
            coordinator_called.set()
        request.txn.checked_size()
        if request.replicated and not config.uses_etcd:
            raise unavailable(
                f"The configuration of {node.name} lists one ledger, and that of {request.caller} several."
            )
        require_sound()
        with trials.expecting_answer(request.may_wait_s * (not request.txn.add)):
            return await merger.apply(request)

    async def answer(caller: Role, path: str, message: msgspec.Raw) -> Reply | Places | None:
        if path == PLACES_CALL:
            lineage = back_end.lineage()  # Only a member that serves has a place.
            return msgspec.structs.replace(places, generations=lineage.last_stamps())
        require_sound()  # So that no caller chooses it by a ping.
        return None if path == "/ping" else await apply(caller, decode(message, Request))

    async def rpc(request: web.Request) -> web.StreamResponse:
        return await serve_rpc(request, functools.partial(answer, request[ROLE]))

    async def txn(request: web.Request) -> web.Response:
        return message_response(await apply(request[ROLE], await read_message(request, Request)))

    async def status(request: web.Request) -> web.Response:
        if request[ROLE] == "coordinator" and request.content_length:
            config.membership.change(await read_message(request, Changes | None))  # type: ignore[arg-type]
        found = await back_end.status(is_fresh="fresh" in request.query)
        return message_response(msgspec.structs.replace(found, expired=expiry.has_passed(), lags=trials.lags))

    async def backup(_: web.Request) -> web.Response:
        return message_response(await back_end.backup())

    async def health(request: web.Request) -> web.StreamResponse:
        found = await back_end.status()
        return await health_route(lambda: found.serving and found.commits and not found.catching_up).handler(request)

    routes = [web.get(RPC_PATH, rpc), web.post("/txn", txn), web.post("/status", status), *back_end.routes()]
    routes += [web.post(BACKUP_PATH, backup), web.get("/healthz", health), trials.route()]
    # The port is taken first, so that a second copy of this node stops before it touches the disk.
    async with serving(node, keys_of(config, node), routes, 2 * MAX_BYTES, handshake=handshake):
        with claim_folder(folder := Path(node.data_dir)):
            await wait_for_company(config, node, coordinator_called)
            stamp_folder(folder)
            places = places_of(node)
            async with remembering(config.membership, folder):
                stamping = keep_stamped(folder, handshake)
                await run_together(back_end.run(), merger.run(), stamping, trials.run(), keep_refusing())
