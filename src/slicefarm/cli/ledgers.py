"""Commands that back up and recover the ledger."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from slicefarm.cli.connecting import Json, answer, connected
from slicefarm.cli.nodes import ConfigFile
from slicefarm.cli.reports import printable
from slicefarm.model.config import load_config, node_named
from slicefarm.model.errors import unavailable
from slicefarm.model.nodes import Node
from slicefarm.net.event_loop import run_loop

if TYPE_CHECKING:
    from slicefarm.client import AsyncClient


def backup(
    config: ConfigFile, out: Annotated[Path, typer.Option(metavar="FOLDER", help="A new folder, to get the copy.")]
) -> None:
    """Copy the ledger while it runs. The folder can be used as any member's data_dir."""
    from slicefarm.ledger.backups import back_up

    run_loop(back_up(load_config(config), out))
    typer.echo(f"Wrote {out}.")


@connected
async def rebuild(client: "AsyncClient", as_json: Json = False) -> None:
    """Bring the scans on the stores and in the archive back into a ledger that is new or restored."""
    found = await client.rebuild()
    lines = [f"Scans that are back: {found.returned:,}. Deletions that are known again: {found.deleted:,}."]
    if found.rejoined:
        lines.append(f"Stores that hold data, and are members again: {', '.join(found.rejoined)}.")
    lines += [printable(f"{old} is back as {new}, since its name is taken.") for new, old in found.renamed.items()]
    lines += [printable(f"{folder} is left as it is. {why}") for folder, why in found.left.items()]
    answer(as_json, found, "\n".join(lines))
    if found.lacking:
        raise unavailable(f"The rebuild lacks {', '.join(found.lacking)}. Put that right, and run it again.")


def serve_without(
    config: ConfigFile,
    names: Annotated[list[str], typer.Argument(metavar="NODE...", help="Ledger members, stores or coordinators.")],
) -> None:
    """After a power cut, let the ledger serve without a node that has not come back. Tokens keep working.

    That is your word that its disks have not been reverted to a snapshot.
    """
    from slicefarm.ledger import backups

    cluster = load_config(config)
    nodes: list[Node] = [*cluster.ledgers, *cluster.stores, *cluster.coordinators]
    run_loop(backups.serve_without(cluster, [node_named(nodes, name).name for name in names]))
    typer.echo(f"The ledger no longer waits for {' or '.join(names)}, which can rejoin at any time.")
