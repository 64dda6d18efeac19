"""Commands that look after a running cluster: its nodes, and its archive."""

import asyncio
import functools
import math
import time
from typing import TYPE_CHECKING, Annotated

import typer

from slicefarm.cli.connecting import Json, answer, connected
from slicefarm.cli.reports import node_tables, printable, warn
from slicefarm.model.api import ClusterStatus, ScanStatus
from slicefarm.model.errors import Problem
from slicefarm.model.health import Health

if TYPE_CHECKING:
    from slicefarm.client import AsyncClient

POLL_S = 0.25
_ADVISE_AFTER_S = 10.0
_ADVICE = (
    "A copy leaves once two other machines have it. If this lasts, see with `slicefarm nodes` that stores on two are "
    "up and have room. If they are, look for a damaged copy in the logs, and cancel its scan if that has stalled. "
    "A store that is down is waited for while it may have the last copy of something. If its disk is gone for good, "
    "say so by starting it on an empty folder, if need be on another machine with `slicefarm join`."
)

Wait = Annotated[bool, typer.Option(help="Wait until it is done. The cluster carries on either way.")]


@functools.partial(connected, timeout_s=10)
async def health(client: "AsyncClient", as_json: Json = False) -> None:
    """Say whether all is well, and if not, what to do. Exits with 0 only if it is."""
    found = (await client.cluster()).health
    answer(as_json, found, _verdict(found))
    raise typer.Exit(found.level != "ok")


@connected
async def nodes(client: "AsyncClient", as_json: Json = False) -> None:
    """List the workers and stores, with their health and load."""
    found = await client.cluster()
    answer(as_json, found, f"{_verdict(found.health)}\n\n{node_tables(found)}")


@connected
async def drain(
    client: "AsyncClient",
    node: Annotated[str, typer.Argument(metavar="NODE", help="A worker's or a store's name.")],
    undo: Annotated[bool, typer.Option("--undo", help="Put the node back in use.")] = False,
    wait: Wait = True,
) -> None:
    """Empty a worker or a store, so that it can be stopped at no cost."""
    await client.drain(node, not undo)
    if undo or not wait:
        typer.echo(f"{node} is {'back in use' if undo else 'draining'}.")
        return
    found = await until_drained(client, node)
    if any(store.name == node and not store.healthy for store in found.stores):
        typer.echo(f"{node} is down, and all its data is on two other machines. It can be removed.")
    else:
        typer.echo(f"{node} is empty, and can be stopped.")


@connected
async def retire(
    client: "AsyncClient",
    workers: Annotated[list[str], typer.Argument(metavar="WORKER...", help="Workers that are down.")],
) -> None:
    """Stop missing workers that are gone for good. One that reports again is back in use."""
    while is_taking_over(found := await client.cluster()):
        await asyncio.sleep(POLL_S)
    if unknown := set(workers) - {worker.name for worker in found.workers}:
        raise Problem(404, "unknown_node", f"No worker is named {min(unknown)!r}. See `slicefarm nodes`.")
    await client.retire(workers)
    typer.echo(f"Retired {', '.join(workers)}.")


@functools.partial(connected, timeout_s=10)
async def begin_archive(
    client: "AsyncClient",
    redundant: Annotated[
        bool, typer.Option("--redundant", help="Its one local file system outlasts the loss of a disk.")
    ] = False,
) -> None:
    """Begin a new archive at archive_dir. Run this once, after you have checked that its file system is mounted."""
    await client.begin_archive(redundant)
    typer.echo("The archive is ready, and every running store of the tier sees it.")


@connected
async def confirm_deletions(client: "AsyncClient") -> None:
    """Erase the deleted scans that `health` says are kept in doubt. First make sure that the ledger is no trial's."""
    doubts = [alarm for alarm in (await client.cluster()).health.alarms if alarm.code == "unconfirmed_deletions"]
    if doubts:
        await client.confirm_deletions()
    typer.echo(printable(f"{doubts[0].detail} It is being erased now.") if doubts else "No deletion is in doubt.")


@connected
async def archive(
    client: "AsyncClient",
    scans: Annotated[list[str], typer.Argument(metavar="GROUP/NAME...", help="Scans that have ended.")],
    wait: Wait = True,
    as_json: Json = False,
) -> None:
    """Move scans from the stores' disks to the archive. They stay readable."""
    found = [await client.archive(scan) for scan in scans]
    found = [await _until_archived(client, status) for status in found] if wait else found
    lines = (f"{status.name} is {'archived' if status.archive == 'done' else 'being archived'}." for status in found)
    answer(as_json, found, "\n".join(lines))


async def until_drained(client: "AsyncClient", node: str) -> ClusterStatus:
    found, told, advise_at_s = await client.cluster(), None, math.inf
    while left := _left_to_drain(found, node):
        if left != told:
            typer.echo(f"{node} {(told := left)}.", err=True)
            holds_copies = any(store.name == node and store.scans_to_move for store in found.stores)
            advise_at_s = time.monotonic() + _ADVISE_AFTER_S if holds_copies else math.inf
        elif time.monotonic() > advise_at_s:
            typer.echo(_ADVICE, err=True)
            advise_at_s = math.inf
        await asyncio.sleep(POLL_S)
        found = await client.cluster()
    return found


async def _until_archived(client: "AsyncClient", status: ScanStatus) -> ScanStatus:
    told: set[str] = set()
    while status.archive != "done":
        troubles = {warning for warning in status.warnings if warning.startswith("Archiving is held up")}
        warn(f"{status.name}: {trouble}" for trouble in troubles - told)
        told |= troubles
        await asyncio.sleep(POLL_S)
        status = await client.status(status.name)
    return status


def _verdict(health: Health) -> str:
    lines = [printable(f"{alarm.level.upper()}: {alarm.detail} {alarm.advice}") for alarm in health.alarms]
    racks = {None: "", 0: ", but no whole rack", 1: ", or any one rack"}
    roles = [
        f"{role.role + 's':14}{role.up} of {role.total} up, {role.can_lose} to spare{racks[role.can_lose_racks]}"
        for role in health.roles
    ]
    return "\n".join([*(lines or [health.summary]), "", *roles])


def _left_to_drain(cluster: ClusterStatus, node: str) -> str | None:
    worker = next((worker for worker in cluster.workers if worker.name == node), None)
    store = next((store for store in cluster.stores if store.name == node), None)
    if (found := worker or store) and not found.draining:
        raise Problem(409, "not_draining", f"{node} was put back in use meanwhile.")
    if store and store.scans_to_move is None:
        unsaid = "has not said yet what it holds, or is needed until two other machines take frames"
        return unsaid if store.healthy else "does not answer, so what it holds is unknown"
    if store and store.scans_to_move:
        names = ", ".join(store.some_to_move) + " and more" * (store.scans_to_move > len(store.some_to_move))
        return f"still holds copies of {store.scans_to_move:,} scan{'s' * (store.scans_to_move > 1)}: {names}"
    if worker and worker.leased_rows:
        return "is finishing its rows"
    if not cluster.admitting or (not found and is_taking_over(cluster)):
        return "is waiting for a new leader to hear from every node"
    if not found:
        raise Problem(404, "unknown_node", f"{cluster.leader} now leads, and knows no node named {node!r}.")
    return None


def is_taking_over(cluster: ClusterStatus) -> bool:
    """Until that is over, workers that are down are not listed."""
    return any(alarm.code == "taking_over" for alarm in cluster.health.alarms)
