"""A ledger node: the same HTTP shell around either back end."""

from pathlib import Path

from aiohttp import web

from slicefarm.ledger.etcd.launcher import Launcher
from slicefarm.ledger.formats import claim_folder
from slicefarm.ledger.protocol import MAX_BYTES, Request
from slicefarm.ledger.sqlite import SqliteLedger
from slicefarm.model.config import ClusterConfig, node_named
from slicefarm.model.credentials import Credentials
from slicefarm.net.server import message_response, read_message, serving


async def run_ledger(config: ClusterConfig, name: str) -> None:
    """Runs until cancelled."""
    node = node_named(config.ledgers, name)
    back_end = Launcher(config, node) if config.uses_etcd else SqliteLedger(Path(node.data_dir))

    async def txn(request: web.Request) -> web.Response:
        message = await read_message(request, Request)
        message.txn.checked_size()
        return message_response(await back_end.apply(message))

    async def status(_: web.Request) -> web.Response:
        return message_response(await back_end.status())

    async def ping(_: web.Request) -> web.Response:
        return web.Response(status=204)

    routes = [web.post("/txn", txn), web.post("/status", status), web.get("/ping", ping), *back_end.routes()]
    # The port is taken first, so that a second copy of this node stops before it touches the disk.
    async with serving(node, Credentials(config.secret), routes, 2 * MAX_BYTES, config.aliases(node)):
        claim_folder(Path(node.data_dir))
        await back_end.run()
