"""Runs many real workers in one process, each of which stands in for a machine behind the local link.

They fetch, compute and return real bytes. Only the time that a cap on updates adds is spent waiting, not burning.
"""

import asyncio
import contextvars
import functools
import gc
import ipaddress
import socket
import time
from pathlib import Path
from typing import Annotated, Any
from unittest.mock import patch

import typer
import uvloop
from msgspec.structs import replace

from slicefarm import engine
from slicefarm.cli.logs import log_as_node
from slicefarm.local.limits import raise_open_file_limit
from slicefarm.model.config import load_config
from slicefarm.net.event_loop import run_loop
from slicefarm.net.keys import for_role
from slicefarm.net.loops import run_together
from slicefarm.worker import computing
from slicefarm.worker.node import run_worker

_FIRST_ADDRESS = ipaddress.ip_address("127.1.0.1")
_SAMPLES_PER_S = 100e6
"""What each reports at first. Hundreds that measured their speed at once would measure each other."""
_address = contextvars.ContextVar[str]("address")


class _FromOwnAddress(uvloop.Loop):
    """By its address the link knows whose queue a connection is in."""

    async def sock_connect(self, sock: socket.socket, address: Any) -> None:
        sock.bind((_address.get(), 0))
        await super().sock_connect(sock, address)

    async def create_connection(self, *arguments: Any, **options: Any) -> Any:
        own = {} if options.get("sock") else {"local_addr": (_address.get(), 0)}
        return await super().create_connection(*arguments, **options | own)


def main(first: int, stop: int, within_s: float, rack: str, config: Annotated[Path, typer.Option()]) -> None:
    raise_open_file_limit()
    cluster, cpu_s = load_config(config), time.process_time
    log_as_node(f"workers-{first}", "worker", cluster.secret)
    cluster = for_role(cluster, "worker")

    async def be(number: int) -> None:
        _address.set(str(_FIRST_ADDRESS + number))
        await asyncio.sleep(within_s * (number - first) / (stop - first))
        await run_worker(cluster, f"worker-{number}", replace(cluster.workers, rack=rack or None), alone=False)

    with (
        patch.object(uvloop, "Loop", _FromOwnAddress),
        patch.object(engine, "fingerprints", functools.cache(engine.fingerprints)),
        patch.object(computing, "_burn_until", lambda deadline: time.sleep(max(0, deadline - time.monotonic()))),
        patch.object(computing.Computer, "_probe_samples_per_s", lambda _: _SAMPLES_PER_S),
        patch.object(time, "process_time", lambda: cpu_s() / (stop - first)),
    ):
        gc.freeze()
        run_loop(run_together(*map(be, range(first, stop))))


if __name__ == "__main__":
    typer.run(main)
