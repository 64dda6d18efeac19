"""Commands that add, move and remove nodes while the cluster runs."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING, Annotated

import typer

from slicefarm.cli.connecting import PatienceS, connected
from slicefarm.cli.nodes import ConfigFile
from slicefarm.cli.upkeep import POLL_S, Wait, is_taking_over, until_drained
from slicefarm.model.changes import Nodes
from slicefarm.model.config import load_config, node_named
from slicefarm.model.errors import Problem, unavailable
from slicefarm.model.membership import Membership
from slicefarm.net.event_loop import run_loop

if TYPE_CHECKING:
    from slicefarm.client import AsyncClient

_NOTICED_WITHIN_S = 5.0
"""By then the leader's roll call has missed a node that was stopped, or found one that was started."""


def join(
    config: ConfigFile,
    names: Annotated[list[str], typer.Argument(metavar="NODE...", help="As the file names them.")],
    wait: Wait = True,
    patience_s: PatienceS = 60,
) -> None:
    """Add stores or coordinators to the running cluster, or give a member the address and rack that the file has."""
    from slicefarm.client import AsyncClient
    from slicefarm.client.access import operator_access

    cluster = load_config(config)
    nodes = Nodes.of([node_named(cluster.nodes, name) for name in dict.fromkeys(names)], cluster.relays)
    access, began = operator_access(cluster), time.monotonic()

    async def ask() -> None:
        async with AsyncClient(access.endpoints, access.token, patience_s, access.authority) as client:
            await _once_noticed(lambda: client.join(nodes))
            while wait and (absent := ", ".join(await _absent(client, names))):
                if time.monotonic() - began > patience_s:
                    raise unavailable(f"The cluster now expects {absent}, but hears nothing. Start it, or see its log.")
                await asyncio.sleep(POLL_S)

    run_loop(ask())
    typer.echo(f"Joined: {', '.join(names)}.")


@connected
async def leave(
    client: "AsyncClient",
    names: Annotated[list[str], typer.Argument(metavar="NODE...", help="Stores or coordinators, up or down.")],
) -> None:
    """Take stores or coordinators out of the running cluster. A store's data moves to the others first."""
    members = await client.members()
    if unknown := set(names) - {*members.left, *(node.name for node in members.nodes.all)}:
        raise Problem(404, "unknown_node", f"No store or coordinator is named {min(unknown)!r}.")
    stores, found = [store.name for store in members.nodes.stores if store.name in names], await client.cluster()
    if stores:
        draining = [store.name for store in found.stores if store.draining]
        Membership(members.nodes.stores).require_two_machines_without(stores, draining)
    down = {name for role in found.health.roles for name in role.down}
    coordinators = {node.name for node in members.nodes.coordinators}
    if len(coordinators.intersection(names)) > 1 and coordinators <= down.union(names):
        raise Problem(409, "not_now", "No other coordinator could lead. Start another, and have it join.")
    ledgers = {node.name for node in members.nodes.ledgers}
    for name in sorted(
        {*names} - {*stores}, key=lambda it: (it not in ledgers, it)
    ):  # Refusals come before any change.
        await _has_left(client, name)
        typer.echo(f"{name} has left, and can be stopped.")
    for name in stores:
        await client.drain(name)
    for name in stores:
        while not await _has_left(client, name):
            await until_drained(client, name)
        typer.echo(f"{name} has left, and can be stopped. Its data is on other machines.")


async def _has_left(client: "AsyncClient", name: str) -> bool:
    try:
        await _once_noticed(lambda: client.leave(name))
    except Problem as problem:
        if problem.code != "not_drained":
            raise
        await asyncio.sleep(POLL_S)
        return False
    return True


async def _once_noticed(ask: Callable[[], Awaitable[object]]) -> None:
    deadline = time.monotonic() + _NOTICED_WITHIN_S
    while time.monotonic() < deadline:
        try:
            await ask()
            return
        except Problem as problem:
            if problem.code != "not_now":
                raise
        await asyncio.sleep(POLL_S)
    await ask()


async def _absent(client: "AsyncClient", names: list[str]) -> list[str]:
    found = await client.cluster()
    down = {name for role in found.health.roles for name in role.down}
    return [name for name in names if name in down or is_taking_over(found)]
