"""The capped link of a local cluster, as a process of its own: `python -m slicefarm.local.relay --config FILE`.

Every node has a second port here, listed in the configuration's `relays`, which the other side of the link dials.
A node is a machine of its own, and callers are told apart by their addresses.
"""

import contextlib
import itertools
import signal
import socket
import struct
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from queue import SimpleQueue
from typing import Annotated
from urllib.parse import urlsplit

import typer

from slicefarm.local.lane import MAX_TURN_BYTES, Flow, Lane
from slicefarm.local.limits import raise_open_file_limit
from slicefarm.model.config import load_config
from slicefarm.model.nodes import Node


def relay(config: Annotated[Path, typer.Option()], shared: bool = False) -> None:
    """With `shared`, both directions count against one cap. SIGUSR1 prints the bytes to the tier and from it."""
    raise_open_file_limit()
    cluster = load_config(config)
    assert cluster.link_mb_s, "a relay needs link_mb_s"
    to_tier = Lane(cluster.link_mb_s * 1e6)
    to_workers = to_tier if shared else Lane(cluster.link_mb_s * 1e6)
    jobs: list[Callable[[], None]] = [lane.run for lane in {to_tier, to_workers}]
    beside_workers = {store.name for store in cluster.stores if store.zone == "nodes"}
    for node in [*cluster.ledgers, *cluster.coordinators, *cluster.stores]:
        lanes = (to_workers, to_tier) if node.name in beside_workers else (to_tier, to_workers)
        address = urlsplit(cluster.relays[node.url])
        listener = socket.create_server((address.hostname, address.port), backlog=4096)
        _tune(listener)  # Accepted sockets inherit it.
        jobs.append(partial(_accept, listener, node, *lanes))
    signal.signal(signal.SIGUSR1, lambda *_: print(to_tier.carried_bytes, to_workers.carried_bytes, flush=True))
    _run_until_one_fails(jobs)


def _accept(listener: socket.socket, node: Node, to_node: Lane, from_node: Lane) -> None:
    """A thread for each node, so that a paused one, whose backlog fills up, holds up no other."""
    while True:
        try:
            caller, (machine, _) = listener.accept()
            _join(caller, machine, node, to_node, from_node)
        except OSError as error:  # Out of file descriptors, most likely. Open connections carry on.
            print(f"Cannot take a connection to {node.name}: {error}", file=sys.stderr)
            time.sleep(0.1)


def _join(caller: socket.socket, machine: str, node: Node, to_node: Lane, from_node: Lane) -> None:
    with contextlib.ExitStack() as unless_joined:
        unless_joined.enter_context(caller)
        _tune(callee := unless_joined.enter_context(socket.socket()))
        if callee.connect_ex((node.host, node.port)) != 0:
            # A reset is the nearest thing to a refusal that an accepted connection allows.
            caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            return
        caller.setblocking(False)
        callee.setblocking(False)
        unless_joined.pop_all()
    endings = itertools.count()
    to_node.carry(Flow(machine, caller, callee, endings))
    from_node.carry(Flow(node.name, callee, caller, endings))


def _tune(end: socket.socket) -> None:
    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # The lanes do the pacing. BBR, the default of some machines, would add a timer for every packet.
    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
    # Left to grow, this buffer would swallow megabytes, and hide the cap from the sender.
    end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, MAX_TURN_BYTES)


def _run_until_one_fails(jobs: list[Callable[[], None]]) -> None:
    """A link that has lost a thread must not look alive."""
    ended: SimpleQueue[BaseException | None] = SimpleQueue()
    threading.excepthook = lambda failure: ended.put(failure.exc_value)
    for job in jobs:
        threading.Thread(target=job, daemon=True).start()
    raise RuntimeError("The link has failed") from ended.get()


if __name__ == "__main__":
    typer.run(relay)
