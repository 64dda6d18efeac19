"""A finisher: it holds rows' tiles or partial sums, makes their slices, and has the stores sync two copies of each.

The worker keeps the lease and reports the record, so neither the coordinator nor the stores know of finishers.
"""

import argparse
import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from experiments.early import partial_sums, tiles
from experiments.early.setting import setting
from experiments.early.tiles import Batch, Ending, MismatchError
from slicefarm.blobs.client import Stores
from slicefarm.blobs.heap import keep_freed_memory
from slicefarm.model.config import ClusterConfig, load_config, node_named
from slicefarm.model.errors import Problem
from slicefarm.model.messages import Usage
from slicefarm.net.calls import node_session
from slicefarm.net.event_loop import run_loop
from slicefarm.net.server import bearer_token, matches, message_response, read_message, serving, unauthorized
from slicefarm.worker.returning import Returner

Receiver = tiles.Receiver | partial_sums.Receiver

_MOST_BODY_BYTES = 1 << 29
_FORGET_AFTER_S = 60.0


class Row(msgspec.Struct, frozen=True):
    """One row under one lease."""

    lease: str
    scan_id: str
    number: int
    columns: int


async def run_finisher(config: ClusterConfig, name: str, cores: int) -> None:
    own, loop = setting(), asyncio.get_running_loop()
    new_receiver = tiles.Receiver if own.route == "tiles" else partial_sums.Receiver
    receivers: dict[Row, Receiver] = {}
    heard_at: dict[Row, float] = {}

    async def workers_only(request: web.Request, handler: Handler) -> web.StreamResponse:
        if not matches(bearer_token(request), own.token):
            raise unauthorized()
        return await handler(request)

    def receiver_of(row: Row) -> Receiver:
        if row not in receivers:
            receivers[row] = new_receiver(row.columns)
        heard_at[row] = time.monotonic()
        return receivers[row]

    async def take(request: web.Request) -> web.Response:
        row, batches = await read_message(request, tuple[Row, list[Batch]])
        await loop.run_in_executor(pool, receiver_of(row).take, batches)
        return message_response(None)

    async def finish(request: web.Request) -> web.Response:
        row, ending = await read_message(request, tuple[Row, Ending])
        try:
            packed = await loop.run_in_executor(pool, receiver_of(row).finish, row.number, ending)
        except MismatchError as error:
            raise Problem(409, "mismatch", str(error)) from error
        finally:
            receivers.pop(row, None)
        [record] = await returner.store_slices(row.scan_id, [packed], awaited=False)
        return message_response(record)

    routes = [web.post("/batches", take), web.post("/endings", finish)]
    node = node_named(own.finishers, name)
    with ThreadPoolExecutor(cores) as pool:
        async with node_session(config) as session, serving(node, config.keys, routes, _MOST_BODY_BYTES, workers_only):
            returner = Returner(name, "tier", Stores(session, config, "tier"), Usage())
            while True:
                await asyncio.sleep(1)
                for row in [row for row, at in heard_at.items() if at < time.monotonic() - _FORGET_AFTER_S]:
                    del heard_at[row]
                    receivers.pop(row, None)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--name", required=True)
    parser.add_argument("--cores", type=int, required=True)
    flags = parser.parse_args()
    keep_freed_memory()
    run_loop(run_finisher(load_config(flags.config), flags.name, flags.cores))
