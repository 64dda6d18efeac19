"""Commands for a rolling upgrade."""

from typing import TYPE_CHECKING

from slicefarm.cli.connecting import Json, answer, connected
from slicefarm.cli.reports import printable

if TYPE_CHECKING:
    from slicefarm.client import AsyncClient


@connected
async def versions(client: "AsyncClient", as_json: Json = False) -> None:
    """Show the release that each node runs, and whether an upgrade can be finalised."""
    found = await client.versions()
    verdict = f"The cluster has version {found.version}."
    if obstacles := found.obstacles():
        verdict += f" It cannot move to version {found.newest} yet, since {obstacles[0]}."
    elif found.newest > found.version:
        verdict += f" Every node can work at version {found.newest}, and `slicefarm finalize` moves it there."
    width = max(len(node.name) for node in found.nodes)
    lines = [f"{node.name:{width}}  {node.release or 'does not answer'}" for node in found.nodes]
    answer(as_json, found, "\n".join(map(printable, [verdict, "", *lines])))


@connected
async def finalize(client: "AsyncClient", as_json: Json = False) -> None:
    """End an upgrade. Nodes then write the new formats, and cannot go back to the earlier release."""
    found = await client.finalize()
    answer(as_json, found, f"The cluster has version {found.version}, which is the newest that its nodes know.")
