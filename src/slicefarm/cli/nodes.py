"""Commands that run nodes: one at a time from a configuration file, or a whole cluster with `up`."""

import asyncio
import contextlib
import errno
import functools
import gc
import logging
import os
import signal
import socket
import sys
import threading
from collections.abc import Coroutine
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from slicefarm.cli.logs import log_as_node, log_as_text
from slicefarm.local.limits import raise_open_file_limit
from slicefarm.local.plan import LocalPlan, stores_for, workers_for
from slicefarm.model.config import ClusterConfig, WorkerSettings, load_config, node_named
from slicefarm.model.errors import Problem, invalid
from slicefarm.model.nodes import Placement
from slicefarm.model.roles import Role
from slicefarm.net.cpus import usable_cores
from slicefarm.net.event_loop import keep_collecting_garbage, keep_trimming, map_large_buffers, run_loop
from slicefarm.net.keys import for_role

log = logging.getLogger(__name__)

_THREADS_GRACE_S = 2

ConfigFile = Annotated[Path, typer.Option(metavar="FILE", help="The cluster's TOML file, or for a node its role's.")]
NodeName = Annotated[str, typer.Option(help="This node's name in that file.")]
Gups = Annotated[float | None, typer.Option(help="Cap a worker at this many 10^9 updates a second.", hidden=True)]


def up(
    directory: Annotated[Path, typer.Option("--dir", help="Holds the data, the logs and cluster.json.")],
    workers: Annotated[int | None, typer.Option(help="Worker processes. Default: one for 4 cores, or 2.")] = None,
    tier_workers: Annotated[int, typer.Option(help="How many of those are on the stores' side of the link.")] = 0,
    worker_cores: Annotated[int | None, typer.Option(help="Cores of each worker. Default: an even share.")] = None,
    stores: Annotated[int | None, typer.Option(help="Stores in the tier. Default: two for 4 cores, or 3.")] = None,
    coordinators: Annotated[int, typer.Option(help="More than one needs etcd on PATH.")] = LocalPlan.coordinators,
    racks: Annotated[int | None, typer.Option(help="Deal each role's nodes to this many racks.")] = None,
    placement: Annotated[Placement, typer.Option(help="Where slices are saved first.")] = LocalPlan.placement,
    link_mb_s: Annotated[float | None, typer.Option(help="Cap the workers' link at this many MB/s each way.")] = None,
    gups: Gups = None,
    archive_dir: Annotated[str | None, typer.Option(help="The folder, or s3://BUCKET/PREFIX, to archive to.")] = None,
    s3_access: Annotated[Path | None, typer.Option(help="A file with that bucket's endpoint and keys.")] = None,
) -> None:
    """Run a cluster on this machine until SIGINT or SIGTERM."""
    from slicefarm.local.cluster import local_cluster
    from slicefarm.local.processes import adopt_orphans
    from slicefarm.net.memory_limit import total_bytes

    cores, memory_bytes = usable_cores(), total_bytes()
    plan = LocalPlan(
        workers=workers_for(cores, memory_bytes, worker_cores) if workers is None else workers,
        tier_workers=tier_workers,
        worker_cores=worker_cores,
        stores=stores_for(cores, memory_bytes, directory) if stores is None else stores,
        coordinators=coordinators,
        racks=racks,
        placement=placement,
        link_mb_s=link_mb_s,
        gups=gups,
        archive_dir=archive_dir,
        s3_access=s3_access,
    )
    log_as_text()
    adopt_orphans()
    with contextlib.suppress(KeyboardInterrupt), local_cluster(directory, plan) as cluster_file:
        typer.echo(f"The cluster is ready. Reach it with --cluster {cluster_file}, and stop it with Ctrl-C.")
        while True:
            signal.pause()


def describe(config: ConfigFile) -> None:
    """Print a cluster.json, with the operator's token, for a cluster whose nodes are started one by one."""
    from slicefarm.client.access import operator_access

    typer.echo(msgspec.json.encode(operator_access(load_config(config), lasting=True)))


def check(config: ConfigFile) -> None:
    """Check a configuration, and that its nodes on this machine could start. It starts and writes nothing."""
    from slicefarm.local.inspection import nodes_here, obstacles, risks

    cluster = load_config(config)
    here = nodes_here(cluster, config)
    for node in cluster.nodes:
        typer.echo(f"{node.name} at {node.url}{', on this machine' if node in here else ''}")
    for risk in risks(cluster, config):
        typer.echo(f"Warning: {risk}", err=True)
    if found := list(dict.fromkeys(obstacles(cluster, here))):
        raise invalid("\nError: ".join(found))
    typer.echo(f"{config} is in order.")


def ready(
    config: ConfigFile, patience_s: Annotated[float, typer.Option(min=0, help="Give up after this long.")] = 120
) -> None:
    """Wait until every listed node serves and no copy is missing. It is then safe to restart the next node."""
    from slicefarm.local.readiness import wait_until_whole

    wait_until_whole(load_config(config), patience_s)
    typer.echo("Every listed node serves, and no copy is missing.")


def coordinator(config: ConfigFile, name: NodeName) -> None:
    """Run a coordinator, which admits scans, leases work and publishes slices."""
    map_large_buffers()
    cluster = _prepare(config, name, "coordinator")
    from slicefarm.coordinator.node import run_coordinator

    # Each collection walks all held requests, so they are rare. A higher threshold lets refusals pile up.
    # Survivors move on at the next one: gathered over ten, a crowd's connections took 0.2 s to walk.
    gc.set_threshold(100_000, 0)
    # While threads plan audits, the event loop waits so long after each system call.
    sys.setswitchinterval(0.001)
    _run(name, run_coordinator(cluster, name))


def store(config: ConfigFile, name: NodeName) -> None:
    """Run a store, which keeps frames and slices on its disk."""
    cluster = _prepare(config, name, "store")
    from slicefarm.store.node import start_store

    gc.set_threshold(20_000, 0)  # With the usual one, collecting took a twelfth of a busy store's time.
    sys.setswitchinterval(0.001)  # A write needs the interpreter back after each of its system calls.
    _run(name, start_store(cluster, name))


def ledger(config: ConfigFile, name: NodeName) -> None:
    """Run the SQLite ledger, or one member of an etcd ledger."""
    map_large_buffers()
    cluster = _prepare(config, name, "ledger")
    from slicefarm.ledger.node import run_ledger

    _run(name, run_ledger(cluster, name))


def worker(
    config: ConfigFile,
    name: Annotated[str | None, typer.Option(help="A name that no other worker has. Default: the host name.")] = None,
    zone: Annotated[Placement | None, typer.Option(help="tier, if it is on the stores' side of the link.")] = None,
    rack: Annotated[str | None, typer.Option(help="The rack that it may fail with.")] = None,
    cores: Annotated[int | None, typer.Option(help="Cores to compute on.")] = None,
    ephemeral: Annotated[
        bool | None, typer.Option("--ephemeral", help="It may end at any time, and leaves nothing to retire.")
    ] = None,
    gups: Gups = None,
    memory_mb: Annotated[float | None, typer.Option(help="Memory for running sums.")] = None,
    chunk_angles: Annotated[
        int | None, typer.Option(help="Angles fetched and computed at a time.", hidden=True)
    ] = None,
    prefetch_chunks: Annotated[
        int | None, typer.Option(help="How far fetching may run ahead of computing.", hidden=True)
    ] = None,
) -> None:
    """Run a worker, which reconstructs slices. Flags override the file's workers table."""
    flags = {field: value for field, value in locals().items() if value is not None and field not in ("config", "name")}
    name = name or socket.gethostname()
    cluster = _prepare(config, name, "worker")
    try:
        settings = msgspec.convert(msgspec.structs.asdict(cluster.workers) | flags, WorkerSettings)
    except msgspec.ValidationError as error:
        raise invalid(f"A flag is out of range: {error}.") from error
    from slicefarm.worker.node import run_worker

    _run(name, run_worker(cluster, name, settings), trimming=False)


def _prepare(config: Path, name: str, role: Role) -> ClusterConfig:
    """Sets this process up as a node, with the keys of its role alone."""
    raise_open_file_limit()
    cluster = load_config(config)
    host = "" if role == "worker" else node_named([node for node in cluster.nodes if node.role == role], name).host
    own = for_role(cluster, role, host)
    log_as_node(name, role, *cluster.secrets)
    if cluster.secret and not own.secret:
        log.warning(
            "%s holds the secret, which a %s does not need. Give it its file from `slicefarm roles`.", config, role
        )
    return own


def _run(name: str, node: Coroutine[Any, Any, object], trimming: bool = True) -> None:
    async def until_signalled() -> None:
        gc.freeze()  # What was imported stays for good, so no collection needs to walk it.
        keep_collecting_garbage()
        if trimming:
            keep_trimming()
        task = asyncio.create_task(node)
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGINT, task.cancel)
        # Slurm sends this to all of a job's processes, and its script passes it on. Only the first counts.
        loop.add_signal_handler(signal.SIGTERM, functools.cache(task.cancel))
        log.info("%s is starting, as process %d", name, os.getpid(), extra={"event": "starting", "pid": os.getpid()})
        task.add_done_callback(lambda _: _exit_soon(0 if task.cancelled() or not task.exception() else 1))
        with contextlib.suppress(asyncio.CancelledError):
            await task
        log.info("%s has stopped.", name, extra={"event": "stopped"})

    try:
        run_loop(until_signalled())
    except Exception as error:
        if problem := _explained(name, error):
            raise problem from error
        log.critical("%s has crashed.", name, exc_info=error, extra={"event": "crashed"})
        raise typer.Exit(1) from error


def _exit_soon(status: int) -> None:
    """The node has closed all that it keeps. Python would still wait for a thread that hangs on a disk or a bucket."""
    timer = threading.Timer(_THREADS_GRACE_S, os._exit, [status])
    timer.daemon = True
    timer.start()


def _explained(name: str, error: Exception) -> Problem | None:
    """What stopped a node, as a `Problem` if the operator can mend it."""
    if isinstance(error, ExceptionGroup) and len(error.exceptions) == 1:
        return _explained(name, error.exceptions[0])
    if isinstance(error, OSError) and error.errno == errno.EADDRINUSE:
        return invalid(f"The port of {name} is in use. Stop what listens there, or configure another port. ({error})")
    if isinstance(error, socket.gaierror) or (isinstance(error, OSError) and error.errno == errno.EADDRNOTAVAIL):
        return invalid(f"The host of {name} is not an address of this machine. Mend it, or set listen. ({error})")
    if isinstance(error, PermissionError | NotADirectoryError | FileExistsError):
        return invalid(f"{name} cannot use its port or its data_dir: {error}")
    return error if isinstance(error, Problem) else None
